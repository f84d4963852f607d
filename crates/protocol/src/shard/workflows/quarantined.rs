//! Runs whose code has cost a node its process. They are paused without running any of it, until an operator says so, or
//! until it is time for a second try.

use super::{
    Workflows,
    beginning::{Hindrance, errand},
};
use crate::{
    Micros, RunId, SECOND,
    context::{Context, Environment},
    quarantine::Ruling,
    shard::executor::Executor,
};

/// An order to resume is sent again to the next leader if the code brings this one down, and must not do so for ever.
const LEAST_STAY: Micros = 10 * SECOND;

impl Workflows {
    pub(super) fn pause_unbegun(&mut self, id: RunId, hindrance: Hindrance, context: &mut Context) {
        if matches!(hindrance, Hindrance::Quarantined(Ruling { is_final: false, .. })) {
            self.suspects.insert(id);
        }
        self.pause(id, hindrance.why(), context);
    }

    pub fn give_second_tries(&mut self, executor: &mut Executor, context: &mut Context) {
        self.try_new_builds(executor, context);
        for id in std::mem::take(&mut self.suspects) {
            let Some(run) =
                self.live.get(&id).filter(|run| !run.progress.phase.has_ended() && !run.progress.phase.has_left())
            else {
                continue;
            };
            if context.quarantine.ruling_on(errand(self.shard, &run.start), context.now).is_some_and(|it| !it.is_final)
            {
                self.suspects.insert(id);
            } else if run.progress.phase.running().is_none() {
                self.replay_runs(|run| run == id, executor, context);
            }
        }
    }

    pub(super) fn release_from_quarantine(&self, id: RunId, env: &Environment) {
        let errand = errand(self.shard, &self.live[&id].start);
        if env.quarantine.ruling_on(errand, env.now).is_some_and(|ruling| ruling.age >= LEAST_STAY) {
            env.quarantine.release(errand, env.now);
        }
    }
}
