//! The timers of evicted runs. They are rows in order of time, of which a leader keeps only the earliest in memory.
//!
//! Each workflow has a queue of its own. So a million reminders that fall due at once, or that wait for a dead mailer,
//! delay no other workflow's timer.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Workflows, alarms::is_stale, eviction::is_open};
use crate::{
    HandlerId, RunId, Slots, WallTime,
    context::{Context, Environment},
    schedules::TIMER,
    shard::executor::Executor,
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
}

struct Queue {
    /// Every row below `unread`, each with its run's key.
    earliest: BTreeMap<Bytes, Bytes>,
    /// `None` if there are no more rows.
    unread: Option<Bytes>,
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

    /// Refills an empty queue, or finds the next workflow that has one. Says whether it read anything.
    fn read_on(&mut self, state_machine: &StateMachine, context: &mut Context) -> bool {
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

impl Workflows {
    /// Reloads a run whose timer is due, or reads more timers. Says whether it did either.
    pub(super) fn reload_for_alarm(&mut self, open: Slots, executor: &mut Executor, context: &mut Context) -> bool {
        let due = self.stored_alarms.queues.iter().filter_map(|(&workflow, queue)| {
            let key = queue.due(context).find(|key| is_open(key, open, executor, context))?;
            Some((self.evictions.reloaded_of(workflow), key))
        });
        if let Some((_, key)) = due.min().filter(|&(reloaded, _)| self.has_room_for_timer(reloaded, context)) {
            let reloaded = self.reload(&key.clone(), executor, context);
            return reloaded.inspect(|&id| _ = self.catch_up(id, executor, context)).is_some();
        }
        let has_read = self.stored_alarms.read_on(executor.state_machine(), context);
        if has_read {
            self.slice.spend(page_bytes(context) / ROW_BYTES, context);
        }
        has_read || self.reload_unchecked(open, executor, context)
    }

    /// Reloads the next timer of a schedule that is unchecked. Says whether there was work.
    fn reload_unchecked(&mut self, open: Slots, executor: &mut Executor, context: &mut Context) -> bool {
        let alarms = &mut self.stored_alarms;
        alarms.unchecked.take_if(|_| !alarms.queues.contains_key(&TIMER.id));
        let Some(first) = alarms.unchecked.clone() else { return false };
        if !self.has_room_for_timer(self.evictions.reloaded_of(TIMER.id), context) {
            return false;
        }
        let (state_machine, prefix) = (executor.state_machine(), EvictedRun::alarms_of(TIMER.id));
        let slots = state_machine.slots(&context.layout);
        let (rows, next) = state_machine.rows.page(slots, &prefix, &first, 1, &mut context.store);
        self.stored_alarms.unchecked = next;
        self.slice.spend(1, context);
        for (_, key) in rows {
            // The end of a split has every row checked again.
            if is_open(&key, open, executor, context)
                && let Some(id) = self.reload(&key, executor, context)
            {
                _ = self.catch_up(id, executor, context);
            }
        }
        true
    }

    /// A workflow's timers stop once its `reloaded` runs have half of the room for starts, so that they keep no client out.
    fn has_room_for_timer(&self, reloaded: usize, env: &Environment) -> bool {
        2 * self.places_taken(env) * reloaded / self.live.len().max(1) < env.settings.live_runs
            && !self.notifications.is_backed_up(env)
            && self.has_room_to_reload(env)
    }
}
