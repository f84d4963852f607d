//! One action of a run: its code goes on from what it has just been given, and that is logged.
//!
//! ```text
//! a first action   start, history, what the code has asked for
//! a later one      history, its cause, what the code has asked for
//! the last         history, the ending
//! ```
//!
//! An ended run is never replayed, so its last cause is kept only as lines of history.

use super::{Run, Workflows, phase::Phase, progress::Progress, tracing::trace_advance};
use crate::{
    Outcome, RunId,
    application::Execution,
    context::{Context, Environment},
    history::{Line, append_lines_of},
    shard::executor::Executor,
    state_machine::{Ending, Header, IndexFacts, Origin, PartWriter, Repair, Write},
};

/// More than this is not kept from one action for the next.
const SPARE_BYTES: usize = 4 << 10;

impl Workflows {
    /// With no `cause`, the code has run already.
    pub(super) fn advance(
        &mut self,
        origin: Origin,
        cause: Option<Write>,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let id = origin.run;
        let progress = self.begin_action(id, executor, context);
        let drops_values = progress.phase.execution().is_some_and(Execution::drops_values);
        if cause.is_none() {
            progress.tag_chains_from(progress.journaled_digest.steps);
        }
        let advanced = if cause.is_some() { progress.advance(&context.catalog) } else { Ok(()) };
        self.note_labels(id);
        if let Err(why) = advanced {
            self.pause(id, why, context);
        }
        let outcome = self.run(id).progress.take_outcome();
        self.log_action(origin, (cause, drops_values), outcome, executor, context);
    }

    /// An action that ends a run without its code's help.
    pub(super) fn end_with(&mut self, id: RunId, outcome: Outcome, executor: &mut Executor, context: &mut Context) {
        self.begin_action(id, executor, context);
        let origin = self.own_origin(id);
        self.log_action(origin, (None, false), Some(outcome), executor, context);
    }

    /// Whatever the run sends from now on depends on the action that is about to be logged.
    pub(super) fn begin_action(&mut self, id: RunId, executor: &Executor, context: &Context) -> &mut Progress {
        let progress = &mut self.run(id).progress;
        context.fates.prune(&mut progress.tag);
        progress.tag.add(executor.point());
        progress
    }

    /// With an `outcome`, the action ends the run.
    fn log_action(
        &mut self,
        origin: Origin,
        (mut cause, drops_values): (Option<Write>, bool),
        outcome: Option<Outcome>,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let (id, is_last, now) = (origin.run, outcome.is_some(), self.searches.stamp(context));
        let Workflows { live, history_lines: lines, parts: buffer, retention, .. } = self;
        let (run, mut parts) = (live.get_mut(&id).expect("the run is live"), buffer.writer());
        let traced = context.settings.trace.then(|| {
            let start = (&run.start, run.rare.started_by);
            // A result that a fork has taken over comes from no step.
            let is_reused = || Line::all_in(lines).any(|line| matches!(line, Line::Reused { .. }));
            Box::new(trace_advance(
                id,
                start,
                cause.as_ref().filter(|_| !is_reused()),
                outcome.clone(),
                &run.progress,
                context,
            ))
        });
        let returned = match &cause {
            Some(Write::Journal { position, result }) => Some((*position, result.succeeded)),
            _ => None,
        };

        if let (true, Phase::Running(running)) = (is_last, &mut run.progress.phase) {
            cause.iter().for_each(|cause| append_lines_of(cause, lines));
            for patch in running.execution.take_fresh_patches() {
                append_lines_of(&<Write>::Occurred(Box::new(patch)), lines);
            }
        }
        let is_first = matches!(cause, Some(Write::Start(_)));
        cause.iter().filter(|_| is_first).for_each(|start| parts.write(start));
        run.complete_history(is_first, lines, now);
        parts.history(lines);
        lines.clear();

        if drops_values && let Some(Write::Journal { result, .. }) = &mut cause {
            *result = result.clone().without_value();
        }
        let rider = run.progress.rider.take();
        for line in [cause.as_ref().filter(|_| !is_first), rider.as_deref()].into_iter().flatten() {
            if !is_last || matches!(line, Write::Inherit(_)) {
                run.progress.signals.note(line);
                parts.write(line);
            }
        }
        let answers = run.progress.phase.execution().and_then(Execution::take_new_answers);
        answers.iter().for_each(|it| run.write_answers(it, (is_last, retention.stamp(context)), &mut parts));
        let emitted = run.progress.phase.execution().and_then(Execution::take_emitted);
        let emitted = emitted.or_else(|| (run.progress.has_emitting_calls && returned.is_some()).then(Vec::new));
        let appended = emitted.and_then(|emitted| {
            run.write_streams((cause.as_ref(), emitted), (retention.stamp(context), &mut parts), executor, context)
        });
        if is_first && let Some(fork) = run.progress.repairs.as_ref().and_then(|repairs| repairs.fork.clone()) {
            parts.write(&Write::Repair(Box::new(Repair::Forked(fork))));
        }
        match outcome {
            Some(outcome) => {
                run.last_line(cause.as_ref(), &outcome, context).iter().for_each(|line| parts.write(line));
                run.end(outcome, retention.stamp(context), (&mut parts, lines), context)
            }
            None => run.progress.record_digest(&mut parts, context),
        }

        let progress = &mut run.progress;
        let header = Header { tag: &progress.tag, after: progress.newest.as_slice(), origin: Some(origin), slot: 0 };
        let traced = || *traced.expect("it was made for the trace");
        progress.newest = Some(executor.act_lazily(header, |parts| parts.copy(buffer.parts()), traced, context));
        buffer.clear();
        lines.shrink_to(SPARE_BYTES);
        let fresh = progress.sent.unsent();
        executor.timeline.note_chains(id, returned, fresh.map(|it| (it.position, &it.command.hops[..])), context);
        appended.into_iter().for_each(|appended| self.announce_events(id, *appended, executor, context));
        answers.into_iter().for_each(|answers| self.send_answers(id, answers, executor, context));
        self.carry_on(id, executor, context);
    }
}

impl Run {
    /// Writes the ending, by way of an empty `scratch`, and drops the code.
    fn end(
        &mut self,
        outcome: Outcome,
        ended_at: u32,
        (parts, scratch): (&mut PartWriter, &mut Vec<u8>),
        env: &Environment,
    ) {
        let progress = &mut self.progress;
        let (outcome, listed) = match &progress.reckoning {
            Some(reckoning) => reckoning.check(outcome, &env.catalog),
            None => (outcome, String::new()),
        };
        let mut leftovers = progress.leftovers(outcome.is_ok(), &env.catalog);
        if !listed.is_empty() {
            leftovers.notes.push_str(if leftovers.notes.is_empty() { listed.trim_start() } else { &listed });
        }
        let has_marks = outcome.is_ok() && self.start.parent.is_some();
        let marks = progress.phase.execution().filter(|_| has_marks).map(Execution::standing_marks);
        let ending =
            Ending { ended_at, outcome, rollbacks: self.discarded.count_ones(), leftovers: leftovers.boxed(), marks };
        ending.appendix().into_iter().for_each(|appendix| parts.write(&Write::Leftovers(appendix)));
        ending.append_beside(&self.start.input, scratch);
        parts.end(scratch, &IndexFacts::encode(&self.summary));
        scratch.clear();
        progress.end(ending);
    }
}
