//! What a child that has succeeded tells its parent of its steps, so that the parent can match them with its losers' undos.
//!
//! The marks travel in front of the child's output, and the parent's books take them off before any code sees that.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Purpose,
    child_twins::{ANY_KEY, MOST_REPORTED, Mark},
    flow::Exchange,
    ledger::SentStep,
};
use crate::codec;

/// No JSON has this byte.
const HEADING: u8 = 0xff;

/// One mark for each step that stands, in a run and in the children that it has awaited. Runtime version 22 cannot read them.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[doc(hidden)]
pub struct StandingMarks(pub(super) Box<[Mark]>);

impl StandingMarks {
    pub fn in_front_of(&self, output: &[u8]) -> Bytes {
        [&codec::encode(&(HEADING, self)), output].concat().into()
    }

    /// Leaves the output as the child's code gave it.
    pub fn take_from(answer: &mut Bytes) -> Option<StandingMarks> {
        let mut output = answer.strip_prefix(&[HEADING])?;
        let marks = codec::take(&mut output).ok()?;
        *answer = answer.slice(answer.len() - output.len()..);
        Some(marks)
    }
}

impl Exchange {
    /// For a run that has succeeded. One that cannot list its steps may have any key, as may one that has continued.
    pub(super) fn standing_marks(&self) -> StandingMarks {
        let mut marks = BTreeSet::from_iter(self.is_successor.then_some(ANY_KEY));
        for step in self.ledger.steps().filter(|step| self.stands(step)) {
            match (step.entry.purpose, self.ledger.standing_in_children.get(&step.position)) {
                (_, Some(StandingMarks(of_child))) => marks.extend(of_child),
                (Some(Purpose::AwaitEnd), None) => _ = marks.insert(ANY_KEY),
                _ => _ = marks.insert(self.mark_of(&step)),
            }
            if marks.len() > MOST_REPORTED {
                return StandingMarks([ANY_KEY].into());
            }
        }
        StandingMarks(marks.into_iter().collect())
    }

    /// Any undo of its key may reverse a step that has an undo. Another is reversed only by the undo of a try of the same step.
    pub(super) fn mark_of(&self, step: &SentStep) -> Mark {
        if step.has_own_undo() || self.debts.named_keys.contains(&step.owner.1) { step.owner.1 } else { step.mark() }
    }
}
