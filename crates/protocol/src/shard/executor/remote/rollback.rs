//! What a rollback means for attempts that cannot be validated, and for code that is kept from the workers.
//!
//! Lost work may be the very reason why a handler passed a limit, failed to read outside or hung. So each gets another try.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{RemoteSteps, Stage, Task};
use crate::{HandlerId, Micros, Slot, StepId, context::Context, workers::HELD_BACK_FOR};

/// The steps whose code has been found to harm its workers.
#[derive(Default)]
pub struct Barred(FxHashMap<StepId, Bar>);

struct Bar {
    handler: HandlerId,
    slot: Slot,
    /// Of the step's key and input.
    digest: u64,
    until: Micros,
}

pub(super) fn digest_of(task: &Task) -> u64 {
    xxh3_64_with_seed(&task.input, xxh3_64(task.key.text.as_bytes()))
}

impl Barred {
    pub(super) fn add(&mut self, task: &Task, now: Micros) {
        let bar = Bar { handler: task.handler, slot: task.slot, digest: digest_of(task), until: now + HELD_BACK_FOR };
        self.0.extend(task.subject.step().zip(Some(bar)));
    }

    /// A rollback upstream may give a step another key or input.
    pub(super) fn pardon_if_changed(&mut self, task: &Task, context: &mut Context) {
        if let Some(step) = task.subject.step()
            && self.0.get(&step).is_some_and(|bar| bar.digest != digest_of(task))
        {
            self.0.remove(&step);
            context.workers.pardon(task.handler, step);
        }
    }

    pub(super) fn forget_old(&mut self, now: Micros) {
        self.0.retain(|_, bar| now < bar.until);
    }
}

impl RemoteSteps {
    /// Actions on these slots have been discarded.
    pub fn note_rollback(&mut self, slots: &BTreeSet<Slot>, context: &mut Context) {
        for task in self.tasks.values_mut().filter(|task| slots.contains(&task.slot)) {
            (task.may_be_misled, task.obstacle) = (true, None);
            if let Stage::Paused { until } = &mut task.stage {
                *until = context.now;
            }
        }
        for (step, bar) in self.barred.0.extract_if(|_, bar| slots.contains(&bar.slot)) {
            context.workers.pardon(bar.handler, step);
        }
    }
}
