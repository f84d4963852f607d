//! The rows about clusters of hundreds of instances, with a node for each of their machines on this host.

mod coordinator;
mod instances;
mod storms;

use std::time::{Duration, Instant};

use anyhow::Result;
pub use coordinator::coordinator;
pub use instances::instances;
pub use storms::storms;

use super::{figures::Measured, runner::Bench};
use crate::{
    contract::Role,
    load::{Counted, Plan, Report, Run},
    local_cluster::LocalCluster,
};

const INSTANCES_ON_A_MACHINE: usize = 5;
const IDLE_SPAN: Duration = Duration::from_secs(2);

/// A number of instances, shared evenly among the roles.
#[derive(Clone, Copy)]
struct Size(usize);

impl Size {
    fn last(bench: &Bench) -> Size {
        Size(bench.args.instances.last().copied().expect("there is a default").into())
    }

    fn machines(self) -> usize {
        self.0 / INSTANCES_ON_A_MACHINE
    }

    async fn start(self, bench: &Bench<'_>, further: &[&str]) -> Result<(LocalCluster, Vec<String>)> {
        let (machines, shards) =
            (format!("--machines={}", self.machines()), format!("--shards={}", self.0 / Role::ALL.len()));
        bench.start(&[&[machines.as_str(), shards.as_str()], further].concat()).await
    }
}

/// Scores of nodes on one host cannot carry the main rate.
fn usual_rate(bench: &Bench) -> f64 {
    bench.results.rate / 10.0
}

async fn count_idle(cluster: &LocalCluster) -> Counted {
    let from = Instant::now() + Duration::from_secs(1);
    Counted::between(&cluster.client, from, from + IDLE_SPAN).await
}

/// One run, with `meanwhile` begun as its warm-up ends.
async fn run<T>(
    bench: &mut Bench<'_>,
    name: String,
    (mut cluster, arguments): (LocalCluster, Vec<String>),
    plan: Plan,
    meanwhile: impl AsyncFnOnce(&mut LocalCluster) -> Result<T>,
) -> Result<(Report, T)> {
    let target = cluster.target.clone();
    let run = Run::prepare(&target, plan).await?;
    let meanwhile = async {
        tokio::time::sleep_until(run.warm_up_ends().into()).await;
        meanwhile(&mut cluster).await
    };
    let (report, found) = tokio::try_join!(run.measure(), meanwhile)?;
    bench.keep(Measured { name, arguments, report: report.clone(), crash: None });
    Ok((report, found))
}

async fn run_undisturbed(
    bench: &mut Bench<'_>,
    started: (LocalCluster, Vec<String>),
    size: Size,
    rate: f64,
) -> Result<Report> {
    let (name, plan) = (format!("{} instances, {rate}/s", size.0), bench.plan_for(rate, bench.args.seconds));
    Ok(run(bench, name, started, plan, async |_| Ok(())).await?.0)
}
