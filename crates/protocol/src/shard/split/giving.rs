//! The parent's side of a split. Each leader makes an attempt of its own, which goes on from the child's bookmark.

use std::{
    collections::{BTreeSet, VecDeque},
    iter::from_fn,
};

use super::{
    Split, SplitMessage, Want,
    batches::Batches,
    change_share,
    copying::Copying,
    freezing::Freezes,
    pieces::{is_quiet, last_pieces, undecided_on},
    report, tell_once_saved,
    throttle::Throttle,
};
use crate::{
    HandlerId, Micros, SECOND, ShardId, Slot, Slots, SplitStage, StepId,
    context::{Context, Environment},
    log::EntryId,
    message::LeaderMessage,
    shard::{batch::take_about, effects::Effects, executor::Executor, workflows::Workflows},
    state_machine::{Piece, ShareChange},
};

/// After the pass, the slots freeze once a round leaves few changed rows behind, or else after this many rounds.
const MOST_ROUNDS: u32 = 8;

/// An attempt is dropped when its child has been silent this long.
const LONGEST_SILENCE: Micros = 10 * SECOND;

/// A shard that writes much is read faster, so that its writers need not be held back.
const MOST_READS_IN_A_TURN: usize = 8;

pub struct Giving {
    moving: Slots,
    stage: Stage,
    batches: Batches,
    /// `None` until the child has begun this attempt.
    copying: Option<Copying>,
    /// The child must drop its rows.
    starts_over: bool,
    /// Pieces for the next batch, and their size.
    read_ahead: (Vec<Piece>, usize),
    heard: Micros,
    rounds: u32,
    throttle: Throttle,
    holds_writers: bool,
    freezes: Freezes,
    /// The steps whose open calls have been left to the child.
    given_calls: BTreeSet<StepId>,
}

enum Stage {
    Copying,
    /// Frozen, and waiting for the moving slots' actions to be decided and their outside calls to be answered, if only unclearly.
    Quieting,
    /// Frozen and quiet, with this left to send.
    Finishing(VecDeque<Piece>),
}

impl Giving {
    pub(super) fn holds_back(&self, slot: Slot, handler: HandlerId) -> bool {
        (self.holds_writers || self.freezes.holds_back(handler)) && self.moving.contains(slot)
    }

    /// Reads one turn's worth of the next batch, unless that is full. Says whether it did.
    pub(super) fn fill_batch(&mut self, executor: &Executor, context: &mut Context) -> bool {
        let (owed, wanted) = (self.owed_bytes(context), self.wanted_bytes(context));
        let (Stage::Copying, Some(copying)) = (&self.stage, &mut self.copying) else { return false };
        let ((pieces, size), mut has_read) = (&mut self.read_ahead, false);
        for _ in 0..MOST_READS_IN_A_TURN {
            let (had, wanted) = (pieces.len(), if has_read { owed } else { wanted });
            if *size >= wanted || !copying.read(pieces, executor, context) {
                break;
            }
            (*size, has_read) = (*size + pieces[had..].iter().map(Piece::size).sum::<usize>(), true);
        }
        has_read
    }

    fn invite(&self, context: &mut Context) {
        let Batches { child, attempt, .. } = self.batches;
        let message = if self.starts_over { SplitMessage::Begin(attempt) } else { SplitMessage::Resume(attempt) };
        context.send_to_leader(child, LeaderMessage::Split(Box::new(message)));
    }

    fn wanted_bytes(&self, env: &Environment) -> usize {
        self.owed_bytes(env).max(self.batches.wanted_bytes)
    }

    fn owed_bytes(&self, env: &Environment) -> usize {
        self.throttle.debt().min(4 * env.settings.chunk_bytes)
    }

    fn confirm(&mut self, saved: u64, env: &Environment) {
        while let Some(mut batch) = self.batches.confirm_next(saved, env) {
            if let (Some(Piece::Bookmark(bookmark)), Some(copying)) = (batch.pop(), &mut self.copying) {
                copying.saved_round = bookmark.round;
            }
        }
    }

    fn send(&mut self, mut pieces: Vec<Piece>, executor: &mut Executor, context: &mut Context) {
        // The pass meets the new rows too, so it must outrun the writers by itself.
        let is_pass_over = self.copying.as_ref().is_some_and(Copying::is_pass_over);
        let counted = pieces.iter().filter(|piece| is_pass_over || matches!(piece, Piece::Rows(_)));
        self.throttle.note_sent(counted.map(Piece::size).sum());
        let read_at = EntryId { term: executor.incarnation(), index: executor.point().index };
        pieces.extend(self.copying.as_ref().map(|copying| Piece::Bookmark(copying.bookmark(read_at))));
        self.batches.send(pieces, executor, context);
    }
}

impl Split {
    pub(super) fn hear_want(
        &mut self,
        want: Want,
        effects: &mut Effects,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let (child, depth) = (want.child, executor.head().share.depth);
        match context.layout.parent(child).filter(|(parent, _)| *parent == self.shard) {
            Some((_, turn)) if turn < depth => return tell_of_release(child, executor, context),
            Some((_, turn)) if turn == depth && executor.state_machine().is_serving(&context.layout) => {}
            _ => return,
        }
        let mut giving = self.giving.take().unwrap_or_else(|| self.begin_giving(child, effects, executor, context));
        let heard = std::mem::replace(&mut giving.heard, context.now);
        if want.attempt != giving.batches.attempt {
            giving.invite(context);
        } else if giving.copying.is_none() {
            self.begin_copying(&mut giving, want, executor, context);
        } else if want.batches > giving.batches.saved {
            giving.confirm(want.batches, context);
        } else if want.batches == giving.batches.saved {
            giving.batches.send_again(executor, context);
        } else {
            // It is late, or an override has set the child back. Then only another attempt will do.
            giving.heard = heard;
        }
        self.giving = Some(giving);
    }

    fn begin_giving(
        &mut self,
        child: ShardId,
        effects: &mut Effects,
        executor: &Executor,
        context: &Context,
    ) -> Box<Giving> {
        self.attempts += 1;
        effects.forget_longest_call();
        Box::new(Giving {
            moving: executor.state_machine().moving_slots(&context.layout),
            stage: Stage::Copying,
            batches: Batches::new(child, (executor.incarnation(), self.attempts), context),
            copying: None,
            starts_over: false,
            read_ahead: (vec![], 0),
            heard: context.now,
            rounds: 0,
            throttle: Throttle::new(executor.state_machine().rows.watched_bytes()),
            holds_writers: false,
            freezes: Freezes::new(context),
            given_calls: BTreeSet::new(),
        })
    }

    /// The child has begun the attempt, and so takes no more batches of earlier ones. Its bookmark is therefore final.
    fn begin_copying(&mut self, giving: &mut Giving, want: Want, executor: &mut Executor, context: &mut Context) {
        let bookmark = want.bookmark.filter(|bookmark| executor.head().can_go_on_from(bookmark));
        if want.has_rows && bookmark.is_none() {
            self.attempts += 1;
            (giving.batches.attempt.1, giving.starts_over) = (self.attempts, true);
            return giving.invite(context);
        }
        if bookmark.is_some() {
            report(want.child, SplitStage::Resumed, context);
        }
        giving.copying = Some(Copying::begin(bookmark, executor, context));
    }

    pub(super) fn go_on_giving(
        &mut self,
        effects: &mut Effects,
        workflows: &mut Workflows,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let Some(mut giving) = self.giving.take_if(|giving| giving.batches.has_room()) else { return };
        let was_idle = giving.batches.are_all_saved();
        if matches!(giving.stage, Stage::Copying) {
            self.copy(&mut giving, effects, executor, context);
        }
        if matches!(giving.stage, Stage::Quieting) {
            effects.freeze_unsent_on(giving.moving);
            if is_quiet(giving.moving, executor.head(), effects, &context.fates) {
                self.begin_finishing(&mut giving, effects, workflows, executor, context);
            }
        }
        match &mut giving.stage {
            Stage::Finishing(pieces) if pieces.is_empty() && !was_idle => {}
            Stage::Finishing(pieces) if pieces.is_empty() => {
                effects.pass_testimony_to(giving.batches.child, context);
                self.release(giving.batches.child, executor, context);
                effects.hand_unsent_over(executor, context);
                if !giving.given_calls.is_empty() {
                    change_share(ShareChange::Forget(giving.given_calls.into_iter().collect()), executor, context);
                }
                return workflows.take_stock_of_sleepers(executor);
            }
            Stage::Finishing(pieces) => {
                let batch = take_about(4 * context.settings.chunk_bytes, from_fn(|| pieces.pop_front()), Piece::size);
                giving.send(batch, executor, context);
            }
            _ => {}
        }
        self.giving = Some(giving);
    }

    /// Pieces go in the order in which they were read, so the child gets each row's versions in order.
    fn copy(&mut self, giving: &mut Giving, effects: &Effects, executor: &mut Executor, context: &mut Context) {
        if giving.copying.as_ref().is_some_and(Copying::is_round_saved)
            && self.end_round(giving, effects, executor, context)
        {
            self.last_turn.1 = true;
        }
        let has_news =
            !giving.read_ahead.0.is_empty() || giving.copying.as_ref().is_some_and(Copying::has_read_a_round);
        let is_last_for_now = has_news && giving.batches.are_all_saved() && !self.last_turn.1;
        if is_last_for_now || giving.read_ahead.1 >= giving.wanted_bytes(context) {
            let (batch, _) = std::mem::take(&mut giving.read_ahead);
            giving.send(batch, executor, context);
            // There is room to read ahead again.
            self.last_turn.1 = true;
        }
    }

    /// Says whether it has begun another.
    fn end_round(
        &mut self,
        giving: &mut Giving,
        effects: &Effects,
        executor: &mut Executor,
        context: &mut Context,
    ) -> bool {
        let Some(copying) = &mut giving.copying else { return false };
        let changed = executor.head().resident.split.changes.as_ref().map_or(0, |changes| changes.in_round.len());
        let is_much_left = changed > context.settings.chunk_bytes / 512
            || giving.throttle.written_in_round() > 4 * context.settings.chunk_bytes;
        let is_pass_sent = copying.is_pass_over() && giving.read_ahead.0.is_empty() && giving.batches.are_all_saved();
        let may_freeze = is_pass_sent && giving.freezes.may_begin(giving.moving, effects, context);
        if may_freeze && (!is_much_left || giving.rounds >= MOST_ROUNDS) {
            self.open = context.layout.slots(self.shard, executor.head().share.depth + 1);
            giving.stage = Stage::Quieting;
            giving.freezes.begin(context.now);
            context.watch(&undecided_on(giving.moving, executor.head(), &context.fates), self.shard);
            report(giving.batches.child, SplitStage::Frozen, context);
        } else if is_much_left || (giving.holds_writers && is_pass_sent) {
            copying.begin_round(executor, context);
            giving.throttle.begin_round(is_pass_sent);
            giving.rounds += u32::from(may_freeze);
            return true;
        }
        false
    }

    fn begin_finishing(
        &mut self,
        giving: &mut Giving,
        effects: &mut Effects,
        workflows: &mut Workflows,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let Some(copying) = &mut giving.copying else { return };
        giving.given_calls.append(&mut effects.steps_on(giving.moving));
        // A late answer would write to a frozen slot.
        effects.drop_unclear_calls_on(giving.moving);
        workflows.sweep(executor, context);
        let mut left_out = effects.steps_on(self.open);
        left_out.extend(effects.frozen_and_unmade());
        copying.begin_round(executor, context);
        let mut pieces = VecDeque::from(copying.changed_rows(usize::MAX, executor, context));
        pieces.extend(last_pieces(giving.moving, &left_out, workflows, executor, context));
        giving.stage = Stage::Finishing(pieces);
    }

    pub(super) fn throttle_writers(&mut self, executor: &Executor, env: &Environment) {
        let Some(giving) = &mut self.giving else { return };
        giving.throttle.note_written(executor.state_machine().rows.watched_bytes());
        // Waiting would gain the writers nothing while the child takes no rows.
        let is_taking = giving.copying.is_some() && !giving.batches.is_overdue(env);
        let is_behind = is_taking && giving.throttle.is_behind_by(4 * env.settings.chunk_bytes);
        if std::mem::replace(&mut giving.holds_writers, is_behind) && !is_behind {
            self.unblocked.append(&mut self.waiting);
        }
    }

    fn release(&mut self, child: ShardId, executor: &mut Executor, context: &mut Context) {
        change_share(ShareChange::Release { kept: vec![] }, executor, context);
        (self.released_at, self.purging) = (Some(executor.point().index), None);
        tell_of_release(child, executor, context);
        self.reopen(executor, context);
        report(child, SplitStage::Released, context);
    }

    pub(super) fn tend_giving(&mut self, effects: &mut Effects, executor: &mut Executor, context: &mut Context) {
        let Some(mut giving) = self.giving.take() else { return };
        if context.now - giving.heard > LONGEST_SILENCE + context.settings.resend_after() {
            effects.thaw_unsent();
            return self.reopen(executor, context);
        }
        let is_frozen = !matches!(giving.stage, Stage::Copying);
        if giving.freezes.is_overdue(is_frozen, context.now) {
            self.thaw(&mut giving, effects, executor, context);
        } else if is_frozen {
            context.chase(undecided_on(giving.moving, executor.head(), &context.fates), self.shard);
        }
        self.giving = Some(giving);
    }

    /// Every checkpoint has the changed keys. So if many pile up while the child is away, it will have to start over.
    pub(super) fn forget_keys_if_deserted(&mut self, executor: &mut Executor, context: &mut Context) {
        let Some(changes) = &executor.head().resident.split.changes else { return };
        if self.giving.is_none()
            && context.now - self.began > LONGEST_SILENCE
            && changes.before_round.len() + changes.in_round.len() > context.settings.chunk_bytes / 8
        {
            change_share(ShareChange::StopRounds, executor, context);
        }
    }

    /// The attempt goes on, and what the child has been sent stays true.
    fn thaw(&mut self, giving: &mut Giving, effects: &mut Effects, executor: &Executor, context: &mut Context) {
        if let Stage::Finishing(_) = std::mem::replace(&mut giving.stage, Stage::Copying) {
            giving.copying.iter_mut().for_each(|copying| copying.repeat_round(executor));
        }
        giving.rounds = 0;
        giving.freezes.back_off(giving.moving, effects, context);
        effects.thaw_unsent();
        self.reopen(executor, context);
        report(giving.batches.child, SplitStage::Thawed, context);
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
