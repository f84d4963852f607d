//! Starting the successor of a run whose code has called `continue_as`.
//!
//! The successor is a new run, so that services can forget the old one's steps. It starts once the old one depends on
//! no other shard's unsaved work. Its start can then be lost with this leader, as a client's can, but is never discarded.
//! Until that moment the old run takes orders as usual, so there is none at which a signal has nowhere to go.

use super::{Run, Workflows, orders::LARGEST_SIGNAL_BYTES, phase::Phase, progress::Progress, repairs::Repairs};
use crate::{
    RunId,
    context::Context,
    shard::executor::{Executor, Then},
    state_machine::{Doubt, Inheritance, Lineage, SentSignal, Start, Write},
};

impl Workflows {
    /// Called whenever a wait for the run's tag is over. The run may have moved on since, and then a later wait follows.
    pub fn start_successor(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        let own = executor.point();
        let Some(run) = self.live.get_mut(&id).filter(|run| run.progress.wants_successor()) else { return };
        context.fates.prune(&mut run.progress.tag);
        if !run.progress.tag.points().iter().all(|point| point.shares_incarnation_with(&own)) {
            return;
        }
        let Progress { phase, newest, signals, lineage, reckoning, repairs, .. } = std::mem::take(&mut run.progress);
        let execution = phase.execution().expect("its code has asked for a successor");
        let handover = execution.hand_over(&context.catalog);
        let build = execution.history().and_then(|history| history.build());
        // Orders keep their aim, or a run that continues at once would never take one. But a signal that was refused
        // for a full journal must not get into the next.
        let aim = execution.has_room_for_line(LARGEST_SIGNAL_BYTES).then_some(run.execution);
        let (clients, parents) = (std::mem::take(&mut run.clients), std::mem::take(&mut run.rare.parents));
        let doubt = Doubt::of_new_run(&run.start.terms, run.start.doubt.of_chain(u32::MAX, false));
        let mut start = Start { doubt, ..run.start.clone() };
        reckoning.into_iter().for_each(|it| it.hand_over(&mut start, &context.catalog));
        run.progress = Progress { phase: Phase::Continued, signals, lineage, ..Progress::default() };
        run.place.take().into_iter().for_each(|place| self.admission.places.leave(place, context));
        self.set_alarm(id, context);
        self.shortages.forget(id);

        let (first, started) = (lineage.map_or(self.run(id).original, |it| it.first), self.run(id).summary.started);
        let cancellation = handover.is_cancelled.then(|| self.live[&id].cancellation(id, executor.head())).flatten();
        let lineage = Lineage { first, predecessor: id, started };
        let inheritance = Box::new(Inheritance { lineage, handover });
        let (successor, first_action) = (self.enter_run(&start, executor, context), executor.head().next_number);
        self.begin(successor, Some(&inheritance), context);
        let run = self.run(successor);
        if let Some(mut history) = run.progress.phase.execution().and_then(|execution| execution.history()) {
            history.predecessors_build = build;
        }
        let fork = repairs.and_then(|repairs| repairs.fork_for_successor());
        run.progress.repairs = fork.map(|fork| Repairs::of_fork(fork, run.progress.phase.execution()));
        (run.clients, run.rare.parents, run.execution) = (clients, parents, aim.unwrap_or(run.execution));
        (run.progress.newest, run.progress.rider) = (newest, Some(Box::new(Write::Inherit(inheritance))));
        run.progress.inherited_cancellation = cancellation;
        executor.wait(own.into(), true, Then::Finish { run: id, end: first_action }, context);
        let origin = self.own_origin(successor);
        self.advance(origin, Some(Write::Start(Box::new(start))), executor, context);
        self.take_place(successor, context);
    }

    /// The signal with this name and id, if the run or any of its predecessors has had one.
    pub(super) fn earlier_signal(
        &self,
        id: RunId,
        (name, signal_id): (&str, &str),
        executor: &Executor,
        context: &mut Context,
    ) -> Option<SentSignal> {
        let predecessor = |run: &&Run| self.live.get(&run.progress.lineage?.predecessor);
        let run = &self.live[&id];
        let in_memory =
            std::iter::successors(Some(run), predecessor).find_map(|it| it.progress.signals.get(name, signal_id));
        let stored =
            || executor.state_machine().past_signal(run.progress.lineage?, name, signal_id, &mut context.store);
        in_memory.cloned().or_else(stored)
    }
}
