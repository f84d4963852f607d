//! The way to one of the node's threads, from all the others.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use tidewater_protocol::{Input, NodeId, Output, Request, ThreadId, Unavailable};
use tidewater_storage::Wake;

use crate::{Shape, async_side::Reply, census::Tally, driver::Fault, reply};

/// Clients' requests are refused at once while this many envelopes wait.
const ROOM_FOR_REQUESTS: usize = 16_384;
/// Past this, the thread is stuck. Messages for it are lost, as if its link were full, and are sent again.
const ROOM_FOR_MESSAGES: usize = 16 * ROOM_FOR_REQUESTS;

pub enum Envelope {
    Request(Request, Reply),
    Input(Input),
    ForMain(ForMain),
}

/// What only the main thread can see to.
pub enum ForMain {
    /// Of another thread, for the links or the disk.
    Output(Output),
    Failed(Fault),
    Census(reply::Sender<Tally>),
    Adopt(Box<Shape>, reply::Sender<()>),
    Restart(Vec<(NodeId, u64)>, reply::Sender<()>),
}

/// One for each shard thread, by its id.
#[derive(Clone)]
pub struct Mailboxes(Arc<[Mailbox]>);

/// It is emptied between the boots of a node, which number their tickets alike.
#[derive(Default)]
#[repr(align(128))]
pub struct Mailbox {
    contents: Mutex<Contents>,
    is_filled: AtomicBool,
    pub progress: Progress,
}

/// What a thread shows the main one.
#[derive(Default)]
#[repr(align(128))]
pub struct Progress {
    pub turns: AtomicU64,
    pub requests: AtomicU64,
    pub outside_calls: AtomicU64,
    pub has_handed_over: AtomicBool,
}

#[derive(Default)]
struct Contents {
    envelopes: Vec<Envelope>,
    /// The boot that is reading, if the node is up.
    boot_id: Option<u64>,
    wake: Option<Wake>,
}

impl Mailboxes {
    pub fn new(threads: usize) -> Mailboxes {
        Mailboxes((0..threads).map(|_| Mailbox::default()).collect())
    }

    pub fn of(&self, thread: ThreadId) -> &Mailbox {
        &self.0[thread.index()]
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Mailbox> {
        self.0.iter()
    }

    /// Drops the envelopes that an earlier boot left, and ends its threads. Clients see [`Unavailable::NodeDown`].
    pub fn open_for(&self, boot_id: Option<u64>) {
        for mailbox in self.iter() {
            let mut contents = mailbox.contents.lock();
            if contents.boot_id != boot_id {
                let earlier = std::mem::replace(&mut *contents, Contents { boot_id, ..Contents::default() });
                mailbox.progress.has_handed_over.store(false, Relaxed);
                earlier.wake.inspect(|wake| wake());
            }
        }
    }
}

impl Mailbox {
    /// Envelopes that came before this must be collected without waiting.
    pub fn wake_with(&self, boot_id: u64, wake: Wake) {
        let mut contents = self.contents.lock();
        if contents.boot_id == Some(boot_id) {
            contents.wake = Some(wake);
        }
    }

    /// Only a hint, for a thread that is about to sleep.
    pub fn is_filled(&self) -> bool {
        self.is_filled.load(Relaxed)
    }

    /// Fills the empty `envelopes`, unless this boot is over.
    #[must_use]
    pub fn collect(&self, boot_id: u64, envelopes: &mut Vec<Envelope>) -> bool {
        let mut contents = self.contents.lock();
        let is_alive = contents.boot_id == Some(boot_id);
        if is_alive {
            std::mem::swap(&mut contents.envelopes, envelopes);
            self.is_filled.store(false, Relaxed);
        }
        is_alive
    }

    /// For what comes from outside the node.
    pub fn ask(&self, envelope: Envelope) -> Result<(), Unavailable> {
        let contents = self.contents.lock();
        if contents.boot_id.is_none() {
            return Err(Unavailable::NodeDown);
        } else if contents.envelopes.len() >= ROOM_FOR_REQUESTS {
            return Err(Unavailable::Overloaded);
        }
        self.push(contents, [envelope]);
        Ok(())
    }

    /// Only messages are ever dropped for lack of room: all else is bounded by what the thread itself has asked for.
    pub fn post(&self, boot_id: u64, envelopes: impl IntoIterator<Item = Envelope>) {
        let contents = self.contents.lock();
        if contents.boot_id == Some(boot_id) {
            let has_room = contents.envelopes.len() < ROOM_FOR_MESSAGES;
            let is_kept = |envelope: &Envelope| has_room || !matches!(envelope, Envelope::Input(Input::Message { .. }));
            self.push(contents, envelopes.into_iter().filter(is_kept));
        }
    }

    fn push(&self, mut contents: parking_lot::MutexGuard<Contents>, envelopes: impl IntoIterator<Item = Envelope>) {
        let wake = contents.wake.as_ref().filter(|_| contents.envelopes.is_empty()).cloned();
        contents.envelopes.extend(envelopes);
        self.is_filled.store(true, Relaxed);
        drop(contents);
        wake.inspect(|wake| wake());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request() -> Envelope {
        Envelope::Request(Request::Inspect, Reply::new().0)
    }

    fn answer(ticket: u64) -> [Envelope; 1] {
        [Envelope::Input(Input::OutsideAnswered { ticket, answer: Ok(None) })]
    }

    #[test]
    fn a_full_mailbox_refuses_requests_but_takes_the_answer_to_an_outside_call() {
        let mailboxes = Mailboxes::new(1);
        let mailbox = mailboxes.of(ThreadId::MAIN);
        mailboxes.open_for(Some(0));
        (0..ROOM_FOR_REQUESTS).for_each(|_| mailbox.ask(request()).unwrap());

        assert_eq!(mailbox.ask(request()), Err(Unavailable::Overloaded));
        mailbox.post(0, answer(7));

        let mut envelopes = vec![];
        assert!(mailbox.collect(0, &mut envelopes));
        assert!(matches!(envelopes.last(), Some(Envelope::Input(Input::OutsideAnswered { ticket: 7, .. }))));
        assert_eq!(mailbox.ask(request()), Ok(()));
    }

    #[test]
    fn an_earlier_boot_neither_reaches_the_next_nor_takes_its_envelopes() {
        let mailboxes = Mailboxes::new(1);
        let mailbox = mailboxes.of(ThreadId::MAIN);
        mailboxes.open_for(Some(0));
        mailbox.post(0, answer(1));
        mailboxes.open_for(None);
        assert_eq!(mailbox.ask(request()), Err(Unavailable::NodeDown));
        mailboxes.open_for(Some(1));
        mailbox.post(0, answer(2));
        mailbox.post(1, answer(3));

        let mut envelopes = vec![];
        assert!(!mailbox.collect(0, &mut envelopes) && envelopes.is_empty());
        assert!(mailbox.collect(1, &mut envelopes));
        assert!(matches!(envelopes[..], [Envelope::Input(Input::OutsideAnswered { ticket: 3, .. })]));
    }
}
