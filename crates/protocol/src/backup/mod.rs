//! Backing up a cluster while it serves. `docs/operating/backup.md` tells the whole story.
//!
//! Every leader is first told to *hold*: to take nothing in from other shards. Once all do, each *captures* its state
//! machine and goes on. So whatever a capture shows of another shard was sent before any capture was made, and is in
//! that shard's capture too. Together they are what a power loss could have left, and [`restore`] treats them as such.

mod ancestry;
mod doubt;
mod install;
mod keys;
mod reckoning;
mod restore;
mod survey;
mod terms;
mod unmatched;

pub use ancestry::Ancestors;
use bytes::Bytes;
pub(crate) use doubt::Doubt;
pub use install::ShardInstall;
pub use reckoning::Met;
pub(crate) use reckoning::Reckoning;
pub(crate) use restore::first_serial;
pub use restore::{Restoration, RestoreError};
use serde::{Deserialize, Serialize};
pub use survey::Survey;
pub(crate) use terms::Listing;
pub use terms::{ListedCall, Terms};
pub use unmatched::UNMATCHED_LABEL;
pub(crate) use unmatched::unmatched_summary;

use crate::{Depth, FileName, Incarnation, Micros, Row, ShardId};

/// What a restore must know of every shard before it reads any.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capture {
    pub shard: ShardId,
    pub incarnation: Incarnation,
    pub depth: Depth,
    /// Of the layout, as the leader knew it.
    #[serde(rename = "edition")]
    pub layout_version: u32,
    /// For how long the leader kept ended workflows.
    pub retention: Micros,
    /// The names of those that this shard's service runs, such as `orders/place`.
    pub workflows: Vec<String>,
    /// Likewise of its effects.
    pub effects: Vec<String>,
}

/// A piece of one shard's capture. A leader sends the head, the unsaved rows, the files' names and the end, in that order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Part {
    Head(Bytes),
    /// Changes that had not reached the store. Later ones hide earlier ones.
    Unsaved(Vec<(Bytes, Option<Bytes>)>),
    /// Backups of formats 12 to 14 have rows in place of files.
    Stored(Vec<Row>),
    End,
    Files(Vec<FileName>),
    /// Of those files, once they have been read.
    Pieces(Vec<Bytes>),
}

/// The next pieces of one of a capture's files.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FilePart {
    pub pieces: Vec<Bytes>,
    pub is_last: bool,
}
