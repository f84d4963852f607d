//! The way to one other node, and the races that change it.
//!
//! No time limit condemns a link. It is left only when a probe that set out later, by a longer way, has come back well
//! ahead of its own. That cannot happen if either node is slow, or all links alike. It can if a node loses packets, since
//! its connections stall one at a time. Such a detour avoids that one stall, and soon ends.

use serde::{Deserialize, Serialize};

use crate::{Micros, NodeId, SECOND, message::LONGEST_WAIT};

/// A route that is in order is probed once in so many messages, and at most once in so many times the patience. On a light
/// link an echo costs a write, so with more routes than that they share one probe for each span of the patience.
const MESSAGES_FOR_A_PROBE: u32 = 16;
const PROBE_INTERVAL: u64 = 5;
/// The host also paces a link's writes by its echoes. So after one that was this much late, the route has probes of its own.
const QUEUEING: Micros = 2 * LONGEST_WAIT;
const QUEUEING_REMEMBERED: Micros = 2 * SECOND;
/// One that goes round a link is probed more often, or a lossy link could get through its probation by luck.
const PROBE_INTERVAL_ON_PROBATION: u64 = 2;

/// One that has not been probed for this long is probed at the first repeat, and races by itself for a while.
const QUIET_AFTER: Micros = SECOND / 4;
const WATCHED_FOR: Micros = SECOND;

/// A bad link is used again once it has answered every probe promptly for this long. Each relapse doubles that.
const PROBATION: Micros = 2 * SECOND;
const MOST_DOUBLINGS: u32 = 4;
const FORGIVEN_AFTER: Micros = 30 * SECOND;

/// The relay, if there is one.
pub type Via = Option<NodeId>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probe {
    number: u32,
    pub sent: Micros,
}

#[derive(Default)]
pub struct Route {
    /// How long an echo may take before a race is held, and the margin by which one must be won.
    patience: Micros,
    via: Via,
    /// Since the last probe.
    messages: u32,
    probes: u32,
    probed: Micros,
    /// When the first probe that the way in use has yet to answer was sent.
    asked: Option<Micros>,
    round_trip: Micros,
    least_round_trip: Option<Micros>,
    is_queueing_until: Micros,
    /// Another way that has answered meanwhile, and when it will have won.
    rival: Option<(Via, Micros)>,
    /// The first and the last of the probes that the direct link has answered promptly, with none missing between.
    streak: Option<(Probe, Probe)>,
    relapses: u32,
    /// When the direct link ended its probation, unless a race has been lost since.
    returned: Option<Micros>,
    last_lost_race: Option<Micros>,
}

impl Route {
    pub fn new(patience: Micros) -> Route {
        Route { patience, ..Route::default() }
    }

    pub fn via(&self) -> Via {
        self.via
    }

    pub fn is_late(&self, now: Micros) -> bool {
        self.wait(now) >= self.patience
    }

    pub fn is_quiet(&self, now: Micros) -> bool {
        now >= self.probed + QUIET_AFTER
    }

    /// Much later than it was last time, and so not merely long.
    pub fn is_lost(&self, now: Micros) -> bool {
        self.wait(now) >= 2 * self.round_trip + self.patience
    }

    pub fn has_lost_a_race_lately(&self, now: Micros) -> bool {
        self.last_lost_race.is_some_and(|lost| now < lost + FORGIVEN_AFTER)
    }

    pub fn forgive_relapses(&mut self) {
        self.relapses = 0;
    }

    /// Settles the way for a message that is about to be sent. Gives a probe, if one should go with it. The node has this
    /// many `routes`.
    pub fn carry(&mut self, is_sign_of_trouble: bool, routes: usize, now: Micros) -> Option<Probe> {
        if let Some((via, _)) = self.rival.filter(|&(_, wins)| now >= wins) {
            self.count_lost_race(now);
            self.switch(via);
        } else if self.via.is_some() && self.has_served_probation() {
            self.returned = Some(now);
            self.switch(None);
        }
        self.messages = self.messages.saturating_add(1);
        let is_in_order = self.via.is_none() && self.asked.is_none() && !is_sign_of_trouble;
        let is_its_turn = self.messages >= MESSAGES_FOR_A_PROBE
            && (now < self.is_queueing_until || now >= self.probed + self.patience * routes as u64);
        if is_in_order && !is_its_turn { None } else { self.probe_if_due(now) }
    }

    fn next_probe(&self, now: Micros) -> Micros {
        let interval = self.patience * if self.via.is_some() { PROBE_INTERVAL_ON_PROBATION } else { PROBE_INTERVAL };
        // Races grow rarer as the wait goes on, since the node is probably down.
        let longest = 5 * PROBE_INTERVAL * self.patience;
        self.probed + if self.asked.is_some() { (self.wait(now) / 2).clamp(self.patience, longest) } else { interval }
    }

    /// For a route that no message is taking. `None` once any way has answered, or the node seems to be down.
    pub fn next_race(&self, now: Micros) -> Option<Micros> {
        (self.asked.is_some() && self.rival.is_none() && self.wait(now) < WATCHED_FOR).then(|| self.next_probe(now))
    }

    pub fn probe_if_due(&mut self, now: Micros) -> Option<Probe> {
        if now < self.next_probe(now) {
            return None;
        }
        (self.messages, self.probes, self.probed) = (0, self.probes.wrapping_add(1), now);
        self.asked.get_or_insert(now);
        Some(Probe { number: self.probes, sent: now })
    }

    pub fn take_echo(&mut self, via: Via, probe: Probe, now: Micros) {
        let Some(round_trip) = now.checked_sub(probe.sent) else { return };
        let least = *self.least_round_trip.insert(round_trip.min(self.least_round_trip.unwrap_or(Micros::MAX)));
        if round_trip > least + QUEUEING {
            self.is_queueing_until = now + QUEUEING_REMEMBERED;
        }
        if via.is_none() && round_trip <= self.round_trip + self.patience {
            let unbroken = self.streak.filter(|(_, last)| last.number.wrapping_add(1) == probe.number);
            self.streak = Some((unbroken.map_or(probe, |(first, _)| first), probe));
        }
        if self.asked.is_none_or(|asked| probe.sent < asked) {
            return;
        }
        if via == self.via {
            (self.asked, self.rival, self.round_trip) = (None, None, round_trip);
        } else if self.is_late(probe.sent) {
            // A node that wakes answers all its probes at once, so coming first is not enough.
            let wins = now + round_trip + self.patience;
            self.rival = self.rival.filter(|&(_, sooner)| sooner <= wins).or(Some((via, wins)));
        }
    }

    fn has_served_probation(&self) -> bool {
        self.streak.is_some_and(|(first, last)| last.sent >= first.sent + (PROBATION << self.relapses))
    }

    fn wait(&self, now: Micros) -> Micros {
        self.asked.map_or(0, |asked| now.saturating_sub(asked))
    }

    /// Only a link's own relapses count against it. If its relay has lost a race too, the fault is probably in a node.
    fn count_lost_race(&mut self, now: Micros) {
        self.last_lost_race = Some(now);
        let has_relapsed = self.returned.take().is_some_and(|returned| now < returned + FORGIVEN_AFTER);
        self.relapses = if has_relapsed { (self.relapses + 1).min(MOST_DOUBLINGS) } else { 0 };
    }

    fn switch(&mut self, via: Via) {
        (self.via, self.asked, self.rival, self.streak) = (via, None, None, None);
    }
}
