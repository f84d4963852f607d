//! Finding that every run which holds a workflow's permit waits for a run in that workflow's queue.
//!
//! A request names the runs that wait for its sender, and those of them that are holders are marked with it. The run whose request
//! marks the last holder sends a step that is refused while the deadlock lasts, and so shows as paused. No grant depends on this.

use super::{OpenQueue, Ticket};
use crate::{RunId, StepId, access::Refusal};

/// Ends the reason of a run that is paused in this way.
#[doc(hidden)]
pub const PERMIT_DEADLOCK: &str = "waits for a permit, and each holder waits for a run in the same queue; cancel one, and give \
                                   children a limit of their own";

/// One step reads the tickets of all of them.
const MOST_HOLDERS: u32 = 200;

impl OpenQueue<'_, '_> {
    /// For a `request` that was not granted. Says whether it has completed a deadlock.
    pub(super) fn mark_holders(&mut self, request: StepId, waiters: &[RunId]) -> bool {
        let mut has_marked = false;
        // A run asks for its workflow's permit with its first step.
        for id in waiters.iter().map(|&run| StepId { run, position: 0 }) {
            if self.ticket(id).is_some_and(|it| it.granted_at.is_some() && !self.is_blocked(&it)) {
                self.edit(Some(id), |holder| holder.awaits = Some(request));
                has_marked = true;
            }
        }
        has_marked && self.is_deadlocked()
    }

    pub(super) fn refuse_while_deadlocked(&mut self, request: StepId) {
        if self.is_waiting(request) && self.is_deadlocked() {
            self.state.refuse(Refusal { why: PERMIT_DEADLOCK.into(), is_loss: false });
        }
    }

    fn is_deadlocked(&mut self) -> bool {
        let (holders, mut next) = (self.queue.holders, self.queue.first);
        self.limit.concurrency.is_some_and(|most| (most.get()..=MOST_HOLDERS).contains(&holders))
            && (0..holders).all(|_| {
                let holder = next.and_then(|id| self.ticket(id)).expect("holders come first in the list");
                next = holder.next;
                self.is_blocked(&holder)
            })
    }

    fn is_blocked(&mut self, holder: &Ticket) -> bool {
        holder.awaits.is_some_and(|request| self.is_waiting(request))
    }

    fn is_waiting(&mut self, request: StepId) -> bool {
        self.ticket(request).is_some_and(|ticket| ticket.granted_at.is_none())
    }
}
