//! Telling every shard that a run was abandoned.
//!
//! Any other run ends with no chain under way, so nothing hangs on when a service hears of it. An abandoned one may have
//! a chain stuck anywhere, for any time. Its home therefore keeps the kill in its log until every shard has saved a low
//! watermark that passes it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{effects::Effects, executor::Executor, watermarks::log_if_higher, workflows::Workflows};
use crate::{
    Incarnation, Message, Micros, RunId, SECOND, ShardId,
    context::Context,
    message::LeaderMessage,
    state_machine::{Item, LowWatermark},
};

const REPEAT_AFTER: Micros = SECOND;

/// One telling of some kills: the home's incarnation, and a count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round(Incarnation, u64);

#[derive(Default)]
pub struct Kills {
    round: Round,
    runs: Vec<RunId>,
    unheard: BTreeSet<ShardId>,
    /// Of the layout whose shards are being told. A shard that is split off meanwhile must hear too.
    layout_version: u32,
    due: Micros,
}

impl Kills {
    pub fn tell_if_due(&mut self, workflows: &Workflows, executor: &Executor, context: &mut Context) {
        if context.now < self.due {
            return;
        }
        let runs = untold(workflows, executor);
        let Some(&last) = runs.last() else { return };
        if runs != self.runs || self.layout_version != context.layout.version {
            self.layout_version = context.layout.version;
            self.unheard = context.layout.shard_ids().filter(|&shard| shard != ShardId::COORDINATOR).collect();
            (self.round, self.runs) = (Round(executor.incarnation(), self.round.1 + 1), runs);
        }
        self.due = context.now + REPEAT_AFTER;
        let watermark = workflows.watermark_through(last);
        for &shard in &self.unheard {
            context.send_to_leader(shard, LeaderMessage::Kills(Box::new((self.round, watermark.clone()))));
        }
    }

    pub fn note_heard(&mut self, (round, by): (Round, ShardId), executor: &mut Executor, context: &mut Context) {
        if round != self.round || self.layout_version != context.layout.version || !self.unheard.remove(&by) {
            return;
        }
        if self.unheard.is_empty() {
            executor.log(Item::KillsHeard(std::mem::take(&mut self.runs)), context);
            self.due = 0;
        }
    }
}

/// Until its end has settled, a kill may be rolled back.
fn untold(workflows: &Workflows, executor: &Executor) -> Vec<RunId> {
    executor.head().killed.iter().copied().filter(|&run| !workflows.is_live(run)).collect()
}

/// In any shard. From this moment it runs no step of those runs, and makes none of their calls.
///
/// It does not answer while one of them has a limited call under way, so that their home keeps the permit for a while.
pub fn hear(
    (round, watermark): (Round, LowWatermark),
    effects: &Effects,
    executor: &mut Executor,
    context: &mut Context,
) {
    let (home, message) = (watermark.below.home, LeaderMessage::KillsHeard { round, by: executor.shard() });
    log_if_higher(watermark, executor, context);
    if effects.has_abandoned_call_of(home, executor, context) {
        return;
    }
    executor.send_once_saved(
        context.leader_of(home),
        Message::ForLeader { shard: home, sender: None, message },
        context,
    );
}
