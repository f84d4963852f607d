//! Reading the stored rows of backups of formats 13 and 14: sorted layers, of which a later one hides an earlier.
//!
//! Format 12 has no layers. Its stored rows are among its parts.

use std::{iter::Peekable, slice, vec};

use bytes::Bytes;
use serde::Deserialize;
use tidewater_protocol::{Row, ShardId, StoredEntry, codec};

use super::{
    chunks::{CHUNK_BYTES, Chunk},
    location::Location,
};
use crate::Error;

/// The oldest comes first. Each chunk is a list of entries, as an LZ4 block, and comes with the size of those.
#[derive(Default, Deserialize)]
pub struct Layers(Vec<Vec<(Chunk, u64)>>);

struct Cursor<'a> {
    entries: Peekable<vec::IntoIter<StoredEntry>>,
    unread: slice::Iter<'a, (Chunk, u64)>,
}

pub fn read_entries(chunk: Chunk, shard: ShardId, from: &Location) -> Result<Vec<StoredEntry>, Error> {
    let decode = |file: Vec<u8>| -> Result<_, Box<dyn std::error::Error>> {
        Ok(codec::decode(&lz4_flex::block::decompress_size_prepended(&file)?)?)
    };
    decode(chunk.read(shard, from)?).map_err(|problem| from.damaged(&chunk.name(shard), problem))
}

impl Layers {
    /// Gives all the rows in order, in batches.
    pub fn each_batch(
        &self,
        load: impl Fn(Chunk) -> Result<Vec<StoredEntry>, Error>,
        mut take: impl FnMut(Vec<Row>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let cursors = self.0.iter().map(|it| Cursor { entries: vec![].into_iter().peekable(), unread: it.iter() });
        let (mut cursors, mut batch, mut bytes) = (Vec::from_iter(cursors), vec![], 0);
        while let Some(key) = least_key(&mut cursors, &load)? {
            let versions = cursors.iter_mut().filter_map(|it| it.entries.next_if(|(next, _)| *next == key));
            if let Some(value) = versions.fold(None, |_, (_, newer)| newer) {
                bytes += key.len() + value.len();
                batch.push((key, value));
            }
            if bytes >= CHUNK_BYTES {
                take(std::mem::take(&mut batch))?;
                bytes = 0;
            }
        }
        if batch.is_empty() { Ok(()) } else { take(batch) }
    }
}

fn least_key(
    cursors: &mut [Cursor],
    load: impl Fn(Chunk) -> Result<Vec<StoredEntry>, Error>,
) -> Result<Option<Bytes>, Error> {
    for Cursor { entries, unread } in cursors.iter_mut() {
        while entries.peek().is_none()
            && let Some(&(chunk, _)) = unread.next()
        {
            *entries = load(chunk)?.into_iter().peekable();
        }
    }
    Ok(cursors.iter_mut().filter_map(|it| it.entries.peek()).map(|(key, _)| key).min().cloned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_layer_replaces_and_deletes_the_rows_of_an_earlier_one() {
        let chunks: [&[(&str, Option<&str>)]; 3] = [
            &[("a", Some("1")), ("b", Some("1"))],
            &[("d", Some("1"))],
            &[("b", None), ("c", Some("2")), ("d", Some("2"))],
        ];
        // Each chunk's size is its place in that list.
        let chunk = |place: usize| (Chunk::of(&vec![0; place]), 0);
        let layers = Layers(vec![vec![chunk(0), chunk(1)], vec![chunk(2)]]);
        let entry = |&(key, value): &(&'static str, Option<&'static str>)| (key.into(), value.map(Bytes::from));
        let mut rows = vec![];
        let take = |batch| {
            rows.extend(batch);
            Ok(())
        };
        layers.each_batch(|chunk| Ok(chunks[chunk.bytes as usize].iter().map(entry).collect()), take).unwrap();
        assert_eq!(rows, [("a", "1"), ("c", "2"), ("d", "2")].map(|(key, value)| (key.into(), value.into())));
    }
}
