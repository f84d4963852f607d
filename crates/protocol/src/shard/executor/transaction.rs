//! One run of a handler: what it wrote, and exactly which undecided actions it used.

use bytes::Bytes;
use smallvec::SmallVec;

use super::{
    versions::{Version, Versions},
    writers::Writers,
};
use crate::{
    Micros, Outcome, SECOND, Transcript,
    application::VALUE_BYTES,
    code_host::{Access, Refusal},
    context::{Context, Environment, StoreReader},
    row_key::{Kind, is_nested, table_part},
    speculation::{Fate, Fates, Tag},
    state_machine::{Change, Items, PartBuffer, StateMachine, with_deadline, without_deadline},
    visit,
};

/// Past this many points, an action is waited for instead of built upon.
const LARGEST_TAG: usize = 48;

const TOO_MANY_ITEMS: usize = VALUE_BYTES / size_of::<u32>() + 1;

/// How likely an undecided action is to be discarded, from least to most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Risk {
    /// All that it rests on is known durable, and only its verdict is still to come.
    None,
    Usual,
    /// It has been unsaved for long, or rests on very many shards.
    Stale,
}

/// What an action used and made.
#[derive(Default)]
pub struct Footprint {
    pub writes: PartBuffer,
    pub used: SmallVec<[u64; 2]>,
    /// The union of the used actions' tags and points.
    pub tag: Tag,
    /// If set, a step's run counts for nothing, and is repeated once this is decided. A query need not wait, since it
    /// leaves nothing behind that others could build on.
    pub wait_for: Option<Tag>,
    /// If set, this build cannot carry the step out, and says why. Nothing is logged, and the step is sent again.
    pub refusal: Option<Refusal>,
    /// The code is in quarantine, and has neither run nor failed.
    pub is_put_off: bool,
    /// If set, a worker has yet to run the handler, and the caller must [await](super::Executor::await_worker) this task.
    pub task: Option<u64>,
    /// If set, the handler has not run, and the caller must [fetch](super::Executor::fetch) this row.
    pub cold_key: Option<Bytes>,
    /// If set, the worker that got the answer has gone, and no other may record it.
    pub has_lost_recorder: bool,
    /// Only while tracing.
    pub transcript: Option<Box<Transcript>>,
}

impl Footprint {
    /// For a step that fails without its handler having run.
    pub fn of_refusal(input: &Bytes, outcome: &Outcome, env: &Environment) -> Footprint {
        let transcript =
            || Transcript { uses: vec![], outcome: outcome.clone(), input: input.clone(), answer: Bytes::new() };
        Footprint { transcript: env.settings.trace.then(transcript).map(Box::new), ..Footprint::default() }
    }
}

/// It can read, and fill the rows' cache. It has no way to log or to send.
pub struct Transaction<'a> {
    pub state_machine: &'a mut StateMachine,
    pub versions: &'a Versions,
    pub env: &'a Environment,
    pub fates: &'a Fates,
    pub store: &'a mut StoreReader,
    pub footprint: &'a mut Footprint,
    /// Whether an earlier run of this step has waited for all that was stale then.
    pub has_waited: bool,
    /// About how many bytes of the handler's own it has written.
    pub written: usize,
    /// The shard's, as its leader has counted it.
    pub age: Micros,
    /// For the next row that is set.
    deadline: Option<u32>,
    /// The tables whose lifetimes the head lacks.
    pub new_lifetimes: Vec<(Bytes, u32)>,
}

impl<'a> Transaction<'a> {
    pub fn new(
        (state_machine, versions): (&'a mut StateMachine, &'a Versions),
        footprint: &'a mut Footprint,
        context: &'a mut Context,
    ) -> Self {
        let (env, fates, store) = context.for_reading();
        let (has_waited, written, age, deadline, new_lifetimes) = Default::default();
        Transaction {
            state_machine,
            versions,
            env,
            fates,
            store,
            footprint,
            has_waited,
            written,
            age,
            deadline,
            new_lifetimes,
        }
    }

    pub fn writers(&self, key: &[u8]) -> Option<&'a Writers> {
        self.versions.writers(key)
    }

    /// Depends on an undecided action, or waits for it if it is stale.
    pub fn build_on(&mut self, number: u64) {
        if self.footprint.used.last() != Some(&number) {
            let tag = self.wait_if_stale(number);
            if !tag.points().is_empty() {
                visit::note_unsaved_read();
            }
            let tag = if crate::mutant("drop-a-tag-entry") {
                self.state_machine.head.undecided.at(number).point.into()
            } else {
                tag
            };
            self.footprint.tag.merge(&tag);
            self.footprint.used.push(number);
        }
    }

    pub fn risk_of(&self, number: u64) -> Risk {
        self.assess(number).0
    }

    /// Also gives the points that whatever builds on the action depends on.
    fn assess(&self, number: u64) -> (Risk, Tag) {
        let action = self.state_machine.head.undecided.at(number);
        let mut tag = action.full_tag();
        let is_old = self.env.now.saturating_sub(action.since) > self.env.speculation_window();
        let fate = self.fates.prune(&mut tag);
        tag.make_ordinary();
        match fate {
            Fate::Durable => (Risk::None, tag),
            _ if is_old || tag.points().len() > LARGEST_TAG => (Risk::Stale, tag),
            _ => (Risk::Usual, tag),
        }
    }

    /// Bounded speculation: work that has stayed unsaved for long is likely lost, and must not taint more.
    fn wait_if_stale(&mut self, number: u64) -> Tag {
        let (risk, tag) = self.assess(number);
        if risk == Risk::Stale {
            self.footprint.wait_for.get_or_insert_default().merge(&tag);
        }
        tag
    }

    /// Depends on the row's newest undecided version, if it has one.
    fn read_version(&mut self, key: &[u8]) -> Option<&'a Version> {
        let row = self.versions.of_row(key, &self.state_machine.head.undecided)?;
        // Each version's tag covers those before it, so the newest of the old ones answers for all of them.
        let horizon = self.env.now.saturating_sub(self.env.speculation_window());
        if let Some(last_old) = row.last_earlier_before(horizon, &self.state_machine.head.undecided) {
            self.wait_if_stale(last_old);
        }
        self.build_on(row.newest);
        Some(row)
    }

    /// What this step has done to the row so far, oldest first.
    pub(super) fn own_changes(&self, key: &[u8]) -> impl Iterator<Item = Change<'_>> {
        self.footprint.writes.parts().rows().filter(move |row| row.key == key).map(|row| row.change)
    }

    fn read(&mut self, key: &[u8]) -> Option<Bytes> {
        if let Some(own) = self.own_changes(key).last() {
            return value_after(own);
        }
        let tail = &self.state_machine.head.undecided;
        if crate::mutant("absent-key-depends-on-nothing")
            && let Some(Change::Set(None)) =
                self.versions.of_row(key, tail).and_then(|row| Some(row.newest_write(tail)?.change))
        {
            return None;
        }
        match self.read_version(key) {
            Some(row) => value_after(row.newest_write(&self.state_machine.head.undecided)?.change),
            None => self.state_machine.rows.get(key, self.store),
        }
    }

    fn write(&mut self, key: &[u8], is_own: bool, value: Option<&[u8]>) {
        self.versions.prefetch_row(key);
        self.footprint.writes.writer().set(key, is_own, value);
        self.written += key.len() + value.map_or(0, <[u8]>::len);
    }

    /// For when the handler has returned. A write depends on its row's undecided versions too, which keeps them in one line. The
    /// handler sees nothing of those, so it does not wait for the index's cache miss.
    pub fn build_on_overwritten_rows(&mut self) {
        let writes = std::mem::take(&mut self.footprint.writes);
        for row in writes.parts().rows().filter(|row| matches!(row.change, Change::Set(_))) {
            self.read_version(row.key);
        }
        self.footprint.writes = writes;
    }
}

fn value_after(change: Change) -> Option<Bytes> {
    if let Change::Set(value) = change { value.map(Bytes::copy_from_slice) } else { None }
}

impl Access for Transaction<'_> {
    fn has_workers(&self) -> bool {
        !self.env.layout.manifests.is_empty()
    }

    fn get(&mut self, key: &[u8]) -> Option<Bytes> {
        let value = self.read(key).or_else(|| self.flat_row_of(key, Kind::Table).and_then(|flat| self.read(flat)));
        value.map(without_deadline)
    }

    fn give_lifetime(&mut self, key: &[u8], seconds: u32) {
        let (head, table) = (&self.state_machine.head, table_part(key));
        // The count is up to a tick old, and a new shard has its parent's before its first tick.
        let age = u32::try_from(self.age.max(head.aging.age) / SECOND + 2).unwrap_or(u32::MAX);
        self.deadline = Some(age.saturating_add(seconds));
        if head.resident.lifetimes.get(table) != Some(&seconds) && self.new_lifetimes.iter().all(|(it, _)| it != table)
        {
            self.new_lifetimes.push((Bytes::copy_from_slice(table), seconds));
        }
    }

    fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        if value.is_none()
            && let Some(flat) = self.flat_row_of(key, Kind::Table)
        {
            self.write(flat, false, None);
        }
        let expiring = self.deadline.take().zip(value).map(|(deadline, value)| with_deadline(value, deadline));
        self.write(key, !is_nested(key), expiring.as_deref().or(value));
    }

    fn take(&mut self, key: &[u8], amount: i64, limit: i64) -> bool {
        let (key, is_own) = self.escrow_row(key, Kind::Counter);
        let fits = self.fits(key, amount.into(), limit.into());
        if fits {
            self.add(key, is_own, amount);
        }
        fits
    }

    fn give_back(&mut self, key: &[u8], amount: i64) {
        let (key, is_own) = self.escrow_row(key, Kind::Counter);
        self.add(key, is_own, -amount);
    }

    fn used(&mut self, key: &[u8]) -> i64 {
        let (key, _) = self.escrow_row(key, Kind::Counter);
        let used = self.state_machine.rows.counter(key, self.store) + self.exact_change(key);
        used.clamp(i64::MIN.into(), i64::MAX.into()) as i64
    }

    fn take_any(&mut self, key: &[u8], count: usize, capacity: u32) -> Option<Vec<u32>> {
        let (key, is_own) = self.escrow_row(key, Kind::Pool);
        if count > capacity as usize {
            return None;
        }
        // So many are more than a step may write. It fails for that all the same, without the search for billions.
        let count = count.min(TOO_MANY_ITEMS);
        let items = self.find_free(key, count, capacity)?;
        self.mark(key, is_own, &items, true);
        Some(items)
    }

    fn take_these(&mut self, key: &[u8], items: &[u32]) -> bool {
        let (key, is_own) = self.escrow_row(key, Kind::Pool);
        let mut sorted = Items::from_slice(items);
        sorted.sort_unstable();
        let is_repeated = sorted.windows(2).any(|pair| pair[0] == pair[1]);
        let all_free = !is_repeated && self.are_free(key, &sorted);
        if all_free {
            self.mark(key, is_own, items, true);
        }
        all_free
    }

    fn put_back(&mut self, key: &[u8], items: &[u32]) {
        let (key, is_own) = self.escrow_row(key, Kind::Pool);
        let held = self.held_among(key, items);
        self.mark(key, is_own, &held, false);
    }

    fn taken(&mut self, key: &[u8]) -> u64 {
        let (key, _) = self.escrow_row(key, Kind::Pool);
        let settled: u64 =
            self.state_machine.rows.pool(key, self.store).iter().map(|range| range.end - range.start).sum();
        (i128::from(settled) + self.exact_change(key)) as u64
    }

    fn refuse(&mut self, refusal: Refusal) {
        self.footprint.refusal.get_or_insert(refusal);
    }
}
