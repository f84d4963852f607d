//! Faults that are never mended. Healing everything hides each stall that lasts only as long as some lesser fault.
//!
//! After the storm some more strike, and stay. One is [mended](super::quorums) only if a shard has no quorum with it. Then
//! every workflow must end, and each shard must be as an operator's command wants it, or name a faulty node as the reason.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::{
    Event, MILLISECOND, Micros, NodeId, Request, Response, SECOND, ShardId, ShardRequest, ShardStatus,
};

use super::{Fault, Plan, Run};
use crate::{Cluster, Flaw, Handicap, Observation, Promise, Violation, Workload};

/// How long anything may take after the last fault was made or mended. Disks and links may be a hundred times too slow.
const TIMEOUT: Micros = 150 * SECOND;
const SLOWEST_STORE: Micros = 3 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Harm {
    Dead,
    HungDisk,
    Handicap(Handicap),
}

#[derive(Debug, Default)]
pub(super) struct Lasting {
    pub nodes: BTreeMap<NodeId, Harm>,
    /// From one node to another.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// Those that have not stopped since they were last trusted with a shard.
    pub trusted: BTreeSet<(ShardId, NodeId)>,
}

impl Lasting {
    pub fn notice(&mut self, node: NodeId, observation: &Observation) {
        match observation {
            Observation::Crashed => self.trusted.retain(|(_, it)| *it != node),
            Observation::Reported(Event::Trusted { shard }) => _ = self.trusted.insert((*shard, node)),
            Observation::Reported(Event::Damaged { shard, .. } | Event::Retired { shard }) => {
                self.trusted.remove(&(*shard, node));
            }
            _ => {}
        }
    }

    pub fn is_dead(&self, node: NodeId) -> bool {
        self.nodes.get(&node) == Some(&Harm::Dead)
    }

    pub fn can_save(&self, node: NodeId) -> bool {
        !matches!(self.nodes.get(&node), Some(Harm::Dead | Harm::HungDisk))
    }

    pub fn are_linked(&self, one: NodeId, other: NodeId) -> bool {
        !self.cuts.contains(&(one, other)) && !self.cuts.contains(&(other, one))
    }
}

impl<W: Workload> Run<W> {
    pub(super) fn outlast_faults(&mut self) -> Result<(), Violation> {
        self.mend()?;
        self.cluster.await_calm()?;
        self.react();
        self.unlucky_shard = ShardId(self.dice.below(self.cluster.layout().shards.len()) as u16);
        for _ in 0..self.dice.within(1..=4) {
            self.send_a_burst();
            self.strike_for_good();
            let span = self.fault_span();
            self.follow_plans(span);
        }
        self.send_a_burst();
        self.await_with_least_mending(|run| run.unanswered.values().next().map(|it| format!("no answer to {it:?}")))?;
        self.await_with_least_mending(Self::unfinished_business)?;
        self.cluster.coverage.mark(match self.lasting.nodes.is_empty() && self.lasting.cuts.is_empty() {
            true => "every lasting fault mended",
            false => "faults outlasted",
        });
        self.lasting = Lasting::default();
        Ok(())
    }

    fn send_a_burst(&mut self) {
        for _ in 0..self.dice.within(0..=6) {
            let delay = self.dice.magnitude(100..=SECOND);
            self.plan(delay, Plan::SendNew);
        }
        let moment = self.dice.magnitude(100..=100 * MILLISECOND);
        self.follow_plans(moment);
    }

    /// Most stalls need a lasting fault and a passing one, so they come in pairs.
    fn strike_for_good(&mut self) {
        let shard = self.unlucky_shard;
        let mut members = self.cluster.members(shard);
        let leader = self.cluster.leader(shard).expect("every shard has served");
        let [one, other, third] = [(); 3].map(|()| members.swap_remove(self.dice.below(members.len())));
        let any = self.dice.pick(&self.cluster.nodes());
        // Five replicas shrug off what follows, unless some are gone already.
        for spare in members.into_iter().filter(|_| W::HAS_FIVE_REPLICAS) {
            if self.dice.chance(0.6) {
                self.set_harm(spare, Some(Harm::Dead));
            }
        }
        match self.dice.below(12) {
            0 => self.harm(any),
            1 => self.cut(one, any),
            2 | 3 => {
                self.harm(one);
                let victim = self.dice.pick(&[leader, leader, other]);
                self.upset(victim);
            }
            4 | 5 => {
                self.cut(one, other);
                let span = self.fault_span();
                self.follow_plans(span);
                let victim = self.dice.pick(&[third, third, one]);
                if self.dice.chance(0.6) { self.upset(victim) } else { self.harm(victim) }
            }
            6 => {
                self.upset(leader);
                self.harm_the_next(|cluster| &mut cluster.last_voted_for);
            }
            7 => {
                self.send(Request::Shard(
                    ShardId::COORDINATOR,
                    ShardRequest::Drain { nodes: vec![one], drained: true },
                ));
                self.harm_the_next(|cluster| &mut cluster.last_invited);
            }
            8 => {
                // A failing machine is replaced, comes back, and is given its replicas again.
                self.set_harm(one, Some(Harm::Dead));
                self.follow_plans(4 * SECOND);
                self.set_harm(one, None);
                self.harm_the_next(|cluster| &mut cluster.last_invited);
            }
            9 | 10 => {
                // One stays down, and about when it has lost its vote, one of the pair restarts, or both do.
                self.set_harm(one, Some(Harm::Dead));
                let span = self.cluster.settings().suspend_after + self.dice.within(0..=SECOND);
                self.follow_plans(span);
                self.upset(other);
                if self.dice.chance(0.3) {
                    self.upset(third);
                }
            }
            _ => {
                // One comes and goes while the other two cannot elect.
                self.cut(one, other);
                self.upset(third);
                let span = self.dice.within(0..=4 * SECOND);
                self.follow_plans(span);
                self.set_harm(third, Some(Harm::Dead));
                self.set_cut(one, other, false);
                self.set_cut(other, one, false);
            }
        }
    }

    /// Strikes the next node that is noted there, within a few flushes.
    fn harm_the_next(&mut self, noted: fn(&mut Cluster) -> &mut Option<NodeId>) {
        let deadline = self.cluster.now() + 8 * SECOND;
        *noted(&mut self.cluster) = None;
        while self.cluster.now() < deadline {
            self.follow_plans(MILLISECOND);
            if let Some(node) = *noted(&mut self.cluster) {
                let delay = self.dice.within(0..=2 * self.cluster.settings().flush);
                self.follow_plans(delay);
                return self.harm(node);
            }
        }
    }

    fn harm(&mut self, node: NodeId) {
        let harm = match self.dice.below(8) {
            0 | 1 => Harm::Dead,
            2 | 3 => Harm::HungDisk,
            4 | 5 => Harm::Handicap(Handicap::SlowDisk(self.dice.within(100 * MILLISECOND..=SECOND))),
            6 => Harm::Handicap(Handicap::SlowStore(self.dice.within(100 * MILLISECOND..=SLOWEST_STORE))),
            _ => Harm::Handicap(Handicap::NarrowLinks(self.dice.magnitude(500..=16 * MILLISECOND))),
        };
        self.set_harm(node, Some(harm));
    }

    fn cut(&mut self, one: NodeId, other: NodeId) {
        let is_both_ways = self.dice.chance(0.7);
        self.set_cut(one, other, one != other);
        self.set_cut(other, one, one != other && is_both_ways);
    }

    /// A fault that passes by itself.
    fn upset(&mut self, node: NodeId) {
        match self.dice.below(6) {
            0..3 => self.cluster.kill(node),
            3 => self.cluster.crash(node),
            4 => {
                self.cluster.pause(node);
                self.plan(2 * SECOND, Plan::FollowUp(super::Sequel::Resume(vec![node])));
            }
            _ => self.strike(Fault::Rebalance),
        }
    }

    pub(super) fn set_cut(&mut self, from: NodeId, to: NodeId, is_cut: bool) {
        self.cluster.set_flaw(from, to, is_cut.then_some(Flaw::Cut));
        self.lasting.cuts.remove(&(from, to));
        self.lasting.cuts.extend(is_cut.then_some((from, to)));
    }

    pub(super) fn set_harm(&mut self, node: NodeId, harm: Option<Harm>) {
        self.lasting.nodes.remove(&node);
        self.lasting.nodes.extend(harm.map(|harm| (node, harm)));
        self.cluster.set_handicap(node, if let Some(Harm::Handicap(it)) = harm { Some(it) } else { None });
        match harm {
            Some(Harm::Dead) if self.dice.chance(0.5) => self.cluster.kill(node),
            Some(Harm::Dead) => self.cluster.crash(node),
            Some(Harm::HungDisk) => self.cluster.hold_flushes(node),
            _ => self.cluster.release_flushes(node),
        }
        self.restart(node);
    }

    fn await_with_least_mending(&mut self, obstacle: fn(&mut Self) -> Option<String>) -> Result<(), Violation> {
        let mut deadline = self.cluster.now() + TIMEOUT;
        self.cluster.furthest_pull = 0;
        loop {
            while self.mend_one_for_a_quorum() {
                deadline = self.cluster.now() + TIMEOUT;
            }
            let furthest_pull = self.cluster.furthest_pull;
            self.follow_plans(SECOND);
            // A snapshot may have hundreds of chunks, and a slow store take seconds over each. That time is not counted,
            // but only once for each chunk's number, so a copy that stalls or keeps beginning again still runs out of time.
            if self.cluster.furthest_pull > furthest_pull {
                deadline += SLOWEST_STORE;
            }
            let planned = self.plans.next_time().map(|_| "clients are still retrying".into());
            match obstacle(self).or(planned) {
                None => return Ok(()),
                Some(why) if self.cluster.now() > deadline => {
                    let (shards, Lasting { nodes, cuts, .. }) = (self.unexplained(), &self.lasting);
                    let why =
                        format!("every shard has a quorum, with {nodes:?} and cuts {cuts:?}: {why:.300}; {shards:?}");
                    return Err(Promise::OnlyTimeIsLost.broken(why));
                }
                Some(_) => {}
            }
        }
    }

    fn unfinished_business(&mut self) -> Option<String> {
        if self.unexplained().is_some() {
            return Some("a shard does not settle".into());
        }
        self.cluster.add_endings(&mut BTreeMap::new()).err().map(|violation| violation.to_string())
    }

    /// A shard for which an operator's command would wait, with no faulty node named as the reason.
    fn unexplained(&mut self) -> Option<String> {
        let Ok(Response::Cluster(shards)) = self.cluster.insist(&Request::Inspect) else {
            return Some("the cluster cannot be inspected".into());
        };
        let is_explained = |shard: &ShardStatus| {
            let Some(leader) = shard.leader.filter(|_| shard.stalled_for.is_none()) else { return false };
            let is_faulty = |node: NodeId| self.lasting.nodes.contains_key(&node);
            // A leader that is being replaced must hand over first, and needs a successor for which a quorum can vote.
            let can_vote = Vec::from_iter(shard.replicas.iter().copied().filter(|&it| self.lasting.can_save(it)));
            let can_be_elected = |&voter: &NodeId| voter != leader && self.can_lead(voter, &shard.replicas, &can_vote);
            let has_no_successor = shard.replicas.len().is_multiple_of(2) && !shard.replicas.iter().any(can_be_elected);
            let is_reason = |&node: &NodeId| {
                let is_cut_from = |&other: &NodeId| !self.lasting.are_linked(node, other);
                // A leader that cannot reach a learner must make way for a well voter that can.
                let can_promote = |voter: &&NodeId| {
                    !is_cut_from(voter) && !is_faulty(**voter) && self.lasting.are_linked(**voter, leader)
                };
                let has_no_way = shard.replicas.contains(&node)
                    || shard.replicas.iter().filter(can_promote).count() < shard.replicas.len().div_ceil(2);
                let is_cut_off = !self.lasting.is_dead(node) && is_cut_from(&leader) && has_no_way;
                // A move to a node that saves nothing must be given up.
                let may_stay = shard.replicas.contains(&node) || self.lasting.can_save(node);
                is_cut_off
                    || (has_no_successor && shard.replicas.contains(&node))
                    || (may_stay && (is_faulty(node) || is_faulty(leader)))
            };
            shard.caught_up || (!shard.waiting_for.is_empty() && shard.waiting_for.iter().all(is_reason))
        };
        shards.iter().find(|shard| !is_explained(shard)).map(|shard| format!("{shard:?}"))
    }
}
