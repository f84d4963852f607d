//! A handler's way to its rows, and the reasons why a step's code may not run or count.

use bytes::Bytes;

use crate::Failure;

/// The host will not run this code on this input.
pub struct Withheld {
    /// It completes a sentence that begins with the handler's name.
    pub why: String,
    pub consequence: Consequence,
}

/// What becomes of a step whose code is withheld.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consequence {
    /// For a few seconds.
    Waits,
    /// For longer, so its run shows as paused.
    Pauses,
    Fails,
}

/// Why a step cannot be given its input.
pub enum InputFault {
    /// This build would drop part of it, so the step waits for another.
    Loss(Refusal),
    /// The step fails.
    Defect(Failure),
    Withheld(Withheld),
}

/// Why a run of a handler counts for nothing.
#[derive(Clone)]
pub struct Refusal {
    /// It completes a sentence that begins with the handler's name.
    pub why: String,
    /// This build would drop part of a value, which passes with an upgrade. Otherwise the handler is at fault.
    pub is_loss: bool,
}

/// A handler's untyped way to its shard's rows, which tracks what its action depends on. The keys are those of
/// [`row_key`](crate::row_key).
pub trait Access {
    fn is_in_worker(&self) -> bool {
        false
    }
    /// Whether any service of the cluster has its code in workers.
    fn has_workers(&self) -> bool {
        true
    }
    fn get(&mut self, key: &[u8]) -> Option<Bytes>;
    fn set(&mut self, key: &[u8], value: Option<&[u8]>);
    /// For the [`set`](Self::set) of this row that comes next.
    fn give_lifetime(&mut self, key: &[u8], seconds: u32);
    fn take(&mut self, key: &[u8], amount: i64, limit: i64) -> bool;
    fn give_back(&mut self, key: &[u8], amount: i64);
    fn used(&mut self, key: &[u8]) -> i64;
    fn take_any(&mut self, key: &[u8], count: usize, capacity: u32) -> Option<Vec<u32>>;
    fn take_these(&mut self, key: &[u8], items: &[u32]) -> bool;
    fn put_back(&mut self, key: &[u8], items: &[u32]);
    fn taken(&mut self, key: &[u8]) -> u64;
    /// Notes that this run of the handler must count for nothing.
    fn refuse(&mut self, refusal: Refusal);
}
