//! Keeps each run's place at the [gate](crate::shard::admission) in step with what the run is doing.

use super::Workflows;
use crate::{
    Micros, RunId,
    application::MAP_PART,
    context::{Context, Environment},
};

impl Workflows {
    /// A run that wakes never waits for a place, but it takes one, or work that begins with a wait would have no bound.
    pub(super) fn take_place(&mut self, id: RunId, context: &Context) {
        let run = self.live.get_mut(&id).expect("the run is live");
        if run.place.is_none()
            && run.is_busy(context)
            && !self.activations.lacks_worker(id)
            && run.start.workflow() != MAP_PART.id
        {
            let place = run.place.insert(self.admission.places.enter(run.progress.hops(context), context));
            place.is_later = run.since < context.now;
            self.admission.note_route(run.start.workflow(), place);
        }
    }

    /// For a run that has got on and is still busy, before its new chains are sent.
    pub(super) fn keep_place(&mut self, id: RunId, context: &Context) {
        let run = self.live.get_mut(&id).expect("the run is live");
        let Some(place) = &mut run.place else { return };
        let mut chains = run.progress.sent.of_steps(&context.catalog).peekable();
        let has_chains = chains.peek().is_some();
        self.admission.places.go_on(place, has_chains, context);
        if has_chains && chains.all(|sent| sent.due == 0) {
            self.admission.places.change_route(place, run.progress.hops(context), context);
            self.admission.note_route(run.start.workflow(), place);
        }
    }

    pub(super) fn leave_place(&mut self, id: RunId, env: &Environment) {
        if let Some(place) = self.live.get_mut(&id).and_then(|run| run.place.take())
            && self.admission.places.leave_to_wait(place, env)
        {
            self.admission.note_idle_start();
        }
    }

    /// These runs have chains that have waited for a slow external system for about so long.
    pub fn note_slow_calls(&mut self, runs: &[RunId], waited: Micros, env: &Environment) {
        for id in runs {
            if let Some(place) = self.live.get_mut(id).and_then(|run| run.place.as_mut()) {
                self.admission.places.note_slow_call(place, waited, env);
            }
        }
    }

    /// A chain that came back on speculation is never overdue, though one of its shards has stopped since.
    pub(super) fn note_waiting_ends(&mut self, env: &Environment) {
        if self.admission.is_sweep_due(env.now) {
            let ended = self.live.values_mut().filter(|run| run.progress.phase.has_ended());
            for place in ended.filter_map(|run| run.place.as_mut()) {
                self.admission.places.note_waiting_end(place, env);
            }
        }
    }
}
