//! The little language that generated workflows and handlers are written in.

use serde::{Deserialize, Serialize};

pub type Script = Vec<Stage>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    /// A failure ends the workflow, and so runs its undos.
    Chain(Vec<Task>),
    /// A failure is ignored.
    Attempt(Vec<Task>),
    /// Runs the chains side by side, and waits for them all.
    Join(Vec<Vec<Task>>),
    /// Takes one way or the other, by what the steps so far have found.
    Branch(Script, Script),
    Compensate,
    /// For so many milliseconds, in which the run may be evicted.
    Sleep(u64),
}

/// One step.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Task {
    /// An index into [`SERVICES`](super::SERVICES).
    pub service: usize,
    /// The step's key, which picks its shard and its rows.
    pub route: u8,
    pub calls_outside: bool,
    pub operations: Vec<Operation>,
    pub ending: Ending,
    /// A chain has at most one task with an undo in each service.
    pub undo: Option<Vec<Operation>>,
}

/// Names one of the rows that are nested under a task's route. All routes use the same few names.
pub type Key = u8;

/// Stands for the row that is named by the route itself.
pub const OWN_ROW: Key = Key::MAX;

/// Stands for the row that is named by the next route, which the runtime must refuse.
pub const NEIGHBOURS_ROW: Key = Key::MAX - 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    Get(Key),
    Put(Key),
    Delete(Key),
    Take { key: Key, amount: u64, limit: u64 },
    GiveBack { key: Key, amount: u64 },
    Used(Key),
    TakeAny { key: Key, count: usize, capacity: u32 },
    TakeThese { key: Key, items: Vec<u32> },
    PutBack { key: Key, items: Vec<u32> },
    Taken(Key),
}

impl Operation {
    pub fn key(&self) -> Key {
        use Operation::*;
        let (Get(key)
        | Put(key)
        | Delete(key)
        | Used(key)
        | Taken(key)
        | Take { key, .. }
        | GiveBack { key, .. }
        | TakeAny { key, .. }
        | TakeThese { key, .. }
        | PutBack { key, .. }) = self;
        *key
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    #[default]
    Succeed,
    FailIfRefused,
    Fail,
    FailKeepingWrites,
    Panic,
}

/// What goes into each step, and comes out of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Baton {
    /// The workflow, and which of its chains this is.
    pub chain: String,
    /// A hash of all that the steps so far have found, and of their stamps.
    pub digest: u64,
    /// What is left of the chain.
    pub tasks: Vec<Task>,
}
