//! The parent's side of a split. Nothing but the release is logged, so a new leader simply makes a new attempt.

use std::{
    collections::{BTreeSet, VecDeque},
    iter::from_fn,
};

use super::{
    Split, SplitMessage, change_share,
    pieces::{is_quiet, last_pieces, next_rows, undecided_on},
    report, tell_once_saved,
    throttle::{PACE, Throttle},
};
use crate::{
    HandlerId, MILLISECOND, Micros, SECOND, ShardId, Slot, Slots, SplitStage, StepId,
    context::{Context, Environment, Share},
    message::LeaderMessage,
    shard::{batch::take_about, effects::Effects, executor::Executor, workflows::Workflows},
    state_machine::{Attempt, Piece, ShareChange, Walk},
};

/// The slots freeze once a round of copying leaves few changed rows behind, or else after this many rounds.
const MOST_ROUNDS: u32 = 8;

/// An attempt is dropped when its child has been silent this long, so that changed keys do not pile up.
const LONGEST_SILENCE: Micros = 10 * SECOND;

const MOST_READS_IN_A_TURN: usize = 8;

/// Batches grow while each is saved within this, beyond two flushes. So a narrow link gets small ones, and none is resent.
const BATCH_TIME: Micros = 50 * MILLISECOND;

pub struct Giving {
    child: ShardId,
    attempt: Attempt,
    moving: Slots,
    stage: Stage,
    batches: u64,
    /// The last batch, until the child has saved it.
    unconfirmed: Option<Vec<Piece>>,
    /// When that was first sent.
    sent: Micros,
    /// How much to read ahead even if the shard writes nothing.
    batch_bytes: usize,
    /// Of what the node's splits and rebuilds may have under way together.
    share: Share,
    /// Rows for the next batch, and their size. They were read while the child was saving the last.
    read_ahead: (Vec<Piece>, usize),
    /// How much of what the shard has written has been made up for by reading ahead.
    bytes_matched: usize,
    /// The child has begun this attempt.
    has_begun: bool,
    heard: Micros,
    rounds: u32,
    throttle: Throttle,
    holds_writers: bool,
    /// The effects whose calls have outlasted a freeze.
    slow_effects: BTreeSet<HandlerId>,
    /// The steps whose open calls have been left to the child.
    given_calls: BTreeSet<StepId>,
    /// How long the next freeze may last, and the next wait for slow calls.
    timeout: Micros,
    /// While frozen, when to give up. Otherwise, the soonest to freeze again.
    deadline: Micros,
    /// Until when the slow effects' new calls are held back, so that a freeze finds none under way.
    drains_until: Option<Micros>,
}

enum Stage {
    Copying(Walk),
    /// Frozen, and waiting for the moving slots' actions to be decided and their outside calls to be answered, if only unclearly.
    Quieting,
    /// Frozen and quiet, with this left to send.
    Finishing(VecDeque<Piece>),
}

impl Giving {
    fn first_timeout(env: &Environment) -> Micros {
        250 * MILLISECOND + 8 * env.settings.flush
    }

    /// Each try that fails is followed by a rest, and then by a longer one.
    fn back_off(&mut self, env: &Environment) {
        self.timeout = (2 * self.timeout).min(16 * Self::first_timeout(env));
        (self.deadline, self.drains_until) = (env.now + self.timeout, None);
    }

    /// Past a few seconds it takes a call which did end after so long, since no wait outlasts an external system that is down.
    fn drain_timeout(&self, longest_call: Micros) -> Micros {
        if crate::mutant("freezes-stay-short") { self.timeout } else { self.timeout.max(2 * longest_call) }
    }

    pub(super) fn holds_back(&self, slot: Slot, handler: HandlerId) -> bool {
        let is_drained = self.drains_until.is_some() && self.slow_effects.contains(&handler);
        (self.holds_writers || is_drained) && self.moving.contains(slot)
    }

    /// Holds back the slow effects' new calls, and says whether their earlier ones have ended.
    fn drain(&mut self, effects: &Effects, env: &Environment) -> bool {
        if self.slow_effects.is_empty() {
            return true;
        }
        self.drains_until.get_or_insert(env.now + self.drain_timeout(effects.longest_call()));
        !effects.awaited_since(env.now, self.moving).any(|effect| self.slow_effects.contains(&effect))
    }

    /// A batch takes a flush, so small ones would fall behind a busy shard for ever. This fills a larger one over many turns.
    fn keep_pace(&mut self, executor: &Executor, context: &mut Context) {
        let rows = &executor.state_machine().rows;
        let Stage::Copying(walk) = &mut self.stage else { return };
        let (limit, (pieces, size)) = (context.settings.chunk_bytes / 8, &mut self.read_ahead);
        for _ in 0..MOST_READS_IN_A_TURN {
            if walk.is_over() {
                self.bytes_matched = rows.watched_bytes();
            }
            if PACE * (rows.watched_bytes() - self.bytes_matched) < limit || *size >= 4 * context.settings.chunk_bytes {
                break;
            }
            let read = next_rows(walk, self.moving, limit, executor, context);
            *size += read.iter().map(Piece::size).sum::<usize>();
            pieces.extend(read);
            self.bytes_matched += limit / PACE;
        }
    }

    /// Reads one turn's worth of the next batch, unless that is full. Says whether it did.
    pub(super) fn fill_batch(&mut self, executor: &Executor, context: &mut Context) -> bool {
        let (pieces, size) = &mut self.read_ahead;
        match &mut self.stage {
            Stage::Copying(walk) if !walk.is_over() && *size < self.batch_bytes => {
                let read = next_rows(walk, self.moving, context.settings.chunk_bytes / 8, executor, context);
                *size += read.iter().map(Piece::size).sum::<usize>();
                pieces.extend(read);
                true
            }
            _ => false,
        }
    }

    /// The child has saved every batch so far.
    fn confirm(&mut self, env: &Environment) {
        self.has_begun = true;
        if self.unconfirmed.take().is_some() {
            let (chunk, is_quick) =
                (env.settings.chunk_bytes, env.now - self.sent <= BATCH_TIME + 2 * env.settings.flush);
            let wanted = if is_quick { (2 * self.batch_bytes).max(chunk / 8) } else { self.batch_bytes / 2 };
            self.batch_bytes = wanted.min(4 * self.share.of(chunk));
        }
    }

    fn tell(&self, message: SplitMessage, context: &mut Context) {
        context.send_to_leader(self.child, LeaderMessage::Split(Box::new(message)));
    }

    fn send(&mut self, pieces: Vec<Piece>, context: &mut Context) {
        self.throttle.note_sent(pieces.iter().map(Piece::size).sum());
        (self.unconfirmed, self.batches, self.sent) = (Some(pieces), self.batches + 1, context.now);
        self.send_again(context);
    }

    fn send_again(&self, context: &mut Context) {
        if let Some(pieces) = self.unconfirmed.clone() {
            self.tell(SplitMessage::Batch { attempt: self.attempt, number: self.batches - 1, pieces }, context);
        }
    }
}

impl Split {
    pub(super) fn hear_want(
        &mut self,
        child: ShardId,
        attempt: Attempt,
        batches: u64,
        effects: &mut Effects,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let depth = executor.head().share.depth;
        match context.layout.parent(child).filter(|(parent, _)| *parent == self.shard) {
            Some((_, turn)) if turn < depth => {
                return tell_of_release(child, executor, context);
            }
            Some((_, turn)) if turn == depth => {}
            _ => return,
        }
        let mut giving = self.giving.take().unwrap_or_else(|| self.begin_giving(child, effects, executor, context));
        giving.heard = context.now;
        if attempt != giving.attempt {
            giving.tell(SplitMessage::Begin(giving.attempt), context);
        } else if batches == giving.batches {
            giving.confirm(context);
        } else if batches + 1 == giving.batches {
            giving.send_again(context);
        }
        self.giving = Some(giving);
    }

    fn begin_giving(
        &mut self,
        child: ShardId,
        effects: &mut Effects,
        executor: &mut Executor,
        context: &Context,
    ) -> Box<Giving> {
        let moving = context.layout.slots(child, executor.head().share.depth + 1);
        self.attempts += 1;
        effects.forget_longest_call();
        executor.watch_rows(Some(moving));
        Box::new(Giving {
            child,
            attempt: (executor.incarnation(), self.attempts),
            moving,
            stage: Stage::Copying(executor.state_machine().rows.walk()),
            batches: 0,
            unconfirmed: None,
            sent: context.now,
            batch_bytes: 0,
            share: context.transfers.join(),
            read_ahead: (vec![], 0),
            bytes_matched: 0,
            has_begun: false,
            heard: context.now,
            rounds: 0,
            throttle: Throttle::default(),
            holds_writers: false,
            slow_effects: BTreeSet::new(),
            given_calls: BTreeSet::new(),
            timeout: Giving::first_timeout(context),
            deadline: 0,
            drains_until: None,
        })
    }

    pub(super) fn go_on_giving(
        &mut self,
        effects: &mut Effects,
        workflows: &mut Workflows,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let is_ready = |giving: &mut Box<Giving>| giving.has_begun && giving.unconfirmed.is_none();
        self.giving.iter_mut().for_each(|giving| giving.keep_pace(executor, context));
        let Some(mut giving) = self.giving.take_if(is_ready) else { return };
        // It goes before anything that is read later, so the child gets each row's versions in order.
        if !giving.read_ahead.0.is_empty() {
            let (batch, _) = std::mem::take(&mut giving.read_ahead);
            giving.send(batch, context);
            self.giving = Some(giving);
            return;
        }
        if matches!(&giving.stage, Stage::Copying(walk) if walk.is_over()) {
            self.end_round(&mut giving, effects, executor, context);
        }
        if matches!(giving.stage, Stage::Quieting) {
            effects.freeze_unsent_on(giving.moving);
        }
        if matches!(giving.stage, Stage::Quieting) && is_quiet(giving.moving, executor.head(), effects, &context.fates)
        {
            giving.given_calls.append(&mut effects.steps_on(giving.moving));
            // A late answer would write to a frozen slot.
            effects.drop_unclear_calls_on(giving.moving);
            workflows.sweep(executor, context);
            let mut left_out = effects.steps_on(self.open);
            left_out.extend(effects.frozen_and_unmade());
            giving.stage = Stage::Finishing(last_pieces(giving.moving, &left_out, workflows, executor, context));
        }
        match &mut giving.stage {
            Stage::Copying(walk) if !walk.is_over() => {
                // Small batches keep this turn, and so the shard's other work, from being held up for long.
                let limit = context.settings.chunk_bytes / 8;
                let batch = next_rows(walk, giving.moving, limit, executor, context);
                giving.send(batch, context);
            }
            Stage::Finishing(pieces) if pieces.is_empty() => {
                effects.pass_testimony_to(giving.child, context);
                self.release(giving.child, executor, context);
                effects.hand_unsent_over(executor, context);
                if !giving.given_calls.is_empty() {
                    change_share(ShareChange::Forget(giving.given_calls.into_iter().collect()), executor, context);
                }
                return workflows.take_stock_of_sleepers(executor);
            }
            Stage::Finishing(pieces) => {
                let batch = take_about(4 * context.settings.chunk_bytes, from_fn(|| pieces.pop_front()), Piece::size);
                giving.send(batch, context);
            }
            _ => {}
        }
        self.giving = Some(giving);
    }

    fn end_round(&mut self, giving: &mut Giving, effects: &Effects, executor: &mut Executor, context: &mut Context) {
        let chunk = context.settings.chunk_bytes;
        let is_much_left = executor.state_machine().rows.watched_changes() > chunk / 512
            || giving.throttle.written_in_round() > 4 * chunk;
        let may_freeze = context.now >= giving.deadline && giving.drain(effects, context);
        if (is_much_left && giving.rounds < MOST_ROUNDS) || (!may_freeze && (is_much_left || giving.holds_writers)) {
            giving.stage = Stage::Copying(executor.take_changed_keys().collect());
            giving.throttle.begin_round();
            giving.rounds += u32::from(may_freeze);
        } else if may_freeze {
            self.open = context.layout.slots(self.shard, executor.head().share.depth + 1);
            (giving.stage, giving.deadline) = (Stage::Quieting, context.now + giving.timeout);
            context.watch(&undecided_on(giving.moving, executor.head()), self.shard);
            report(giving.child, SplitStage::Frozen, context);
        }
    }

    pub(super) fn throttle_writers(&mut self, executor: &Executor, env: &Environment) {
        let Some(giving) = &mut self.giving else { return };
        giving.throttle.note_written(executor.state_machine().rows.bytes_of_watched_slots());
        // Waiting would gain the writers nothing while the child takes no rows.
        let is_taking = giving.has_begun
            && (giving.unconfirmed.is_none() || env.now - giving.sent < 4 * env.settings.resend_after());
        let is_behind = is_taking && giving.throttle.is_behind_by(4 * env.settings.chunk_bytes);
        if std::mem::replace(&mut giving.holds_writers, is_behind) && !is_behind {
            self.unblocked.append(&mut self.waiting);
        }
    }

    fn release(&mut self, child: ShardId, executor: &mut Executor, context: &mut Context) {
        // Since the last rows were read, only delegated workflows can have written any.
        let kept = executor.take_changed_keys().collect();
        executor.watch_rows(None);
        change_share(ShareChange::Release { kept }, executor, context);
        (self.released_at, self.purging) = (Some(executor.point().index), None);
        tell_of_release(child, executor, context);
        self.reopen(executor, context);
        report(child, SplitStage::Released, context);
    }

    fn stop_giving(&mut self, executor: &mut Executor, env: &Environment) {
        self.giving = None;
        executor.watch_rows(None);
        self.reopen(executor, env);
    }

    pub(super) fn tend_giving(&mut self, effects: &mut Effects, executor: &mut Executor, context: &mut Context) {
        let Some(mut giving) = self.giving.take() else { return };
        if context.now - giving.heard > LONGEST_SILENCE + context.settings.resend_after() {
            effects.thaw_unsent();
            return self.stop_giving(executor, context);
        }
        match giving.stage {
            Stage::Copying(_) if giving.drains_until.is_some_and(|end| context.now >= end) => {
                self.thaw(&mut giving, effects, executor, context);
            }
            Stage::Copying(_) => {}
            _ if context.now >= giving.deadline => self.thaw(&mut giving, effects, executor, context),
            _ => context.chase(undecided_on(giving.moving, executor.head()), self.shard),
        }
        self.giving = Some(giving);
    }

    /// Serving matters more than splitting. The attempt goes on, and what the child has been sent stays true.
    fn thaw(&mut self, giving: &mut Giving, effects: &mut Effects, executor: &Executor, context: &mut Context) {
        let unsent = if let Stage::Finishing(pieces) = &mut giving.stage { std::mem::take(pieces) } else { [].into() };
        let keys = unsent.into_iter().filter_map(|piece| if let Piece::Row(key, _) = piece { Some(key) } else { None });
        if !matches!(giving.stage, Stage::Copying(_)) {
            giving.stage = Stage::Copying(keys.collect());
        }
        let a_while_ago = context.now.saturating_sub(Giving::first_timeout(context) / 2);
        giving.slow_effects.extend(effects.awaited_since(a_while_ago, giving.moving));
        giving.rounds = 0;
        giving.back_off(context);
        effects.thaw_unsent();
        self.reopen(executor, context);
        report(giving.child, SplitStage::Thawed, context);
    }
}

/// A listing that sets a fence after the release is told of the child, and sets it there too.
fn tell_of_release(child: ShardId, executor: &mut Executor, context: &mut Context) {
    let message = match executor.head().resident.earliest_stamp {
        time if time > 0 => SplitMessage::ReleasedAfterFence(time),
        _ => SplitMessage::Released,
    };
    tell_once_saved(child, message, executor, context);
}
