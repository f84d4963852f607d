//! What a leader shows to the replica that carries its log, and to the coordinator, which keeps its notes in one.

use bytes::Bytes;

use super::Leader;
use crate::{
    Incarnation, Message, NodeId, Response, ShardId,
    context::{Context, Environment},
    log::EntryId,
    message::ClientId,
    shard::PastCalls,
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

    /// When it must be resumed at the latest, for the sake of its open entry.
    pub fn seal_deadline(&self) -> crate::Micros {
        self.executor.seal_deadline()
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

    /// Gives the number of a round that its reads wait for, which the caller must send.
    pub fn begin_read_round(&mut self) -> Option<u64> {
        self.executor.begin_round()
    }

    pub fn confirm_read_round(&mut self, round: u64, context: &mut Context) {
        self.executor.confirm_reads((round, 0), context);
    }

    /// Whether it has put work off only to let the thread's other shards have a turn, or has a round of reads to send.
    pub fn wants_turn(&self) -> bool {
        self.workflows.ran_out_of_time()
            || (self.allowance == 0 && self.holds_work())
            || self.split.wants_turn()
            || self.executor.wants_round()
    }

    /// Whether no run, call or message waits for one of the next few ticks.
    pub fn is_idle(&self, env: &Environment) -> bool {
        !(self.has_waiters() || self.has_open_items() || self.holds_work() || self.effects.has_open_calls())
            && self.workflows.is_idle(env)
    }

    pub fn allow_omitted_ticks(&mut self, ticks: u64) {
        self.workflows.allow_omitted_ticks(ticks);
    }

    pub fn has_waiters(&self) -> bool {
        self.executor.has_waiters()
    }

    pub fn holds_work(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn allow(&mut self, held_work: usize) {
        self.allowance = held_work;
    }

    pub fn hold_back(&mut self, is_held_back: bool) {
        self.is_held_back = is_held_back;
    }

    pub fn runs_waiting_for_memory(&self) -> usize {
        self.workflows.runs_waiting_for_memory()
    }

    pub fn wants_sweep(&self) -> bool {
        self.executor.wants_sweep()
    }

    /// It logs which calls it has not made, and no more intents.
    pub fn withdraw_calls(&mut self, past: &mut PastCalls, env: &Environment) {
        self.effects.withdraw(past, &mut self.executor, env);
    }

    pub fn end_lease(&mut self, context: &Context) {
        self.executor.end_lease(context);
    }

    /// Gives the index of the entry that has the fence.
    pub fn log_fence(&mut self, shard: ShardId, below: Incarnation, context: &mut Context) -> u64 {
        self.executor.log_fence(shard, below, context)
    }

    pub fn has_withdrawn_calls(&self) -> bool {
        self.effects.is_withdrawn()
    }

    /// If it says no, only a successor can make the shard's calls.
    pub fn try_to_go_on_calling(&mut self) -> bool {
        self.effects.try_to_go_on()
    }

    pub fn earlier_callers(&self) -> impl Iterator<Item = NodeId> {
        self.effects.earlier_callers()
    }

    pub fn has_calls_under_way(&self) -> bool {
        self.effects.has_calls_under_way()
    }

    /// It must be given no more work after this.
    pub fn leave_calls_to(&mut self, past: &mut PastCalls) {
        self.effects.leave_calls_to(past);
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
