//! The timers that a replay sets differently from the journal. Those that are still open are set again, as in linked code.

use std::{collections::BTreeMap, sync::Arc};

use super::decision::{Command, Decision, Misfit, Seed, Wait};
use crate::frames::Flags;

#[derive(Clone, Default)]
pub(super) struct Timers {
    /// By number, the latest time of each that has been set again.
    reset: BTreeMap<u32, u64>,
    /// By number, the build that last set each timer again after one had fired too early.
    postponed_by: BTreeMap<u32, Arc<str>>,
    /// It waits for its turn to be journaled.
    pub accepted: Option<Arc<Decision>>,
    /// These are journaled, and the proxy has yet to carry them out.
    pub due: Vec<(u32, Flags, u64)>,
}

/// What the trial of a sleeping run has found. It holds only for the history that was tried.
#[doc(hidden)]
pub struct Retiming {
    pub(super) history: (Option<Seed>, usize),
    pub(super) decision: Arc<Decision>,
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

    /// A build that postpones a fired timer twice takes its time from outside the flow, so the timer might never be due.
    pub fn check_postponement(&self, timer: &Command, build: &Arc<str>) -> Result<(), Misfit> {
        match timer {
            Command::Retime { number, .. } if self.postponed_by.get(number) == Some(build) => {
                Err("its code gives a timer a later time in each replay; take the time from `flow.now()`".into())
            }
            _ => Ok(()),
        }
    }

    /// Takes any journaled decision, and gives the numbers of the timers that it sets again.
    pub fn deliver(&mut self, decision: &Decision) -> Vec<u32> {
        let timers = decision.commands.iter().map_while(|command| match *command {
            Command::Retime { number, flags, until_ms } => Some((number, flags, until_ms)),
            _ => None,
        });
        self.reset.extend(timers.clone().map(|(number, _, until_ms)| (number, until_ms)));
        self.postponed_by.extend(timers.clone().filter_map(|(number, ..)| Some((number, decision.build.clone()?))));
        self.due.extend(timers.clone());
        timers.map(|(number, ..)| number).collect()
    }
}

/// It names a `build` only if that has postponed a timer that had fired.
pub(super) fn decision_of(commands: Vec<Command>, build: Option<Arc<str>>) -> Option<Arc<Decision>> {
    (!commands.is_empty()).then(|| Arc::new(Decision { time_ms: 0, seed: None, build, commands }))
}
