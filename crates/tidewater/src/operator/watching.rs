//! The commands that explain an incident, a recovery, and a workflow's latency.

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use super::{Target, run_tables::date, tables::table};
use crate::{
    Error,
    http::reports::{CourseReport, GraphReport, IncidentsReport, StagesReport},
};

#[derive(Clone, Debug, clap::Subcommand)]
pub enum WatchCommand {
    /// Show a line for each incident: which machine, what was rolled back, and when all was whole
    Incidents(Target),
    /// Print one recovery's dependency graph for Graphviz: what was lost, discarded, rewound and untouched
    RecoveryGraph {
        /// The shard that lost its leader, such as `orders/4` [default: that of the latest recovery that lost work]
        shard: Option<String>,
        /// The incarnation that ended, as `recoveries` lists it
        #[arg(long, requires = "shard")]
        incarnation: Option<u64>,
        #[command(flatten)]
        target: Target,
    },
    /// Show where recent workflows spent their time: in hops, flushes, replication and at the barrier
    Stages(Target),
}

impl WatchCommand {
    pub(super) fn run(self) -> Result<(), Error> {
        match self {
            Self::Incidents(target) => target.show("/v1/incidents", incidents).map(drop),
            Self::RecoveryGraph { shard, incarnation, target } => {
                let shard = shard.map(|shard| format!("shard={}", utf8_percent_encode(&shard, NON_ALPHANUMERIC)));
                let query: Vec<_> =
                    shard.into_iter().chain(incarnation.map(|it| format!("incarnation={it}"))).collect();
                target.show(&format!("/v1/recoveries/graph?{}", query.join("&")), GraphReport::dot).map(drop)
            }
            Self::Stages(target) => target.show("/v1/stages", stages).map(drop),
        }
    }
}

fn incidents(report: &IncidentsReport) -> String {
    let lines = report.incidents.iter().map(|it| format!("{}  {}", date(Some(it.began_unix_micros)), it.summary));
    lines.reduce(|all, next| all + "\n" + &next).unwrap_or("There has been no incident.".into())
}

fn stages(report: &StagesReport) -> String {
    let courses = report.courses.iter().map(|CourseReport { workflow, samples, stages }| {
        let rows = stages.iter().map(|it| {
            let [mean, p50, p99] = [it.mean_ms, it.p50_ms, it.p99_ms].map(|ms| format!("{ms:.2}"));
            [it.until.clone(), it.stage.clone(), mean, p50, p99]
        });
        format!("{workflow}, {samples} timed\n{}", table(["on the way to", "stage", "mean ms", "p50", "p99"], rows))
    });
    courses.reduce(|all, next| all + "\n\n" + &next).unwrap_or("No timed workflow has ended lately.".into())
}
