//! The timers of evicted runs. They are rows in order of time, of which a leader keeps only the earliest in memory.
//!
//! Each workflow has a queue of its own. So a million reminders that fall due at once, or that wait for a dead mailer,
//! delay no other workflow's timer.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::{
    HandlerId, RunId, SECOND, WallTime,
    application::longest_sleep,
    context::{Context, Environment},
    schedules::TIMER,
    state_machine::{EvictedRun, Start, StateMachine},
};

/// About what one row takes of a page.
const ROW_BYTES: usize = 64;

#[derive(Default)]
pub struct StoredAlarms {
    queues: BTreeMap<HandlerId, Queue>,
    /// The workflows from this one up may have rows, and no queue here yet. A build need not know them all.
    unseen: Option<HandlerId>,
    /// The schedules' timers from this row up may have been set by a clock that was ahead of this leader's. A row does not
    /// tell, so each is reloaded once.
    unchecked: Option<Bytes>,
    /// The keys of those that have been read. Each reading passes over all unsaved rows, so it takes a whole page.
    unchecked_keys: VecDeque<Bytes>,
}

struct Queue {
    /// Every row below `unread`, each with its run's key.
    earliest: BTreeMap<Bytes, Bytes>,
    /// `None` if there are no more rows.
    unread: Option<Bytes>,
}

pub fn rows_of_a_page(env: &Environment) -> usize {
    page_bytes(env) / ROW_BYTES
}

fn page_bytes(env: &Environment) -> usize {
    (env.settings.chunk_bytes / 8).max(ROW_BYTES)
}

impl Queue {
    fn due(&self, env: &Environment) -> impl Iterator<Item = &Bytes> {
        let is_due =
            |(row, _): &(&Bytes, _)| EvictedRun::alarm_in(row).is_some_and(|(_, time)| time <= env.wall_time());
        let stale = self.earliest.iter().rev().take_while(|(row, _)| is_stale_row(row, env));
        self.earliest.iter().take_while(is_due).chain(stale).map(|(_, key)| key)
    }
}

/// Whether an alarm of one of the runtime's own workflows was set by a wall clock that has since gone back. It is then due.
pub(super) fn is_stale(workflow: HandlerId, alarm: WallTime, env: &Environment) -> bool {
    longest_sleep(workflow).is_some_and(|sleep| alarm > env.wall_time().saturating_add(sleep + SECOND))
}

fn is_stale_row(row: &[u8], env: &Environment) -> bool {
    EvictedRun::alarm_in(row).is_some_and(|(workflow, time)| is_stale(workflow, time, env))
}

impl StoredAlarms {
    /// For a new leader, and whenever a split has changed the shard's slots.
    pub fn unread() -> StoredAlarms {
        let mut alarms = StoredAlarms { unseen: Some(HandlerId(0)), ..StoredAlarms::default() };
        alarms.check_schedules();
        alarms
    }

    pub fn check_schedules(&mut self) {
        self.unchecked = Some(EvictedRun::alarms_of(TIMER.id).into());
    }

    fn queue(&mut self, workflow: HandlerId) -> &mut Queue {
        let unread = || Queue { earliest: BTreeMap::new(), unread: Some(EvictedRun::alarms_of(workflow).into()) };
        self.queues.entry(workflow).or_insert_with(unread)
    }

    pub fn add(&mut self, alarm: WallTime, original: RunId, start: &Start) {
        let (queue, row) = (self.queue(start.workflow()), EvictedRun::alarm_key(start.workflow(), alarm, original));
        if queue.unread.as_ref().map_or(!crate::mutant("lose-a-stored-alarm"), |unread| row < *unread) {
            queue.earliest.insert(row, start.key.clone());
        }
    }

    pub fn remove(&mut self, alarm: WallTime, original: RunId, workflow: HandlerId) {
        self.queue(workflow).earliest.remove(&EvictedRun::alarm_key(workflow, alarm, original));
    }

    pub fn forget_the_latest(&mut self, env: &Environment) {
        for queue in self.queues.values_mut() {
            while queue.earliest.len() > 2 * page_bytes(env) / ROW_BYTES {
                queue.unread = queue.earliest.pop_last().map(|(row, _)| row);
            }
        }
    }

    /// For each workflow, the key of the first run whose timer is due and that `is_open`.
    pub fn due(&self, is_open: impl Fn(&[u8]) -> bool, env: &Environment) -> impl Iterator<Item = (HandlerId, &Bytes)> {
        self.queues
            .iter()
            .filter_map(move |(&workflow, queue)| Some((workflow, queue.due(env).find(|key| is_open(key))?)))
    }

    /// Of those that have been read.
    pub fn earliest(&self) -> Option<WallTime> {
        self.queues.values().filter_map(|queue| Some(EvictedRun::alarm_in(queue.earliest.keys().next()?)?.1)).min()
    }

    /// Whether the shard is known to have none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty() && self.unseen.is_none() && self.unchecked.is_none() && self.unchecked_keys.is_empty()
    }

    pub fn may_ring_by(&self, time: WallTime) -> bool {
        let is_drained = |queue: &Queue| queue.earliest.is_empty() && queue.unread.is_some();
        self.unseen.is_some() || self.queues.values().any(is_drained) || self.earliest().is_some_and(|it| it <= time)
    }

    pub fn has_unchecked(&mut self) -> bool {
        self.unchecked.take_if(|_| !self.queues.contains_key(&TIMER.id));
        self.unchecked.is_some() || !self.unchecked_keys.is_empty()
    }

    /// Gives the key of the next unchecked timer's run, unless it has to read on first and finds none.
    pub fn take_unchecked(&mut self, state_machine: &StateMachine, context: &mut Context) -> Option<Bytes> {
        if let Some(first) = self.unchecked.take_if(|_| self.unchecked_keys.is_empty()) {
            let (slots, prefix) = (state_machine.slots(&context.layout), EvictedRun::alarms_of(TIMER.id));
            let (rows, next) = state_machine.rows.page(slots, &prefix, &first, page_bytes(context), &mut context.store);
            self.unchecked = next;
            self.unchecked_keys.extend(rows.into_iter().map(|(_, key)| key));
        }
        self.unchecked_keys.pop_front()
    }

    /// Refills an empty queue, or finds the next workflow that has one. Says whether it read anything.
    pub fn read_on(&mut self, state_machine: &StateMachine, context: &mut Context) -> bool {
        let most = page_bytes(context);
        let page = |prefix: &[u8], first: &[u8], bytes, context: &mut Context| {
            state_machine.rows.page(state_machine.slots(&context.layout), prefix, first, bytes, &mut context.store)
        };
        for (&workflow, queue) in &mut self.queues {
            let is_drained = queue.earliest.is_empty()
                || (queue.unread.as_ref().is_some_and(|row| is_stale_row(row, context))
                    && queue.due(context).next().is_none());
            if let Some(first) = queue.unread.take_if(|_| is_drained) {
                let (rows, next) = page(&EvictedRun::alarms_of(workflow), &first, most, context);
                queue.earliest.extend(rows);
                queue.unread = next;
                return true;
            }
        }
        let Some(unseen) = self.unseen.take() else { return false };
        let (rows, next) = page(EvictedRun::ALARMS, &EvictedRun::alarms_of(unseen), 1, context);
        if let Some((workflow, _)) =
            rows.first().map(|(row, _)| row).or(next.as_ref()).and_then(|row| EvictedRun::alarm_in(row))
        {
            self.queue(workflow);
            self.unseen = workflow.0.checked_add(1).map(HandlerId);
        }
        true
    }
}
