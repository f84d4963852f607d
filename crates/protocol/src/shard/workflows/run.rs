//! One run in memory: what its home keeps of it beside its [progress](super::progress).

use smallvec::SmallVec;

use super::{progress::Progress, replay::Replay};
use crate::{
    Micros, Rare, RunId, StepId, WallTime,
    context::Environment,
    history::{Rollback, Summary},
    message::{ClientId, Handoff},
    rare,
    shard::admission::Place,
    state_machine::Start,
};

/// Who waits for a run's end, and since when.
pub(super) type Clients = SmallVec<[(ClientId, Micros); 1]>;

pub struct Run {
    pub start: Start,
    /// The id that it was started under. It gets another whenever it is reloaded.
    pub(super) original: RunId,
    pub(super) since: Micros,
    /// Since when it has been idle, and until when a request needs it in memory.
    pub(super) idle_since: Micros,
    pub(super) pinned_until: Micros,
    /// Its place among the runs that may be evicted.
    pub(super) eviction_due: Option<Micros>,
    pub(super) place: Option<Place>,
    pub(super) extra_places: usize,
    /// What the room has counted besides its input, and how much that was when a signal first found no room at all.
    pub(super) gathered: usize,
    pub(super) clients: Clients,
    /// The action that started it, unless that was settled before this leader came.
    pub(super) first_action: Option<u64>,
    /// Its place among the alarms.
    pub(super) alarm: Option<WallTime>,
    /// Which of the leader's executions is this run's latest, for orders to aim at.
    pub(super) execution: u64,
    pub(super) attempt: u8,
    /// One bit for each attempt of which work was discarded.
    pub(super) discarded: u64,
    pub(super) summary: Summary,
    /// When it last had an action or a replay.
    pub(super) last_progress: Micros,
    /// A shard changed its leader under one of its chains, so orphans may be reported late. They count only under this id.
    pub(super) has_met_cut: bool,
    pub progress: Progress,
    pub(super) rare: Rare<RareRunState>,
}

/// What a run has only as a child, or after a rollback, a resumption, a shortage or a long replay.
#[derive(Default)]
pub struct RareRunState {
    /// While it is loading.
    pub(super) replay: Option<Box<Replay>>,
    pub(super) gathered_when_full: Option<usize>,
    /// The steps of other workflows that wait for its end.
    pub(super) parents: Vec<Handoff>,
    /// The runs that wait for it during its first action, before it has any `parents`.
    pub(super) first_waiters: Vec<RunId>,
    /// For a serial run that has no place in its queue yet.
    pub(super) unacknowledged: Vec<super::serial::Unacknowledged>,
    /// For the trace.
    pub(super) started_by: Option<StepId>,
    /// The aim of the last order to resume it. Another copy of that order begins no second replay.
    pub(super) resumed_by: u64,
    /// One for each cut that has been counted among those.
    pub(super) losses: Vec<Rollback>,
    /// The bits of further attempts that have lost work to one of those cuts.
    pub(super) discarded_again: u64,
    /// Those bits that its history has.
    pub(super) logged_rollbacks: u64,
}

rare!(RareRunState);

impl Run {
    /// Whether it waits for the cluster or a worker, and not for a signal, a timer, a child or memory.
    pub(super) fn is_busy(&self, env: &Environment) -> bool {
        let Progress { sent, phase, .. } = &self.progress;
        phase.has_ended()
            || self.progress.wants_successor()
            || self.alarm == Some(0)
            || phase.execution().is_some_and(|execution| execution.is_deciding())
            || sent.of_steps(&env.catalog).any(|sent| !sent.is_put_off && sent.refusals.is_none())
    }

    pub(super) fn new(start: Start, original: RunId, since: Micros) -> Box<Run> {
        Box::new(Run {
            start,
            original,
            since,
            idle_since: since,
            pinned_until: 0,
            eviction_due: None,
            place: None,
            extra_places: 0,
            gathered: 0,
            clients: SmallVec::new(),
            first_action: None,
            alarm: None,
            execution: 0,
            attempt: 0,
            discarded: 0,
            summary: Summary::default(),
            last_progress: since,
            has_met_cut: false,
            progress: Progress::default(),
            rare: Rare::default(),
        })
    }
}
