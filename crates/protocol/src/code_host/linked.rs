//! The [`CodeHost`] for code that is linked into the node.
//!
//! Such code shares the node's process, so every call is shown to the watchdog as a visit. Code that the watchdog has
//! quarantined is withheld.

use std::sync::Arc;

use bytes::Bytes;

use super::{Access, CodeHost, Consequence, InputFault, Site, StepCall, Withheld};
use crate::{
    Failure, HandlerId, Layout, LinkedCode, Micros, Outcome, OutsideCall, SECOND, State, application::Execution,
    context::Environment, quarantine::SECOND_TRY_AFTER, visit::Errand,
};

/// An attempt that has cost a node its process counts as one that panics, until the code may have been mended.
const CALL_QUARANTINED_FOR: Micros = 600 * SECOND;

/// Runs code where the watchdog can see it, unless it is quarantined for what it is `given`.
fn watched<T>((shard, id): Site, given: &[&[u8]], env: &Environment, code: impl FnOnce() -> T) -> Result<T, Withheld> {
    let errand = Errand::new(shard, id, given);
    if let Some(ruling) = env.quarantine.refusal_of(errand, env.now) {
        return Err(Withheld { why: ruling.explain(), consequence: ruling.consequence() });
    }
    let _visit = errand.visit();
    Ok(code())
}

/// The key stands for the rows, so that a crash over one key's rows fails no step of another.
fn given_to(call: StepCall<'_>) -> [&[u8]; 3] {
    [call.key.as_bytes(), call.input, call.answer]
}

/// How long ago the step cost a node its process after reading unsaved rows. Only a crash on saved rows can fail it.
fn since_crash_on_unsaved_rows(call: StepCall, env: &Environment) -> Option<Micros> {
    env.quarantine.age_of(|| Errand::new(call.site.0, call.site.1, &given_to(call)).on_unsaved_rows(), env.now)
}

impl CodeHost for LinkedCode {
    fn run_step(&self, call: StepCall, rows: &mut dyn Access, env: &Environment) -> Result<Outcome, Withheld> {
        let StepCall { site: site @ (_, id), step, key, slot, input, answer } = call;
        if since_crash_on_unsaved_rows(call, env).is_some_and(|age| age < SECOND_TRY_AFTER) {
            return Err(Withheld { why: "has just cost a node a restart".into(), consequence: Consequence::Waits });
        }
        let prefix = env.catalog.row_prefix(id);
        watched(site, &given_to(call), env, || {
            let outcome = self.run(id, &mut State { access: rows, step, key, slot, prefix }, (input, answer));
            outcome.ok_or_else(|| Failure::defect(format!("this build has no {}", env.catalog.name_of(id))))??
        })
    }

    fn needs_saved_rows(&self, call: StepCall, env: &Environment) -> bool {
        since_crash_on_unsaved_rows(call, env).is_some()
    }

    fn begin_run(&self, errand: Errand, id: &str, input: Bytes, layout: &Arc<Layout>) -> Option<Execution> {
        self.execution(errand, id, input, layout)
    }

    fn is_same_input(&self, workflow: Site, [left, right]: [&[u8]; 2], env: &Environment) -> Option<bool> {
        let errand = Errand::new(workflow.0, workflow.1, &[left, right]);
        if env.quarantine.own_refusal_of(errand, env.now).is_some() {
            return None;
        }
        let _visit = errand.visit();
        self.are_equal(workflow.1, left, right)
    }

    fn check_input(&self, effect: Site, input: &[u8], env: &Environment) -> Result<(), InputFault> {
        let has_workers = !env.layout.manifests.is_empty();
        watched(effect, &[input], env, || self.read_input(effect.1, input, (false, has_workers)))
            .map_err(InputFault::Withheld)?
    }

    fn digest_for_key(&self, (shard, effect): Site, input: &[u8]) -> u64 {
        let _visit = Errand::new(shard, effect, &[input]).visit();
        self.digest_of(effect, input)
    }

    fn reason_to_put_off(&self, attempt: Errand, env: &Environment) -> Option<String> {
        env.quarantine.class_ruling(attempt, env.now).map(|ruling| ruling.explain())
    }

    fn allow_call(&self, call: &OutsideCall, env: &Environment) -> Result<(), Failure> {
        match env.quarantine.own_ruling(call.errand, env.now).filter(|ruling| ruling.age < CALL_QUARANTINED_FOR) {
            Some(ruling) => Err(Failure::defect(format!("its outside {}, so a node had to restart", ruling.offence))),
            None => Ok(()),
        }
    }

    fn has_long_queue(&self, effect: HandlerId) -> bool {
        self.is_queue_long(effect)
    }

    fn interrupt_call(&self, key: &str) {
        self.open_calls.interrupt(key);
    }
}
