//! Chains of speculative steps across three shards whose leaders crash: `speculation/` and
//! `shard/executor/{steps,transaction,verdicts}.rs` in the protocol.
//!
//! Leaders log verdicts, not fates, so a new leader knows nothing of other shards. Whoever knows a point durable drops
//! it from a tag. Each shard's log is taken to be sound, which is what [`rejoin`](crate::rejoin) checks.

mod checks;
mod cluster;
mod fates;
mod shard;

pub use checks::{EXPOSED_STAYS, FINISHES, IN_ORDER, NO_FEWER, NO_MORE};
pub use cluster::Event;
use stateright::{Model, Property};

use self::{
    cluster::{Cluster, Message},
    fates::SHARDS,
    shard::StepId,
};
use crate::search;

#[derive(Clone, Copy, Debug)]
pub struct Rollback {
    /// The shard and the key of each step. A chain's workflow may send it at any time, and again.
    pub chains: &'static [&'static [(usize, u8)]],
    /// Of any leaders, at any moments; 3 at most.
    pub crashes: u8,
    /// Whether a settled step that comes again is answered from memory, or dropped. The first answer is never lost.
    pub answers_repeats: bool,
    pub flaw: Option<Flaw>,
}

/// A safeguard removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// An action settles without those that it built on.
    NoAfter,
    NoticeSpansIncarnations,
    /// A result is tagged with its own point alone.
    TagsNotTransitive,
    /// An action does not inherit the tag of the version that it read.
    ReadsUntracked,
    /// An action inherits the tags of all undecided actions of its shard.
    TrackByShard,
    /// A leader tells only of its predecessor's cut.
    OnlyLatestCut,
    /// An action settles once its tag is durable, though its own point is not.
    SettleUnsaved,
    /// A step whose action was discarded still counts as under way, so it is dropped when it comes again.
    DiscardKeepsStep,
}

impl Rollback {
    pub fn verify(self) {
        search::verify(self);
    }

    pub fn refute(self, flaw: Flaw, promise: &'static str) -> Vec<(usize, Event)> {
        search::refute(Rollback { flaw: Some(flaw), ..self }, promise)
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// `None` if the event changes nothing.
    fn after(&self, before: &Cluster, at: usize, event: Event) -> Option<Cluster> {
        let mut cluster = before.clone();
        self.apply(&mut cluster, at, event);
        self.forget_the_irrelevant(&mut cluster);
        (cluster != *before).then_some(cluster)
    }
}

impl Model for Rollback {
    type State = Cluster;
    type Action = (usize, Event);

    fn init_states(&self) -> Vec<Cluster> {
        let start =
            |chain| Message { step: StepId { chain, position: 0 }, tag: <_>::default(), ancestors: <_>::default() };
        vec![Cluster { messages: (0..self.chains.len() as u8).map(start).collect(), ..Cluster::default() }]
    }

    fn actions(&self, cluster: &Cluster, actions: &mut Vec<(usize, Event)>) {
        for at in 0..SHARDS {
            self.progress_at(cluster, at, |event| actions.push((at, event)));
            self.crashes_at(cluster, at, |event| actions.push((at, event)));
        }
    }

    fn next_state(&self, cluster: &Cluster, (at, event): (usize, Event)) -> Option<Cluster> {
        self.after(cluster, at, event)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        checks::promises().into_iter().chain(checks::situations(self)).collect()
    }
}
