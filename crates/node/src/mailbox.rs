//! The way to one of the node's threads, from all the others.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use tidewater_protocol::{Input, NodeId, Output, Request, ThreadId, Unavailable};
use tidewater_storage::Wake;
use tokio::sync::oneshot;

use crate::{Shape, async_side::Reply, census::Tally, driver::Fault};

/// Clients' requests are refused at once while this many letters wait.
const ROOM_FOR_REQUESTS: usize = 16_384;
/// Past this, the thread is stuck. Messages for it are lost, as if its link were full, and are sent again.
const ROOM_FOR_MESSAGES: usize = 16 * ROOM_FOR_REQUESTS;

pub enum Letter {
    Request(Request, Reply),
    Input(Input),
    ForMain(ForMain),
}

/// What only the main thread can see to.
pub enum ForMain {
    /// Of another thread, for the links or the disk.
    Output(Output),
    Failed(Fault),
    Census(oneshot::Sender<Tally>),
    Adopt(Box<Shape>, oneshot::Sender<()>),
    Restart(Vec<(NodeId, u64)>, oneshot::Sender<()>),
}

/// One for each shard thread, by its id.
#[derive(Clone)]
pub struct Mailboxes(Arc<[Mailbox]>);

/// It is emptied between the lives of a node, which number their tickets alike.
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
    letters: Vec<Letter>,
    /// The life that is reading, if the node is up.
    life: Option<u64>,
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

    /// Drops the letters that an earlier life left, and ends its threads. Clients see [`Unavailable::NodeDown`].
    pub fn open_for(&self, life: Option<u64>) {
        for mailbox in self.iter() {
            let mut contents = mailbox.contents.lock();
            if contents.life != life {
                let earlier = std::mem::replace(&mut *contents, Contents { life, ..Contents::default() });
                mailbox.progress.has_handed_over.store(false, Relaxed);
                earlier.wake.inspect(|wake| wake());
            }
        }
    }
}

impl Mailbox {
    /// Letters that came before this must be collected without waiting.
    pub fn wake_with(&self, life: u64, wake: Wake) {
        let mut contents = self.contents.lock();
        if contents.life == Some(life) {
            contents.wake = Some(wake);
        }
    }

    /// Only a hint, for a thread that is about to sleep.
    pub fn is_filled(&self) -> bool {
        self.is_filled.load(Relaxed)
    }

    /// Fills the empty `letters`, unless this life is over.
    #[must_use]
    pub fn collect(&self, life: u64, letters: &mut Vec<Letter>) -> bool {
        let mut contents = self.contents.lock();
        let is_alive = contents.life == Some(life);
        if is_alive {
            std::mem::swap(&mut contents.letters, letters);
            self.is_filled.store(false, Relaxed);
        }
        is_alive
    }

    /// For what comes from outside the node.
    pub fn ask(&self, letter: Letter) -> Result<(), Unavailable> {
        let contents = self.contents.lock();
        if contents.life.is_none() {
            return Err(Unavailable::NodeDown);
        } else if contents.letters.len() >= ROOM_FOR_REQUESTS {
            return Err(Unavailable::Overloaded);
        }
        self.push(contents, [letter]);
        Ok(())
    }

    /// Only messages are ever dropped for lack of room: all else is bounded by what the thread itself has asked for.
    pub fn post(&self, life: u64, letters: impl IntoIterator<Item = Letter>) {
        let contents = self.contents.lock();
        if contents.life == Some(life) {
            let has_room = contents.letters.len() < ROOM_FOR_MESSAGES;
            let is_kept = |letter: &Letter| has_room || !matches!(letter, Letter::Input(Input::Message { .. }));
            self.push(contents, letters.into_iter().filter(is_kept));
        }
    }

    fn push(&self, mut contents: parking_lot::MutexGuard<Contents>, letters: impl IntoIterator<Item = Letter>) {
        let wake = contents.wake.as_ref().filter(|_| contents.letters.is_empty()).cloned();
        contents.letters.extend(letters);
        self.is_filled.store(true, Relaxed);
        drop(contents);
        wake.inspect(|wake| wake());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request() -> Letter {
        Letter::Request(Request::Inspect, Reply::new().0)
    }

    fn answer(ticket: u64) -> [Letter; 1] {
        [Letter::Input(Input::OutsideAnswered { ticket, answer: None })]
    }

    #[test]
    fn a_full_mailbox_refuses_requests_but_takes_the_answer_to_an_outside_call() {
        let mailboxes = Mailboxes::new(1);
        let mailbox = mailboxes.of(ThreadId::MAIN);
        mailboxes.open_for(Some(0));
        (0..ROOM_FOR_REQUESTS).for_each(|_| mailbox.ask(request()).unwrap());

        assert_eq!(mailbox.ask(request()), Err(Unavailable::Overloaded));
        mailbox.post(0, answer(7));

        let mut letters = vec![];
        assert!(mailbox.collect(0, &mut letters));
        assert!(matches!(letters.last(), Some(Letter::Input(Input::OutsideAnswered { ticket: 7, .. }))));
        assert_eq!(mailbox.ask(request()), Ok(()));
    }

    #[test]
    fn an_earlier_life_neither_reaches_the_next_nor_takes_its_letters() {
        let mailboxes = Mailboxes::new(1);
        let mailbox = mailboxes.of(ThreadId::MAIN);
        mailboxes.open_for(Some(0));
        mailbox.post(0, answer(1));
        mailboxes.open_for(None);
        assert_eq!(mailbox.ask(request()), Err(Unavailable::NodeDown));
        mailboxes.open_for(Some(1));
        mailbox.post(0, answer(2));
        mailbox.post(1, answer(3));

        let mut letters = vec![];
        assert!(!mailbox.collect(0, &mut letters) && letters.is_empty());
        assert!(mailbox.collect(1, &mut letters));
        assert!(matches!(letters[..], [Letter::Input(Input::OutsideAnswered { ticket: 3, .. })]));
    }
}
