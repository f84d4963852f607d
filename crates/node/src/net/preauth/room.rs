//! The places, bytes and CPU time that some strangers share, and who is turned out when they run short.

use std::{
    collections::BTreeMap,
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, timeout_at},
};

use super::{Budget, patience::Patience};

/// For all of a room together. It is small because a byte of HTTP/2 can become two hundred in memory.
pub const ROOM_BYTES: usize = 256 << 10;
/// Likewise, for the heads of HTTP/1.1, whose buffers are at most twice as large.
pub const HEAD_BYTES: usize = 16 << 20;

/// What a visitor has sent. Each kind has a bound of its own.
#[derive(Clone, Copy)]
pub enum Holding {
    Frames,
    Head,
}

pub struct Room {
    pub budget: Budget,
    places: usize,
    visitors: Mutex<Visitors>,
    vacated: Notify,
}

#[derive(Default)]
struct Visitors {
    by_arrival: BTreeMap<u64, Visitor>,
    places_by_source: BTreeMap<Option<IpAddr>, usize>,
    arrivals: u64,
    /// By [`Holding`].
    bytes: [usize; 2],
    patience: Patience,
}

struct Visitor {
    arrived: Instant,
    source: Option<IpAddr>,
    bytes: [usize; 2],
    /// Dropping it ends the visit.
    _present: watch::Sender<()>,
}

/// One connection's place in a room.
pub struct Visit {
    room: Arc<Room>,
    number: u64,
    present: watch::Receiver<()>,
    is_proved: AtomicBool,
}

impl Room {
    pub fn new(places: usize) -> Arc<Room> {
        Arc::new(Room { budget: Budget::new(), places, visitors: Mutex::default(), vacated: Notify::new() })
    }

    /// Waits until there is a free place, or someone has had one for longer than the room's patience.
    pub async fn wait_for_place(&self) {
        while let Some(until) = self.full_until() {
            if timeout_at(until, self.vacated.notified()).await.is_err() {
                return;
            }
        }
    }

    /// If the room is full, whoever came first is turned out. So holding places keeps nobody out.
    pub fn enter(self: &Arc<Self>) -> Visit {
        self.enter_from(None)
    }

    pub fn enter_from(self: &Arc<Self>, source: Option<IpAddr>) -> Visit {
        let (mut visitors, (sender, present)) = (self.visitors.lock(), watch::channel(()));
        if let Some(&first) = visitors.by_arrival.keys().next().filter(|_| visitors.by_arrival.len() >= self.places) {
            self.turn_out(&mut visitors, first);
        }
        visitors.arrivals += 1;
        *visitors.places_by_source.entry(source).or_default() += 1;
        let number = visitors.arrivals;
        visitors
            .by_arrival
            .insert(number, Visitor { arrived: Instant::now(), source, bytes: [0; 2], _present: sender });
        Visit { room: self.clone(), number, present, is_proved: false.into() }
    }

    pub fn is_flooded(&self) -> bool {
        self.visitors.lock().patience.is_short()
    }

    /// If some address holds more than twice the places that this one would, its oldest visitor is turned out.
    pub fn make_place_for(&self, source: IpAddr) -> bool {
        let visitors = &mut *self.visitors.lock();
        let own = visitors.places_by_source.get(&Some(source)).unwrap_or(&0) + 1;
        let most = visitors
            .places_by_source
            .iter()
            .max_by_key(|(_, places)| **places)
            .filter(|(_, places)| **places > 2 * own);
        let oldest = most.and_then(|(most, _)| visitors.by_arrival.iter().find(|(_, it)| it.source == *most));
        let Some((&number, _)) = oldest else { return false };
        self.turn_out(visitors, number);
        true
    }

    fn full_until(&self) -> Option<Instant> {
        let Visitors { by_arrival, patience, .. } = &*self.visitors.lock();
        by_arrival
            .values()
            .next()
            .filter(|_| by_arrival.len() >= self.places)
            .map(|first| first.arrived + patience.grace())
    }

    fn turn_out(&self, visitors: &mut Visitors, number: u64) {
        if let Some(visitor) = visitors.remove(number) {
            visitors.patience.note_unproved(visitor.arrived.elapsed(), self.places);
        }
    }
}

impl Visitors {
    fn remove(&mut self, number: u64) -> Option<Visitor> {
        let visitor = self.by_arrival.remove(&number)?;
        self.bytes = [0, 1].map(|kind| self.bytes[kind] - visitor.bytes[kind]);
        let others = self.places_by_source.remove(&visitor.source).filter(|&places| places > 1);
        self.places_by_source.extend(others.map(|places| (visitor.source, places - 1)));
        Some(visitor)
    }
}

impl Visit {
    /// Runs `work` on the room's budget. It stops short if the visitor is turned out, or proves itself.
    pub async fn run<F: Future>(&self, work: F) -> Option<F::Output> {
        let (mut present, mut spent) = (self.present.clone(), Duration::ZERO);
        let output = tokio::select! {
            biased;
            _ = present.changed() => None,
            output = self.room.budget.run(work, &mut spent) => Some(output),
        };
        if self.is_proved() {
            // Honest callers use up nothing, however many come. The second half is for having been accepted.
            self.room.budget.refund(2 * spent);
        }
        output
    }

    /// Says how many bytes the visitor now holds at least. While the room holds too many, whoever has most is turned out.
    pub fn hold(&self, holding: Holding, bytes: usize) {
        let kind = holding as usize;
        let visitors = &mut *self.room.visitors.lock();
        let Some(visitor) = visitors.by_arrival.get_mut(&self.number) else { return };
        let more = bytes.saturating_sub(visitor.bytes[kind]);
        visitor.bytes[kind] += more;
        visitors.bytes[kind] += more;
        while visitors.bytes[kind] > [ROOM_BYTES, HEAD_BYTES][kind] {
            let most = visitors.by_arrival.iter().max_by_key(|(_, visitor)| visitor.bytes[kind]);
            let most = *most.expect("someone holds the bytes").0;
            self.room.turn_out(visitors, most);
            self.room.vacated.notify_one();
        }
    }

    pub fn prove(&self) {
        self.is_proved.store(true, Relaxed);
        self.room.visitors.lock().remove(self.number);
        self.room.vacated.notify_one();
    }

    pub fn is_proved(&self) -> bool {
        self.is_proved.load(Relaxed)
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        self.room.turn_out(&mut self.room.visitors.lock(), self.number);
        self.room.vacated.notify_one();
    }
}
