//! The only writer of a leader's log and state machine. It runs ahead of the disks, and so it keeps the barrier too.
//!
//! - [`steps`] runs a handler in a [`transaction`] over [`versions`] and [`escrow`], and hands its result on.
//! - [`remote`] has workers run the handlers that are not linked, and validates what they return.
//! - [`unknown_reads`] holds back the outcomes of handlers that could not say what they had read.
//! - [`flat_rows`] finds the rows that were written before their table was nested.
//! - [`large_results`] puts off those that it has no memory for, and [`queries`] reads for clients, within [`held_answers`].
//! - [`open_entry`] gathers what is logged, and [`timeline`] times some of it for operators.
//! - [`waiting`] is this shard's barrier, [`parked`] bounds the steps at it, and [`notices`] opens those of other shards.
//! - [`verdicts`] settles and discards, going by [`gossip`].
//!
//! It knows nothing of running workflows, open calls or splits. Their owners call it, and it never calls them.

mod cold_reads;
mod escrow;
mod flat_rows;
mod gossip;
mod held_answers;
mod large_results;
mod notices;
mod open_entry;
mod parked;
mod queries;
mod remote;
mod steps;
mod timeline;
mod touched;
mod transaction;
mod unknown_reads;
mod verdicts;
mod versions;
mod waiting;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use smallvec::smallvec;

use self::{
    cold_reads::ColdReads, large_results::LargeResults, open_entry::OpenEntry, parked::Parked, remote::RemoteSteps,
    timeline::Timeline, verdicts::Sweeps, versions::Versions,
};
pub use self::{
    large_results::{ResultBytes, SMALL_RESULT_BYTES},
    steps::Job,
    transaction::Footprint,
    waiting::Then,
};
use crate::{
    Action, Incarnation, Micros, NodeId, Point, ShardId, Slot, Slots, Trace, codec,
    context::{Context, Environment},
    log::EntryId,
    message::{ActionCount, IntentId},
    packer::Packer,
    speculation::{Barrier, Tag},
    state_machine::{Head, Item, Record, StateMachine, Write},
};

pub struct Executor {
    shard: ShardId,
    incarnation: Incarnation,
    state_machine: StateMachine,
    open: OpenEntry,
    /// Kept for its capacity.
    scratch: Vec<u8>,
    held: Packer,
    versions: Versions,
    barrier: Barrier<Then>,
    parked: Parked,
    /// The slots whose steps wait until these writes are decided.
    fences: BTreeMap<Slot, Tag>,
    cold_reads: ColdReads,
    remote: RemoteSteps,
    large_results: LargeResults,
    /// Who is owed a notice when which index commits.
    watchers: BTreeSet<(u64, NodeId, ShardId)>,
    sweeps: Sweeps,
    /// The shard's age at the last tick. It stays zero on a shard that keeps no endings.
    pub age: Micros,
    /// Nothing depends on it.
    pub timeline: Timeline,
}

impl Executor {
    /// The state machine must reflect the whole log, which must end in a committed entry of this incarnation.
    pub fn new(state_machine: StateMachine, context: &mut Context) -> Executor {
        let (last, mut versions) = (state_machine.head.last, Versions::default());
        state_machine.head.undecided.iter().for_each(|(number, action)| versions.insert(number, action));
        let mut executor = Executor {
            shard: state_machine.shard,
            incarnation: last.term,
            large_results: LargeResults::new(&state_machine.head, context.result_bytes.clone()),
            state_machine,
            open: OpenEntry::default(),
            scratch: vec![],
            held: Packer::default(),
            versions,
            barrier: Barrier::default(),
            parked: Parked::default(),
            fences: BTreeMap::new(),
            cold_reads: ColdReads::default(),
            remote: RemoteSteps::default(),
            watchers: BTreeSet::new(),
            sweeps: Sweeps::default(),
            age: 0,
            timeline: Timeline::default(),
        };
        executor.committed(last.index, context);
        executor
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub fn state_machine(&self) -> &StateMachine {
        &self.state_machine
    }

    pub fn head(&self) -> &Head {
        &self.state_machine.head
    }

    /// For the replica alone, which takes checkpoints and logs entries of its own. A shard changes by
    /// [`log`](Self::log).
    pub fn lend_to_replica(&mut self) -> &mut StateMachine {
        &mut self.state_machine
    }

    pub fn into_state_machine(mut self) -> StateMachine {
        self.watch_rows(None);
        self.state_machine
    }

    /// A leader whose log or store has fallen behind slows its own callers, rather than taint everyone after it.
    /// The time that a commit takes to travel is no lag.
    pub fn has_room(&self, env: &Environment) -> bool {
        let lag = env.settings.speculation_window().max(env.settings.flush + 3 * env.round_trip / 2);
        !self.is_entry_full()
            && self.open.unsaved_for(env.now) <= lag
            && self.state_machine.rows.changes() <= env.most_changed_rows()
    }

    pub fn is_entry_full(&self) -> bool {
        self.open.is_full()
    }

    /// The point of the open entry. Its index is reserved: the entry is sealed before anything else is proposed.
    pub fn point(&self) -> Point {
        Point { shard: self.shard, incarnation: self.incarnation, index: self.state_machine.head.last.index + 1 }
    }

    pub fn action_count(&self) -> ActionCount {
        ActionCount { incarnation: self.incarnation, actions: self.state_machine.head.next_number }
    }

    /// A point that only the shard's true leader can make durable, for an answer that writes nothing.
    pub fn fresh_point(&mut self, env: &Environment) -> Point {
        self.open.hurry(env.now);
        self.point()
    }

    pub fn log(&mut self, item: Item, context: &mut Context) {
        if let Item::LowWatermark(watermark) = &item {
            self.large_results.forget(watermark);
        }
        self.open.append(&item, context.now);
        self.state_machine.apply(item, self.point(), &mut context.for_applying()).expect("this leader wrote it");
    }

    /// It is no action: it stays true whatever is rolled back, and needs no verdict.
    pub fn log_never_called(&mut self, mut intents: Vec<IntentId>, env: &Environment) {
        intents.retain(|intent| !self.head().never_called.contains(intent));
        if !intents.is_empty() {
            intents.iter().for_each(|&intent| self.state_machine.head.note_never_called(intent));
            self.open.append(&Item::NeverCalled(intents), env.now);
            self.open.hurry(env.now);
        }
    }

    /// Logs an action, and gives its number.
    pub fn act(&mut self, mut record: Record, action: impl FnOnce() -> Action, context: &mut Context) -> u64 {
        let (point, number) = (self.fresh_point(context), self.state_machine.head.next_number);
        record.tag.retain(|other| !other.shares_incarnation_with(&point));
        self.timeline.acted(number, point.index, &record, context);
        self.scratch.clear();
        record.append_to(&mut self.scratch);
        self.open.append(&Item::Action(&self.scratch), context.now);
        self.state_machine.hold(self.held.copy(&self.scratch), point, context.now);
        self.versions.insert(number, &self.state_machine.head.undecided[number]);
        context.trace(|| Trace::Acted { point, number, action: Box::new(action()) });
        number
    }

    /// Writes a row that depends on nothing, for the coordinator.
    pub fn note(&mut self, key: Bytes, value: Bytes, context: &mut Context) {
        let after = self.versions.writers(&key).and_then(|writers| Some(writers.writes.last()?.number));
        let writes = smallvec![Write::Set { key, value: Some(value) }];
        self.act(Record { after: after.into_iter().collect(), writes, ..Record::default() }, || Action::Note, context);
    }

    /// Whether someone waits for the open entry.
    pub fn wants_seal(&self) -> bool {
        self.open.is_urgent()
    }

    pub fn has_open_items(&self) -> bool {
        !self.open.is_empty()
    }

    /// Closes the open entry, which the caller must propose at once.
    pub fn seal(&mut self) -> (EntryId, Bytes) {
        let entry = EntryId { term: self.incarnation, index: self.point().index };
        self.state_machine.close_entry(entry);
        (entry, self.open.seal(entry.index))
    }

    pub fn tick(&mut self, now: Micros) {
        self.timeline.tick();
        self.open.tick(now);
    }

    /// The head as a checkpoint would save it once the open entry is sealed, since it reflects that entry already.
    pub fn encode_head(&mut self) -> Bytes {
        let open = EntryId { term: self.incarnation, index: self.point().index };
        let sealed = std::mem::replace(&mut self.state_machine.head.last, open);
        let head = codec::encode(&self.state_machine.head);
        self.state_machine.head.last = sealed;
        head
    }

    /// Starts or stops noting which keys these slots change.
    pub fn watch_rows(&mut self, slots: Option<Slots>) {
        self.state_machine.rows.watch(slots);
    }

    pub fn take_changed_keys(&mut self) -> impl Iterator<Item = Bytes> + use<> {
        self.state_machine.rows.take_watched_changes()
    }
}
