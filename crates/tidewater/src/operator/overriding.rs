//! `override`: restarting stalled shards without their missing replicas, and seeing it through.

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

use super::Target;
use crate::{
    Error, ShardId,
    cluster::Folder,
    http::reports::{ClusterReport, ShardReport},
    remote::Remote,
};

pub const RISK: &str = "\
A shard waits when too few of its replicas can be trusted, because a restarted replica cannot tell whether its disk is
an old one. It halts when it sees that acknowledged work may be missing. An override restarts it from the best log of
all the replicas that are up, and keeps all that any of them has committed. If it cannot, it does nothing, and says why.

Whatever only a missing replica and a bad disk held is then lost for good, even if it was acknowledged: workflows may
vanish, other shards may keep the effects of lost steps, and an outside call may be made a second time. If the missing
replica or the right disk can be brought back, do that instead: it loses nothing.

The coordinator's shard also waits while more than one machine is silent, since it may have moved to them. An override
then loses nothing, provided that the replicas that answer are the ones that it last had. Afterwards, `decommission`
the machines that are gone for good.";

/// For how long it goes on while no further shard gets a leader. Replicas may be starting, or their disks be slow.
const PATIENCE: Duration = Duration::from_secs(8);
const STUCK_LEADERS_LAST_MS: u64 = 25_000;
/// Orders that arrive together share one inspection of the cluster.
const AT_ONCE: usize = 64;

#[derive(Clone, Debug, clap::Args)]
pub struct OverrideArgs {
    /// Such as `orders/4`
    #[arg(required_unless_present = "all")]
    shard: Option<String>,
    /// Every shard that has no leader, the coordinator's first
    #[arg(long, conflicts_with = "shard")]
    all: bool,
    /// Go ahead, knowing what may be lost
    #[arg(long)]
    accept_data_loss: bool,
    /// Also give up work that a replica holds, and that was acknowledged only if its disk is an old copy. Or begin
    /// the coordinator again from nothing
    #[arg(long)]
    even_in_doubt: bool,
    /// The cluster
    #[command(flatten)]
    target: Target,
}

impl OverrideArgs {
    pub fn run(self) -> Result<(), Error> {
        let folder = Folder::at(&self.target.dir)?;
        let plan = folder.plan()?;
        let find = |name: &String| {
            let unknown = || Error::unknown("shard", name, plan.layout.shards.iter().map(|shard| &shard.name));
            plan.layout.shard_named(name).map(|shard| plan.layout.shard(shard).name.clone()).ok_or_else(unknown)
        };
        let shard = self.shard.as_ref().map(find).transpose()?;
        eprintln!("{RISK}\n");
        if !self.accept_data_loss {
            return Err(Error::Unconfirmed);
        }
        let remote = Remote::new(&plan, &folder)?;
        let patience = PATIENCE + Duration::from_micros(20 * plan.tuning.settings().flush);
        let mut overrides = Overrides { remote, patience, even_in_doubt: self.even_in_doubt, ordered: vec![] };
        let Some(shard) = shard else {
            // The others may be waiting for nothing else, and it knows who their members are.
            let coordinator = &plan.layout.shard(ShardId::COORDINATOR).name;
            let first = overrides.see_through(|name| name == coordinator);
            let rest = overrides.see_through(|name| name != coordinator);
            let report = serde_json::json!({"overridden": overrides.ordered});
            self.target.print(&report, |_| format!("Overridden: {} shards.", overrides.ordered.len()));
            return refuse_if_any([first?, rest?].concat());
        };
        refuse_if_any(overrides.see_through(|name| name == shard)?)?;
        let (status, words) = match overrides.ordered.is_empty() {
            true => ("has_leader", "has a leader, and was left as it is"),
            false => ("ordered", "is overridden, and has a leader"),
        };
        self.target.print(&serde_json::json!({"shard": shard, "status": status}), |_| format!("{shard} {words}."));
        Ok(())
    }
}

struct Overrides {
    remote: Remote,
    patience: Duration,
    even_in_doubt: bool,
    ordered: Vec<String>,
}

impl Overrides {
    /// Orders these shards to restart until they have. Gives the reason for each that has not.
    fn see_through(&mut self, is_meant: impl Fn(&str) -> bool) -> Result<Vec<String>, Error> {
        let (mut fewest, mut deadline) = (usize::MAX, Instant::now());
        let mut reasons = BTreeMap::new();
        loop {
            let shards = self.remote.get::<ClusterReport>("/v1/cluster")?.by_shard().shards.into_iter();
            let stalled = shards.filter(|it| (it.leader.is_none() || it.stalled_ms.is_some()) && is_meant(&it.name));
            let stalled: Vec<ShardReport> = stalled.collect();
            // A leader whose quorum needs a hung disk steps down by itself, and only then can be overridden.
            if stalled.iter().filter_map(|it| it.stalled_ms).any(|stalled| stalled < STUCK_LEADERS_LAST_MS) {
                deadline = Instant::now() + self.patience;
            }
            reasons.extend(stalled.iter().filter(|it| it.leader.is_some()).map(|it| (it.name.clone(), stuck(it))));
            let stalled: Vec<String> = stalled.into_iter().map(|it| it.name).collect();
            if stalled.len() < fewest {
                if let Some(first) = stalled.first() {
                    eprintln!("shards that still have no leader: {}, such as {first}", stalled.len());
                }
                (fewest, deadline) = (stalled.len(), Instant::now() + self.patience);
            } else if Instant::now() > deadline {
                return Ok(stalled.iter().map(|it| reasons.remove(it).unwrap_or_else(|| unheeded(it))).collect());
            }
            if stalled.is_empty() {
                return Ok(vec![]);
            }
            let answers = stalled.chunks(AT_ONCE).flat_map(|it| order(&self.remote, it, self.even_in_doubt));
            for (shard, answer) in stalled.iter().zip(answers) {
                match answer {
                    Ok(answer) => {
                        reasons.remove(shard);
                        if answer["status"] == "ordered" && !self.ordered.contains(shard) {
                            self.ordered.push(shard.clone());
                        }
                    }
                    Err(Error::Refused(why)) => drop(reasons.insert(shard.clone(), why)),
                    Err(error) => return Err(error),
                }
            }
            thread::sleep(Duration::from_millis(100));
        }
    }
}

fn order(remote: &Remote, shards: &[String], even_in_doubt: bool) -> Vec<Result<serde_json::Value, Error>> {
    thread::scope(|scope| {
        let post = |shard| {
            scope.spawn(move || remote.post(&format!("/v1/shards/{shard}/override?even_in_doubt={even_in_doubt}")))
        };
        let posts: Vec<_> = shards.iter().map(post).collect();
        posts.into_iter().map(|post| post.join().expect("a request does not panic")).collect()
    })
}

fn stuck(shard: &ShardReport) -> String {
    let (name, nodes) = (&shard.name, shard.replicas.join(", "));
    format!("{name} has a leader, and commits nothing; check the disks of {nodes}, and stop a node whose disk hangs")
}

fn unheeded(shard: &str) -> String {
    format!(
        "{shard} was ordered to restart, and has no leader yet; see that its replicas reach one another and their disks"
    )
}

fn refuse_if_any(reasons: Vec<String>) -> Result<(), Error> {
    if reasons.is_empty() { Ok(()) } else { Err(Error::Refused(reasons.join("\n"))) }
}
