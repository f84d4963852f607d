//! Outcomes and reports of handlers whose reads are not all known: one that passed a limit in a worker, hung, or crashed its node.
//!
//! A handler can read only the rows of its key. So such an outcome rests, at most, on the unsaved writes to that key's slot, and
//! waits for them.

use super::{Executor, Then, versions::written_key};
use crate::{
    Slot,
    context::Context,
    message::Handoff,
    shard::refusals::refusal_message,
    speculation::{Fate, Fates, Tag},
};

impl Executor {
    /// All that the slot's rows rest on, and that is not known to be durable.
    pub(super) fn unsaved_in(&self, slot: Slot, fates: &Fates) -> Tag {
        let mut tag = Tag::default();
        for action in self.head().undecided.values() {
            let record = action.view();
            if record.slot == slot && record.writes().any(|(write, _)| written_key(&write).is_some()) {
                tag.merge(&action.full_tag());
            }
        }
        fates.prune(&mut tag);
        tag
    }

    /// What a handler must wait for before it runs on this slot. While one `needs_saved_rows`, the slot's other steps wait
    /// behind it, or a busy key would never have all its rows saved.
    pub(super) fn fence_of(&mut self, slot: Slot, needs_saved_rows: bool, fates: &Fates) -> Option<Tag> {
        if needs_saved_rows {
            self.fences.insert(slot, self.unsaved_in(slot, fates));
        }
        self.fences.retain(|_, unsaved| fates.of(unsaved) == Fate::Undecided);
        self.fences.get(&slot).cloned()
    }

    /// Tells the home why its step is getting nowhere, once the step's input and what it has `read` are durable.
    pub fn report_refusal(&mut self, chain: &Handoff, why: String, mut read: Tag, context: &mut Context) {
        let (to, message) = (chain.trail.run.home, refusal_message(self.shard, chain, why));
        read.merge(&chain.trail.tag);
        self.wait(read, false, Then::Report { to, message }, context);
    }
}
