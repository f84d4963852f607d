//! A follower's state machine. Nobody waits for it, so it is lent to another thread with each batch of entries.
//!
//! Two replicas in three are followers, and applying their entries was a fifth of a shard thread's work. Whoever needs
//! the state machine before the other thread has got to it applies the batch there and then, so nothing depends on
//! when, or whether, the host does so.

use std::sync::{Arc, Mutex, MutexGuard};

use crate::{
    Layout, Micros, Output, Store, StoreError,
    context::{Context, StoreReader},
    log::{Entry, Log},
    state_machine::{ApplyContext, StateMachine},
};

/// About a millisecond of work, which is the longest that the shard's own thread may be kept waiting.
const BATCH_BYTES: usize = 64 << 10;
/// How soon the next batch is tried, while there is more than one.
const BATCH_INTERVAL: Micros = 500;
/// If the other thread takes this long, the shard's own does the work, and so slows down whatever makes more.
const LONGEST_LOAN: Micros = 200_000;

pub struct Follower {
    /// Exactly one of these has the state machine.
    home: Option<Box<StateMachine>>,
    lent: Option<(Batch, Micros)>,
    /// The last entry that has been applied or put in a batch.
    given: u64,
    next_batch: Micros,
}

/// Work for an [`Applier`].
#[derive(Clone)]
pub struct Batch(Arc<Mutex<Work>>);

struct Work {
    state_machine: Option<Box<StateMachine>>,
    entries: Vec<Entry>,
    now: Micros,
    layout: Arc<Layout>,
    failures: Vec<StoreError>,
}

/// Applies followers' entries, on a thread of the host's choosing.
pub struct Applier(StoreReader);

impl Applier {
    pub fn new(store: Box<dyn Store>) -> Applier {
        Applier(StoreReader::new(store))
    }

    pub fn apply(&mut self, batch: Batch) {
        let mut work = batch.lock();
        work.finish(&mut self.0);
        work.failures.extend(self.0.take_failures());
        drop(work);
        self.0.take_garbage().for_each(drop);
    }
}

impl Batch {
    fn lock(&self) -> MutexGuard<'_, Work> {
        self.0.lock().expect("applying an entry panicked")
    }

    /// Whether its follower may have more entries that wait for it.
    pub fn is_full(&self) -> bool {
        self.lock().entries.iter().map(Entry::size).sum::<usize>() >= BATCH_BYTES
    }

    fn is_done(&self) -> bool {
        self.0.try_lock().is_ok_and(|work| work.entries.is_empty())
    }
}

impl Work {
    fn finish(&mut self, store: &mut StoreReader) {
        let Some(state_machine) = &mut self.state_machine else { return };
        let mut context = ApplyContext { now: self.now, layout: &self.layout, store };
        self.entries.first().into_iter().for_each(Entry::prefetch);
        let mut entries = self.entries.drain(..);
        while let Some(entry) = entries.next() {
            entries.as_slice().first().into_iter().for_each(Entry::prefetch);
            state_machine.apply_entry(&entry, &mut context);
        }
    }
}

impl Follower {
    pub fn new(state_machine: StateMachine) -> Follower {
        let given = state_machine.head.last.index;
        Follower { home: Some(Box::new(state_machine)), lent: None, given, next_batch: Micros::MAX }
    }

    pub fn state_machine(&mut self, context: &mut Context) -> &mut StateMachine {
        if let Some((batch, _)) = self.lent.take() {
            let mut work = batch.lock();
            work.failures.drain(..).for_each(|failure| _ = context.store.check::<()>(Err(failure)));
            work.finish(&mut context.store);
            self.home = work.state_machine.take();
        }
        self.home.as_mut().expect("it is lent or at home")
    }

    pub fn into_state_machine(mut self, context: &mut Context) -> StateMachine {
        self.state_machine(context);
        *self.home.expect("it has just come home")
    }

    /// Whether [`state_machine`](Self::state_machine) would not have to wait, or must be called even so.
    pub fn is_at_hand(&self, now: Micros) -> bool {
        self.lent.as_ref().is_none_or(|(batch, since)| batch.is_done() || now - since > LONGEST_LOAN)
    }

    pub fn given(&self) -> u64 {
        self.given
    }

    /// When [`apply_up_to`](Self::apply_up_to) should be called, if that is before the next tick.
    pub fn next_batch(&self) -> Micros {
        self.next_batch
    }

    /// Sends the next batch off, unless the last is still under way.
    pub fn apply_up_to(&mut self, index: u64, log: &Log, context: &mut Context) {
        if self.given < index && self.is_at_hand(context.now) {
            let entries = self.next_entries(index, log);
            self.state_machine(context);
            let (state_machine, now, layout) = (self.home.take(), context.now, context.layout.clone());
            let batch = Batch(Arc::new(Mutex::new(Work { state_machine, entries, now, layout, failures: vec![] })));
            self.lent = Some((batch.clone(), now));
            context.emit(Output::Apply(batch));
        }
        self.next_batch = if self.given < index { context.now + BATCH_INTERVAL } else { Micros::MAX };
    }

    /// Applies the next batch on this thread, for a replica that is about to lead.
    pub fn hurry_up_to(&mut self, index: u64, log: &Log, context: &mut Context) {
        let entries = self.next_entries(index, log);
        let state_machine = self.state_machine(context);
        entries.iter().for_each(|entry| state_machine.apply_entry(entry, &mut context.for_applying()));
        self.next_batch = if self.given < index { 0 } else { Micros::MAX };
    }

    fn next_entries(&mut self, last: u64, log: &Log) -> Vec<Entry> {
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let had_room = bytes < BATCH_BYTES;
            bytes += entry.size();
            had_room && entry.id.index <= last
        };
        let entries: Vec<Entry> = log.entries_after(self.given).take_while(fits).cloned().collect();
        self.given += entries.len() as u64;
        entries
    }
}
