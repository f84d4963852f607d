//! Taking the vote from a replica that has long been silent or saved nothing, so that the others can restart without it.
//!
//! A recovery election must ask every replica that could have helped to commit, since one disk may be old. So while one of
//! three is down, a second restart would stop the shard. The leader therefore makes the silent one a learner. Every commit
//! is then on both of the *pair*, as it was anyway, and one good disk of those two holds them all.
//!
//! That takes three entries: the change, a confirmation that both must commit, and a record of that. Only a log with the
//! record does without the third replica. It regains its vote as soon as it answers, by an entry that both commit.
//!
//! The price is that the third cannot help if one of the pair fails first. `journal/suspending-a-voter.md` has the argument.
//!
//! Five voters become four in the same way, which restart without any one more. So one suspension covers two silent replicas.

use super::Membership;
use crate::{
    Micros, NodeId,
    context::Context,
    log::Members,
    message::{ReplicaMessage, Report},
    replication::{consensus::Consensus, proposer::Proposer},
};

/// A leader asks after a silent voter for the last of so many parts of the wait, and a new leader for as long.
const PARTS_OF_THE_WAIT: u64 = 5;

impl Membership {
    /// A suspended replica that is cut off from this leader answers only by its reports, which a relay carries.
    pub fn note_report(&mut self, from: NodeId, report: &Report, members: &Members, now: Micros) {
        if members.suspended() == Some(from) {
            self.last_report = (report.may_vote && !report.is_disk_hung).then_some((from, now));
        }
    }

    fn has_reported_lately(&self, suspended: NodeId, context: &Context) -> bool {
        self.last_report.is_some_and(|(from, at)| from == suspended && context.now - at < 3 * context.settings.tick())
    }

    pub(super) fn suspend_if_due(&self, consensus: &Consensus, context: &mut Context) -> Option<Members> {
        let members = consensus.members();
        let is_hung = |&voter: &NodeId| context.health.has_hung_disk(voter) && can_spare(voter, consensus, context);
        let unable = members.voters.iter().copied().find(is_hung).or_else(|| self.silent_voter(consensus, context))?;
        let voters = members.voters.iter().copied().filter(|&voter| voter != unable).collect();
        Some(Members { voters, joining: Some(unable), leaving: Some(unable), ..members.clone() })
    }

    /// The silence is timed by the node's own pings, so a change of leader does not begin it again.
    ///
    /// A voter whose only trouble is its link to this leader answers by a relay, and keeps its vote. It and the other
    /// followers can still do without the leader.
    fn silent_voter(&self, consensus: &Consensus, context: &mut Context) -> Option<NodeId> {
        let (members, wait) = (consensus.members(), context.settings.suspend_after);
        let silence = |&voter: &NodeId| {
            let heard = if crate::mutant("suspend-across-a-cut-link") { 0 } else { context.last_heard(voter) };
            let since = context.health.unreachable_since(voter)?.max(heard);
            Some((context.now.saturating_sub(since), voter))
        };
        let (silent_for, silent) = members.voters.iter().filter_map(silence).max()?;
        let asking_time = wait / PARTS_OF_THE_WAIT;
        if silent_for < wait - asking_time || !can_spare(silent, consensus, context) {
            return None;
        } else if silent_for < wait || context.now - self.leading_since < asking_time {
            context.send_to_replica(silent, self.shard, ReplicaMessage::AskReport);
            return None;
        }
        Some(silent)
    }

    /// The members that should follow those in force, which have a suspended replica.
    pub(super) fn next_after_suspension(
        &mut self,
        proposer: &mut Proposer,
        boot: u64,
        context: &mut Context,
    ) -> Option<Members> {
        let mut members = proposer.consensus.members().clone();
        let learner = members.joining?;
        if members.being_suspended().is_some() {
            return (crate::mutant("suspend-before-confirming") || self.confirm(proposer, context.now))
                .then_some(Members { leaving: None, ..members });
        }
        // A learner leads only if it won a recovery election.
        let is_leading = learner == context.id;
        let may_promote = match members.newcomer() {
            // The suspended replica's disk stops counting with this change, so someone else must know of the suspension:
            // the register, or in the coordinator's shard the newcomer and the quorum, who hold the entry that named it.
            Some(_) => {
                (is_leading || self.is_ready_to_vote(learner, proposer.consensus, context))
                    && self.register.holds(members.version, boot, context)
            }
            // Its vote is of use before it has caught up, and the others still commit without it.
            None => {
                is_leading
                    || (proposer.consensus.has_answered_lately(learner, context)
                        && !context.health.has_hung_disk(learner))
                    || self.has_reported_lately(learner, context)
            }
        };
        members.voters.push(learner);
        may_promote.then_some(Members { joining: None, leaving: None, ..members })
    }
}

fn can_spare(spared: NodeId, consensus: &Consensus, context: &Context) -> bool {
    let saves = |voter| consensus.keeps_up(voter, context) && !context.health.has_hung_disk(voter);
    consensus.members().is_quorum(&context.layout, |voter| voter == context.id || (voter != spared && saves(voter)))
        && !consensus.is_disk_hung(context)
}
