//! Sending a child its pieces in numbered batches, one at a time. The next is read while the child saves the last.

use super::{SplitMessage, tell_once_saved};
use crate::{
    MILLISECOND, Micros, ShardId,
    context::{Context, Environment, Share},
    shard::executor::Executor,
    state_machine::{Attempt, Piece},
};

/// Batches grow while each is saved within this, beyond its flushes. So a narrow link gets small ones, and none is resent.
const BATCH_TIME: Micros = 50 * MILLISECOND;

pub struct Batches {
    pub child: ShardId,
    pub attempt: Attempt,
    pub count: u64,
    /// The last batch, until the child has saved it.
    unconfirmed: Option<Vec<Piece>>,
    /// When that was first sent.
    sent: Micros,
    /// How much to read ahead even if the shard writes nothing.
    pub wanted_bytes: usize,
    /// Of what the node's splits and rebuilds may have under way together.
    share: Share,
}

impl Batches {
    pub fn new(child: ShardId, attempt: Attempt, context: &Context) -> Batches {
        let share = context.transfers.join();
        Batches { child, attempt, count: 0, unconfirmed: None, sent: context.now, wanted_bytes: 1, share }
    }

    pub fn are_all_saved(&self) -> bool {
        self.unconfirmed.is_none()
    }

    pub fn is_overdue(&self, env: &Environment) -> bool {
        self.unconfirmed.is_some() && env.now - self.sent >= 4 * env.settings.resend_after()
    }

    /// The child has saved every batch so far. Gives the last, if that is news.
    pub fn confirm(&mut self, env: &Environment) -> Option<Vec<Piece>> {
        let batch = self.unconfirmed.take()?;
        let (chunk, is_quick) = (env.settings.chunk_bytes, env.now - self.sent <= BATCH_TIME + 4 * env.settings.flush);
        let wanted = if is_quick { (2 * self.wanted_bytes).max(chunk / 8) } else { self.wanted_bytes / 2 };
        self.wanted_bytes = wanted.min(4 * self.share.of(chunk)).max(1);
        Some(batch)
    }

    pub fn send(&mut self, pieces: Vec<Piece>, executor: &mut Executor, context: &mut Context) {
        (self.unconfirmed, self.count, self.sent) = (Some(pieces), self.count + 1, context.now);
        self.send_again(executor, context);
    }

    /// A leader's rows run ahead of its log. The next leader can go on only from a batch whose rows it has too.
    pub fn send_again(&self, executor: &mut Executor, context: &mut Context) {
        if let Some(pieces) = self.unconfirmed.clone() {
            let batch = SplitMessage::Batch { attempt: self.attempt, number: self.count - 1, pieces };
            tell_once_saved(self.child, batch, executor, context);
        }
    }
}
