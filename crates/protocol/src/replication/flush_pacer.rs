//! How many flushes may be in flight, and how far apart they start: delay-based congestion control for the disk.
//!
//! Flushes start evenly spaced, because started greedily they bunch, and a record waits for nearly two flushes. The base
//! latency is that of a flush that began with none in flight, and any time beyond it is queueing, as in TCP Vegas. Only the
//! least of several flushes counts, as in CoDel: a queue delays them all, and a late thread or a jittery disk only some.
//!
//! The host sees that a flush has ended only between its turns. So a flush counts as queueing only for as long as it was seen
//! unfinished, or a busy thread would pass for a busy disk.
//!
//! A little queueing widens the spacing. When a long queue seems to stand, the flushes drain and one goes alone, as in BBR. If
//! that is quick, the window halves: on a disk that takes one write at a time, records then share the next flush instead of
//! waiting behind sixteen. If it is as slow, the disk itself has become slower, and overlap still pays.

use crate::{Micros, SECOND, Settings};

/// On a disk with no delay to speak of, closer flushes would spend wake-ups to save microseconds.
const LEAST_SPACING: Micros = 150;
/// What looks like queueing may be the disk's own jitter, and then wider spacing is only more waiting.
const MOST_SPACING_FOR_QUEUEING: Micros = 1_500;
/// After this many flushes in a row with no long queue, the window doubles.
const FLUSHES_BEFORE_GROWTH: usize = 32;

/// Queueing from which on it pays to write fewer bytes.
const CONGESTION: Micros = 1_000;
/// A disk whose lone flushes take this long also trims its log late, so it pays to write fewer bytes to that too.
const SLOW_DISK: Micros = 50_000;
/// A queue is believed once it has delayed this many flushes in a row.
const FLUSHES_COMPARED: usize = 6;

/// A check of whether flushes that took this long were queueing.
#[derive(Clone, Copy)]
enum Probe {
    Draining(Micros),
    InFlight(Micros),
}

pub struct FlushPacer {
    depth: usize,
    window: usize,
    /// How long flushes have taken lately.
    duration: Micros,
    base_latency: Micros,
    queueing: Micros,
    /// How long the last few flushes took, newest first.
    latest: [Micros; FLUSHES_COMPARED],
    /// Whether the last flush met a long queue, and how many in a row have fared alike.
    streak: (bool, usize),
    probe: Option<Probe>,
}

impl FlushPacer {
    pub fn new(settings: &Settings) -> FlushPacer {
        let (depth, expected) = (settings.flush_depth.max(1), settings.flush);
        FlushPacer {
            depth,
            window: depth,
            duration: expected,
            base_latency: expected,
            queueing: 0,
            latest: [0; FLUSHES_COMPARED],
            streak: (false, 0),
            probe: None,
        }
    }

    /// How many flushes may be in flight.
    pub fn window(&self) -> usize {
        if matches!(self.probe, Some(Probe::Draining(_))) { 1 } else { self.window }
    }

    /// The least time between the starts of two flushes.
    pub fn spacing(&self) -> Micros {
        let for_queueing = (self.queueing * 5 / 2).clamp(LEAST_SPACING, MOST_SPACING_FOR_QUEUEING);
        // A lone flush that spans a long pause sets the base latency, and must not put off the flush that corrects it.
        let longest = self.latency_with_long_queue().min(SECOND.max(2 * self.duration));
        let even = (self.base_latency + self.queueing).min(longest) / self.window as u64;
        // A lone flush is paced by its own end.
        if self.window == 1 { 0 } else { even.max(for_queueing) }
    }

    /// The longest that it is worth waiting for a flush to start.
    pub fn longest_wait(&self) -> Micros {
        2 * (self.duration / self.depth as u64).max(self.spacing()).max(LEAST_SPACING)
    }

    /// Whether the disk is given more than it takes without a queue.
    pub fn is_congested(&self) -> bool {
        self.window < self.depth || self.queueing > CONGESTION
    }

    pub fn is_disk_slow(&self) -> bool {
        self.base_latency >= SLOW_DISK
    }

    pub fn note_began_alone(&mut self) {
        if let Some(Probe::Draining(took)) = self.probe {
            self.probe = Some(Probe::InFlight(took));
        }
    }

    /// The flush took at least the first of these times, and at most the second.
    pub fn note_ended(&mut self, (at_least, took): (Micros, Micros), began_alone: bool) {
        // One stall, or a pause of the whole process, must not slow the flushes after it.
        self.duration = (self.duration * 31 + took.min(2 * self.duration + LEAST_SPACING)) / 32;
        if began_alone {
            // It may rise at once, since the next quick flush corrects it.
            self.base_latency = took.max((self.base_latency * 3 + took) / 4);
        }
        self.base_latency = self.base_latency.min(self.duration.max(took));
        self.latest.rotate_right(1);
        self.latest[0] = at_least;
        let standing = self.latest.into_iter().fold(at_least, Micros::min).saturating_sub(self.base_latency);
        self.queueing = (self.queueing * 31 + standing.min(2 * self.queueing + 400)) / 32;
        match self.probe {
            None => self.extend_streak(at_least),
            Some(Probe::Draining(_)) => {}
            Some(Probe::InFlight(took_together)) => {
                (self.base_latency, self.probe) = (took, None);
                if took_together > self.latency_with_long_queue() {
                    self.window = self.window.div_ceil(2);
                } else {
                    self.queueing = 0;
                }
            }
        }
    }

    fn latency_with_long_queue(&self) -> Micros {
        self.base_latency + (self.base_latency / 2).max(MOST_SPACING_FOR_QUEUEING)
    }

    fn extend_streak(&mut self, took: Micros) {
        let has_queued = took > self.latency_with_long_queue();
        let count = if self.streak.0 == has_queued { self.streak.1 + 1 } else { 1 };
        self.streak = (has_queued, 0);
        match has_queued {
            // One stall delays one window of flushes, and no more.
            true if count > 2 * self.window => self.probe = Some(Probe::Draining(took)),
            false if count == FLUSHES_BEFORE_GROWTH => self.window = self.depth.min(2 * self.window),
            _ => self.streak.1 = count,
        }
    }
}

/// The memory of a disk's congestion. Whatever relieves the disk also hides that it is needed, so the memory lasts twice as
/// long each time that congestion comes back soon.
#[derive(Default)]
pub struct Congestion {
    until: Micros,
    memory: Micros,
}

impl Congestion {
    const SHORTEST_MEMORY: Micros = SECOND;
    const LONGEST_MEMORY: Micros = 128 * SECOND;
    const SOON: Micros = 2 * SECOND;

    pub fn note(&mut self, now: Micros) {
        if !self.is_recent(now) {
            let wanted = if now < self.until + Self::SOON { 2 * self.memory } else { 0 };
            self.memory = wanted.clamp(Self::SHORTEST_MEMORY, Self::LONGEST_MEMORY);
        }
        self.until = now + self.memory;
    }

    pub fn is_recent(&self, now: Micros) -> bool {
        now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flush_that_spans_an_hours_pause_hardly_delays_the_next() {
        let mut pacer = FlushPacer::new(&Settings::default());
        pacer.note_ended((3_600 * SECOND, 3_600 * SECOND), true);
        assert!(pacer.spacing() < SECOND / 10, "{}", pacer.spacing());
    }
}
