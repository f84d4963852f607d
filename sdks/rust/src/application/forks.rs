//! What a fork needs of an [`Execution`]: to learn which of an ended run's steps stand, and to run under that run's name.

use super::{Execution, proxy::Seed};

impl Execution {
    /// Before the code first runs. The code then has the id and the seed of the run that was forked, and so its keys and inputs.
    pub fn take_name_of(&self, id: &str, seed: Option<Seed>) {
        _ = self.flow.shared.forked_id.set(id.into());
        let child_ids = self.flow.child_ids();
        if let Some(mut history) = self.history() {
            (history.child_ids, history.forked) = (child_ids, Some(Box::new((id.into(), seed))));
        }
    }

    /// Where the chain's own undo for this step was sent, if it was. The step is given by its chain's position and its number there.
    pub fn undone_at(&self, step: (u32, u32)) -> Option<u32> {
        self.flow.exchange().debts.undone_at(step)
    }

    /// Whether an undo that was named apart from any chain was sent before this position. Only the code knows what that undoes.
    pub fn has_sent_named_undo(&self, before: u32) -> bool {
        self.flow.exchange().debts.rare.named.iter().any(|undo| undo.sent_at.is_some_and(|sent| sent < before))
    }

    /// The positions of the undos that are under way.
    pub fn open_undos(&self) -> Vec<u32> {
        self.flow.exchange().debts.under_way().map(|(position, _)| position).collect()
    }
}
