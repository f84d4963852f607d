//! Under TLS, takes up another machine's new host from the cluster file, with no restart.
//!
//! Only the file can say which certificate is a machine's, and a restart beside a replica that is away stops its shards.
//! So `up` copies a changed `host` into the plan, and each node takes it from there.

use std::{io, net::TcpStream, path::Path, thread, time::Duration};

use tidewater_node::{Handle, trusting};
use tokio_rustls::rustls::ClientConnection;

use super::{ClusterFile, Folder, Place, Plan, Stage, membership, peers};
use crate::{Error, NodeId};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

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
    let mut moved = moved_places(&file, &plan)?;
    // A file may be handed out long before the move or its certificate, and the old host serves until then.
    moved.retain(|(_, place)| shake_hands(place, folder).is_ok());
    let (taken, moved): (Vec<_>, Vec<_>) = moved.into_iter().partition(|(_, place)| is_taken(place, &plan, folder));
    if let (Some((_, place)), []) = (taken.first(), &moved[..]) {
        let (machine, address) = (&place.machine, place.link_authority());
        return Err(Error::Refused(format!("it puts `{machine}` at {address}, where another machine is in use")));
    } else if !moved.is_empty() {
        let _held = folder.lock()?;
        let mut plan = folder.plan()?;
        moved.iter().for_each(|(node, place)| plan.places[*node].clone_from(place));
        folder.save_plan(&plan)?;
    }
    Ok(moved.into_iter().map(|(_, place)| place).collect())
}

/// Fails unless a node answers at the place, with a certificate for its host.
fn shake_hands(place: &Place, folder: &Folder) -> io::Result<()> {
    let authority = folder.certificates().authority().map_err(|error| io::Error::other(error.to_string()))?;
    let config = trusting(&authority).map_err(io::Error::other)?;
    let mut stream = TcpStream::connect_timeout(&place.listen, LOOK_EVERY)?;
    stream.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
    let mut session = ClientConnection::new(config, place.host()).map_err(io::Error::other)?;
    while session.is_handshaking() {
        session.complete_io(&mut stream)?;
    }
    Ok(())
}

/// Whether the plan has another machine's node there, which is still in use. That node is then the one that answered.
fn is_taken(place: &Place, plan: &Plan, folder: &Folder) -> bool {
    let is_there = |it: &Place| it.listen == place.listen || it.link_authority() == place.link_authority();
    let others = plan.layout.node_ids().zip(&plan.places).filter(|(_, it)| it.machine != place.machine && is_there(it));
    let retired = membership::retired_nodes(folder, plan);
    let others: Vec<NodeId> = others.map(|(node, _)| node).filter(|node| !retired.contains(node)).collect();
    let drained = if others.is_empty() { vec![] } else { peers::drained_nodes(plan, folder) };
    others.iter().any(|node| !drained.contains(node))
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
