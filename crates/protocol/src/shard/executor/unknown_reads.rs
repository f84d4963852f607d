//! Outcomes and reports of handlers whose reads are not all known: one that passed a limit in a worker, hung, or crashed its node.
//!
//! A handler can read only the rows of its key. So such an outcome rests, at most, on its service's unsaved writes to that key's
//! slot, and waits for them.

use super::{Executor, Job, Then};
use crate::{
    HandlerId, Slot,
    context::{Context, Environment},
    message::Handoff,
    row_key::Prefix,
    shard::refusals::{missing_step_message, refusal_message},
    speculation::{Fate, Fates, Tag},
};

/// The keys of one service that have one slot. Services that share a shard share its slots, but none of their rows.
pub type Scope = (Prefix, Slot);

pub fn scope_of(handler: HandlerId, slot: Slot, env: &Environment) -> Scope {
    (env.catalog.row_prefix(handler), slot)
}

impl Executor {
    /// All that the scope's rows rest on, and that is not known to be durable.
    pub(super) fn unsaved_in(&self, (prefix, slot): Scope, fates: &Fates) -> Tag {
        let mut tag = Tag::default();
        for action in self.head().undecided.values() {
            let record = action.view();
            if record.slot == slot && record.parts.rows().any(|row| Prefix::of_row(row.key) == prefix) {
                tag.merge(&fates.summary(action.full_tag()));
            }
        }
        fates.prune(&mut tag);
        tag
    }

    /// What a handler must wait for before it runs. While one `needs_saved_rows`, the other steps of its scope wait behind it,
    /// or a busy key would never have all its rows saved.
    pub(super) fn fence_of(&mut self, job: &Job, needs_saved_rows: bool, context: &Context) -> Option<Tag> {
        if !needs_saved_rows && self.fences.is_empty() {
            return None;
        }
        let scope = scope_of(job.handler, job.slot, context);
        if needs_saved_rows {
            self.fences.insert(scope, self.unsaved_in(scope, &context.fates));
        }
        self.fences.retain(|_, unsaved| context.fates.of(unsaved) == Fate::Undecided);
        self.fences.get(&scope).cloned()
    }

    /// Tells the home why its step is getting nowhere, once the step's input and what it has `read` are durable.
    pub fn report_refusal(&mut self, chain: &Handoff, why: String, mut read: Tag, context: &mut Context) {
        let (to, message) = (chain.trail.run.home, refusal_message(self.shard, chain, why));
        read.merge(&chain.trail.tag);
        self.wait(read, false, Then::Report { to, message }, context);
    }

    /// Tells the home that this build cannot carry out its step, once the chain is known to be no orphan.
    pub fn report_missing_step(&mut self, chain: &Handoff, context: &mut Context) {
        let (to, message) = (chain.trail.run.home, missing_step_message(self.shard, chain));
        self.wait(chain.trail.tag.clone(), false, Then::Report { to, message }, context);
    }
}
