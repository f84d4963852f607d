//! Replacing all of a replica's data: with a leader's snapshot, or with nothing.
//!
//! A replica begins empty when it is retired or revived, after an override that gave up its commits, and when its saved
//! rows are damaged. It then behaves as if it alone had crashed, and come back with an empty disk.
//!
//! A failed read passes as "absent", so nothing that follows from it may be seen. From that read until the replica has
//! been dropped, its thread logs nothing and sends nothing. The thread's other replicas only lose a few messages.
//!
//! A replica that has lost rows, or flushes of its node's log, may have acknowledged what it no longer holds. It says so
//! in its reports and its records, until it has caught up. One such disk is safe. Two may have had a commit to themselves.

use bytes::Bytes;

use super::{
    Replica,
    follower::Follower,
    handover::Handover,
    recovery::OVERRIDDEN,
    snapshot::{Checkpoints, SnapshotSender},
};
use crate::{
    Event, NodeId, StoreChange, codec,
    context::Context,
    log::Members,
    message::ReplicaMessage,
    state_machine::{Head, Presence, Rows, StateMachine},
};

impl Replica {
    pub fn drop_damaged_state(&mut self, reason: String, context: &mut Context) {
        self.depose(context);
        // Some of the calls are about to be withdrawn, and would be under way for ever.
        self.past_calls = Default::default();
        self.checkpoints.disregard_unanswered(context.withdraw_outputs_of(self.shard));
        self.checkpoints.preserve(&reason, &self.consensus, context);
        self.note_damage(reason, context);
        self.start_empty(self.membership.presence(), context);
    }

    pub(super) fn note_damage(&mut self, reason: String, context: &mut Context) {
        context.report(Event::Damaged { shard: self.shard, reason });
        self.consensus.set_damaged(true);
    }

    /// Drops the replica's data, and leaves a tombstone. An empty replica with no tombstone would pass for one with a bad
    /// disk, and could help old members to a recovery election of their own.
    pub(super) fn retire(&mut self, leader: NodeId, members: Members, context: &mut Context) {
        let is_new = members.version >= self.consensus.newest_members().version && !members.includes(context.id);
        if !is_new || self.consensus.is_leader() {
            return;
        }
        if self.recovery.diverges_from_successors(&members, &self.consensus, context) {
            self.recovery.stop_diverged(leader, &self.consensus, context);
        } else {
            self.recovery.preserve_unless_held_by(&members, &self.consensus, &mut self.checkpoints, context);
            context.report(Event::Retired { shard: self.shard });
            self.start_empty(Presence::Retired(members.version), context);
        }
    }

    pub(super) fn revive_if_wanted(&mut self, message: &ReplicaMessage, context: &mut Context) {
        if let Presence::Retired(version) = self.membership.presence()
            && !self.snapshot_receiver.is_installing()
            && message.invites(context.id, version)
        {
            self.start_empty(Presence::Revived(version), context);
        }
    }

    /// After an override. The replica is still a member, and rejoins like one with an empty disk.
    pub(super) fn start_over(&mut self, context: &mut Context) {
        self.checkpoints.preserve(OVERRIDDEN, &self.consensus, context);
        self.start_empty(self.membership.presence(), context);
    }

    fn start_empty(&mut self, presence: Presence, context: &mut Context) {
        self.recovery.restart_empty(context);
        let head = Head { presence, ..Head::empty(Members::founding(&context.layout, self.shard)) };
        self.checkpoints.stage(StoreChange::BeginInstall, context);
        self.install(codec::encode(&head), context);
    }

    /// For a snapshot whose rows have all been staged.
    pub(super) fn install_if_needed(&mut self, from: NodeId, encoded: Bytes, context: &mut Context) {
        let Some(head) = codec::decode(&encoded).ok().filter(|it: &Head| it.fits(&context.layout)) else { return };
        if self.consensus.is_leader() || head.last.index <= self.consensus.commit() {
            return;
        } else if self.consensus.holds(head.last) {
            // Installing drops the log, which may hold later entries that this replica has acknowledged.
            return self.consensus.commit_to(head.last.index);
        } else if self.recovery.diverges_from_checkpoint(&head, &self.consensus) {
            return self.recovery.stop_diverged(from, &self.consensus, context);
        }
        self.recovery.preserve_if_left_out_of(&head, &self.consensus, &mut self.checkpoints, context);
        self.install(encoded, context);
    }

    /// The replica is dormant until the store has swapped the checkpoint in.
    fn install(&mut self, head: Bytes, context: &mut Context) {
        // A batch that is under way must not read the new rows.
        self.state_machine(context);
        self.snapshot_sender = SnapshotSender::new(self.shard);
        self.snapshot_receiver.begin_install(head, &mut self.checkpoints, context);
    }

    pub(super) fn finish_install(&mut self, context: &mut Context) {
        let encoded = self.snapshot_receiver.finish_install();
        let head: Head = codec::decode(&encoded).expect("it was decoded or encoded before");
        if head.last.index > 0 {
            context.report(Event::SnapshotInstalled { shard: self.shard, index: head.last.index });
        }
        self.consensus.restart_from(&head, context);
        self.checkpoints = Checkpoints::new(self.shard, encoded, &head, context);
        self.membership.restart_as(head.presence);
        self.handover = Handover::default();
        let state_machine = StateMachine { shard: self.shard, head, rows: Rows::new(self.shard) };
        context.dispose(self.following.replace(Follower::new(state_machine)));
    }
}
