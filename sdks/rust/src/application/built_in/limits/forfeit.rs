//! The workflow that gives back a killed run's permits. That run's home starts it once, and probes find whatever it misses.

use super::queue::Operation;
use crate::{Failure, Flow, StepId, Workflow, application::BUILT_IN_SERVICE};

/// Its input has each ticket, with the key of its queue.
#[doc(hidden)]
pub const FORFEIT: Workflow<Vec<(StepId, String)>, ()> = Workflow::new(BUILT_IN_SERVICE, "forfeit-permits");

pub(super) async fn forfeit(flow: Flow, tickets: Vec<(StepId, String)>) -> Result<(), Failure> {
    for (ticket, key) in tickets {
        flow.tell_queue(&key, &Operation::Forfeit(ticket));
    }
    Ok(())
}
