//! What stands in for the register in the coordinator's own shard: before a ballot, its caller asks every node.
//!
//! If the coordinator has moved on, some good disk among its present members holds a commit that the former members
//! lack. But nobody knows which nodes those are, and a node may be dead for good. So a ballot that may well be an honest
//! restart waits for the silent only a while. One with two empty voters cannot be that, and waits for every node.

use std::collections::BTreeSet;

use super::Replica;
use crate::{Message, Micros, NodeId, SECOND, ShardId, context::Context, log::EntryId};

/// Long enough for a link whose first try hung to be dialled again.
const PATIENCE: Micros = 3 * SECOND;

#[derive(Default)]
pub struct Canvass {
    /// The lives of the voters, as for the register. Answers count only for those that they repeat.
    lives: u64,
    answered: BTreeSet<NodeId>,
    /// Counted in rounds of questions, so that a pause of the caller makes nobody look dead.
    waited: Micros,
    next_round: Micros,
    /// The furthest commit that anyone has told of.
    committed: EntryId,
}

impl Canvass {
    /// Any node answers, with or without a `replica` of the coordinator's shard.
    pub fn answer(from: NodeId, lives: u64, replica: Option<&Replica>, context: &mut Context) {
        let heard_of = context.fates.standing(ShardId::COORDINATOR).members.version;
        let committed = replica.map_or(heard_of, |replica| replica.furthest_commit().max(heard_of));
        context.send(from, Message::Canvassed { lives, committed });
    }
}

impl Replica {
    /// Says whether the ballot may be called, and asks those that have not answered if not.
    pub(super) fn canvass(&mut self, lives: u64, empty_voters: usize, context: &mut Context) -> bool {
        let canvass = &mut self.canvass;
        if canvass.committed > self.consensus.last() {
            return false;
        } else if canvass.lives != lives {
            *canvass = Canvass { lives, committed: canvass.committed, ..Canvass::default() };
        }
        if canvass.answered.len() == context.layout.nodes.len() || (canvass.waited > PATIENCE && empty_voters < 2) {
            return true;
        }
        if context.now >= canvass.next_round {
            let pause = 2 * context.settings.tick();
            (canvass.next_round, canvass.waited) = (context.now + pause, canvass.waited + pause);
            let silent: Vec<_> = context.layout.node_ids().filter(|node| !canvass.answered.contains(node)).collect();
            silent.into_iter().for_each(|node| context.send(node, Message::Canvass { lives }));
        }
        false
    }

    pub fn count_answer(&mut self, from: NodeId, lives: u64, committed: EntryId, context: &mut Context) {
        self.canvass.committed = self.canvass.committed.max(committed);
        self.canvass.answered.extend((lives == self.canvass.lives).then_some(from));
        self.call_ballot_if_due(context);
    }

    fn furthest_commit(&self) -> EntryId {
        self.consensus.log().id_at(self.consensus.applicable()).max(self.moves.removal()).unwrap_or_default()
    }
}
