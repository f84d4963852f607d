//! Telling an operator why a shard has no leader.

use super::Recovery;
use crate::{Event, Loss, Micros, NodeId, SECOND, context::Context, replication::consensus::Consensus};

const WARNING_INTERVAL: Micros = 5 * SECOND;

impl Recovery {
    /// The nodes without which this replica, if it has no leader, sees no way to one.
    pub fn awaited(&self, consensus: &Consensus, context: &Context) -> Vec<NodeId> {
        if self.has_leader(consensus, context) {
            return vec![];
        }
        let members = consensus.newest_members();
        let mut missing: Vec<NodeId> = members.recovery_voters().collect();
        missing.retain(|&voter| voter != context.id && self.recent_reporters(context).all(|it| it != voter));
        if self.may_skip(&missing, &members, consensus, context) {
            missing = self.commit_probe.awaited(&context.layout);
        }
        if missing.is_empty() { self.elections.unsaved_grants(consensus, context) } else { missing }
    }

    /// Why this replica does not restart its shard, whoever answers.
    pub fn halted(&self, consensus: &Consensus, context: &Context) -> Option<Loss> {
        let (reports, objection) = (&self.elections.reports, self.elections.objection);
        let is_disputed = reports.values().any(|(report, _)| self.is_disputed_by(report, consensus));
        let objection = objection.filter(|(_, at)| context.now - at < context.settings.election_span());
        objection.map(|(loss, _)| loss).or(is_disputed.then_some(Loss::HeldElsewhere))
    }

    pub fn warn_if_waiting(&mut self, consensus: &Consensus, context: &mut Context) {
        if context.now < self.heard_leader.max(self.elections.warned) + WARNING_INTERVAL {
            return;
        }
        let event = match (self.halted(consensus, context), self.awaited(consensus, context)) {
            (Some(loss), _) => Event::Halted { shard: self.shard, loss },
            (None, nodes) if !nodes.is_empty() => Event::Waiting { shard: self.shard, nodes },
            _ => return,
        };
        self.elections.warned = context.now;
        context.report(event);
    }
}
