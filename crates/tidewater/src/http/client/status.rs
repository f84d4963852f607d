//! Where a run stands, as the generated routes report it.

use serde::Deserialize;
use serde_json::value::RawValue;
use tidewater_protocol::{frames, value};

use super::{HttpError, mismatch};
use crate::{FailureClass, Leftovers, SignalId, Value};

/// Where a run stands. All of it is durable.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Status<Output> {
    /// Whether the run has ended, and how.
    pub state: RunState<Output>,
    /// The times that an ended run's work was discarded and done again.
    pub rollbacks: u32,
    /// What an ended run has left behind.
    pub leftovers: Leftovers,
    /// That of the run's failure, if its code gave it one.
    pub class: Option<Box<FailureClass>>,
}

/// Whether a run has ended, and how.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RunState<Output> {
    /// Its start is durable, so it will end.
    Running,
    /// Its code returned this.
    Succeeded(Output),
    /// Its code returned a failure, an operator killed it, or it was cancelled with work standing.
    Failed {
        /// The failure's text, with the lists of what may still stand.
        reason: String,
        /// Some of its work may stand.
        in_doubt: bool,
    },
    /// It was cancelled, and its undos have run.
    Cancelled,
}

impl<Output> RunState<Output> {
    pub(super) fn describe(&self) -> String {
        match self {
            RunState::Running => "running".into(),
            RunState::Succeeded(_) => "succeeded".into(),
            RunState::Failed { reason, in_doubt: true } => format!("{reason} (in doubt)"),
            RunState::Failed { reason, in_doubt: false } => reason.clone(),
            RunState::Cancelled => "cancelled".into(),
        }
    }
}

/// Flat, since serde would buffer a tagged enum's output, and round its largest integers.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Report<'a> {
    status: &'a str,
    #[serde(borrow)]
    output: Option<&'a RawValue>,
    reason: String,
    in_doubt: bool,
    rollbacks: u32,
    unread_signals: Vec<SignalId>,
    leftovers: String,
    class: Option<frames::FailureClass<'a>>,
}

impl<Output: Value> Status<Output> {
    pub(super) fn parse(answer: &[u8]) -> Result<Status<Output>, HttpError> {
        let Report { status, output, reason, in_doubt, rollbacks, unread_signals, leftovers, class } =
            serde_json::from_slice(answer).map_err(mismatch)?;
        let output = output.map_or("null", RawValue::get).as_bytes();
        let state = match status {
            "running" => RunState::Running,
            "succeeded" => RunState::Succeeded(value::decode(output).map_err(mismatch)?),
            "cancelled" if !in_doubt => RunState::Cancelled,
            "failed" | "cancelled" => RunState::Failed { reason, in_doubt },
            other => return Err(mismatch(format!("`{other}` is not a run's status"))),
        };
        let class = class.map(|it| Box::new(FailureClass::new(it.names.iter().map(|it| &**it), it.data.as_str())));
        Ok(Status { state, rollbacks, leftovers: Leftovers { unread_signals, notes: leftovers }, class })
    }
}
