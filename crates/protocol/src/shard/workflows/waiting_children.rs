//! Telling parents that the shard has room for a child that it had put off.
//!
//! A parent that has waited for long asks only seldom, so the shard sends it a subscriber's notification, which makes it
//! send its step again. The list is only a hint, and is not saved: a parent that is not told still asks by itself.

use std::{cmp::Reverse, collections::BTreeMap};

use bytes::Bytes;

use super::{child_room::has_room_in, notifications::Subscription, room::Room};
use crate::{
    ShardId, StepId,
    context::Context,
    message::{Handoff, LeaderMessage},
};

const MOST_WAITING: usize = 4_096;
const MOST_NOTIFIED_IN_A_TICK: usize = 256;

/// The highest tier that a child may take, and its number in the order of arrival. High tiers have the most room.
type Rank = (Reverse<u8>, u64);

#[derive(Default)]
pub struct WaitingChildren {
    queue: BTreeMap<Rank, WaitingChild>,
    ranks: BTreeMap<StepId, Rank>,
    arrivals: u64,
}

struct WaitingChild {
    step: StepId,
    parent: Bytes,
    child: Bytes,
    input_bytes: usize,
}

impl WaitingChildren {
    /// A step that may yet be rolled back is left out. Its home could answer that it is over, and that answer could
    /// end the subscription of a later step at the same position.
    pub fn add(&mut self, chain: &Handoff, parent: &[u8], child: &[u8]) {
        let step = chain.original_step();
        let can_be_notified = chain.trail.tag.points().is_empty() && !parent.is_empty();
        if can_be_notified && self.queue.len() < MOST_WAITING && !self.ranks.contains_key(&step) {
            self.arrivals += 1;
            let rank = (Reverse(chain.trail.tier.saturating_add(1)), self.arrivals);
            // A slice would keep the whole message in memory.
            let [parent, child] = [parent, child].map(Bytes::copy_from_slice);
            self.queue.insert(rank, WaitingChild { step, parent, child, input_bytes: chain.input.len() });
            self.ranks.insert(step, rank);
        }
    }

    pub fn remove(&mut self, step: StepId) {
        if let Some(rank) = self.ranks.remove(&step) {
            self.queue.remove(&rank);
        }
    }

    fn pop_if(&mut self, has_room_in: impl FnOnce(u8) -> bool) -> Option<WaitingChild> {
        let first = self.queue.first_entry().filter(|first| has_room_in(first.key().0.0))?.remove();
        self.ranks.remove(&first.step);
        Some(first)
    }

    /// Notifies only as many parents as there is room for, since each sends its child's input again.
    pub fn offer_room(&mut self, home: ShardId, (room, live): (&Room, usize), context: &mut Context) {
        let mut bytes = 0;
        for offered in 0..MOST_NOTIFIED_IN_A_TICK {
            let has_room = |tier| {
                let by_memory = room.places_taken_by_starts(context) + room.places_of(offered, bytes, context);
                has_room_in(tier, by_memory.max(live + offered), context)
            };
            let Some(WaitingChild { step, parent, child, input_bytes }) = self.pop_if(has_room) else {
                return;
            };
            bytes += input_bytes;
            if context.layout.has_shard(step.run.home) {
                let notification = Subscription::ChildEnded { parent, step, child, home };
                context.send_to_leader(step.run.home, LeaderMessage::Subscription(notification.into()));
            }
        }
    }
}
