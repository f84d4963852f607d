//! The rows that keep a workflow's answers after its journal is gone, whether by its end or by `continue_as`.
//!
//! The action that gives an answer writes its row. Such rows lie among the [past signals](super::succession), and so follow a
//! split and expire as those do.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    SentSignal, StateMachine,
    succession::{decode_kept, encode_kept, key_of_kept},
};
use crate::{Answer, WallTime, store_reader::StoreReader};

/// One use of a workflow's id, through all its `continue_as`. An ending has both parts, and lacks its run's id.
#[derive(Clone, Copy, Serialize)]
pub struct Lifetime<'a> {
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
    /// Tells it from a later use of the same id.
    pub started: Option<WallTime>,
}

#[derive(Serialize, Deserialize)]
pub struct StoredAnswer {
    pub asked: SentSignal,
    pub answer: Answer,
}

impl StoredAnswer {
    /// `question` is the name and id of the question's signal.
    pub fn key(run: Lifetime, question: (&str, &str)) -> Bytes {
        key_of_kept(&("answer", run, question))
    }

    /// `stamp` is the shard's age in seconds.
    pub fn encode(&self, stamp: u32) -> Bytes {
        encode_kept(stamp, self)
    }
}

impl StateMachine {
    /// It has settled, so it is durable.
    pub fn stored_answer(
        &self,
        run: Lifetime,
        question: (&str, &str),
        store: &mut StoreReader,
    ) -> Option<StoredAnswer> {
        let row = self.rows.get_once(&StoredAnswer::key(run, question), store)?;
        store.decoded(self.shard, decode_kept(&row))
    }
}
