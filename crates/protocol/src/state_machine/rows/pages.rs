//! Listing settled rows, a page at a time.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Label, Rows, is_in, key_after, owned, unlabelled};
use crate::{
    Row, Scan, Slots,
    row_key::{self, KEY_BYTES, Kind, RowName, flat_name, flat_part, place_among_nested},
    store_reader::StoreReader,
};

/// All rows in a range of keys, in order and with their labels.
struct Span {
    first: Vec<u8>,
    /// `None` if no more rows have the prefix.
    last: Option<Bytes>,
    rows: Vec<Row>,
}

impl Rows {
    /// Up to about `limit` bytes of these slots' rows with this prefix, from `first` upward, and whether more may follow.
    pub fn page(
        &self,
        slots: Slots,
        prefix: &[u8],
        first: &[u8],
        limit: usize,
        store: &mut StoreReader,
    ) -> (Vec<Row>, bool) {
        self.page_of(prefix, first, limit, store, |span, _| {
            let rows = span.rows.into_iter().filter(|(_, value)| is_in(slots, value));
            rows.map(|(key, value)| (key, unlabelled(value))).collect()
        })
    }

    /// A page of a table. It has the rows that steps on this shard would read, and `is_own_key` says which steps those are.
    pub fn page_of_table(
        &self,
        scan: &Scan,
        (slots, is_own_key): (Slots, impl Fn(&str) -> bool),
        limit: usize,
        store: &mut StoreReader,
    ) -> (Vec<(RowName, Bytes)>, bool) {
        let prefix = row_key::flat(&scan.table, Kind::Table, "");
        let after = scan.after.as_ref().map(|after| [&prefix[..], &after.0].concat());
        let first = after.as_deref().map_or_else(|| prefix.to_vec(), key_after);
        let (rows, more) = self.page_of(&prefix, &first, limit, store, |mut span, store| {
            if scan.is_nested {
                return self.nested_rows(span, slots, prefix.len(), after.as_deref(), store);
            }
            span.rows.retain(|(key, _)| flat_name(key).is_some_and(&is_own_key));
            span.rows
        });
        let listed = |(key, row): Row| Some((RowName(key.slice(prefix.len()..)), row.slice_ref(Label::split(&row)?.0)));
        (rows.into_iter().filter_map(listed).collect(), more)
    }

    /// Lists each row of format 13 just after the nested rows that may have replaced it, and only if there is none. So a row is
    /// met once, even if it is replaced between two pages.
    fn nested_rows(
        &self,
        Span { first, last, mut rows }: Span,
        slots: Slots,
        prefix_bytes: usize,
        after: Option<&[u8]>,
        store: &mut StoreReader,
    ) -> Vec<Row> {
        // A flat row that is stored before the span, and listed within it, has a key with which the span's first begins.
        let longest = flat_part(&first).map_or(first.len() - 1, |(flat, _)| flat.len()).min(prefix_bytes + KEY_BYTES);
        for key in (prefix_bytes..=longest).map(|length| &first[..length]) {
            rows.extend(self.labelled_once(key, store).map(|value| (Bytes::copy_from_slice(key), value)));
        }
        let mut listed = BTreeMap::new();
        for (key, value) in rows.into_iter().filter(|(_, value)| is_in(slots, value)) {
            let flat_label = Label::split(&value).map(|(_, label)| label).filter(|_| flat_part(&key).is_none());
            let place = match flat_label {
                Some(Label { slot, is_own }) => place_among_nested(&key, slot, is_own.then(|| &key[prefix_bytes..])),
                None => key,
            };
            if place >= first && last.as_ref().is_none_or(|last| place <= last) {
                listed.insert(place, (value, flat_label.is_some_and(|label| !label.is_own)));
            }
        }
        let mut shown: Vec<Row> = vec![];
        for (place, (value, is_old)) in listed {
            let previous = shown.last().map(|(key, _)| &key[..]).or(after);
            if !is_old || previous.and_then(flat_part) != flat_part(&place) {
                shown.push((place, value));
            }
        }
        shown
    }

    /// Reads on until `show` gives a row, since an empty page would leave the caller no key to go on from.
    fn page_of(
        &self,
        prefix: &[u8],
        first: &[u8],
        limit: usize,
        store: &mut StoreReader,
        show: impl Fn(Span, &mut StoreReader) -> Vec<Row>,
    ) -> (Vec<Row>, bool) {
        let mut first = first.to_vec();
        loop {
            let span = self.span(prefix, first, limit, store);
            let (last, rows) = (span.last.clone(), show(span, store));
            match last {
                Some(last) if rows.is_empty() => first = key_after(&last),
                _ => return (rows, last.is_some()),
            }
        }
    }

    fn span(&self, prefix: &[u8], first: Vec<u8>, limit: usize, store: &mut StoreReader) -> Span {
        let mut stored = store.view(self.shard, &first).rows;
        let (mut rows, mut size) = (BTreeMap::new(), 0);
        while size < limit
            && let Some((key, value)) = stored.next().and_then(|row| store.check(row))
            && key.starts_with(prefix)
        {
            size += key.len() + value.len();
            rows.insert(key, Some(value));
        }
        let last = rows.last_key_value().filter(|_| size >= limit).map(|(key, _)| key.clone());
        for (key, value) in self.all_unsaved() {
            if key.starts_with(prefix) && key >= &first[..] && last.as_ref().is_none_or(|last| key <= last) {
                rows.insert(Bytes::copy_from_slice(key), owned(value));
            }
        }
        let present = |(key, value): (Bytes, Option<Bytes>)| Some((key, value.filter(|value| !value.is_empty())?));
        Span { first, last, rows: rows.into_iter().filter_map(present).collect() }
    }
}
