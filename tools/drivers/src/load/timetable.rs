//! When each checkout is due, and what became of it. Arrivals are a Poisson process, fixed before the run starts, so a
//! slow cluster cannot slow its own load. In a closed loop, each checkout is due when it is sent.

use std::{
    ops::{Range, RangeInclusive},
    str::FromStr,
    sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use rand::RngExt;
use rand_distr::Exp1;

use crate::options;

/// Another rate, for a part of a run.
#[derive(Clone, Debug)]
pub struct Surge {
    pub rate: f64,
    pub span: Range<Duration>,
}

impl FromStr for Surge {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Surge, Self::Err> {
        let parts = text.split_once('@').and_then(|(rate, span)| Some((rate, span.split_once("..")?)));
        let (rate, (from, until)) = parts.ok_or("write RATE@FROM..UNTIL, such as 90000@10..10.5")?;
        Ok(Surge { rate: options::rate(rate)?, span: options::seconds(from)?..options::seconds(until)? })
    }
}

/// The largest [`burst_factor`].
pub const HIGHEST_BURST: f64 = 4.0;

/// What `--bursts` multiplies the rate by, at this time after the warm-up.
pub fn burst_factor(time: Duration) -> f64 {
    match time.as_millis() % 10_000 {
        2_000..3_000 => 2.0,
        7_000..7_250 => HIGHEST_BURST,
        _ => 1.0,
    }
}

pub struct Timetable {
    slots: Vec<Slot>,
    /// How many of the slots have a due time.
    scheduled: AtomicUsize,
    finished: AtomicU64,
}

struct Slot {
    due_micros: AtomicU64,
    /// Microseconds after it was due, or one of the marks below.
    replied: AtomicU32,
    charged: AtomicU32,
    /// When the first attempt left that was not refused.
    admitted: AtomicU32,
    /// The last that it was sent to.
    ingress: AtomicU32,
}

const NEVER: u32 = u32::MAX;
const REFUSED: u32 = u32::MAX - 1;

/// What the client got, at its last attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reception {
    Answered(Duration),
    /// A 503.
    Refused,
    /// A timeout, a broken connection, or an answer that made no sense.
    Unanswered,
}

impl Timetable {
    pub fn draw(rate_at: impl Fn(Duration) -> f64, length: Duration) -> Timetable {
        let times = rand::rng().sample_iter::<f64, _>(Exp1).scan(0.0, |time, gap| {
            *time += gap / rate_at(Duration::from_secs_f64(*time));
            (*time < length.as_secs_f64()).then(|| Duration::from_secs_f64(*time))
        });
        Timetable::of(times)
    }

    pub fn of(times: impl Iterator<Item = Duration>) -> Timetable {
        let slot = |due: Duration| Slot {
            due_micros: (due.as_micros() as u64).into(),
            replied: NEVER.into(),
            charged: NEVER.into(),
            admitted: NEVER.into(),
            ingress: 0.into(),
        };
        let slots: Vec<_> = times.map(slot).collect();
        Timetable { scheduled: slots.len().into(), slots, finished: AtomicU64::new(0) }
    }

    /// An empty timetable, which a closed loop fills with [`schedule`](Self::schedule).
    pub fn with_capacity(checkouts: usize) -> Timetable {
        let unscheduled = Duration::from_secs(u32::MAX.into());
        Timetable { scheduled: 0.into(), ..Timetable::of(std::iter::repeat_n(unscheduled, checkouts)) }
    }

    /// Adds a checkout that is due at this time, and gives its number. `None` if the timetable is full.
    pub fn schedule(&self, due: Duration) -> Option<usize> {
        let number = self.scheduled.fetch_add(1, Relaxed);
        self.slots.get(number)?.due_micros.store(due.as_micros() as u64, Relaxed);
        Some(number)
    }

    pub fn capacity(&self) -> usize {
        self.slots.len()
    }

    pub fn checkouts(&self) -> usize {
        self.scheduled.load(Relaxed).min(self.slots.len())
    }

    pub fn finished(&self) -> u64 {
        self.finished.load(Relaxed)
    }

    /// Like every time here, counted from the start of the run.
    pub fn due(&self, number: usize) -> Duration {
        Duration::from_micros(self.slots[number].due_micros.load(Relaxed))
    }

    pub fn first_due_from(&self, time: Duration) -> usize {
        self.slots.partition_point(|slot| u128::from(slot.due_micros.load(Relaxed)) < time.as_micros())
    }

    pub fn set_ingress(&self, number: usize, ingress: usize) {
        self.slots[number].ingress.store(ingress as u32, Relaxed);
    }

    pub fn ingress(&self, number: usize) -> usize {
        self.slots[number].ingress.load(Relaxed) as usize
    }

    pub fn set_reception(&self, number: usize, reception: Reception) {
        let replied = match reception {
            Reception::Answered(latency) => micros(latency),
            Reception::Refused => REFUSED,
            Reception::Unanswered => NEVER,
        };
        self.slots[number].replied.store(replied, Relaxed);
        self.finished.fetch_add(1, Relaxed);
    }

    pub fn reception(&self, number: usize) -> Reception {
        match self.slots[number].replied.load(Relaxed) {
            NEVER => Reception::Unanswered,
            REFUSED => Reception::Refused,
            latency => Reception::Answered(Duration::from_micros(latency.into())),
        }
    }

    /// From when it was due until its answer came, which may be never.
    pub fn lifetime_micros(&self, number: usize) -> RangeInclusive<u64> {
        let due = self.slots[number].due_micros.load(Relaxed);
        match self.reception(number) {
            Reception::Answered(latency) => due..=due + latency.as_micros() as u64,
            Reception::Refused | Reception::Unanswered => due..=u64::MAX,
        }
    }

    /// An attempt that left so long after the checkout was due was not refused.
    pub fn set_admitted(&self, number: usize, after: Duration) {
        self.slots[number].admitted.fetch_min(micros(after), Relaxed);
    }

    pub fn admitted_after(&self, number: usize) -> Option<Duration> {
        let after = self.slots[number].admitted.load(Relaxed);
        (after != NEVER).then(|| Duration::from_micros(after.into()))
    }

    /// When each answer came.
    pub fn answer_times(&self) -> impl Iterator<Item = Duration> {
        (0..self.checkouts()).filter_map(|number| match self.reception(number) {
            Reception::Answered(latency) => Some(self.due(number) + latency),
            Reception::Refused | Reception::Unanswered => None,
        })
    }

    pub fn set_charged(&self, number: usize, time: Duration) {
        if let Some(slot) = self.slots.get(number) {
            slot.charged.fetch_min(micros(time.saturating_sub(self.due(number))), Relaxed);
        }
    }

    pub fn time_to_gateway(&self, number: usize) -> Option<Duration> {
        let latency = self.slots[number].charged.load(Relaxed);
        (latency != NEVER).then(|| Duration::from_micros(latency.into()))
    }
}

fn micros(latency: Duration) -> u32 {
    latency.as_micros().min((REFUSED - 1).into()) as u32
}
