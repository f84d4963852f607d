//! Takes each message, tick and ended wait to the part of the shard that it is for, and decides when work must wait.
//!
//! [`dispatch`] routes steps, requests and ended waits, and [`queues`] share out the room for those that had to wait.
//! [`replica`] is what replication and the coordinator see.

mod dispatch;
mod held_work;
mod queues;
mod replica;
mod workers;

use super::{
    backup::Backup,
    effects::{Effects, REPORTED_AFTER},
    executor::{Executor, Then},
    kills::{self, Kills},
    lifetimes::Lifetimes,
    recall::close_step,
    split::Split,
    watermarks::{Watermarks, log_if_higher},
    workflows::Workflows,
};
use crate::{
    BackupStep, CallAnswer, NodeId, Response, ShardId, ShardRequest, Unavailable,
    context::{Context, Environment},
    history::Activity,
    message::LeaderMessage,
    speculation::Fate,
    state_machine::StateMachine,
};

/// So many runs and chains fit the processor's cache together.
const PREFETCHED_WAITERS: usize = 64;

pub struct Leader {
    executor: Executor,
    workflows: Workflows,
    effects: Effects,
    watermarks: Watermarks,
    kills: Kills,
    split: Split,
    backup: Backup,
    lifetimes: Lifetimes,
    /// Work that came while none was being taken.
    held: held_work::HeldWork,
    /// How much of it this turn may still take.
    allowance: usize,
    /// The queue that goes first when there is room again.
    first_queue: usize,
    /// Its replica has logged too much that the store has yet to take in.
    is_held_back: bool,
}

impl Leader {
    pub fn next_timer(&self) -> Option<crate::WallTime> {
        self.workflows.next_timer()
    }

    /// The state machine must reflect the whole log, which must end in a committed entry of this incarnation.
    pub fn new(state_machine: StateMachine, context: &mut Context) -> Leader {
        let split = Split::new(&state_machine, context);
        let mut executor = Executor::new(state_machine, context);
        Leader {
            workflows: Workflows::recover(&mut executor, context),
            executor,
            effects: Effects::default(),
            watermarks: Watermarks::default(),
            kills: Kills::default(),
            split,
            backup: Backup::default(),
            lifetimes: Lifetimes::default(),
            held: Default::default(),
            allowance: 0,
            first_queue: 0,
            is_held_back: false,
        }
    }

    /// Says when its replica last heard from an earlier leader, or was one.
    pub fn succeed_leader_heard_at(&mut self, time: crate::Micros) {
        self.workflows.succeed_leader_heard_at(time);
    }

    pub fn receive(&mut self, from: NodeId, mut message: LeaderMessage, context: &mut Context) {
        if let LeaderMessage::Chain(chain) = &mut message {
            chain.arrived = context.now;
        }
        let takes_work = self.takes_work(context);
        let Leader { executor, workflows, effects, watermarks, kills, split, backup, held, .. } = self;
        match message {
            LeaderMessage::Watch(wanted) => executor.answer_watch(from, wanted, context),
            LeaderMessage::Rewind { run, attempt, lost } => workflows.rewind(run, attempt, lost, executor, context),
            LeaderMessage::Testimony(said) => effects.hear(from, *said, executor, context),
            LeaderMessage::Unsupported(refusal) => workflows.note_unsupported(refusal, context),
            LeaderMessage::NoMemory { run, position, by } => {
                workflows.put_off_at_service((run, position), by, executor, context);
            }
            LeaderMessage::SlowCalls(runs) => workflows.note_slow_calls(&runs, REPORTED_AFTER, context),
            LeaderMessage::AskWatermark { asker } => workflows.tell_watermark(asker, context),
            // It may pass a run that is still live in its own shard's capture. Low watermarks are sent again.
            LeaderMessage::LowWatermark(_) | LeaderMessage::Kills(_) if backup.is_holding() => {}
            // An ending must not be captured without the refusals that it reports. Recalls are sent again too.
            LeaderMessage::Recall(_) | LeaderMessage::Recalled(_) if backup.is_holding() => {}
            LeaderMessage::LowWatermark(watermark) => watermarks.note(watermark),
            LeaderMessage::Kills(news) => kills::hear(*news, effects, executor, context),
            LeaderMessage::KillsHeard { round, by } => kills.note_heard((round, by), executor, context),
            LeaderMessage::Recall(recall) => {
                watermarks.note_step_of(recall.chain.trail.run);
                close_step(recall, (split, workflows), effects, executor, context);
            }
            LeaderMessage::Recalled(answer) => workflows.take_recalled(*answer, executor, context),
            // A parent whose log is always full must still hear its child.
            LeaderMessage::Split(message) if backup.is_holding() || (message.is_logged() && !takes_work) => {}
            LeaderMessage::Split(message) => {
                split.receive(*message, effects, workflows, executor, context);
                split.move_unblocked_to(&mut held.usual);
            }
            LeaderMessage::Request { client, request: ShardRequest::Backup(step) } => {
                // A restore learns from it which runs have ended, and services hear only of those that have called them.
                if matches!(step, BackupStep::Hold { .. }) {
                    log_if_higher(workflows.watermark(context.now), executor, context);
                }
                backup.answer(client, step, executor, context);
            }
            LeaderMessage::Request { client, request: ShardRequest::Activity } => {
                let runs = workflows.activity(executor.state_machine(), context);
                let mut activity = Activity { effects: effects.activity(context), ..runs };
                let services = context.layout.services_in(executor.shard());
                services.for_each(|service| activity.add_zeros(&service.name, &context.catalog));
                context.respond(client, Response::Activity(Box::new(activity)));
            }
            work if takes_work && held.lets_pass(&work) => self.work_on(work, context),
            work => {
                if let Some(LeaderMessage::Request { client, .. }) = held.hold(work, context) {
                    context.respond(client, Response::Unavailable(Unavailable::Overloaded));
                }
            }
        }
    }

    fn takes_work(&self, env: &Environment) -> bool {
        !self.is_held_back && !self.backup.is_holding() && self.executor.has_room(env) && self.workflows.has_time(env)
    }

    /// Goes on with whatever the barrier has released or the log has made room for. Says whether there was any.
    pub fn resume(&mut self, context: &mut Context) -> bool {
        self.workflows.begin_turn(context);
        self.backup.resume(context);
        self.executor.hurry_if_due(context.now);
        if !self.split.is_at_rest() {
            self.resume_split(context);
        }
        self.workflows.note_open_slots(self.split.open_slots(), context.now);

        let has_released = self.executor.has_released();
        if has_released {
            self.pass_released(context);
        }
        let has_worked = self.work_off_queues(context);
        if self.executor.is_crowded(context) {
            self.sweep_and_ask(context);
        }
        has_released || has_worked
    }

    #[cold]
    fn resume_split(&mut self, context: &mut Context) {
        if self.split.has_rows_to_walk() {
            self.split.use_turn(self.takes_work(context), &mut self.executor, context);
        }
        self.split.resume(&mut self.effects, &mut self.workflows, &mut self.executor, context);
        self.split.move_unblocked_to(&mut self.held.usual);
    }

    #[inline(never)]
    fn pass_released(&mut self, context: &mut Context) {
        let released = self.executor.take_released();
        if released.iter().any(Then::reads_again) {
            self.workflows.sweep(&mut self.executor, context);
        }
        released.iter().take(PREFETCHED_WAITERS).for_each(|then| self.prefetch_for(then));
        for (then, fate) in released.with_fates() {
            self.pass_barrier(then, fate == Fate::Durable, context);
        }
    }

    /// More of these shards is known durable. Says whether that ended any wait.
    pub fn learn_durable(&mut self, shards: &[ShardId], context: &Context) -> bool {
        self.executor.learn_durable(shards, &context.fates)
    }

    /// These shards have new leaders, and so new cuts. This must run before any further action does.
    pub fn learn_cuts(&mut self, shards: &[ShardId], context: &mut Context) {
        self.executor.learn_cuts(&context.fates);
        self.workflows.learn_cuts(shards, &mut self.executor, context);
    }

    pub fn outside_answered(&mut self, ticket: u64, answer: CallAnswer, context: &mut Context) {
        if let Some(record) = self.effects.outside_answered(ticket, answer, context) {
            self.pass_barrier(record, true, context);
        }
    }

    pub fn outside_emitted(&mut self, ticket: u64, items: Vec<crate::Emitted>, context: &mut Context) {
        self.effects.take_emitted(ticket, items, &self.executor, context);
    }

    pub fn fetched(&mut self, ticket: u64, context: &mut Context) {
        self.executor.fetched(ticket, context);
    }

    pub fn tick(&mut self, context: &mut Context) {
        self.executor.tend_waiters(context);
        if self.executor.is_sweep_due(context.now) {
            self.sweep_and_ask(context);
        }
        self.watermarks.ask_if_stalled(&self.executor, &self.effects, context);
        self.kills.tell_if_due(&self.workflows, &self.executor, context);
        self.workflows.expire_endings(self.takes_work(context), &mut self.executor, context);
        self.executor.counted_age = self.workflows.age(context);
        if self.takes_work(context) && self.executor.state_machine().is_serving(&context.layout) {
            self.lifetimes.tick(self.executor.counted_age, self.split.open_slots(), &mut self.executor, context);
        }
        self.effects.resolve_unclear_calls(&mut self.executor, context);
        self.effects.warn_of_failing_calls(self.executor.shard(), context);
        self.effects.report_slow_calls(context);
        self.effects.resend_items(context);
        self.effects.forget_saved_answers(&self.executor, context);
        self.effects.tend_unsent(&mut self.executor, context);
        self.executor.tend_remote_steps(context);
        self.effects.tend_inquiries(&mut self.executor, context);
        self.split.tick(self.takes_work(context), &mut self.effects, &mut self.executor, context);
        self.split.move_unblocked_to(&mut self.held.usual);
        if self.takes_work(context) {
            self.workflows.give_second_tries(&mut self.executor, context);
        }
        // It may use up the slice, which would starve the others.
        self.workflows.tick(&mut self.executor, context);
        self.backup.tick(context.now);
        self.executor.review_lease(context);
        self.executor.tick(context);
    }

    /// Low watermarks go first, so that the steps of runs that are over leave no dedup record when they settle.
    fn sweep_and_ask(&mut self, context: &mut Context) {
        self.watermarks.log_answers(&mut self.executor, context);
        // The thread's other leaders may have heard one that passes a run which is live in its home's capture.
        if !self.backup.is_holding() {
            self.watermarks.log_plain(&mut self.executor, context);
        }
        self.executor.sweep_and_ask(context);
    }
}
