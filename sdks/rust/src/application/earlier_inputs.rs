//! Delta encoding of a run's large inputs, each against the one that its step was last given, or else against the run's own.
//!
//! An agent gives a model its whole context in every call. Journaled whole, those inputs would grow with the square of the calls.

use std::collections::BTreeMap;

use bytes::Bytes;
use memchr::memmem;
use serde::{Deserialize, Serialize};

use crate::{HandlerId, codec};

/// A shorter input is journaled whole, and no later one refers to it.
pub(super) const LARGE_BYTES: usize = 1 << 10;
/// A shorter stretch is not looked for.
const SOUGHT_BYTES: usize = 64;
/// Each search may read all of the earlier input.
const MOST_SEARCHES: usize = 32;

/// The latest large input of each step. Writer and reader must both be shown every journaled input, in the journal's order.
#[derive(Clone, Default)]
#[doc(hidden)]
pub struct EarlierInputs(BTreeMap<HandlerId, Bytes>);

/// Some new bytes, and then a stretch of the earlier input.
#[derive(Serialize, Deserialize)]
struct Piece<'a> {
    #[serde(with = "serde_bytes")]
    new: &'a [u8],
    start: usize,
    length: usize,
}

impl EarlierInputs {
    #[inline]
    pub fn note(&mut self, step: HandlerId, input: &Bytes) {
        if input.len() >= LARGE_BYTES {
            self.0.insert(step, input.clone());
        }
    }

    fn base<'a>(&'a self, step: HandlerId, runs_input: &'a [u8]) -> &'a [u8] {
        self.0.get(&step).map_or(runs_input.trim_ascii_end(), |input| input)
    }

    /// `None` unless that saves an eighth of the `input`.
    #[inline]
    pub fn delta(&self, step: HandlerId, input: &[u8], runs_input: &[u8]) -> Option<Bytes> {
        let base = self.base(step, runs_input);
        if input.len().min(base.len()) < LARGE_BYTES {
            return None;
        }
        let pieces = pieces(input, base);
        (pieces.iter().map(|piece| piece.length).sum::<usize>() >= input.len() / 8).then(|| codec::encode(&pieces))
    }

    /// The input that had this [`delta`](Self::delta). `None` if it was made against another.
    pub fn restore(&self, step: HandlerId, mut delta: &[u8], runs_input: &[u8]) -> Option<Bytes> {
        let (base, pieces) = (self.base(step, runs_input), codec::take::<Vec<Piece>>(&mut delta).ok()?);
        let mut parts = vec![];
        for Piece { new, start, length } in pieces {
            parts.extend([new, base.get(start..)?.get(..length)?]);
        }
        Some(parts.concat().into())
    }
}

/// Greedy matching. The stride doubles after each miss, and a match is extended backwards over what was skipped.
fn pieces<'a>(input: &'a [u8], base: &[u8]) -> Vec<Piece<'a>> {
    let (mut pieces, mut done, mut skipped, mut base_done) = (vec![], 0, 0, 0);
    for _ in 0..MOST_SEARCHES {
        let at = done + skipped;
        let Some(sought) = input.get(at..at + SOUGHT_BYTES) else { break };
        let onward = memmem::find(&base[base_done..], sought).map(|found| base_done + found);
        let Some(found) = onward.or_else(|| memmem::find(&base[..base_done], sought)) else {
            skipped = 2 * skipped + SOUGHT_BYTES;
            continue;
        };
        let before = input[done..at].iter().rev().zip(base[..found].iter().rev()).take_while(|(a, b)| a == b).count();
        let after = common_prefix(&input[at..], &base[found..]);
        pieces.push(Piece { new: &input[done..at - before], start: found - before, length: before + after });
        (done, skipped, base_done) = (at + after, 0, found + after);
    }
    pieces.push(Piece { new: &input[done..], start: 0, length: 0 });
    pieces
}

fn common_prefix(left: &[u8], right: &[u8]) -> usize {
    const BLOCK: usize = 256;
    let blocks = BLOCK * left.chunks_exact(BLOCK).zip(right.chunks_exact(BLOCK)).take_while(|(a, b)| a == b).count();
    blocks + left[blocks..].iter().zip(&right[blocks..]).take_while(|(a, b)| a == b).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: HandlerId = HandlerId(1);

    fn text(seed: u64, bytes: usize) -> Vec<u8> {
        let mut dice = fastrand::Rng::with_seed(seed);
        Vec::from_iter((0..bytes).map(|_| dice.u8(b'a'..=b'z')))
    }

    /// Checks that the `input` comes back whole.
    fn size_of_delta(input: &[u8], base: &[u8]) -> Option<usize> {
        let delta = EarlierInputs::default().delta(STEP, input, base)?;
        assert_eq!(EarlierInputs::default().restore(STEP, &delta, base).as_deref(), Some(input));
        Some(delta.len())
    }

    #[test]
    fn a_context_that_grows_slides_or_is_wrapped_costs_about_what_is_new() {
        let (prompt, said, new, tools) = (text(1, 3_000), text(2, 400_000), text(3, 4_000), text(4, 20_000));
        let base = [&prompt[..], &said, &tools].concat();
        let grown = [&prompt[..], &said, &new, &tools].concat();
        let slid = [&prompt[..], &said[5_000..], &new, &tools].concat();
        let wrapped = [&new[..], &base, b"}"].concat();
        for input in [grown, slid, wrapped] {
            assert!(size_of_delta(&input, &base).is_some_and(|size| size < new.len() + 50));
        }
        assert_eq!(size_of_delta(&text(5, 400_000), &base), None);
    }

    #[test]
    fn any_edits_of_any_text_are_restored_whole() {
        let (mut dice, mut deltas) = (fastrand::Rng::with_seed(1), 0);
        for seed in 0..500 {
            let base = text(seed, dice.usize(1..3_000)).repeat(dice.usize(1..4));
            let mut input = base.clone();
            for _ in 0..dice.usize(..50) {
                let start = dice.usize(..=input.len());
                let end = input.len().min(start + dice.usize(..200));
                input.splice(start..end, text(dice.u64(..3), dice.usize(..200)));
            }
            deltas += size_of_delta(&input, &base).iter().len();
        }
        assert!(deltas > 200, "{deltas}");
    }

    #[test]
    fn each_step_refers_to_its_own_last_large_input() {
        let (mut earlier, context) = (EarlierInputs::default(), Bytes::from(text(1, 9_000)));
        earlier.note(STEP, &context);
        earlier.note(STEP, &text(2, 100).into());
        earlier.note(HandlerId(2), &text(3, 9_000).into());
        let delta = earlier.delta(STEP, &context, b"null").unwrap();
        assert_eq!(earlier.restore(STEP, &delta, b"null"), Some(context));
        assert_eq!(EarlierInputs::default().restore(STEP, &delta, b"null"), None);
    }
}
