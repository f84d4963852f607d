//! Finds a run's input inside another of its values, so that its bytes are logged only once.
//!
//! Workflows often wrap their input for a step, as in `{id, order}`, or give it back as a part of their output.

use std::ops::Range;

/// A shorter input is not worth a reference.
const LEAST_BYTES: usize = 32;
/// How far into a value the input may begin. It bounds the search.
const FURTHEST: usize = 256;

/// Where the `input` lies in the `value`. It may miss one, and never compares more than one place in full.
pub fn find_input(value: &[u8], input: &[u8]) -> Option<Range<usize>> {
    let ends = |bytes: &[u8]| Some((*bytes.first_chunk::<8>()?, *bytes.last_chunk::<8>()?));
    let sought = ends(input).filter(|_| input.len() >= LEAST_BYTES)?;
    let start = value.windows(input.len()).take(FURTHEST).position(|window| ends(window) == Some(sought))?;
    Some(start..start + input.len()).filter(|found| value[found.clone()] == *input)
}
