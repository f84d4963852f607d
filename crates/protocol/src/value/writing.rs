//! Writing a value as JSON, with a limit on its depth, into a buffer that the thread reuses.

use std::{cell::Cell, io};

use serde::Serialize;
use serde_json::{Serializer, ser::Formatter};

use super::sorted_sets::SortingSets;

const SPARE_BYTES: usize = 16 << 10;

thread_local! {
    /// The buffer that the last value was written to, emptied.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(vec![]) };
}

/// Lends the value's JSON to `borrower`, unless it has more than `deepest` levels of arrays and objects.
pub(super) fn with_json<R>(
    value: &impl Serialize,
    deepest: usize,
    borrower: impl FnOnce(&[u8]) -> R,
) -> serde_json::Result<R> {
    let mut buffer = SPARE.take();
    let written =
        SortingSets(value).serialize(&mut Serializer::with_formatter(&mut buffer, DepthLimit { depth: 0, deepest }));
    let result = written.map(|()| borrower(&buffer));
    buffer.clear();
    buffer.shrink_to(SPARE_BYTES);
    SPARE.set(buffer);
    result
}

/// `serde_json` limits only what it reads, and a stack overflow would end the process.
struct DepthLimit {
    depth: usize,
    deepest: usize,
}

impl DepthLimit {
    #[inline]
    fn open<W: ?Sized + io::Write>(&mut self, bracket: &[u8], writer: &mut W) -> io::Result<()> {
        self.depth += 1;
        if self.depth > self.deepest { Err(self.refusal()) } else { writer.write_all(bracket) }
    }

    #[inline]
    fn close<W: ?Sized + io::Write>(&mut self, bracket: &[u8], writer: &mut W) -> io::Result<()> {
        self.depth -= 1;
        writer.write_all(bracket)
    }

    #[cold]
    fn refusal(&self) -> io::Error {
        io::Error::other(format!("it is nested more than {} levels deep", self.deepest))
    }
}

impl Formatter for DepthLimit {
    fn begin_array<W: ?Sized + io::Write>(&mut self, writer: &mut W) -> io::Result<()> {
        self.open(b"[", writer)
    }

    fn end_array<W: ?Sized + io::Write>(&mut self, writer: &mut W) -> io::Result<()> {
        self.close(b"]", writer)
    }

    fn begin_object<W: ?Sized + io::Write>(&mut self, writer: &mut W) -> io::Result<()> {
        self.open(b"{", writer)
    }

    fn end_object<W: ?Sized + io::Write>(&mut self, writer: &mut W) -> io::Result<()> {
        self.close(b"}", writer)
    }
}
