//! Cutting a checkpoint into chunks of a bounded size, and putting it together again.
//!
//! A checkpoint travels as a sequence of fields: each row's key and value, and at last the head. Any of them may be
//! larger than a message (the head holds every waiting workflow), so a chunk may end in the middle of one.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Row, StoreError, StoreView};

/// The most that encoding a field's length takes. Counting it bounds a chunk of many tiny rows too.
const FIELD_OVERHEAD: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contents {
    fields: Vec<Bytes>,
    end: End,
}

impl Contents {
    pub fn is_last(&self) -> bool {
        self.end == End::OfCheckpoint
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum End {
    BetweenFields,
    /// The next chunk's first field is the rest of this one's last.
    WithinField,
    OfCheckpoint,
}

pub struct Splitter {
    /// Its head is taken once the rows have run out.
    view: StoreView,
    unsent: VecDeque<Bytes>,
}

impl Splitter {
    pub fn new(view: StoreView) -> Splitter {
        Splitter { view, unsent: VecDeque::new() }
    }

    pub fn next(&mut self, mut room: usize) -> Result<Contents, StoreError> {
        let mut fields = vec![];
        let end = loop {
            if self.unsent.is_empty() {
                match self.view.rows.next().transpose()? {
                    Some((key, value)) => self.unsent.extend([key, value]),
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn rows_and_a_head_of_any_size_come_through_chunks_of_any_size() {
        let mut random = fastrand::Rng::with_seed(1);
        for room in 1..200 {
            let mut field = |least| Bytes::from_iter((0..random.usize(least..100)).map(|byte| byte as u8));
            let rows: Vec<Row> = (0..room % 7).map(|_| (field(1), field(0))).collect();
            let head = Some(field(1));
            let view = StoreView { head: head.clone(), rows: Box::new(rows.clone().into_iter().map(Ok)) };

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
