//! Cutting a copy of a shard into chunks of a bounded size, and putting it together again.
//!
//! A copy travels as a sequence of fields: the store's pieces, and at last the head. Any of them may be larger than a
//! message (the head holds every waiting workflow), so a chunk may end in the middle of one.

use bytes::Bytes;

use crate::{
    ShardCopy, StoreError,
    message::{Contents, End},
};

/// The most that encoding a field's length takes. Counting it bounds a chunk of many tiny pieces too.
const FIELD_OVERHEAD: usize = 4;

pub struct Splitter {
    /// `None` once its head is on the way, when it is too late to move on.
    pub copy: Option<Box<dyn ShardCopy>>,
    /// The rest of a field.
    unsent: Option<Bytes>,
}

impl Splitter {
    pub fn new(copy: Box<dyn ShardCopy>) -> Splitter {
        Splitter { copy: Some(copy), unsent: None }
    }

    /// Whether the store has read enough for a chunk that is not empty.
    pub fn is_ready(&mut self) -> bool {
        self.unsent.is_some() || self.copy.as_mut().is_none_or(|copy| copy.is_ready())
    }

    /// The chunk ends early where the store has read no further.
    pub fn next(&mut self, mut room: usize) -> Result<Contents, StoreError> {
        let mut fields = vec![];
        let end = loop {
            if !self.is_ready() {
                break End::BetweenFields;
            } else if let (None, Some(copy)) = (&self.unsent, &mut self.copy) {
                self.unsent = copy.next_piece()?.or_else(|| self.copy.take().map(|copy| copy.head()));
            }
            match &mut self.unsent {
                None => break End::OfCheckpoint,
                Some(_) if room == 0 => break End::BetweenFields,
                Some(field) if field.len() > room => {
                    fields.push(field.split_to(room));
                    break End::WithinField;
                }
                Some(field) => room = room.saturating_sub(field.len() + FIELD_OVERHEAD),
            }
            fields.extend(self.unsent.take());
        };
        Ok(Contents { fields, end })
    }
}

#[derive(Default)]
pub struct Joiner {
    /// The start of a field whose end has not come yet.
    partial: Vec<u8>,
}

impl Joiner {
    /// Gives the pieces that this chunk completes, and the head if it is the last chunk.
    pub fn add(&mut self, Contents { mut fields, end }: Contents) -> (Vec<Bytes>, Option<Bytes>) {
        let unfinished = if end == End::WithinField { fields.pop() } else { None };
        if let Some(first) = fields.first_mut().filter(|_| !self.partial.is_empty()) {
            self.partial.extend_from_slice(first);
            *first = std::mem::take(&mut self.partial).into();
        }
        self.partial.extend_from_slice(&unfinished.unwrap_or_default());
        let head = fields.pop_if(|_| end == End::OfCheckpoint);
        (fields, head)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    struct Listed(std::vec::IntoIter<Bytes>, Bytes, fastrand::Rng);

    impl ShardCopy for Listed {
        fn is_ready(&mut self) -> bool {
            self.2.u8(..4) > 0
        }

        fn next_piece(&mut self) -> Result<Option<Bytes>, StoreError> {
            Ok(self.0.next())
        }

        fn move_on(&mut self) -> Result<(), StoreError> {
            Ok(())
        }

        fn head(&self) -> Bytes {
            self.1.clone()
        }

        fn unsent_bytes(&self) -> u64 {
            self.0.as_slice().iter().map(|piece| piece.len() as u64).sum()
        }
    }

    #[test]
    fn pieces_and_a_head_of_any_size_come_through_chunks_of_any_size() {
        let mut random = fastrand::Rng::with_seed(1);
        for room in 1..200 {
            let mut field = |least| Bytes::from_iter((0..random.usize(least..100)).map(|byte| byte as u8));
            let (pieces, head) = (Vec::from_iter((0..room % 14).map(|_| field(0))), field(1));
            let mut splitter = Splitter::new(Box::new(Listed(pieces.clone().into_iter(), head.clone(), random.fork())));
            let (mut joiner, mut arrived) = (Joiner::default(), (vec![], None));
            while arrived.1.is_none() {
                let contents = splitter.next(room).unwrap();
                assert!(codec::size(&contents) <= room + 2 * FIELD_OVERHEAD);
                let (pieces, head) = joiner.add(contents);
                arrived = ([arrived.0, pieces].concat(), head);
            }
            assert_eq!(arrived, (pieces, Some(head)));
        }
    }
}
