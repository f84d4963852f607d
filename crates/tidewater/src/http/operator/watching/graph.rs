//! One recovery's dependency graph: which shards acted on the lost work, through which others.

use std::collections::BTreeMap;

use axum::{
    Json,
    http::header,
    response::{IntoResponse, Response},
};
use serde::{Deserialize, Serialize};
use tidewater_protocol::{Layout, Micros, Recovery, SECOND, ShardId};

use super::OperatorWith;
use crate::http::Problem;

const COUNTS_ARRIVE_IN: Micros = 2 * SECOND;
/// Stands for the length of an outage that no replica has timed.
const UNTIMED_OUTAGE: Micros = 30 * SECOND;

/// `GET /v1/recoveries/graph?shard=NAME&incarnation=N&format=dot`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GraphReport {
    /// The shard whose incarnation ended.
    pub shard: String,
    /// The incarnation that ended.
    pub incarnation: u64,
    /// Its last durable index.
    pub cut: u64,
    /// How long the shard went without a leader.
    pub took_ms: Option<f64>,
    /// That shard, and those that discarded or rewound anything.
    pub touched: Vec<TouchedShard>,
    /// The graph's edges.
    pub dependencies: Vec<Dependency>,
    /// Shards that may have been touched, but whose counts went down with their own leaders.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unknown: Vec<String>,
    /// All other shards, but for the coordinator's.
    pub untouched: Vec<String>,
}

/// What one recovery cost one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TouchedShard {
    /// Such as `orders/4`.
    pub shard: String,
    /// Zero, except on the shard whose incarnation ended.
    pub actions_lost: u64,
    /// Actions that it had run on the lost work.
    pub actions_discarded: u64,
    /// Workflows of its own that had to do steps again.
    pub workflows_rewound: u64,
}

/// `to` discarded this many actions that it had run on results from `from`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dependency {
    /// The shard whose results were used.
    pub from: String,
    /// The shard that used them.
    pub to: String,
    /// How many it discarded.
    pub actions: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Choice {
    shard: Option<String>,
    incarnation: Option<u64>,
    format: Option<Format>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Format {
    Json,
    Dot,
}

/// Among the recoveries that fit the choice, it prefers those that lost work, and then the latest.
pub(super) async fn graph(OperatorWith(client, choice): OperatorWith<Choice>) -> Result<Response, Problem> {
    let (recoveries, layout) = (client.recoveries().await?, client.layout());
    let fitting = recoveries.iter().filter(|it| {
        choice.shard.as_ref().is_none_or(|name| *name == layout.shard(it.shard).name)
            && choice.incarnation.is_none_or(|incarnation| incarnation == it.incarnation)
    });
    let recovery = fitting.max_by_key(|it| (it.actions_lost + it.workflows_rewound > 0, it.ended));
    let recovery = recovery.ok_or_else(|| Problem::not_found("there is no such recovery; `recoveries` lists them"))?;
    let graph = GraphReport::new(layout, recovery, &recoveries);
    Ok(match choice.format {
        Some(Format::Dot) => ([(header::CONTENT_TYPE, "text/vnd.graphviz")], graph.dot()).into_response(),
        Some(Format::Json) | None => Json(graph).into_response(),
    })
}

impl GraphReport {
    fn new(layout: &Layout, recovery: &Recovery, all: &[Recovery]) -> GraphReport {
        let name = |shard| layout.shard(shard).name.clone();
        let is_near = |other: &Recovery| {
            let outage = other.took.zip(recovery.took).map_or(UNTIMED_OUTAGE, |(its, own)| its.max(own));
            other.ended.zip(recovery.ended).is_some_and(|(its, own)| its.abs_diff(own) < outage + COUNTS_ARRIVE_IN)
        };
        let has_lost_counts = |shard| {
            recovery.dependencies.iter().any(|&(from, ..)| from == shard)
                // Nobody else can have seen what a home lost, so its own recovery may show no loss.
                || (shard != ShardId::COORDINATOR && all.iter().any(|other| other.shard == shard && is_near(other)))
        };
        let (mut touched, mut unknown, mut untouched) = (vec![], vec![], vec![]);
        for shard in layout.shard_ids() {
            let count = |counts: &[(ShardId, u64)]| counts.iter().find(|it| it.0 == shard).map_or(0, |it| it.1);
            let (actions_discarded, workflows_rewound) =
                (count(&recovery.actions_discarded), count(&recovery.homes_rewound));
            if shard == recovery.shard || actions_discarded + workflows_rewound > 0 {
                let actions_lost = if shard == recovery.shard { recovery.actions_lost } else { 0 };
                touched.push(TouchedShard { shard: name(shard), actions_lost, actions_discarded, workflows_rewound });
            } else if has_lost_counts(shard) {
                unknown.push(name(shard));
            } else if shard != ShardId::COORDINATOR {
                untouched.push(name(shard));
            }
        }
        let dependency = |&(from, to, actions)| Dependency { from: name(from), to: name(to), actions };
        GraphReport {
            shard: name(recovery.shard),
            incarnation: recovery.incarnation,
            cut: recovery.cut,
            took_ms: recovery.took.map(|micros| micros as f64 / 1_000.0),
            touched,
            dependencies: recovery.dependencies.iter().map(dependency).collect(),
            unknown,
            untouched,
        }
    }

    /// For Graphviz. Untouched shards are counted by service, since there may be hundreds.
    pub fn dot(&self) -> String {
        let title = format!("{}: incarnation {} was cut at {}", self.shard, self.incarnation, self.cut);
        let mut lines = vec![format!("label={title:?}; labelloc=t; rankdir=LR; node [shape=box, style=filled]")];
        lines.extend(self.touched.iter().map(|it| it.dot(it.shard == self.shard)));
        lines.extend(self.dependencies.iter().map(|it| format!("{:?} -> {:?} [label={}]", it.from, it.to, it.actions)));
        lines.extend(
            self.unknown.iter().map(|it| format!("{it:?} [label={:?}, fillcolor=gray70]", format!("{it}\nnot known"))),
        );
        let mut services = BTreeMap::<&str, usize>::new();
        for shard in &self.untouched {
            *services.entry(shard.rsplit_once('/').map_or(shard, |(service, _)| service)).or_default() += 1;
        }
        let label =
            services.iter().fold("untouched shards".into(), |label, (name, count)| format!("{label}\n{name}: {count}"));
        lines.push(format!("untouched [label={label:?}, fillcolor=gray92]"));
        format!("digraph recovery {{\n  {}\n}}", lines.join("\n  "))
    }
}

impl TouchedShard {
    fn dot(&self, has_failed: bool) -> String {
        let counts =
            [(self.actions_lost, "lost"), (self.actions_discarded, "discarded"), (self.workflows_rewound, "rewound")];
        let told = counts.iter().filter(|(count, _)| *count > 0);
        let label = told.fold(self.shard.clone(), |label, (count, what)| format!("{label}\n{count} {what}"));
        let colour = match (has_failed, self.actions_discarded) {
            (true, _) => "salmon",
            (false, 1..) => "navajowhite",
            (false, 0) => "thistle",
        };
        format!("{:?} [label={label:?}, fillcolor={colour}]", self.shard)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::ServicePlan;

    use super::*;

    fn loss_on(shard: ShardId, ended: Micros) -> Recovery {
        let (actions_discarded, dependencies, workflows_rewound, homes_rewound, took) = Default::default();
        Recovery {
            shard,
            incarnation: 1,
            cut: 1,
            actions_lost: 5,
            ended: Some(ended),
            actions_discarded,
            dependencies,
            workflows_rewound,
            homes_rewound,
            took,
        }
    }

    #[test]
    fn a_shard_that_passed_lost_work_on_or_crashed_at_the_same_time_is_not_called_untouched() {
        let plan = ServicePlan { name: "shop".into(), shards: 5, nodes: 3, beside: None };
        let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[plan]).unwrap();
        let [lost, between, last, beside, later] = [1, 2, 3, 4, 5].map(ShardId);
        let shown =
            Recovery { actions_discarded: vec![(last, 2)], dependencies: vec![(between, last, 2)], ..loss_on(lost, 0) };
        let graph = GraphReport::new(&layout, &shown, &[loss_on(beside, SECOND), loss_on(later, 60 * SECOND)]);
        assert_eq!(graph.unknown, ["shop/1", "shop/3"]);
        assert_eq!(graph.untouched, ["shop/4"]);

        let unseen = Recovery { actions_lost: 0, ..loss_on(beside, SECOND) };
        assert_eq!(GraphReport::new(&layout, &shown, &[unseen]).unknown, ["shop/1", "shop/3"]);
    }
}
