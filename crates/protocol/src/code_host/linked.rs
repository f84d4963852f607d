//! The [`CodeHost`] for code that is linked into the node.
//!
//! Such code shares the node's process, so every call is shown to the watchdog as a visit. Code that the watchdog has
//! quarantined is withheld.

use std::sync::Arc;

use bytes::Bytes;

use super::{Access, CodeHost, InputFault, Site, StepCall, Withheld};
use crate::{
    Failure, HandlerId, Layout, LinkedCode, Micros, Outcome, OutsideCall, SECOND, State, application::Execution,
    context::Environment, visit::Errand,
};

/// An attempt that has cost a node its process counts as one that panics, until the code may have been mended.
const CALL_QUARANTINED_FOR: Micros = 600 * SECOND;

/// Runs code where the watchdog can see it, unless it is quarantined for what it is `given`.
fn watched<T>((shard, id): Site, given: &[&[u8]], env: &Environment, code: impl FnOnce() -> T) -> Result<T, Withheld> {
    let errand = Errand::new(shard, id, given);
    if let Some(ruling) = env.quarantine.refusal_of(errand, env.now) {
        return Err(Withheld { why: ruling.explain(&env.catalog.name_of(id)), is_final: ruling.is_final });
    }
    let _visit = errand.visit();
    Ok(code())
}

impl CodeHost for LinkedCode {
    fn run_step(&self, call: StepCall, rows: &mut dyn Access, env: &Environment) -> Result<Outcome, Withheld> {
        let StepCall { site: site @ (_, id), step, key, slot, input, answer } = call;
        watched(site, &[input, answer], env, || {
            let outcome = self.run(id, &mut State { access: rows, step, key, slot }, (input, answer));
            outcome.ok_or_else(|| Failure::defect(format!("this build has no {}", env.catalog.name_of(id))))??
        })
    }

    fn begin_run(&self, errand: Errand, id: &str, input: Bytes, layout: &Arc<Layout>) -> Option<Execution> {
        self.execution(errand, id, input, layout)
    }

    fn is_same_input(&self, workflow: Site, [left, right]: [&[u8]; 2], env: &Environment) -> Option<bool> {
        watched(workflow, &[left, right], env, || self.are_equal(workflow.1, left, right)).ok()?
    }

    fn check_input(&self, effect: Site, input: &[u8], env: &Environment) -> Result<(), InputFault> {
        watched(effect, &[input], env, || self.read_input(effect.1, input)).map_err(InputFault::Withheld)?
    }

    fn digest_for_key(&self, (shard, effect): Site, input: &[u8]) -> u64 {
        let _visit = Errand::new(shard, effect, &[input]).visit();
        self.digest_of(effect, input)
    }

    fn fits_answer(&self, effect: Site, answer: &[u8], env: &Environment) -> bool {
        let read = || self.would_write_answer(effect.1, answer);
        matches!(watched(effect, &[&[], answer], env, read), Ok(Ok(true)))
    }

    fn allow_call(&self, call: &OutsideCall, env: &Environment) -> Result<(), Failure> {
        match env.quarantine.ruling_on(call.errand, env.now).filter(|ruling| ruling.age < CALL_QUARANTINED_FOR) {
            Some(ruling) => Err(Failure::defect(format!("its outside {}, so a node had to restart", ruling.offence))),
            None => Ok(()),
        }
    }

    fn has_long_queue(&self, effect: HandlerId) -> bool {
        self.is_queue_long(effect)
    }
}
