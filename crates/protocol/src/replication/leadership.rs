//! The beginning and the end of an incarnation: the ledger passes to a [`Leader`], the cuts are proclaimed, and at
//! last the ledger comes back.

use super::Replica;
use crate::{Event, Incarnation, NodeId, Point, ShardId, context::Context, leader::Leader, speculation::Standing};

impl Replica {
    /// Deposes the leader as soon as Raft, or news from elsewhere, says that its incarnation is over.
    pub fn follow_consensus(&mut self, context: &mut Context) {
        if self.consensus.is_leader() && context.fates.standing(self.shard).incarnation > self.consensus.term() {
            self.consensus.step_down();
        }
        if !self.consensus.is_leader() || self.consensus.term() != self.led {
            self.depose(context);
        }
    }

    pub(super) fn depose(&mut self, context: &mut Context) {
        let Some(leader) = self.leading.take() else { return };
        context.report(Event::Deposed { shard: self.shard, incarnation: leader.incarnation() });
        self.heard_leader = context.now;
        let ran_ahead = leader.has_open_items() || !self.consensus.has_committed(leader.ledger.head.last);
        self.following.insert(leader.ledger).rows.watch(None);
        if ran_ahead {
            self.return_to_checkpoint(context);
        }
    }

    pub(super) fn lead(&mut self, context: &mut Context) {
        let ledger = self.following.take().expect("there is no leader to hold it");
        self.led = self.consensus.term();
        self.commit_history = Default::default();
        context.report(Event::Leading { shard: self.shard, incarnation: self.led });
        if let Some(&(incarnation, index)) = ledger.head.cuts.last() {
            let cut = Point { shard: self.shard, incarnation, index };
            let (took, ended) = (context.now - self.heard_leader, context.wall_time());
            let tally = context.tallies.of(cut, (self.shard, self.led));
            (tally.took, tally.ended) = (Some(took), Some(ended));
        }
        self.proclaim(ledger.head.cuts.clone(), context);
        self.leading = Some(Box::new(Leader::new(ledger, context)));
    }

    /// Tells the workflows' nodes and the coordinators. Everyone else hears from them, with their next message.
    pub(super) fn proclaim(&mut self, cuts: Vec<(Incarnation, u64)>, context: &mut Context) {
        let members = self.consensus.members().clone();
        let standing =
            Standing { shard: self.shard, incarnation: self.led, leader: context.id, members, cuts, depth: 0 };
        let is_expected = standing.is_expected();
        context.fates.learn_standing(standing);
        let voters = |shard: ShardId| context.fates.standing(shard).members.voters.clone();
        let coordinators = voters(ShardId::COORDINATOR);
        // A new cluster must start without a storm. Only those who could found the shard again must know.
        if is_expected {
            let founders = coordinators.into_iter().chain(voters(self.shard));
            return founders.for_each(|node| context.tell_standing(node, self.shard));
        }
        let homes = context.layout.services.iter().filter(|it| context.application.runs_workflows(&it.name));
        let homes: Vec<NodeId> = homes.flat_map(|service| &service.shards).flat_map(|&shard| voters(shard)).collect();
        homes.into_iter().chain(coordinators).for_each(|node| context.tell_news(node));
    }
}
