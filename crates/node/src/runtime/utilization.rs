//! Whether a thread has time to spare, going by what the kernel says of it.

use std::{fs::File, os::unix::fs::FileExt, time::Duration};

use tidewater_protocol::{MILLISECOND, Micros};

const LOOK_EVERY: Micros = 50 * MILLISECOND;
const MEMORY: f32 = (150 * MILLISECOND) as f32;
/// A thread at two thirds may have room for five times its load, since its batches grow.
const BUSY: f32 = 0.9;
/// Only waits for a core can take a thread past this.
const SHORT_OF_CORES: f32 = 1.0;

pub struct Utilization {
    /// Only Linux has it. Elsewhere no thread is ever found busy.
    schedstat: Option<Schedstat>,
    last_look: Micros,
    used: Micros,
    share: f32,
    /// From when its share passes [`SHORT_OF_CORES`] until it is no longer busy.
    pub is_short_of_cores: bool,
}

impl Utilization {
    pub fn of_this_thread(now: Micros) -> Utilization {
        let schedstat = Schedstat::of_this_thread();
        Utilization {
            used: schedstat.as_ref().and_then(time_used).unwrap_or(0),
            schedstat,
            last_look: now,
            share: 0.0,
            is_short_of_cores: false,
        }
    }

    /// Says so at most once for each look. Time that it has `spun` in all, in search of work, was spare.
    pub fn is_found_busy(&mut self, now: Micros, spun: Micros) -> bool {
        let used = self.schedstat.as_ref().filter(|_| now >= self.last_look + LOOK_EVERY).and_then(time_used);
        let Some(used) = used.map(|used| used.saturating_sub(spun)) else { return false };
        let time = (now - std::mem::replace(&mut self.last_look, now)) as f32;
        let share = used.saturating_sub(std::mem::replace(&mut self.used, used)) as f32 / time;
        self.share += (share - self.share) * time / (time + MEMORY);
        self.is_short_of_cores = self.share > if self.is_short_of_cores { BUSY } else { SHORT_OF_CORES };
        self.share > BUSY
    }
}

/// Time spent waiting for a core counts twice, since it shows that whatever more the thread took, another would lack.
fn time_used(schedstat: &Schedstat) -> Option<Micros> {
    schedstat.read().map(|[ran, waited]| (ran + 2 * waited).as_micros() as Micros)
}

/// The scheduler's account of one thread, which any thread may read.
pub struct Schedstat(File);

impl Schedstat {
    pub fn of_this_thread() -> Option<Schedstat> {
        File::open("/proc/thread-self/schedstat").ok().map(Schedstat)
    }

    #[cfg(target_os = "linux")]
    pub fn of_thread(id: i32) -> Option<Schedstat> {
        File::open(format!("/proc/self/task/{id}/schedstat")).ok().map(Schedstat)
    }

    /// How long the thread has run, and how long it has waited for a core. `None` once it has ended.
    pub fn read(&self) -> Option<[Duration; 2]> {
        let mut text = [0; 64];
        let length = self.0.read_at(&mut text, 0).ok()?;
        let mut nanos = str::from_utf8(&text[..length]).ok()?.split(' ').map(|number| number.parse().ok());
        Some([nanos.next()??, nanos.next()??].map(Duration::from_nanos))
    }
}
