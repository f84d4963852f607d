//! The inputs that linked code has given to `Flow::undo_with`, journaled as they are named.
//!
//! An undo must reverse what was done. A later build whose type has lost a field would name it with less.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::{
    Flow, Occurrence,
    flow::Exchange,
    route::{Route, Target},
};
use crate::value::Reader;

/// Past this, a run journals no more of them. One action may name far more than a log entry could hold.
const JOURNALED_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct UndoInputs {
    /// Those in the journal that a replay has yet to reach, by the digests of their steps and keys.
    expected: BTreeMap<u64, VecDeque<Bytes>>,
    bytes: usize,
    /// By their keys' hashes, the latest replayed chains that first left with another input: the code's, and that one.
    of_chains: BTreeMap<u64, (Bytes, Bytes)>,
}

impl UndoInputs {
    pub fn note_first_input(&mut self, key: u64, input: &Bytes, first: &Bytes) {
        self.of_chains.insert(key, (input.clone(), first.clone()));
    }

    /// Before a replay.
    pub fn expect(&mut self, line: &Occurrence) {
        if let Occurrence::UndoNamed { digest, input } = line {
            self.expected.entry(*digest).or_default().push_back(input.clone());
            self.bytes += input.len();
        }
    }
}

impl Flow {
    /// The input that this undo was first named with, if that is equal to `input` as this build's type reads them.
    pub(super) fn first_input_of(&self, undo: &Target, input: Bytes, reader: Reader) -> Bytes {
        // Only an object has fields to lose.
        if !input.contains(&b'{') {
            return input;
        }
        let digest = Route::from(undo).digest;
        let first = self.exchange().rare.undo_inputs.expected.get(&digest).and_then(|inputs| inputs.front().cloned());
        let first = first.filter(|first| *first == input || reader.equal(first, &input) == Some(true));
        let Exchange { rare, patches, .. } = &mut *self.exchange();
        let undo_inputs = &mut rare.undo_inputs;
        if let Some(first) = first {
            undo_inputs.expected.get_mut(&digest).and_then(VecDeque::pop_front);
            return first;
        }
        // The step may have left under an earlier build, which never got to name its undo.
        let of_chain = undo_inputs.of_chains.get(&undo.owner().1).filter(|(given, _)| *given == input);
        let input = of_chain.map_or(input, |(_, first)| first.clone());
        if !patches.is_replaying() && undo_inputs.bytes + input.len() <= JOURNALED_BYTES {
            undo_inputs.bytes += input.len();
            patches.add_fresh(Occurrence::UndoNamed { digest, input: input.clone() });
        }
        input
    }
}
