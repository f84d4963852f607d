//! What a listed idempotency key says of the step that sent it. A key begins with that step's run and position.

use serde::{Deserialize, Serialize};

use crate::{RunId, ShardId, StepId};

/// Who made a listed call, as seen from a run that was in the backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Sender {
    #[default]
    Unknown,
    /// The run's step at this position, which it had asked for in the backup.
    EarlierStep(u32),
    /// A run with a lower id on the same home, such as a predecessor.
    OlderRun,
    /// A later step of the run, or any other run.
    Other,
}

impl Sender {
    /// `next` is the first step that the run had not asked for in the backup.
    pub fn of(key: Option<&str>, next: StepId) -> Sender {
        match key.and_then(step_in) {
            None => Sender::Unknown,
            Some(step) if step.run == next.run && step.position < next.position => Sender::EarlierStep(step.position),
            Some(step) if step.run.home == next.run.home && step.run < next.run => Sender::OlderRun,
            Some(_) => Sender::Other,
        }
    }

    pub fn is_unknown(&self) -> bool {
        *self == Sender::Unknown
    }
}

/// The inverse of `OutsideCall::idempotency_key`.
pub(super) fn step_in(key: &str) -> Option<StepId> {
    let [home, incarnation, serial, position, _digest] = key.split('-').collect::<Vec<_>>()[..] else { return None };
    let (home, incarnation) = (ShardId(home.parse().ok()?), incarnation.parse().ok()?);
    Some(StepId { run: RunId { home, incarnation, serial: serial.parse().ok()? }, position: position.parse().ok()? })
}
