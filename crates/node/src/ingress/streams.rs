//! The streams of an HTTP/2 connection that wait for direct routes.
//!
//! It works like `FuturesUnordered`, but keeps a slot's waker for the next request, and never asks for a turn that has nothing to
//! do. On a lightly loaded node such a turn costs about as much as a request.

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures_util::task::AtomicWaker;
use h2::server::SendResponse;
use parking_lot::Mutex;
use slab::Slab;

use super::{
    answer::Piece,
    direct::{Counted, Direct, WholeAnswer},
    http2,
};

pub struct DirectStreams {
    pub direct: Direct,
    open: Slab<Stream>,
    /// One for each key that `open` has had.
    slots: Vec<(Arc<Slot>, Waker)>,
    shared: Arc<Shared>,
    /// Empty between turns, and kept for its capacity.
    due: Vec<usize>,
}

struct Stream {
    answer: WholeAnswer,
    responder: SendResponse<Piece>,
    request: Counted,
}

/// It is also the waker that `h2` is given.
#[derive(Default)]
struct Shared {
    task: AtomicWaker,
    woken: Mutex<Vec<usize>>,
    /// Answers are being queued. `h2` is polled next in any case, so its wake-ups are ignored.
    is_sending: AtomicBool,
}

/// The waker of one stream.
struct Slot {
    key: usize,
    shared: Arc<Shared>,
    /// False while the key is in `woken`, or has no stream.
    is_waiting: AtomicBool,
}

impl DirectStreams {
    pub fn new(direct: Direct) -> DirectStreams {
        DirectStreams { direct, open: Slab::new(), slots: vec![], shared: Arc::default(), due: vec![] }
    }

    /// Poll `h2` with this, after each call of [`begin_turn`](Self::begin_turn) and of [`add`](Self::add).
    pub fn waker(&self) -> Waker {
        self.shared.clone().into()
    }

    /// Queues the answers that have come, and drops the streams that have been reset.
    pub fn begin_turn(&mut self, context: &Context) {
        self.shared.task.register(context.waker());
        let mut due = mem::take(&mut self.due);
        mem::swap(&mut due, &mut *self.shared.woken.lock());
        due.drain(..).for_each(|key| self.poll(key));
        self.due = due;
    }

    pub fn add(&mut self, (answer, request): (WholeAnswer, Counted), responder: SendResponse<Piece>) {
        let key = self.open.insert(Stream { answer, responder, request });
        if key == self.slots.len() {
            let slot = Arc::new(Slot { key, shared: self.shared.clone(), is_waiting: false.into() });
            self.slots.push((slot.clone(), slot.into()));
        }
        self.poll(key);
    }

    pub fn end_turn(&mut self) {
        self.direct.report(!self.open.is_empty());
    }

    fn poll(&mut self, key: usize) {
        let (Some(stream), (slot, waker)) = (self.open.get_mut(key), &self.slots[key]) else { return };
        let context = &mut Context::from_waker(waker);
        slot.is_waiting.store(true, SeqCst);
        let answer = match stream.answer.as_mut().poll(context) {
            Poll::Ready(answer) => Some(answer),
            Poll::Pending if stream.responder.poll_reset(context).is_ready() => None,
            Poll::Pending => return,
        };
        slot.is_waiting.store(false, SeqCst);
        let Stream { responder, request, .. } = self.open.remove(key);
        if let Some(answer) = answer {
            self.shared.is_sending.store(true, SeqCst);
            http2::send_whole(self.direct.charge(answer, request), responder);
            self.shared.is_sending.store(false, SeqCst);
        }
    }
}

impl Wake for Shared {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_sending.load(SeqCst) {
            self.task.wake();
        }
    }
}

impl Wake for Slot {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.is_waiting.swap(false, SeqCst) {
            self.shared.woken.lock().push(self.key);
            self.shared.task.wake();
        }
    }
}
