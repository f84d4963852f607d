//! The workflows whose home is this shard. Whatever they log or wait for goes through the executor.
//!
//! Imports go one way, in three layers. A [`run`] and all that it holds come first. Then come the parts that keep a state of their
//! own, such as [`sleepers`], [`recalls`], [`search`] and [`retention`]. Last are the files that add methods to [`Workflows`], which
//! lends each part what it needs.
//!
//! - A run is in one [`phase`] at a time, and has an execution only while it is running.
//! - [`runs`] starts a [`run`], gives it results and finishes it, among the [`live`] ones. [`actions`] runs its code and
//!   logs that, [`sending`] and [`resending`] send its chains, and [`replay`] rebuilds its
//!   [`progress`], comparing its [`inputs`].
//! - A [`mod@slice`] bounds what they do in one turn, so runs wait in a [`backlog`] to be replayed.
//! - [`rollback`] rewinds the runs whose work was discarded.
//! - [`alarms`], [`children`] and [`orders`] bring them time, other workflows, and signals. [`killing`] ends them by
//!   force, with a [`kill_report`].
//! - They send one another [`messages`], a client may [`signal_with_start`], and [`endless_retries`] spare their journals.
//! - [`activations`] go to the workers of a run whose code is not linked, and [`trials`] ask them about a new one.
//! - [`clients`] start and await them, while there is [`room`]. In a [`shortage`] of memory, most of them wait.
//! - Operators [`search`] for them, and read a [`listing`] of each with its [`history`]. A [`census`] counts them.
//! - A client that asks one of them [`questions`] waits for its answers.
//! - Their streams have [`stream_writes`] and [`stream_reads`].
//! - A run that sleeps leaves memory, by [`eviction`]. Its [`stored_alarms`] and [`subscriptions`] bring it back.
//! - [`repair_orders`] give a run its [`repairs`], and copies of its journal for [`rereading`].
//! - The start of a [`serial`] workflow is acknowledged only with its place in its key's queue.
//! - The parts of a map start and get their results at a low priority, by [`pacing`].
//! - A run that continues hands its id on, in a [`succession`].
//! - [`unsupported`] steps and a [`deadlock`] pause them, [`retention`] forgets them once their [`holders`] have ended,
//!   and [`tracing`] describes them to the simulator.

mod actions;
mod activations;
mod aims;
mod alarms;
mod backlog;
mod beginning;
mod census;
mod child_room;
mod children;
mod clients;
mod deadlock;
mod endless_retries;
mod eviction;
mod history;
mod holders;
mod inputs;
mod inspection;
mod joins;
mod journal;
mod kill_report;
mod killed;
mod killing;
mod large_endings;
mod limited_chains;
mod listing;
mod live;
mod memory_lines;
mod messages;
mod notifications;
mod open_chains;
mod orders;
mod pacing;
mod phase;
mod places;
mod progress;
mod quarantined;
mod questions;
mod recalls;
mod refused_orders;
mod repair_orders;
mod repairs;
mod replay;
mod rereading;
mod resend_pace;
mod resending;
mod retention;
mod rollback;
mod room;
mod run;
mod runs;
mod search;
mod sending;
mod sent;
mod serial;
mod shortage;
mod signal_with_start;
mod sleeper_checks;
mod sleepers;
mod slice;
mod standing;
mod stored_alarms;
mod stream_reads;
mod stream_writes;
mod subscriptions;
mod succession;
mod tracing;
mod trials;
mod unsupported;
mod unwanted;
mod waiting_children;
mod worker_waits;

use std::collections::BTreeSet;

use bytes::Bytes;
use rustc_hash::FxHashMap;

pub use self::large_endings::LargeEndings;
pub use self::notifications::Subscription;
pub use self::pacing::Paced;
use self::{
    census::Census,
    child_room::ChildRoom,
    live::LiveRuns,
    memory_lines::Shortages,
    notifications::Notifications,
    recalls::Recalls,
    resend_pace::Resending,
    retention::Retention,
    room::{BYTES_OF_A_LINE, Room},
    run::{Clients, Run},
    search::Searches,
    sleepers::Evictions,
    slice::Slice,
    stored_alarms::StoredAlarms,
    trials::Trials,
    worker_waits::Activations,
};
pub use self::{
    repairs::digest_of,
    rereading::{AskedChain, Build, Reread},
};
use super::{
    admission::{Admission, Waiter},
    executor::Executor,
    watermarks::LONG,
};
use crate::{
    Incarnation, Micros, RunId, ShardId, WallTime,
    context::{Context, Environment},
    message::LeaderMessage,
    state_machine::{Aging, LowWatermark, PartBuffer},
    visit,
};

/// A run takes one more of the shard's places for each so many bytes, so that fewer large ones are let in.
const BYTES_OF_A_PLACE: usize = 32 << 10;

pub struct Workflows {
    shard: ShardId,
    incarnation: Incarnation,
    /// Every run whose end is not settled yet, and that is not durably evicted.
    live: LiveRuns<Run>,
    by_key: FxHashMap<Bytes, RunId>,
    /// The sum of the runs' extra places.
    extra_places: usize,
    room: Room,
    shortages: Shortages,
    /// The runs that are unloaded or loading.
    backlog: BTreeSet<RunId>,
    /// Those that are paused until their code's second try.
    suspects: BTreeSet<RunId>,
    slice: Slice,
    next_serial: u64,
    searches: Searches,
    /// How many times this leader has begun some run's code, whether to start or to replay it.
    executions: u64,
    refused_orders: refused_orders::RefusedOrders,
    /// Runs up to this one have been waiting unusually long. No tick looks at them, unless the agenda says so.
    stalled_through: Option<RunId>,
    /// When stalled runs may have a chain to send again.
    agenda: BTreeSet<(Micros, RunId)>,
    /// When runs have an awaitable to be completed, and how many timers have rung since the last tick.
    alarms: BTreeSet<(WallTime, RunId)>,
    alarms_rung: usize,
    /// The wall clock when the alarms were last looked at.
    last_wall_time: WallTime,
    activations: Activations,
    evictions: Evictions,
    stored_alarms: StoredAlarms,
    notifications: Notifications,
    trials: Trials,
    child_room: ChildRoom,
    waiting_children: waiting_children::WaitingChildren,
    retention: Retention,
    admission: Admission,
    resending: Resending,
    recalls: Recalls,
    census: Census,
    pacing: pacing::Pacing,
    askers: questions::Askers,
    readers: stream_reads::Readers,
    /// Encoded lines of history, for the action that is about to be logged.
    history_lines: Vec<u8>,
    /// What that action writes. Kept for its capacity.
    parts: PartBuffer,
}

impl Workflows {
    /// Takes over the runs that earlier leaders have left in the log.
    pub fn recover(executor: &mut Executor, context: &mut Context) -> Workflows {
        let next_serial = crate::backup::first_serial(context);
        let mut workflows = Workflows {
            shard: executor.shard(),
            incarnation: executor.incarnation(),
            live: LiveRuns::default(),
            by_key: FxHashMap::default(),
            extra_places: 0,
            room: Room::new(executor.shard(), context),
            shortages: Shortages::default(),
            backlog: BTreeSet::new(),
            suspects: BTreeSet::new(),
            slice: Slice::default(),
            next_serial,
            searches: Searches::new(executor.head()),
            executions: 0,
            refused_orders: Default::default(),
            stalled_through: None,
            agenda: BTreeSet::new(),
            alarms: BTreeSet::new(),
            alarms_rung: 0,
            last_wall_time: 0,
            activations: Activations::default(),
            evictions: Evictions::default(),
            stored_alarms: StoredAlarms::default(),
            notifications: Notifications::default(),
            trials: Trials::default(),
            child_room: ChildRoom::default(),
            waiting_children: Default::default(),
            retention: Retention::take_over(next_serial, executor, context),
            admission: Admission::new(executor.shard(), context),
            resending: Resending::default(),
            recalls: Recalls::default(),
            census: Census::default(),
            pacing: Default::default(),
            askers: Default::default(),
            readers: Default::default(),
            history_lines: vec![],
            parts: PartBuffer::default(),
        };
        // Replaying the rewound runs ahead of the rest would send chains whose low watermark passes runs not yet
        // listed.
        workflows.decide(executor, context);
        workflows.replay_runs(|_| true, executor, context);
        workflows.take_stock_of_sleepers(executor);
        workflows
    }

    /// For a new leader, and whenever a split has changed which slots the shard owns.
    pub fn take_stock_of_sleepers(&mut self, executor: &Executor) {
        self.stored_alarms = StoredAlarms::unread();
        self.notifications = Notifications::default();
        executor.head().resident.subscribers.keys().for_each(|key| self.notifications.add(0, key.clone(), 0));
    }

    pub fn tick(&mut self, executor: &mut Executor, context: &mut Context) {
        self.forget_dropped_runs(context);
        self.trials.tick(context);
        self.searches.sleeper_checks.tick(context);
        self.tend_shortages(executor, context);
        let watermark = self.plain_watermark();
        self.recalls.repeat((&mut self.live, watermark), &mut self.slice, executor, context);
        if !crate::mutant("never-send-again") {
            self.send_overdue_chains(executor, context);
        }
        self.note_waiting_ends(context);
        context.workers.note_waiting_runs(self.shard, self.activations.waiting());
        self.admission.tick(context);
        self.room.follow_layout(self.shard, context);
        self.alarms_rung = 0;
        self.stored_alarms.forget_the_latest(context);
        self.evictions.forget_clients_that_gave_up(context);
        self.askers.forget_those_that_gave_up(context);
        self.readers.tick(context);
        self.waiting_children.offer_room(self.shard, (&self.room, self.live.len()), context);
        self.child_room.warn_if_due(self.shard, context);
        self.warn_of_stuck_runs(context);
    }

    /// Whether no run is in memory, and no timer is near.
    pub fn is_idle(&self, env: &Environment) -> bool {
        self.live.len() == 0
            && self.pacing.is_empty()
            && !self.stored_alarms.may_ring_by(env.wall_time() + env.settings.election_span())
    }

    pub fn allow_omitted_ticks(&mut self, ticks: u64) {
        self.retention.pause = ticks * retention::USUAL_TICK;
    }

    pub fn begin_turn(&mut self, env: &Environment) {
        self.slice.spend(0, env);
    }

    /// Whether this turn has room for more work.
    pub fn has_time(&self, env: &Environment) -> bool {
        self.slice.has_time(self.shard, env)
    }

    /// Whether the last turn may have left work for the next.
    pub fn ran_out_of_time(&self) -> bool {
        self.slice.was_used_up() || visit::is_overdue(self.shard)
    }

    /// Counts what a run's code has done and gathered since it was last counted.
    fn count_usage(&mut self, id: RunId, env: &Environment) {
        let run = self.live.get_mut(&id).expect("the run is live");
        self.room.gather(&mut run.gathered, run.progress.held_bytes() + run.progress.lines as usize * BYTES_OF_A_LINE);
        let (units, bytes) = (run.progress.take_work(), run.start.input.len() + run.progress.held_bytes());
        let places = bytes / BYTES_OF_A_PLACE;
        let before = std::mem::replace(&mut run.extra_places, places);
        self.extra_places = self.extra_places + places - before;
        self.slice.spend(units, env);
    }

    pub fn live(&self) -> impl Iterator<Item = &Run> {
        self.live.values().filter(|run| !run.progress.phase.has_left())
    }

    #[inline]
    pub fn has_waiters(&self) -> bool {
        self.admission.has_waiters() || self.trials.has_waiters()
    }

    /// A request that has waited for admission, and may be looked at again.
    pub fn next_waiter(&mut self, env: &Environment) -> Option<Waiter> {
        self.admission.next_waiter(env.now).or_else(|| self.trials.next_waiter())
    }

    pub fn expire_endings(&mut self, may_log: bool, executor: &mut Executor, context: &mut Context) {
        self.retention.expire_endings(self.next_serial, may_log, executor, context);
    }

    /// The shard's own count of time, with which endings are stamped.
    pub fn age(&self, env: &Environment) -> Micros {
        self.retention.age(env)
    }

    /// A new shard goes on from its parent's age.
    pub fn inherit_age(&mut self, aging: &Aging, env: &Environment) {
        self.retention = Retention::new(aging, self.next_serial, env);
    }

    /// How much of the room for clients' starts is in use, by number or by memory.
    fn places_taken(&self, env: &Environment) -> usize {
        (self.live.len() + self.extra_places).max(self.room.places_taken(env))
    }

    fn next_run(&self) -> RunId {
        RunId { home: self.shard, incarnation: self.incarnation, serial: self.next_serial }
    }

    /// Its end is settled, its eviction durable or its start discarded, so low watermarks may pass it.
    fn remove_run(&mut self, id: RunId, env: &Environment) -> Option<Box<Run>> {
        let mut run = self.live.remove(&id)?;
        if !run.progress.phase.has_left() {
            self.by_key.remove(&run.start.key);
        }
        self.backlog.remove(&id);
        self.evictions.forget(id, &mut run);
        self.shortages.forget(id);
        self.extra_places -= run.extra_places;
        self.room.leave(run.start.input.len(), run.start.tier, run.gathered);
        run.place.take().into_iter().for_each(|place| self.admission.places.leave(place, env));
        self.activations.forget(id);
        run.alarm.into_iter().for_each(|time| _ = self.alarms.remove(&(time, id)));
        Some(run)
    }

    #[inline]
    fn run(&mut self, id: RunId) -> &mut Run {
        self.live.get_mut(&id).expect("the run is live")
    }

    pub fn tell_watermark(&self, asker: ShardId, context: &mut Context) {
        context.send_to_leader(asker, LeaderMessage::LowWatermark(self.watermark(context.now)));
    }

    /// It steps over the long runs.
    pub fn watermark(&self, now: Micros) -> LowWatermark {
        let mut watermark = LowWatermark::at(self.next_run());
        for (&id, run) in self.live.iter() {
            if now - run.since < LONG {
                watermark.below = id;
                break;
            }
            watermark.except.insert(id);
        }
        watermark
    }

    pub fn is_live(&self, id: RunId) -> bool {
        self.live.contains_key(&id)
    }

    /// It passes every run up to `last` that is not live.
    pub fn watermark_through(&self, last: RunId) -> LowWatermark {
        let below = RunId { serial: last.serial + 1, ..last };
        LowWatermark { below, except: self.live.range(..below).map(|(&id, _)| id).collect() }
    }

    /// No run below this one is live.
    fn plain_watermark(&self) -> RunId {
        if crate::mutant("forget-steps-too-soon") {
            let unended = self.live.iter().find(|(_, run)| !matches!(run.progress.phase, phase::Phase::Ended { .. }));
            return unended.map_or(self.next_run(), |(&id, _)| id);
        }
        self.live.first_id().unwrap_or(self.next_run())
    }
}
