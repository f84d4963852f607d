//! What a home's runs show of one shard: how many get done, how long they take, and whether a queue is growing.
//!
//! A long wait proves nothing, since it may be distance, jitter, a stall or a slow outside. Those come as a step, and
//! then stay level or fall. Only a queue keeps rising. As in CoDel, the quickest run of each round is what counts, so a
//! shard is not blamed for runs that go on to wait somewhere else.

use super::{silence::Silence, window::Window};
use crate::{MILLISECOND, Micros, SECOND};

const LEAST_ROUND: Micros = 50 * MILLISECOND;
const LEAST_SAMPLES: u32 = 4;
/// How far the quickest runs must have fallen behind, in at least so many rounds, to show a queue.
const QUEUE: Micros = 180 * MILLISECOND;
/// Where cores are short, the bound is the right size unless steps are heavy, and a window would only shrink the batches.
const QUEUE_ON_A_BUSY_NODE: Micros = 600 * MILLISECOND;
const RISES: u64 = 3;
/// A lane with fewer than one in so many of its home's runs gets no window. It keeps nobody out, and its few runs come so
/// unevenly that a window would refuse some while its shard had room.
const THIN: usize = 4;
/// How long an overload must have been over. It outlasts the pause before a client's retry.
const RECOVERS_IN: Micros = 2 * SECOND;
/// So many requests in a row may find nobody waiting even in an overload.
const DRY_BY_CHANCE: usize = 16;

/// The least is that of a run which went all the way, if any did.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sample {
    pub has_turned_back: bool,
    pub took: Micros,
}

#[derive(Default)]
pub struct Lane {
    pub under_way: usize,
    /// The part of the home's bound that its runs' trips have earned.
    pub travelling: f32,
    pub silence: Silence,
    /// It has lately had its whole share of the bound, and is slower than the other shards of its service.
    pub is_crowded: bool,
    /// Of the last round.
    pub least: Micros,
    /// That, less what all lanes have in common, and how far it has been rising.
    own_least: i64,
    rise: Micros,
    /// Runs done in a microsecond, lately.
    pub rate: f32,
    tally: Tally,
    window: Option<Window>,
    last_full: Micros,
    pub last_refusal: Option<Micros>,
    /// Runs that have started since anybody had to wait for it.
    pub dry_spell: usize,
    /// Those that have lately started in long dry spells, although its line was being kept short.
    unhindered: f32,
}

/// What a lane is measured against.
#[derive(Clone, Copy)]
pub struct Home {
    /// Of its service.
    pub shards: usize,
    pub under_way: usize,
    pub is_busy: bool,
    /// The least that its runs take. A queue that they all meet is for its own lane to deal with, which is told zero.
    pub least: Micros,
}

/// How long it lasted, and what its runs took.
pub struct Round {
    pub span: f32,
    pub count: f32,
    /// The lane's window kept someone waiting.
    pub was_full: bool,
    pub least: f32,
    /// The least of all the home's runs, if this lane is another shard's.
    pub common: f32,
    pub mean: f32,
}

/// The round so far.
#[derive(Default)]
struct Tally {
    began: Micros,
    count: u32,
    sum: Micros,
    least: Option<Sample>,
}

impl Lane {
    /// Its runs beyond those that the distance explains.
    pub fn queued(&self) -> usize {
        self.under_way.saturating_sub(self.travelling as usize)
    }

    pub fn is_full(&mut self, now: Micros) -> bool {
        let is_full = self.window.as_ref().is_some_and(|window| window.is_filled_by(self.under_way));
        self.last_full = if is_full { now } else { self.last_full };
        is_full
    }

    /// In an outage every run is stranded, and so leaves the window. But the crowd that it kept back has not gone.
    pub fn note_stranded(&mut self, runs: usize, now: Micros) {
        if self.window.as_ref().is_some_and(|window| window.is_filled_by(runs)) {
            self.last_full = now;
        }
    }

    /// A window opens behind a backlog. If that is long, its runs are stranded, and few others get done until it is gone.
    pub fn count_stranded_end(&mut self) {
        self.window.iter_mut().for_each(Window::count_stranded_end);
    }

    pub fn has_window(&self) -> bool {
        self.window.is_some()
    }

    /// Says whether the lane is without a window.
    pub fn open_if_unused(&mut self, now: Micros) -> bool {
        self.window
            .take_if(|window| window.is_harmful() || window.is_stale(now) || now - self.last_full >= RECOVERS_IN);
        self.window.is_none()
    }

    /// `None` unless it has refused someone lately.
    pub fn since_refusal(&self, now: Micros) -> Option<Micros> {
        self.last_refusal.map(|last| now - last).filter(|&since| since < RECOVERS_IN)
    }

    /// How many may wait for a place. A line is only useful to fill the gaps between requests, and in an overload there
    /// are hardly any. But a line that runs dry was too short, and those whom it lost could have been served. Without
    /// growing by that, it would overflow at every stall, and each refusal would keep it short for the next.
    pub fn longest_line(&self, now: Micros) -> usize {
        self.line_in_an_overload(now).saturating_add(self.unhindered as usize)
    }

    pub fn enter(&mut self, has_waiters: bool) {
        self.under_way += 1;
        self.dry_spell = if has_waiters { 0 } else { self.dry_spell + 1 };
        self.unhindered += f32::from(self.dry_spell > DRY_BY_CHANCE);
    }

    pub fn tick(&mut self, span: Micros, now: Micros) {
        let is_short = self.line_in_an_overload(now) < usize::MAX;
        self.unhindered *= if is_short { RECOVERS_IN as f32 / (RECOVERS_IN + span) as f32 } else { 0.0 };
    }

    fn line_in_an_overload(&self, now: Micros) -> usize {
        let calm = self.since_refusal(now);
        let most = calm.map_or(usize::MAX, |calm| self.under_way / 4 + (self.rate * calm as f32 / 2.0) as usize);
        // A home whose share of a lasting overload is just what its clients ask for would keep them all waiting, and
        // refuse none. So its line is one run's time at most.
        if self.window.as_ref().is_some_and(|window| window.has_lasted(now)) { most.min(self.under_way) } else { most }
    }

    /// Counts a run that has left. Says whether that ended a round in which the lane had a window.
    pub fn add(&mut self, sample: Sample, home: Home, now: Micros) -> bool {
        let common = home.least;
        let Some(round) = self.close_round(sample, common, now) else { return false };
        if self.least == 0 {
            self.own_least = round.least as i64 - common as i64;
        }
        let queue = if home.is_busy { QUEUE_ON_A_BUSY_NODE } else { QUEUE }.max(self.least.saturating_sub(self.rise));
        self.least = round.least as Micros;
        let own_least = self.least as i64 - common as i64;
        let change = own_least - std::mem::replace(&mut self.own_least, own_least);
        self.rise = self.rise.saturating_add_signed(change.min((queue / RISES) as i64));

        if let Some(window) = &mut self.window {
            window.adjust(&round, self.under_way, home.shards, now);
            self.rise = 0;
        } else if self.rise > queue && self.under_way * THIN >= home.under_way {
            let base = self.least.saturating_sub(self.rise) as f32;
            (self.window, self.last_full) = (Window::new(base, self.rate, &round, now), now);
        }
        self.window.is_some()
    }

    fn close_round(&mut self, sample: Sample, common: Micros, now: Micros) -> Option<Round> {
        let tally = &mut self.tally;
        let least = tally.least.map_or(sample, |least| least.min(sample));
        (tally.count, tally.sum, tally.least) = (tally.count + 1, tally.sum + sample.took, Some(least));
        if tally.count < LEAST_SAMPLES || now - tally.began < LEAST_ROUND {
            return None;
        }
        let Tally { began, count, sum, .. } = std::mem::replace(tally, Tally { began: now, ..Tally::default() });
        let (span, least) = ((now - began) as f32, least.took.max(1) as f32);
        let (count, was_full) = (count as f32, self.last_full >= began);
        self.rate += (count / span - self.rate) / 4.0;
        Some(Round { span, count, was_full, least, common: common as f32, mean: least.max(sum as f32 / count) })
    }
}
