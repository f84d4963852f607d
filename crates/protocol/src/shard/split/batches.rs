//! Sending a child its pieces in numbered batches. One waits for the parent's log while the one before waits for the child's.

use std::collections::VecDeque;

use super::{SplitMessage, tell_once_saved};
use crate::{
    MILLISECOND, Micros, ShardId,
    context::{Context, Environment, Share},
    shard::executor::Executor,
    state_machine::{Attempt, Piece},
};

/// Batches grow while each is saved within this, beyond its flushes. So a narrow link gets small ones, and none is resent.
const BATCH_TIME: Micros = 50 * MILLISECOND;

const MOST_UNDER_WAY: usize = 2;

pub struct Batches {
    pub child: ShardId,
    pub attempt: Attempt,
    /// How many the child has saved.
    pub saved: u64,
    /// The later ones, each with when it was first sent.
    under_way: VecDeque<(Vec<Piece>, Micros)>,
    /// How much to read ahead even if the shard writes nothing.
    pub wanted_bytes: usize,
    /// Of what the node's splits and rebuilds may have under way together.
    share: Share,
}

impl Batches {
    pub fn new(child: ShardId, attempt: Attempt, context: &Context) -> Batches {
        let share = context.transfers.join();
        Batches { child, attempt, saved: 0, under_way: VecDeque::new(), wanted_bytes: 1, share }
    }

    pub fn are_all_saved(&self) -> bool {
        self.under_way.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.under_way.len() < MOST_UNDER_WAY
    }

    pub fn is_overdue(&self, env: &Environment) -> bool {
        self.under_way.front().is_some_and(|(_, sent)| env.now - sent >= 4 * env.settings.resend_after())
    }

    /// The child has saved so many. Gives the next batch of which that is news.
    pub fn confirm_next(&mut self, saved: u64, env: &Environment) -> Option<Vec<Piece>> {
        let (batch, sent) = self.under_way.pop_front_if(|_| self.saved < saved)?;
        let (chunk, is_quick) = (env.settings.chunk_bytes, env.now - sent <= BATCH_TIME + 4 * env.settings.flush);
        let wanted = if is_quick { (2 * self.wanted_bytes).max(chunk / 8) } else { self.wanted_bytes / 2 };
        (self.saved, self.wanted_bytes) = (self.saved + 1, wanted.min(4 * self.share.of(chunk)).max(1));
        Some(batch)
    }

    pub fn send(&mut self, pieces: Vec<Piece>, executor: &mut Executor, context: &mut Context) {
        self.under_way.push_back((pieces, context.now));
        self.send_from(self.under_way.len() - 1, executor, context);
    }

    pub fn send_again(&self, executor: &mut Executor, context: &mut Context) {
        self.send_from(0, executor, context);
    }

    /// A leader's rows run ahead of its log. The next leader can go on only from a batch whose rows it has too.
    fn send_from(&self, first: usize, executor: &mut Executor, context: &mut Context) {
        for (number, (pieces, _)) in (self.saved..).zip(&self.under_way).skip(first) {
            let batch = SplitMessage::Batch { attempt: self.attempt, number, pieces: pieces.clone() };
            tell_once_saved(self.child, batch, executor, context);
        }
    }
}
