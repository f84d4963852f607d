//! What operators can learn of runs: their histories, searches among them, and counts.
//!
//! A history is a sequence of `line`s. Most follow from the run's journal, and its home logs the rest with each action. So a
//! rollback takes a discarded action's lines with it. When a run's end settles, each replica puts all the lines into the
//! ending's row, and they then go wherever that goes.
//!
//! `reading` turns the lines into steps and events. A [`Search`] finds runs by their [`Labels`] and more, and
//! `activity` is what a leader says of its runs and calls at present.

mod activity;
mod durations;
mod line;
mod reading;

pub use activity::{Activity, EffectActivity, TroubledRun};
pub use durations::RunDurations;
pub use line::CallAttempts;
pub(crate) use line::{Line, Rollback, Summary, append_lines_of};
pub use reading::{RunEvent, RunHistory, StepOutcome, StepRecord};
pub use tidewater_sdk::{
    labels::{Labels, TEXT_BYTES},
    request::{Position, Search, Standing},
};

/// Longer than any failover, and than the wait for a silent leader's word on a call.
pub(crate) const STUCK_AFTER: crate::Micros = 10 * crate::SECOND;

/// The name and the value that a home gives a run whose at-most-once call has failed after its shard lost a leader.
pub const FAILED_CALL_LABEL: (&str, &str) = ("failover", "failed-call");
