//! All that recovery asks of a file system.

use std::io;

use bytes::Bytes;

/// What is kept beside the segments, so that cutting damage off does not hide it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mark {
    #[default]
    Sound,
    DamagedAt(u64),
    /// The mark itself is gone, and perhaps segments with it.
    Lost,
}

/// A folder of numbered segments. Removing a segment is durable at once; its bytes, only once synced.
pub trait LogFiles {
    /// In ascending order.
    fn list(&self) -> io::Result<Vec<u64>>;

    fn read(&self, segment: u64) -> io::Result<Bytes>;

    fn truncate(&self, segment: u64, length: u64) -> io::Result<()>;

    fn sync(&self, segment: u64) -> io::Result<()>;

    fn remove(&self, segment: u64) -> io::Result<()>;

    /// Keeps a copy of every segment elsewhere, and then marks the log as having gone on from this flush. Both durably.
    /// What was [noted as ended](Self::noted_as_ended) is forgotten, since those numbers will be used again.
    fn set_aside(&self, damaged_at: u64) -> io::Result<()>;

    fn mark(&self) -> io::Result<Mark>;

    /// The length that each of this life's segments had before its first flush, if that is known.
    fn prepared_length(&self, _life: u64) -> Option<u64> {
        None
    }

    /// The last flush that was noted beside the segments as having ended. Nothing in them would show that the newest are gone.
    fn noted_as_ended(&self) -> io::Result<Option<u64>>;
}
