//! The places, bytes and CPU time that some strangers share, and who is turned out when they run short.

use std::{
    collections::BTreeMap,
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

use super::Budget;

/// For all of a room together. It is small because a byte of HTTP/2 can become two hundred in memory.
pub const ROOM_BYTES: usize = 256 << 10;

pub struct Room {
    pub budget: Budget,
    places: usize,
    visitors: Mutex<Visitors>,
    vacated: Notify,
}

#[derive(Default)]
struct Visitors {
    by_arrival: BTreeMap<u64, Visitor>,
    arrivals: u64,
    bytes: usize,
}

struct Visitor {
    arrived: Instant,
    bytes: usize,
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

    /// Waits until there is a free place, or someone has had one for longer than `grace`.
    pub async fn wait_for_place(&self, grace: Duration) {
        while let Some(arrived) = self.first_arrival_if_full() {
            if timeout_at(arrived + grace, self.vacated.notified()).await.is_err() {
                return;
            }
        }
    }

    /// If the room is full, whoever came first is turned out. So holding places keeps nobody out.
    pub fn enter(self: &Arc<Self>) -> Visit {
        let (mut visitors, (sender, present)) = (self.visitors.lock(), watch::channel(()));
        if let Some(&first) = visitors.by_arrival.keys().next().filter(|_| visitors.by_arrival.len() >= self.places) {
            visitors.remove(first);
        }
        visitors.arrivals += 1;
        let number = visitors.arrivals;
        visitors.by_arrival.insert(number, Visitor { arrived: Instant::now(), bytes: 0, _present: sender });
        Visit { room: self.clone(), number, present, is_proved: false.into() }
    }

    fn first_arrival_if_full(&self) -> Option<Instant> {
        let visitors = &self.visitors.lock().by_arrival;
        visitors.values().next().filter(|_| visitors.len() >= self.places).map(|first| first.arrived)
    }
}

impl Visitors {
    fn remove(&mut self, number: u64) {
        self.bytes -= self.by_arrival.remove(&number).map_or(0, |visitor| visitor.bytes);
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

    /// Says how many bytes the visitor now holds. While the room holds too many, whoever has most is turned out.
    pub fn hold(&self, bytes: usize) {
        let visitors = &mut *self.room.visitors.lock();
        let Some(visitor) = visitors.by_arrival.get_mut(&self.number) else { return };
        visitors.bytes = visitors.bytes - std::mem::replace(&mut visitor.bytes, bytes) + bytes;
        while visitors.bytes > ROOM_BYTES {
            let most = visitors.by_arrival.iter().max_by_key(|(_, visitor)| visitor.bytes);
            visitors.remove(*most.expect("someone holds the bytes").0);
            self.room.vacated.notify_one();
        }
    }

    pub fn prove(&self) {
        self.is_proved.store(true, Relaxed);
        self.leave();
    }

    pub fn is_proved(&self) -> bool {
        self.is_proved.load(Relaxed)
    }

    fn leave(&self) {
        self.room.visitors.lock().remove(self.number);
        self.room.vacated.notify_one();
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        self.leave();
    }
}
