//! How long a visitor keeps its place while others wait for one.
//!
//! A slow crowd looks like a flood until it proves itself. So a room is patient, unless its patience has lately been
//! wasted on many who stayed long and proved nothing. That counts whether they were turned out or left just in time.

use std::time::Duration;

use tokio::time::Instant;

pub const LONG: Duration = Duration::from_secs(10);
pub const SHORT: Duration = Duration::from_secs(2);
/// It takes this long to forget a whole room of wasted places. No more than that are remembered.
pub const MEMORY: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Patience {
    forgotten_at: Option<Instant>,
}

impl Patience {
    /// It is short while more than an eighth of the places are remembered as wasted.
    pub fn is_short(&self) -> bool {
        self.remembered() > MEMORY / 8
    }

    pub fn grace(&self) -> Duration {
        if self.is_short() { SHORT } else { LONG }
    }

    pub fn note_unproved(&mut self, stay: Duration, places: usize) {
        if stay >= SHORT {
            self.forgotten_at = Some(Instant::now() + MEMORY.min(self.remembered() + MEMORY.div_f64(places as f64)));
        }
    }

    fn remembered(&self) -> Duration {
        self.forgotten_at.map_or(Duration::ZERO, |time| time.saturating_duration_since(Instant::now()))
    }
}
