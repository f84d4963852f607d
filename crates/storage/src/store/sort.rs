//! Sorting a checkpoint's rows: a most-significant-digit sort whose digits are a few bytes, compared as integers.
//!
//! Each family is sorted apart, so its rows stay in the processor's cache from here to the table's writer.

use tidewater_protocol::{ChangedRow, ChangedRows, prefetch};

use super::block::{Entry, abbreviated, shared_bytes};

/// Each row is fetched this many rows before its turn.
const ROWS_AHEAD: usize = 8;

/// From the top: a digit of the key padded with zeros, how many bytes the key has from there on, and the row's number.
type Item = u64;
const LENGTH_BITS: u32 = 3;

/// How items are divided. Narrow items sort twice as fast as those with room for any digit and number.
#[derive(Clone, Copy)]
struct Packing {
    digit_bytes: usize,
    number_bits: u32,
}

impl Packing {
    fn for_rows(rows: usize) -> Packing {
        let digit_bytes = if rows < 1 << 21 { 5 } else { 3 };
        Packing { digit_bytes, number_bits: Item::BITS - 8 * digit_bytes as u32 - LENGTH_BITS }
    }

    fn number_in(self, item: Item) -> usize {
        (item & ((1 << self.number_bits) - 1)) as usize
    }

    fn pack(self, rest_of_key: &[u8], number: usize) -> Item {
        let digit = Item::from_be_bytes(abbreviated(rest_of_key)) >> (self.number_bits + LENGTH_BITS);
        let length = rest_of_key.len().min(self.digit_bytes + 1);
        (digit << LENGTH_BITS | length as Item) << self.number_bits | number as Item
    }

    fn goes_past_its_digit(self, item: Item) -> bool {
        (item >> self.number_bits) as usize % (1 << LENGTH_BITS) > self.digit_bytes
    }
}

/// The last change of each key, in key order.
pub fn sorted(rows: &ChangedRows) -> impl Iterator<Item = Entry<'_>> {
    rows.groups().flat_map(|rows| {
        // In a loop of its own, so that these misses overlap.
        let rows = Vec::from_iter(
            order_of(&rows, Packing::for_rows(rows.len())).into_iter().map(|number| rows[number as usize]),
        );
        (0..rows.len()).map(move |turn| {
            if let Some(&(key, value)) = rows.get(turn + ROWS_AHEAD) {
                prefetch(key);
                prefetch(value.unwrap_or_default());
            }
            Entry { key: rows[turn].0, value: rows[turn].1 }
        })
    })
}

fn order_of(rows: &[ChangedRow], packing: Packing) -> Vec<u32> {
    let (mut items, mut order) = (Vec::from_iter(0..rows.len() as Item), Vec::with_capacity(rows.len()));
    // For each digit that is being gone through: where its items end, and how many bytes of their keys it settles.
    let mut digits = vec![(items.len(), sort_by_digit(&mut items, rows, 0, packing))];
    let mut next = 0;
    while let Some(&(end, settled)) = digits.last() {
        if next == end {
            digits.pop();
            continue;
        }
        let digit = items[next] >> packing.number_bits;
        let tied = next + items[next..end].iter().take_while(|&&item| item >> packing.number_bits == digit).count();
        if tied > next + 1 && packing.goes_past_its_digit(items[next]) {
            digits.push((tied, sort_by_digit(&mut items[next..tied], rows, settled, packing)));
        } else {
            order.push(packing.number_in(items[tied - 1]) as u32);
            next = tied;
        }
    }
    order
}

/// The items' keys agree in their first `agreed` bytes. Sorts them by the first digit in which they may differ, and says
/// where that ends.
fn sort_by_digit(items: &mut [Item], rows: &[ChangedRow], agreed: usize, packing: Packing) -> usize {
    let rest_of = |item: Item| &rows[packing.number_in(item)].0[agreed..];
    let common = items.iter().map(|&item| rest_of(item)).reduce(|common, key| &common[..shared_bytes(common, key)]);
    let common = common.map_or(0, <[u8]>::len);
    for item in items.iter_mut() {
        *item = packing.pack(&rest_of(*item)[common..], packing.number_in(*item));
    }
    items.sort_unstable();
    agreed + common + packing.digit_bytes
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn the_last_change_of_each_key_comes_in_order_though_keys_share_long_prefixes_and_end_in_zeros() {
        let mut random = fastrand::Rng::with_seed(1);
        for count in [0, 1, 2, 50, 20_000] {
            let (mut rows, mut plain) = (ChangedRows::default(), BTreeMap::new());
            for turn in 0..count as u32 {
                let tail =
                    Vec::from_iter((0..random.usize(..40)).map(|_| [0, 0xff][usize::from(random.u8(..12) == 0)]));
                let key = [[&b"beds\0"[..], b"rooms\0", b"\0"][random.usize(..3)], &tail].concat();
                let value = random.bool().then(|| turn.to_le_bytes().to_vec());
                rows.insert(&key, value.as_deref());
                plain.insert(key, value);
            }
            for group in rows.groups() {
                assert_eq!(order_of(&group, Packing::for_rows(usize::MAX)), order_of(&group, Packing::for_rows(0)));
            }
            assert!(sorted(&rows).map(|it| (it.key.to_vec(), it.value.map(<[u8]>::to_vec))).eq(plain));
        }
    }
}
