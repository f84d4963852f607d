//! The child's side of a split. It pulls, so it sets the pace, and its log alone says how far it has got.

use super::{Split, SplitMessage, Want, change_share, report, tell_once_saved};
use crate::{
    SplitStage,
    context::Context,
    shard::{executor::Executor, workflows::Workflows},
    state_machine::{Attempt, Piece, ShareChange},
};

impl Split {
    pub(super) fn want_if_due(&mut self, executor: &mut Executor, context: &mut Context) {
        if context.now >= self.next_want && !executor.state_machine().is_serving(&context.layout) {
            context.layout.parent(self.shard).into_iter().for_each(|(parent, _)| context.locate(parent));
            self.want(executor, context);
        }
    }

    fn want(&mut self, executor: &mut Executor, context: &mut Context) {
        let (share, rows) = (&executor.head().share, &executor.state_machine().rows);
        let Some((parent, _)) = context.layout.parent(self.shard) else { return };
        // Rows must come no faster than the store takes them.
        if share.has_strays || (rows.is_frozen() && rows.changes() >= context.checkpoint_rows()) {
            self.next_want = 0;
            return;
        }
        let (attempt, batches, has_rows) = (share.attempt, share.batches, share.rows > 0);
        let bookmark = executor.head().resident.split.bookmark.clone();
        let want = Want { child: self.shard, attempt, batches, has_rows, bookmark };
        self.next_want = context.now + context.settings.resend_after();
        tell_once_saved(parent, SplitMessage::Want(want), executor, context);
    }

    pub(super) fn begin_taking(
        &mut self,
        attempt: Attempt,
        starts_over: bool,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let share = &executor.head().share;
        if attempt <= share.attempt {
            return;
        } else if starts_over || share.rows == 0 {
            report(self.shard, if share.rows > 0 { SplitStage::StartedOver } else { SplitStage::Copying }, context);
        }
        change_share(
            if starts_over { ShareChange::Begin(attempt) } else { ShareChange::Resume(attempt) },
            executor,
            context,
        );
        self.want(executor, context);
    }

    pub(super) fn take_batch(
        &mut self,
        attempt: Attempt,
        number: u64,
        pieces: Vec<Piece>,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let share = &executor.head().share;
        if attempt != share.attempt || share.has_strays {
            return;
        }
        if number == share.batches + 1 {
            self.early_batch = Some((attempt, number, pieces));
        } else if number == share.batches {
            change_share(ShareChange::Import(pieces), executor, context);
            let next = self.early_batch.take().filter(|early| (early.0, early.1) == (attempt, number + 1));
            next.into_iter().for_each(|(.., pieces)| change_share(ShareChange::Import(pieces), executor, context));
            self.want(executor, context);
        }
    }

    /// The release is a fact, so work can start at once. If this entry is lost, so is that work, and the next leader
    /// asks again.
    pub(super) fn begin_serving(&mut self, workflows: &mut Workflows, executor: &mut Executor, context: &mut Context) {
        change_share(ShareChange::Serve, executor, context);
        executor.fresh_point(context);
        workflows.inherit_age(&executor.head().aging, context);
        workflows.take_stock_of_sleepers(executor);
        self.reopen(executor, context);
        report(self.shard, SplitStage::Serving, context);
    }
}
