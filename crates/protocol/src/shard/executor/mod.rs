//! The only writer of a leader's log and state machine. It runs ahead of the disks, and so it keeps the barrier too.
//!
//! - [`steps`] runs a handler in a [`transaction`] over [`versions`], [`writers`] and [`escrow`], and hands its result on.
//! - [`remote`] has workers run the handlers that are not linked, and validates what they return.
//! - [`unknown_reads`] holds back the outcomes of handlers that could not say what they had read.
//! - [`flat_rows`] finds the rows that were written before their table was nested.
//! - [`large_results`] puts off those that it has no memory for, and [`queries`] reads for clients, within [`held_answers`].
//! - [`open_entry`] says when to seal what is logged, and [`timeline`] times some of it for operators.
//! - [`waiting`] is this shard's barrier, [`parked`] bounds the steps at it, and [`notices`] opens those of other shards.
//! - [`unconfirmed`] holds a read until a quorum has said that this leader still leads.
//! - [`verdicts`] settles and discards, going by [`gossip`].
//! - [`carrying`] lets a step's record ride with its chain, to be logged by another shard.
//!
//! It knows nothing of running workflows, open calls or splits. Their owners call it, and it never calls them.

mod carrying;
mod cold_reads;
mod escrow;
mod flat_rows;
mod gossip;
mod held_answers;
mod kept_rows;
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
mod unconfirmed;
mod unknown_reads;
mod verdicts;
mod versions;
mod waiting;
mod writers;

use std::collections::BTreeMap;

use bytes::Bytes;

use self::{
    carrying::{Lease, Saving, Stamps},
    cold_reads::ColdReads,
    large_results::LargeResults,
    open_entry::OpenEntry,
    parked::Parked,
    remote::RemoteSteps,
    timeline::Timeline,
    unconfirmed::UnconfirmedReads,
    unknown_reads::Scope,
    verdicts::Sweeps,
    versions::Versions,
};
pub use self::{
    large_results::{ResultBytes, SMALL_RESULT_BYTES},
    steps::Job,
    transaction::Footprint,
    waiting::Then,
};
use crate::{
    Action, Incarnation, Micros, NodeId, Point, ShardId, Trace, codec,
    context::{Context, Environment},
    log::{EntryId, compression::Compressor},
    message::{ActionCount, IntentId},
    speculation::{Barrier, Tag},
    state_machine::{Head, Header, Item, PartBuffer, PartWriter, Record, StateMachine},
};

pub struct Executor {
    shard: ShardId,
    incarnation: Incarnation,
    state_machine: StateMachine,
    open: OpenEntry,
    /// The number of the open entry's first action.
    first_open: u64,
    compressor: Compressor,
    /// For the next step's writes. Kept for its capacity.
    spare_parts: PartBuffer,
    versions: Versions,
    barrier: Barrier<Then>,
    unconfirmed: UnconfirmedReads,
    parked: Parked,
    /// The scopes whose steps wait until these writes are decided.
    fences: BTreeMap<Scope, Tag>,
    cold_reads: ColdReads,
    remote: RemoteSteps,
    large_results: LargeResults,
    /// Who is owed a notice when which index commits.
    watchers: Vec<(u64, NodeId, ShardId)>,
    sweeps: Sweeps,
    lease: Lease,
    stamps: Stamps,
    /// The shard's age at the last tick. It stays zero on a shard that keeps no endings.
    pub age: Micros,
    /// The same on every shard. Rows get their deadlines by it.
    pub counted_age: Micros,
    /// Nothing depends on it.
    pub timeline: Timeline,
}

impl Executor {
    /// The state machine must reflect the whole log, which must end in a committed entry of this incarnation.
    pub fn new(mut state_machine: StateMachine, context: &mut Context) -> Executor {
        state_machine.head.dedup_records.index();
        let (last, versions) = (state_machine.head.last, Versions::of(&state_machine.head.undecided));
        let mut executor = Executor {
            shard: state_machine.shard,
            incarnation: last.term,
            large_results: LargeResults::new(&state_machine.head, context.result_bytes.clone()),
            first_open: state_machine.head.next_number,
            state_machine,
            open: OpenEntry::default(),
            compressor: Compressor::default(),
            spare_parts: PartBuffer::default(),
            versions,
            barrier: Barrier::default(),
            unconfirmed: UnconfirmedReads::new(last.index),
            parked: Parked::default(),
            fences: BTreeMap::new(),
            cold_reads: ColdReads::default(),
            remote: RemoteSteps::default(),
            watchers: vec![],
            sweeps: Sweeps::default(),
            lease: Lease::default(),
            stamps: Stamps::default(),
            age: 0,
            counted_age: 0,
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

    pub fn into_state_machine(self) -> StateMachine {
        self.state_machine
    }

    /// A leader whose log or store has fallen behind slows its own callers, rather than taint everyone after it.
    /// The time that a commit takes to travel is no lag.
    pub fn has_room(&self, env: &Environment) -> bool {
        !self.is_entry_full()
            && self.open.unsaved_for(env.now) <= env.speculation_window()
            && self.state_machine.rows.changes() <= env.most_changed_rows()
    }

    /// Whether any memory waits for a low watermark.
    pub fn has_large_results(&self) -> bool {
        !self.large_results.is_empty()
    }

    pub fn is_entry_full(&self) -> bool {
        self.open.is_full(self.head().undecided.open_bytes())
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
        self.stamps.note_item(&item, self.point().index);
        self.write_item(&item, context.now);
        self.state_machine.apply(item, self.point(), &mut context.for_applying()).expect("this leader wrote it");
    }

    /// It is no action: it stays true whatever is rolled back, and needs no verdict.
    pub fn log_never_called(&mut self, mut intents: Vec<IntentId>, env: &Environment) {
        intents.retain(|intent| !self.head().never_called.contains(intent));
        if !intents.is_empty() {
            intents.iter().for_each(|&intent| self.state_machine.head.note_never_called(intent));
            self.write_item(&Item::NeverCalled(intents), env.now);
            self.open.hurry(env.now);
        }
    }

    /// For an item that the caller applies itself.
    fn write_item(&mut self, item: &Item, now: Micros) {
        self.open.note_item(now);
        self.unconfirmed.note_item(item, self.point().index);
        self.state_machine.head.undecided.write_item(item);
    }

    /// Logs an action, and gives its number.
    pub fn act(&mut self, record: Record, action: impl FnOnce() -> Action, context: &mut Context) -> u64 {
        self.act_in_place(record.header(), |parts| record.writes.iter().for_each(|it| parts.write(it)), action, context)
    }

    /// Like [`act`](Self::act), for an action whose `parts` are written straight into the open entry.
    #[inline]
    pub fn act_in_place(
        &mut self,
        header: Header,
        parts: impl FnOnce(&mut PartWriter),
        action: impl FnOnce() -> Action,
        context: &mut Context,
    ) -> u64 {
        self.open.hurry(context.now);
        self.act_lazily(header, parts, action, context)
    }

    /// Like [`act_in_place`](Self::act_in_place). But where chains are logged once, no flush is due until somebody waits for it.
    #[inline]
    pub fn act_lazily(
        &mut self,
        header: Header,
        parts: impl FnOnce(&mut PartWriter),
        action: impl FnOnce() -> Action,
        context: &mut Context,
    ) -> u64 {
        match context.settings.logs_once() {
            true => self.open.defer(self.head().undecided.open_bytes(), context.now),
            false => self.open.hurry(context.now),
        }
        let (point, number) = (self.point(), self.head().next_number);
        self.open.note_item(context.now);
        let size = self.state_machine.write_action(header, parts, point, context.now);
        let tail = &self.state_machine.head.undecided;
        self.versions.insert((number, header.origin.map(|it| it.run)), tail.at(number).last_parts(size), tail);
        header.origin.into_iter().for_each(|origin| self.timeline.acted(origin.run, number, tail, context));
        context.trace(|| Trace::Acted { point, number, action: Box::new(action()) });
        number
    }

    /// Writes a row that depends on nothing, for the coordinator.
    pub fn note(&mut self, key: Bytes, value: Bytes, context: &mut Context) {
        let after = self.versions.of_row(&key, &self.head().undecided).map(|row| row.newest);
        let header = Header { tag: &Tag::default(), after: after.as_slice(), origin: None, slot: 0 };
        self.act_in_place(header, |parts| parts.set(&key, false, Some(&value)), || Action::Note, context);
    }

    /// Whether someone waits for the open entry.
    pub fn wants_seal(&self) -> bool {
        self.open.is_urgent()
    }

    /// When [`hurry_if_due`](Self::hurry_if_due) must be called at the latest.
    pub fn seal_deadline(&self) -> Micros {
        self.open.deadline()
    }

    pub fn hurry_if_due(&mut self, now: Micros) {
        if now >= self.open.deadline() {
            self.open.hurry(now);
        }
    }

    pub fn has_open_items(&self) -> bool {
        !self.open.is_empty()
    }

    /// Closes the open entry, which the caller must propose at once.
    pub fn seal(&mut self) -> (EntryId, Bytes) {
        let entry = EntryId { term: self.incarnation, index: self.point().index };
        self.state_machine.close_entry(entry);
        self.open.seal(entry.index);
        let Head { next_number, undecided, .. } = &mut self.state_machine.head;
        let actions = *next_number - std::mem::replace(&mut self.first_open, *next_number);
        (entry, self.compressor.compress(undecided.seal(), actions))
    }

    pub fn tick(&mut self, env: &Environment) {
        self.timeline.tick();
        self.open.tick(env.now);
        self.compressor.is_short_of_cpu = env.is_this_thread_busy();
        self.state_machine.head.dedup_records.release_old_entries(env.now);
    }

    /// The head as a checkpoint would save it once the open entry is sealed, since it reflects that entry already.
    pub fn encode_head(&mut self) -> Bytes {
        let open = EntryId { term: self.incarnation, index: self.point().index };
        let sealed = std::mem::replace(&mut self.state_machine.head.last, open);
        let head = codec::encode(&self.state_machine.head);
        self.state_machine.head.last = sealed;
        head
    }
}
