//! Which of a run's open calls it can do without, and how a call ends that is interrupted for that reason.

use super::{Command, Execution, Failure, flow::Exchange};

/// Ends the reason of such a call, by which the run's lists know it.
const STILL_OPEN: &str = "was still open when its run gave it up, and may have acted or may yet act";

impl Execution {
    /// False for nearly every run, and cheap.
    #[inline]
    pub fn may_have_given_up_any(&self) -> bool {
        let Exchange { debts, inbox, .. } = &*self.flow.exchange();
        !debts.rare.is_unused() || inbox.if_used().is_some_and(|inbox| inbox.is_cancelled)
    }

    /// Whether the chain at this position is one step whose end nothing waits for.
    ///
    /// An undo must not overtake its step, and a permit is held until its step is over. So no step counts if it has an undo, or if
    /// its run has named an undo or asked for a permit.
    pub fn can_do_without(&self, position: u32, command: &Command) -> bool {
        if command.hops.len() != 1 || !self.may_have_given_up_any() {
            return false;
        }
        let Exchange { debts, inbox, permits, .. } = &*self.flow.exchange();
        let is_undo = || debts.under_way().any(|(undo, _)| undo == position);
        (debts.has_lost(position) || (inbox.is_cancelled && !command.is_shielded && !is_undo()))
            && debts.pending().all(|(chain, ..)| chain != position)
            && debts.rare.named.is_empty()
            && !permits.is_in_use()
    }
}

impl Failure {
    /// The outcome of an interrupted call. Only the code of a cancelled run can receive it.
    #[doc(hidden)]
    pub fn still_open(step: &str) -> Failure {
        Failure::in_doubt(format!("the call of `{step}` {STILL_OPEN}")).still_cancelled()
    }

    #[doc(hidden)]
    pub fn is_still_open(&self) -> bool {
        self.is_in_doubt() && self.reason().ends_with(STILL_OPEN)
    }
}
