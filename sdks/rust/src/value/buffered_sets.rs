//! Sorts the hash sets that serde has copied into a buffer of its own, as it does for a flattened variant.
//!
//! The serializer sees such a set as a list. But each reading of the JSON makes a hash set with another order, while a
//! list or an ordered set keeps its own.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use serde_json::value::RawValue;

use super::{json::mix, loss::unordered_hash};

/// A set of two items keeps its order through all of these once in 2^32 times.
const READINGS: usize = 32;
/// Bounds the time for a value in which a list has the same items as a set.
const MOST_TRIED_SINGLY: usize = 256;

/// `rewrite` reads the text and writes it again. `is_equal` says whether another text reads as the same value.
#[cold]
pub(super) fn sort(text: &[u8], rewrite: &dyn Fn() -> Option<Vec<u8>>, is_equal: &dyn Fn(&[u8]) -> bool) -> Vec<u8> {
    let (counts, mut varying) = (count_orders(text), FxHashSet::default());
    for again in (0..READINGS).take_while(|_| !counts.is_empty()).map_while(|_| rewrite()) {
        let again = count_orders(&again);
        varying.extend(counts.iter().filter(|&(order, count)| again.get(order) < Some(count)).map(|(order, _)| *order));
    }
    let sets: Vec<_> = arrays(text).filter(|(_, order)| varying.contains(order)).map(|(span, _)| span).collect();
    let all = sets.iter().fold(text.to_vec(), with_sorted);
    if is_equal(&all) {
        return all;
    }
    sets.iter().take(MOST_TRIED_SINGLY).fold(text.to_vec(), |text, span| {
        let sorted = with_sorted(text.clone(), span);
        if is_equal(&sorted) { sorted } else { text }
    })
}

/// Sorting keeps the array's length, and so the spans of those around it.
fn with_sorted(mut text: Vec<u8>, span: &Range<usize>) -> Vec<u8> {
    let mut sorted: Vec<_> = items(&text[span.clone()]).collect();
    sorted.sort_unstable_by_key(|item| (item.len(), *item));
    let sorted = sorted.join(&b',');
    let inside = &mut text[span.start + 1..span.end - 1];
    // Raw JSON may have white space between its items.
    if inside.len() == sorted.len() {
        inside.copy_from_slice(&sorted);
    }
    text
}

fn items(array: &[u8]) -> impl ExactSizeIterator<Item = &[u8]> {
    serde_json::from_slice::<Vec<&RawValue>>(array).unwrap_or_default().into_iter().map(|item| item.get().as_bytes())
}

fn count_orders(text: &[u8]) -> FxHashMap<u64, usize> {
    let mut counts = FxHashMap::default();
    arrays(text).for_each(|(_, order)| *counts.entry(order).or_default() += 1);
    counts
}

/// The arrays of several items, innermost first, each with a digest of its items in their order.
fn arrays(text: &[u8]) -> impl Iterator<Item = (Range<usize>, u64)> {
    let (mut starts, mut spans, mut in_string, mut bytes) = (vec![], vec![], false, text.iter().enumerate());
    while let Some((index, byte)) = bytes.next() {
        match byte {
            b'"' => in_string = !in_string,
            b'\\' => drop(bytes.next()),
            b'[' if !in_string => starts.push(index),
            b']' if !in_string => spans.extend(starts.pop().map(|start| start..index + 1)),
            _ => {}
        }
    }
    spans.into_iter().filter_map(|span| {
        let items = items(&text[span.clone()]);
        (items.len() > 1).then(|| (span, items.map(unordered_hash).fold(0, mix)))
    })
}
