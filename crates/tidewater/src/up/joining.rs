//! How a machine that is not in a founded cluster finds one: it asks the other machines of its file for their layout.
//!
//! That is a machine that has come back with nothing, or one that `grow` is about to add. While none of the others knows
//! of a cluster either, the machine runs a draft, which waits for `init`.

use std::{net::SocketAddr, thread, time::Duration};

use super::say;
use crate::{
    Error, NodeId, ServicePlan,
    cluster::{ClusterFile, Folder, Place, Plan, Secret, Stage, peers, shared_hosts},
    http::operator::reshaping::DRAINED,
    remote::Remote,
};

/// For each ingress that is asked, so that a large cluster's machines do not swamp one another.
const PAUSE: Duration = Duration::from_millis(50);

/// One [`look`], or as many as it takes if the plan is a draft that lacks one of the build's `services`. No node starts
/// on such a draft, and yet the file may be sound: the service may have joined the cluster since it was written.
pub fn look_before_start(
    plan: &Plan,
    file: &ClusterFile,
    services: &[ServicePlan],
    folder: &Folder,
    secret: &Secret,
) -> Result<Option<Plan>, Error> {
    let mut found = look(plan, file, folder, secret)?;
    if found.is_none()
        && plan.stage == Stage::Draft
        && let Err(lack) = file.counted(services)
    {
        say(format_args!("waiting for a machine that has the cluster's layout. If the cluster is new, mend {lack}"));
        while found.is_none() {
            thread::sleep(pause_for(plan));
            found = look(plan, file, folder, secret)?;
        }
    }
    Ok(found)
}

/// The plan with the layout of a founded cluster, if it needs one and another machine has that.
fn look(plan: &Plan, file: &ClusterFile, folder: &Folder, secret: &Secret) -> Result<Option<Plan>, Error> {
    if !is_looking(plan) {
        return Ok(None);
    }
    let is_news =
        |it: &peers::Founded| if plan.stage == Stage::Draft { file.is_for(&it.cluster) } else { it.extends(plan) };
    let Some(found) = peers::ask(&Remote::with_secret(plan, &folder.certificates(), secret)?, is_news) else {
        return Ok(None);
    };
    let mut joined = plan.clone();
    (joined.cluster, joined.stage) = (found.cluster, Stage::Founded);
    if plan.tuning.retention_hours.is_none() {
        (joined.tuning.retention_hours, joined.tuning.is_retention_inherited) = (found.retention_hours, true);
    }
    joined.reshape(file.with_addresses(found.shape.clone())?);
    check_new_host(&found.shape.places, &found.claimed_addresses, &joined, folder, secret).map(|()| Some(joined))
}

/// Fails if the plan moves this machine from its `former` host, or from the address that it had `claimed`, to the host of
/// another failure domain. The machine there may have been drained, which only the coordinator can say. Without its
/// answer, this machine may be needed, and starts.
pub fn check_new_host(
    former: &[Place],
    claimed: &[(NodeId, SocketAddr)],
    plan: &Plan,
    folder: &Folder,
    secret: &Secret,
) -> Result<(), Error> {
    let has_moved = |NodeId(id)| {
        let places = former.get(usize::from(id)).zip(plan.places.get(usize::from(id)));
        // A name may have got another address, with all the machines that have always shared it.
        let ran_elsewhere = |now: &Place| {
            now.host_name.is_none() && claimed.iter().any(|(node, at)| node.0 == id && at.ip() != now.listen.ip())
        };
        places.is_some_and(|(then, now)| plan.is_local(now) && (then.host() != now.host() || ran_elsewhere(now)))
    };
    let conflict =
        |drained: &[NodeId]| shared_hosts::new_conflict(&plan.shape(), has_moved, drained, shared_hosts::written);
    if conflict(&[]).is_some()
        && let Ok(drained) = Remote::with_secret(plan, &folder.certificates(), secret)?.get::<Vec<NodeId>>(DRAINED)
        && let Some(conflict) = conflict(&drained)
    {
        return Err(Error::Refused(format!("nothing was started: {conflict}; give this machine a host of its own")));
    }
    Ok(())
}

/// Passes on what each [`look`] finds, until the machine has nodes in a founded cluster or `take` wants no more.
pub fn keep_looking(file: &ClusterFile, folder: &Folder, mut take: impl FnMut(Result<Plan, Error>) -> bool) {
    let mut pause = PAUSE;
    loop {
        thread::sleep(pause);
        let (Ok(plan), Ok(secret)) = (folder.plan(), folder.secret()) else { continue };
        if !is_looking(&plan) || look(&plan, file, folder, &secret).transpose().is_some_and(|found| !take(found)) {
            return;
        }
        pause = pause_for(&plan);
    }
}

fn pause_for(plan: &Plan) -> Duration {
    PAUSE * plan.ingress_urls().len().max(1) as u32
}

/// A machine with nodes of its own hears of each growth over their links.
fn is_looking(plan: &Plan) -> bool {
    plan.stage == Stage::Draft || plan.local_nodes().next().is_none()
}
