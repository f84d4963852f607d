//! Which release's messages and records a cluster uses.
//!
//! Two neighbouring releases can share a cluster, since the newer one uses nothing new until the layout has its version.
//! A link carries a layout ahead of any message that was made under it, so an older node never meets what it cannot read.

use std::{fmt, ops::RangeInclusive};

use serde::{Deserialize, Serialize};

use super::Layout;

/// Rises with each release that adds a message, a record or a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RuntimeVersion(pub u8);

impl RuntimeVersion {
    /// The newest that this build knows.
    pub const OWN: RuntimeVersion = RuntimeVersion(23);
    /// Whatever release `6fd6bd7e` cannot read waits until the layout has this version.
    pub const V23: RuntimeVersion = RuntimeVersion(23);
    /// That of a layout which names none.
    const FIRST: RuntimeVersion = RuntimeVersion(22);

    /// Those of the clusters in which this build can be a node.
    pub fn supported() -> RangeInclusive<RuntimeVersion> {
        RuntimeVersion(Self::OWN.0 - 1).max(Self::FIRST)..=Self::OWN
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
