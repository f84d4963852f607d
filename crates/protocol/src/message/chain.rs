//! A chain of steps on its way, and its result on the way back.
//!
//! A chain is one allocation. Its home makes it, each step changes it in place, and it is [encoded](super::chain_encoding) only to leave the node.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{ActionCount, ChainResult, Hops, Keys, StampedRecord, Tag};
use crate::{
    Micros, Point, RunId, ShardId, StepId,
    backup::{Ancestors, Doubt, Terms},
    history::CallAttempts,
};

/// A chain on its way from one service to the next.
#[derive(Clone, Debug)]
pub struct Handoff {
    pub trail: Trail,
    /// The steps that remain, last first.
    pub ahead: Hops,
    pub keys: Keys,
    /// How many steps have succeeded.
    pub done: u32,
    /// From step to step so far. Each of those values stays in a dedup record.
    pub bytes_handed_on: u32,
    pub input: Bytes,
    /// No earlier run of the same home shard needs its steps remembered.
    pub watermark: RunId,
    /// How often the workflow has sent this chain before without an answer.
    pub resends: u8,
    /// This and the rest are not sent. When it reached the leader that has it, by that node's clock. An effect's deadline counts from then.
    pub arrived: Micros,
    /// Its step has been run here, and had to wait for stale work.
    pub has_waited: bool,
    /// Its run has been killed, so its step may only be closed.
    pub is_recalled: bool,
    /// It stands for a step of a paused run, whose key is not known.
    pub lacks_key: bool,
}

impl Handoff {
    /// A chain that is leaving its home.
    pub fn new(trail: Trail, (ahead, keys): (Hops, Keys), input: Bytes, watermark: RunId) -> Handoff {
        Handoff {
            trail,
            ahead,
            keys,
            done: 0,
            bytes_handed_on: 0,
            input,
            watermark,
            resends: 0,
            arrived: 0,
            has_waited: false,
            is_recalled: false,
            lacks_key: false,
        }
    }

    pub fn step(&self) -> StepId {
        StepId { run: self.trail.run, position: self.trail.position.wrapping_add(self.done) }
    }

    pub(crate) fn is_unwanted(&self) -> bool {
        self.trail.kin.as_ref().is_some_and(|kin| kin.is_unwanted)
    }

    pub(crate) fn retries_in_place(&self) -> bool {
        self.trail.kin.as_ref().is_some_and(|kin| kin.retries_in_place)
    }

    /// The step as applications and external systems know it, by the id that its run was started under.
    pub fn original_step(&self) -> StepId {
        StepId { run: self.trail.kin.as_ref().map_or(self.trail.run, |kin| kin.original), ..self.step() }
    }
}

/// A chain's result on its way back to the workflow.
#[derive(Clone, Debug)]
pub struct Return {
    pub trail: Trail,
    pub result: ChainResult,
}

/// Whose chain this is, and what it has gathered on its way.
#[derive(Clone, Debug)]
pub struct Trail {
    pub run: RunId,
    /// Of the chain's first step.
    pub position: u32,
    pub tag: Tag,
    /// The encoded [records](StampedRecord) of the steps since its last line that were stamped.
    pub stamped: Vec<u8>,
    /// How far the run's incarnation of its home had committed when the chain left, or zero. It spares the chain's shards a question.
    pub home_commit: u64,
    /// The shard that sent it on last.
    pub previous: ShardId,
    /// That shard's, for the report on its recovery.
    pub action_count: ActionCount,
    /// The shard whose barrier comes next: that of the next effect, or else the workflow's.
    pub listener: ShardId,
    /// Whether every point in the tag will reach the listener as a notice, unasked.
    pub announced: bool,
    /// The run's, which decides how much room its children have.
    pub tier: u8,
    /// Whether it is served although memory is short, so that some run can end.
    pub goes_first: bool,
    /// Only if the step is a child, the run has been reloaded or restored, or a call has needed several attempts.
    pub kin: Option<Box<Kin>>,
    /// Goes up whenever the workflow hears of a cut that may have touched it.
    pub attempt: u8,
    /// One bit for each attempt of which some service has discarded work.
    pub discarded: u64,
    /// When this copy was sent, by the workflow's clock and wrapping around.
    pub sent_at: u32,
    /// How long it has waited for outside calls since.
    pub outside: u32,
}

impl Trail {
    /// The commits that it brings news of, where chains are logged once and no notices are sent.
    #[inline]
    pub(crate) fn commits(&self) -> impl Iterator<Item = Point> {
        let home = Point { shard: self.run.home, incarnation: self.run.incarnation, index: self.home_commit };
        let stamping = StampedRecord::all_in(&self.stamped).map(|record| record.committed);
        (home.index > 0).then_some(home.entry()).into_iter().chain(stamping)
    }

    pub(crate) fn doubt(&self) -> Doubt {
        self.kin.as_ref().map_or(Doubt::None, |kin| kin.doubt)
    }

    pub(crate) fn terms(&self) -> &Terms {
        static NONE: Terms = Terms::NONE;
        self.kin.as_ref().map_or(&NONE, |kin| &kin.terms)
    }

    pub(crate) fn kin_mut(&mut self) -> &mut Kin {
        self.kin.get_or_insert_with(|| Kin::of_run(self.run))
    }
}

/// What few chains need: their run's earlier ids, the runs above it, what a restore says of them, and their calls that went badly.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kin {
    /// The id that the step's run was started under.
    pub original: RunId,
    /// The step's own run, or the first of those that it continues. Their children are its own.
    pub first_run: RunId,
    /// Those of the child that the step would start.
    pub ancestors: Ancestors,
    /// The runs that wait for the end of the step's own run, by their original ids.
    pub waiters: Vec<RunId>,
    /// Whether the step asks to be notified of the child's end, so that its run can be evicted.
    pub wants_to_subscribe: bool,
    /// Whether a retryable refusal is provisional, so that the next such copy runs the step again.
    pub retries_in_place: bool,
    /// Whether the run no longer waits for this interruptible call.
    pub is_unwanted: bool,
    /// The idempotency key of the refused call that the chain's first step tries again.
    pub earlier_key: Option<crate::CallKey>,
    /// For the run's history.
    pub calls: Vec<CallAttempts>,
    /// Whether the chain is in doubt since a restore, so that its effects may only be resolved.
    pub doubt: Doubt,
    /// The calls that are listed for the run, with marks on those that it has met.
    pub terms: Terms,
    /// The outcomes that an operator has given steps of the chain, by position.
    pub settlements: Vec<(u32, crate::Outcome)>,
    /// An operator wants the chain's call tried now.
    pub is_retried: bool,
}

impl Kin {
    /// For a step that starts no workflow.
    pub(crate) fn of_plain_step(run: RunId, original: RunId) -> Option<Box<Kin>> {
        (run != original && !(crate::mutant("show-the-new-run-id") && run > original)).then(|| Kin::of_run(original))
    }

    /// Adds what a restore says of a chain of this run, if it says anything.
    pub(crate) fn note_restore(kin: &mut Option<Box<Kin>>, run: RunId, doubt: Doubt, terms: Terms) {
        if doubt != Doubt::None || !terms.is_empty() {
            let kin = kin.get_or_insert_with(|| Kin::of_run(run));
            (kin.doubt, kin.terms) = (doubt, terms);
        }
    }

    pub(crate) fn of_run(original: RunId) -> Box<Kin> {
        let (ancestors, waiters, wants_to_subscribe, retries_in_place, earlier_key, calls, doubt, terms) =
            Default::default();
        Box::new(Kin {
            original,
            first_run: original,
            ancestors,
            waiters,
            wants_to_subscribe,
            retries_in_place,
            is_unwanted: false,
            earlier_key,
            calls,
            doubt,
            terms,
            settlements: vec![],
            is_retried: false,
        })
    }
}
