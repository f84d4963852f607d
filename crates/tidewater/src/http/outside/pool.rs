//! The idle connections to one server.

use std::{
    collections::VecDeque,
    sync::{Arc, Once, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::connection::Connection;

/// A request that crosses with the server closing an idle connection is left in doubt. Common servers wait two seconds
/// or more before they close one.
const IDLE_TIME: Duration = Duration::from_millis(1500);
const SPARES: usize = 256;

type Idle = Mutex<VecDeque<(Box<Connection>, Instant)>>;

pub struct Pool {
    /// The most recently used is at the back, and is taken first, so that spare ones grow old and are closed.
    idle: Arc<Idle>,
    closer: Once,
}

impl Default for Pool {
    fn default() -> Pool {
        Pool { idle: Arc::default(), closer: Once::new() }
    }
}

impl Pool {
    /// A connection that is open as far as anyone knows.
    pub fn take(&self) -> Option<Box<Connection>> {
        std::iter::from_fn(|| self.take_next()).find_map(|mut connection| connection.is_usable().then_some(connection))
    }

    /// Only for a connection whose last answer was read in full.
    pub fn put(&self, connection: Box<Connection>) {
        self.closer.call_once(|| drop(tokio::spawn(close_idle(Arc::downgrade(&self.idle)))));
        self.idle.lock().push_back((connection, Instant::now()));
    }

    fn take_next(&self) -> Option<Box<Connection>> {
        let (now, mut idle) = (Instant::now(), self.idle.lock());
        while idle.pop_front_if(|(_, since)| now - *since > IDLE_TIME).is_some() {}
        // Opening connections is dearest in a burst, when it is also needed most. So some spares are kept from ageing.
        let is_ageing = idle.len() <= SPARES && idle.front().is_some_and(|(_, since)| now - *since > IDLE_TIME / 2);
        if is_ageing { idle.pop_front() } else { idle.pop_back() }.map(|(connection, _)| connection)
    }
}

/// A node that makes no more calls must get its files back too.
async fn close_idle(idle: Weak<Idle>) {
    while idle.upgrade().map(|idle| idle.lock().retain(|(_, since)| since.elapsed() <= IDLE_TIME)).is_some() {
        tokio::time::sleep(IDLE_TIME / 2).await;
    }
}
