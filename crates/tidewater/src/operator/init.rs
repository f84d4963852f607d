//! `init`: the order without which no cluster begins. It may be interrupted, run again, or run on several machines.

use std::{
    fs::File,
    thread,
    time::{Duration, Instant},
};

use super::Target;
use crate::{
    ClusterInfo, Error,
    cluster::{Folder, Plan, Stage, restored},
    http::{operator::reshaping::INIT, reports::ClusterReport},
    remote::Remote,
};

const ORDER_EVERY: Duration = Duration::from_millis(100);
const EXPLAIN_EVERY: Duration = Duration::from_secs(5);
/// For this machine's `up`, which may have been started a moment ago. The other machines are waited for without limit.
const PATIENCE_WITH_UP: Duration = Duration::from_secs(30);

enum Progress {
    Waiting(String),
    Serving,
    /// It had begun before this command gave an order.
    FoundedEarlier,
}

impl Target {
    pub(super) fn init(&self) -> Result<(), Error> {
        let (folder, mut first_anchor, mut has_ordered) = (Folder::at(&self.dir)?, None, false);
        let (mut answered, mut explained) = (Instant::now(), Instant::now());
        let (status, words) = loop {
            let obstacle = match order(&folder, &mut first_anchor, &mut has_ordered) {
                Ok(Progress::Serving) => break ("founded", "The cluster is founded, and serves."),
                Ok(Progress::FoundedEarlier) => break ("exists", "The cluster exists already. Nothing was changed."),
                Ok(Progress::Waiting(obstacle)) => {
                    answered = Instant::now();
                    obstacle
                }
                Err(error @ (Error::NoCluster(_) | Error::Unreachable(_))) if answered.elapsed() < PATIENCE_WITH_UP => {
                    error.to_string()
                }
                Err(error) => return Err(error),
            };
            if explained.elapsed() >= EXPLAIN_EVERY {
                eprintln!("still waiting: {obstacle}");
                explained = Instant::now();
            }
            thread::sleep(ORDER_EVERY);
        };
        // A script goes on to read it. `up` writes it within moments, unless the nodes were started by hand.
        let served = Instant::now();
        while has_ordered && ClusterInfo::read(folder.path()).is_err() && served.elapsed() < EXPLAIN_EVERY {
            thread::sleep(ORDER_EVERY);
        }
        self.print(&serde_json::json!({"status": status}), |_| words.into());
        Ok(())
    }
}

/// The plan is read each time, since `up` gives up a draft if it finds a cluster.
fn order(
    folder: &Folder,
    first_anchor: &mut Option<(File, (u64, u64))>,
    has_ordered: &mut bool,
) -> Result<Progress, Error> {
    let plan = folder.plan()?;
    // An earlier order may have founded a cluster unseen. The same command must not found another in empty folders.
    let (file, inode) = folder.anchor()?;
    if first_anchor.get_or_insert((file, inode)).1 != inode {
        return Err(Error::Refused(
            "this folder was replaced while `init` waited, and the earlier one may hold a cluster. Bring that back, or \
             run `init` again if no cluster has served yet"
                .into(),
        ));
    }
    let report: ClusterReport = Remote::new(&plan, folder)?.post(INIT)?;
    let coordinator = report.shards.first().ok_or_else(|| Error::Unreachable("its report has no shards".into()))?;
    if let Some(why) = &coordinator.halted {
        return Err(Error::Refused(format!(
            "nothing was changed: this cluster is not new, and its coordinator has halted, because {why}. Bring its \
             folders back, or restore a backup. To give its data up, empty every machine's folder before you start any"
        )));
    } else if coordinator.incarnation == 0 {
        *has_ordered = true;
        return Ok(Progress::Waiting(awaited(&plan, &coordinator.waiting_for)));
    } else if !*has_ordered && plan.stage != Stage::Restored {
        return Ok(Progress::FoundedEarlier);
    }
    Ok(match report.unhealthy().count() {
        0 => Progress::Serving,
        count => Progress::Waiting(restored::advice(&plan, &report).unwrap_or(format!("{count} shards are starting"))),
    })
}

fn awaited(plan: &Plan, nodes: &[String]) -> String {
    let places = plan.layout.nodes.iter().zip(&plan.places).filter(|(node, _)| nodes.contains(&node.name));
    let machines = std::collections::BTreeSet::from_iter(places.map(|(_, place)| place.machine.as_str()));
    match Vec::from_iter(machines).join(", ") {
        none if none.is_empty() => "every node is being asked whether it knows of an earlier cluster".into(),
        machines => format!("no answer from {machines}; start `up` there, with the same file, or see the nodes' logs"),
    }
}
