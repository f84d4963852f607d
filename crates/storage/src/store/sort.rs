//! Sorting a checkpoint's rows: a most-significant-digit sort whose digits are eleven bytes, compared as integers.
//!
//! Each family is sorted apart, so its rows stay in the processor's cache from here to the table's writer.

use tidewater_protocol::{ChangedRow, ChangedRows, prefetch};

use super::block::{Entry, abbreviated, shared_bytes};

const DIGIT_BYTES: usize = 11;
/// Each row is fetched this many rows before its turn.
const ROWS_AHEAD: usize = 8;

/// From the top: a digit of the key padded with zeros, how many bytes the key has from there on, and the row's number.
type Item = u128;

/// The last change of each key, in key order.
pub fn sorted(rows: &ChangedRows) -> impl Iterator<Item = Entry<'_>> {
    rows.groups().flat_map(|rows| {
        // In a loop of its own, so that these misses overlap.
        let rows = Vec::from_iter(order_of(&rows).into_iter().map(|number| rows[number as usize]));
        (0..rows.len()).map(move |turn| {
            if let Some(&(key, value)) = rows.get(turn + ROWS_AHEAD) {
                prefetch(key);
                prefetch(value.unwrap_or_default());
            }
            Entry { key: rows[turn].0, value: rows[turn].1 }
        })
    })
}

fn order_of(rows: &[ChangedRow]) -> Vec<u32> {
    let (mut items, mut order) = (Vec::from_iter(0..rows.len() as Item), Vec::with_capacity(rows.len()));
    // For each digit that is being gone through: where its items end, and how many bytes of their keys it settles.
    let mut digits = vec![(items.len(), sort_by_digit(&mut items, rows, 0))];
    let mut next = 0;
    while let Some(&(end, settled)) = digits.last() {
        if next == end {
            digits.pop();
            continue;
        }
        let digit = items[next] >> 32;
        let tied = next + items[next..end].iter().take_while(|&&item| item >> 32 == digit).count();
        if tied > next + 1 && usize::from(digit as u8) > DIGIT_BYTES {
            digits.push((tied, sort_by_digit(&mut items[next..tied], rows, settled)));
        } else {
            order.push(items[tied - 1] as u32);
            next = tied;
        }
    }
    order
}

/// The items' keys agree in their first `agreed` bytes. Sorts them by the first digit in which they may differ, and says
/// where that ends.
fn sort_by_digit(items: &mut [Item], rows: &[ChangedRow], agreed: usize) -> usize {
    let rest_of = |item: Item| &rows[item as u32 as usize].0[agreed..];
    let common = items.iter().map(|&item| rest_of(item)).reduce(|common, key| &common[..shared_bytes(common, key)]);
    let common = common.map_or(0, <[u8]>::len);
    for item in items.iter_mut() {
        let rest = &rest_of(*item)[common..];
        let (digit, length) = (Item::from_be_bytes(abbreviated(rest)) >> 40, rest.len().min(DIGIT_BYTES + 1));
        *item = digit << 40 | (length as Item) << 32 | Item::from(*item as u32);
    }
    items.sort_unstable();
    agreed + common + DIGIT_BYTES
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
            assert!(sorted(&rows).map(|it| (it.key.to_vec(), it.value.map(<[u8]>::to_vec))).eq(plain));
        }
    }
}
