//! Log files in memory, which can lose power, for tests and simulation.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    io,
};

use bytes::Bytes;

use super::{LogFiles, LogWrite, Mark};

/// Cloning it takes a copy of the disk, to restore later as an old one.
#[derive(Clone, Debug, Default)]
pub struct MemoryFiles {
    segments: RefCell<BTreeMap<u64, Segment>>,
    mark: Cell<Mark>,
    ended: Cell<Option<u64>>,
    times_set_aside: Cell<usize>,
}

#[derive(Clone, Debug, Default)]
struct Segment {
    durable: Vec<u8>,
    unsynced: Vec<Change>,
}

#[derive(Clone, Debug)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Truncate { length: usize },
}

impl Change {
    fn apply(&self, content: &mut Vec<u8>) {
        match self {
            Change::Write { offset, bytes } => {
                content.resize(content.len().max(offset + bytes.len()), 0);
                content[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
            Change::Truncate { length } => content.truncate(*length),
        }
    }

    fn torn(self, piece_bytes: usize) -> Vec<Change> {
        let Change::Write { offset, bytes } = self else { return vec![self] };
        let pieces = (offset..).step_by(piece_bytes).zip(bytes.chunks(piece_bytes));
        pieces.map(|(offset, piece)| Change::Write { offset, bytes: piece.to_vec() }).collect()
    }
}

impl MemoryFiles {
    /// Tears unsynced writes into pieces, and asks of each piece, in order, whether it reached the disk.
    pub fn lose_power(&self, piece_bytes: usize, mut lands: impl FnMut() -> bool) {
        for Segment { durable, unsynced } in self.segments.borrow_mut().values_mut() {
            let pieces = unsynced.drain(..).flat_map(|change| change.torn(piece_bytes));
            pieces.filter(|_| lands()).for_each(|piece| piece.apply(durable));
        }
    }

    /// Changes a segment's durable bytes behind the log's back.
    pub fn damage(&self, segment: u64, change: impl FnOnce(&mut Vec<u8>)) {
        change(&mut self.segments.borrow_mut().entry(segment).or_default().durable);
    }

    pub fn note_ended(&self, flush: u64) {
        self.ended.set(Some(flush));
    }

    pub fn forget_ended(&self) {
        self.ended.set(None);
    }

    pub fn times_set_aside(&self) -> usize {
        self.times_set_aside.get()
    }

    /// Segments are created in order. Otherwise a log whose first segment never landed would look like a trimmed one.
    fn record(&self, segment: u64, change: Change) -> io::Result<()> {
        let mut segments = self.segments.borrow_mut();
        let first_missing = segments.last_key_value().map_or(0, |(last, _)| last + 1);
        segments.extend((first_missing..segment).map(|skipped| (skipped, Segment::default())));
        segments.entry(segment).or_default().unsynced.push(change);
        Ok(())
    }
}

impl LogWrite {
    /// Writes without syncing.
    pub fn write(&self, files: &MemoryFiles) -> io::Result<()> {
        files.record(self.segment, Change::Write { offset: self.offset as usize, bytes: self.blocks().to_vec() })
    }
}

/// Makes these flushes durable and, as with direct writes, nothing else.
pub fn write_and_sync(files: &MemoryFiles, writes: &[LogWrite]) -> io::Result<()> {
    for write in writes {
        write.write(files)?;
        let mut segments = files.segments.borrow_mut();
        let Segment { durable, unsynced } = segments.entry(write.segment).or_default();
        unsynced.pop().into_iter().for_each(|change| change.apply(durable));
    }
    Ok(())
}

impl LogFiles for MemoryFiles {
    fn list(&self) -> io::Result<Vec<u64>> {
        Ok(self.segments.borrow().keys().copied().collect())
    }

    fn read(&self, segment: u64) -> io::Result<Bytes> {
        let segments = self.segments.borrow();
        let segment = segments.get(&segment).ok_or(io::ErrorKind::NotFound)?;
        let mut content = segment.durable.clone();
        segment.unsynced.iter().for_each(|change| change.apply(&mut content));
        Ok(content.into())
    }

    fn truncate(&self, segment: u64, length: u64) -> io::Result<()> {
        self.record(segment, Change::Truncate { length: length as usize })
    }

    fn sync(&self, segment: u64) -> io::Result<()> {
        let mut segments = self.segments.borrow_mut();
        let Segment { durable, unsynced } = segments.get_mut(&segment).ok_or(io::ErrorKind::NotFound)?;
        unsynced.drain(..).for_each(|change| change.apply(durable));
        Ok(())
    }

    fn remove(&self, segment: u64) -> io::Result<()> {
        self.segments.borrow_mut().remove(&segment);
        Ok(())
    }

    fn set_aside(&self, damaged_at: u64) -> io::Result<()> {
        self.times_set_aside.set(self.times_set_aside() + 1);
        self.mark.set(Mark::DamagedAt(damaged_at));
        self.forget_ended();
        Ok(())
    }

    fn mark(&self) -> io::Result<Mark> {
        Ok(self.mark.get())
    }

    fn noted_as_ended(&self) -> io::Result<Option<u64>> {
        Ok(self.ended.get())
    }
}
