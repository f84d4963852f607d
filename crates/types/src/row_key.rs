//! The keys under which an application's rows are stored.
//!
//! ```text
//! flat     table, kind, name                         the name is the key of the row's steps, however its table is declared
//! nested   table, kind, name, 0xFF, slot, step key   any other name
//! ```
//!
//! In a shard that services share, the table's name comes after its service's [`Prefix`].
//!
//! Folders of format 13 hold only flat keys, whatever their rows are named. So a nested key begins with the flat key that
//! its row may have had, and has the slot with which that row was labelled. A read finds the flat key without a copy, and a
//! scan meets the two side by side, which spares a write from looking for the flat row.

use std::{fmt, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{HandlerId, Slot};

/// The longest name or key. The store has a limit of its own, and must never be the one to find it.
pub const KEY_BYTES: usize = 1024;

/// A stored key is built on the stack, unless it is longer.
const INLINE_BYTES: usize = 128;

/// No UTF-8 has this byte, so it ends a name, and sorts after every step key.
const NESTING: u8 = 0xff;

/// Stands between a table's name and a row's, so that a table, a counter and a pool of one name never meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Table,
    Counter,
    Pool,
}

/// Keeps apart the rows of the services that share a shard. Only a node adds it, so no handler or worker can name another's rows.
///
/// It is two ASCII bytes, of which the first can begin neither a table's name nor a key of the runtime's own. So the stored key
/// is that of a table with a longer name. It also tells the services of one shard apart wherever else that is needed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Prefix([u8; 2]);

impl Prefix {
    /// That of a service with shards of its own.
    pub const NONE: Prefix = Prefix([0; 2]);
    const FIRST_BYTES: Range<u8> = 0x10..0x14;

    /// For the service at this place in the layout. Only the first 256 have one.
    pub fn of_service(index: usize) -> Option<Prefix> {
        let first = Self::FIRST_BYTES.clone().nth(index / 64)?;
        Some(Prefix([first, 0x40 + (index % 64) as u8]))
    }

    /// What an application's stored key begins with.
    pub fn of_row(row: &[u8]) -> Prefix {
        match *row {
            [first, second, ..] if Self::FIRST_BYTES.contains(&first) => Prefix([first, second]),
            _ => Prefix::NONE,
        }
    }

    pub fn as_bytes(&self) -> &[u8] {
        if *self == Prefix::NONE { &[] } else { &self.0 }
    }

    /// The name under which a table is stored, and so the one that a scan asks for.
    pub fn table(self, table: &str) -> String {
        self.as_bytes().iter().map(|&byte| char::from(byte)).chain(table.chars()).collect()
    }

    /// The row that the key names is flat however its table is declared, so that builds that differ in that can take turns.
    pub fn row(self, table: &str, kind: Kind, name: &str, slot: Slot, key: &str) -> Bytes {
        self.with_row((table, kind), name, (slot, key), Bytes::copy_from_slice)
    }

    /// Lends what [`row`](Self::row) would give, with no allocation for a key of the usual length.
    #[inline]
    pub fn with_row<T>(
        self,
        (table, kind): (&str, Kind),
        name: &str,
        (slot, key): (Slot, &str),
        borrower: impl FnOnce(&[u8]) -> T,
    ) -> T {
        let (mut short, mut long) = ([0; INLINE_BYTES], vec![]);
        borrower(self.write_row((&mut short, &mut long), (table, kind), name, (slot, key)))
    }

    /// Uses the `long` buffer only if the `short` one is too small.
    #[inline(never)]
    fn write_row<'a>(
        self,
        (short, long): (&'a mut [u8; INLINE_BYTES], &'a mut Vec<u8>),
        (table, kind): (&str, Kind),
        name: &str,
        (slot, key): (Slot, &str),
    ) -> &'a [u8] {
        let is_nested = name != key && !crate::mutant("nested-rows-forget-their-key");
        let (prefix, nesting) = (self.as_bytes().len(), if is_nested { 2 + key.len() } else { 0 });
        let (kind_at, name_end) = (prefix + table.len(), prefix + table.len() + 1 + name.len());
        let row = short.get_mut(..name_end + nesting).unwrap_or_else(|| {
            long.resize(name_end + nesting, 0);
            long
        });
        if prefix > 0 {
            row[..2].copy_from_slice(&self.0);
        }
        row[prefix..kind_at].copy_from_slice(table.as_bytes());
        row[kind_at] = kind as u8;
        row[kind_at + 1..name_end].copy_from_slice(name.as_bytes());
        if let [separator, label, rest @ ..] = &mut row[name_end..] {
            (*separator, *label) = (NESTING, slot);
            rest.copy_from_slice(key.as_bytes());
        }
        row
    }

    pub fn flat(self, table: &str, kind: Kind, name: &str) -> Bytes {
        [self.as_bytes(), table.as_bytes(), &[kind as u8], name.as_bytes()].concat().into()
    }
}

/// With a kind's byte in its name, a table could write to a counter's row, which no replica could then add to.
#[inline]
pub const fn is_usable_table_name(table: &str) -> bool {
    let mut rest = table.as_bytes();
    let is_begun = matches!(rest, [first, ..] if first.is_ascii_graphic());
    while let [next, later @ ..] = rest
        && *next > Kind::Pool as u8
    {
        rest = later;
    }
    is_begun && rest.is_empty()
}

/// Says why a step of this key cannot use such a row, if it cannot.
#[inline]
pub fn check(table: &str, name: &str, key: &str) -> Result<(), String> {
    if !is_usable_table_name(table) {
        return Err(format!("`{table}` is not a usable name"));
    } else if table.len().max(name.len()).max(key.len()) > KEY_BYTES {
        return Err(format!("a key of `{table}` is longer than {KEY_BYTES} bytes"));
    }
    Ok(())
}

/// Undoes [`Prefix::row`]: gives the table, and the row's name unless that is the step's key.
pub fn names_of(row: &[u8]) -> (&str, Option<&str>) {
    let row = &row[Prefix::of_row(row).as_bytes().len()..];
    let text = |bytes| str::from_utf8(bytes).expect("the key was made of text");
    let kind = row.iter().position(|&byte| byte <= Kind::Pool as u8).expect("the key has a kind");
    (text(&row[..kind]), flat_part(row).map(|(flat, _)| text(&flat[kind + 1..])))
}

/// Otherwise it is a counter's or a pool's.
pub fn is_of_table(row: &[u8]) -> bool {
    row.iter().find(|&&byte| byte <= Kind::Pool as u8) == Some(&(Kind::Table as u8))
}

pub fn flat(table: &str, kind: Kind, name: &str) -> Bytes {
    Prefix::NONE.flat(table, kind, name)
}

pub fn nested(table: &str, kind: Kind, name: &str, slot: Slot, key: &str) -> Bytes {
    [table.as_bytes(), &[kind as u8], name.as_bytes(), &[NESTING, slot], key.as_bytes()].concat().into()
}

#[inline]
pub fn is_nested(row: &[u8]) -> bool {
    // With no early end, the bytes are compared many at a time.
    row.iter().fold(false, |found, &byte| found | (byte == NESTING))
}

/// What the keys of all rows of this row's table begin with.
pub fn table_part(row: &[u8]) -> &[u8] {
    row.split_inclusive(|&byte| byte == Kind::Table as u8).next().unwrap_or(row)
}

/// The flat key that a nested one begins with, and the slot of the nested row. `None` for a flat key.
#[inline]
pub fn flat_part(row: &[u8]) -> Option<(&[u8], Slot)> {
    let end = row.iter().position(|&byte| byte == NESTING)?;
    Some((&row[..end], *row.get(end + 1)?))
}

/// Where a nested scan lists a flat row: under its key, if that is known, and otherwise just after the nested rows that may
/// have replaced it.
pub fn place_among_nested(flat: &[u8], slot: Slot, key: Option<&[u8]>) -> Bytes {
    [flat, &[NESTING, slot], key.unwrap_or(&[NESTING])].concat().into()
}

/// The name of an application's flat row. `None` for a nested row, and for the runtime's own rows.
pub fn flat_name(row: &[u8]) -> Option<&str> {
    let kind = row.iter().position(|&byte| byte <= Kind::Pool as u8).filter(|&place| place > 0)?;
    std::str::from_utf8(&row[kind + 1..]).ok()
}

/// Which row of a table a scan has met. A shard lists its rows in this type's order.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowName(#[doc(hidden)] pub Bytes);

impl RowName {
    /// The name under which a handler wrote the row.
    pub fn name(&self) -> &str {
        std::str::from_utf8(flat_part(&self.0).map_or(&self.0, |(name, _)| name)).unwrap_or_default()
    }

    /// The key of the steps that the row belongs to. `None` for a row of a nested table that was last written in folder
    /// format 13, which did not store it.
    pub fn key(&self) -> Option<&str> {
        std::str::from_utf8(flat_part(&self.0).map_or(&self.0, |(name, _)| &self.0[name.len() + 2..])).ok()
    }

    /// How many bytes it takes.
    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// For the simulator: takes apart the key of a table's row, as a [`Transcript`](crate::Transcript) gives it.
    #[doc(hidden)]
    pub fn in_table(row: &Bytes) -> Option<(&str, RowName)> {
        let kind = row.iter().position(|&byte| byte <= Kind::Pool as u8)?;
        let table = std::str::from_utf8(&row[..kind]).ok().filter(|_| row[kind] == Kind::Table as u8)?;
        Some((table, RowName(row.slice(kind + 1..))))
    }

    /// For the simulator: whether the row has a nested key.
    #[doc(hidden)]
    pub fn is_nested(&self) -> bool {
        flat_part(&self.0).is_some()
    }

    /// For the simulator: what a nested scan calls the row, if a step in this slot wrote it.
    #[doc(hidden)]
    pub fn among_nested(self, slot: Slot) -> RowName {
        if self.is_nested() { self } else { RowName(place_among_nested(&self.0, slot, Some(&self.0))) }
    }
}

impl fmt::Debug for RowName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.key().filter(|_| self.is_nested()) {
            Some(key) => write!(formatter, "{:?} of {key:?}", self.name()),
            None => write!(formatter, "{:?}", self.name()),
        }
    }
}

/// The keys of runs begin with this, which sorts below any table's name.
pub const RUN_KEYS: &[u8] = &[0];

/// The key under which a run's ending is kept.
pub fn of_run(workflow: HandlerId, id: &str) -> Bytes {
    [RUN_KEYS, &workflow.0.to_le_bytes(), id.as_bytes()].concat().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flat_key_has_the_bytes_of_format_13_and_a_nested_key_adds_two_and_the_step_key() {
        assert_eq!(flat("beds", Kind::Counter, "friday"), b"beds\x01friday"[..]);
        assert_eq!(nested("beds", Kind::Counter, "friday", 7, "ada"), b"beds\x01friday\xff\x07ada"[..]);
    }

    #[test]
    fn no_table_of_one_service_can_be_named_so_as_to_reach_the_rows_of_another() {
        let prefixes = Vec::from_iter((0..).map_while(Prefix::of_service));
        assert!(prefixes.len() == 256 && prefixes.is_sorted_by(|one, next| one < next));
        for prefix in prefixes {
            let row = prefix.row("notes", Kind::Pool, "monday", 7, "ada");
            assert_eq!((Prefix::of_row(&row), names_of(&row)), (prefix, ("notes", Some("monday"))));
            assert_eq!(row, nested(&prefix.table("notes"), Kind::Pool, "monday", 7, "ada"));
            assert_eq!(flat_name(&prefix.flat("notes", Kind::Table, "ada")), Some("ada"));
            assert!(!is_usable_table_name(&prefix.table("notes")));
        }
    }

    #[test]
    fn a_name_and_a_key_come_back_whatever_they_hold() {
        for (name, slot, key) in [("", 0, ""), ("a\0b", NESTING, "\0"), ("ÿ", 1, "ÿ")] {
            let row = nested("notes", Kind::Table, name, slot, key);
            let (table, found) = RowName::in_table(&row).unwrap();
            assert_eq!((table, found.name(), found.key(), flat_name(&row)), ("notes", name, Some(key), None));

            let row = flat("notes", Kind::Table, name);
            let (_, found) = RowName::in_table(&row).unwrap();
            assert_eq!((found.name(), found.key(), flat_name(&row)), (name, Some(name), Some(name)));
            let listed = RowName(place_among_nested(&found.0, slot, None));
            assert_eq!((listed.name(), listed.key()), (name, None));
            let listed = found.among_nested(slot);
            assert_eq!((listed.name(), listed.key()), (name, Some(name)));
        }
    }
}
