//! The child's side of a split. It pulls, so it sets the pace, and its log alone says how far it has got.

use super::{SplitMessage, report};
use crate::{
    SplitStage,
    context::Context,
    shard::{Leader, retention::Retention},
    state_machine::{Attempt, Piece, ShareChange},
};

impl Leader {
    pub(super) fn want_if_due(&mut self, context: &mut Context) {
        if context.now >= self.split.next_want && !self.state_machine.is_serving(context) {
            context.layout.parent(self.shard).into_iter().for_each(|(parent, _)| context.locate(parent));
            self.want(context);
        }
    }

    fn want(&mut self, context: &mut Context) {
        let share = &self.state_machine.head.share;
        let Some((parent, _)) = context.layout.parent(self.shard).filter(|_| !share.has_strays) else { return };
        let want = SplitMessage::Want { child: self.shard, attempt: share.attempt, batches: share.batches };
        self.split.next_want = context.now + context.settings.resend_after();
        self.tell_once_saved(parent, want, context);
    }

    pub(super) fn begin_taking(&mut self, attempt: Attempt, context: &mut Context) {
        let share = &self.state_machine.head.share;
        if attempt > share.attempt {
            report(self.shard, if share.rows > 0 { SplitStage::StartedOver } else { SplitStage::Copying }, context);
            self.change_share(ShareChange::Begin(attempt), context);
            self.want(context);
        }
    }

    pub(super) fn take_batch(&mut self, attempt: Attempt, number: u64, pieces: Vec<Piece>, context: &mut Context) {
        let share = &self.state_machine.head.share;
        if (attempt, number) == (share.attempt, share.batches) && !share.has_strays {
            self.change_share(ShareChange::Import(pieces), context);
            self.want(context);
        }
    }

    /// The release is a fact, so work can start at once. If this entry is lost, so is that work, and the next leader
    /// asks again.
    pub(super) fn begin_serving(&mut self, context: &mut Context) {
        self.change_share(ShareChange::Serve, context);
        self.fresh_point(context);
        self.retention = Retention::new(&self.state_machine.head.aging, context);
        self.reopen(context);
        report(self.shard, SplitStage::Serving, context);
    }
}
