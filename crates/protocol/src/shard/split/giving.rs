//! The parent's side of a split. Nothing but the release is logged, so a new leader simply makes a new attempt.

use std::{collections::VecDeque, iter::from_fn};

use super::{SplitMessage, report};
use crate::{
    MILLISECOND, Micros, SECOND, ShardId, Slots, SplitStage,
    context::Context,
    message::LeaderMessage,
    shard::{Leader, batch::take_about},
    speculation::{Fate, Tag},
    state_machine::{Attempt, Piece, ShareChange, Start, Walk, is_in},
};

/// The slots freeze once a round of copying leaves few changed rows behind, or else after this many rounds.
const MOST_ROUNDS: u32 = 8;

/// An attempt is dropped when its child has been silent this long, so that changed keys do not pile up.
const LONGEST_SILENCE: Micros = 10 * SECOND;

pub struct Giving {
    child: ShardId,
    attempt: Attempt,
    moving: Slots,
    stage: Stage,
    batches: u64,
    /// The last batch, until the child has saved it.
    unconfirmed: Option<Vec<Piece>>,
    /// The child has begun this attempt.
    has_begun: bool,
    heard: Micros,
    rounds: u32,
    /// How long the next freeze may last.
    timeout: Micros,
    /// While frozen, when to give up. Otherwise, the soonest to freeze again.
    deadline: Micros,
}

enum Stage {
    Copying(Walk),
    /// Frozen, and waiting for the moving slots' actions to be decided and their outside calls to be answered.
    Quieting,
    /// Frozen and quiet, with this left to send.
    Finishing(VecDeque<Piece>),
}

impl Giving {
    fn first_timeout(context: &Context) -> Micros {
        250 * MILLISECOND + 8 * context.settings.flush
    }

    /// A slow outside can outlast any one freeze, so each that fails is followed by a longer one. Past a few seconds
    /// that takes a call which did end after so long: no freeze outlasts an outside that is down, and it stops the
    /// keys.
    fn grow_timeout(&mut self, longest_call: Micros, context: &Context) {
        self.timeout = (2 * self.timeout).min((16 * Self::first_timeout(context)).max(2 * longest_call));
    }

    fn tell(&self, message: SplitMessage, context: &mut Context) {
        context.send_to_leader(self.child, LeaderMessage::Split(Box::new(message)));
    }

    fn send(&mut self, pieces: Vec<Piece>, context: &mut Context) {
        (self.unconfirmed, self.batches) = (Some(pieces), self.batches + 1);
        self.send_again(context);
    }

    fn send_again(&self, context: &mut Context) {
        if let Some(pieces) = self.unconfirmed.clone() {
            self.tell(SplitMessage::Batch { attempt: self.attempt, number: self.batches - 1, pieces }, context);
        }
    }
}

impl Leader {
    pub(super) fn hear_want(&mut self, child: ShardId, attempt: Attempt, batches: u64, context: &mut Context) {
        let depth = self.state_machine.head.share.depth;
        match context.layout.parent(child).filter(|(parent, _)| *parent == self.shard) {
            Some((_, turn)) if turn < depth => return self.tell_once_saved(child, SplitMessage::Released, context),
            Some((_, turn)) if turn == depth => {}
            _ => return,
        }
        let mut giving = self.split.giving.take().unwrap_or_else(|| self.begin_giving(child, context));
        giving.heard = context.now;
        if attempt != giving.attempt {
            giving.tell(SplitMessage::Begin(giving.attempt), context);
        } else if batches == giving.batches {
            (giving.has_begun, giving.unconfirmed) = (true, None);
        } else if batches + 1 == giving.batches {
            giving.send_again(context);
        }
        self.split.giving = Some(giving);
    }

    fn begin_giving(&mut self, child: ShardId, context: &Context) -> Box<Giving> {
        let moving = context.layout.slots(child, self.state_machine.head.share.depth + 1);
        self.split.attempts += 1;
        self.calls.longest = 0;
        self.state_machine.rows.watch(Some(moving));
        Box::new(Giving {
            child,
            attempt: (self.incarnation, self.split.attempts),
            moving,
            stage: Stage::Copying(self.state_machine.rows.walk()),
            batches: 0,
            unconfirmed: None,
            has_begun: false,
            heard: context.now,
            rounds: 0,
            timeout: Giving::first_timeout(context),
            deadline: 0,
        })
    }

    pub(super) fn go_on_giving(&mut self, context: &mut Context) {
        let is_ready = |giving: &mut Box<Giving>| giving.has_begun && giving.unconfirmed.is_none() && !self.is_draining;
        let Some(mut giving) = self.split.giving.take_if(is_ready) else { return };
        if matches!(&giving.stage, Stage::Copying(walk) if walk.is_over()) {
            self.end_round(&mut giving, context);
        }
        if matches!(giving.stage, Stage::Quieting) && self.is_quiet(giving.moving, context) {
            self.sweep(context);
            giving.stage = Stage::Finishing(self.last_pieces(giving.moving, context));
        }
        match &mut giving.stage {
            Stage::Copying(walk) if !walk.is_over() => {
                // Small batches keep this turn, and so the shard's other work, from being held up for long.
                let rows = self.next_rows(walk, giving.moving, context.settings.chunk_bytes / 8, context);
                giving.send(rows, context);
            }
            Stage::Finishing(pieces) if pieces.is_empty() => return self.release(giving.child, context),
            Stage::Finishing(pieces) => {
                let batch = take_about(4 * context.settings.chunk_bytes, from_fn(|| pieces.pop_front()), Piece::size);
                giving.send(batch, context);
            }
            _ => {}
        }
        self.split.giving = Some(giving);
    }

    fn next_rows(&self, walk: &mut Walk, moving: Slots, limit: usize, context: &mut Context) -> Vec<Piece> {
        let rows = walk.next(&self.state_machine.rows, limit, context).into_iter();
        let moving = rows.filter(|(_, value)| value.as_ref().is_none_or(|value| is_in(moving, value)));
        moving.map(|(key, value)| Piece::Row(key, value)).collect()
    }

    fn end_round(&mut self, giving: &mut Giving, context: &mut Context) {
        let few = context.settings.chunk_bytes / 512;
        if self.state_machine.rows.watched_changes() > few && giving.rounds < MOST_ROUNDS {
            giving.stage = Stage::Copying(self.state_machine.rows.take_watched_changes().collect());
            giving.rounds += u32::from(context.now >= giving.deadline);
        } else if context.now >= giving.deadline {
            self.split.open = context.layout.slots(self.shard, self.state_machine.head.share.depth + 1);
            (giving.stage, giving.deadline) = (Stage::Quieting, context.now + giving.timeout);
            context.watch(&self.undecided_on(giving.moving), self.shard);
            report(giving.child, SplitStage::Frozen, context);
        }
    }

    fn steps_on(&self, slots: Slots) -> impl Iterator<Item = Tag> {
        let actions = self.state_machine.head.undecided.values();
        actions.filter(move |it| slots.contains(it.record().slot)).map(|it| it.full_tag())
    }

    fn undecided_on(&self, slots: Slots) -> Tag {
        let mut all = Tag::default();
        self.steps_on(slots).for_each(|tag| all.merge(&tag));
        all
    }

    fn is_quiet(&self, slots: Slots, context: &Context) -> bool {
        !self.calls.any_on(slots) && self.steps_on(slots).all(|tag| context.fates.of(&tag) != Fate::Undecided)
    }

    /// Dedup records do not know their slots, so all are sent. The child never meets the others' steps, and forgets
    /// them.
    fn last_pieces(&mut self, moving: Slots, context: &mut Context) -> VecDeque<Piece> {
        let mut changed: Walk = self.state_machine.rows.take_watched_changes().collect();
        let mut pieces = VecDeque::from(self.next_rows(&mut changed, moving, usize::MAX, context));
        let head = &self.state_machine.head;
        pieces.push_back(Piece::Age(self.retention.age(context)));
        pieces.extend(head.watermarks.values().cloned().map(Piece::LowWatermark));
        pieces.extend(head.dedup_records.iter().map(|(&step, dedup)| Piece::DedupRecord(step, dedup.clone())));
        pieces.extend(head.discarded.iter().map(|(&run, &attempts)| Piece::Discarded(run, attempts)));

        // A run's identity names its home, so it stays, however long it lasts. One whose end has settled is a row
        // already.
        let is_unsettled = |action: u64| head.undecided.contains(action);
        let running = self
            .runs
            .live
            .values()
            .filter(|run| run.progress.ending.is_none() || run.progress.newest.is_some_and(is_unsettled));
        let running = running.map(|run| (&run.start.key, self.shard));
        let delegated = running.chain(head.share.delegated.iter().map(|(key, &shard)| (key, shard)));
        let moves = |key: &[u8]| moving.contains(context.layout.slot_of(self.shard, Start::id_in(key)));
        pieces.extend(delegated.filter(|(key, _)| moves(key)).map(|(key, shard)| Piece::Delegated(key.clone(), shard)));
        pieces
    }

    fn release(&mut self, child: ShardId, context: &mut Context) {
        // Since the last rows were read, only delegated workflows can have written any.
        let kept = self.state_machine.rows.take_watched_changes().collect();
        self.state_machine.rows.watch(None);
        self.change_share(ShareChange::Release { kept }, context);
        (self.split.released_at, self.split.purging) = (Some(self.point().index), None);
        self.tell_once_saved(child, SplitMessage::Released, context);
        self.reopen(context);
        report(child, SplitStage::Released, context);
    }

    pub(super) fn tend_giving(&mut self, context: &mut Context) {
        let Some(mut giving) = self.split.giving.take() else { return };
        if context.now - giving.heard > LONGEST_SILENCE + context.settings.resend_after() {
            self.state_machine.rows.watch(None);
            return self.reopen(context);
        }
        match giving.stage {
            Stage::Copying(_) => {}
            _ if context.now >= giving.deadline => self.thaw(&mut giving, context),
            _ => context.chase(self.undecided_on(giving.moving), self.shard),
        }
        self.split.giving = Some(giving);
    }

    /// Serving matters more than splitting. The attempt goes on, and what the child has been sent stays true.
    fn thaw(&mut self, giving: &mut Giving, context: &mut Context) {
        let unsent = if let Stage::Finishing(pieces) = &mut giving.stage { std::mem::take(pieces) } else { [].into() };
        let keys = unsent.into_iter().filter_map(|piece| if let Piece::Row(key, _) = piece { Some(key) } else { None });
        (giving.stage, giving.rounds) = (Stage::Copying(keys.collect()), 0);
        giving.grow_timeout(self.calls.longest, context);
        giving.deadline = context.now + giving.timeout;
        self.reopen(context);
        report(giving.child, SplitStage::Thawed, context);
    }
}
