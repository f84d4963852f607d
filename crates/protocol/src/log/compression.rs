//! Compressing an entry's items with LZ4, once, at its leader.
//!
//! Three WALs, two links and three logs in memory then carry half the bytes, and only a follower that applies the entry
//! expands it. The gain comes from actions that resemble each other, so only an entry of many small ones is tried.
//! See `journal/compressed-entries.md`.
//!
//! ```text
//! compressed items   the mark, their own length (u32, little-endian), an LZ4 block
//! ```

use bytes::Bytes;
use lz4_flex::block::{self, CompressTable};

use crate::packer::Packer;

/// No item begins with this byte.
const MARK: u8 = 0x7f;
const HEADER_BYTES: usize = 1 + size_of::<u32>();

const LEAST_ACTIONS: u64 = 8;
/// On average. Large values seldom repeat each other, and would hold up the commit.
const MOST_ACTION_BYTES: usize = 1 << 10;
/// Also what a forged entry can make a follower allocate.
const MOST_BYTES: usize = 512 << 10;
/// Items that do not shrink by this part stay plain, and so do those of the next few entries.
const LEAST_GAIN_DIVISOR: usize = 4;
const ENTRIES_LEFT_PLAIN: u8 = 32;

#[derive(Debug, thiserror::Error)]
#[error("has compressed items that cannot be expanded")]
pub struct Inexpansible;

/// It keeps its buffers, since they are in the processor's cache. A shard that is never busy has none.
#[derive(Default)]
pub struct Compressor {
    table: Option<Box<CompressTable>>,
    output: Vec<u8>,
    to_leave_plain: u8,
    /// Compressing and expanding cost a little more CPU than the copies that they save. A thread that has none to spare is not held
    /// back by the disk or the links.
    pub is_short_of_cpu: bool,
}

impl Compressor {
    /// Gives what the log should hold for these `items`, which have so many `actions`.
    #[inline]
    pub fn compress(&mut self, items: Bytes, actions: u64) -> Bytes {
        let most_bytes = MOST_BYTES.min(MOST_ACTION_BYTES.saturating_mul(actions as usize));
        let is_promising = actions >= LEAST_ACTIONS && items.len() <= most_bytes && !self.is_short_of_cpu;
        is_promising.then(|| self.try_to_shrink(&items)).flatten().unwrap_or(items)
    }

    #[inline(never)]
    fn try_to_shrink(&mut self, items: &[u8]) -> Option<Bytes> {
        if let left @ 1.. = &mut self.to_leave_plain {
            *left -= 1;
            return None;
        }
        let room = HEADER_BYTES + block::get_maximum_output_size(items.len());
        self.output.resize(room.max(self.output.len()), 0);
        let (header, rest) = self.output.split_at_mut(HEADER_BYTES);
        header[0] = MARK;
        header[1..].copy_from_slice(&(items.len() as u32).to_le_bytes());
        let table = self.table.get_or_insert_default();
        let length = HEADER_BYTES + block::compress_into_with_table(items, rest, table).expect("it has the room");
        if length > items.len() - items.len() / LEAST_GAIN_DIVISOR {
            self.to_leave_plain = ENTRIES_LEFT_PLAIN;
            return None;
        }
        Some(Bytes::copy_from_slice(&self.output[..length]))
    }
}

/// The length that they claim to have had, and their block.
#[inline]
fn split(items: &[u8]) -> Option<(usize, &[u8])> {
    let (length, block) = items.strip_prefix(&[MARK])?.split_first_chunk()?;
    Some((u32::from_le_bytes(*length) as usize, block))
}

/// How many bytes these items have once they are expanded.
#[inline]
pub fn plain_length(items: &[u8]) -> usize {
    split(items).map_or(items.len(), |(length, _)| length.min(MOST_BYTES).max(items.len()))
}

/// A follower keeps an expanded entry until its actions have settled and their runs are over, so they leave in order.
#[derive(Debug, Default)]
pub struct Expander(Packer<{ 32 << 10 }>);

impl Expander {
    /// `None` if they are plain.
    pub fn expand(&mut self, items: &[u8]) -> Result<Option<Bytes>, Inexpansible> {
        let Some((length, block)) = split(items) else { return Ok(None) };
        if length > MOST_BYTES {
            return Err(Inexpansible);
        }
        let mut written = None;
        let plain = self.0.fill(length, |room| written = block::decompress_into(block, room).ok());
        if written == Some(length) { Ok(Some(plain)) } else { Err(Inexpansible) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn expand(items: &[u8]) -> Result<Option<Bytes>, Inexpansible> {
        Expander::default().expand(items)
    }

    fn alike(actions: usize) -> Bytes {
        String::from_iter((0..actions).map(|it| format!(r#"{{"traveler":"ada","flight":"tw-1","seat":{it}}}"#))).into()
    }

    #[test]
    fn many_similar_actions_shrink_and_come_back_the_same_at_every_size() {
        let mut compressor = Compressor::default();
        for actions in [8, 5_000, 100, 8] {
            let items = alike(actions);
            let logged = compressor.compress(items.clone(), actions as u64);
            assert!(logged.len() < items.len() / 2, "{actions}");
            assert_eq!((plain_length(&logged), expand(&logged).unwrap()), (items.len(), Some(items)));
        }
    }

    #[test]
    fn few_actions_and_large_ones_stay_plain() {
        for (items, actions) in [(alike(7), 7), (alike(1_000), 8), (alike(20_000), 20_000)] {
            assert_eq!(Compressor::default().compress(items.clone(), actions), items);
            assert_eq!((plain_length(&items), expand(&items).unwrap()), (items.len(), None));
        }
    }

    #[test]
    fn nothing_is_compressed_while_the_thread_is_short_of_cpu() {
        let mut compressor = Compressor { is_short_of_cpu: true, ..Compressor::default() };
        assert_eq!(compressor.compress(alike(100), 100), alike(100));
    }

    #[test]
    fn items_that_do_not_shrink_stay_plain_and_pause_compression_for_a_while() {
        let (mut compressor, mut dice) = (Compressor::default(), fastrand::Rng::with_seed(1));
        let noise = Bytes::from_iter((0..4_000).map(|_| dice.u8(..MARK)));
        assert_eq!(compressor.compress(noise.clone(), 8), noise);
        let first_shrunk = (0..100).position(|_| compressor.compress(alike(8), 8) != alike(8));
        assert_eq!(first_shrunk, Some(ENTRIES_LEFT_PLAIN.into()));
    }

    #[test]
    fn compressed_items_that_are_cut_short_or_misstate_their_length_are_refused() {
        let logged = Compressor::default().compress(alike(20), 20);
        assert!((HEADER_BYTES..logged.len()).all(|length| expand(&logged[..length]).is_err()));
        for length in [0, alike(20).len() as u32 - 1, alike(20).len() as u32 + 1, u32::MAX] {
            let forged = [&[MARK], &length.to_le_bytes()[..], &logged[HEADER_BYTES..]].concat();
            assert!(expand(&forged).is_err() && plain_length(&forged) <= MOST_BYTES, "{length}");
        }
    }
}
