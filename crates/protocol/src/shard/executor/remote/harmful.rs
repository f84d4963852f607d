//! Steps that have been shown to hang or kill their workers. Each pauses its own run, and is kept from all workers.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::Executor;
use crate::{HandlerId, Micros, SECOND, StepId, context::Context};

/// Mended code may keep its build's label, so the step gets another try now and then.
const HELD_BACK_FOR: Micros = 600 * SECOND;

#[derive(Default)]
pub struct Harmful(FxHashMap<StepId, Finding>);

struct Finding {
    why: String,
    until: Micros,
    /// Those that were connected then, or else the first to connect afterwards.
    builds: Vec<Arc<str>>,
}

impl Harmful {
    pub fn forget_old(&mut self, now: Micros) {
        self.0.retain(|_, finding| now < finding.until);
    }
}

impl Executor {
    pub fn hold_back(&mut self, step: StepId, handler: HandlerId, why: String, context: &Context) {
        let builds = context.workers.builds_with(handler).collect();
        self.remote.harmful.0.insert(step, Finding { why, until: context.now + HELD_BACK_FOR, builds });
    }

    /// A worker of another build ends the wait.
    pub fn reason_to_hold_back(
        &mut self,
        step: Option<StepId>,
        handler: HandlerId,
        context: &Context,
    ) -> Option<String> {
        let finding = self.remote.harmful.0.get_mut(&step?)?;
        if finding.builds.is_empty() {
            finding.builds.extend(context.workers.builds_with(handler));
        }
        if context.workers.builds_with(handler).all(|build| finding.builds.contains(&build)) {
            return Some(format!("{}; it is tried again on another build, and every ten minutes", finding.why));
        }
        self.remote.harmful.0.remove(&step?);
        None
    }
}
