//! Times searches among many ended runs.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use skylark_drivers::local_cluster::{LocalCluster, Scratch};
use tidewater::http::reports::WorkflowsReport;

use crate::{
    memory,
    reminders::{Batch, Reminder, Verb, id_of},
    send,
};

const TRIES: u64 = 20;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 10_000_000)]
    runs: u64,
    /// The shards of the `checkout` service, which hold them
    #[arg(long, default_value_t = 4)]
    homes: usize,
    #[command(flatten)]
    scratch: Scratch,
}

pub async fn measure(Arguments { runs, homes, scratch }: Arguments) -> Result<()> {
    let cluster = LocalCluster::start(&scratch.path(), &["--shards", &format!("checkout={homes}")]).await?;
    let began = SystemTime::now();
    let reminder = Reminder { due: began, is_left_to_a_child: false };
    send(&cluster, Batch { verb: Verb::Note, reminder, range: 0..runs, stride: 1 }).await?;
    println!("ran {runs} in {:.1?}; {}", began.elapsed()?, memory(&cluster));

    let middle = (began + began.elapsed()? / 2).duration_since(UNIX_EPOCH)?.as_micros();
    time(&cluster, |place| format!("id={}", id_of(runs / TRIES * place))).await?;
    time(&cluster, |place| format!("label=traveler:t{}", place * 4_999)).await?;
    time(&cluster, |place| format!("until={}", middle - u128::from(place) * 100_000)).await?;
    for query in ["workflow=checkout/note", "state=failed", "state=cancelled", "label=status:noted", "ended=false"] {
        time(&cluster, |_| query.into()).await?;
    }
    Ok(())
}

/// Each try reads up to three pages.
async fn time(cluster: &LocalCluster, query: impl Fn(u64) -> String) -> Result<()> {
    let (mut times, mut found) = (Vec::<Duration>::new(), 0);
    for place in 0..TRIES {
        let mut from = String::new();
        for _ in 0..3 {
            let asked = Instant::now();
            let page: WorkflowsReport = cluster.client.fetch(&format!("/v1/runs?{}{from}", query(place))).await?;
            times.push(asked.elapsed());
            found += page.workflows.len();
            let Some(next) = page.next else { break };
            from = format!("&from={next}");
        }
    }
    times.sort_unstable();
    let (pages, median, most) = (times.len(), times[times.len() / 2], times[times.len() - 1]);
    println!("{}: {found} runs on {pages} pages, in {median:.1?} at the median and {most:.1?} at most", query(0));
    Ok(())
}
