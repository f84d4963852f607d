//! The runs that have joined a workflow or were refused its id. Its ending is kept until they have all ended.
//!
//! ```text
//! 1, 'h', 0, the workflow's key        how many there are
//! 1, 'h', number, the workflow's key   one of them, counting from 1
//! ```
//!
//! They are a stack of rows, so that a workflow that a million runs have joined costs no memory and no large write.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{ApplyContext, StateMachine};
use crate::{RunId, codec, store_reader::StoreReader};

const HOLDERS: &[u8] = &[1, b'h'];

/// A run that may ask for another workflow's ending for as long as it lasts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// Any of the ids that it has had.
    pub run: RunId,
    pub key: Bytes,
}

/// A split gives these rows to both sides, since a workflow that is in memory stays behind when its slot moves.
pub fn is_holder_row(key: &[u8]) -> bool {
    key.starts_with(HOLDERS)
}

fn row_key(workflow: &[u8], number: u32) -> Vec<u8> {
    [HOLDERS, &number.to_be_bytes(), workflow].concat()
}

impl StateMachine {
    /// The latest first.
    pub fn holders_of(&self, key: &[u8], store: &mut StoreReader) -> impl Iterator<Item = Holder> {
        (1..=self.holder_count(key, store)).rev().map_while(move |number| self.holder_row(key, number, store))
    }

    pub(super) fn push_holder(&mut self, key: &[u8], holder: &Holder, context: &mut ApplyContext) {
        let (count, slot) = (self.holder_count(key, context.store) + 1, self.slots(context.layout).anchor());
        self.rows.set(&row_key(key, count), Some(&codec::encode(holder)), slot);
        self.rows.set(&row_key(key, 0), Some(&codec::encode(&count)), slot);
    }

    pub(super) fn pop_holder(&mut self, key: &[u8], context: &mut ApplyContext) {
        let Some(left) = self.holder_count(key, context.store).checked_sub(1) else { return };
        let slot = self.slots(context.layout).anchor();
        self.rows.set(&row_key(key, left + 1), None, slot);
        self.rows.set(&row_key(key, 0), (left > 0).then(|| codec::encode(&left)).as_deref(), slot);
    }

    fn holder_count(&self, key: &[u8], store: &mut StoreReader) -> u32 {
        self.holder_row(key, 0, store).unwrap_or(0)
    }

    fn holder_row<T: DeserializeOwned>(&self, key: &[u8], number: u32, store: &mut StoreReader) -> Option<T> {
        let row = self.rows.get_once(&row_key(key, number), store)?;
        store.decoded(self.shard, codec::decode(&row))
    }
}
