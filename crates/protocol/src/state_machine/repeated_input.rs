//! Finds a run's input inside another of its values, so that its bytes are logged only once.
//!
//! Workflows often wrap their input for a step, as in `{id, order}`, or give it back as a part of their output.

use std::ops::Range;

use bytes::Bytes;

/// A shorter input is not worth a reference.
const LEAST_BYTES: usize = 32;
/// The input must begin within so many bytes. That bounds the search, and its place fits in a byte.
const FURTHEST: usize = 256;

/// Where the `input` lies in the `value`. It may miss one, and never compares more than one place in full.
pub fn find_input(value: &[u8], input: &[u8]) -> Option<Range<usize>> {
    let ends = |bytes: &[u8]| Some((*bytes.first_chunk::<8>()?, *bytes.last_chunk::<8>()?));
    let sought = ends(input).filter(|_| input.len() >= LEAST_BYTES)?;
    let start = value.windows(input.len()).take(FURTHEST).position(|window| ends(window) == Some(sought))?;
    Some(start..start + input.len()).filter(|found| value[found.clone()] == *input)
}

/// Begins an output from which the input has been cut. Its place follows, and then the rest. No JSON begins with this byte.
const CUT: u8 = 0xff;

/// What an ending keeps of an `output` that has the run's `input` in it. `None` if it keeps the output whole.
pub fn cut_input(output: &[u8], input: &[u8]) -> Option<Bytes> {
    let Range { start, end } = find_input(output, input)?;
    Some([&[CUT, start as u8], &output[..start], &output[end..]].concat().into())
}

/// Gives an ending's output its `input` back, if that was [cut](cut_input).
pub fn restore_input(output: &mut Bytes, input: &[u8]) {
    if let [CUT, start, rest @ ..] = &output[..]
        && let Some((before, after)) = rest.split_at_checked(usize::from(*start))
    {
        *output = [before, input, after].concat().into();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn output_is_restored_whole_wherever_its_input_lies_and_whatever_resembles_it() {
        let input = format!("[\"first end\",{},\"last end\"]", "1".repeat(20));
        let look_alike = input.replace("111,", "112,");
        for (before, after, is_cut) in [
            (String::new(), "", true),
            (" ".repeat(FURTHEST - 1), "}", true),
            (" ".repeat(FURTHEST), "}", false),
            (look_alike, "", false),
            ("[".into(), &input, true),
        ] {
            let output = Bytes::from(format!("{before}{input}{after}"));
            let cut = cut_input(&output, input.as_bytes());
            assert_eq!(cut.as_ref().map(Bytes::len), is_cut.then(|| output.len() - input.len() + 2));
            let mut kept = cut.unwrap_or(output.clone());
            restore_input(&mut kept, input.as_bytes());
            assert_eq!(kept, output);
        }
    }
}
