//! All that the log asks of a file system.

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

/// A folder of numbered segments. Creating and removing a segment are durable at once; its bytes, only once synced.
pub trait LogFiles {
    /// In ascending order.
    fn list(&self) -> io::Result<Vec<u64>>;

    fn read(&self, segment: u64) -> io::Result<Bytes>;

    /// Writes the parts back to back. A segment beyond the last is created, with any content at all, and so are those
    /// before it: otherwise a log whose first segment never landed would look like a trimmed one.
    fn write(&self, segment: u64, offset: u64, parts: [&[u8]; 2]) -> io::Result<()>;

    fn truncate(&self, segment: u64, length: u64) -> io::Result<()>;

    fn sync(&self, segment: u64) -> io::Result<()>;

    fn remove(&self, segment: u64) -> io::Result<()>;

    /// Keeps a copy of every segment elsewhere, and then marks the log as having gone on from this flush. Both durably.
    /// What was [noted as ended](Self::note_ended) is forgotten, since those numbers will be used again.
    fn set_aside(&self, damaged_at: u64) -> io::Result<()>;

    fn mark(&self) -> io::Result<Mark>;

    /// Notes beside the segments that this flush has ended. Nothing in them would show that the newest are gone.
    fn note_ended(&self, flush: u64) -> io::Result<()>;

    /// The last flush that was so noted.
    fn noted_as_ended(&self) -> io::Result<Option<u64>>;
}
