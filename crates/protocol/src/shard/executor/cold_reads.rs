//! Putting work off while the host reads its row from the disk, so that the thread's other work goes on.
//!
//! The work then starts, and finds the row in the page cache, which is as safe as a message that came late. A handler
//! that has begun waits for its rows: unwinding would poison its locks, and it might keep a made-up value. So what is
//! fetched ahead is the row of the step's key, in each table for which that handler has had to wait before.

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{Executor, Then, remote::Subject, steps::Job};
use crate::{
    HandlerId, MILLISECOND, Micros, Output, ShardRequest,
    context::Context,
    message::ClientId,
    row_key::{self, Kind},
    speculation::Tag,
    state_machine::Stored,
};

/// Past these, the thread waits for the disk.
const MOST_FETCHES_FOR_A_STEP: u8 = 4;
const MOST_FETCHES: usize = 64;
const MOST_COUNTED: usize = 4_096;
/// A leader that is handing over hears no answers, and may yet go on leading.
const LONGEST_FETCH: Micros = 200 * MILLISECOND;

#[derive(Default)]
pub struct ColdReads {
    fetches: Vec<Fetch>,
    /// How often each recent step or request has been put off.
    counts: FxHashMap<Subject, u8>,
    /// The tables that each linked handler last waited for, each as the prefix of its rows' keys.
    tables: FxHashMap<HandlerId, Vec<Bytes>>,
}

struct Fetch {
    ticket: u64,
    since: Micros,
    then: Then,
}

impl ColdReads {
    pub fn may_put_off(&self, subject: Subject) -> bool {
        self.fetches.len() < MOST_FETCHES && self.counts.get(&subject).is_none_or(|&it| it < MOST_FETCHES_FOR_A_STEP)
    }

    pub fn count(&mut self, subject: Subject) {
        if self.counts.len() >= MOST_COUNTED {
            self.counts.clear();
        }
        *self.counts.entry(subject).or_default() += 1;
    }

    #[cold]
    pub fn learn(&mut self, job: &Job, waited_for: Vec<Bytes>) {
        for row in waited_for.into_iter().filter(|row| row_key::flat_name(row) == Some(job.key)) {
            let (tables, table) = (self.tables.entry(job.handler).or_default(), row.slice(..row.len() - job.key.len()));
            tables.retain(|known| *known != table);
            tables.insert(0, table);
            tables.truncate(MOST_FETCHES_FOR_A_STEP.into());
        }
    }
}

impl Executor {
    /// A cold row that the job's linked handler is likely to read, if the job may be put off for it.
    pub(super) fn row_to_fetch_for(&mut self, job: &Job, context: &mut Context) -> Option<Bytes> {
        let tables = self.cold_reads.tables.get(&job.handler).filter(|_| self.cold_reads.may_put_off(job.subject))?;
        let cold = tables.iter().filter(|_| job.key.len() <= row_key::KEY_BYTES).find_map(|table| {
            let (row, is_pool) = ([table, job.key.as_bytes()].concat(), table.ends_with(&[Kind::Pool as u8]));
            (!self.state_machine.rows.try_to_load(&row, is_pool, &mut context.store)).then_some(row)
        })?;
        self.cold_reads.count(job.subject);
        Some(cold.into())
    }

    /// What is kept under a workflow's key. If that is cold, the client's `request` is put off instead.
    pub fn stored_unless_cold(
        &mut self,
        key: &Bytes,
        client: ClientId,
        request: impl FnOnce() -> ShardRequest,
        context: &mut Context,
    ) -> Option<Stored> {
        let subject = Subject::Query(client);
        if !self.cold_reads.may_put_off(subject) {
            return Some(self.state_machine.stored(key, &mut context.store));
        }
        let stored = self.state_machine.try_stored(key, &mut context.store);
        if stored.is_none() {
            self.cold_reads.count(subject);
            self.fetch(key.clone(), Then::Ask { client, request: request() }, context);
        }
        stored
    }

    pub fn fetch(&mut self, key: Bytes, then: Then, context: &mut Context) {
        let ticket = context.new_ticket(self.shard);
        self.cold_reads.fetches.push(Fetch { ticket, since: context.now, then });
        context.emit(Output::Fetch { shard: self.shard, key, ticket });
    }

    pub fn fetched(&mut self, ticket: u64, context: &mut Context) {
        self.end_fetches(|fetch| fetch.ticket == ticket, context);
    }

    pub(super) fn end_overdue_fetches(&mut self, context: &mut Context) {
        let now = context.now;
        self.end_fetches(|fetch| now - fetch.since >= LONGEST_FETCH, context);
    }

    fn end_fetches(&mut self, has_ended: impl FnMut(&mut Fetch) -> bool, context: &mut Context) {
        for Fetch { then, .. } in Vec::from_iter(self.cold_reads.fetches.extract_if(.., has_ended)) {
            match then {
                Then::Step(chain) => self.park(chain, Tag::default(), context),
                then => self.wait(Tag::default(), true, then, context),
            }
        }
    }
}
