//! Splitting a shard while it serves. `docs/growing.md` tells the whole story.
//!
//! The child is founded empty and asks its parent for rows ([`taking`]). The parent copies them, holds the moving
//! slots' work back for a moment, sends the rest, and logs a release ([`giving`]). That one item decides the split:
//! until it is durable the child has served nothing, and whichever side crashes, the work is only done again.
//! Meanwhile the [`gate`] takes each piece of work to the shard that owns it, and afterwards [`purge`] tidies up.

mod gate;
mod giving;
mod purge;
mod taking;

use serde::{Deserialize, Serialize};

use self::giving::Giving;
use super::{Leader, queue::Queue};
use crate::{
    Event, Layout, Message, Micros, Point, ShardId, Slots, SplitStage,
    context::Context,
    message::LeaderMessage,
    state_machine::{Attempt, Item, Piece, ShareChange, StateMachine, Walk},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SplitMessage {
    /// From the child, whose log durably holds this many of the attempt's batches.
    Want {
        child: ShardId,
        attempt: Attempt,
        batches: u64,
    },
    Begin(Attempt),
    Batch {
        attempt: Attempt,
        number: u64,
        pieces: Vec<Piece>,
    },
    /// The parent's release is durable.
    Released,
}

impl SplitMessage {
    pub(crate) fn fits(&self, layout: &Layout) -> bool {
        match self {
            SplitMessage::Want { child, .. } => layout.has_shard(*child),
            SplitMessage::Batch { pieces, .. } => pieces.iter().all(|piece| match piece {
                Piece::Delegated(_, shard) => layout.has_shard(*shard),
                _ => true,
            }),
            SplitMessage::Begin(_) | SplitMessage::Released => true,
        }
    }
}

pub struct Split {
    /// The slots whose work runs here now: those that the shard owns, less any that are frozen.
    open: Slots,
    /// Work for slots that are frozen, or that have not come yet.
    waiting: Queue<LeaderMessage>,
    giving: Option<Box<Giving>>,
    attempts: u64,
    /// The index of the last release, until it is durable and announced.
    released_at: Option<u64>,
    next_want: Micros,
    purging: Option<Walk>,
}

impl Split {
    pub fn new(state_machine: &StateMachine, context: &Context) -> Split {
        // An earlier leader may have died before it told anyone.
        let released_at = (state_machine.head.share.depth > 0).then_some(state_machine.head.last.index);
        let (open, waiting) = (state_machine.slots(context), Queue::default());
        Split { open, waiting, giving: None, attempts: 0, released_at, next_want: 0, purging: None }
    }
}

impl Leader {
    pub(super) fn receive_split(&mut self, message: SplitMessage, context: &mut Context) {
        // The child asks again, so anything may be dropped.
        if !self.takes_work(context) {
            return;
        }
        match message {
            SplitMessage::Want { child, attempt, batches } => self.hear_want(child, attempt, batches, context),
            _ if self.state_machine.is_serving(context) => {}
            SplitMessage::Begin(attempt) => self.begin_taking(attempt, context),
            SplitMessage::Batch { attempt, number, pieces } => self.take_batch(attempt, number, pieces, context),
            SplitMessage::Released => self.begin_serving(context),
        }
    }

    /// Runs every turn, since a frozen slot's callers are waiting.
    pub(super) fn resume_split(&mut self, context: &mut Context) {
        if self.split.giving.is_some() {
            self.go_on_giving(context);
        }
        if self.split.released_at.is_some() && !self.has_unsaved_release(context) {
            self.split.released_at = None;
            context.fates.learn_depth(self.shard, self.state_machine.head.share.depth);
        }
    }

    pub(super) fn tend_split(&mut self, context: &mut Context) {
        self.tend_giving(context);
        if self.takes_work(context) {
            self.purge_some(context);
            self.want_if_due(context);
        }
    }

    pub(super) fn has_unsaved_release(&self, context: &Context) -> bool {
        let is_durable = |index| context.fates.frontier(self.shard) >= Some(Point { index, ..self.point() });
        self.split.released_at.is_some_and(|index| !is_durable(index))
    }

    fn change_share(&mut self, change: ShareChange, context: &mut Context) {
        self.log(Item::Share(Box::new(change)), context);
    }

    fn tell_once_saved(&mut self, shard: ShardId, message: SplitMessage, context: &mut Context) {
        let message = Message::ForLeader { shard, sender: None, message: LeaderMessage::Split(Box::new(message)) };
        self.send_once_saved(context.leader_of(shard), message, context);
    }
}

fn report(child: ShardId, stage: SplitStage, context: &mut Context) {
    context.report(Event::Split { child, stage });
}
