//! Moving replicas and leadership. The coordinator only gives the order; the shard's own log carries it through.

use super::{
    EntryId, Members, Order, Payload, Replica, ReplicaMessage, checkpoint::Asked, rejoin::Rejoin,
    setting_aside::OVERRIDDEN, stopping::is_stopping,
};
use crate::{
    Event, HealthFault, Incarnation, Micros, NodeId, SECOND, ShardId, StoreChange, codec,
    context::Context,
    log::QUORUMS,
    state_machine::{Head, Presence},
};

/// A handover that fails stops the shard for an election. The leader then serves this long before it tries again, and
/// twice as long after each further failure.
const PAUSE_AFTER_FAILED_HANDOVER: Micros = 2 * SECOND;
const MOST_DOUBLINGS: u32 = 5;
/// By then the coordinator has given up a learner that is dead, unless it is set to wait longer than by default.
const PATIENCE_WITH_A_LEARNER: Micros = 40 * SECOND;

pub struct Moves {
    presence: Presence,
    /// To whom leadership passes, once the leader's last entry has committed.
    handover: Option<NodeId>,
    /// An entry that this leader appended while there were four voters, and when.
    confirmation: Option<(EntryId, Micros)>,
    /// The last incarnation that ended in a handover, how many in a row have failed, and when another may begin.
    handed_over: Option<Incarnation>,
    failed_handovers: u32,
    next_handover: Micros,
    /// The learner that this leader cannot reach, and since when.
    lost_learner: Option<(NodeId, Micros)>,
}

impl Moves {
    pub fn new(head: &Head) -> Moves {
        Moves {
            presence: head.presence,
            handover: None,
            confirmation: None,
            handed_over: None,
            failed_handovers: 0,
            next_handover: 0,
            lost_learner: None,
        }
    }

    /// If nobody else has served since this replica handed over, the handover has failed.
    ///
    /// The log alone does not show that: a successor that won, and could commit nothing, may have left its first entry.
    /// But it `proclaimed` nothing.
    pub fn begin_leading(&mut self, head: &Head, proclaimed: Incarnation, now: Micros) {
        self.lost_learner = None;
        let is_last = |ended| proclaimed == ended || head.cuts.last().is_some_and(|&(last, _)| last == ended);
        if self.handed_over.take().is_some_and(is_last) {
            self.next_handover = now + (PAUSE_AFTER_FAILED_HANDOVER << self.failed_handovers.min(MOST_DOUBLINGS));
            self.failed_handovers += 1;
        } else {
            (self.failed_handovers, self.next_handover) = (0, 0);
        }
    }

    pub fn is_handing_over(&self) -> bool {
        self.handover.is_some()
    }

    pub fn end_handover(&mut self) {
        self.handover = None;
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
}

impl Replica {
    pub fn obey(&mut self, order: Order, context: &mut Context) {
        let mut members = self.consensus.members().clone();
        match order {
            Order::Replace { version, leaving, joining } => {
                let is_apt = members.version == version && !QUORUMS.has_extra_voter(&members);
                let may_join = !members.includes(joining) && !members.decommissioned.contains(&joining);
                if is_apt && members.voters.contains(&leaving) && may_join {
                    self.change_members(Members { joining: Some(joining), leaving: Some(leaving), ..members });
                }
            }
            Order::HandOver { to } if members.voters.contains(&to) && members.leaving.is_none() => {
                if context.health.ailment(to).is_none() {
                    self.begin_handover(to, context);
                }
            }
            Order::Decommission(nodes)
                if members.leaving.is_none() && !nodes.iter().any(|&it| members.includes(it)) =>
            {
                members.decommissioned.retain(|node| !nodes.contains(node));
                members.decommissioned.extend(nodes);
                self.change_members(members);
            }
            Order::GiveUp(version) if members.version == version && members.joining.is_some() => {
                self.change_members(Members { joining: None, leaving: None, ..members });
            }
            Order::HandOver { .. } | Order::Decommission(_) | Order::GiveUp(_) => {}
        }
    }

    fn change_members(&mut self, mut members: Members) {
        if self.leading.is_none() || self.moves.handover.is_some() || !self.consensus.may_change_members() {
            return;
        }
        self.seal();
        members.version = EntryId { term: self.consensus.term(), index: self.consensus.last().index + 1 };
        members.overridden = self.last_override();
        let entry = self.consensus.propose(Payload::Members(Box::new(members.clone())));
        let state_machine = self.leading.as_mut().expect("only a leader proposes").state_machine_mut();
        state_machine.head.members = members;
        state_machine.close_entry(entry);
    }

    /// Takes the next step of a replacement, whichever leader began it.
    pub(super) fn tend_moves(&mut self, context: &mut Context) {
        if self.leading.is_none() {
            // Either the handover failed, or this replica is no longer a voter.
            let is_spent = self.consensus.term() == self.led && !self.consensus.is_handing_over();
            if self.consensus.is_leader() && is_spent {
                self.consensus.step_down();
            }
            return;
        }
        self.hand_over_if_leaving(context);
        self.hand_over_if_learner_is_lost(context);
        let mut members = self.consensus.members().clone();
        match (members.joining.take(), members.leaving) {
            // A learner leads only if it won a recovery election.
            (Some(joining), _) if joining == context.id || self.is_ready_to_vote(joining, context) => {
                members.voters.push(joining);
                self.change_members(members);
            }
            (joining, _) if self.has_override_to_record() => self.change_members(Members { joining, ..members }),
            (None, Some(leaving)) if leaving == context.id => {
                let successor = members.voters.iter().rfind(|&&voter| self.keeps_up(voter, context));
                successor.into_iter().for_each(|&successor| self.begin_handover(successor, context));
            }
            (None, Some(leaving)) if self.confirm_promotion(context.now) && self.register_members(context) => {
                if let Some(removed) = self.voter_to_remove(leaving, context) {
                    members.voters.retain(|&voter| voter != removed);
                    self.change_members(Members { leaving: None, ..members });
                }
            }
            _ => {}
        }
    }

    pub fn hand_over_if_leaving(&mut self, context: &Context) {
        if context.is_leaving && self.is_leading() {
            self.withdraw_calls(context);
            let mut successors = self.successors(context.id, context);
            successors.retain(|&it| Some(it) != self.consensus.members().leaving && !is_stopping(it, context));
            successors.sort_by_key(|&it| context.health.ailment(it).is_some_and(|it| it != HealthFault::Recovering));
            successors.into_iter().for_each(|successor| self.begin_handover(successor, context));
        }
    }

    /// No relay carries Raft's entries, so only another leader can promote a learner that this one is cut off from.
    fn hand_over_if_learner_is_lost(&mut self, context: &Context) {
        let lost = self.consensus.members().joining.filter(|&learner| context.health.is_unreachable(learner));
        let known = self.moves.lost_learner.filter(|&(learner, _)| Some(learner) == lost);
        self.moves.lost_learner = known.or(lost.map(|learner| (learner, context.now)));
        if known.is_some_and(|(_, since)| context.now - since > PATIENCE_WITH_A_LEARNER) {
            self.hand_over_to_a_well_voter(context);
        }
    }

    /// Says whether an entry appended under the four voters has committed, and appends one if there is none.
    ///
    /// Until then, two of the old three may not know of the fourth, and can elect a leader alone. One of them may be
    /// the replica that is leaving, which a recovery election would not ask once its removal is in the log.
    fn confirm_promotion(&mut self, now: Micros) -> bool {
        let (term, promotion) = (self.consensus.term(), self.consensus.members().version);
        let known = self.moves.confirmation.filter(|&(entry, _)| entry.term == term && entry > promotion);
        let (entry, appended) = known.unwrap_or_else(|| (self.append_empty_entry(), now));
        self.moves.confirmation = Some((entry, appended));
        entry.index <= self.consensus.commit()
    }

    /// Which of four voters may go, once the promotion is confirmed.
    ///
    /// The [`commit_probe`](super::commit_probe) needs all three of the coordinator's that stay to hold the
    /// confirmation, which tells them that the promotion has committed. If one of them seems dead for good, it goes
    /// instead.
    fn voter_to_remove(&self, leaving: NodeId, context: &Context) -> Option<NodeId> {
        let staying = self.consensus.members().voters.iter().copied().filter(|&voter| voter != leaving);
        if self.shard == ShardId::COORDINATOR
            && let Some((confirmation, appended)) = self.moves.confirmation
            && let Some(absent) = staying.clone().find(|&voter| self.consensus.matched(voter) < confirmation.index)
        {
            // The three that would be left must all hold it, and be on different machines.
            let holds = |&voter: &NodeId| voter == absent || self.consensus.matched(voter) >= confirmation.index;
            let do_all_hold = self.consensus.members().voters.iter().all(holds);
            let domain = |node| context.layout.node(node).machine;
            let are_apart = staying.filter(|&it| it != absent).all(|it| domain(it) != domain(leaving));
            let is_dead = absent != context.id && context.now - appended >= context.settings.replace_after;
            return (do_all_hold && are_apart && is_dead).then_some(absent);
        }
        Some(leaving)
    }

    /// A former member that lacks the entry which took it back would still obey a late notice to retire.
    fn is_ready_to_vote(&self, learner: NodeId, context: &Context) -> bool {
        self.keeps_up(learner, context) && self.consensus.matched(learner) >= self.consensus.members().version.index
    }

    /// Only a trusted replica answers Raft, so this says that too.
    fn keeps_up(&self, follower: NodeId, context: &Context) -> bool {
        let lately = context.now.saturating_sub(3 * context.settings.tick());
        let slack = 8 + 2 * context.settings.flush_depth as u64;
        let matched = self.consensus.matched(follower);
        self.consensus.has_answered_since(follower, lately) && matched > 0 && matched + slack >= self.consensus.commit()
    }

    pub(super) fn members_changed(&mut self, context: &mut Context) {
        let members = self.consensus.members();
        context.report(Event::MembersChanged {
            shard: self.shard,
            index: members.version.index,
            voters: members.voters.clone(),
        });
        if self.consensus.is_leader() && !members.voters.contains(&context.id) {
            self.consensus.step_down();
        } else if let Some(cuts) = self.leading.as_ref().map(|leader| leader.state_machine().head.cuts.clone()) {
            self.proclaim(cuts, context);
        }
    }

    /// There is no way back, and nothing to drain: senders send their work again to the successor, as after any change
    /// of leader, and open calls outlive the leadership.
    pub(super) fn begin_handover(&mut self, to: NodeId, context: &Context) {
        if self.moves.handover.is_none()
            && (context.now >= self.moves.next_handover || context.is_leaving)
            && self.keeps_up(to, context)
            && let Some(leader) = &mut self.leading
        {
            leader.withdraw_calls(&mut self.past_calls, context);
            leader.leave_calls_to(&mut self.past_calls);
            self.seal();
            (self.moves.handover, self.withdrawn_at) = (Some(to), self.consensus.last().index);
        }
    }

    /// So a handover loses nothing, and rolls nothing back.
    pub(super) fn hand_over_once_committed(&mut self, context: &mut Context) {
        if let Some(to) = self.moves.handover.filter(|_| self.consensus.commit() == self.consensus.last().index) {
            self.depose(context);
            self.consensus.hand_over(to);
            self.moves.handed_over = Some(self.led);
        }
    }

    /// Drops the replica's data, and leaves a mark that it was once here. An empty replica with no such mark would
    /// pass for one with a bad disk, and could help old members to a recovery election of their own.
    pub(super) fn retire(&mut self, leader: NodeId, members: Members, context: &mut Context) {
        let is_new = members.version >= self.consensus.newest_members().version && !members.includes(context.id);
        if !is_new || self.consensus.is_leader() {
            return;
        }
        if self.holds_commits_lost_to(&members, context) {
            self.stop_diverged(leader, context);
        } else {
            self.set_aside_unless_held_by(&members, context);
            context.report(Event::Retired { shard: self.shard });
            self.start_empty(Presence::Retired(members.version), context);
        }
    }

    pub(super) fn revive_if_wanted(&mut self, message: &ReplicaMessage, context: &mut Context) {
        if let Presence::Retired(version) = self.moves.presence
            && !self.snapshots.is_installing()
            && message.invites(context.id, version)
        {
            self.start_empty(Presence::Revived(version), context);
        }
    }

    /// Sets the replica's data aside, after an override. It is still a member, and rejoins like one with an empty disk.
    pub(super) fn start_over(&mut self, context: &mut Context) {
        self.set_aside(OVERRIDDEN, context);
        self.start_afresh(context);
    }

    pub(super) fn start_afresh(&mut self, context: &mut Context) {
        self.start_empty(self.moves.presence, context);
    }

    fn start_empty(&mut self, presence: Presence, context: &mut Context) {
        (self.boot, self.rejoin, self.recovery_elections) =
            (context.random.u64(..), Rejoin::new(true), Default::default());
        self.overriding = Default::default();
        let head = Head { presence, ..Head::empty(Members::founding(&context.layout, self.shard)) };
        self.ask_store(Asked::Staging, StoreChange::BeginInstall, context);
        self.install(codec::encode(&head), context);
    }

    /// Whether this replica once saw later members than these.
    pub(super) fn is_outdated(&self, members: &Members) -> bool {
        Some(members.version) < self.moves.removal()
    }
}
