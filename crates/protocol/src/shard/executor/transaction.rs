//! One run of a handler: what it wrote, and exactly which undecided actions it used.

use bytes::Bytes;
use smallvec::SmallVec;

use super::versions::{Versions, Writers};
use crate::{
    Outcome, Transcript,
    application::Access,
    context::{Environment, StoreReader},
    speculation::{Fate, Fates, Tag},
    state_machine::{StateMachine, Write},
};

/// Past this many points, a version is waited for instead of built upon.
const LARGEST_TAG: usize = 48;

/// How ready an action is to build on undecided work rather than wait for its fate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WaitPolicy {
    /// Waits for stale versions, and for strangers' takes whose fate would change its answer.
    Full,
    /// It has waited its turn. A stream of strangers' takes must not starve it.
    Spent,
    /// A query, which leaves nothing behind that others could build on.
    None,
}

/// What an action used and made.
#[derive(Default)]
pub struct Footprint {
    pub writes: Vec<Write>,
    pub used: SmallVec<[u64; 2]>,
    /// The union of the used actions' tags and points.
    pub tag: Tag,
    /// If set, the run counts for nothing, and is repeated once this is decided.
    pub wait_for: Option<Tag>,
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
    pub wait_policy: WaitPolicy,
    pub footprint: Footprint,
}

impl<'a> Transaction<'a> {
    pub fn writers(&self, key: &[u8]) -> Option<&'a Writers> {
        self.versions.writers(key)
    }

    pub fn depend_on(&mut self, number: u64) {
        if self.footprint.used.last() != Some(&number) {
            let action = &self.state_machine.head.undecided[number];
            self.footprint.tag.merge(&action.tag());
            self.footprint.tag.add(action.point);
            self.footprint.used.push(number);
        }
    }

    pub fn wait_for(&mut self, number: u64) {
        let action = &self.state_machine.head.undecided[number];
        let awaited = self.footprint.wait_for.get_or_insert_default();
        awaited.merge(&action.tag());
        awaited.add(action.point);
    }

    /// Bounded speculation: work that has stayed unsaved for long is likely lost, and must not taint more.
    pub fn wait_if_stale(&mut self, number: u64) {
        let action = &self.state_machine.head.undecided[number];
        let is_old = self.env.now.saturating_sub(action.since) > self.env.settings.speculation_window();
        if self.wait_policy != WaitPolicy::None
            && (is_old || action.tag().points().len() > LARGEST_TAG)
            && self.fates.of(&action.full_tag()) != Fate::Durable
        {
            self.wait_for(number);
        }
    }

    /// Depends on the key's newest undecided version, and gives the action that wrote it.
    fn read_version(&mut self, key: &[u8]) -> Option<u64> {
        let numbers = &self.writers(key)?.numbers;
        let newest = *numbers.last()?;
        // Each version's tag covers those before it, so the newest of the old ones answers for all of them.
        let horizon = self.env.now.saturating_sub(self.env.settings.speculation_window());
        let old = numbers.partition_point(|number| self.state_machine.head.undecided[*number].since < horizon);
        if let Some(last_old) = old.checked_sub(1) {
            self.wait_if_stale(numbers[last_old]);
        }
        self.wait_if_stale(newest);
        self.depend_on(newest);
        Some(newest)
    }
}

fn last_set<'a>(writes: &'a [Write], sought: &[u8]) -> Option<&'a Option<Bytes>> {
    writes.iter().rev().find_map(|write| match write {
        Write::Set { key, value } if key == sought => Some(value),
        _ => None,
    })
}

impl Access for Transaction<'_> {
    fn get(&mut self, key: &Bytes) -> Option<Bytes> {
        if let Some(own) = last_set(&self.footprint.writes, key) {
            return own.clone();
        }
        match self.read_version(key) {
            Some(writer) => last_set(&self.state_machine.head.undecided[writer].record().writes, key)?.clone(),
            None => self.state_machine.rows.get(key, self.store),
        }
    }

    fn set(&mut self, key: Bytes, value: Option<Bytes>) {
        // A write also reads its key, which keeps each key's versions in one line.
        self.read_version(&key);
        self.footprint.writes.push(Write::Set { key, value });
    }

    fn take(&mut self, key: Bytes, amount: i64, limit: i64) -> bool {
        let fits = self.fits(&key, amount.into(), limit.into());
        if fits && amount != 0 {
            self.footprint.writes.push(Write::Add { key, amount });
        }
        fits
    }

    fn give_back(&mut self, key: Bytes, amount: i64) {
        if amount != 0 {
            self.footprint.writes.push(Write::Add { key, amount: -amount });
        }
    }

    fn used(&mut self, key: &Bytes) -> i64 {
        let used = self.state_machine.rows.counter(key, self.store) + self.exact_change(key);
        used.clamp(i64::MIN.into(), i64::MAX.into()) as i64
    }

    fn take_any(&mut self, key: Bytes, count: usize, capacity: u32) -> Option<Vec<u32>> {
        let items = self.find_free(&key, count, capacity)?;
        self.mark(key, items.iter().copied().collect(), true);
        Some(items)
    }

    fn take_these(&mut self, key: Bytes, items: &[u32]) -> bool {
        let is_repeated = (1..items.len()).any(|later| items[..later].contains(&items[later]));
        let all_free = !is_repeated && self.are_free(&key, items);
        if all_free {
            self.mark(key, items.into(), true);
        }
        all_free
    }

    fn put_back(&mut self, key: Bytes, items: &[u32]) {
        let held = self.held_among(&key, items);
        self.mark(key, held, false);
    }

    fn taken(&mut self, key: &Bytes) -> u64 {
        let settled: u64 =
            self.state_machine.rows.pool(key, self.store).iter().map(|range| range.end - range.start).sum();
        (i128::from(settled) + self.exact_change(key)) as u64
    }
}
