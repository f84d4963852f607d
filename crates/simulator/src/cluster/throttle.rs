//! A limit on how fast some shards get through their steps, as when they share a processor. It is what makes an
//! overload possible, since a simulated node's work otherwise takes no time.

use tidewater_protocol::{Message, Micros, ShardId, message::LeaderMessage};

use super::Cluster;

/// One queue for all the chains that the network brings to some shards.
#[derive(Clone, Debug, Default)]
pub struct Throttle {
    /// Those that share it.
    pub shards: Vec<ShardId>,
    /// What each chain takes, while the others wait.
    pub step_time: Micros,
    /// What each takes besides, which holds up no other.
    pub distance: Micros,
}

#[derive(Default)]
pub(super) struct Throttled {
    throttle: Throttle,
    free_at: Micros,
    call_time: Micros,
    outside_free_at: Micros,
    outside_delay: Micros,
}

impl Cluster {
    /// Replaces the throttle. The chains in its queue keep their turns.
    pub fn set_throttle(&mut self, throttle: Throttle) {
        self.throttled.throttle = throttle;
    }

    /// Holds all the throttled shards' steps up for this long.
    pub fn stall_throttle(&mut self, span: Micros) {
        self.throttled.free_at = self.throttled.free_at.max(self.now) + span;
    }

    /// Has the outside answer one call after another, and take this long over each.
    pub fn throttle_outside(&mut self, call_time: Micros) {
        self.throttled.call_time = call_time;
    }

    /// Has the outside take this much longer over every call, however many it is given at once.
    pub fn delay_outside(&mut self, delay: Micros) {
        self.throttled.outside_delay = delay;
    }

    /// When the outside is done with a call that comes now.
    pub(super) fn outside_done_at(&mut self) -> Micros {
        let Throttled { call_time, outside_free_at, outside_delay, .. } = &mut self.throttled;
        *outside_free_at = self.now.max(*outside_free_at) + *call_time;
        *outside_free_at + *outside_delay
    }

    /// How long the throttle keeps this message.
    pub(super) fn throttle_delay(&mut self, message: &Message) -> Micros {
        let Throttled { throttle, free_at, .. } = &mut self.throttled;
        match message {
            Message::ForLeader { shard, message: LeaderMessage::Chain(_), .. } if throttle.shards.contains(shard) => {
                *free_at = self.now.max(*free_at) + throttle.step_time;
                *free_at - self.now + throttle.distance
            }
            _ => 0,
        }
    }
}
