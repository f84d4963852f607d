//! How fast a peer's clock goes beside this node's, from the times in its pings.

use super::Ping;
use crate::{Micros, SECOND};

/// Long enough for the delays of two pings to matter little.
const WINDOW: Micros = 5 * SECOND;
/// A silent peer's pace is kept for long, since by a fast clock every sound peer seems silent between its pings.
const KEPT_FOR: Micros = 6 * 3_600 * SECOND;

/// The time that a peer's clock counts while this node's counts 256. Clocks that agree give the most, 255. So time
/// that is counted at this pace is never too long, even by a drift too small to measure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pace(u8);

impl Pace {
    pub const FULL: Pace = Pace(u8::MAX);

    pub fn of(self, own_time: Micros) -> Micros {
        own_time * Micros::from(self.0) / 256
    }
}

#[derive(Default)]
pub struct PaceMeter {
    /// The ping that began this window, and when it came.
    first: Option<(Ping, Micros)>,
    /// Of the last two windows. A late ping lowers only one of them.
    paces: [Option<Pace>; 2],
}

impl PaceMeter {
    pub fn take_ping(&mut self, ping: Ping, now: Micros) {
        match self.first.filter(|(first, _)| first.boot == ping.boot) {
            Some((_, came)) if now < came + WINDOW => return,
            Some((first, came)) => {
                let counted = ping.sent.saturating_sub(first.sent).saturating_mul(256) / (now - came);
                self.paces = [self.paces[1], Some(Pace(counted.try_into().unwrap_or(u8::MAX)))];
            }
            None => {}
        }
        self.first = Some((ping, now));
    }

    pub fn pace(&self, now: Micros) -> Option<Pace> {
        self.paces[0].max(self.paces[1]).filter(|_| self.first.is_some_and(|(_, came)| now < came + KEPT_FOR))
    }
}
