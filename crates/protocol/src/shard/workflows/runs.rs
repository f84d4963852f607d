//! The course of a run at its home: its start, each result that comes back, and its finish. Each of those is an
//! [action](super::actions).

use std::iter::repeat_n;

use super::{Run, Workflows, deadlock::first_waiters, phase::Phase, progress::BYTES_OF_A_UNIT};
use crate::{
    Event, RunId,
    application::MAP_PART,
    context::Context,
    history::{Line, Standing},
    message::{Handoff, Return},
    prefetch::prefetch_whole,
    shard::{
        admission,
        chain::origin,
        executor::{Executor, Then},
    },
    speculation::Fate,
    state_machine::{Inheritance, Origin, Start, Write},
};

impl Workflows {
    pub(super) fn start_run(
        &mut self,
        start: Start,
        parent: Option<&Handoff>,
        executor: &mut Executor,
        context: &mut Context,
    ) -> RunId {
        let id = self.enter_run(&start, executor, context);
        self.begin(id, None, context);
        let run = self.run(id);
        if let Some(parent) = parent {
            (run.progress.tag, run.progress.unannounced) = (parent.trail.tag.clone(), true);
            run.rare.started_by = Some(parent.step());
            run.rare.first_waiters = first_waiters(parent, context);
        }
        let previous = parent.map_or(self.shard, |parent| parent.trail.previous);
        let origin = Origin { run: id, attempt: 0, previous, listener: self.shard };
        self.advance(origin, Some(Write::Start(Box::new(start))), executor, context);
        self.run(id).rare.if_used_mut().into_iter().for_each(|rare| rare.first_waiters = vec![]);
        self.take_place(id, context);
        id
    }

    /// Makes a new run live. The next action must be its first.
    pub(super) fn enter_run(&mut self, start: &Start, executor: &mut Executor, context: &Context) -> RunId {
        self.next_serial = executor.timeline.choose_serial(self.next_serial, &start.key, &context.settings);
        let (id, mut run) = (self.next_run(), Run::new(start.clone(), self.next_run(), context.now));
        self.next_serial += 1;
        run.first_action = Some(executor.head().next_number);
        self.by_key.insert(start.key.clone(), id);
        self.room.enter(start.input.len(), start.tier);
        self.live.get_or_insert_with(id, || run);
        id
    }

    pub(super) fn begin(&mut self, id: RunId, inheritance: Option<&Inheritance>, context: &mut Context) {
        self.executions += 1;
        self.run(id).execution = self.executions;
        let (home, Run { start, progress, .. }) = (self.shard, self.run(id));
        let input_bytes = inheritance.map_or(&start.input, |it| &it.handover.input).len();
        if let Err(hindrance) = progress.begin(home, start, inheritance, context) {
            self.pause_unbegun(id, hindrance, context);
        }
        self.slice.spend(input_bytes / BYTES_OF_A_UNIT, context);
    }

    /// For a run that is about to be used, and has waited for long enough to leave the processor's cache.
    pub fn prefetch_run(&self, id: RunId) {
        self.live.get(&id).into_iter().for_each(prefetch_whole);
    }

    pub fn take_result(&mut self, back: Box<Return>, executor: &mut Executor, context: &mut Context) {
        self.receive_result::<true>(back, executor, context);
    }

    /// With `MAY_HOLD`, the result for a map's part waits for its turn.
    pub(super) fn receive_result<const MAY_HOLD: bool>(
        &mut self,
        mut back: Box<Return>,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let Return { trail, result } = &mut *back;
        self.prefetch_run(trail.run);
        if let Fate::Lost(lost) = context.fates.prune(&mut trail.tag) {
            // Until a child's home knows the cut, it would answer each retry with the same orphan.
            context.tell_descriptor(context.leader_of(trail.previous), lost.shard);
            return self.refuse_orphan(trail, lost, context);
        }
        if !self.catch_up(trail.run, executor, context) {
            // The end of the replay sends the chain again, and gets the same result.
            return;
        }
        let Some(run) = self.live.get(&trail.run) else { return };
        run.progress.prefetch();
        if MAY_HOLD && run.start.workflow() == MAP_PART.id {
            return self.pacing.hold_result(back, context);
        } else if run.progress.phase.killing().is_some() {
            let calls = trail.kin.take().into_iter().flat_map(|kin| kin.calls);
            self.run(trail.run).progress.stopped_calls.extend(calls);
            return self.recall_returned_chain(trail, result.succeeded, executor, context);
        } else if result.outcome.as_ref().is_err_and(crate::Failure::is_provisional) {
            return self.take_provisional_refusal((trail.run, trail.position), result, executor, context);
        } else if self.take_part(trail, result, executor, context) {
            return;
        } else if let Some(shortage) = self.shortage_for(trail.run, result.size(), context) {
            return self.put_off_chain(trail.run, trail.position, shortage, context);
        }
        let Some(sent) = self.run(trail.run).progress.accept(trail.position, result) else { return };
        let run = self.live.get_mut(&trail.run).expect("the run is live");
        run.note_discarded(trail.discarded);
        if let (Some(reckoning), Some(running)) = (&mut run.progress.reckoning, run.progress.phase.running()) {
            reckoning.bring_home(trail.position, trail.terms(), running.step_digest.steps);
        }
        executor.carry(trail, context);
        run.progress.tag.merge(&trail.tag);
        run.progress.unannounced |= !trail.announced || trail.listener != self.shard;
        // How long a child or a reused result takes says nothing about the cluster.
        if run.progress.repairs.as_ref().is_some_and(|repairs| repairs.answers(&sent, &context.catalog)) {
            Line::Reused { position: trail.position }.append_to(&mut self.history_lines);
        } else if !context.catalog.is_workflow(result.last) {
            let hops = &sent.command.hops;
            let visited = &hops[..hops.len().min(result.succeeded as usize + 1)];
            let through = visited.iter().map(|&hop| context.routed(hop));
            let took = (context.now as u32).wrapping_sub(trail.sent_at).into();
            let back = admission::Return { took, outside: trail.outside.into(), has_passed: result.outcome.is_ok() };
            self.admission.places.note_return(run.place.as_mut(), through, back, context);
            self.resending.chain_returned(&sent, trail.sent_at, context.now);
        }
        if let Some(kin) = trail.kin.take() {
            if result.outcome.is_err()
                && context.catalog.kind_of(result.last) == Some(crate::catalog::StepKind::AtMostOnce)
            {
                self.note_failed_call(trail.run, trail.position + result.succeeded, &kin.calls);
            }
            kin.calls.into_iter().for_each(|call| Line::Attempts(call).append_to(&mut self.history_lines));
        }
        let origin = Origin { attempt: trail.attempt, listener: self.shard, ..origin(trail) };
        self.advance(origin, Some(Write::Journal { position: trail.position, result: back.result }), executor, context);
    }

    /// Does what the run's state calls for, after an action or a replay.
    pub(super) fn carry_on(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        self.count_usage(id, context);
        self.set_alarm(id, context);
        let run = self.live.get_mut(&id).expect("the run is live");
        if self.shortages.waiting() > 0 && !run.progress.sent.iter().any(|sent| sent.is_put_off) {
            self.shortages.leave_lines(id);
        }
        run.last_progress = context.now;
        let is_busy = run.is_busy(context);
        if !is_busy {
            run.idle_since = context.now;
            let stay = self.evictions.stay(&self.shortages, context);
            self.evictions.look_again(id, run, Some(context.now.saturating_add(stay)));
        }
        if is_busy {
            self.keep_place(id, context)
        } else {
            self.leave_place(id, context)
        }
        if !self.run(id).rare.unacknowledged.is_empty() {
            self.release_unacknowledged(id, executor, context);
        }
        let Run { progress, rare, .. } = self.run(id);
        let announced = !progress.unannounced;
        match (&progress.phase, progress.newest) {
            (Phase::Ended { .. }, Some(end)) => {
                let tag = progress.tag.clone();
                if !rare.parents.is_empty() {
                    self.tell_parents(id, executor, context);
                }
                let tag =
                    if crate::mutant("reply-before-the-barrier") { executor.fresh_point(context).into() } else { tag };
                executor.wait(tag, announced, Then::Finish { run: id, end }, context);
            }
            (Phase::Killing(_), _) => self.recall_once_saved(id, executor, context),
            _ if progress.wants_successor() => {
                executor.wait(progress.tag.clone(), announced, Then::Continue(id), context)
            }
            _ => {
                let may_have_given_up = progress.phase.execution().is_some_and(|it| it.may_have_given_up_any());
                if let Some(first) = progress.sent.take_first_unsent() {
                    self.send_chains_at((id, first..=u32::MAX), &mut |sent| sent.due == 0, executor, context);
                }
                if may_have_given_up {
                    self.send_unwanted(id, executor, context);
                }
                self.activate(id, context);
            }
        }
    }

    pub fn finish(&mut self, id: RunId, end: u64, executor: &mut Executor, context: &mut Context) {
        executor.settle_released(id, end, context);
        let Some(mut run) = self.remove_run(id, context).filter(|run| !run.progress.phase.has_left()) else {
            return;
        };
        let Phase::Ended { ending, .. } = std::mem::take(&mut run.progress.phase) else {
            unreachable!("a settled end is never rolled back")
        };
        let took = run.summary.started.map(|started| context.wall_time().saturating_sub(started));
        self.census.count_end(run.start.workflow(), Standing::of_end(ending.outcome.as_ref().err()), took);
        self.retention.index.new_rows += 1 + run.summary.labels.count() as u64;
        for (&(client, _), response) in run.clients.iter().zip(repeat_n(ending.into_response(), run.clients.len())) {
            context.respond(client, response);
        }
        self.askers.reconsider(&run.start.key, executor, context);
        self.readers.reconsider(&run.start.key, executor, context);
        if executor.head().resident.subscribers.contains_key(&run.start.key) {
            self.notifications.add(context.now, run.start.key, 0);
        }
    }

    /// A sweep may settle an end before the barrier releases it. The run is then finished here, because a request that
    /// waited for that end would be released at once, and wait again, for ever.
    pub(super) fn unfinished_run(
        &mut self,
        key: &[u8],
        executor: &mut Executor,
        context: &mut Context,
    ) -> Option<RunId> {
        let id = *self.by_key.get(key)?;
        debug_assert!(!self.backlog.contains(&id), "a request waits for its run's replay");
        let progress = &self.live[&id].progress;
        match progress.newest.filter(|&end| progress.phase.has_ended() && !executor.head().undecided.contains(end)) {
            Some(end) => {
                self.finish(id, end, executor, context);
                None
            }
            None => Some(id),
        }
    }

    /// The run keeps its journal and does nothing more, until it is resumed or a leader with mended code replays it.
    pub(super) fn pause(&mut self, id: RunId, why: String, context: &mut Context) {
        let Run { start, progress, summary, .. } = self.run(id);
        summary.note_pause();
        progress.stop_code(Phase::Paused(why.clone()));
        context.report(Event::Paused { run: id, id: start.id().into(), why });
    }
}
