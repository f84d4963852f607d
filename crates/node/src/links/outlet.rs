//! A link's socket with the bytes that it has not taken yet, and a thread that writes to many of them.

use std::{
    io::{self, ErrorKind, Write},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc::{self, Sender},
    },
    thread,
};

use bytes::{Buf, BytesMut};
use mio::net::TcpStream;
use parking_lot::Mutex;

use super::link::KEPT_BUFFER_BYTES;

pub struct Outlet {
    pub stream: TcpStream,
    /// Two buffers, so that adding to one never waits for a write from the other.
    queued: Mutex<BytesMut>,
    sending: Mutex<BytesMut>,
    unsent_bytes: AtomicUsize,
}

impl Outlet {
    pub fn new(stream: TcpStream) -> Outlet {
        Outlet { stream, queued: Mutex::default(), sending: Mutex::default(), unsent_bytes: 0.into() }
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes.load(Relaxed)
    }

    pub fn queue(&self, add: impl FnOnce(&mut BytesMut)) {
        let mut queued = self.queued.lock();
        let before = queued.len();
        add(&mut queued);
        self.unsent_bytes.fetch_add(queued.len() - before, Relaxed);
    }

    /// Writes until all is written or the socket is full, since only a full socket reports when it has room again.
    pub fn write(&self) -> io::Result<()> {
        let mut sending = self.sending.lock();
        loop {
            if sending.is_empty() {
                std::mem::swap(&mut *sending, &mut *self.queued.lock());
                if sending.is_empty() {
                    return Ok(());
                }
            }
            let written = match (&self.stream).write(&sending) {
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected) => return Ok(()),
                written => written?,
            };
            self.unsent_bytes.fetch_sub(written, Relaxed);
            match written == sending.len() {
                true if sending.capacity() > KEPT_BUFFER_BYTES => *sending = BytesMut::new(),
                true => sending.clear(),
                false => sending.advance(written),
            }
        }
    }
}

/// A write takes as long as a step does, and a busy turn ends in one for each peer. The thread ends when this is dropped.
pub struct Writer(Sender<Arc<Outlet>>);

impl Writer {
    pub fn start() -> io::Result<Writer> {
        let (queue, outlets) = mpsc::channel::<Arc<Outlet>>();
        // The link's owner hears of a failure from its next read.
        thread::Builder::new().name("links".into()).spawn(move || outlets.into_iter().for_each(|it| _ = it.write()))?;
        Ok(Writer(queue))
    }

    pub fn write(&self, outlet: Arc<Outlet>) {
        self.0.send(outlet).expect("the thread outlives its queue");
    }
}
