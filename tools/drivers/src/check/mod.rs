//! Judges what a cluster said against the contract. Nothing here does I/O, so tests can hand it doctored records.
//!
//! A [`Ledger`] checks each answer as it comes. Once every checkout has ended, an [`Audit`] checks the services' own
//! records and the gateway's log against the ledger. [`judge`] does both for a chaos run's record, and also checks the
//! order in which things were seen.

mod audit;
mod demand;
mod findings;
mod history;
mod ledger;
mod reads;
pub mod record;
#[cfg(test)]
mod tests;

pub use audit::{Audit, Evidence};
pub use findings::{Findings, Rule, Verdict};
pub use history::{Judgement, judge};
pub use ledger::{Ending, Ledger};
pub use reads::{Buyers, Read, check_reads};
