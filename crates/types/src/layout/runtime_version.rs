//! Which release's messages and records a cluster uses.
//!
//! Two neighbouring releases can share a cluster, since the newer one uses nothing new until the layout has its version.
//! A link carries a layout ahead of any message that was made under it, so an older node never meets what it cannot read.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::Layout;

/// Rises with each release that adds a message, a record or a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RuntimeVersion(pub u8);

impl RuntimeVersion {
    /// The newest that this build knows.
    pub const OWN: RuntimeVersion = RuntimeVersion(24);
    /// No earlier build can share a cluster with this one. A cluster of an earlier version is upgraded with one stop.
    const OLDEST_PEER: RuntimeVersion = RuntimeVersion(24);
    /// That of a layout which names none.
    const FIRST: RuntimeVersion = RuntimeVersion(22);

    /// The version whose messages and records this build uses in a cluster whose layout has `self`.
    pub fn in_force(self) -> RuntimeVersion {
        self.max(Self::OLDEST_PEER)
    }
}

impl Default for RuntimeVersion {
    fn default() -> RuntimeVersion {
        RuntimeVersion::FIRST
    }
}

impl fmt::Display for RuntimeVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Layout {
    /// The next version, after which no older build can be a node.
    pub fn upgraded_to(&self, runtime_version: RuntimeVersion) -> Layout {
        Layout { runtime_version, ..self.next_version() }
    }
}
