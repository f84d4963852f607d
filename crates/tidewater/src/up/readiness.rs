//! Waits until a starting cluster takes requests. On one host, it also runs `init` for a cluster that has never begun.

use std::{
    net::{SocketAddr, TcpStream},
    thread,
    time::{Duration, Instant},
};

use super::say;
use crate::{
    Error, WorkerInfo,
    cluster::{Folder, Plan, Stage},
    http::{
        operator::reshaping::INIT,
        reports::{ClusterReport, ShardReport, WorkersReport},
    },
    operator::advice,
    remote::Remote,
};

const ASK_EVERY: Duration = Duration::from_millis(50);
const EXPLAIN_EVERY: Duration = Duration::from_secs(10);
/// Machines that start together are ready together. One that is dead must not keep this one's workers from starting.
const PATIENCE_WITH_OTHER_MACHINES: Duration = Duration::from_secs(5);
/// Nor must a shard that has stopped. But scripts take `cluster.json` to mean that all serve, so a slow start gets its time.
const PATIENCE_WITH_STOPPED_SHARDS: Duration = Duration::from_secs(15);

/// It never gives up, because the cluster's other machines may be started at any time.
pub fn wait(folder: &Folder, plan: Plan, companions: Vec<SocketAddr>, workers: Vec<WorkerInfo>) {
    let (was_founded, (listening, remote, serving_since, partly_serving_since)) =
        (plan.stage == Stage::Founded, Default::default());
    let mut waiter = Waiter {
        folder,
        plan,
        was_founded,
        companions,
        workers,
        listening,
        remote,
        serving_since,
        partly_serving_since,
    };
    let mut explained = Instant::now();
    while let Some(obstacle) = waiter.obstacle().unwrap_or_else(|error| Some(error.to_string())) {
        if explained.elapsed() >= EXPLAIN_EVERY {
            say(format_args!("still waiting: {obstacle}"));
            explained = Instant::now();
        }
        thread::sleep(ASK_EVERY);
    }
}

/// What the operator must do before a machine of a cluster file can serve, if anything.
pub fn why_not_joined(plan: &Plan, folder: &Folder) -> Option<String> {
    let machine = plan.machine.as_ref().filter(|_| !plan.has_joined())?;
    Some(match plan.stage {
        Stage::Founded => format!("the cluster has no machine {machine} yet; run `grow` with the file that adds it"),
        _ => advice::not_founded(plan, folder),
    })
}

struct Waiter<'a> {
    folder: &'a Folder,
    plan: Plan,
    /// Before this start. A cluster that is just beginning is ready only as a whole.
    was_founded: bool,
    companions: Vec<SocketAddr>,
    workers: Vec<WorkerInfo>,
    listening: Vec<SocketAddr>,
    remote: Option<Remote>,
    /// Since when nothing has been missing but replicas on other machines.
    serving_since: Option<Instant>,
    /// Likewise, but for shards that have stopped.
    partly_serving_since: Option<Instant>,
}

impl Waiter<'_> {
    fn obstacle(&mut self) -> Result<Option<String>, Error> {
        if !self.plan.has_joined() {
            let earlier = std::mem::replace(&mut self.plan, self.folder.plan()?);
            self.remote.take_if(|_| earlier.places != self.plan.places);
        }
        let (plan, folder) = (&self.plan, self.folder);
        for address in plan.local_nodes().filter_map(|(_, place)| place.ingress).chain(self.companions.clone()) {
            if !self.listening.contains(&address) {
                match TcpStream::connect_timeout(&address, Duration::from_secs(1)) {
                    Ok(_) => self.listening.push(address),
                    Err(_) => return Ok(Some(format!("nothing listens on {address} yet"))),
                }
            }
        }
        let remote = match &mut self.remote {
            Some(remote) => remote,
            none => none.insert(Remote::new(plan, folder)?),
        };
        // All of such a cluster is in this folder, so no other machine can know that it is not new.
        let is_new_on_one_host = plan.machine.is_none() && plan.stage != Stage::Founded;
        let report: ClusterReport = if is_new_on_one_host { remote.post(INIT) } else { remote.get("/v1/cluster") }?;
        let report = report.by_shard();
        let serves = serves_what_commits(plan, &report);
        let (wholly, partly) = (serves && report.shards.iter().all(commits), serves && self.was_founded);
        let awaits_others = !has_held(wholly, &mut self.serving_since, PATIENCE_WITH_OTHER_MACHINES)
            & !has_held(partly, &mut self.partly_serving_since, PATIENCE_WITH_STOPPED_SHARDS);
        let Some(shard) = report.unhealthy().next().filter(|_| awaits_others) else {
            if !plan.has_joined() {
                return Ok(Some(why_not_joined(plan, folder).unwrap_or("the plan is not saved yet".into())));
            }
            return if self.workers.is_empty() { Ok(None) } else { missing_worker(&self.workers, remote) };
        };
        let (count, replicas) = (report.unhealthy().count(), shard.replicas.join(", "));
        let look = || format!("{count} shards are not ready, such as {}; see the logs of {replicas}", shard.name);
        Ok(Some(advice::on_start(plan, folder, &report).filter(|_| !is_new_on_one_host).unwrap_or_else(look)))
    }
}

fn has_held(holds: bool, since: &mut Option<Instant>, span: Duration) -> bool {
    *since = holds.then(|| since.unwrap_or_else(Instant::now));
    since.is_some_and(|since| since.elapsed() >= span)
}

fn commits(shard: &ShardReport) -> bool {
    shard.leader.is_some() && shard.stalled_ms.is_none()
}

/// Whether some shard commits, and none that does waits for a node of this machine.
fn serves_what_commits(plan: &Plan, report: &ClusterReport) -> bool {
    let is_local = |name: &String| plan.local_nodes().any(|(node, _)| plan.layout.node(node).name == *name);
    let mut committing = report.shards.iter().filter(|shard| commits(shard)).peekable();
    plan.machine.is_some()
        && plan.has_joined()
        && committing.peek().is_some()
        && committing.all(|shard| !shard.waiting_for.iter().any(is_local))
}

/// The report does not say which process is which, so each service's workers are counted.
fn missing_worker(started: &[WorkerInfo], remote: &mut Remote) -> Result<Option<String>, Error> {
    let report: WorkersReport = remote.get("/v1/workers")?;
    let is_short = |service: &&String| {
        let connected = report.workers.iter().filter(|worker| worker.services.contains(service)).count();
        connected < started.iter().filter(|worker| worker.services.contains(service)).count()
            || report.unserved.iter().any(|unserved| unserved.service == **service)
    };
    let short = started.iter().flat_map(|worker| &worker.services).find(is_short);
    Ok(short.map(|service| format!("not every worker of {service} has connected; see their logs")))
}
