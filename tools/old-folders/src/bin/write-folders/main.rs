//! Has a release's programs write the folders, and archives them. The script `write` builds it and runs it.

mod lodge;
mod skylark;

use std::{
    path::Path,
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use old_folders::{Cluster, Run, Runs, Site};
use serde_json::Value;

/// Long enough for every shard to save a checkpoint, so that a folder has rows and heads as well as a log.
const CHECKPOINT: Duration = Duration::from_secs(6);

type Writer = fn(&Site);

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [lodge, skylark, out, chosen @ ..] = &arguments[..] else {
        panic!("usage: write-folders LODGE SKYLARK OUT [NAME...]");
    };
    let writers: [(&str, &String, Writer); 11] = [
        ("one-host", lodge, lodge::one_host),
        ("cluster-file", lodge, lodge::cluster_file),
        ("grown", lodge, lodge::grown),
        ("grown-by-file", lodge, lodge::grown_by_file),
        ("split", lodge, lodge::split),
        ("killed", lodge, lodge::killed),
        ("digests", lodge, lodge::digests),
        ("backup", lodge, lodge::backup),
        ("restored", lodge, lodge::restored),
        ("skylark", skylark, skylark::killed),
        ("skylark-backup", skylark, skylark::backup),
    ];
    for (name, program, write) in writers {
        if chosen.is_empty() || chosen.iter().any(|it| it == name) {
            println!("writing {name}");
            let site = Site::new(program);
            write(&site);
            site.pack(&Path::new(out).join(format!("{name}.tar.xz")));
        }
    }
}

/// Keeps `clients` requests under way until `story` has run, and then kills the cluster. `request` gives the id, the
/// path and the body of the request with a number.
fn kill_under_load(
    cluster: &Cluster,
    clients: usize,
    request: impl Fn(usize) -> (String, String, Value) + Sync,
    story: impl FnOnce(&Mutex<Runs>),
) -> Runs {
    let (runs, next) = (Mutex::new(Runs::new()), AtomicUsize::new(0));
    let client = || {
        loop {
            let (id, path, input) = request(next.fetch_add(1, Relaxed));
            let reply = cluster.try_send("PUT", &path, &input).map(|(_, text)| serde_json::from_str(&text).unwrap());
            let is_answered = reply.is_some();
            runs.lock().unwrap().insert(id, Run { input, reply });
            if !is_answered {
                break;
            }
        }
    };
    thread::scope(|scope| {
        for number in 0..clients {
            scope.spawn(client);
            // Clients in step with one another would leave all their runs at the same stage.
            thread::sleep(Duration::from_millis(1 + number as u64 % 5));
        }
        story(&runs);
        cluster.kill();
    });
    runs.into_inner().unwrap()
}
