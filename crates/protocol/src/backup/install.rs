//! Putting a capture into a store just as it was made. A [`Restoration`](super::Restoration) then amends it there.

use std::{collections::BTreeMap, mem::take, sync::Arc};

use bytes::Bytes;

use super::{Part, RestoreError};
use crate::{Row, ShardId, Store, StoreChange, codec, state_machine::Head};

/// The store must be given [`StoreChange::BeginInstall`] first.
#[derive(Default)]
pub struct ShardInstall {
    head: Vec<u8>,
    unsaved: BTreeMap<Bytes, Option<Bytes>>,
}

impl ShardInstall {
    /// Takes the capture's next part, and gives the changes to make to the store.
    pub fn take(&mut self, part: Part) -> Result<Vec<StoreChange>, RestoreError> {
        match part {
            Part::Head(bytes) => self.head.extend_from_slice(&bytes),
            Part::Unsaved(rows) => self.unsaved.extend(rows),
            Part::Files(_) => {}
            Part::Stored(rows) => return Ok(vec![StoreChange::InstallRows(rows)]),
            Part::Pieces(pieces) => return Ok(vec![StoreChange::InstallPieces(pieces)]),
            Part::End => {
                codec::decode::<Head>(&self.head)?;
                let head = Bytes::from(take(&mut self.head));
                let rows = Arc::new(take(&mut self.unsaved).into_iter().collect());
                return Ok(vec![
                    StoreChange::FinishInstall { head: head.clone() },
                    StoreChange::Checkpoint { rows, head },
                ]);
            }
        }
        Ok(vec![])
    }
}

/// Of a shard that has been installed, as it is encoded and decoded.
pub(super) fn head_in(store: &dyn Store, shard: ShardId) -> Result<(Bytes, Head), RestoreError> {
    let encoded = store.view(shard, &[u8::MAX])?.head.unwrap_or_default();
    Ok((encoded.clone(), codec::decode(&encoded)?))
}

pub(super) fn rows_in(
    store: &dyn Store,
    shard: ShardId,
    prefix: &'static [u8],
) -> Result<impl Iterator<Item = Result<Row, RestoreError>> + use<>, RestoreError> {
    let entries = store.view(shard, prefix)?.entries;
    let entries = entries.take_while(move |entry| !entry.as_ref().is_ok_and(|(key, _)| !key.starts_with(prefix)));
    Ok(entries.filter_map(|entry| entry.map(|(key, row)| Some((key, row?))).map_err(Into::into).transpose()))
}
