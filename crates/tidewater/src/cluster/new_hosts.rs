//! Under TLS, takes up another machine's new host from the cluster file, with no restart.
//!
//! Only the file can say which certificate is a machine's, and a restart beside a replica that is away stops its shards.
//! So `up` copies a changed `host` into the plan, and each node takes it from there.

use std::{net::TcpStream, path::Path, thread, time::Duration};

use tidewater_node::Handle;

use super::{ClusterFile, Folder, Place, Plan, Stage};
use crate::Error;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// For `up`. A file that cannot be used is reported once, and passed over.
pub fn keep_plan_current(path: &Path, folder: &Folder, say: impl Fn(String)) -> ! {
    let mut last_warning = None;
    loop {
        thread::sleep(LOOK_EVERY);
        let moved = update_plan(path, folder);
        let warning = moved.as_ref().err().map(|error| format!("warning: no new host is taken from the file: {error}"));
        if std::mem::replace(&mut last_warning, warning.clone()) != warning {
            warning.into_iter().for_each(&say);
        }
        moved.into_iter().flatten().for_each(|it| say(format!("{} is now at {}", it.machine, it.link_authority())));
    }
}

/// Gives the places that it has changed.
fn update_plan(path: &Path, folder: &Folder) -> Result<Vec<Place>, Error> {
    let (file, plan) = (ClusterFile::read(path)?, folder.plan()?);
    if plan.stage != Stage::Founded || !file.is_for(&plan.cluster) {
        return Ok(vec![]);
    }
    let moved = moved_places(&file, &plan)?;
    // A file may be handed out long before the move, and the old host serves until then.
    let is_up = |(_, place): &(usize, Place)| TcpStream::connect_timeout(&place.listen, LOOK_EVERY).is_ok();
    let moved = Vec::from_iter(moved.into_iter().filter(is_up));
    if !moved.is_empty() {
        let _held = folder.lock()?;
        let mut plan = folder.plan()?;
        moved.iter().for_each(|(node, place)| plan.places[*node].clone_from(place));
        folder.save_plan(&plan)?;
    }
    Ok(moved.into_iter().map(|(_, place)| place).collect())
}

fn moved_places(file: &ClusterFile, plan: &Plan) -> Result<Vec<(usize, Place)>, Error> {
    let has_moved = |place: &Place| !plan.is_local(place) && file.gives_another_host(place);
    if !plan.places.iter().any(has_moved) {
        return Ok(vec![]);
    }
    file.check_against(&plan.shape())?;
    let listed = file.with_addresses(plan.shape())?.places.into_iter().enumerate();
    let is_known = |place: &Place| !place.listen.ip().is_unspecified();
    Ok(listed.filter(|(node, place)| has_moved(&plan.places[*node]) && is_known(place)).collect())
}

/// For a node.
pub fn keep_node_current(folder: Folder, handle: Handle) -> Result<(), Error> {
    let watch = move || {
        let (mut read_at, mut places) = (None, vec![]);
        loop {
            thread::sleep(LOOK_EVERY);
            let version = folder.plan_version();
            if version != read_at
                && let Ok(plan) = folder.plan()
            {
                (read_at, places) = (version, plan.places);
            }
            handle.take_new_hosts(&places);
        }
    };
    thread::Builder::new().name("new-hosts".into()).spawn(watch).map(drop).map_err(Error::System)
}
