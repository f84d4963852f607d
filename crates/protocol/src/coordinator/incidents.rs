//! Joining nodes' absences and shards' recoveries into incidents, by merging the intervals that overlap.
//!
//! One dead machine ends many incarnations, and its return ends as many again. An operator wants to hear of it once.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::reporter::STATUS_INTERVAL;
use crate::{Incarnation, Micros, NodeId, Recovery, SECOND, ShardId, WallTime};

const MOST_INCIDENTS: usize = 100;

type Leaders = BTreeMap<(ShardId, Incarnation), NodeId>;

/// A span in which the cluster was not whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incident {
    pub began: WallTime,
    /// When every shard served again, with all its replicas. `None` until then.
    pub whole: Option<WallTime>,
    pub absences: Vec<Absence>,
    pub stalls: Vec<Stall>,
}

/// A span in which one node was away. The coordinator stores it, so its fields must not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    pub node: NodeId,
    pub cause: AbsenceCause,
    pub since: WallTime,
    /// Otherwise nothing shows when it went, and `since` is only the latest that it can have been.
    pub is_dated: bool,
    pub back: Option<WallTime>,
    /// When its replicas had caught up, or been rebuilt elsewhere.
    pub whole: Option<WallTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AbsenceCause {
    /// It has started afresh, and gave no notice that the coordinator saved.
    Crash,
    /// The coordinator did not hear from it, or its disk hung. Until it is back, a crash or a pause looks the same.
    Silence,
    /// By its own account, it or one of its threads stood still.
    Pause,
    /// It was told to stop or to restart.
    Stop,
}

/// A span in which one shard did not serve. Most are a [`Recovery`], and have its main figures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    pub shard: ShardId,
    pub incarnation: Incarnation,
    /// The node that led that incarnation, if the coordinator heard of it.
    pub leader: Option<NodeId>,
    pub took: Option<Micros>,
    pub actions_lost: u64,
    pub actions_discarded: u64,
    pub workflows_rewound: u64,
}

impl Stall {
    /// A paused or cut-off leader is replaced sooner than this.
    const LEAST_OUTAGE: Micros = 2 * SECOND;

    pub fn has_lost_work(&self) -> bool {
        self.actions_lost + self.actions_discarded + self.workflows_rewound > 0
    }

    pub fn is_outage(&self) -> bool {
        self.took >= Some(Stall::LEAST_OUTAGE)
    }
}

impl Incident {
    /// A stall is timed by other nodes than the absence that caused it, so the two may seem to miss each other.
    fn runs_into(&self, later: &Incident) -> bool {
        let slack = if self.absences.is_empty() || later.absences.is_empty() { STATUS_INTERVAL } else { 0 };
        self.lasts_until(later.began.saturating_sub(slack))
    }

    fn lasts_until(&self, time: WallTime) -> bool {
        self.whole.is_none_or(|whole| time <= whole)
    }
}

/// The newest first. The recoveries must be in the order of their shards and incarnations.
pub(super) fn gather(absences: &[Absence], recoveries: &[Recovery], leaders: &Leaders) -> Vec<Incident> {
    let stalls = recoveries.iter().enumerate().filter_map(|(index, recovery)| {
        let &Recovery { shard, incarnation, took, actions_lost, workflows_rewound, .. } = recovery;
        // If the next leader died before it reported, the one after it has the nearest time.
        let ended = recoveries[index..].iter().take_while(|it| it.shard == shard).find_map(|it| it.ended)?;
        let actions_discarded = recovery.actions_discarded.iter().map(|(_, actions)| actions).sum();
        let leader = leaders.get(&(shard, incarnation)).copied();
        Some((ended, Stall { shard, incarnation, leader, took, actions_lost, actions_discarded, workflows_rewound }))
    });
    let mut stalls = Vec::from_iter(stalls);
    stalls.extend(pauses_of_leaders(absences, &stalls, leaders));
    // A harmless change of leader is no incident by itself, or every handover would be one.
    let (harmful, harmless): (Vec<_>, Vec<_>) =
        stalls.into_iter().partition(|(_, it)| it.has_lost_work() || it.is_outage());
    let of_stall = |(ended, stall): (WallTime, Stall)| {
        let began = ended.saturating_sub(stall.took.unwrap_or(0));
        Incident { began, whole: Some(ended), absences: vec![], stalls: vec![stall] }
    };
    let of_absence = |it: Absence| Incident { began: it.since, whole: it.whole, absences: vec![it], stalls: vec![] };
    let mut parts: Vec<_> = absences.iter().copied().map(of_absence).chain(harmful.into_iter().map(of_stall)).collect();
    parts.sort_by_key(|part| part.began);

    let mut incidents: Vec<Incident> = vec![];
    for part in parts {
        match incidents.last_mut().filter(|last| last.runs_into(&part)) {
            Some(last) => {
                last.whole = last.whole.zip(part.whole).map(|(one, other)| one.max(other));
                last.absences.extend(part.absences);
                last.stalls.extend(part.stalls);
            }
            None => incidents.push(part),
        }
    }
    for (ended, stall) in harmless {
        let begun = incidents.partition_point(|it| it.began <= ended);
        if let Some(incident) = incidents[..begun].last_mut().filter(|it| it.lasts_until(ended)) {
            incident.began = incident.began.min(ended.saturating_sub(stall.took.unwrap_or(0)));
            incident.stalls.push(stall);
        }
    }
    incidents.into_iter().rev().take(MOST_INCIDENTS).collect()
}

/// A leader that is paused together with a follower is never replaced, so its shard's outage leaves no recovery.
fn pauses_of_leaders(
    absences: &[Absence],
    recoveries: &[(WallTime, Stall)],
    leaders: &Leaders,
) -> Vec<(WallTime, Stall)> {
    let mut ends = BTreeMap::<ShardId, BTreeMap<WallTime, Incarnation>>::new();
    leaders.keys().for_each(|&(shard, latest)| _ = ends.entry(shard).or_default().insert(WallTime::MAX, latest));
    recoveries.iter().for_each(|(ended, it)| _ = ends.entry(it.shard).or_default().insert(*ended, it.incarnation));
    let mut pauses = vec![];
    for absence in absences {
        let &Absence { node, cause: AbsenceCause::Pause, since, back: Some(back), .. } = absence else { continue };
        for (&shard, ends) in &ends {
            if let Some((_, &incarnation)) = ends.range(since..).next().filter(|(ended, _)| **ended > back)
                && leaders.get(&(shard, incarnation)) == Some(&node)
            {
                let (leader, took) = (Some(node), Some(back.saturating_sub(since)));
                let (actions_lost, actions_discarded, workflows_rewound) = (0, 0, 0);
                let pause =
                    Stall { shard, incarnation, leader, took, actions_lost, actions_discarded, workflows_rewound };
                pauses.push((back, pause));
            }
        }
    }
    pauses
}
