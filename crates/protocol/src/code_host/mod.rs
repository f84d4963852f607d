//! The engine's one way to an application's code. Bytes go in, and bytes or a failure come out.
//!
//! Facts about a step come from the [`Catalog`](crate::Catalog), and need no host. The host of code that is linked into the
//! node is [`LinkedCode`](crate::LinkedCode). Catching panics, showing the watchdog what runs, and refusing quarantined
//! code are that host's business, since they guard the node's own process.

mod linked;

use std::sync::Arc;

use bytes::Bytes;
pub(crate) use tidewater_sdk::access::{Access, Consequence, InputFault, Refusal, Withheld};

use crate::{
    Failure, HandlerId, Layout, Outcome, OutsideCall, ShardId, Slot, StepId, application::Execution,
    context::Environment, visit::Errand,
};

pub(crate) trait CodeHost: Send + Sync {
    /// Runs a handler, or records an effect's answer.
    fn run_step(&self, call: StepCall, rows: &mut dyn Access, env: &Environment) -> Result<Outcome, Withheld>;

    /// Whether the step may be run only while its key has no unsaved rows.
    fn needs_saved_rows(&self, call: StepCall, env: &Environment) -> bool;

    /// Prepares a run of the errand's workflow, and runs none of its code yet. `None` if the host lacks that workflow.
    fn begin_run(&self, errand: Errand, id: &str, input: Bytes, layout: &Arc<Layout>) -> Option<Execution>;

    /// Whether two inputs of a workflow are the same. `None` if the host cannot tell.
    fn is_same_input(&self, workflow: Site, inputs: [&[u8]; 2], env: &Environment) -> Option<bool>;

    /// Whether the effect's outside could be given this input.
    fn check_input(&self, effect: Site, input: &[u8], env: &Environment) -> Result<(), InputFault>;

    /// The input's part of an idempotency key, once [`check_input`](Self::check_input) has not withheld it.
    fn digest_for_key(&self, effect: Site, input: &[u8]) -> u64;

    /// Why an attempt like this one should be put off, if it should. That costs its call nothing.
    fn reason_to_put_off(&self, attempt: Errand, env: &Environment) -> Option<String>;

    /// Whether this attempt may leave as an [`Output`](crate::Output). A failure counts as its unclear answer.
    fn allow_call(&self, call: &OutsideCall, env: &Environment) -> Result<(), Failure>;

    /// Whether so many of the effect's calls wait unsent that a crash would close too many.
    fn has_long_queue(&self, effect: HandlerId) -> bool;

    /// Tells the code of the call with this idempotency key to stop, if it is running here.
    fn interrupt_call(&self, key: &str);
}

/// A shard, and the handler, effect or workflow that it needs.
pub(crate) type Site = (ShardId, HandlerId);

/// What a handler is run on.
#[derive(Clone, Copy)]
pub(crate) struct StepCall<'a> {
    pub site: Site,
    /// `None` for a query.
    pub step: Option<StepId>,
    pub key: &'a str,
    pub slot: Slot,
    pub input: &'a [u8],
    /// The outside's; empty unless the step is an effect.
    pub answer: &'a [u8],
}
