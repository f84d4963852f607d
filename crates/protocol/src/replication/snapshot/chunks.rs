//! Cutting a checkpoint into chunks of a bounded size, and putting it together again.
//!
//! A checkpoint travels as a sequence of fields: each row's key and value, and at last the head. Any of them may be
//! larger than a message (the head holds every waiting workflow), so a chunk may end in the middle of one.
//!
//! A large shard's copy can take longer than its leader can keep the log. So the splitter moves on to each new checkpoint,
//! and sends *amendments* for those of its changes that lie among the rows already sent. One travels as a row with no key.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::{
    ChangedRows, Row, StoreError, StoreView, StoredEntry, codec,
    message::{Contents, End},
    state_machine::key_after,
};

/// The most that encoding a field's length takes. Counting it bounds a chunk of many tiny rows too.
const FIELD_OVERHEAD: usize = 4;

pub struct Splitter {
    /// Its head is taken once the rows have run out.
    view: StoreView,
    unsent: VecDeque<Bytes>,
    /// Of the last row that was taken from a view.
    last_key: Bytes,
    amendments: BTreeMap<Bytes, Option<Bytes>>,
}

impl Splitter {
    pub fn new(view: StoreView) -> Splitter {
        Splitter { view, unsent: VecDeque::new(), last_key: Bytes::new(), amendments: BTreeMap::new() }
    }

    /// Once its head is on the way, it is too late to move on.
    pub fn has_more_rows(&self) -> bool {
        self.view.head.is_some()
    }

    pub fn next_key(&self) -> Vec<u8> {
        key_after(&self.last_key)
    }

    /// Given the next checkpoint's changes, and a view of it from the [`next_key`](Self::next_key).
    pub fn move_on(&mut self, changed: &ChangedRows, view: StoreView) {
        let already_sent = changed.iter().filter(|(key, _)| *key <= &self.last_key[..]);
        let copy = Bytes::copy_from_slice;
        self.amendments.extend(already_sent.map(|(key, value)| (copy(key), value.map(copy))));
        self.view = view;
    }

    pub fn unsent_amendment_bytes(&self) -> usize {
        self.amendments.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len)).sum()
    }

    fn next_entry(&mut self) -> Result<Option<StoredEntry>, StoreError> {
        if let Some(amendment) = self.amendments.pop_first() {
            return Ok(Some((Bytes::new(), Some(codec::encode(&amendment)))));
        }
        Ok(self.view.entries.next().transpose()?.inspect(|(key, _)| self.last_key = key.clone()))
    }

    /// Deleted rows are not sent, but take up `room`, which so bounds the time as well as the bytes.
    pub fn next(&mut self, mut room: usize) -> Result<Contents, StoreError> {
        let mut fields = vec![];
        let end = loop {
            if self.unsent.is_empty() {
                match self.next_entry()? {
                    Some((key, Some(value))) => self.unsent.extend([key, value]),
                    Some((deleted, None)) if deleted.len() >= room => break End::BetweenFields,
                    Some((deleted, None)) => {
                        room -= deleted.len();
                        continue;
                    }
                    None => self.unsent.extend(self.view.head.take()),
                }
            }
            match self.unsent.front_mut() {
                None => break End::OfCheckpoint,
                Some(_) if room == 0 => break End::BetweenFields,
                Some(field) if field.len() > room => {
                    fields.push(field.split_to(room));
                    break End::WithinField;
                }
                Some(field) => room = room.saturating_sub(field.len() + FIELD_OVERHEAD),
            }
            fields.extend(self.unsent.pop_front());
        };
        Ok(Contents { fields, end })
    }
}

#[derive(Default)]
pub struct Joiner {
    /// The start of a field whose end has not come yet.
    partial: Vec<u8>,
    /// A whole field with no second one yet: a key, or else the head.
    unpaired: Option<Bytes>,
}

impl Joiner {
    /// Gives the rows that this chunk completes, and the head if it is the last chunk.
    pub fn add(&mut self, Contents { mut fields, end }: Contents) -> (Vec<Row>, Option<Bytes>) {
        let unfinished = if end == End::WithinField { fields.pop() } else { None };
        let mut rows = vec![];
        for mut field in fields {
            if !self.partial.is_empty() {
                self.partial.extend_from_slice(&field);
                field = std::mem::take(&mut self.partial).into();
            }
            match self.unpaired.take() {
                Some(key) => rows.push((key, field)),
                None => self.unpaired = Some(field),
            }
        }
        self.partial.extend_from_slice(&unfinished.unwrap_or_default());
        (rows, self.unpaired.take_if(|_| end == End::OfCheckpoint))
    }
}

/// Takes the amendments out from among the rows. `None` if one makes no sense.
pub fn take_amendments(rows: &mut Vec<Row>) -> Option<ChangedRows> {
    let decode =
        |(_, bytes): Row| codec::decode(&bytes).ok().filter(|(key, _): &(Bytes, Option<Bytes>)| !key.is_empty());
    rows.extract_if(.., |(key, _)| key.is_empty()).map(decode).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_moves_on_from_checkpoint_to_checkpoint_adds_up_to_the_last() {
        let mut random = fastrand::Rng::with_seed(1);
        for room in 40..200 {
            let mut rows: BTreeMap<Bytes, Bytes> = (1..200).map(|key| (vec![key].into(), Bytes::new())).collect();
            let view = |rows: &BTreeMap<Bytes, Bytes>, first: Vec<u8>| {
                let rest = rows.clone().split_off(&first[..]).into_iter();
                StoreView {
                    head: Some("head".into()),
                    entries: Box::new(rest.map(|(key, value)| Ok((key, Some(value))))),
                }
            };
            let (mut splitter, mut joiner) = (Splitter::new(view(&rows, vec![])), Joiner::default());
            let (mut copy, mut amended) = (BTreeMap::new(), vec![]);
            loop {
                let (mut arrived, head) = joiner.add(splitter.next(room).unwrap());
                amended.push(take_amendments(&mut arrived).unwrap());
                copy.extend(arrived);
                if head.is_some() {
                    break;
                } else if splitter.has_more_rows() {
                    let changed = ChangedRows::from_iter([([random.u8(..)], random.bool().then(|| [random.u8(..)]))]);
                    change(&mut rows, &changed);
                    splitter.move_on(&changed, view(&rows, splitter.next_key()));
                }
            }
            amended.iter().for_each(|changed| change(&mut copy, changed));
            assert_eq!(copy, rows);
        }
    }

    fn change(rows: &mut BTreeMap<Bytes, Bytes>, changed: &ChangedRows) {
        for (key, value) in changed.iter() {
            rows.remove(key);
            rows.extend(value.map(|value| (Bytes::copy_from_slice(key), Bytes::copy_from_slice(value))));
        }
    }

    #[test]
    fn a_chunk_ends_in_the_middle_of_a_long_stretch_of_deleted_rows() {
        let deleted = (0..1_000u32).map(|row| Ok((Bytes::copy_from_slice(&row.to_be_bytes()), None)));
        let mut splitter = Splitter::new(StoreView { head: Some("head".into()), entries: Box::new(deleted) });
        let Contents { fields, end } = splitter.next(40).unwrap();
        assert!(fields.is_empty() && end == End::BetweenFields);
        assert_eq!(splitter.next_key(), key_after(&9u32.to_be_bytes()));
    }

    #[test]
    fn rows_and_a_head_of_any_size_come_through_chunks_of_any_size() {
        let mut random = fastrand::Rng::with_seed(1);
        for room in 1..200 {
            let mut field = |least| Bytes::from_iter((0..random.usize(least..100)).map(|byte| byte as u8));
            let rows: Vec<Row> = (0..room % 7).map(|_| (field(1), field(0))).collect();
            let head = Some(field(1));
            let with_a_deleted_row = |(key, value)| [("deleted".into(), None), (key, Some(value))];
            let view = StoreView {
                head: head.clone(),
                entries: Box::new(rows.clone().into_iter().flat_map(with_a_deleted_row).map(Ok)),
            };

            let (mut splitter, mut joiner, mut arrived) = (Splitter::new(view), Joiner::default(), (vec![], None));
            while arrived.1.is_none() {
                let contents = splitter.next(room).unwrap();
                assert!(codec::size(&contents) <= room + 2 * FIELD_OVERHEAD);
                let (rows, head) = joiner.add(contents);
                arrived = ([arrived.0, rows].concat(), head);
            }
            assert_eq!(arrived, (rows, head));
        }
    }
}
