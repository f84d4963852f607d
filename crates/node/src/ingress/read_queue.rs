//! Schedules the reads of an HTTP thread that is sent more than it can read.
//!
//! If such a thread read all connections alike, it would come to every request after its client had timed out. No client
//! would hear an answer or a `Retry-After`, all would send again, and the thread would never catch up. So it reads in
//! short rounds, and leaves the rest in the sockets. Half of a round goes to the connections that fell behind last, as in
//! adaptive LIFO, so those catch up and their clients are answered in time. The other half goes round-robin, so none starves.
//! A thread that has spent its [budget for refusals](crate::overload) reads in rounds too, and pauses between them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    task::{Context, Poll, Waker},
};

use parking_lot::Mutex;
use tokio::{runtime, task::yield_now, time::sleep_until};

use crate::overload;

/// Some hundreds of small requests, which are some milliseconds of work.
const ROUND_BYTES: usize = 64 << 10;
const HALF_A_ROUND: usize = ROUND_BYTES / 2;
/// What a turn counts for at least, since it takes system calls even to find nothing.
const LEAST_TURN_BYTES: usize = 512;
/// More new connections than this wait in the kernel, where the [accept queue](super::accept_queue) bounds their wait.
const MOST_ARRIVING: usize = 128;

pub struct ReadQueue {
    /// Of the thread.
    pub runtime: runtime::Handle,
    state: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    /// Bytes read since a round last found nobody waiting. From `ROUND_BYTES` on, a connection must be called to read.
    read: usize,
    /// Connections that have been handed over to the thread: those that have yet to run there, and all of late.
    arriving: usize,
    handed_over: usize,
    tickets: u64,
    by_ticket: BTreeMap<u64, Waiter>,
    /// Each waiter's `behind_since` and ticket.
    by_lag: BTreeSet<(u64, u64)>,
}

struct Waiter {
    behind_since: u64,
    expected_bytes: usize,
    waker: Waker,
}

/// One connection's standing in the queue.
pub struct Reader {
    queue: Arc<ReadQueue>,
    state: Mutex<Standing>,
}

#[derive(Default)]
struct Standing {
    /// Until it has been authenticated, a connection is on another thread, which has its own limits.
    has_joined: bool,
    ticket: Option<u64>,
    /// Its first ticket since its socket was last empty.
    behind_since: Option<u64>,
    /// It has been called, in this turn of its task.
    is_called: bool,
    read_since_call: usize,
}

impl ReadQueue {
    pub fn new(runtime: runtime::Handle) -> Arc<ReadQueue> {
        Arc::new(ReadQueue { runtime, state: Mutex::default() })
    }

    pub fn reader(self: &Arc<Self>) -> Reader {
        Reader { queue: self.clone(), state: Mutex::default() }
    }

    /// Moves a connection that has shown credentials to this thread, or one of its streams.
    pub fn take_over(self: Arc<Self>, work: impl Future<Output = ()> + Send + 'static) {
        let mut queue = self.state.lock();
        (queue.arriving, queue.handed_over) = (queue.arriving + 1, queue.handed_over + 1);
        drop(queue);
        self.runtime.clone().spawn(async move {
            self.state.lock().arriving -= 1;
            work.await;
        });
    }

    pub fn takes_connections(&self) -> bool {
        self.state.lock().arriving < MOST_ARRIVING
    }

    /// How many it has taken over since the last call.
    pub fn take_count(&self) -> usize {
        std::mem::take(&mut self.state.lock().handed_over)
    }

    async fn hold_rounds(self: Arc<Self>) {
        loop {
            // One pass of the run queue is for the connections that were called, and one for the requests that they read.
            yield_now().await;
            yield_now().await;
            if let Some(paid_at) = overload::pause_until() {
                sleep_until(paid_at.into()).await;
            }
            let mut queue = self.state.lock();
            if queue.by_ticket.is_empty() {
                queue.read = 0;
                return;
            }
            queue.call_half_a_round(|queue| queue.by_lag.last().map(|&(_, ticket)| ticket));
            queue.call_half_a_round(|queue| queue.by_ticket.keys().next().copied());
        }
    }
}

impl Queue {
    fn call_half_a_round(&mut self, next: fn(&Queue) -> Option<u64>) {
        let mut bytes = 0;
        while bytes < HALF_A_ROUND
            && let Some(waiter) = next(self).and_then(|ticket| self.remove(ticket))
        {
            bytes += waiter.expected_bytes;
            waiter.waker.wake();
        }
    }

    fn remove(&mut self, ticket: u64) -> Option<Waiter> {
        self.by_ticket.remove(&ticket).inspect(|waiter| _ = self.by_lag.remove(&(waiter.behind_since, ticket)))
    }
}

impl Reader {
    /// For each poll of the connection's task on the queue's thread.
    pub fn begin_turn(&self) {
        let mut own = self.state.lock();
        (own.has_joined, own.is_called) = (true, false);
    }

    pub fn has_joined(&self) -> bool {
        self.state.lock().has_joined
    }

    /// Ready if the connection may read now.
    pub fn poll_ready(&self, context: &Context) -> Poll<()> {
        let mut own = self.state.lock();
        if !own.has_joined || (own.is_called && own.read_since_call < HALF_A_ROUND) {
            return Poll::Ready(());
        }
        let mut queue = self.queue.state.lock();
        match own.ticket.map(|ticket| queue.by_ticket.contains_key(&ticket)) {
            Some(true) => Poll::Pending,
            Some(false) => {
                (own.ticket, own.is_called, own.read_since_call) = (None, true, 0);
                Poll::Ready(())
            }
            None if queue.read < ROUND_BYTES => Poll::Ready(()),
            None => {
                queue.tickets += 1;
                let ticket = *own.ticket.insert(queue.tickets);
                let behind_since = *own.behind_since.get_or_insert(ticket);
                let (expected_bytes, waker) = (own.read_since_call.max(LEAST_TURN_BYTES), context.waker().clone());
                queue.by_ticket.insert(ticket, Waiter { behind_since, expected_bytes, waker });
                queue.by_lag.insert((behind_since, ticket));
                Poll::Pending
            }
        }
    }

    /// Takes how many bytes a read gave, unless it found the socket empty.
    pub fn note_read(&self, read: Poll<usize>) {
        let mut own = self.state.lock();
        match read {
            Poll::Pending => own.behind_since = None,
            Poll::Ready(_) if !own.has_joined => {}
            Poll::Ready(bytes) => {
                own.read_since_call += if own.is_called { bytes } else { 0 };
                let mut queue = self.queue.state.lock();
                if queue.read < ROUND_BYTES {
                    queue.read += bytes;
                    if queue.read >= ROUND_BYTES {
                        self.queue.runtime.spawn(self.queue.clone().hold_rounds());
                    }
                }
            }
        }
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        // The waker is dropped outside the lock.
        drop(self.state.get_mut().ticket.and_then(|ticket| self.queue.state.lock().remove(ticket)));
    }
}

#[cfg(test)]
mod tests {
    use std::{
        future::poll_fn,
        sync::atomic::{AtomicUsize, Ordering::Relaxed},
        task::ready,
    };

    use futures_util::future::join_all;

    use super::*;

    const CONNECTIONS: usize = 40;
    const READ_BYTES: usize = 4 << 10;
    /// Time is counted in the bytes that the thread has read.
    const TIMEOUT: usize = 8 * ROUND_BYTES;
    const LENGTH: usize = 100 * TIMEOUT;

    /// The thread is sent three times what it can read, and begins five timeouts behind. Gives how many bytes of each
    /// connection it read, and how many of those before their timeout.
    async fn flood() -> Vec<(usize, usize)> {
        let (queue, clock) = (ReadQueue::new(runtime::Handle::current()), Arc::new(AtomicUsize::new(5 * TIMEOUT)));
        let connect = |_| {
            let (reader, clock, mut read, mut in_time) = (queue.reader(), clock.clone(), 0, 0);
            tokio::spawn(poll_fn(move |context| {
                reader.begin_turn();
                while clock.load(Relaxed) < LENGTH {
                    ready!(reader.poll_ready(context));
                    let Some(age) = clock.load(Relaxed).checked_sub(read * CONNECTIONS / 3) else {
                        reader.note_read(Poll::Pending);
                        context.waker().wake_by_ref();
                        return Poll::Pending;
                    };
                    reader.note_read(Poll::Ready(READ_BYTES));
                    clock.fetch_add(READ_BYTES, Relaxed);
                    read += READ_BYTES;
                    in_time += if age < TIMEOUT { READ_BYTES } else { 0 };
                }
                Poll::Ready((read, in_time))
            }))
        };
        join_all((0..CONNECTIONS).map(connect)).await.into_iter().map(Result::unwrap).collect()
    }

    #[tokio::test]
    async fn a_flooded_thread_spends_a_quarter_of_its_time_on_requests_whose_clients_still_wait() {
        let in_time: usize = flood().await.iter().map(|(_, in_time)| in_time).sum();
        assert!(in_time > LENGTH / 4, "{in_time} of {LENGTH}");
    }

    #[tokio::test]
    async fn a_flooded_thread_gives_every_connection_a_third_of_an_even_share() {
        let reads = flood().await;
        assert!(reads.iter().all(|&(read, _)| read > LENGTH / CONNECTIONS / 3), "{reads:?}");
    }

    #[tokio::test]
    async fn a_connection_that_closes_while_it_waits_leaves_the_queue() {
        let queue = ReadQueue::new(runtime::Handle::current());
        let reader = queue.reader();
        reader.begin_turn();
        reader.note_read(Poll::Ready(ROUND_BYTES));
        assert!(reader.poll_ready(&Context::from_waker(Waker::noop())).is_pending());
        drop(reader);
        let queue = queue.state.lock();
        assert!(queue.by_ticket.is_empty() && queue.by_lag.is_empty());
    }
}
