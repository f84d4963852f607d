//! Reading a row that a run's own actions write, as the log has it so far.

use serde::de::DeserializeOwned;

use super::Executor;
use crate::{
    context::Context,
    speculation::Tag,
    state_machine::{Change, decode_kept},
};

impl Executor {
    /// The row's newest version, with all that it depends on.
    pub fn read_kept<T: DeserializeOwned>(&self, key: &[u8], context: &mut Context) -> Option<(T, Tag)> {
        let tail = &self.head().undecided;
        let (decoded, tag) = match self.versions.of_row(key, tail) {
            Some(version) if let Change::Set(row) = version.newest_write(tail)?.change => {
                (decode_kept(row?), tail.at(version.newest).full_tag())
            }
            _ => (decode_kept(&self.state_machine.rows.get_once(key, &mut context.store)?), Tag::default()),
        };
        Some((context.store.decoded(self.shard, decoded)?, tag))
    }
}
