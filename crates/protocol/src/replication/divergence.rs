//! A replica that holds commits which the rest of its shard lacks.
//!
//! Raft never questions a committed entry: such a replica would keep its own, and acknowledge the leader's at the same
//! indexes without holding them. After an [override](super::overriding) the operator has given those commits up, so the
//! replica starts over. Otherwise more has gone wrong than the shard can survive, such as two bad disks at once, and
//! this disk may have the only copy of acknowledged work. So the replica stops, and leaves it as it is.
//!
//! It goes on reporting, since the shard's answers are wrong without that work. The others then give up their trust,
//! and [call no recovery election](super::recovery_election) until the disk is gone or an operator overrides.

use super::{
    Members, Replica, ReplicaMessage,
    message::{RaftKind, RaftMessage, Report},
};
use crate::{Event, NodeId, Point, context::Context, speculation::Fate, state_machine::Head};

impl Replica {
    /// A replica with reason to doubt its commits rejoins, as if it had restarted, so that they are looked at.
    pub(super) fn distrust_if_in_doubt(&mut self, leader: NodeId, message: &ReplicaMessage, context: &mut Context) {
        let Some(term) = message.leaders_term().filter(|_| self.rejoin.is_trusted) else { return };
        let was_plainly_elected =
            self.overriding.plain_candidate == Some((leader, term)) && !self.has_missed_override();
        if (self.may_have_missed_override(term) && !was_plainly_elected)
            || matches!(message, ReplicaMessage::Raft(append) if self.is_contradicted_by(append))
        {
            let heartbeat = RaftMessage::new(RaftKind::Heartbeat, term, Default::default());
            self.consensus.append_silently(leader, heartbeat, context.now);
            self.rejoin.is_trusted = self.consensus.is_leader();
        }
    }

    /// Whether the log that this append comes from cannot hold all of this replica's commits.
    pub(super) fn is_contradicted_by(&self, append: &RaftMessage) -> bool {
        let mut ids = [append.at].into_iter().chain(append.entries.iter().map(|entry| entry.id));
        append.kind == RaftKind::Append
            && append.term >= self.consensus.term()
            && ids.any(|id| self.consensus.rules_out(id))
    }

    /// The same for a checkpoint that reaches further than those commits.
    pub(super) fn is_left_out_of(&self, head: &Head) -> bool {
        let own = self.consensus.last_committed();
        let mut ends = head.cuts.iter().copied().chain([(head.last.term, head.last.index)]);
        own.index > 0 && !ends.any(|(term, end)| term == own.term && own.index <= end)
    }

    /// The same for the members that have replaced this replica. They send it no log, but they do send their cuts.
    pub(super) fn holds_commits_lost_to(&self, members: &Members, context: &Context) -> bool {
        let own = self.consensus.last_committed();
        let fate = context.fates.of_point(Point { shard: self.shard, incarnation: own.term, index: own.index });
        let is_lost = own.index > 0 && (matches!(fate, Fate::Lost(_)) || self.consensus.rules_out(members.version));
        is_lost && !self.has_missed_override()
    }

    /// Whether the reporter holds commits that this replica lacks, and that no override has given up. An override
    /// says nothing of another life of the shard, whose terms are lower only by chance.
    pub(super) fn lacks_commits_of(&self, report: &Report) -> bool {
        let lineage = self.consensus.lineage();
        let is_given_up = report.last.term < self.last_override() && report.founding == lineage.founding();
        !is_given_up && !lineage.holds(report.commit)
    }

    pub(super) fn stop_serving_if_disputed(&mut self, from: NodeId, report: &Report) {
        if !report.has_diverged || !self.lacks_commits_of(report) {
            return;
        }
        // After a restart, a recovery election would ask a voter again. Only this disk can remember anyone else.
        if !self.consensus.newest_members().voters.contains(&from) {
            self.consensus.set_damaged(true);
        }
        if self.rejoin.is_trusted {
            self.consensus.step_down();
            self.rejoin.lose_trust();
        }
    }

    /// It takes no further part in this boot. The node's other replicas go on.
    pub(super) fn stop_diverged(&mut self, leader: NodeId, context: &mut Context) {
        self.rejoin.lose_trust();
        self.rejoin.has_diverged = true;
        self.rejoin.note_leader(leader);
        self.report(context);
        context.report(Event::Diverged { shard: self.shard, leader, commit: self.consensus.commit() });
    }
}
