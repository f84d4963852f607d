//! Rebuilding a workflow from its journal.
//!
//! The code may not be the code that wrote the journal. It must ask for the very same steps, with the same keys and
//! inputs, and for no more. The run is then as if this code had run it from the start. Otherwise it is paused.

use bytes::Bytes;

use super::{
    journal::{Line, settled_lines},
    phase::Phase,
    progress::Progress,
    repairs::Repairs,
};
use crate::{
    Catalog, Occurrence, ShardId,
    context::Environment,
    state_machine::{Inheritance, SavedRun, Write},
};

pub(super) fn inheritance_in(journal: &[Line]) -> Option<&Inheritance> {
    journal.iter().find_map(|(write, _)| if let Write::Inherit(it) = write { Some(&**it) } else { None })
}

impl Progress {
    /// Replays an evicted run without sending or logging anything, to see how this build's code stands to it. `None` if
    /// that takes more than a slice.
    pub fn of_trial_replay(home: ShardId, run: &SavedRun, env: &Environment) -> Option<Progress> {
        let (journal, mut progress): (Vec<Line>, _) = (settled_lines(run).collect(), Progress::default());
        if let Err(hindrance) = progress.begin(home, &run.start, inheritance_in(&journal), env) {
            progress.phase = Phase::Paused(hindrance.why());
        }
        let mut replay = Replay::new(journal, progress);
        let mut progress = std::mem::take(&mut replay.progress);
        while let Some((write, _)) = replay.lines.next() {
            if progress.work > env.settings.slice_units {
                return None;
            }
            let unknown = unknown_step_in(&write, &progress, &env.catalog);
            if let Some(why) = unknown.or_else(|| replay.feed(write, &mut progress, &env.catalog).err()) {
                progress.stop_code(Phase::Paused(why));
            }
        }
        Some(progress)
    }
}

/// One pass of the code over a journal.
pub struct Replay {
    pub(super) lines: std::vec::IntoIter<Line>,
    pub(super) has_ended: bool,
    /// That of its ending, which is the next line.
    pub(super) appendix: Bytes,
    /// Between two slices it is kept here, so that nothing acts on a run that stands in its own past.
    pub(super) progress: Progress,
    /// How many more lines earlier code has got through.
    lines_run: usize,
    /// How many steps the journal has asked for so far.
    steps: u32,
}

impl Replay {
    /// Takes from the journal what must be known before the code runs.
    pub(super) fn new(journal: Vec<Line>, mut progress: Progress) -> Replay {
        let writes = journal.iter().map(|(write, _)| write);
        let step_digest = writes
            .clone()
            .rev()
            .find_map(|it| if let Write::Asked(step_digest) = it { Some(*step_digest) } else { None });
        progress.journaled_digest = step_digest.unwrap_or_default();
        progress.inputs.expect(writes.clone());
        progress.repairs = Repairs::of_journal(writes.clone(), progress.phase.execution());
        let lines = writes.clone().filter(|write| write.wakes_code()).count();
        let lines_run = lines.saturating_sub(progress.journaled_digest.lines_not_run as usize);
        let mut not_run = writes.clone().filter(|write| write.wakes_code()).skip(lines_run);
        if let Phase::Running(running) = &mut progress.phase
            && not_run.any(|it| matches!(it, Write::Occurred(it) if matches!(**it, Occurrence::Cancelled { .. })))
        {
            running.execution.expect_cancellation(progress.journaled_digest.steps);
        }
        if let Phase::Running(running) = &mut progress.phase
            && lines_run > 0
        {
            let occurrences = writes.filter_map(|it| if let Write::Occurred(it) = it { Some(&**it) } else { None });
            running.execution.begin_replay(occurrences);
        }
        let has_ended = matches!(journal.last(), Some((Write::End(_), _)));
        Replay { lines: journal.into_iter(), has_ended, appendix: Bytes::new(), progress, lines_run, steps: 0 }
    }

    /// An error says why the code does not fit.
    pub(super) fn feed(&mut self, write: Write, progress: &mut Progress, catalog: &Catalog) -> Result<(), String> {
        progress.signals.note(&write);
        progress.joins.note(&write, |handler| catalog.is_workflow(handler));
        match write {
            Write::Asked(step_digest) => {
                progress.tag_chains_from(std::mem::replace(&mut self.steps, step_digest.steps));
                return Ok(());
            }
            Write::Met(met) => {
                progress.reckoning.iter_mut().for_each(|reckoning| reckoning.replay((*met).clone()));
                return Ok(());
            }
            _ if !write.wakes_code() => return Ok(()),
            Write::Occurred(occurrence) if !progress.witness(&occurrence) => {
                return Err(format!("its journal has {occurrence} at line {}, but its code does not", progress.lines));
            }
            _ if progress.phase.running().is_none() => return Ok(()),
            Write::Journal { position, result } if progress.accept(position, &result).is_none() => {
                let step = catalog.name_of(result.last);
                return Err(format!("its journal has `{step}` in the chain at step {position}, but its code does not"));
            }
            _ => progress.advance(catalog)?,
        }
        let was_the_last = self.lines_run == 1;
        self.lines_run = self.lines_run.saturating_sub(1);
        if was_the_last { check_caught_up(progress) } else { Ok(()) }
    }
}

/// Names a step that a worker has asked for, and that a new leader's catalog lacks so far.
pub(super) fn unknown_step_in(line: &Write, progress: &Progress, catalog: &Catalog) -> Option<String> {
    let (Write::Occurred(occurrence), Phase::Running(_)) = (line, &progress.phase) else { return None };
    let Occurrence::Decided(decision) = &**occurrence else { return None };
    Some(format!("this node has yet to hear of {}", catalog.name_of(decision.unknown_step(catalog)?)))
}

/// The code has seen all that earlier code saw, and must stand where that stood.
fn check_caught_up(progress: &mut Progress) -> Result<(), String> {
    let Phase::Running(running) = &mut progress.phase else { return Ok(()) };
    running.execution.end_replay()?;
    let (asked, journaled) = (running.step_digest.steps, progress.journaled_digest.steps);
    if asked < journaled {
        Err(format!("it had asked for {journaled} steps, but its code now asks for only {asked}"))
    } else if progress.is_finished() {
        Err("its code now ends at a place where it first waited".into())
    } else {
        Ok(())
    }
}
