//! Splitting a shard while it serves. `docs/operating/growing.md` tells the whole story.
//!
//! The child is founded empty and asks its parent for rows ([`taking`]). The parent is [`giving`]: it sends them in
//! [`batches`] ([`copying`]), holds the moving slots' work back for a moment ([`freezing`]), sends the rest of the
//! [`pieces`], and logs a release. That one item decides the split: until it is durable the child has served nothing.
//! Both sides log how far they have got, so a new leader of either goes on from there. Meanwhile the [`gate`] takes each
//! piece of work to the shard that owns it, and afterwards [`purge`] tidies up.

mod batches;
mod copying;
mod freezing;
mod gate;
mod giving;
mod pieces;
mod purge;
mod taking;
mod throttle;

use serde::{Deserialize, Serialize};

use self::giving::Giving;
use super::{effects::Effects, executor::Executor, queue::Queue, workflows::Workflows};
use crate::{
    Event, Layout, Message, Micros, Point, ShardId, Slots, SplitStage, WallTime,
    context::{Context, Environment},
    message::LeaderMessage,
    speculation::Fates,
    state_machine::{Attempt, Bookmark, Item, Piece, ShareChange, Start, StateMachine, Walk},
};

/// From the child, whose log durably holds this many of the attempt's batches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Want {
    child: ShardId,
    attempt: Attempt,
    batches: u64,
    has_rows: bool,
    bookmark: Option<Bookmark>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SplitMessage {
    Want(Want),
    /// The child is to take no more batches of earlier attempts.
    Resume(Attempt),
    /// Likewise, and it is to drop its rows.
    Begin(Attempt),
    Batch {
        attempt: Attempt,
        number: u64,
        pieces: Vec<Piece>,
    },
    /// The parent's release is durable.
    Released,
    /// As `Released`, by a parent that a listing has fenced. No action may be stamped before this.
    ReleasedAfterFence(WallTime),
}

impl SplitMessage {
    pub(crate) fn is_logged(&self) -> bool {
        !matches!(self, SplitMessage::Want(_))
    }

    pub(crate) fn fits(&self, layout: &Layout) -> bool {
        match self {
            SplitMessage::Want(want) => layout.has_shard(want.child),
            SplitMessage::Batch { pieces, .. } => pieces.iter().all(|piece| match piece {
                Piece::Delegated(_, shard) => layout.has_shard(*shard),
                Piece::Subscriber(key, _) => Start::try_id_in(key).is_some(),
                _ => true,
            }),
            SplitMessage::Resume(_)
            | SplitMessage::Begin(_)
            | SplitMessage::Released
            | SplitMessage::ReleasedAfterFence(_) => true,
        }
    }
}

pub struct Split {
    shard: ShardId,
    /// The slots whose work runs here now: those that the shard owns, less any that are frozen.
    open: Slots,
    /// Work for slots that are frozen or have not come yet, and work that is held back.
    waiting: Queue<LeaderMessage>,
    /// Work that has waited, and that the leader has yet to take back.
    unblocked: Queue<LeaderMessage>,
    giving: Option<Box<Giving>>,
    attempts: u64,
    /// When this leader began.
    began: Micros,
    /// The index of the last release, until it is durable and announced.
    released_at: Option<u64>,
    next_want: Micros,
    /// One that has overtaken the batch before it, with its number.
    early_batch: Option<(Attempt, u64, Vec<Piece>)>,
    purging: Option<Walk>,
    /// The last turn that [`Split::use_turn`] was given, and whether it found work.
    last_turn: (Micros, bool),
}

impl Split {
    pub fn new(state_machine: &StateMachine, env: &Environment) -> Split {
        // An earlier leader may have died before it told anyone.
        let released_at = (state_machine.head.share.depth > 0).then_some(state_machine.head.last.index);
        let (open, waiting) = (state_machine.slots(&env.layout), Queue::default());
        Split {
            shard: state_machine.shard,
            open,
            waiting,
            unblocked: Queue::default(),
            giving: None,
            attempts: 0,
            began: env.now,
            released_at,
            next_want: 0,
            early_batch: None,
            purging: None,
            last_turn: (0, false),
        }
    }

    /// The child asks again, so the leader may drop any of these.
    pub fn receive(
        &mut self,
        message: SplitMessage,
        effects: &mut Effects,
        workflows: &mut Workflows,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        match message {
            SplitMessage::Want(want) => self.hear_want(want, effects, executor, context),
            _ if executor.state_machine().is_serving(&context.layout) => {}
            SplitMessage::Resume(attempt) => self.begin_taking(attempt, false, executor, context),
            SplitMessage::Begin(attempt) => self.begin_taking(attempt, true, executor, context),
            SplitMessage::Batch { attempt, number, pieces } => {
                self.take_batch(attempt, number, pieces, executor, context)
            }
            SplitMessage::Released => self.begin_serving(workflows, executor, context),
            SplitMessage::ReleasedAfterFence(time) => {
                workflows.stamp_from(time, executor, context);
                self.begin_serving(workflows, executor, context);
            }
        }
    }

    /// Runs every turn, since a frozen slot's callers are waiting.
    pub fn resume(
        &mut self,
        effects: &mut Effects,
        workflows: &mut Workflows,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        if self.giving.is_some() {
            self.go_on_giving(effects, workflows, executor, context);
            self.throttle_writers(executor, context);
        }
        if self.released_at.is_some() && !self.has_unsaved_release(executor, &context.fates) {
            self.released_at = None;
            context.fates.learn_depth(self.shard, executor.head().share.depth);
        }
    }

    pub fn tick(&mut self, may_log: bool, effects: &mut Effects, executor: &mut Executor, context: &mut Context) {
        self.tend_giving(effects, executor, context);
        if may_log {
            self.forget_keys_if_deserted(executor, context);
            self.purge_some(executor, context);
            self.want_if_due(executor, context);
        }
    }

    /// Each of the three calls above may open slots, and must be followed by this.
    pub fn move_unblocked_to(&mut self, held: &mut Queue<LeaderMessage>) {
        held.append(&mut self.unblocked);
    }

    /// Whether a turn has nothing to do for it.
    #[inline]
    pub fn is_at_rest(&self) -> bool {
        !self.has_rows_to_walk() && self.released_at.is_none() && self.unblocked.is_empty()
    }

    pub fn has_rows_to_walk(&self) -> bool {
        self.giving.is_some() || self.purging.is_some()
    }

    /// Walks a few rows in each turn, so that a copy waits for no timer and holds no other work up for long.
    pub fn use_turn(&mut self, may_log: bool, executor: &mut Executor, context: &mut Context) {
        if self.last_turn.0 == context.now {
            return;
        }
        // A child takes no rows until it has purged those of an abandoned attempt.
        let must_purge = may_log && self.purging.is_some() && !executor.state_machine().is_serving(&context.layout);
        let has_purged = must_purge && self.purge_some(executor, context);
        let has_read = self.giving.as_mut().is_some_and(|giving| giving.fill_batch(executor, context));
        self.last_turn = (context.now, has_purged || has_read);
    }

    pub fn wants_turn(&self) -> bool {
        self.last_turn.1 && self.has_rows_to_walk()
    }

    pub fn has_unsaved_release(&self, executor: &Executor, fates: &Fates) -> bool {
        let is_durable = |index| fates.frontier(self.shard) >= Some(Point { index, ..executor.point() });
        self.released_at.is_some_and(|index| !is_durable(index))
    }
}

fn change_share(change: ShareChange, executor: &mut Executor, context: &mut Context) {
    executor.log(Item::Share(Box::new(change)), context);
}

fn tell_once_saved(shard: ShardId, message: SplitMessage, executor: &mut Executor, context: &mut Context) {
    let message = Message::ForLeader { shard, sender: None, message: LeaderMessage::Split(Box::new(message)) };
    executor.send_once_saved(context.leader_of(shard), message, context);
}

fn report(child: ShardId, stage: SplitStage, context: &mut Context) {
    context.report(Event::Split { child, stage });
}
