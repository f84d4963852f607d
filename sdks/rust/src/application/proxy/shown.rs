//! The views and labels of a replay. New code may show other values than the journal has, and the next decision carries those.

use std::collections::{BTreeMap, BTreeSet};

use super::decision::{Command, Decision};
use crate::{application::limits::JOURNAL_BYTES, codec};

/// Of the journal's views and labels over the replay's. A value that differs in every replay must not fill the journal.
const MOST_SURPLUS_BYTES: usize = JOURNAL_BYTES / 16;

#[derive(Default)]
pub(super) struct Shown {
    last: BTreeMap<Subject, Command>,
    replayed_bytes: usize,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Label(String),
    View(String),
}

fn subject_of(command: &Command) -> Option<Subject> {
    match command {
        Command::Label { name, .. } => Some(Subject::Label(name.clone())),
        Command::Publish { name, .. } => Some(Subject::View(name.clone())),
        _ => None,
    }
}

impl Shown {
    pub fn note(&mut self, replayed: Command) {
        self.replayed_bytes += codec::size(&replayed);
        self.last.extend(subject_of(&replayed).map(|subject| (subject, replayed)));
    }

    /// What differs from the journal's last values, and is not set again by the `fresh` commands. Removals come first.
    pub fn changes<'a>(mut self, decided: impl Iterator<Item = &'a Decision>, fresh: &[Command]) -> Vec<Command> {
        if self.last.is_empty() {
            return vec![];
        }
        let (mut journaled, mut journaled_bytes) = (BTreeMap::new(), 0);
        for command in decided.flat_map(|decision| &decision.commands).filter(|it| it.is_for_show()) {
            journaled_bytes += codec::size(command);
            if let Command::Unlabel(name) = command {
                journaled.remove(&Subject::Label(name.clone()));
            }
            journaled.extend(subject_of(command).map(|subject| (subject, command)));
        }
        if journaled_bytes > self.replayed_bytes + MOST_SURPLUS_BYTES {
            return vec![];
        }
        let fresh: BTreeSet<_> = fresh.iter().filter_map(subject_of).collect();
        let removals = journaled.keys().filter_map(|subject| match subject {
            Subject::Label(name) if !self.last.contains_key(subject) && !fresh.contains(subject) => {
                Some(Command::Unlabel(name.clone()))
            }
            _ => None,
        });
        let removals: Vec<_> = removals.collect();
        self.last.retain(|subject, replayed| match journaled.get(subject) {
            _ if fresh.contains(subject) => false,
            Some(&last) => last != replayed,
            None => true,
        });
        removals.into_iter().chain(self.last.into_values()).collect()
    }
}
