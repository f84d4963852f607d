//! Changing who a shard's replicas are, one voter at a time (Ongaro 2014, chapter 4).
//!
//! The coordinator only gives the order. The shard's own log carries it through, so any later leader takes the next step.
//! The [`register`] has the coordinator remember the result. A [`suspension`] needs no order.

mod register;
mod suspension;

pub use self::register::Register;
use super::{consensus::Consensus, proposer::Proposer};
use crate::{
    Micros, NodeId, SECOND, ShardId,
    context::Context,
    log::{EntryId, Members},
    message::Order,
    state_machine::Presence,
};

/// By then the coordinator has given up a learner that is dead, unless it is set to wait longer than by default.
const PATIENCE_WITH_A_LEARNER: Micros = 40 * SECOND;

pub struct Membership {
    shard: ShardId,
    /// Whether this replica is a member, or has ever been removed.
    presence: Presence,
    /// An entry that this leader appended after the newest members came into force, and when.
    confirmation: Option<(EntryId, Micros)>,
    /// The learner that this leader cannot reach, and since when.
    lost_learner: Option<(NodeId, Micros)>,
    leading_since: Micros,
    /// The suspended replica that last reported that it may vote, and when.
    last_report: Option<(NodeId, Micros)>,
    pub commit_a_second_ago: Option<u64>,
    register: Register,
}

/// What a leader must do next.
pub enum Step {
    Propose(Members),
    HandOver(NodeId),
}

/// The step that carries out an order, if it still applies.
pub fn step_for(order: Order, members: &Members, context: &Context) -> Option<Step> {
    let mut members = members.clone();
    match order {
        Order::Replace { version, leaving, joining } => {
            let is_apt = members.version == version && members.extra_voter().is_none();
            let may_join = !members.includes(joining) && !members.decommissioned.contains(&joining);
            // There is no place for a second learner, so the suspended replica is replaced first.
            let may_leave = match members.suspended() {
                Some(suspended) => leaving == suspended && joining != suspended && members.being_suspended().is_none(),
                None => members.voters.contains(&leaving),
            };
            (is_apt && may_leave && may_join).then_some(Step::Propose(Members {
                joining: Some(joining),
                leaving: Some(leaving),
                ..members
            }))
        }
        Order::HandOver { to } if members.voters.contains(&to) && members.leaving.is_none() => {
            context.health.ailment(to).is_none().then_some(Step::HandOver(to))
        }
        Order::Decommission(nodes) if members.leaving.is_none() && !nodes.iter().any(|&it| members.includes(it)) => {
            members.decommissioned.retain(|node| !nodes.contains(node));
            members.decommissioned.extend(nodes);
            Some(Step::Propose(members))
        }
        Order::GiveUp(version) if members.version == version && members.newcomer().is_some() => {
            Some(Step::Propose(Members { joining: members.suspended(), leaving: None, ..members }))
        }
        Order::HandOver { .. } | Order::Decommission(_) | Order::GiveUp(_) => None,
    }
}

impl Membership {
    pub fn new(shard: ShardId, presence: Presence) -> Membership {
        Membership {
            shard,
            presence,
            confirmation: None,
            lost_learner: None,
            leading_since: 0,
            last_report: None,
            commit_a_second_ago: None,
            register: Register::new(shard),
        }
    }

    /// For a replica that has installed another checkpoint. What the register has answered still holds.
    pub fn restart_as(&mut self, presence: Presence) {
        (self.presence, self.confirmation, self.lost_learner) = (presence, None, None);
    }

    pub fn begin_leading(&mut self, now: Micros) {
        (self.lost_learner, self.leading_since) = (None, now);
    }

    pub fn register(&self) -> &Register {
        &self.register
    }

    pub fn register_mut(&mut self) -> &mut Register {
        &mut self.register
    }

    pub fn presence(&self) -> Presence {
        self.presence
    }

    pub fn is_retired(&self) -> bool {
        matches!(self.presence, Presence::Retired(_))
    }

    /// The version of the members that last left this replica out.
    pub fn removal(&self) -> Option<EntryId> {
        match self.presence {
            Presence::Member => None,
            Presence::Retired(version) | Presence::Revived(version) => Some(version),
        }
    }

    /// Whether this replica once saw later members than these.
    pub fn has_outlived(&self, members: &Members) -> bool {
        Some(members.version) < self.removal()
    }

    /// No relay carries Raft's entries, so only another leader can promote a learner that this one is cut off from.
    pub fn has_lost_learner(&mut self, members: &Members, context: &Context) -> bool {
        // A suspended replica may be dead for good. One that is only cut off from this leader is still heard, by a relay.
        let is_heard = |&node: &NodeId| context.now - context.last_heard(node) < context.settings.suspend_after;
        let learner = members.newcomer().or(members.joining.filter(is_heard));
        let lost = learner.filter(|&learner| context.health.is_unreachable(learner));
        let known = self.lost_learner.filter(|&(learner, _)| Some(learner) == lost);
        self.lost_learner = known.or(lost.map(|learner| (learner, context.now)));
        known.is_some_and(|(_, since)| context.now - since > PATIENCE_WITH_A_LEARNER)
    }

    /// The next step of a replacement or a suspension, whichever leader began it. A leader that `must_record` an override proposes the
    /// members as they are, if it has nothing else to propose.
    pub fn next_step(
        &mut self,
        mut proposer: Proposer,
        boot: u64,
        must_record: bool,
        failed_handovers: u32,
        context: &mut Context,
    ) -> Option<Step> {
        let mut members = proposer.consensus.members().clone();
        if proposer.consensus.is_quorum_forced() {
            return Some(Step::Propose(members.reinstated()));
        } else if members.suspended().is_some() {
            let next =
                if must_record { Some(members) } else { self.next_after_suspension(&mut proposer, boot, context) };
            return next.map(Step::Propose);
        }
        match (members.joining.take(), members.leaving) {
            // A learner leads only if it won a recovery election.
            (Some(joining), _)
                if joining == context.id || self.is_ready_to_vote(joining, proposer.consensus, context) =>
            {
                members.voters.push(joining);
                Some(Step::Propose(members))
            }
            (joining, _) if must_record => Some(Step::Propose(Members { joining, ..members })),
            (None, Some(leaving)) if leaving == context.id => {
                // A voter that keeps up may be cut off from the others, whose votes it needs. So each gets its turn.
                let successors = members.voters.iter().rev().filter(|&&it| proposer.consensus.keeps_up(it, context));
                successors.cycle().nth(failed_handovers as usize).copied().map(Step::HandOver)
            }
            (None, Some(leaving)) => {
                let is_confirmed =
                    crate::mutant("remove-before-confirming") || self.confirm(&mut proposer, context.now);
                let may_remove = is_confirmed
                    && (crate::mutant("remove-before-registering")
                        || self.register.holds(members.version, boot, context));
                let removed = self.voter_to_remove(leaving, proposer.consensus, context).filter(|_| may_remove)?;
                members.voters.retain(|&voter| voter != removed);
                Some(Step::Propose(Members { leaving: None, ..members }))
            }
            (None, None) => self.suspend_if_due(proposer.consensus, context).map(Step::Propose),
            (Some(_), _) => None,
        }
    }

    /// Says whether an entry appended under the members in force has committed, and appends one if there is none.
    ///
    /// Until then, a majority of the old voters may not know of the change, and can elect a leader alone. One of them may be
    /// the replica that is leaving or suspended, which a recovery election would not ask after the next change.
    fn confirm(&mut self, proposer: &mut Proposer, now: Micros) -> bool {
        let (term, change) = (proposer.consensus.term(), proposer.consensus.members().version);
        let known = self.confirmation.filter(|&(entry, _)| entry.term == term && entry > change);
        let (entry, appended) = known.unwrap_or_else(|| (proposer.append_empty_entry(), now));
        self.confirmation = Some((entry, appended));
        entry.index <= proposer.consensus.commit()
    }

    /// Which voter may go, once the extra one's promotion is confirmed.
    ///
    /// The [`CommitProbe`](super::CommitProbe) needs the coordinator's voters that stay, but for one of five, to hold the
    /// confirmation, which tells them that the promotion has committed. If one of them seems dead for good, it goes
    /// instead.
    fn voter_to_remove(&self, leaving: NodeId, consensus: &Consensus, context: &Context) -> Option<NodeId> {
        let Some((confirmation, appended)) = self.confirmation.filter(|_| self.shard == ShardId::COORDINATOR) else {
            return Some(leaving);
        };
        let members = consensus.members();
        let all_but = |removed: NodeId| members.voters.iter().copied().filter(move |&voter| voter != removed);
        let lacks_it = |voter: &NodeId| consensus.matched(*voter) < confirmation.index;
        let may_go = |voter| all_but(voter).filter(lacks_it).count() <= members.skippable();
        if may_go(leaving) || crate::mutant("survivor-left-behind") {
            return Some(leaving);
        }
        // Those who stay in a swap are a quorum by themselves, so none of them may go.
        let swapped = members.swap(&context.layout).map(|(_, extra)| extra);
        all_but(leaving).filter(lacks_it).filter(|&it| swapped.is_none_or(|extra| extra == it)).find(|&absent| {
            let is_dead = absent != context.id && context.now - appended >= context.settings.replace_after;
            let others = all_but(leaving).filter(|&voter| voter != absent);
            is_dead && may_go(absent) && context.layout.is_apart(self.shard, leaving, others)
        })
    }

    /// A distant learner is always many entries behind under load, so it is judged by time too.
    ///
    /// A former member that lacks the entry which took it back would still obey a late notice to retire.
    fn is_ready_to_vote(&self, learner: NodeId, consensus: &Consensus, context: &Context) -> bool {
        let matched = consensus.matched(learner);
        let is_in_time =
            consensus.has_answered_lately(learner, context) && self.commit_a_second_ago.is_some_and(|it| matched >= it);
        (consensus.keeps_up(learner, context) || is_in_time) && matched >= consensus.members().version.index
    }
}
