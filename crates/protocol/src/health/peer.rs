//! What the pings to one peer have shown.

use super::{HealthFault, Ping, Pong, pace::PaceMeter};
use crate::{Micros, SECOND};

/// A node that is back from a crash or a long silence must stay well for this long. Slowness or a short silence doubles
/// that, and so does each relapse, which is what ends flapping.
const PROBATION: Micros = SECOND;
const MOST_DOUBLINGS: u32 = 6;
/// Falling ill again this long after a probation is no relapse.
const FORGIVEN_AFTER: Micros = 60 * SECOND;

const OUTAGE: Micros = 2 * SECOND;

/// A late answer is half forgotten after about two thirds of this.
const MEMORY: Micros = 60 * SECOND;

/// A peer may lose this share of the time, for ever, without being called slow.
const TOLERATED_SHARE: u64 = 8;

#[derive(Default)]
pub struct Peer {
    pub ailment: Option<HealthFault>,
    pub unreachable_since: Option<Micros>,
    /// What it finds wrong with this node.
    pub complaint: Option<HealthFault>,
    pub singles_us_out: bool,
    /// When its last ping came, and the last answer to one of ours.
    pub pinged_us: Option<Micros>,
    pub answered: Option<Micros>,
    pub next_ping: Micros,
    /// When the first ping since the last sample was sent.
    asked: Option<Micros>,
    /// How long an answer has been awaited, less the time for which this node did not run.
    pub silence: Micros,
    /// The usual wait for an answer, and the longest silence lately that did no harm.
    pub round_trip: Micros,
    pub longest: Micros,
    /// That of the last ping to be answered. Unlike the others it tells a distant peer from one that has just woken.
    pub last_round_trip: Micros,
    least_round_trip: Option<Micros>,
    pub is_distant: bool,
    /// Leaky buckets: the time that its answers, and its disk, have lost against those of others.
    pub answers_lost: Micros,
    pub disk_lost: Micros,
    /// The time that its answers have lost over the last minute or so, and when the last late one came.
    pub lateness: Micros,
    pub last_late_answer: Micros,
    /// Likewise what this node's own disk has lost against that one.
    pub own_disk_lost: Micros,
    /// As in its last answer.
    pub flush: Micros,
    pub is_stopping: bool,
    pub memory: Option<usize>,
    pub retention: Option<Micros>,
    pub is_retention_given: bool,
    pub has_blocked_call: bool,
    pub clock: PaceMeter,
    is_behind: bool,
    /// Every other peer has been well since this one was last found unwell.
    is_singled_out: bool,
    doublings: u32,
    probation_ends: Option<Micros>,
}

impl Peer {
    pub fn is_awaited(&self) -> bool {
        self.asked.is_some()
    }

    /// The part of a round trip that a peer in another zone is not to blame for, though nearer peers answer sooner.
    pub fn distance(&self) -> Micros {
        self.least_round_trip.filter(|_| self.is_distant).unwrap_or(0)
    }

    pub fn is_unreachable(&self) -> bool {
        self.ailment.is_some_and(HealthFault::is_unreachable)
    }

    /// Why it finds this node too unwell to lead, if it does.
    ///
    /// Lost packets stall one link at a time, so a probation counts too. Only if it is this node's alone, though, or on
    /// a bad network leadership would go round and round.
    pub fn grievance(&self) -> Option<HealthFault> {
        let is_lasting = |it| {
            matches!(
                it,
                HealthFault::Unanswering | HealthFault::SlowAnswers | HealthFault::SlowDisk | HealthFault::BlockedCall
            )
        };
        self.complaint.filter(|&it| is_lasting(it)).or(self.singles_us_out.then_some(HealthFault::Recovering))
    }

    /// Whether a ping of its own has come since `earliest`, and well into the wait for its answer.
    pub fn still_sends(&self, earliest: Micros, into_the_wait: Micros) -> bool {
        self.pinged_us.zip(self.asked).is_some_and(|(pinged, asked)| pinged >= earliest.max(asked + into_the_wait))
    }

    /// `unwell` counts the peers that have an ailment, this one included.
    pub fn single_out_among(&mut self, unwell: usize) {
        let is_accused = self.ailment.is_some_and(|it| it != HealthFault::Recovering || self.is_singled_out);
        self.is_singled_out = is_accused && unwell == 1;
    }

    pub fn ping(&mut self, boot: u64, now: Micros) -> Ping {
        self.asked.get_or_insert(now);
        let complaint = self.ailment.filter(|_| self.is_on_probation(now));
        Ping { boot, sent: now, complaint, singles_out: complaint.is_some() && self.is_singled_out, verdicts: 0 }
    }

    /// Gives the wait, if this answer ends one. Those that were held up together count once, so that a single pause
    /// does not look like lasting slowness.
    pub fn take_pong(&mut self, pong: Pong, interval: Micros, now: Micros) -> Option<Micros> {
        let silence = std::mem::take(&mut self.silence);
        (self.answered, self.flush, self.is_stopping) = (Some(now), pong.flush, pong.is_stopping);
        (self.is_behind, self.has_blocked_call) = (pong.is_behind, pong.has_blocked_call);
        self.last_round_trip = now.saturating_sub(pong.sent);
        self.least_round_trip = Some(self.last_round_trip.min(self.least_round_trip.unwrap_or(Micros::MAX)));
        let wait = now - self.asked.take_if(|asked| *asked <= pong.sent)?;
        // A silence that it was blamed for, or a very long one, says nothing about the network's usual ways.
        if self.is_unreachable() && (self.is_on_probation(now) || silence >= OUTAGE) {
            return None;
        }
        self.round_trip = (7 * self.round_trip + wait.min(4 * self.round_trip + interval)) / 8;
        self.longest = self.longest.max(wait.min(silence + interval));
        Some(wait)
    }

    pub fn lose_link(&mut self, now: Micros) {
        self.asked.get_or_insert(now);
        (self.silence, self.pinged_us) = (self.silence.max(OUTAGE), None);
    }

    pub fn pass(&mut self, time: Micros) {
        self.silence += if self.is_awaited() { time } else { 0 };
        self.answers_lost = self.answers_lost.saturating_sub(time / TOLERATED_SHARE);
        self.disk_lost = self.disk_lost.saturating_sub(time / TOLERATED_SHARE);
        self.own_disk_lost = self.own_disk_lost.saturating_sub(time / TOLERATED_SHARE);
        (self.longest, self.lateness) = (fade(self.longest, time), fade(self.lateness, time));
    }

    fn is_on_probation(&self, now: Micros) -> bool {
        self.probation_ends.is_some_and(|ends| now < ends)
    }

    /// Whether it has lost its leaders by being slow or stalling, and has been late again within the shortest probation.
    pub fn is_still_late(&self, now: Micros) -> bool {
        self.doublings > 0 && self.is_on_probation(now) && now < self.last_late_answer + PROBATION
    }

    /// `is_alone` says that the fault is this peer's own, and not one that all peers seem to share. `usual_lateness` is
    /// that of the well peers.
    pub fn diagnose(
        &mut self,
        ailment: Option<HealthFault>,
        is_alone: bool,
        usual_lateness: Option<Micros>,
        now: Micros,
    ) {
        let is_on_probation = self.is_on_probation(now);
        if ailment.is_some() && is_alone && self.answered.is_some() {
            if self.silence >= PROBATION || ailment == Some(HealthFault::Stopping) {
                // An outage says nothing of how well the node will lead once it is back.
                self.doublings = 0;
            } else if !is_on_probation {
                let has_relapsed = self.probation_ends.is_some_and(|ended| now - ended < FORGIVEN_AFTER);
                self.doublings = if has_relapsed { (self.doublings + 1).min(MOST_DOUBLINGS) } else { 1 };
            }
            self.probation_ends = Some(now + (PROBATION << self.doublings));
        } else if self.ailment == Some(HealthFault::Recovering) && !is_on_probation {
            // What it did while unwell says nothing of how patient to be from now on, with it or with others.
            (self.longest, self.lateness) = (0, self.lateness.min(usual_lateness.unwrap_or(Micros::MAX)));
        }
        let is_catching_up = self.is_behind && self.ailment == Some(HealthFault::Recovering);
        self.ailment = ailment.or((is_on_probation || is_catching_up).then_some(HealthFault::Recovering));
        self.unreachable_since = self.is_unreachable().then(|| self.unreachable_since.unwrap_or(now));
    }
}

pub fn fade(span: Micros, time: Micros) -> Micros {
    span - span * time.min(MEMORY) / MEMORY
}
