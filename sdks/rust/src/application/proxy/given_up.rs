//! Reconciles the `drop` and `lost` commands of a worker's replay with those of the journal.
//!
//! An SDK decides when to send these, and the workflow's code does not. So a newer SDK may replay the same code and
//! send them in other decisions, or send more of them. Comparing them by position would pause such runs.

use std::{cell::LazyCell, collections::BTreeSet};

use super::decision::{Command, Misfit};

/// The numbers of the commands that some decisions have given up.
#[derive(Default)]
pub(super) struct GivenUp {
    dropped: BTreeSet<u32>,
    lost: BTreeSet<u32>,
}

impl GivenUp {
    /// Says whether the command is a `drop` or a `lost`.
    pub fn note(&mut self, command: &Command) -> bool {
        match command {
            Command::Drop(number) => self.dropped.insert(*number),
            Command::Lost(number) => self.lost.insert(*number),
            _ => return false,
        };
        true
    }

    /// Returns the decision to journal after this replay: what only the replay gave up, and then the `fresh` commands.
    ///
    /// Fails if the code keeps a command that the journal dropped, since that command's steps may have been undone. The
    /// waits that are `harmless` had nothing to undo or to give back.
    pub fn reconcile<'a>(
        mut self,
        journal: impl Iterator<Item = &'a Command>,
        fresh: Vec<Command>,
        harmless: impl FnOnce() -> BTreeSet<u32>,
    ) -> Result<Vec<Command>, Misfit> {
        let mut journaled = GivenUp::default();
        journal.for_each(|command| _ = journaled.note(command));
        let dropped = self.dropped.difference(&journaled.dropped).copied().map(Command::Drop);
        let lost = self.lost.difference(&journaled.lost).copied().map(Command::Lost);
        let commands: Vec<_> = dropped.chain(lost).chain(fresh).collect();
        commands.iter().for_each(|command| _ = self.note(command));
        let harmless = LazyCell::new(harmless);
        match journaled.dropped.difference(&self.dropped).find(|number| !harmless.contains(number)) {
            Some(number) => Err(format!("its journal has the end of wait {number}, but its code now keeps that wait")),
            None => Ok(commands),
        }
    }
}
