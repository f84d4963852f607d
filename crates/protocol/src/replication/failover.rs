//! Taking leadership away from a node that is unwell.
//!
//! An election loses the leader's unsaved work, and a handover does not. So a leader that can still be reached is only
//! told of its followers' complaints, and gives way by itself. One that cannot is voted out.
//!
//! Neither helps against the shard's own slow code, which the next leader would begin again. For that it is excused.

use super::Replica;
use crate::{
    Layout, MILLISECOND, Micros, NodeId, SECOND, ShardId, context::Context, health::HealthFault, message::Report,
};

/// The probation that slow code has earned its node outlasts it by about this long.
const COMPLAINTS_LAST: Micros = 15 * SECOND;
/// The host excuses its own leader once for each 20 ms of slow code that it sees, which may be a third of all. The
/// followers take eight times as long to forget the delay.
const COMPLAINTS_FOR_AN_EXCUSE: Micros = 640 * MILLISECOND;

/// An unwell node hands its shards over in this many batches, so that the others take the load in steps.
const BATCHES: usize = 4;
/// Time for a handover.
const BETWEEN_BATCHES: Micros = 25 * MILLISECOND;

/// A disk that takes longer counts as hung.
pub(super) const LONGEST_COMMIT: Micros = 10 * SECOND;

/// The head start of a voter in a better zone for leading. Its pre-vote and its vote may each have to cross a region.
const TURNS_FOR_A_ZONE: usize = 8;

impl Replica {
    /// It puts an election off as a heartbeat would, and no more, so nothing here bears on safety.
    pub(super) fn take_excuse(&mut self, from: NodeId, context: &Context) {
        if from == context.id {
            self.excused = Some((from, context.now + COMPLAINTS_LAST));
            let until = self.seems_slow_until.max(context.now) + COMPLAINTS_FOR_AN_EXCUSE;
            self.seems_slow_until = until.min(context.now + COMPLAINTS_LAST);
        } else if self.follows() == Some(from) {
            self.excused = Some((from, context.now + context.settings.election_span()));
            self.recovery.note_leader_heard(context.now);
            self.consensus.restart_election_timer();
        }
    }

    fn is_excused(&self, leader: NodeId, now: Micros) -> bool {
        self.excused.is_some_and(|(node, until)| node == leader && now < until)
    }

    pub fn mind_health(&mut self, context: &Context) {
        if !self.recovery.may_vote() || self.is_dormant() {
            return;
        }
        self.mind_stops(context);
        self.abandon_leader_if_unreachable(context);
        // Its answers to this node's pings stand in for the heartbeats that a quiet leader leaves out.
        if let Some(leader) = self.consensus.unexpired_leader().filter(|&it| context.health.is_reachable(it)) {
            self.recovery.note_leader_heard(context.now);
            self.note_contact(context.last_heard(leader));
        } else if self.is_leading() {
            let last_heard = self.consensus.answering_followers().map(|follower| context.last_heard(follower)).max();
            last_heard.into_iter().for_each(|time| self.note_contact(time));
        }
        let due = || self.gives_way_at.unwrap_or_else(|| context.now + turn_to_give_way(self.shard, context));
        self.gives_way_at = self.is_unfit_to_lead(context).then(due);
        if self.gives_way_at.is_some_and(|due| context.now >= due) {
            self.hand_over_to_a_well_voter(context);
        }
    }

    pub(super) fn hand_over_to_a_well_voter(&mut self, context: &Context) {
        let is_well = |node: &NodeId| matches!(context.health.ailment(*node), None | Some(HealthFault::Recovering));
        let successors = self.successors(context.id, context).into_iter().filter(is_well);
        successors.for_each(|successor| self.begin_handover(successor, context));
    }

    pub fn is_behind(&self) -> bool {
        !self.is_dormant() && (self.snapshot_receiver.is_installing() || self.consensus.is_far_behind())
    }

    pub fn link_lost(&mut self, peer: NodeId, context: &Context) {
        // For all that is known, a quiet leader served until this moment.
        if self.consensus.unexpired_leader() == Some(peer) && context.health.is_reachable(peer) {
            self.note_contact(context.now);
        }
        self.abandon_leader(peer, context);
    }

    /// With one thread stuck, a node answers no ping. The leaders on its other threads still commit, and hand over.
    pub(super) fn abandon_leader_if_unreachable(&mut self, context: &Context) {
        let lately = context.now.saturating_sub(context.settings.least_silence() / 2);
        if let Some(leader) = self.follows().filter(|&leader| context.health.is_unreachable(leader))
            && !self.is_excused(leader, context.now)
            // If everyone seems silent, the fault is here or everywhere, and an election would not help.
            && self.consensus.members().voters.iter().any(|&voter| context.health.is_reachable(voter))
            && (context.health.ailment(leader) == Some(HealthFault::Silent) || !self.consensus.has_committed_since(lately))
        {
            self.abandon_leader(leader, context);
        }
    }

    /// Stands for election without waiting out a timeout, if `node` was the leader. If it is wrong about that node, the
    /// other follower refuses, and a pre-vote disturbs nobody.
    pub(super) fn abandon_leader(&mut self, node: NodeId, context: &Context) {
        if self.recovery.may_vote() && !self.is_dormant() && self.follows() == Some(node) {
            let earlier = self.successors(node, context).into_iter().take_while(|&it| it != context.id);
            let is_in_better_zone = |voter| context.layout.leader_rank(voter) < context.layout.leader_rank(context.id);
            let turn = earlier.map(|voter| if is_in_better_zone(voter) { TURNS_FOR_A_ZONE } else { 1 }).sum();
            self.consensus.campaign_in_turn(turn, context);
        }
    }

    /// A voter whose disk hangs still answers heartbeats, so the library sees a quorum. Among four or more, another may reach
    /// the voter that this leader cannot, and so have a real one.
    ///
    /// Only that voter's report, which comes by a relay, shows that it is alive and may vote. Without it no other
    /// leader could do better, and none might be elected: one that is catching up needs this one to get its vote back.
    pub(super) fn give_way_if_short_of(&mut self, voter: NodeId, report: &Report, context: &Context) {
        let (voters, stuck_for) =
            (&self.consensus.members().voters, self.commit_history.stuck_for(context.now, self.consensus.commit()));
        if self.consensus.members().majority() > 2
            && self.consensus.is_leader()
            && stuck_for > LONGEST_COMMIT + context.settings.election_span()
            && voters.contains(&voter)
            && report.may_vote
            && context.health.is_unreachable(voter)
        {
            self.consensus.step_down();
        }
    }

    /// A quorum of followers must say so. If only one link is bad, the shard commits over the others.
    pub(super) fn is_unfit_to_lead(&self, context: &Context) -> bool {
        let members = self.consensus.members();
        let is_earned_by_code = |voter, complaint| match complaint {
            _ if context.health.has_quicker_disk(voter) => false,
            HealthFault::BlockedCall => false,
            HealthFault::Recovering => self.is_excused(context.id, context.now),
            _ => context.now < self.seems_slow_until,
        };
        let complains =
            |&&voter: &&NodeId| context.health.complaint(voter).is_some_and(|it| !is_earned_by_code(voter, it));
        self.is_leading() && members.voters.iter().filter(complains).count() >= members.majority()
    }

    /// Who should lead in place of `leader`, best first. The preferred leader saves a second handover later.
    pub(super) fn successors(&self, leader: NodeId, context: &Context) -> Vec<NodeId> {
        let members = self.consensus.members();
        let mut voters: Vec<NodeId> = members.voters.iter().copied().filter(|&voter| voter != leader).collect();
        let turn = rank_among_fellows(self.shard, &context.layout) % voters.len().max(1);
        voters.rotate_left(turn);
        let preferred = context.layout.shard(self.shard).preferred[0];
        voters.sort_by_key(|&voter| {
            (Some(voter) == members.leaving, voter != preferred, context.layout.leader_rank(voter))
        });
        voters
    }
}

/// How long after the first complaints this shard is handed over. Those that are meant for other nodes go first.
fn turn_to_give_way(shard: ShardId, context: &Context) -> Micros {
    let layout = &context.layout;
    let order = |shard| (layout.shard(shard).preferred[0] == context.id, layout.partner(shard));
    let led = layout.shard_ids().filter(|&it| it == shard || context.fates.descriptor(it).leader == context.id);
    let (earlier, all) = (led.clone().filter(|&it| order(it) < order(shard)).count(), led.count());
    (earlier / all.div_ceil(BATCHES)) as u64 * BETWEEN_BATCHES
}

/// Numbers the shards that one node is meant to lead, so that they can be dealt out. Partners stay together.
fn rank_among_fellows(shard: ShardId, layout: &Layout) -> usize {
    let (first, leader) = (layout.partner(shard), |shard| layout.shard(shard).preferred[0]);
    let earlier = layout.shard_ids().take_while(|&it| it != first);
    earlier.filter(|&it| leader(it) == leader(first) && layout.partner(it) == it).count()
}
