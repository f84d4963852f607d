//! A replica that holds commits which the rest of its shard lacks.
//!
//! Raft never questions a committed entry: such a replica would keep its own, and acknowledge the leader's at the same
//! indexes without holding them. After an [override](super::overrides) the operator has given those commits up, so the
//! replica starts over. Otherwise more has gone wrong than the shard can survive, such as two bad disks at once, and
//! this disk may have the only copy of acknowledged work. So the replica stops, and leaves its disk as it is.
//!
//! It goes on reporting, since the shard's answers are wrong without that work. The others then give up their votes,
//! and call no recovery [`election`](super::election) until the disk is gone or an operator overrides.

use super::Recovery;
use crate::{
    Event, Micros, NodeId, Point,
    context::Context,
    log::{EntryId, Members},
    message::{RaftKind, RaftMessage, ReplicaMessage, Report},
    replication::consensus::Consensus,
    speculation::Fate,
    state_machine::Head,
};

/// Whether the log that this append comes from cannot hold all of this replica's commits.
pub(super) fn contradicts(append: &RaftMessage, consensus: &Consensus) -> bool {
    let mut ids = [append.at].into_iter().chain(append.entries.iter().map(|entry| entry.id));
    append.kind == RaftKind::Append && append.term >= consensus.term() && ids.any(|id| consensus.rules_out(id))
}

/// Whether a checkpoint was made without this entry.
pub(super) fn leaves_out(checkpoint: &Head, entry: EntryId) -> bool {
    let mut ends = checkpoint.cuts.iter().copied().chain([(checkpoint.last.term, checkpoint.last.index)]);
    entry.index > 0 && !ends.any(|(term, end)| term == entry.term && entry.index <= end)
}

impl Recovery {
    /// A replica with reason to doubt its commits rejoins, as if it had restarted, so that they are looked at.
    pub fn rejoin_if_in_doubt(
        &mut self,
        leader: NodeId,
        message: &ReplicaMessage,
        consensus: &mut Consensus,
        now: Micros,
    ) {
        let Some(term) = message.leaders_term().filter(|_| self.may_vote) else { return };
        if self.overrides.may_have_made(leader, term, consensus)
            || matches!(message, ReplicaMessage::Raft(append) if contradicts(append, consensus))
        {
            consensus.follow_silently(leader, term, now);
            self.may_vote = consensus.is_leader();
        }
    }

    /// For a checkpoint that reaches further than this replica's commits.
    pub fn diverges_from_checkpoint(&self, checkpoint: &Head, consensus: &Consensus) -> bool {
        leaves_out(checkpoint, consensus.last_committed()) && !self.overrides.has_missed_one(consensus)
    }

    /// For the members that have replaced this replica. They send it no log, but they do send their cuts.
    pub fn diverges_from_successors(&self, members: &Members, consensus: &Consensus, context: &Context) -> bool {
        let own = consensus.last_committed();
        let fate = context.fates.of_point(Point { shard: self.shard, incarnation: own.term, index: own.index });
        let is_lost = own.index > 0 && (matches!(fate, Fate::Lost(_)) || consensus.rules_out(members.version));
        is_lost && !self.overrides.has_missed_one(consensus)
    }

    /// Whether the reporter holds commits that this replica lacks, and that no override has given up. An override
    /// says nothing of another life of the shard, whose terms are lower only by chance.
    pub(super) fn lacks_commits_of(&self, report: &Report, consensus: &Consensus) -> bool {
        let lineage = consensus.lineage();
        let is_given_up = report.last.term < self.overrides.last(consensus) && report.first_term == lineage.founding();
        !is_given_up && !lineage.holds(report.commit)
    }

    pub fn is_disputed_by(&self, report: &Report, consensus: &Consensus) -> bool {
        report.has_diverged && self.lacks_commits_of(report, consensus)
    }

    pub fn stop_serving(&mut self, disputer: NodeId, consensus: &mut Consensus) {
        // After a restart, a recovery election would ask a voter again, and the leader has just made a suspended replica
        // one. Only this disk can remember anyone else, or a voter that the election may skip.
        let members = consensus.newest_members();
        if !members.replicas().any(|replica| replica == disputer) {
            self.marked_for = None;
            consensus.set_damaged(true);
        } else if (members.skippable() > 0 || members.extra_voter() == Some(disputer)) && !consensus.is_damaged() {
            self.marked_for = Some(disputer).filter(|_| !self.is_empty);
            consensus.set_damaged(true);
        }
        if self.may_vote {
            consensus.step_down();
            self.lose_vote();
        }
    }

    /// A voter whose disk has been emptied disputes nothing any more.
    pub fn forget_dispute_if_over(&mut self, from: NodeId, report: &Report, consensus: &mut Consensus) {
        if self.marked_for == Some(from) && !self.lacks_commits_of(report, consensus) {
            self.marked_for = None;
            consensus.set_damaged(false);
        }
    }

    /// The replica takes no further part in this boot. The node's other replicas go on.
    pub fn stop_diverged(&mut self, leader: NodeId, consensus: &Consensus, context: &mut Context) {
        self.lose_vote();
        (self.has_diverged, self.overheard) = (true, Some(leader));
        self.report(consensus, context);
        context.report(Event::Diverged { shard: self.shard, leader, commit: consensus.commit() });
    }
}
