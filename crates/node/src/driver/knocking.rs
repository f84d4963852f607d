//! Telling of a growth to nodes that would never ask, because they know of none of those who could answer.
//!
//! A machine that was down while all its peers were replaced is one. The coordinator's founders are others, if they are
//! installed afresh with the cluster file that they always had. So the nodes of a grown cluster keep knocking at the
//! others' addresses. A node that knows of no cluster listens for that before it answers the probe of a stray `init`.

use tidewater_protocol::{MILLISECOND, Message, Micros, NodeId, SECOND, ShardId};

use super::{Driver, Frame};

const KNOCK_EVERY: Micros = 250 * MILLISECOND;
/// Long enough for several knocks, or for one whose first packet was lost.
const LISTEN_FOR: Micros = 1_500 * MILLISECOND;
/// Other nodes take turns, so that few links are kept open for it.
const TURN: Micros = 5 * SECOND;

pub struct Knocking {
    booted: Micros,
    due: Micros,
    /// The last node to have had its turn, and when the next will.
    turn: (NodeId, Micros),
}

impl Knocking {
    pub fn new(own: NodeId, now: Micros) -> Knocking {
        Knocking { booted: now, due: now, turn: (own, now + TURN) }
    }
}

impl Driver<'_> {
    /// Says when it is next due.
    pub(super) fn knock_if_due(&mut self, now: Micros) -> Micros {
        let (layout, config) = (&self.host.handle.shape().layout, &self.host.config);
        if layout.version == 0 || !config.membership.is_founded {
            return Micros::MAX;
        } else if now < self.knocking.due {
            return self.knocking.due;
        }
        let (last, next_turn) = self.knocking.turn;
        let next = (now >= next_turn).then(|| NodeId(((usize::from(last.0) + 1) % layout.nodes.len()) as u16));
        self.knocking.turn = next.map_or(self.knocking.turn, |node| (node, now + TURN));
        for &node in layout.shard(ShardId::COORDINATOR).founders.iter().chain(&next).filter(|&&it| it != config.id) {
            self.links.lock().knock(node, &Frame::Hello, &mut self.host.counters);
        }
        self.knocking.due = now + KNOCK_EVERY;
        self.knocking.due
    }

    /// No coordinator is founded without answers to its probe, which is sent again until they come.
    pub(super) fn is_too_early_for(&self, message: &Message, now: Micros) -> bool {
        matches!(message, Message::CommitProbe { .. })
            && !self.host.config.membership.is_founded
            && now < self.knocking.booted + LISTEN_FOR
    }
}
