//! Sends the recalls of [killed](super::killed) runs, and repeats them until they are answered.

use std::collections::BTreeSet;

use smallvec::smallvec;

use super::{live::LiveRuns, run::Run, slice::Slice};
use crate::{
    RunId, ShardId, Slot,
    context::{Context, Environment},
    message::{Handoff, Hop, Keys, Kin, LeaderMessage, Recall, Trail},
    shard::executor::Executor,
};

/// The killed runs whose steps are being recalled.
#[derive(Default)]
pub struct Recalls(BTreeSet<RunId>);

impl Recalls {
    pub fn begin(&mut self, id: RunId) {
        self.0.insert(id);
    }

    pub fn end(&mut self, id: RunId) {
        self.0.remove(&id);
    }

    /// Forgets a run whose kill has been rolled back.
    pub fn repeat(
        &mut self,
        (live, watermark): (&mut LiveRuns<Run>, RunId),
        slice: &mut Slice,
        executor: &Executor,
        context: &mut Context,
    ) {
        self.0.retain(|&id| {
            let Some(killing) = live.get_mut(&id).and_then(|run| run.progress.phase.killing_mut()) else {
                return false;
            };
            if slice.has_time(executor.shard(), context) && killing.take_turn_to_repeat(context) {
                slice.spend(send_recalls((id, &live[&id]), |_| true, watermark, executor, context), context);
            }
            true
        });
    }
}

/// For the open steps at the `wanted` positions. Says how many it has sent.
pub fn send_recalls(
    (id, run): (RunId, &Run),
    wanted: impl Fn(u32) -> bool,
    watermark: RunId,
    executor: &Executor,
    context: &mut Context,
) -> usize {
    let unanswered = run.progress.phase.killing().into_iter().flat_map(|killing| killing.unanswered());
    let mut sent = 0;
    for (position, handler, address, shard) in unanswered.filter(|(position, ..)| wanted(*position)) {
        let (slot, key) = address.map_or_else(|| (anchor_of(shard, context), ""), |it| (it.slot, it.key.as_str()));
        let trail = Trail::new(id, position, &run.start, executor.action_count());
        let mut trail = Trail { kin: Kin::of_plain_step(id, run.original), ..trail };
        Kin::note_restore(&mut trail.kin, id, run.start.doubt.of_chain(position, false), run.start.terms.clone());
        // A recall reaches no rows, so it needs no service.
        let hop = Hop { handler, shard, slot, service: Default::default() };
        let chain = Handoff::new(trail, (smallvec![hop], Keys::single(key)), run.start.key.clone(), watermark);
        context.send_to_leader(
            shard,
            LeaderMessage::Recall(Recall { chain: Box::new(chain), has_key: address.is_some() }),
        );
        sent += 1;
    }
    sent
}

/// The slot that a shard never gives away.
fn anchor_of(shard: ShardId, env: &Environment) -> Slot {
    env.layout.slots(shard, 0).anchor()
}
