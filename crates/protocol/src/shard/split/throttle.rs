//! Holding back the moving slots' writers while they outrun the copy, which would otherwise never end.

/// For each byte that the shard writes, the copy reads so many more. So each round is that much shorter than the last.
const PACE: usize = 3;

pub struct Throttle {
    /// What the moving slots had written when this last looked, and when the round began.
    written: usize,
    written_before_round: usize,
    /// The bytes that the copy must send in order to have kept its pace.
    debt: usize,
}

impl Throttle {
    pub fn new(written: usize) -> Throttle {
        Throttle { written, written_before_round: written, debt: 0 }
    }

    pub fn debt(&self) -> usize {
        self.debt
    }

    pub fn note_written(&mut self, in_all: usize) {
        self.debt += PACE * (in_all - self.written);
        self.written = in_all;
    }

    pub fn note_sent(&mut self, bytes: usize) {
        self.debt = self.debt.saturating_sub(bytes);
    }

    /// At most this much is left to copy when the round ends.
    pub fn written_in_round(&self) -> usize {
        self.written - self.written_before_round
    }

    /// What was written before the last round has been sent, even if it came to less, as a row that is rewritten does.
    /// But the pass must keep its pace until it is over.
    pub fn begin_round(&mut self, is_pass_over: bool) {
        if is_pass_over {
            self.debt = self.debt.min(PACE * self.written_in_round());
        }
        self.written_before_round = self.written;
    }

    pub fn is_behind_by(&self, written_bytes: usize) -> bool {
        self.debt > PACE * written_bytes
    }
}
