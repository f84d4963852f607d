//! What a leader shows to the replica that carries its log, and to the coordinator, which keeps its notes in one.

use bytes::Bytes;

use super::Leader;
use crate::{
    Incarnation, Message, NodeId, Response,
    context::{Context, Environment},
    log::EntryId,
    message::ClientId,
    state_machine::StateMachine,
};

impl Leader {
    pub fn incarnation(&self) -> Incarnation {
        self.executor.incarnation()
    }

    pub fn state_machine(&self) -> &StateMachine {
        self.executor.state_machine()
    }

    /// For checkpoints, and for the entries that the replica logs itself.
    pub fn state_machine_mut(&mut self) -> &mut StateMachine {
        self.executor.lend_to_replica()
    }

    pub fn into_state_machine(self) -> StateMachine {
        self.executor.into_state_machine()
    }

    /// Whether someone waits for the open entry.
    pub fn wants_seal(&self) -> bool {
        self.executor.wants_seal()
    }

    pub fn has_open_items(&self) -> bool {
        self.executor.has_open_items()
    }

    /// Closes the open entry, which the caller must propose at once.
    pub fn seal(&mut self) -> (EntryId, Bytes) {
        self.executor.seal()
    }

    pub fn flushed(&mut self, index: u64, env: &Environment) {
        self.executor.timeline.flushed(index, env);
    }

    pub fn committed(&mut self, index: u64, context: &mut Context) {
        self.executor.committed(index, context);
    }

    /// Whether it has put work off only to let the thread's other shards have a turn.
    pub fn wants_turn(&self) -> bool {
        self.workflows.ran_out_of_time()
    }

    pub fn wants_sweep(&self) -> bool {
        self.executor.wants_sweep()
    }

    pub fn set_draining(&mut self, is_draining: bool) {
        self.is_draining = is_draining;
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    pub fn longest_call(&self) -> crate::Micros {
        self.effects.longest_call()
    }

    /// Whether a handover would now leave no outside call in doubt.
    pub fn is_drained(&self) -> bool {
        self.effects.is_empty() && !self.executor.has_waiters()
    }

    pub fn note(&mut self, key: Bytes, value: Bytes, context: &mut Context) {
        self.executor.note(key, value, context);
    }

    pub fn vouch(&mut self, client: ClientId, response: Response, context: &mut Context) {
        self.executor.vouch(client, response, context);
    }

    pub fn send_once_saved(&mut self, to: NodeId, message: Message, context: &mut Context) {
        self.executor.send_once_saved(to, message, context);
    }
}
