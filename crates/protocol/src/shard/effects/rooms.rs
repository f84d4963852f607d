//! Room for outside calls. Each effect has its own, so that a dead outside holds up only the steps that need it.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    HandlerId, MILLISECOND, Micros, RunId, ShardId,
    application::VALUE_BYTES,
    code_host::Site,
    context::{Context, Environment},
    message::Handoff,
    shard::{chain::next_hop, queue::Queue},
};

/// Any open call may be left in doubt by a failover, so a backlog must wait before its intents are logged, not after.
const LEAST_ROOM: usize = 1_024;
/// An outside that answers slowly, but does answer, earns more room for calls that have been made: so much for each
/// millisecond by which it is slow, up to a limit.
const EARNED_BY_A_MILLISECOND: usize = 64;
const MOST_EARNED: usize = 32 * LEAST_ROOM;
/// So many calls that no worker fits take no room from the others.
const MOST_HELD_UP: usize = 16 * LEAST_ROOM;
/// A quicker outside has no use for it, and would only be flooded after each stall.
const SLOW_ANSWER: Micros = 50 * MILLISECOND;
/// Intents that a quiet effect may log at once, for each 8 ms that a commit takes. A crash may close all that await theirs.
const FIRST_WINDOW: usize = 128;
/// So slow a growth that a backlog is gone before the window is much wider, and only a lasting rate widens it.
const CALLS_TO_WIDEN: usize = 16;
/// Until an effect has had an answer, each may be of the largest size. So many calls are made as fit in this part of the
/// memory, and then one now and again, since those may be the very ones that are never answered.
const BLIND_PART_OF_MEMORY: usize = 64;
const LEAST_BLIND_CALLS: usize = 8;
const BLIND_CALL_EVERY: Micros = 250 * MILLISECOND;

#[derive(Default)]
pub struct Rooms(BTreeMap<HandlerId, Room>);

#[derive(Default)]
struct Room {
    open_calls: usize,
    /// Those of them that have not been made yet.
    intents: usize,
    /// Those of the intents that were logged before the steps that they rest on were known to be saved.
    dependent: usize,
    /// Those of the open calls that no worker took when they were last counted.
    held_up: usize,
    /// Those of the open calls whose tries have emitted. Their outside is answering, however long it takes to finish.
    emitting: usize,
    usual_answer: Micros,
    /// Calls made while the window for intents was in use, less those made while it was not.
    busy_calls: usize,
    /// The calls that have begun, and when the last did, while it waits to see how large their results are.
    blind_calls: (usize, Micros),
    is_done_waiting: bool,
    /// Steps that found it full. Nothing of them is logged yet.
    backlog: Queue<Box<Handoff>>,
}

fn first_window(env: &Environment) -> usize {
    // Half, so that the usual ups and downs of a disk put no more calls at risk.
    let commit = env.settings.flush.max(env.flush_takes / 2) + env.round_trip;
    FIRST_WINDOW * (commit / (8 * MILLISECOND)).max(1) as usize
}

/// A call stays open for at least a commit, so a very slow disk or a long distance needs more of them.
fn least_room(env: &Environment) -> usize {
    LEAST_ROOM.max(2 * first_window(env))
}

fn most_blind_calls(env: &Environment) -> usize {
    (env.memory / BLIND_PART_OF_MEMORY / VALUE_BYTES).max(LEAST_BLIND_CALLS)
}

impl Room {
    /// How many intents may wait to be called. It settles at four times as many as usually do.
    fn window(&self, env: &Environment) -> usize {
        (first_window(env) + self.busy_calls / CALLS_TO_WIDEN).min(least_room(env))
    }

    fn waits_for_an_answer(&self, env: &Environment) -> bool {
        self.has_used_blind_calls(env) && env.now < self.blind_calls.1 + BLIND_CALL_EVERY
    }

    fn has_used_blind_calls(&self, env: &Environment) -> bool {
        !self.is_done_waiting && self.blind_calls.0 >= most_blind_calls(env)
    }

    fn is_full(&self, env: &Environment) -> bool {
        let slow_by = (self.usual_answer.saturating_sub(SLOW_ANSWER) / MILLISECOND) as usize;
        let earned = (EARNED_BY_A_MILLISECOND * slow_by).max(self.emitting).min(MOST_EARNED);
        // A window that shrinks must not leave all its places to intents that wait for a stopped shard.
        let excess = self.dependent.saturating_sub(self.window(env) * 3 / 4);
        self.intents - excess >= self.window(env)
            || self.open_calls - excess >= least_room(env) + earned + self.held_up.min(MOST_HELD_UP)
            || self.waits_for_an_answer(env)
    }
}

/// Whether the effect's code could begin another call now.
fn has_caller((shard, effect): Site, context: &mut Context) -> bool {
    match context.catalog.is_remote(effect) {
        true => context.workers.has_caller(shard, effect),
        false => !context.code.has_long_queue(effect),
    }
}

impl Rooms {
    pub fn is_full(&self, effect: Site, context: &mut Context) -> bool {
        self.0.get(&effect.1).is_some_and(|room| room.is_full(context)) || !has_caller(effect, context)
    }

    pub fn open_calls(&self, effect: HandlerId) -> usize {
        self.0.get(&effect).map_or(0, |room| room.open_calls)
    }

    /// Whether what room is left should be kept for steps that wait for no other shard.
    pub fn is_crowded(&self, effect: HandlerId, env: &Environment) -> bool {
        self.0.get(&effect).is_some_and(|room| {
            let is_short_of_blind_calls = !room.is_done_waiting && room.dependent >= most_blind_calls(env) * 3 / 4;
            room.intents >= room.window(env) * 3 / 4 || is_short_of_blind_calls
        })
    }

    pub fn enter(&mut self, effect: HandlerId, is_dependent: bool, env: &Environment) {
        let room = self.0.entry(effect).or_default();
        if !room.is_done_waiting {
            room.is_done_waiting = env.catalog.has_small_results(effect);
            room.blind_calls = (room.blind_calls.0 + 1, env.now);
        }
        (room.open_calls, room.intents) = (room.open_calls + 1, room.intents + 1);
        room.dependent += usize::from(is_dependent);
    }

    pub fn called(&mut self, effect: HandlerId, is_dependent: bool, env: &Environment) {
        let room = self.of(effect);
        let window = room.window(env);
        if 4 * room.intents < window {
            room.busy_calls = room.busy_calls.saturating_sub(1);
        } else if window < least_room(env) {
            room.busy_calls += 1;
        }
        room.intents -= 1;
        room.dependent -= usize::from(is_dependent);
    }

    /// A call got a clear answer after so long.
    pub fn answered(&mut self, effect: HandlerId, took: Micros) {
        let room = self.of(effect);
        room.is_done_waiting = true;
        room.usual_answer = (31 * room.usual_answer + took) / 32;
    }

    pub fn began_emitting(&mut self, effect: HandlerId) {
        self.of(effect).emitting += 1;
    }

    pub fn ended_emitting(&mut self, effect: HandlerId) {
        self.of(effect).emitting -= 1;
    }

    /// The first calls may be ones that never get an answer, and the rest must not wait for them for ever.
    pub fn got_no_answer(&mut self, effect: HandlerId) {
        self.of(effect).is_done_waiting = true;
    }

    /// Takes the effect of each call that no worker will take.
    pub fn count_held_up(&mut self, effects: impl Iterator<Item = HandlerId>) {
        self.0.values_mut().for_each(|room| room.held_up = 0);
        effects.for_each(|effect| self.of(effect).held_up += 1);
    }

    pub fn leave(&mut self, effect: HandlerId, is_dependent: bool, was_called: bool) {
        let room = self.of(effect);
        (room.open_calls, room.intents) = (room.open_calls - 1, room.intents - usize::from(!was_called));
        room.dependent -= usize::from(is_dependent && !was_called);
    }

    fn of(&mut self, effect: HandlerId) -> &mut Room {
        self.0.get_mut(&effect).expect("the call has entered")
    }

    pub fn queue(&mut self, chain: Box<Handoff>, env: &Environment) {
        let backlog = &mut self.0.entry(next_hop(&chain).handler).or_default().backlog;
        if backlog.has_room_for(chain.input.len(), env) {
            backlog.push(chain.input.len(), chain);
        }
    }

    pub fn has_backlog(&self) -> bool {
        self.0.values().any(|room| !room.backlog.is_empty())
    }

    pub fn backlog_of(&self, effect: HandlerId) -> impl Iterator<Item = &Handoff> {
        self.0.get(&effect).into_iter().flat_map(|room| room.backlog.iter()).map(|chain| &**chain)
    }

    pub fn waiting_runs(&self) -> BTreeSet<RunId> {
        self.0.values().flat_map(|room| room.backlog.iter()).map(|chain| chain.trail.run).collect()
    }

    /// A step that need wait no longer: there is room for it, or its deadline has passed.
    pub fn next_due(&mut self, shard: ShardId, context: &mut Context) -> Option<Box<Handoff>> {
        self.0.iter_mut().filter(|(_, room)| !room.backlog.is_empty()).find_map(|(&effect, room)| {
            let has_room = !room.is_full(context) && has_caller((shard, effect), context);
            let env = &**context;
            // The oldest steps may be for the same destination as the calls that hang, and any answer ends the wait.
            if has_room && room.has_used_blind_calls(env) && room.blind_calls.0 % 2 == 1 {
                return room.backlog.pop_newest();
            }
            room.backlog.pop_if(|chain| has_room || env.catalog.call_limits(effect).is_late(chain.arrived, env.now))
        })
    }
}
