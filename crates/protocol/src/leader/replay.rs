//! Rebuilding workflows from their journals: all of them in a new leader, and the rewound ones after a rollback.

use std::collections::BTreeMap;

use super::{Leader, progress::Progress, runs::Run};
use crate::{
    Occurrence, RunId, codec,
    context::Context,
    ledger::{SavedRun, Write},
    speculation::Tag,
};

/// One write of a run, with the number and tag of its action if that is undecided.
type Line = (Write, Option<(u64, Tag)>);

impl Leader {
    pub(super) fn journals(&self, wanted: impl Fn(RunId) -> bool) -> BTreeMap<RunId, Vec<Line>> {
        let mut journals = BTreeMap::<RunId, Vec<Line>>::new();
        for (&id, SavedRun { start, journal, course }) in self.ledger.head.runs.iter().filter(|(id, _)| wanted(**id)) {
            let writes =
                [Write::Start(start.clone()), Write::Asked(*course)].into_iter().chain(journal.iter().cloned());
            journals.insert(id, writes.map(|write| (write, None)).collect());
        }
        for (number, action) in self.ledger.head.undecided.iter() {
            let record = action.record();
            if let Some(origin) = record.origin.filter(|origin| record.advances_run() && wanted(origin.run)) {
                let lines = record.writes.into_iter().map(|write| (write, Some((number, action.full_tag()))));
                journals.entry(origin.run).or_default().extend(lines);
            }
        }
        journals
    }

    pub(super) fn replay_runs(&mut self, wanted: impl Fn(RunId) -> bool, context: &mut Context) {
        let journals = self.journals(wanted);
        // Every run must be listed before any sends a chain, because chains carry the floor.
        for (&id, journal) in &journals {
            let Some((Write::Start(start), undecided)) = journal.first() else { unreachable!("a start settles first") };
            self.runs.by_key.insert(start.key.clone(), id);
            let run = self.runs.live.entry(id).or_insert_with(|| Run::new(start.clone(), context.now));
            run.discarded |= self.ledger.head.discarded.get(&id).unwrap_or(&0);
            run.first_action = undecided.as_ref().map(|(number, _)| *number);
            run.attempt = run.attempt.saturating_add(1);
        }
        journals.into_iter().for_each(|(id, journal)| self.replay(id, journal, context));
    }

    fn replay(&mut self, id: RunId, journal: Vec<Line>, context: &mut Context) {
        self.begin(id, context);
        self.run(id).progress.expect(&journal);
        let has_ended = matches!(journal.last(), Some((Write::End(_), _)));
        for (write, undecided) in journal {
            let progress = &mut self.run(id).progress;
            if let Some((number, tag)) = undecided {
                (progress.newest, progress.tag, progress.unannounced) = (Some(number), tag, true);
            }
            let replayed = match write {
                Write::End(ending) => {
                    progress.ending = context.store.check(codec::decode(&ending));
                    Ok(())
                }
                _ if has_ended => Ok(()),
                Write::Asked(_) => Ok(()),
                Write::Occurred(occurrence) if matches!(*occurrence, Occurrence::Patched(_)) => Ok(()),
                Write::Occurred(occurrence) if !progress.witness(&occurrence) => {
                    Err(format!("its journal has {occurrence} at line {}, but its code does not", progress.lines))
                }
                _ if progress.execution.is_none() => Ok(()),
                Write::Journal { position, result } if progress.accept(position, &result).is_none() => {
                    let step = context.application.name_of(result.last);
                    Err(format!("its journal has `{step}` in the chain at step {position}, but its code does not"))
                }
                _ => progress.advance(&context.application),
            };
            replayed.unwrap_or_else(|why| self.pause(id, why, context));
        }
        if !has_ended && let Err(why) = self.run(id).progress.check_replayed() {
            self.pause(id, why, context);
        }
        if self.run(id).progress.is_finished() {
            // Mended code has got further on this journal than the code that wrote it.
            let origin = self.own_origin(id);
            self.advance(origin, None, context);
        } else {
            self.carry_on(id, context);
        }
    }
}

impl Progress {
    /// Takes from the journal what must be known before the code runs.
    fn expect(&mut self, journal: &[Line]) {
        let Some(mut patches) = self.execution.as_ref().map(|execution| execution.patches()) else { return };
        patches.is_replaying = true;
        for (write, _) in journal {
            if let Write::Asked(course) = write {
                self.journaled_course = *course;
            } else if let Write::Occurred(occurrence) = write
                && let Occurrence::Patched(name) = &**occurrence
            {
                patches.journaled.push(name.clone());
            }
        }
    }

    /// The code has seen the whole journal, and must have done all that the journal says it did.
    fn check_replayed(&mut self) -> Result<(), String> {
        let Some(mut patches) = self.execution.as_ref().map(|execution| execution.patches()) else { return Ok(()) };
        patches.is_replaying = false;
        if let Some(name) = patches.journaled.first() {
            return Err(format!("its journal has patch `{name}`, but its code does not"));
        }
        let (asked, journaled) = (self.course.chains, self.journaled_course.chains);
        if asked < journaled {
            return Err(format!("it had sent {journaled} chains of steps, but its code now sends only {asked}"));
        }
        Ok(())
    }
}
