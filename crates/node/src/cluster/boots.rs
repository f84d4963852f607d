//! The latest known boot of each node.
//!
//! Rejoining takes a node's earlier boots to be dead. A copy of a machine has the same [claim](super::generation) as its
//! original, which may still run. So boots are numbered, their numbers travel ahead of any message, and a node that hears of
//! a later boot of itself steps down. Nothing that the earlier boot did can then depend on the later, so to every peer it
//! might as well have crashed first (Chandy and Lamport's markers).
//!
//! Clocks only save a second try: a boot that has drawn too low a number steps down, and draws a higher one.
//! `tools/models` checks these rules.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{NodeId, WallTime};

pub type Boots = BTreeMap<NodeId, BootNumber>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BootNumber {
    micros: WallTime,
    /// Two copies may follow the same boot.
    tie_break: u32,
}

impl BootNumber {
    pub(crate) fn next(self, now: WallTime) -> BootNumber {
        let tie_break = getrandom::u32().expect("the system supplies randomness");
        BootNumber { micros: now.max(self.micros.saturating_add(1)), tie_break }
    }
}
