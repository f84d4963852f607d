//! What permits add to a run. It does not count against the run's size limits, since a deploy may add a limit to code that
//! only just fits them.
//!
//! A retry without end gives its permit up while others wait, and each such try is journaled. Those tries count here too.

/// Five for each chain that a run may have, and for each try that is excused. Further ones count, which bounds a journal.
const MOST_LINES: usize = 60_000;

/// A run that has made so many keeps its permit, and so makes its tries in place.
const MOST_TRIES: usize = 2_000;

/// Of the inputs and refusals of the tries that no other run has waited for. Bytes are not excused.
const MOST_SPARE_BYTES: usize = 1 << 20;

/// A try's refusal, and its pause: a random number, and a timer, which is two lines.
const LINES_OF_TRY: usize = 4;

/// Beside its steps: its two turns, its pause, and a worker's decisions on its lines.
const WAITS_OF_TRY: usize = 8;

#[derive(Clone, Copy, Default)]
pub(super) struct Counts {
    pub lines: usize,
    pub requests: usize,
    pub waits: usize,
}

#[derive(Default)]
pub(super) struct Overhead {
    counts: Counts,
    lines_of_permits: usize,
    tries: usize,
    bytes_of_tries: usize,
    /// Set once the journal has the patch that says so. Runtime version 22 counts everything.
    pub is_excused: bool,
}

impl Overhead {
    /// What is to be taken off the run's counts.
    pub fn excused(&self) -> Counts {
        if self.is_excused { self.counts } else { Counts::default() }
    }

    /// For a line that a limit's queue or dispatcher has caused.
    pub fn add_line(&mut self) {
        self.counts.lines += usize::from(self.lines_of_permits < MOST_LINES);
        self.lines_of_permits += 1;
    }

    /// For a chain that has its permits, and waits for its turn again.
    pub fn add_turn(&mut self, steps: usize) {
        self.counts.requests += 1;
        self.counts.waits += 1 + steps;
    }

    /// For a refused try of a retry without end, which held a permit.
    pub fn add_try(&mut self, steps: usize, undos: usize, bytes: usize) {
        if self.has_room_for_try() {
            self.tries += 1;
            self.bytes_of_tries += bytes;
            self.counts.lines += LINES_OF_TRY;
            self.counts.requests += 1 + undos;
            self.counts.waits += WAITS_OF_TRY + steps;
        }
    }

    /// Whether one more try takes next to none of the run's own room. Half of the tries are kept for when other runs wait.
    pub fn has_tries_to_spare(&self) -> bool {
        self.is_excused && self.tries < MOST_TRIES / 2 && self.bytes_of_tries < MOST_SPARE_BYTES
    }

    pub fn has_room_for_try(&self) -> bool {
        self.tries < MOST_TRIES && self.lines_of_permits < MOST_LINES
    }
}
