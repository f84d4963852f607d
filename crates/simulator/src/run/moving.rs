//! A shard that is always on the move. A step of a move lasts a few flushes, so the common storm seldom meets one, and
//! hardly ever one in which two of four voters share a machine.

use tidewater_protocol::{
    Application, Event, Layout, MILLISECOND, NodeId, Redundancy, ReplicaCounts, SECOND, ServicePlan, ShardId,
};

use super::{Fault, Plan, Run, Sequel, faults::drain};
use crate::{Dice, Workload};

pub(super) enum Meddling {
    Move,
    Strike,
}

/// Two nodes on each machine. With no machine to spare, a replica can move only within its own.
pub(super) fn draw_crowded_layout(dice: &mut Dice, application: &Application, replicas: ReplicaCounts) -> Layout {
    let machines = replicas.most() + dice.pick(&[0, 0, 0, 1]);
    let domains: Vec<String> = (0..2 * machines).map(|number| format!("m{}", number % machines)).collect();
    let plan = |name: &&str| ServicePlan { name: name.to_string(), shards: 1, nodes: 0, beside: None };
    let services: Vec<ServicePlan> = application.services().iter().map(plan).collect();
    Layout::plan_with(&domains, &services, &Redundancy { replicas, ..Redundancy::default() })
        .expect("the plan is within the limits")
}

pub(super) fn is_step_of(of: ShardId, event: &Event) -> bool {
    matches!(
        event,
        Event::MembersChanged { shard, .. } | Event::Trusted { shard } | Event::Leading { shard, .. } if *shard == of
    )
}

impl<W: Workload> Run<W> {
    pub(super) fn storm_of_moves(&mut self) {
        const STORM: u64 = 12 * SECOND;
        self.unlucky_shard = self.dice.pick(&[self.unlucky_shard, ShardId::COORDINATOR]);
        (self.is_siege, self.meddling_chance) = (true, self.dice.pick(&[0.1, 0.2, 0.4]));
        if self.dice.chance(0.4) {
            self.change_weather();
        }
        for _ in 0..12 {
            let plans = [Plan::Meddle(Meddling::Move), Plan::SendNew, Plan::SendNew];
            for plan in plans {
                let delay = self.dice.within(0..=STORM);
                self.plan(delay, plan);
            }
        }
        if W::IS_OVERRIDDEN {
            self.plan_overrides(STORM);
        }
        self.follow_plans(STORM);
        self.meddling_chance = 0.0;
    }

    pub(super) fn ambush_move(&mut self) {
        if self.meddling_chance > 0.0 && self.dice.chance(self.meddling_chance) {
            let span = 3 * self.cluster.settings().flush + 30 * MILLISECOND;
            let delay = self.dice.magnitude(1..=span);
            self.plan(delay, Plan::Meddle(Meddling::Strike));
        }
    }

    pub(super) fn meddle(&mut self, meddling: Meddling) {
        let members = self.cluster.members(self.unlucky_shard);
        match meddling {
            Meddling::Move => {
                let leaving = self.dice.pick(&members);
                self.send(drain(vec![leaving], true));
                let span = self.dice.within(300 * MILLISECOND..=2 * SECOND);
                self.plan(span, Plan::FollowUp(Sequel::Undrain(vec![leaving])));
            }
            Meddling::Strike => self.strike_voters(members),
        }
    }

    /// Any part of them, since it matters which two of four are left.
    fn strike_voters(&mut self, voters: Vec<NodeId>) {
        self.bad_disks.back_up(&self.cluster, &mut self.dice);
        let machine = |node: &NodeId| self.cluster.layout().node(*node).machine;
        if voters.split_last().is_some_and(|(last, others)| others.iter().any(|it| machine(it) == machine(last))) {
            self.cluster.coverage.mark("fault with two voters on one machine");
        }
        let (these, those): (Vec<NodeId>, Vec<NodeId>) = voters.into_iter().partition(|_| self.dice.chance(0.5));
        match self.dice.below(8) {
            0..3 => self.follow_up(Sequel::Crash(these)),
            3..6 => self.separate(these, those),
            6 => {
                these.iter().for_each(|&node| self.cluster.hold_flushes(node));
                self.mend_later(Sequel::ReleaseFlushes(these));
            }
            _ => {
                let fault = self.dice.pick(&[Fault::Pause, Fault::SpoilLink, Fault::StrandLeader, Fault::FalseHint]);
                self.strike(fault);
            }
        }
    }
}
