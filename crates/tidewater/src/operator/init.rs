//! `init`: the order without which no cluster begins. It may be interrupted, run again, or run on several machines.

use std::{
    fs::File,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use tidewater_node::wall_time;
use tidewater_protocol::SECOND;

use super::{either_scheme::EitherScheme, print};
use crate::{
    Application, ClusterInfo, Error, ServicePlan,
    cluster::{ClusterFile, Folder, Plan, Stage, restored},
    http::{operator::reshaping::INIT, reports::ClusterReport},
    remote::Remote,
};

const ORDER_EVERY: Duration = Duration::from_millis(100);
const EXPLAIN_EVERY: Duration = Duration::from_secs(5);
/// For this machine's `up`, which may have been started a moment ago. The other machines are waited for without limit.
const PATIENCE_WITH_UP: Duration = Duration::from_secs(30);
/// The Helm chart has the same limit.
const AGE_OF_A_NEW_FILE: Duration = Duration::from_secs(3600);

enum Progress {
    Waiting(String),
    Serving,
    /// It had begun before this command gave an order.
    FoundedEarlier,
}

#[derive(Clone, Debug, clap::Args)]
pub struct InitArgs {
    /// The folder that `up` was given, on any of the cluster's machines
    #[arg(long, required_unless_present = "config")]
    dir: Option<PathBuf>,
    /// The cluster file, for beginning a new cluster from a host that is none of its machines
    #[arg(long, conflicts_with = "dir")]
    config: Option<PathBuf>,
    /// Begin a cluster although `init-cluster` wrote its file over an hour ago. Be sure that it has never served
    #[arg(long, conflicts_with = "unattended")]
    any_age: bool,
    /// For scripts that may run again: exit with 1 unless `init-cluster` wrote the file within the last hour
    #[arg(long, requires = "config", conflicts_with = "dir")]
    unattended: bool,
    /// Print JSON instead of text
    #[arg(long)]
    json: bool,
}

impl InitArgs {
    pub(super) fn run(&self, services: &[ServicePlan]) -> Result<(), Error> {
        let (status, words) = match (&self.dir, &self.config) {
            (_, Some(file)) => self.init_by_file(&ClusterFile::read(file)?, services)?,
            (dir, None) => self.init_in(dir.as_deref().expect("clap requires one of the two"))?,
        };
        print(&if self.json { format!("{:#}", serde_json::json!({"status": status})) } else { words.into() });
        Ok(())
    }

    fn init_in(&self, dir: &Path) -> Result<Verdict, Error> {
        let (folder, mut first_anchor, mut has_ordered) = (Folder::at(dir)?, None, false);
        let verdict = keep_ordering(|| {
            let plan = folder.plan()?;
            let has_old_file = plan.origin.as_ref().and_then(|it| it.created_at).is_some_and(is_old);
            if has_old_file && plan.stage == Stage::Draft && !has_ordered && !self.any_age {
                return Err(refuse_old_file("with --any-age"));
            }
            order_in(&folder, &plan, &mut first_anchor, &mut has_ordered)
        })?;
        // A script goes on to read it. `up` writes it within moments, unless the nodes were started by hand.
        let served = Instant::now();
        while has_ordered && ClusterInfo::read(folder.path()).is_err() && served.elapsed() < EXPLAIN_EVERY {
            thread::sleep(ORDER_EVERY);
        }
        Ok(verdict)
    }

    fn init_by_file(&self, file: &ClusterFile, services: &[ServicePlan]) -> Result<Verdict, Error> {
        if self.unattended && file.created_at().is_none_or(is_old) {
            return Err(refuse_old_file("with --any-age, and without --unattended"));
        }
        let may_begin = self.any_age || !file.created_at().is_some_and(is_old);
        let plan = file.draft(file.first_machine(), &Application::new(), services)?;
        let mut remote = EitherScheme::new(&plan, file)?;
        let (mut has_ordered, mut has_begun) = (false, false);
        keep_ordering(|| {
            // Once a cluster has been seen, the same command must not begin another in empty folders.
            let only_looks = has_begun || !may_begin;
            let report: ClusterReport =
                remote.call(|it| if only_looks { it.get("/v1/cluster") } else { it.post(INIT) })?;
            has_begun |= report.shards.first().is_some_and(|coordinator| coordinator.leader.is_some());
            match judge(&report, &plan, &mut has_ordered)? {
                Progress::Waiting(_) if !may_begin => Err(refuse_old_file("with --any-age")),
                Progress::FoundedEarlier if !has_begun => {
                    Ok(Progress::Waiting("its coordinator has no leader yet".into()))
                }
                progress => Ok(progress),
            }
        })
    }
}

/// The status for JSON, and the same in words.
type Verdict = (&'static str, &'static str);

/// Machines whose volumes are all unmounted look new. Their cluster file's age is the only sign that they are not.
fn is_old(created_at: u64) -> bool {
    (wall_time() / SECOND).abs_diff(created_at) >= AGE_OF_A_NEW_FILE.as_secs()
}

fn refuse_old_file(remedy: &str) -> Error {
    Error::Refused(format!(
        "nothing was changed: this cluster file is not from the last hour, so its cluster may exist already, on disks \
         that are away. If the cluster is new, run `init` {remedy}"
    ))
}

fn keep_ordering(mut order: impl FnMut() -> Result<Progress, Error>) -> Result<Verdict, Error> {
    let (mut answered, mut explained) = (Instant::now(), Instant::now());
    loop {
        let obstacle = match order() {
            Ok(Progress::Serving) => return Ok(("founded", "The cluster is founded, and serves.")),
            Ok(Progress::FoundedEarlier) => return Ok(("exists", "The cluster exists already. Nothing was changed.")),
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
    }
}

/// The plan is read each time, since `up` gives up a draft if it finds a cluster.
fn order_in(
    folder: &Folder,
    plan: &Plan,
    first_anchor: &mut Option<(File, (u64, u64))>,
    has_ordered: &mut bool,
) -> Result<Progress, Error> {
    // An earlier order may have founded a cluster unseen. The same command must not found another in empty folders.
    let (file, inode) = folder.anchor()?;
    if first_anchor.get_or_insert((file, inode)).1 != inode {
        return Err(Error::Refused(
            "this folder was replaced while `init` waited, and the earlier one may hold a cluster. Bring that back, or \
             run `init` again if no cluster has served yet"
                .into(),
        ));
    }
    judge(&Remote::new(plan, folder)?.post(INIT)?, plan, has_ordered)
}

fn judge(report: &ClusterReport, plan: &Plan, has_ordered: &mut bool) -> Result<Progress, Error> {
    let report = &report.clone().by_shard();
    let coordinator = report.shards.first().ok_or_else(|| Error::Unreachable("its report has no shards".into()))?;
    if let Some(why) = &coordinator.halted {
        return Err(Error::Refused(format!(
            "nothing was changed: this cluster is not new, and its coordinator has halted, because {why}. Bring its \
             folders back, or restore a backup. To give its data up, empty every machine's folder before you start any"
        )));
    } else if coordinator.incarnation == 0 {
        *has_ordered = true;
        return Ok(Progress::Waiting(awaited(plan, &coordinator.waiting_for)));
    } else if !*has_ordered && plan.stage != Stage::Restored {
        return Ok(Progress::FoundedEarlier);
    }
    Ok(match report.unhealthy().count() {
        0 => Progress::Serving,
        count => Progress::Waiting(restored::advice(plan, report).unwrap_or(format!("{count} shards are starting"))),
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
