//! An operator who overrides at any excuse, even in doubt. While the members' disks are sound that must lose nothing, so every promise
//! is checked as ever. Former members' disks are fair game.

use tidewater_protocol::{
    Event, MILLISECOND, Micros, NodeId, NotOverridden, Request, Response, SECOND, ShardId, ShardStatus,
};

use super::{Plan, Run};
use crate::{Cluster, DiskCopy, Observation, Promise, Violation, Workload};

impl<W: Workload> Run<W> {
    /// In the middle of the faults, with no look at how the shards stand.
    pub(super) fn plan_overrides(&mut self, storm: Micros) {
        for _ in 0..self.dice.within(5..=storm / (30 * MILLISECOND)) {
            let any = ShardId(self.dice.below(self.cluster.layout().shards.len()) as u16);
            let shard = self.dice.pick(&[self.unlucky_shard, ShardId::COORDINATOR, any]);
            let delay = self.dice.within(0..=storm);
            self.plan(delay, Plan::Send(Request::OverrideInDoubt(shard)));
        }
    }

    /// Members die and are replaced. Then the power fails, a minority stays dead, and the former ones come up with the rest.
    pub(super) fn override_after_an_outage(&mut self) -> Result<(), Violation> {
        self.mend()?;
        self.cluster.await_calm()?;
        let shard = self.dice.pick(&[self.unlucky_shard, ShardId::COORDINATOR]);
        let replaced = self.replace_members(shard);
        self.work_for(SECOND);

        let moving = self.shards_in_mid_move();
        let (mut members, minority) = (self.cluster.members(shard), self.cluster.layout().replicas.shards / 2);
        let dead = Vec::from_iter((0..minority).map(|_| members.swap_remove(self.dice.below(members.len()))));
        let nodes = self.cluster.nodes();
        nodes.iter().for_each(|&node| self.cluster.crash(node));
        for (node, old_disk) in replaced {
            self.cluster.coverage.mark("override with a former member up");
            match self.dice.below(3) {
                0 => self.cluster.replace_disk(node, old_disk),
                1 => self.cluster.replace_disk(node, DiskCopy::default()),
                _ => {}
            }
        }
        nodes.iter().filter(|node| !dead.contains(node)).for_each(|&node| self.cluster.restart(node));
        self.override_until_all_serve(&dead, &moving)
    }

    /// Gives those that are left with no replica, each with its disk of a while before it died.
    fn replace_members(&mut self, shard: ShardId) -> Vec<(NodeId, DiskCopy)> {
        let mut replaced = vec![];
        for _ in 0..self.dice.within(1..=2) {
            let node = self.dice.pick(&self.cluster.members(shard));
            let old_disk = self.cluster.copy_disk(node);
            self.work_for(SECOND / 2);
            self.cluster.kill(node);
            let shards: Vec<ShardId> = self.cluster.layout().shard_ids().collect();
            let is_gone = |cluster: &Cluster| shards.iter().all(|&it| !cluster.members(it).contains(&node));
            if !self.cluster.run_until(5 * SECOND, is_gone) {
                self.cluster.restart(node);
                break;
            }
            replaced.push((node, old_disk));
        }
        replaced
    }

    /// Unlike in the storm, a node that is down stays so.
    fn work_for(&mut self, span: Micros) {
        for _ in 0..10 {
            self.cluster.run_for(span / 10);
            self.send_new_request();
        }
        let moment = self.dice.magnitude(100..=span / 10);
        self.cluster.run_for(moment);
    }

    /// Those whose members have changed within the last second, so that the disks may still tell of four voters.
    fn shards_in_mid_move(&self) -> Vec<ShardId> {
        let lately = self.cluster.history().iter().filter(|it| it.time + SECOND > self.cluster.now());
        let changed = lately.filter_map(|it| match it.observation {
            Observation::Reported(Event::MembersChanged { shard, .. }) => Some(shard),
            _ => None,
        });
        changed.collect()
    }

    /// Half of the voters are no quorum. So a shard that is `moving` may be refused, and must then heal with the rest. Where
    /// chains are logged once, so must the shards that have leased it as a carrier.
    fn override_until_all_serve(&mut self, dead: &[NodeId], moving: &[ShardId]) -> Result<(), Violation> {
        let (mut stalled, mut answers) = (vec![], vec![]);
        for _ in 0..30 {
            let wait = self.dice.magnitude(10 * MILLISECOND..=2 * SECOND);
            self.cluster.run_for(wait);
            let Response::Cluster(shards) = self.cluster.insist(&Request::Inspect)? else { unreachable!() };
            stalled = shards.into_iter().filter(|it| it.leader.is_none()).collect();
            if stalled.is_empty() {
                return Ok(());
            }
            let orders: Vec<Request> = stalled.iter().map(|it| Request::Override(it.shard)).collect();
            answers = self.cluster.ask_all(&orders);
            // Only that one refusal calls for more than the plain order.
            for (status, answer) in stalled.iter().zip(&mut answers) {
                if let Some(Response::NotOverridden(NotOverridden::InDoubt { .. })) = answer {
                    *answer = self.cluster.ask_all(&[Request::OverrideInDoubt(status.shard)]).remove(0);
                }
            }
        }
        let lacks_half = |answer: &Option<Response>| matches!(answer, Some(Response::NotOverridden(NotOverridden::TooFew(missing))) if missing.len() == dead.len() + 1);
        let refused =
            stalled.iter().zip(&answers).filter(|(it, answer)| moving.contains(&it.shard) && lacks_half(answer));
        let refused = Vec::from_iter(refused.map(|(it, _)| it.shard));
        let awaits_only_those = |it: &ShardStatus| {
            !it.awaited_carriers.is_empty() && it.awaited_carriers.iter().all(|carrier| refused.contains(carrier))
        };
        if stalled.iter().all(|it| refused.contains(&it.shard) || awaits_only_those(it)) {
            return Ok(());
        }
        Err(Promise::OnlyTimeIsLost
            .broken(format!("only {dead:?} is down, and no override restarts {stalled:?}: {answers:?}")))
    }
}
