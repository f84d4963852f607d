//! The timers that a replay sets differently from the journal. If another build has moved one that is still open, it is set
//! again, as in linked code. A build that moves its own timer takes the time from outside the flow, and does not fit.

use std::{collections::BTreeMap, sync::Arc};

use super::decision::{Command, Decision, Misfit, Wait};
use crate::frames::Flags;

#[derive(Clone, Default)]
pub(super) struct Timers {
    /// By number, the latest time of each that has been set again.
    reset: BTreeMap<u32, u64>,
    /// By number, the build that last set each of those.
    reset_by: BTreeMap<u32, Arc<str>>,
    /// It waits for its turn to be journaled.
    pub accepted: Option<Arc<Decision>>,
    /// These are journaled, and the proxy has yet to carry them out.
    pub due: Vec<(u32, Flags, u64)>,
}

impl Timers {
    /// For a command of a replay, which has this number if it is a timer.
    pub fn change(&self, number: u32, journaled: &Command, replayed: &Command) -> Option<Command> {
        let (Command::Ask(flags, Wait::Sleep { until_ms: first }), &Command::Ask(_, Wait::Sleep { until_ms })) =
            (journaled, replayed)
        else {
            return None;
        };
        (*self.reset.get(&number).unwrap_or(first) != until_ms).then_some(Command::Retime {
            number,
            flags: *flags,
            until_ms,
        })
    }

    /// For a timer that this `build` has moved, and that `first` had set.
    pub fn check_move(&self, number: u32, first: Option<&Arc<str>>, build: &Arc<str>) -> Result<(), Misfit> {
        let last = if self.reset.contains_key(&number) { self.reset_by.get(&number) } else { first };
        if last != Some(build) {
            return Ok(());
        }
        Err("one build of its code gives a timer another time in a replay; take the time from `flow.now()`, or give \
             changed code or settings another build label"
            .into())
    }

    /// Takes any journaled decision, and gives the numbers of the timers that it sets again.
    pub fn deliver(&mut self, decision: &Decision) -> Vec<u32> {
        let timers = decision.commands.iter().map_while(|command| match *command {
            Command::Retime { number, flags, until_ms } => Some((number, flags, until_ms)),
            _ => None,
        });
        self.reset.extend(timers.clone().map(|(number, _, until_ms)| (number, until_ms)));
        self.reset_by.extend(timers.clone().filter_map(|(number, ..)| Some((number, decision.build.clone()?))));
        self.due.extend(timers.clone());
        timers.map(|(number, ..)| number).collect()
    }
}

pub(super) fn decision_of(commands: Vec<Command>, build: &Arc<str>) -> Option<Arc<Decision>> {
    (!commands.is_empty()).then(|| Arc::new(Decision { time_ms: 0, seed: None, build: Some(build.clone()), commands }))
}
