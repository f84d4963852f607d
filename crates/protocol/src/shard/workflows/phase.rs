//! The states of a live run. The journal is the run, and its execution is only a cache of what the code made of that.
//!
//! | from | on | to |
//! |---|---|---|
//! | none | a start | `Running`, or `Paused` if its code cannot begin |
//! | none, or any but `Continued` and `Evicted` | a new leader, a rollback, a reload, or an order to resume | `Unloaded` |
//! | `Unloaded` | its turn in the backlog, or a message about it | `Loading` |
//! | `Loading` | the journal's last line | `Running`, `Paused`, `Killing` or `Ended` |
//! | `Running` | a panic | `Paused` |
//! | `Running`, `Paused` | a kill | `Killing` |
//! | `Running`, `Killing` | the last answer | `Ended` |
//! | `Running` | its successor's start | `Continued` |
//! | `Running` | a long sleep | `Evicted` |
//!
//! A run leaves from `Ended`, `Continued` or `Evicted` when that has settled, and from any state if its start is discarded.

use super::{killed::Killing, worker_waits::AtWorker};
use crate::{
    Outcome,
    application::Execution,
    state_machine::{Ending, StepDigest},
};

pub enum Phase {
    /// Its journal is in the log, and nothing has been made of it. It holds the numbers of its undecided actions.
    Unloaded(Vec<u64>),
    /// Its replay is between two slices, and the run keeps that beside its progress.
    Loading,
    Running(Running),
    /// It keeps its journal and does nothing, for this reason, until it is loaded again.
    Paused(String),
    Killing(Box<Killing>),
    /// Its end is logged and has not settled.
    Ended {
        ending: Ending,
        /// What it had sent and received, most of which is kept until then.
        bytes: usize,
    },
    /// A successor has its id. It stays live until that has settled, since a new leader might load it again.
    Continued,
    /// It is in the store. It stays live until that is durable, since a new leader might go on under this id.
    Evicted,
}

/// All that only running the code can tell. It can be dropped at any time, and a replay makes it again.
pub struct Running {
    pub execution: Execution,
    /// Of the steps that the code has asked for.
    pub step_digest: StepDigest,
    /// What the code returned. The run ends once nothing that it sent is still under way.
    pub returned: Option<Outcome>,
    pub at_worker: Option<Box<AtWorker>>,
}

impl Default for Phase {
    fn default() -> Phase {
        Phase::Unloaded(vec![])
    }
}

impl Phase {
    pub fn of(execution: Execution) -> Phase {
        Phase::Running(Running { execution, step_digest: StepDigest::default(), returned: None, at_worker: None })
    }

    pub fn running(&self) -> Option<&Running> {
        if let Phase::Running(running) = self { Some(running) } else { None }
    }

    pub fn execution(&self) -> Option<&Execution> {
        self.running().map(|running| &running.execution)
    }

    pub fn killing(&self) -> Option<&Killing> {
        if let Phase::Killing(killing) = self { Some(killing) } else { None }
    }

    pub fn killing_mut(&mut self) -> Option<&mut Killing> {
        if let Phase::Killing(killing) = self { Some(killing) } else { None }
    }

    pub fn ending(&self) -> Option<&Ending> {
        if let Phase::Ended { ending, .. } = self { Some(ending) } else { None }
    }

    pub fn has_ended(&self) -> bool {
        self.ending().is_some()
    }

    /// Whether the run only holds the low watermark back, and no longer answers for its workflow's id.
    pub fn has_left(&self) -> bool {
        matches!(self, Phase::Continued | Phase::Evicted)
    }
}
