//! One incarnation of a shard: it runs actions against memory and passes their results on before they are saved.
//!
//! - [`steps`] carries out one step of a chain, through a [`transaction`] over [`versions`] and [`escrow`].
//! - [`effects`] makes outside calls, once, behind the barrier.
//! - [`runs`] drives this shard's workflows, [`sending`] sends their chains, and [`replay`] rebuilds their [`progress`].
//! - [`alarms`], [`children`] and [`orders`] bring them time, other workflows, and signals.
//! - [`requests`] answers clients, as many as [`admission`] allows, and [`listing`] and [`timeline`] answer operators.
//! - [`verdicts`] settles and discards, going by [`hearsay`], and [`floors`] and [`retention`] forget.
//! - [`split`] gives half of the shard's keys to a new shard, or takes them, and [`backup`] copies them all.
//! - [`open_entry`] gathers what they all log, until [`pace`] says that it is due.
//! - [`tracing`] describes workflows' actions to the simulator.
//!
//! All of it is dropped when the incarnation ends.

mod admission;
mod alarms;
mod backup;
mod children;
mod effects;
mod escrow;
mod floors;
mod hearsay;
mod listing;
mod open_entry;
mod orders;
mod pace;
mod progress;
mod replay;
mod requests;
mod retention;
mod runs;
mod sending;
mod split;
mod steps;
mod timeline;
mod tracing;
mod transaction;
mod verdicts;
mod versions;

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use smallvec::smallvec;

pub use self::split::SplitMessage;
use self::{
    backup::Backup, effects::Calls, floors::Floors, open_entry::OpenEntry, pace::Pace, retention::Retention,
    runs::Runs, split::Split, timeline::Timeline, verdicts::Sweeps, versions::Versions,
};
use crate::{
    Action, Incarnation, Message, Micros, NodeId, Point, Response, RunId, ShardId, ShardRequest, StepId, Trace,
    Unavailable, codec,
    context::Context,
    ledger::{Item, Ledger, Record, Write},
    message::{ClientId, Handoff, LeaderMessage},
    replication::EntryId,
    speculation::{Barrier, Fate, Tag},
};

/// Messages held while the log lags, and steps parked at the barrier, beyond which more are dropped. Senders send again.
const MOST_WAITING: usize = 50_000;

pub struct Leader {
    pub ledger: Ledger,
    shard: ShardId,
    incarnation: Incarnation,
    open: OpenEntry,
    pub pace: Pace,
    /// Kept for its capacity.
    scratch: Vec<u8>,
    versions: Versions,
    barrier: Barrier<Then>,
    /// Who is owed a notice when which index commits.
    watchers: BTreeSet<(u64, NodeId)>,
    held: VecDeque<LeaderMessage>,
    /// It is handing over, and takes no new work.
    pub is_draining: bool,
    calls: Calls,
    runs: Runs,
    sweeps: Sweeps,
    floors: Floors,
    retention: Retention,
    timeline: Timeline,
    split: Split,
    backup: Backup,
}

/// What happens when a wait at the barrier is over.
enum Then {
    /// A step that waited for someone else's fate runs now, whatever that fate was.
    Step {
        chain: Box<Handoff>,
        waits: u8,
    },
    /// Likewise the recording of an outside answer.
    Record {
        step: StepId,
        answer: Bytes,
        waits: u8,
    },
    /// Without speculation, a result moves on only now.
    PassOn {
        to: ShardId,
        message: LeaderMessage,
    },
    Call {
        step: StepId,
        intent: u64,
    },
    Finish {
        run: RunId,
        end: u64,
    },
    /// Sends a client its answer, or starts over if what the answer was read from is lost.
    Respond {
        client: ClientId,
        response: Response,
        request: Option<ShardRequest>,
    },
    /// A request about a run whose start or end was in doubt is looked at again.
    Ask {
        client: ClientId,
        request: ShardRequest,
    },
    Scan {
        client: ClientId,
        table: String,
        after: Option<String>,
    },
    Send {
        to: NodeId,
        message: Message,
    },
}

impl Then {
    fn is_for_client(&self) -> bool {
        matches!(self, Then::Respond { .. } | Then::Ask { .. } | Then::Scan { .. })
    }
}

impl Leader {
    /// The ledger must reflect the whole log, which must end in a committed entry of this incarnation.
    pub fn new(ledger: Ledger, context: &mut Context) -> Leader {
        let mut versions = Versions::default();
        ledger.head.undecided.iter().for_each(|(number, action)| versions.insert(number, &action.record()));
        let mut leader = Leader {
            shard: ledger.shard,
            incarnation: ledger.head.last.term,
            retention: Retention::new(&ledger.head.aging, context),
            split: Split::new(&ledger, context),
            ledger,
            open: OpenEntry::default(),
            pace: Pace::default(),
            scratch: vec![],
            versions,
            barrier: Barrier::default(),
            watchers: BTreeSet::new(),
            held: VecDeque::new(),
            is_draining: false,
            calls: Calls::default(),
            backup: Backup::default(),
            runs: Runs::default(),
            sweeps: Sweeps::default(),
            floors: Floors::default(),
            timeline: Timeline::default(),
        };
        leader.committed(leader.ledger.head.last.index, context);
        // Replaying the rewound runs ahead of the rest would send chains whose floor passes runs not yet listed.
        leader.decide(context);
        leader.replay_runs(|_| true, context);
        leader
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub fn receive(&mut self, from: NodeId, message: LeaderMessage, context: &mut Context) {
        match message {
            LeaderMessage::Watch(point) => self.answer_watch(from, point, context),
            LeaderMessage::Rewind { run, attempt, lost } => self.rewind(run, attempt, lost, context),
            LeaderMessage::AskFloor { asker } => self.tell_floor(asker, context),
            // It may pass a run that is still live in its own shard's capture. Floors are sent again.
            LeaderMessage::Floor(_) if self.backup.is_holding() => {}
            LeaderMessage::Floor(floor) => self.note_floor(floor),
            LeaderMessage::Split(message) => self.receive_split(*message, context),
            LeaderMessage::Request { client, request: ShardRequest::Backup(step) } => {
                self.back_up(client, step, context)
            }
            work if self.held.is_empty() && self.takes_work(context) => self.work_on(work, context),
            work if self.held.len() < MOST_WAITING => self.held.push_back(work),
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
            && self.ledger.rows.changes() <= 8 * context.settings.checkpoint_rows
    }

    fn work_on(&mut self, work: LeaderMessage, context: &mut Context) {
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
        let reads_again = |then: &Then| {
            matches!(then, Then::Step { .. } | Then::Record { .. } | Then::Scan { .. } | Then::Ask { .. })
        };
        if released.iter().any(|(then, _)| reads_again(then)) {
            self.sweep(context);
        }
        for (then, fate) in released {
            self.pass_barrier(then, fate == Fate::Durable, context);
        }
        self.resume_backlog(context);
        while self.takes_work(context)
            && let Some(work) = self.held.pop_front()
        {
            self.work_on(work, context);
        }
        let has_rung = self.ring_alarms(context);
        self.sweep_if_crowded(context);
        has_work || has_rung
    }

    fn pass_barrier(&mut self, then: Then, is_durable: bool, context: &mut Context) {
        match (then, is_durable) {
            (Then::Step { chain, waits }, _) => self.run_step(chain, waits, context),
            (Then::Record { step, answer, waits }, _) => self.record_answer(step, answer, waits, context),
            (Then::PassOn { to, message }, true) => context.send_to_leader(to, steps::without_tag(message)),
            (Then::Call { step, intent }, _) => self.make_call(step, intent, is_durable, context),
            (Then::Finish { run, end }, true) => self.finish(run, end, context),
            (Then::Respond { client, response, .. }, true) => context.respond(client, response),
            (Then::Respond { client, request: Some(request), .. }, false) => self.answer(client, request, context),
            (Then::Ask { client, request }, _) => self.answer(client, request, context),
            (Then::Scan { client, table, after }, true) if !self.has_unsaved_release(context) => {
                self.answer_scan(client, &table, after, context);
            }
            (Then::Scan { client, table, after }, _) => {
                self.answer(client, ShardRequest::Scan { table, after }, context);
            }
            (Then::Send { to, message }, true) => context.send(to, message),
            // The rollback that the same cut caused has dealt with the rest.
            (_, false) => {}
        }
    }

    /// Unless the tag's points were `announced` to this shard, their owners must be asked for notices.
    fn wait(&mut self, tag: Tag, announced: bool, then: Then, context: &mut Context) {
        if !announced {
            context.watch(&tag, self.shard);
        }
        self.barrier.wait(tag, then, context.now, &context.fates);
    }

    pub fn learn_durable(&mut self, shard: ShardId, context: &Context) {
        self.barrier.advance(shard, &context.fates);
    }

    /// These shards have new leaders, and so new cuts. This must run before any further action does.
    pub fn learn_cuts(&mut self, shards: &[ShardId], context: &mut Context) {
        self.barrier.review(&context.fates);
        let rewound = self.sweep(context);
        self.send_again_through(shards, &rewound, context);
    }

    pub fn tick(&mut self, context: &mut Context) {
        // Their ingresses have given up by now. Kept, they would pile up for as long as a shard upstream is down.
        self.barrier.abandon(context.now.saturating_sub(context.settings.request_timeout()), Then::is_for_client);
        let overdue = self.barrier.awaited_since(context.now.saturating_sub(context.settings.ask_after()));
        context.chase(overdue, self.shard);
        self.sweep_if_due(context);
        self.ask_for_floors(context);
        self.send_overdue_chains(context);
        self.runs.admission.tick(self.runs.live.len().saturating_sub(self.runs.stalled), &context.settings);
        self.runs.alarms_rung = 0;
        self.timeline.tick();
        self.expire_endings(context);
        self.resolve_unclear_calls(context);
        self.tend_split(context);
        self.backup.tick(context.now);
        self.open.tick(context.now);
    }

    // The log.

    /// The point of the open entry. Its index is reserved: the entry is sealed before anything else is proposed.
    fn point(&self) -> Point {
        Point { shard: self.shard, incarnation: self.incarnation, index: self.ledger.head.last.index + 1 }
    }

    /// A point that only the shard's true leader can make durable, for an answer that writes nothing.
    fn fresh_point(&mut self, context: &Context) -> Point {
        self.open.hurry(self.pace.due(0, context.now));
        self.point()
    }

    fn log(&mut self, item: Item, context: &mut Context) {
        self.open.append(&item, context.now);
        self.ledger.apply(item, self.point(), context);
    }

    /// Logs an action, and gives its number. Its result has `hops` to go before a barrier waits for it.
    fn act(&mut self, mut record: Record, hops: usize, action: impl FnOnce() -> Action, context: &mut Context) -> u64 {
        let (point, number) = (self.point(), self.ledger.head.next_number);
        self.open.hurry(self.pace.due(hops, context.now));
        record.tag.retain(|other| !other.shares_reign_with(&point));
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
        let record = Record { after: after.into_iter().collect(), writes, ..Record::default() };
        self.act(record, 0, || Action::Note, context);
    }

    pub fn send_once_saved(&mut self, to: NodeId, message: Message, context: &mut Context) {
        let point = self.fresh_point(context);
        self.wait(point.into(), true, Then::Send { to, message }, context);
    }

    /// When the open entry should be sealed, if someone waits for it.
    pub fn seal_due(&self) -> Option<Micros> {
        self.open.due()
    }

    pub fn has_open_items(&self) -> bool {
        !self.open.is_empty()
    }

    /// Closes the open entry, which the caller must propose at once.
    pub fn seal(&mut self) -> (EntryId, Bytes) {
        let entry = EntryId { term: self.incarnation, index: self.point().index };
        self.ledger.close_entry(entry);
        (entry, self.open.seal(entry.index))
    }

    pub fn committed(&mut self, index: u64, context: &mut Context) {
        let point = Point { index, ..self.point() };
        if context.fates.of_point(point) == Fate::Durable {
            return;
        }
        self.open.committed(index);
        self.timeline.committed(index, context);
        context.fates.learn_durable(point);
        let owed = self.watchers.extract_if(..=(index, NodeId(u16::MAX)), |_| true);
        let mut owed: Vec<NodeId> = owed.map(|(_, node)| node).collect();
        owed.sort_unstable();
        owed.dedup();
        owed.into_iter().for_each(|node| context.send(node, Message::Durable(smallvec![point])));
    }

    /// Promises the listener's leader a notice for this index.
    fn announce(&mut self, index: u64, listener: ShardId, context: &Context) {
        let node = context.leader_of(listener);
        if node != context.id && context.settings.speculate {
            self.watchers.insert((index, node));
        }
    }

    fn answer_watch(&mut self, from: NodeId, point: Point, context: &mut Context) {
        if point.incarnation < self.incarnation {
            context.tell_standing(from, self.shard);
        } else if context.fates.of_point(point) == Fate::Durable {
            context.send(from, Message::Durable(context.fates.frontier(self.shard).into_iter().collect()));
        } else if point.incarnation == self.incarnation && point.index <= self.point().index {
            self.watchers.insert((point.index, from));
        }
    }

    /// Whether a handover would now leave no outside call in doubt.
    pub fn is_drained(&self) -> bool {
        self.calls.is_empty() && self.barrier.waiting() == 0
    }
}
