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
}

/// One step.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Task {
    /// An index into [`SERVICES`](super::SERVICES).
    pub service: usize,
    /// Picks the shard.
    pub route: u8,
    /// Whether its keys are its route's alone. Otherwise it shares them with the shard's other routes.
    pub has_own_keys: bool,
    pub calls_outside: bool,
    pub operations: Vec<Operation>,
    pub ending: Ending,
    /// A chain has at most one task with an undo in each service.
    pub undo: Option<Vec<Operation>>,
}

pub type Key = u8;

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
