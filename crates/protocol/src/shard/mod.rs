//! One incarnation of a shard: it runs actions against memory and passes their results on before they are saved.
//!
//! - [`steps`] carries out one step of a chain, through a [`transaction`] over [`versions`] and [`escrow`],
//!   unless this build finds it [`unsupported`].
//! - [`waiting`] is all that waits at the barrier, and [`notices`] opens other shards' barriers.
//! - [`effects`] makes outside calls, once, behind the barrier, as far as their [`rooms`] allow.
//! - [`runs`] drives this shard's workflows, [`sending`] sends their chains, and [`replay`] rebuilds their
//!   [`progress`].
//! - [`alarms`], [`children`] and [`orders`] bring them time, other workflows, and signals. [`killing`] ends them by
//!   force.
//! - [`requests`] answers clients, as many as [`admission`] allows.
//! - [`listing`] and [`timeline`] answer operators.
//! - [`verdicts`] settles and discards, going by [`gossip`], and [`watermarks`] and [`retention`] forget.
//! - [`split`] gives half of the shard's keys to a new shard, or takes them, and [`backup`] copies them all, by the
//!   [`batch`].
//! - [`open_entry`] gathers what they all log, and [`tracing`] describes workflows' actions to the simulator.
//!
//! All of it is dropped when the incarnation ends.

mod admission;
mod alarms;
mod backup;
mod batch;
mod children;
mod effects;
mod escrow;
mod gossip;
mod killing;
mod listing;
mod notices;
mod open_entry;
mod orders;
mod progress;
mod queue;
mod replay;
mod requests;
mod retention;
mod rooms;
mod runs;
mod sending;
mod split;
mod steps;
mod timeline;
mod tracing;
mod transaction;
mod unsupported;
mod verdicts;
mod versions;
mod waiting;
mod watermarks;

use std::collections::BTreeSet;

use bytes::Bytes;

use self::{
    admission::{Admission, RoundTrip},
    backup::Backup,
    effects::Calls,
    open_entry::OpenEntry,
    queue::Queue,
    retention::Retention,
    runs::Runs,
    split::Split,
    timeline::Timeline,
    verdicts::Sweeps,
    versions::Versions,
    waiting::Then,
    watermarks::Watermarks,
};
pub use self::{split::SplitMessage, unsupported::Unsupported};
use crate::{
    Action, Incarnation, NodeId, Point, Response, ShardId, ShardRequest, Trace, Unavailable, codec,
    context::Context,
    log::EntryId,
    message::{ActionCount, LeaderMessage},
    speculation::{Barrier, Fate},
    state_machine::{Item, Record, StateMachine, Write},
};

/// Messages in one [`Queue`], or steps parked at the barrier, beyond which more are dropped. Senders send again.
const MOST_WAITING: usize = 50_000;

pub struct Leader {
    pub state_machine: StateMachine,
    shard: ShardId,
    incarnation: Incarnation,
    open: OpenEntry,
    pub round_trip: RoundTrip,
    /// Kept for its capacity.
    scratch: Vec<u8>,
    versions: Versions,
    barrier: Barrier<Then>,
    /// Who is owed a notice when which index commits.
    watchers: BTreeSet<(u64, NodeId, ShardId)>,
    held: Queue<LeaderMessage>,
    /// It is handing over, and takes no new work.
    pub is_draining: bool,
    calls: Calls,
    runs: Runs,
    admission: Admission,
    sweeps: Sweeps,
    watermarks: Watermarks,
    retention: Retention,
    timeline: Timeline,
    split: Split,
    backup: Backup,
}

impl Leader {
    /// The state machine must reflect the whole log, which must end in a committed entry of this incarnation.
    pub fn new(state_machine: StateMachine, context: &mut Context) -> Leader {
        let mut versions = Versions::default();
        state_machine.head.undecided.iter().for_each(|(number, action)| versions.insert(number, &action.record()));
        let mut leader = Leader {
            shard: state_machine.shard,
            incarnation: state_machine.head.last.term,
            retention: Retention::new(&state_machine.head.aging, context),
            split: Split::new(&state_machine, context),
            state_machine,
            open: OpenEntry::default(),
            round_trip: RoundTrip::default(),
            scratch: vec![],
            versions,
            barrier: Barrier::default(),
            watchers: BTreeSet::new(),
            held: Queue::default(),
            is_draining: false,
            calls: Calls::default(),
            backup: Backup::default(),
            runs: Runs::default(),
            admission: Admission::default(),
            sweeps: Sweeps::default(),
            watermarks: Watermarks::default(),
            timeline: Timeline::default(),
        };
        leader.committed(leader.state_machine.head.last.index, context);
        // Replaying the rewound runs ahead of the rest would send chains whose low watermark passes runs not yet
        // listed.
        leader.decide(context);
        leader.replay_runs(|_| true, context);
        leader
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub fn receive(&mut self, from: NodeId, message: LeaderMessage, context: &mut Context) {
        match message {
            LeaderMessage::Watch(wanted) => self.answer_watch(from, wanted, context),
            LeaderMessage::Rewind { run, attempt, lost } => self.rewind(run, attempt, lost, context),
            LeaderMessage::Unsupported(refusal) => self.note_unsupported(refusal, context),
            LeaderMessage::AskWatermark { asker } => self.tell_watermark(asker, context),
            // It may pass a run that is still live in its own shard's capture. Low watermarks are sent again.
            LeaderMessage::LowWatermark(_) if self.backup.is_holding() => {}
            LeaderMessage::LowWatermark(watermark) => self.note_watermark(watermark),
            LeaderMessage::Split(message) => self.receive_split(*message, context),
            LeaderMessage::Request { client, request: ShardRequest::Backup(step) } => {
                self.back_up(client, step, context)
            }
            work if self.held.is_empty() && self.takes_work(context) => self.work_on(work, context),
            work if self.held.has_room() => self.held.push(work.size(), work),
            LeaderMessage::Request { client, .. } => {
                context.respond(client, Response::Unavailable(Unavailable::Overloaded));
            }
            _ => {}
        }
    }

    /// A leader whose log or store has fallen behind slows its own callers, rather than taint everyone after it.
    fn takes_work(&self, context: &Context) -> bool {
        !self.is_draining
            && !self.backup.is_holding()
            && !self.open.is_full()
            && self.open.unsaved_for(context.now) <= context.settings.speculation_window()
            && self.state_machine.rows.changes() <= 8 * context.settings.checkpoint_rows
    }

    fn work_on(&mut self, mut work: LeaderMessage, context: &mut Context) {
        if let Some(trail) = steps::trail_of(&mut work) {
            context.tallies.hear(trail.previous, trail.action_count);
        }
        match work {
            LeaderMessage::Chain(chain) => self.run_step(chain, 0, context),
            LeaderMessage::Return(back) => self.take_result(*back, context),
            LeaderMessage::Request { client, request } => self.answer(client, request, context),
            LeaderMessage::Delegated { client, request } => self.answer_here(client, request, context),
            _ => {}
        }
    }

    /// Goes on with whatever the barrier has released or the log has made room for. Says whether there was any.
    pub fn resume(&mut self, context: &mut Context) -> bool {
        self.resume_split(context);
        let has_work = self.barrier.has_released() || (!self.held.is_empty() && self.takes_work(context));
        let released = self.barrier.take_released();
        if released.iter().any(|(then, _)| then.reads_again()) {
            self.sweep(context);
        }
        for (then, fate) in released {
            self.pass_barrier(then, fate == Fate::Durable, context);
        }
        self.resume_backlog(context);
        while self.takes_work(context)
            && let Some(work) = self.held.pop()
        {
            self.work_on(work, context);
        }
        let has_rung = self.ring_alarms(context);
        self.sweep_if_crowded(context);
        has_work || has_rung
    }

    /// These shards have new leaders, and so new cuts. This must run before any further action does.
    pub fn learn_cuts(&mut self, shards: &[ShardId], context: &mut Context) {
        self.barrier.review(&context.fates);
        let rewound = self.sweep(context);
        self.send_again_through(shards, &rewound, context);
    }

    pub fn tick(&mut self, context: &mut Context) {
        self.tend_waiters(context);
        self.sweep_if_due(context);
        self.ask_for_watermarks(context);
        self.send_overdue_chains(context);
        self.tend_admission(context);
        self.runs.alarms_rung = 0;
        self.timeline.tick();
        self.expire_endings(context);
        self.resolve_unclear_calls(context);
        self.tend_split(context);
        self.backup.tick(context.now);
        self.open.tick(context.now);
    }

    /// The point of the open entry. Its index is reserved: the entry is sealed before anything else is proposed.
    fn point(&self) -> Point {
        Point { shard: self.shard, incarnation: self.incarnation, index: self.state_machine.head.last.index + 1 }
    }

    fn action_count(&self) -> ActionCount {
        ActionCount { incarnation: self.incarnation, actions: self.state_machine.head.next_number }
    }

    /// A point that only the shard's true leader can make durable, for an answer that writes nothing.
    fn fresh_point(&mut self, context: &Context) -> Point {
        self.open.hurry(context.now);
        self.point()
    }

    fn log(&mut self, item: Item, context: &mut Context) {
        self.open.append(&item, context.now);
        self.state_machine.apply(item, self.point(), context);
    }

    /// Logs an action, and gives its number.
    fn act(&mut self, mut record: Record, action: impl FnOnce() -> Action, context: &mut Context) -> u64 {
        let (point, number) = (self.fresh_point(context), self.state_machine.head.next_number);
        record.tag.retain(|other| !other.shares_incarnation_with(&point));
        self.versions.insert(number, &record);
        self.timeline.acted(number, point.index, &record, context);
        let mut encoded = std::mem::take(&mut self.scratch);
        encoded.clear();
        codec::append(&record, &mut encoded);
        self.log(Item::Action(&encoded), context);
        self.scratch = encoded;
        context.trace(|| Trace::Acted { point, number, action: Box::new(action()) });
        number
    }

    /// Writes a row that depends on nothing, for the coordinator.
    pub fn note(&mut self, key: Bytes, value: Bytes, context: &mut Context) {
        let after = self.versions.writers(&key).and_then(|writers| writers.numbers.last().copied());
        let writes = vec![Write::Set { key, value: Some(value) }];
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

    /// Whether a handover would now leave no outside call in doubt.
    pub fn is_drained(&self) -> bool {
        self.calls.is_empty() && self.barrier.waiting() == 0
    }
}
