//! Runs whose code has cost a node its process. They are paused without running any of it, until an operator says so, or
//! until it is time for a second try.

use bytes::Bytes;

use super::Workflows;
use crate::{
    Micros, RunId, SECOND, ShardId,
    application::Execution,
    context::{Context, Environment},
    quarantine::Ruling,
    shard::executor::Executor,
    state_machine::Start,
    visit::Errand,
};

/// An order to resume is sent again to the next leader if the code brings this one down, and must not do so for ever.
const LEAST_STAY: Micros = 10 * SECOND;

fn errand(home: ShardId, start: &Start) -> Errand {
    Errand::new(home, start.workflow(), &[&start.key, &start.input])
}

#[derive(Clone, Copy)]
pub enum Hindrance {
    Unknown,
    Quarantined(Ruling),
}

/// None of the code has run yet.
pub fn begin_code(home: ShardId, start: &Start, input: &Bytes, env: &Environment) -> Result<Execution, Hindrance> {
    let errand = errand(home, start);
    if env.catalog.is_remote(errand.code) {
        return Ok(Execution::of_proxy(errand, start.id(), input.clone(), &env.layout));
    } else if let Some(ruling) = env.quarantine.ruling_on(errand, env.now) {
        return Err(Hindrance::Quarantined(ruling));
    }
    env.code.begin_run(errand, start.id(), input.clone(), &env.layout).ok_or(Hindrance::Unknown)
}

impl Hindrance {
    pub fn why(self) -> String {
        match self {
            Hindrance::Unknown => "this build has no such workflow".into(),
            Hindrance::Quarantined(Ruling { offence, is_final: true, .. }) => {
                format!("its code {offence}, so a node had to restart; kill it, or mend the code and resume it")
            }
            Hindrance::Quarantined(ruling) if ruling.is_for_class => format!("its code {}", ruling.explain()),
            Hindrance::Quarantined(Ruling { offence, .. }) => {
                format!("its code {offence}, so a node had to restart; it will be tried once more")
            }
        }
    }
}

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
