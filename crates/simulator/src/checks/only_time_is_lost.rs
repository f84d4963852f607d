//! Promise 8: an incarnation has one leader, a replaced leader answers nothing, and a restarted replica catches up
//! before it leads or is trusted.
//!
//! A run also breaks this promise if a node panics, or if the cluster does not come to rest after healing.

use rustc_hash::{FxHashMap, FxHashSet};
use tidewater_protocol::{Event, Point, Trace};

use super::{
    demand,
    evidence::{Evidence, Work},
};
use crate::Observation;

pub(super) fn check(evidence: &Evidence) -> Result<(), String> {
    check_leaders(evidence)?;
    for exposure in &evidence.exposures {
        let acts = || exposure.source.iter().map(|&act| &evidence.acts[act]);
        let is_stale = |point, moment| evidence.logs.succeeded_at(point).is_some_and(|succeeded| succeeded < moment);
        if let Some(query) = acts().find(|act| matches!(act.work, Work::Query(..))) {
            demand!(!acts().all(|act| is_stale(act.point, act.moment)), "a replaced leader answered {query}");
        }
    }
    Ok(())
}

fn check_leaders(evidence: &Evidence) -> Result<(), String> {
    let (mut trusted, mut committed) = (FxHashSet::default(), FxHashMap::default());
    for (moment, sighting) in evidence.history.iter().enumerate() {
        let (node, when) = (sighting.node, || evidence.when(moment));
        match sighting.observation {
            Observation::Started => trusted.retain(|(other, _)| *other != node),
            Observation::Reported(Event::Trusted { shard }) => drop(trusted.insert((node, shard))),
            Observation::Reported(Event::Diverged { shard, .. }) => {
                return Err(format!("at {}, {node:?} found its log of {shard:?} at odds with its leader's", when()));
            }
            Observation::Reported(Event::Leading { shard, incarnation }) => {
                let is_first = evidence.logs.reigns[&(shard, incarnation)] == moment;
                demand!(is_first, "at {}, incarnation {incarnation} of {shard:?} got a second leader", when());
                demand!(trusted.contains(&(node, shard)), "at {}, {node:?} led {shard:?} untrusted", when());
            }
            Observation::Reported(Event::Trace(Trace::Committed(point @ Point { shard, incarnation, index }))) => {
                let (last_index, last_incarnation) = committed.entry(shard).or_insert((index, incarnation));
                if index > *last_index {
                    demand!(incarnation >= *last_incarnation, "at {}, {point:?} followed a later incarnation", when());
                    (*last_index, *last_incarnation) = (index, incarnation);
                }
            }
            _ => {}
        }
    }
    Ok(())
}
