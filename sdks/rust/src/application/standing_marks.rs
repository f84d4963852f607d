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
};
use crate::codec;

/// No JSON has this byte.
const HEADING: u8 = 0xff;

/// Says that the run, or a child that it has awaited, has spawned a child, and has neither seen its end nor accounted for it.
pub(super) const LEAVES_SPAWN: Mark = 1;

/// The keys of the steps that stand and of the named undos, in a run and in the children that it has awaited. A step with no undo
/// counts too, since a run above it may have named one. Runtime version 22 cannot read them.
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
        let mut of_children = self.ledger.rare.standing_in_children.values();
        let leaves_own = self.ledger.spawns().any(|(spawn, join)| join.is_none() && !spawn.entry.is_accounted_for);
        if leaves_own || of_children.any(|it| it.0.contains(&LEAVES_SPAWN)) {
            return StandingMarks([LEAVES_SPAWN].into());
        }
        let named = self.debts.rare.named_keys.iter().copied().take(MOST_REPORTED + 1);
        let mut marks = BTreeSet::from_iter(named.chain(self.is_successor.then_some(ANY_KEY)));
        for step in self.ledger.steps().filter(|step| self.stands(step)) {
            match (step.entry.purpose, self.ledger.rare.standing_in_children.get(&step.position)) {
                (_, Some(StandingMarks(of_child))) => marks.extend(of_child),
                (Some(Purpose::AwaitEnd), None) => _ = marks.insert(ANY_KEY),
                (Some(_), None) => {}
                (None, None) => _ = marks.insert(step.owner.1),
            }
            if marks.len() > MOST_REPORTED {
                break;
            }
        }
        StandingMarks(if marks.len() > MOST_REPORTED { [ANY_KEY].into() } else { marks.into_iter().collect() })
    }
}
