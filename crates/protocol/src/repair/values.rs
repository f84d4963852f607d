//! The inputs and results of a run's steps, as far as its journal has them.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Build, RunJournal};
use crate::{Failure, application::StandingMarks, state_machine::Write};

/// A value that one step of a chain hands to the next never comes home, so a chain has only its first key and input and its last result.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StepValues {
    pub key: Option<String>,
    pub input: Option<Bytes>,
    pub result: Option<Bytes>,
}

impl RunJournal {
    /// By the steps' positions. Keys and inputs end where the journal ceases to fit linked code.
    pub fn values(&self, build: Build) -> BTreeMap<u32, StepValues> {
        let mut values = BTreeMap::<u32, StepValues>::new();
        for chain in self.reread(build).chains {
            for (position, key) in (chain.position..).zip(chain.command.keys.iter()) {
                values.entry(position).or_default().key = Some(key.into());
            }
            values.entry(chain.position).or_default().input = Some(chain.command.value().0);
        }
        let results = self.writes.iter().filter_map(|write| match write {
            Write::Journal { position, result } => Some((*position, result)),
            _ => None,
        });
        let last = self.end.iter().filter_map(|(last, _)| last.result.as_ref()).map(|(at, result)| (*at, result));
        for (position, result) in results.chain(last) {
            if let Ok(mut output) = result.outcome.clone().or_else(Failure::into_output) {
                _ = StandingMarks::take_from(&mut output);
                values.entry(position + result.succeeded.saturating_sub(1)).or_default().result = Some(output);
            }
        }
        values
    }
}
