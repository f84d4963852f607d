//! The flat list of what an action writes: rows, dedup records, and the lines of a run.
//!
//! ```text
//! a row            operation, key, value
//! a dedup record   operation, position, the encoded `DedupRecord`
//! a line           operation, the encoded `Write`
//! a run's end      operation, its facts for the index, the encoded `Ending`
//! ```
//!
//! Keys and values have their lengths in front. So a replica copies or skips each part without decoding it.

use bytes::Bytes;
use serde::Serialize;

use super::{Malformed, varint};
use crate::{
    HandlerId, Outcome, codec,
    state_machine::{DedupRecord, Items, Write},
};

/// Logs hold these numbers.
mod operation {
    pub const PUT: u8 = 0;
    pub const DELETE: u8 = 1;
    pub const ADD: u8 = 2;
    pub const TAKE_ITEMS: u8 = 3;
    pub const RETURN_ITEMS: u8 = 4;
    /// Added to one of the above, for the row that the step's key names.
    pub const OWN_ROW: u8 = 8;
    pub const DEDUP_RECORD: u8 = 16;
    pub const JOURNAL_LINE: u8 = 17;
    pub const RUN_CHANGE: u8 = 18;
    pub const END: u8 = 19;
}

#[derive(Clone, Copy)]
pub enum Part<'a> {
    Row(RowWrite<'a>),
    DedupRecord {
        position: u32,
        encoded: &'a [u8],
    },
    /// An encoded [`Write`] that is only appended to its run's journal.
    JournalLine(&'a [u8]),
    /// An encoded [`Write`] that starts a run, changes its digest, or prepares its end.
    RunChange(&'a [u8]),
    End {
        ending: &'a [u8],
        /// Encoded [`IndexFacts`](crate::state_machine::IndexFacts), or no bytes.
        index_facts: &'a [u8],
    },
}

#[derive(Clone, Copy)]
pub struct RowWrite<'a> {
    pub key: &'a [u8],
    /// Whether it is the row that the step's key names.
    pub is_own: bool,
    pub change: Change<'a>,
}

#[derive(Clone, Copy)]
pub enum Change<'a> {
    /// Of a table's row. `None` deletes it.
    Set(Option<&'a [u8]>),
    /// To a counter.
    Add(i64),
    /// Takes a pool's items, or puts them back.
    Mark { items: EncodedItems<'a>, taken: bool },
}

#[derive(Clone, Copy)]
pub struct EncodedItems<'a> {
    pub count: u32,
    bytes: &'a [u8],
}

impl EncodedItems<'_> {
    pub fn decode(mut self) -> Items {
        let mut items = Items::with_capacity(self.bytes.len().min(self.count as usize));
        items.extend(std::iter::from_fn(|| varint::take::<u32>(&mut self.bytes)));
        items
    }
}

impl Change<'_> {
    /// How much it takes of a counter or a pool; negative if it gives back.
    pub fn escrow_amount(self) -> i64 {
        match self {
            Change::Set(_) => 0,
            Change::Add(amount) => amount,
            Change::Mark { items, taken } => i64::from(items.count) * if taken { 1 } else { -1 },
        }
    }
}

/// Reads parts where they lie.
#[derive(Clone, Copy)]
pub struct Parts<'a>(pub(in crate::state_machine) &'a [u8]);

impl<'a> Parts<'a> {
    /// How many bytes are left to read.
    pub fn size(self) -> usize {
        self.0.len()
    }

    /// Whether the next part ends a run.
    #[inline]
    pub fn is_at_an_end(self) -> bool {
        self.0.first() == Some(&operation::END)
    }

    #[inline(always)]
    pub fn try_next(&mut self) -> Result<Option<Part<'a>>, Malformed> {
        let Some(operation) = varint::take_byte(&mut self.0) else { return Ok(None) };
        take_part(operation, &mut self.0).map(Some).ok_or(Malformed)
    }

    pub fn rows(self) -> impl Iterator<Item = RowWrite<'a>> {
        self.filter_map(|part| if let Part::Row(row) = part { Some(row) } else { None })
    }

    /// Each encoded record, with its position.
    pub fn dedup_records(self) -> impl Iterator<Item = (u32, &'a [u8])> {
        self.filter_map(|part| {
            if let Part::DedupRecord { position, encoded } = part { Some((position, encoded)) } else { None }
        })
    }
}

impl<'a> Iterator for Parts<'a> {
    type Item = Part<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Part<'a>> {
        self.try_next().expect(super::AS_ENCODED)
    }
}

#[inline(always)]
fn take_part<'a>(operation: u8, bytes: &mut &'a [u8]) -> Option<Part<'a>> {
    match operation {
        operation::DEDUP_RECORD => {
            return Some(Part::DedupRecord { position: varint::take(bytes)?, encoded: varint::take_bytes(bytes)? });
        }
        operation::JOURNAL_LINE => return varint::take_bytes(bytes).map(Part::JournalLine),
        operation::RUN_CHANGE => return varint::take_bytes(bytes).map(Part::RunChange),
        operation::END => {
            return Some(Part::End { index_facts: varint::take_bytes(bytes)?, ending: varint::take_bytes(bytes)? });
        }
        _ => {}
    }
    let key = varint::take_bytes(bytes)?;
    let change = match operation & !operation::OWN_ROW {
        operation::PUT => Change::Set(Some(varint::take_bytes(bytes)?)),
        operation::DELETE => Change::Set(None),
        operation::ADD => Change::Add(varint::take_signed(bytes)?),
        mark @ (operation::TAKE_ITEMS | operation::RETURN_ITEMS) => {
            let items = EncodedItems { count: varint::take(bytes)?, bytes: varint::take_bytes(bytes)? };
            Change::Mark { items, taken: mark == operation::TAKE_ITEMS }
        }
        _ => return None,
    };
    Some(Part::Row(RowWrite { key, is_own: operation & operation::OWN_ROW != 0, change }))
}

impl Part<'_> {
    pub fn decode(self) -> Write {
        match self {
            Part::Row(RowWrite { key, is_own, change }) => match (Bytes::copy_from_slice(key), change, is_own) {
                (key, Change::Set(value), false) => Write::Set { key, value: value.map(Bytes::copy_from_slice) },
                (key, Change::Set(value), true) => Write::SetOwn { key, value: value.map(Bytes::copy_from_slice) },
                (key, Change::Add(amount), false) => Write::Add { key, amount },
                (key, Change::Add(amount), true) => Write::AddOwn { key, amount },
                (key, Change::Mark { items, taken }, false) => Write::Mark { key, items: items.decode(), taken },
                (key, Change::Mark { items, taken }, true) => Write::MarkOwn { key, items: items.decode(), taken },
            },
            Part::DedupRecord { position, encoded } => {
                Write::Remember { position, dedup: codec::decode(encoded).expect(super::AS_ENCODED) }
            }
            Part::End { ending, .. } => Write::End(Bytes::copy_from_slice(ending)),
            Part::JournalLine(encoded) | Part::RunChange(encoded) => codec::decode(encoded).expect(super::AS_ENCODED),
        }
    }
}

/// Appends parts to a buffer.
pub struct PartWriter<'a>(pub &'a mut Vec<u8>);

impl PartWriter<'_> {
    #[inline]
    fn begin_row(&mut self, operation: u8, key: &[u8], is_own: bool) {
        self.0.push(operation | if is_own { operation::OWN_ROW } else { 0 });
        varint::put_bytes(self.0, key);
    }

    #[inline]
    pub fn set(&mut self, key: &[u8], is_own: bool, value: Option<&[u8]>) {
        self.begin_row(if value.is_some() { operation::PUT } else { operation::DELETE }, key, is_own);
        value.into_iter().for_each(|value| varint::put_bytes(self.0, value));
    }

    pub fn add(&mut self, key: &[u8], is_own: bool, amount: i64) {
        self.begin_row(operation::ADD, key, is_own);
        varint::put_signed(self.0, amount);
    }

    pub fn mark(&mut self, key: &[u8], is_own: bool, items: &[u32], taken: bool) {
        self.begin_row(if taken { operation::TAKE_ITEMS } else { operation::RETURN_ITEMS }, key, is_own);
        varint::put(self.0, items.len() as u64);
        varint::put_with_length::<1>(self.0, |bytes| items.iter().for_each(|&item| varint::put(bytes, item)));
    }

    pub fn dedup_record(&mut self, position: u32, record: &DedupRecord<impl Serialize>) {
        self.0.push(operation::DEDUP_RECORD);
        varint::put(self.0, position);
        varint::put_with_length::<2>(self.0, |bytes| codec::append(record, bytes));
    }

    /// Writes a [`DedupRecord::Done`], and the usual one with no serialiser.
    #[inline]
    pub fn outcome(&mut self, position: u32, handler: HandlerId, outcome: &Outcome) {
        let Ok(output) = outcome else {
            return self.dedup_record(position, &DedupRecord::Done { handler, outcome: outcome.clone() });
        };
        let ([first, second, third, fourth], done, ok) = (handler.0.to_le_bytes(), 1, 0);
        self.0.push(operation::DEDUP_RECORD);
        varint::put(self.0, position);
        varint::put_with_length::<2>(self.0, |bytes| {
            bytes.extend_from_slice(&[done, first, second, third, fourth, ok]);
            varint::put_bytes(bytes, output);
        });
    }

    /// Copies parts that were written elsewhere.
    pub fn copy(&mut self, parts: Parts) {
        self.0.extend_from_slice(parts.0);
    }

    pub fn write(&mut self, write: &Write) {
        let is_own = write.is_to_own_row();
        let operation = match write {
            Write::Set { key, value } | Write::SetOwn { key, value } => return self.set(key, is_own, value.as_deref()),
            Write::Add { key, amount } | Write::AddOwn { key, amount } => return self.add(key, is_own, *amount),
            Write::Mark { key, items, taken } | Write::MarkOwn { key, items, taken } => {
                return self.mark(key, is_own, items, *taken);
            }
            Write::Remember { position, dedup } => return self.dedup_record(*position, dedup),
            Write::End(ending) => return self.end(ending, &[]),
            Write::Start(_) | Write::Inherit(_) | Write::Asked(_) | Write::Leftovers(_) => operation::RUN_CHANGE,
            Write::Journal { .. }
            | Write::Occurred(_)
            | Write::Chain { .. }
            | Write::Met(_)
            | Write::Killed(_)
            | Write::SignalBody { .. }
            | Write::JoinsHeld
            | Write::Repair(_)
            | Write::History(_) => operation::JOURNAL_LINE,
        };
        self.line(operation, write);
    }

    /// Writes a [`Write::History`].
    pub fn history(&mut self, lines: &[u8]) {
        self.line(operation::JOURNAL_LINE, &Write::History(serde_bytes::Bytes::new(lines)));
    }

    /// Writes a [`Write::End`].
    pub fn end(&mut self, ending: &[u8], index_facts: &[u8]) {
        self.0.push(operation::END);
        varint::put_bytes(self.0, index_facts);
        varint::put_bytes(self.0, ending);
    }

    fn line(&mut self, operation: u8, write: &Write<impl Serialize>) {
        self.0.push(operation);
        varint::put_with_length::<2>(self.0, |bytes| codec::append(write, bytes));
    }
}

/// Parts that are not logged yet.
#[derive(Default)]
pub struct PartBuffer(Vec<u8>);

impl PartBuffer {
    pub fn writer(&mut self) -> PartWriter<'_> {
        PartWriter(&mut self.0)
    }

    pub fn parts(&self) -> Parts<'_> {
        Parts(&self.0)
    }

    /// Keeps the room that a usual step needs.
    pub fn clear(&mut self) {
        self.0.clear();
        self.0.shrink_to(4 << 10);
    }
}

impl Extend<Write> for PartBuffer {
    fn extend<Writes: IntoIterator<Item = Write>>(&mut self, writes: Writes) {
        writes.into_iter().for_each(|write| self.writer().write(&write));
    }
}
