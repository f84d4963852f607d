//! A shard's stored rows in a backup: sorted layers, of which a later one hides an earlier, as in an LSM tree.
//!
//! A backup compares the shard's rows with the layers that it has, and adds one with the differences. The result is exact
//! whatever those layers hold. So they may be an earlier backup's, or those of a try that was cut short, and may have gaps.

use std::{collections::VecDeque, iter::Peekable, vec};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{Row, ShardId, codec};

use super::location::Location;
use crate::Error;

/// Before compression. A reader holds one chunk of each layer in memory.
const CHUNK_BYTES: u64 = if cfg!(test) { 100 } else { 2 << 20 };
const MOST_LAYERS: usize = 32;

/// A row, or without a value its deletion.
pub type Entry = (Bytes, Option<Bytes>);

/// One file of a layer: a list of entries, as an LZ4 block.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Chunk {
    checksum: [u8; 32],
    file_bytes: u64,
    /// Of the keys and values, before compression.
    entry_bytes: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Layers {
    /// The oldest comes first.
    chunks: Vec<Vec<Chunk>>,
    /// Of the entries that are hidden, or are deletions.
    dead_bytes: u64,
}

/// Where one shard's chunks are read and written.
pub trait ChunkStore {
    /// `None` leaves the chunk out of its layer.
    fn load(&self, chunk: Chunk) -> Result<Option<Vec<Entry>>, Error>;
    fn save(&self, chunk: Chunk, file: &[u8]) -> Result<(), Error>;
}

impl Chunk {
    pub fn name(&self, shard: ShardId) -> String {
        format!("{}-{}.rows", shard.0, hex::encode(self.checksum))
    }

    /// The file, and its entries.
    pub fn read(&self, shard: ShardId, location: &Location) -> Result<(Vec<u8>, Vec<Entry>), Error> {
        let name = self.name(shard);
        let file = location.read(&name)?;
        let entries = self.decode(&file).map_err(|problem| location.damaged(&name, problem))?;
        Ok((file, entries))
    }

    fn decode(&self, file: &[u8]) -> Result<Vec<Entry>, Box<dyn std::error::Error>> {
        if blake3::hash(file) != self.checksum {
            return Err("its checksum is wrong".into());
        }
        Ok(codec::decode(&lz4_flex::block::decompress_size_prepended(file)?)?)
    }
}

impl Layers {
    pub fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.chunks.iter().flatten()
    }

    pub fn file_bytes(&self) -> u64 {
        self.chunks().map(|chunk| chunk.file_bytes).fold(0, u64::saturating_add)
    }

    fn entry_bytes(&self) -> u64 {
        self.chunks().map(|chunk| chunk.entry_bytes).fold(0, u64::saturating_add)
    }

    /// Gives all the rows in order, in batches.
    pub fn each_batch(
        &self,
        load: impl Fn(Chunk) -> Result<Vec<Entry>, Error>,
        mut take: impl FnMut(Vec<Row>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (mut merge, mut batch, mut bytes) = (Merge::new(&self.chunks), vec![], 0);
        while let Some((key, value)) = merge.next_up_to(None, |chunk| load(chunk).map(Some))? {
            bytes += (key.len() + value.len()) as u64;
            batch.push((key, value));
            if bytes >= CHUNK_BYTES {
                take(std::mem::take(&mut batch))?;
                bytes = 0;
            }
        }
        if batch.is_empty() { Ok(()) } else { take(batch) }
    }
}

/// Reads layers as one sorted run of rows.
struct Merge {
    cursors: Vec<Cursor>,
}

struct Cursor {
    loaded: Vec<Chunk>,
    entries: Peekable<vec::IntoIter<Entry>>,
    unread: VecDeque<Chunk>,
}

impl Merge {
    fn new(layers: &[Vec<Chunk>]) -> Merge {
        let cursor = |unread| Cursor { loaded: vec![], entries: vec![].into_iter().peekable(), unread };
        Merge { cursors: layers.iter().map(|chunks| cursor(chunks.clone().into())).collect() }
    }

    /// The next row, unless its key comes after `last`.
    fn next_up_to(
        &mut self,
        last: Option<&Bytes>,
        load: impl Fn(Chunk) -> Result<Option<Vec<Entry>>, Error>,
    ) -> Result<Option<Row>, Error> {
        loop {
            for Cursor { loaded, entries, unread } in &mut self.cursors {
                while let (None, Some(&chunk)) = (entries.peek(), unread.front()) {
                    if let Some(found) = load(chunk)? {
                        *entries = found.into_iter().peekable();
                        loaded.push(chunk);
                    }
                    unread.pop_front();
                }
            }
            let least = self.cursors.iter_mut().filter_map(|it| it.entries.peek()).map(|(key, _)| key).min();
            let Some(key) = least.filter(|&key| last.is_none_or(|last| key <= last)).cloned() else { return Ok(None) };
            let versions = self.cursors.iter_mut().filter_map(|it| it.entries.next_if(|(next, _)| *next == key));
            if let Some(value) = versions.fold(None, |_, (_, newer)| newer) {
                return Ok(Some((key, value)));
            }
        }
    }
}

/// Writes the layer that turns some earlier layers into the rows that it is given.
pub struct LayerWriter<Store> {
    store: Store,
    earlier: Merge,
    written: Vec<Chunk>,
    unwritten: Vec<Entry>,
    unwritten_bytes: u64,
    live_bytes: u64,
}

impl<Store: ChunkStore> LayerWriter<Store> {
    /// It begins afresh if the earlier layers are many or half dead, which bounds a backup's size and a restore's memory.
    pub fn new(earlier: &Layers, store: Store) -> Self {
        let is_useful = earlier.chunks.len() < MOST_LAYERS && earlier.dead_bytes < earlier.entry_bytes() / 2;
        let earlier = Merge::new(if is_useful { &earlier.chunks } else { &[] });
        LayerWriter { store, earlier, written: vec![], unwritten: vec![], unwritten_bytes: 0, live_bytes: 0 }
    }

    /// Rows must come in the order of their keys.
    pub fn add(&mut self, (key, value): Row) -> Result<(), Error> {
        self.live_bytes += (key.len() + value.len()) as u64;
        while let Some((old_key, old_value)) = self.earlier.next_up_to(Some(&key), |chunk| self.store.load(chunk))? {
            if old_key != key {
                self.push((old_key, None))?;
            } else if old_value == value {
                return Ok(());
            }
        }
        self.push((key, Some(value)))
    }

    /// What a later try can build on.
    pub fn so_far(&self) -> Layers {
        let earlier = self.earlier.cursors.iter().map(|it| Vec::from_iter(it.loaded.iter().chain(&it.unread).copied()));
        Layers { chunks: earlier.chain([self.written.clone()]).filter(|it| !it.is_empty()).collect(), dead_bytes: 0 }
    }

    pub fn finish(&mut self) -> Result<Layers, Error> {
        while let Some((key, _)) = self.earlier.next_up_to(None, |chunk| self.store.load(chunk))? {
            self.push((key, None))?;
        }
        if !self.unwritten.is_empty() {
            self.write_chunk()?;
        }
        let layers = self.so_far();
        Ok(Layers { dead_bytes: layers.entry_bytes().saturating_sub(self.live_bytes), ..layers })
    }

    fn push(&mut self, (key, value): Entry) -> Result<(), Error> {
        self.unwritten_bytes += (key.len() + value.as_ref().map_or(0, Bytes::len)) as u64;
        self.unwritten.push((key, value));
        if self.unwritten_bytes >= CHUNK_BYTES { self.write_chunk() } else { Ok(()) }
    }

    fn write_chunk(&mut self) -> Result<(), Error> {
        let file = lz4_flex::block::compress_prepend_size(&codec::encode(&std::mem::take(&mut self.unwritten)));
        let entry_bytes = std::mem::take(&mut self.unwritten_bytes);
        let chunk = Chunk { checksum: blake3::hash(&file).into(), file_bytes: file.len() as u64, entry_bytes };
        self.store.save(chunk, &file).map(|()| self.written.push(chunk))
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::RefCell, collections::BTreeMap};

    use tidewater_simulator::Dice;

    use super::*;

    type Files = RefCell<BTreeMap<[u8; 32], Vec<u8>>>;
    type Rows = BTreeMap<Bytes, Bytes>;

    impl ChunkStore for &Files {
        fn load(&self, chunk: Chunk) -> Result<Option<Vec<Entry>>, Error> {
            Ok(self.borrow().get(&chunk.checksum).map(|file| chunk.decode(file).unwrap()))
        }

        fn save(&self, chunk: Chunk, file: &[u8]) -> Result<(), Error> {
            self.borrow_mut().insert(chunk.checksum, file.into());
            Ok(())
        }
    }

    fn row(key: usize, version: usize) -> Row {
        (format!("{key:04}").into(), format!("version {version}").into())
    }

    fn back_up(rows: &Rows, earlier: &Layers, files: &Files) -> Layers {
        let mut writer = LayerWriter::new(earlier, files);
        rows.clone().into_iter().for_each(|row| writer.add(row).unwrap());
        writer.finish().unwrap()
    }

    fn restored(layers: &Layers, files: &Files) -> Vec<Row> {
        let mut rows = vec![];
        let take = |batch| {
            rows.extend(batch);
            Ok(())
        };
        layers.each_batch(|chunk| files.load(chunk).map(Option::unwrap), take).unwrap();
        rows
    }

    #[test]
    fn a_new_layer_has_only_the_rows_that_were_added_changed_or_deleted() {
        let (mut rows, files) = (Rows::from_iter((0..500).map(|key| row(2 * key, 0))), &Files::default());
        let first = back_up(&rows, &Layers::default(), files);
        assert_eq!(back_up(&rows, &first, files).chunks.len(), 1);

        rows.extend([row(7, 0), row(400, 1)]);
        rows.pop_last();
        let second = back_up(&rows, &first, files);
        let entries = Vec::from_iter(second.chunks[1].iter().flat_map(|&chunk| files.load(chunk).unwrap().unwrap()));
        let put = |(key, value)| (key, Some(value));
        assert_eq!(entries, [put(row(7, 0)), put(row(400, 1)), ("0998".into(), None)]);
    }

    #[test]
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    fn layers_give_back_exactly_the_last_rows_whatever_was_cut_short_or_lost_before() {
        for seed in 0..10 {
            let (mut dice, files) = (Dice::new(seed), &Files::default());
            let (mut rows, mut layers) = (Rows::from_iter((0..100).map(|key| row(key, 0))), Layers::default());
            let most_changes = dice.pick(&[3, 60]);
            for _ in 0..80 {
                for _ in 0..dice.below(most_changes) {
                    let (key, value) = row(dice.below(150), dice.below(3));
                    _ = if dice.chance(0.3) { rows.remove(&key) } else { rows.insert(key, value) };
                }
                files.borrow_mut().retain(|_, _| !dice.chance(0.01));
                if dice.chance(0.3) {
                    let mut writer = LayerWriter::new(&layers, files);
                    rows.clone().into_iter().take(dice.below(100)).for_each(|row| writer.add(row).unwrap());
                    layers = writer.so_far();
                } else {
                    layers = back_up(&rows, &layers, files);
                    assert_eq!(restored(&layers, files), Vec::from_iter(rows.clone()), "seed {seed}");
                    assert!(layers.chunks.len() <= MOST_LAYERS && layers.dead_bytes < layers.entry_bytes() * 4 / 5);
                }
            }
        }
    }
}
