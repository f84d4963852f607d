//! Taking the vote from a replica that has long been silent, so that the other two can restart without it.
//!
//! A recovery election must ask every replica that could have helped to commit, since one disk may be old. So while one of
//! three is down, a second restart would stop the shard. The leader therefore makes the silent one a learner. Every commit
//! is then on both of the *pair*, as it was anyway, and one good disk of those two holds them all.
//!
//! That takes three entries: the change, a confirmation that both must commit, and a record of that. Only a log with the
//! record does without the third replica. It regains its vote as soon as it answers, by an entry that both commit.
//!
//! The price is that the third cannot help if one of the pair fails first. `journal/suspending-a-voter.md` has the argument.

use super::{Membership, is_ready_to_vote};
use crate::{
    Micros, NodeId,
    context::Context,
    log::Members,
    replication::{consensus::Consensus, proposer::Proposer},
};

/// The one voter that this leader cannot reach, and since when nothing has come from it.
#[derive(Default)]
pub(super) struct SilenceWatch(Option<(NodeId, Micros)>);

impl SilenceWatch {
    /// A voter whose only trouble is its link to this leader reports by a relay, and keeps its vote. It and the other
    /// follower can still do without the leader.
    pub fn suspend_if_due(&mut self, consensus: &Consensus, context: &Context) -> Option<Members> {
        let members = consensus.members();
        let followers = || members.voters.iter().copied().filter(|&voter| voter != context.id);
        let known = self.0.take();
        let silent = followers().find(|&voter| context.health.is_unreachable(voter))?;
        let noticed = known.filter(|&(voter, _)| voter == silent).map_or(context.now, |(_, since)| since);
        let since = noticed.max(context.last_heard(silent));
        self.0 = Some((silent, since));
        let is_due = context.now - since >= context.settings.suspend_after
            && followers().all(|voter| voter == silent || consensus.keeps_up(voter, context));
        is_due.then(|| {
            let voters = members.voters.iter().copied().filter(|&voter| voter != silent).collect();
            Members { voters, joining: Some(silent), leaving: Some(silent), ..members.clone() }
        })
    }
}

impl Membership {
    /// The members that should follow those in force, which have a suspended replica.
    pub(super) fn next_for_pair(
        &mut self,
        proposer: &mut Proposer,
        boot: u64,
        context: &mut Context,
    ) -> Option<Members> {
        self.silence = SilenceWatch::default();
        let mut members = proposer.consensus.members().clone();
        let learner = members.joining?;
        if members.being_suspended().is_some() {
            return self.confirm(proposer, context.now).then_some(Members { leaving: None, ..members });
        }
        // A learner leads only if it won a recovery election.
        let is_leading = learner == context.id;
        let may_promote = match members.newcomer() {
            // The suspended replica's disk stops counting with this change, so someone else must know of the pair: the
            // register, or in the coordinator's shard the three who all hold the entry that named the newcomer.
            Some(_) => {
                (is_leading || is_ready_to_vote(learner, proposer.consensus, context))
                    && self.register.holds(members.version, boot, context)
            }
            // Its vote is of use before it has caught up, and the pair still commits without it.
            None => is_leading || proposer.consensus.has_answered_lately(learner, context),
        };
        members.voters.push(learner);
        may_promote.then_some(Members { joining: None, leaving: None, ..members })
    }
}
