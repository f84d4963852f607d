//! What a run gave its chains, children and undos: journaled as they are sent, and compared when it is replayed.
//!
//! Steps and keys alone cannot tell two payments apart. Code that swapped them would take the first one's result for the
//! second, and then make the first again. Plain steps count too, since an effect may be given what one of them returns.

use std::collections::VecDeque;

use bytes::Bytes;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    HandlerId,
    application::{Command, EarlierInputs},
    state_machine::{GivenInput, Write, find_input},
};

/// Past this, a run's inputs are kept as digests. One action may ask for far more than a log entry could hold.
const WHOLE_BYTES: usize = 4 << 20;

/// So many bytes that a type has been asked about count as one unit of a [slice](super::slice).
const READ_BYTES_OF_A_UNIT: usize = 8;

#[derive(Default)]
pub struct Inputs {
    started_with: Bytes,
    /// Of the inputs and deltas that the journal has.
    whole_bytes: usize,
    earlier: EarlierInputs,
    /// Those in the journal that a replay has yet to reach, each with its first step.
    expected: VecDeque<(HandlerId, GivenInput)>,
    /// Of the inputs that a type has been asked about since that was last counted.
    read_bytes: usize,
}

impl Inputs {
    pub fn new(started_with: Bytes) -> Inputs {
        Inputs { started_with, ..Inputs::default() }
    }

    /// A workflow's input that an earlier version stored may be followed by white space.
    fn is_as_started(&self, value: &[u8]) -> bool {
        value.trim_ascii_end() == self.started_with.trim_ascii_end()
    }

    /// The journal's line for a chain that is about to be sent for the first time.
    pub fn record(&mut self, command: &Command) -> Write {
        let (value, reader) = command.value();
        let steps: SmallVec<_> = command.hops.iter().map(|hop| hop.handler).collect();
        let input = if command.is_decided {
            GivenInput::Decided
        } else if self.is_as_started(&value) {
            GivenInput::AsStarted
        } else {
            self.keep(first_of(&steps), &value).unwrap_or_else(|| {
                self.read_bytes += value.len();
                GivenInput::Digest { bytes: xxh3_64(&value), meaning: reader.digest(&value) }
            })
        };
        Write::Chain { steps, input }
    }

    /// `None` if the journal has no room for the `value`.
    fn keep(&mut self, step: HandlerId, value: &Bytes) -> Option<GivenInput> {
        let delta = self.earlier.delta(step, value, &self.started_with);
        let whole_bytes = self.whole_bytes + delta.as_ref().unwrap_or(value).len();
        self.whole_bytes = (whole_bytes <= WHOLE_BYTES).then_some(whole_bytes)?;
        self.earlier.note(step, value);
        Some(delta.map(GivenInput::Delta).unwrap_or_else(|| {
            match find_input(value, self.started_with.trim_ascii_end()) {
                Some(found) => GivenInput::AroundStart(value.slice(..found.start), value.slice(found.end..)),
                None => GivenInput::Whole(value.clone()),
            }
        }))
    }

    pub fn journaled_bytes(&self) -> usize {
        self.whole_bytes
    }

    /// Before a replay. Other code may ask for a chain at an earlier line than the one that journaled it.
    pub fn expect<'a>(&mut self, journal: impl Iterator<Item = &'a Write>) {
        for write in journal {
            if let Write::Chain { steps, input } = write {
                let input = match input {
                    GivenInput::AroundStart(before, after) => {
                        GivenInput::Whole([before, self.started_with.trim_ascii_end(), after].concat().into())
                    }
                    other => other.clone(),
                };
                if let GivenInput::Whole(kept) | GivenInput::Delta(kept) = &input {
                    self.whole_bytes += kept.len();
                }
                self.expected.push_back((first_of(steps), input));
            }
        }
    }

    /// Takes the code's next chain. An error says that the journal has another. Gives the journal's input if that
    /// is equal without being the same bytes.
    pub fn compare(&mut self, command: &Command) -> Result<Option<Bytes>, &'static str> {
        let Some((step, mut expected)) = self.expected.pop_front() else { return Ok(None) };
        if let GivenInput::Delta(delta) = &expected {
            let whole = self.earlier.restore(step, delta, &self.started_with);
            expected = GivenInput::Whole(whole.ok_or("its journal lacks the input that this one refers to")?);
        }
        if let GivenInput::Whole(whole) = &expected {
            self.earlier.note(step, whole);
        }
        let (value, reader) = command.value();
        let is_unchanged = match &expected {
            GivenInput::AsStarted => self.is_as_started(&value),
            GivenInput::Whole(earlier) => value == *earlier,
            GivenInput::Digest { bytes, .. } => xxh3_64(&value) == *bytes,
            GivenInput::Decided => command.is_decided,
            GivenInput::AroundStart(..) | GivenInput::Delta(_) => unreachable!("it has been made whole"),
        };
        if is_unchanged {
            return Ok(None);
        }
        self.read_bytes += value.len();
        let (is_equal, first) = match expected {
            GivenInput::AsStarted => (reader.equal(&self.started_with, &value), Some(self.started_with.clone())),
            GivenInput::Whole(earlier) => (reader.equal(&earlier, &value), Some(earlier)),
            GivenInput::Digest { meaning, .. } => (Some(reader.digest(&value) == meaning), None),
            GivenInput::Decided | GivenInput::AroundStart(..) | GivenInput::Delta(_) => {
                return Err("it was begun by a worker");
            }
        };
        match is_equal {
            _ if crate::mutant("replay-ignores-inputs") => Ok(first),
            Some(true) => Ok(first),
            Some(false) => Err("its journal has another input there"),
            None => {
                Err("its journal has another input there, which this build cannot read without dropping part of it")
            }
        }
    }

    pub fn take_work(&mut self) -> usize {
        std::mem::take(&mut self.read_bytes) / READ_BYTES_OF_A_UNIT
    }
}

fn first_of(steps: &[HandlerId]) -> HandlerId {
    steps.first().copied().unwrap_or(HandlerId(0))
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};

    use super::*;
    use crate::value::encode_from_client;

    #[test]
    fn an_input_that_skips_a_field_and_is_passed_on_is_neither_journaled_nor_read_again() {
        #[derive(PartialEq, Serialize, Deserialize)]
        struct Order {
            item: String,
            #[serde(skip_serializing_if = "Option::is_none")]
            coupon: Option<u8>,
        }
        let order = Order { item: "kite".into(), coupon: None };
        let (mut inputs, step) = (Inputs::new(encode_from_client(&order).unwrap()), Command::of_input(&order));
        let line = inputs.record(&step);
        assert!(matches!(line, Write::Chain { input: GivenInput::AsStarted, .. }));

        inputs.expect([line].iter());
        assert_eq!((inputs.compare(&step), inputs.take_work()), (Ok(None), 0));
    }

    #[test]
    fn input_that_wraps_the_runs_own_is_journaled_without_it_and_still_compared_whole() {
        let order = "kite ".repeat(20);
        let inputs = || Inputs::new(encode_from_client(&order).unwrap());
        let wrapped = |id: u8, order: &str| Command::of_input(&(id, order.to_owned(), true));
        let line = inputs().record(&wrapped(1, &order));
        assert!(crate::codec::size(&line) < 20, "{line:?}");

        for (step, is_same) in [(wrapped(1, &order), true), (wrapped(2, &order), false), (wrapped(1, "kite"), false)] {
            let mut replayed = inputs();
            replayed.expect([&line].into_iter());
            assert_eq!(replayed.compare(&step).is_ok(), is_same);
        }
    }

    #[test]
    fn a_growing_input_is_journaled_by_what_is_new_and_still_compared_whole() {
        let context = |turns: u32| Command::of_input(&Vec::from_iter(0..500 * turns));
        let mut inputs = Inputs::default();
        let lines = Vec::from_iter((1..=3).map(|turns| inputs.record(&context(turns))));
        assert!(crate::codec::size(&lines) < context(3).input.len() + 100);

        for (last, is_same) in [(context(3), true), (Command::of_input(&Vec::from_iter(1..1_500u32)), false)] {
            let mut replayed = Inputs::default();
            replayed.expect(lines.iter());
            assert!((1..=2).all(|turns| replayed.compare(&context(turns)) == Ok(None)));
            assert_eq!(replayed.compare(&last).is_ok(), is_same);
            assert!(crate::codec::size(&replayed.record(&context(4))) < 3_000, "it goes on by deltas");
        }
    }
}
