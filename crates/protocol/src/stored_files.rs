//! A shard's saved rows as files that never change, so that a backup can leave out those that it has.

use std::task::Poll;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::StoreError;

/// Files with the same name have the same pieces, whichever replica has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileName {
    pub fingerprint: u64,
    pub bytes: u64,
    /// Whether it is the last of a sorted run.
    pub ends_run: bool,
}

/// A shard's files as they were at one moment. Their pieces, in order, are what
/// [`InstallPieces`](crate::StoreChange::InstallPieces) takes.
pub trait StoredFiles {
    fn names(&self) -> Vec<FileName>;

    /// Takes a place among the names. `None` if there is no such file, or it cannot be read just now.
    fn open(&self, file: usize) -> Option<Box<dyn FilePieces>>;
}

pub trait FilePieces {
    /// `None` at the end. If the piece is not ready, an [`Input::CopyRead`](crate::Input::CopyRead) follows.
    fn next_piece(&mut self) -> Poll<Result<Option<Bytes>, StoreError>>;
}
