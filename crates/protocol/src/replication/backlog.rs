//! Holding a node back when its store falls behind.
//!
//! Until a checkpoint is saved, all that follows it stays in memory and in the log, and the log can outrun the store for
//! ever. So a node counts the bytes that its replicas have logged while they wait for one. Past a limit, those replicas
//! take no entries or work, and give up the lead. They lag like any slow follower, and if a quorum does, nothing commits.
//!
//! Only a replica that waits for the store is held back, so the store's answer always frees it.

use super::Replica;
use crate::{
    context::Context,
    log::Payload,
    message::{RaftKind, RaftMessage, ReplicaMessage},
};

impl Replica {
    /// The bytes that it has logged since it gave the store a checkpoint that is not saved yet.
    pub fn backlog(&self) -> usize {
        self.checkpoints.backlog(&self.consensus).unwrap_or(0)
    }

    /// The node's sum is a tick old, and all the work that has waited for a store can pour in within one.
    fn is_held_back(&self, context: &Context) -> bool {
        let backlog = self.checkpoints.backlog(&self.consensus);
        backlog.is_some_and(|bytes| context.is_store_behind || bytes > context.settings.most_backlog())
    }

    pub(super) fn stop_working_if_held_back(&mut self, context: &Context) {
        let is_held_back = self.is_held_back(context);
        self.leading.iter_mut().for_each(|leader| leader.hold_back(is_held_back));
    }

    /// What is left still says who leads, and what has committed.
    pub(super) fn refuse_entries_if_held_back(&mut self, message: &mut ReplicaMessage, context: &Context) {
        match message {
            _ if !self.is_held_back(context) => {}
            ReplicaMessage::Raft(append) if append.kind == RaftKind::Append => keep_empty_entries(append),
            ReplicaMessage::CatchUp(catch_up) => {
                keep_empty_entries(&mut catch_up.append);
                // Each report may bring entries again.
                self.recovery.keep_quiet_until(context.now + context.settings.election_span() / 2);
            }
            _ => {}
        }
    }

    pub(super) fn hand_over_if_held_back(&mut self, context: &Context) {
        if self.is_leading() && self.is_held_back(context) {
            self.successors(context.id, context).into_iter().for_each(|it| self.begin_handover(it, context));
        }
    }
}

/// They take no room, and a new leader serves only once its first has committed.
fn keep_empty_entries(append: &mut RaftMessage) {
    let is_empty = |payload: &Payload| matches!(payload, Payload::Items(items) if items.is_empty());
    append.entries.truncate(append.entries.iter().take_while(|entry| is_empty(&entry.payload)).count());
}
