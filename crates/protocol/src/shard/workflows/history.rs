//! The lines of a run's [history](crate::history) that do not follow from its journal, which its home logs with each action.

use super::{Run, Workflows, journal};
use crate::{
    RunId,
    application::shorten,
    history::{
        CallAttempts, FAILED_CALL_LABEL, Line, Rollback, RunEvent, RunHistory, Summary, TEXT_BYTES, append_lines_of,
    },
    state_machine::{Head, Origin, Write},
};

impl Workflows {
    /// After the run's code has run, and before that action is logged.
    pub(super) fn note_labels(&mut self, id: RunId) {
        let Run { progress, summary, .. } = self.live.get_mut(&id).expect("the run is live");
        let Some(labels) = progress.phase.execution().and_then(|execution| execution.take_labels()) else { return };
        for (name, value) in labels.iter().filter(|(name, value)| summary.set_label(name, value)) {
            Line::Label(name, value).append_to(&mut self.history_lines);
        }
    }

    /// Labels the run if the call at this position was under way in a failover, so that an incident can name it.
    pub(super) fn note_failed_call(&mut self, id: RunId, position: u32, calls: &[CallAttempts]) {
        let is_it =
            |call: &CallAttempts| call.position == position && call.last_error.as_deref() == Some(CallAttempts::LOST);
        let (name, value) = FAILED_CALL_LABEL;
        if calls.iter().any(is_it) && self.run(id).summary.set_label(name, value) {
            Line::Label(name, value).append_to(&mut self.history_lines);
        }
    }
}

impl Run {
    /// Adds the rest of an action's history to the `lines` that have been noted for it.
    pub(super) fn complete_history(&mut self, is_first: bool, lines: &mut Vec<u8>, now: crate::WallTime) {
        let noted = lines.len();
        let mut stamp = |line: Line| {
            self.summary.note(&line);
            line.append_to(lines);
        };
        match self.progress.lineage {
            None if is_first => stamp(Line::Started(now)),
            Some(lineage) if is_first => {
                lineage.started.into_iter().for_each(|started| stamp(Line::Started(started)));
                if let Some((time, by_parent)) = self.progress.inherited_cancellation.take() {
                    stamp(Line::Time(time));
                    stamp(Line::Cancelled { by_parent });
                }
                stamp(Line::Time(now));
            }
            _ => stamp(Line::Time(now)),
        }
        lines.rotate_left(noted);
        while let unlogged @ 1.. = self.discarded & !self.rare.logged_rollbacks {
            let attempt = unlogged.trailing_zeros() as u8;
            let bit = Origin::attempt_bit(attempt);
            let known = self.rare.losses.iter().find(|it| Origin::attempt_bit(it.attempt) == bit);
            Line::RolledBack(known.copied().unwrap_or(Rollback { attempt, at: now, lost: None })).append_to(lines);
            self.rare.logged_rollbacks |= bit;
        }
        if self.progress.phase.killing().is_some() {
            self.progress.stopped_calls.drain(..).for_each(|call| Line::Attempts(call).append_to(lines));
        }
        let journaled = self.progress.journaled_digest.steps;
        for sent in self.progress.sent.iter().rev().take_while(|sent| sent.position >= journaled) {
            if let Some(child) = sent.command.child_step() {
                let (position, id) = (sent.position, &shorten(child.id, TEXT_BYTES));
                Line::Child { position, id, purpose: child.purpose, awaited_at: child.awaited_at }.append_to(lines);
            }
        }
    }

    /// Before a replay. A rollback that was in a discarded action is thereby logged again with the next.
    pub(super) fn recall_history(&mut self, journal: &[journal::Line]) {
        self.summary = Summary::default();
        self.rare.if_used_mut().into_iter().for_each(|rare| rare.logged_rollbacks = 0);
        let logged =
            journal.iter().filter_map(|(write, _)| if let Write::History(it) = write { Some(it) } else { None });
        for line in logged.flat_map(|lines| Line::all_in(lines)) {
            self.summary.note(&line);
            if let Line::RolledBack(rollback) = line {
                self.rare.logged_rollbacks |= Origin::attempt_bit(rollback.attempt);
                let is_new = self.rare.losses.iter().all(|known| known.lost != rollback.lost);
                self.rare.losses.extend(is_new.then_some(rollback));
            }
        }
        self.discarded |= self.rare.logged_rollbacks;
    }

    /// When its history says that it was cancelled, and whether by its parent.
    pub(super) fn cancellation(&self, id: RunId, head: &Head) -> Option<(crate::WallTime, bool)> {
        let (_, events) = self.history(id, head).read().ok()?;
        events.into_iter().find_map(|(time, event)| match event {
            RunEvent::Cancelled { by_parent } => Some((time?, by_parent)),
            _ => None,
        })
    }

    /// For a run that is in memory.
    pub(super) fn history(&self, id: RunId, head: &Head) -> RunHistory {
        let mut lines = vec![];
        journal::journal_of(head, id).iter().for_each(|(write, _)| append_lines_of(write, &mut lines));
        self.progress.unlogged_calls().for_each(|call| Line::Attempts(call.clone()).append_to(&mut lines));
        RunHistory { input: self.start.input.clone(), output: None, lines: lines.into() }
    }
}
