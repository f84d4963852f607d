//! What this node keeps for each other node: what it has to say, the link to say it on, and when to dial next.

use std::sync::Arc;

use tidewater_protocol::{MILLISECOND, Micros, SECOND};

use super::{Broken, LinkId, channel::Channel, congestion::Congestion};

const FIRST_BACKOFF: Micros = 5 * MILLISECOND;
const LONGEST_BACKOFF: Micros = 200 * MILLISECOND;
/// A refusal lasts until an operator mends something.
const BACKOFF_AFTER_REFUSAL: Micros = SECOND;
/// Two links that open within this of each other were probably dialled from both ends at once.
const CROSSING: Micros = SECOND;

pub struct Peer {
    pub channel: Arc<Channel>,
    pub congestion: Congestion,
    /// It was refused as a possible former host, and has not been dialled since.
    pub has_called_in_vain: bool,
    /// The open link that frames go out on.
    pub sending_on: Option<LinkId>,
    /// The lobby has a dial in hand, and will say how it ended.
    pub is_dialling: bool,
    pub next_dial: Micros,
    backoff: Micros,
    /// Until then, `sending_on` is not given up for a link dialled from the other end.
    keep_until: Micros,
}

impl Peer {
    pub fn new(channel: Arc<Channel>) -> Peer {
        let (congestion, has_called_in_vain, sending_on, is_dialling, next_dial, backoff, keep_until) =
            Default::default();
        Peer { channel, congestion, has_called_in_vain, sending_on, is_dialling, next_dial, backoff, keep_until }
    }

    /// The newest link wins, because a peer dials only when it has lost its last. When dials cross, both ends keep the
    /// one that the lower node made, so that acknowledgements ride on replies. The other is left to fall idle.
    pub fn opened(&mut self, now: Micros, link: LinkId, dialled_by_lower: bool) {
        (self.next_dial, self.backoff) = (0, 0);
        if dialled_by_lower || self.sending_on.is_none() || now >= self.keep_until {
            self.sending_on = Some(link);
            self.channel.detach();
            self.keep_until = if dialled_by_lower { now + CROSSING } else { 0 };
        }
    }

    /// Says whether the peer was being reached through this link, and no other.
    pub fn closed(&mut self, now: Micros, link: LinkId, why: &Broken) -> bool {
        let mattered = self.sending_on.take_if(|sending_on| *sending_on == link).is_some();
        if mattered {
            self.channel.detach();
        }
        if mattered && !matches!(why, Broken::Idle) {
            self.failed(now, why);
        }
        mattered
    }

    /// Drops what was waiting. The protocol sends again whatever still matters.
    pub fn failed(&mut self, now: Micros, why: &Broken) {
        self.channel.drop_frames();
        self.backoff = match why {
            Broken::Refused(_) | Broken::Garbled => BACKOFF_AFTER_REFUSAL,
            _ => (2 * self.backoff).clamp(FIRST_BACKOFF, LONGEST_BACKOFF),
        };
        self.next_dial = now + self.backoff;
    }
}
