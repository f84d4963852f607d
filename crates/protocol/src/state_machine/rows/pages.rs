//! Listing settled rows, a page at a time.

use bytes::Bytes;

use super::{Label, Rows, is_in, key_after, owned, unlabelled, without_deadline};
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
    /// These slots' rows with this prefix, from `first` upward, and the key to go on from if more may follow.
    ///
    /// It reads about `limit` bytes of the store. Deleted rows count too, so a page may be empty without being the last.
    pub fn page(
        &self,
        slots: Slots,
        prefix: &[u8],
        first: &[u8],
        limit: usize,
        store: &mut StoreReader,
    ) -> (Vec<Row>, Option<Bytes>) {
        let Span { last, rows, .. } = self.span(prefix, first.to_vec(), limit, store);
        let rows = rows.into_iter().filter(|(_, value)| is_in(slots, value));
        (rows.map(|(key, value)| (key, unlabelled(value))).collect(), last.map(|last| key_after(&last).into()))
    }

    /// A page of a table. It has the rows that steps on this shard would read, and `is_own_key` says which steps those are.
    /// Also gives the name after which the next page begins, if there may be one.
    pub fn page_of_table(
        &self,
        scan: &Scan,
        (slots, is_own_key): (Slots, impl Fn(&str) -> bool),
        limit: usize,
        store: &mut StoreReader,
    ) -> (Vec<(RowName, Bytes)>, Option<RowName>) {
        let prefix = row_key::flat(&scan.table, Kind::Table, "");
        let after = scan.after.as_ref().map(|after| [&prefix[..], &after.0].concat());
        let mut first = after.as_deref().map_or_else(|| prefix.to_vec(), key_after);
        let name_of = |key: Bytes| RowName(key.slice(prefix.len()..));
        loop {
            let mut span = self.span(&prefix, first, limit, store);
            let last = span.last.clone();
            let rows = if scan.is_nested {
                self.nested_rows(span, slots, prefix.len(), after.as_deref(), store)
            } else {
                span.rows.retain(|(key, _)| flat_name(key).is_some_and(&is_own_key));
                span.rows
            };
            let next = match (last, rows.last()) {
                (Some(last), None) if scan.is_nested && self.may_replace_old_row(&last, store) => {
                    first = key_after(&last);
                    continue;
                }
                (Some(_), Some((shown, _))) => Some(shown.clone()),
                (last, _) => last,
            };
            let listed = |(key, row): Row| Some((name_of(key), without_deadline(row.slice_ref(Label::split(&row)?.0))));
            return (rows.into_iter().filter_map(listed).collect(), next.map(name_of));
        }
    }

    /// An empty page cannot end at such a key. The next page would take it for a row that was listed, and hide the old row.
    fn may_replace_old_row(&self, key: &[u8], store: &mut StoreReader) -> bool {
        flat_part(key).is_some_and(|(flat, slot)| {
            let row = self.labelled_once(flat, store);
            row.as_deref().and_then(Label::split).is_some_and(|(_, label)| label == Label::from(slot))
        })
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
        let mut listed = Vec::with_capacity(rows.len());
        for (key, value) in rows.into_iter().filter(|(_, value)| is_in(slots, value)) {
            let flat_label = Label::split(&value).map(|(_, label)| label).filter(|_| flat_part(&key).is_none());
            let place = match flat_label {
                Some(Label { slot, is_own }) => place_among_nested(&key, slot, is_own.then(|| &key[prefix_bytes..])),
                None => key,
            };
            if place >= first && last.as_ref().is_none_or(|last| place <= last) {
                listed.push((place, (value, flat_label.is_some_and(|label| !label.is_own))));
            }
        }
        sort_keeping_last(&mut listed);
        let mut shown: Vec<Row> = Vec::with_capacity(listed.len());
        for (place, (value, is_old)) in listed {
            let previous = shown.last().map(|(key, _)| &key[..]).or(after);
            if !is_old || previous.and_then(flat_part) != flat_part(&place) {
                shown.push((place, value));
            }
        }
        shown
    }

    fn span(&self, prefix: &[u8], first: Vec<u8>, limit: usize, store: &mut StoreReader) -> Span {
        let mut stored = store.view(self.shard, &first).entries;
        let (mut rows, mut size) = (vec![], 0);
        while size < limit
            && let Some((key, value)) = stored.next().and_then(|row| store.check(row))
            && key.starts_with(prefix)
        {
            size += key.len() + value.as_ref().map_or(0, Bytes::len);
            rows.push((key, value));
        }
        let last = rows.last().filter(|_| size >= limit).map(|(key, _)| key.clone());
        let stored_rows = rows.len();
        for (key, value) in self.unsaved.with_prefix(prefix) {
            if key >= &first[..] && last.as_ref().is_none_or(|last| key <= last) {
                rows.push((Bytes::copy_from_slice(key), owned(value)));
            }
        }
        if rows.len() > stored_rows {
            sort_keeping_last(&mut rows);
        }
        let present = |(key, value): (Bytes, Option<Bytes>)| Some((key, value.filter(|value| !value.is_empty())?));
        Span { first, last, rows: rows.into_iter().filter_map(present).collect() }
    }
}

/// Of rows with one key, the last one stays. It takes one pass if they are nearly in order, as a page's are.
fn sort_keeping_last<Value>(rows: &mut Vec<(Bytes, Value)>) {
    rows.sort_by(|(one, _), (other, _)| one.cmp(other));
    rows.dedup_by(|later, kept| {
        let is_repeated = later.0 == kept.0;
        if is_repeated {
            std::mem::swap(later, kept);
        }
        is_repeated
    });
}
