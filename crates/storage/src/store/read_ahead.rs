//! Reading ahead on a thread of its own, so that no shard's thread waits for the disk.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, Receiver, TryRecvError},
    },
    task::Poll,
    thread,
};

use super::PRIORITY_STEPS;
use crate::{error::Fault, system::lower_thread_priority};

pub struct ReadAhead<T> {
    items: Receiver<Result<T, Fault>>,
    /// The next item, if it has been taken from the thread already.
    next: Option<Result<T, Fault>>,
    /// The thread is to say when it has another item.
    is_awaited: Arc<AtomicBool>,
}

impl<T: Send + 'static> ReadAhead<T> {
    /// `on_ready` is called once there is an item, after [`is_ready`](Self::is_ready) has found none.
    pub fn start<Items: Iterator<Item = Result<T, Fault>>>(
        most_ahead: usize,
        items: impl FnOnce() -> Items + Send + 'static,
        on_ready: impl Fn() + Send + 'static,
    ) -> io::Result<ReadAhead<T>> {
        let ((read, received), is_awaited) = (mpsc::sync_channel(most_ahead), Arc::new(AtomicBool::new(false)));
        let to_tell = is_awaited.clone();
        // The thread ends with its reader, or at a fault, since going on would leave rows out.
        thread::Builder::new().name("store-copy".into()).spawn(move || {
            lower_thread_priority(PRIORITY_STEPS);
            for item in items() {
                let is_last = item.is_err() | read.send(item).is_err();
                if to_tell.swap(false, Ordering::SeqCst) {
                    on_ready();
                }
                if is_last {
                    break;
                }
            }
        })?;
        Ok(ReadAhead { items: received, next: None, is_awaited })
    }

    /// Whether [`take`](Self::take) would not wait.
    pub fn is_ready(&mut self) -> bool {
        self.has_next() || {
            self.is_awaited.swap(true, Ordering::SeqCst);
            self.has_next()
        }
    }

    fn has_next(&mut self) -> bool {
        self.next.is_some() || self.items.try_recv().map(|item| self.next = Some(item)) != Err(TryRecvError::Empty)
    }

    pub fn poll(&mut self) -> Poll<Result<T, Fault>> {
        if self.is_ready() { Poll::Ready(self.take()) } else { Poll::Pending }
    }

    /// There must be another item.
    pub fn take(&mut self) -> Result<T, Fault> {
        let item = self.next.take().or_else(|| self.items.recv().ok());
        item.ok_or_else(|| Fault::Damage("a copy has lost its place".into()))?
    }
}
