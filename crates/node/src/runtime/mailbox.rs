//! The way to one of the node's threads, from all the others.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use tidewater_protocol::{Input, NodeId, Output, Request, ShardRequest, ThreadId, Unavailable, workers::RequestCounts};
use tidewater_storage::Wake;
use tokio::sync::Notify;

use crate::{
    Topology,
    fault::Fault,
    metrics::{counter_poll::Tally, counters::Sent},
    net::{links::sorting::Frames, workers::sockets::Accepted},
    runtime::{async_side::Reply, reply},
};

/// Clients' requests are refused at once while this much work waits.
const ROOM_FOR_REQUESTS: usize = 16_384;
/// So many wait for a thread that is still booting, so that a restart turns no lone client away. The rest go to other nodes.
const ROOM_WHILE_BOOTING: usize = 256;
/// Past this in one queue, the thread is stuck or swamped. Messages are lost, as on a full link, and are sent again.
const ROOM_FOR_MESSAGES: usize = 16 * ROOM_FOR_REQUESTS;

pub enum Envelope {
    Request(Request, Reply),
    Input(Input),
    /// Work from another node, which this thread decodes.
    Frames(Frames),
    Worker(Box<Accepted>),
    ForMain(ForMain),
}

impl Envelope {
    fn count(&self) -> usize {
        if let Envelope::Frames(frames) = self { frames.count() } else { 1 }
    }
}

/// What only the main thread can see to.
pub enum ForMain {
    /// Of another thread, mostly for the disk.
    Output(Output),
    Failed(Fault),
    CounterPoll(reply::Sender<Tally>),
    Adopt(Box<Topology>, reply::Sender<()>),
    NewHosts(Vec<(NodeId, crate::Place)>),
    Restart(Vec<(NodeId, u64)>, reply::Sender<()>),
}

/// Envelopes in the order in which a thread takes them.
#[derive(Default)]
pub struct Mail {
    pressing: VecDeque<Envelope>,
    work: VecDeque<Envelope>,
    /// The requests and messages in `work`.
    work_count: usize,
}

impl Mail {
    pub fn is_empty(&self) -> bool {
        self.pressing.is_empty() && self.work.is_empty()
    }

    pub fn next(&mut self, has_time_for_work: impl FnOnce() -> bool) -> Option<Envelope> {
        let work = || self.work.pop_front_if(|_| has_time_for_work()).inspect(|it| self.work_count -= it.count());
        self.pressing.pop_front().or_else(work)
    }

    pub fn has_pressing(&self) -> bool {
        !self.pressing.is_empty()
    }

    /// For those that the turn has had no time for.
    pub fn put_back(&mut self, frames: Frames) {
        self.work_count += frames.count();
        self.work.push_front(Envelope::Frames(frames));
    }

    /// Only messages are ever dropped for lack of room: all else is bounded by what the thread itself has asked for.
    fn add(&mut self, envelope: Envelope) {
        let (is_work, is_message) = match &envelope {
            Envelope::Request(..) => (true, false),
            Envelope::Input(input) => (input.is_work(), matches!(input, Input::Message { .. })),
            Envelope::Frames(_) => (true, true),
            Envelope::ForMain(ForMain::Output(Output::Send { .. })) => (false, true),
            Envelope::ForMain(_) | Envelope::Worker(_) => (false, false),
        };
        let queued = if is_work { self.work_count } else { self.pressing.len() };
        if is_message && queued >= ROOM_FOR_MESSAGES {
            return;
        } else if is_work {
            self.work_count += envelope.count();
        }
        if is_work { &mut self.work } else { &mut self.pressing }.push_back(envelope);
    }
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
    pub sent: Sent,
    pub worker_requests: Mutex<RequestCounts>,
    /// The thread has lately worked for over half of its time.
    pub is_mostly_at_work: AtomicBool,
    pub has_handed_over: AtomicBool,
    pub has_no_replica: AtomicBool,
    /// The watchdog has seen no turn end for a while.
    pub is_stalled: AtomicBool,
    /// Rung now and then while that lasts, since the thread cannot time its clients out.
    pub stall: Notify,
    /// When the thread last had something under way that a stop must wait for: outside calls, or slow code.
    pub last_calling: AtomicU64,
}

#[derive(Default)]
struct Contents {
    mail: Mail,
    /// The boot that is reading, if the node is up.
    boot_id: Option<u64>,
    has_been_read: bool,
    wake: Option<Wake>,
}

fn is_start(envelope: &Envelope) -> bool {
    let Envelope::Request(Request::Shard(_, request) | Request::WithToken { request, .. }, _) = envelope else {
        return false;
    };
    matches!(request, ShardRequest::Start { .. })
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

    /// Whether the main thread has no shards and is busy all the same. Others then take all the work that they can.
    pub fn needs_main_thread_relief(&self) -> bool {
        let Progress { is_mostly_at_work, is_stalled, .. } = &self.of(ThreadId::MAIN).progress;
        self.0.len() > 2 && is_mostly_at_work.load(Relaxed) && !is_stalled.load(Relaxed)
    }

    /// Drops the envelopes that an earlier boot left, and ends its threads. Clients see [`Unavailable::NodeDown`].
    pub fn open_for(&self, boot_id: Option<u64>) {
        for mailbox in self.iter() {
            let mut contents = mailbox.contents.lock();
            if contents.boot_id != boot_id {
                let earlier = std::mem::replace(&mut *contents, Contents { boot_id, ..Contents::default() });
                mailbox.progress.has_handed_over.store(false, Relaxed);
                mailbox.progress.has_no_replica.store(false, Relaxed);
                mailbox.progress.is_stalled.store(false, Relaxed);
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

    /// For a thread that is about to sleep. It may miss what has just come, but not what the thread has left there.
    pub fn is_filled(&self) -> bool {
        self.is_filled.load(Relaxed)
    }

    /// For a thread that need not be told of its boot's end. It takes no lock unless envelopes have come or are left.
    pub fn collect_if_filled(&self, boot_id: u64, own: impl IntoIterator<Item = Envelope>, mail: &mut Mail) {
        if self.is_filled() || !mail.is_empty() {
            _ = self.collect(boot_id, own, mail);
        } else {
            own.into_iter().for_each(|envelope| mail.add(envelope));
        }
    }

    /// Adds to `mail`, unless this boot is over. The thread's `own` envelopes join the queues on the way.
    #[must_use]
    pub fn collect(&self, boot_id: u64, own: impl IntoIterator<Item = Envelope>, mail: &mut Mail) -> bool {
        let mut contents = self.contents.lock();
        let is_alive = contents.boot_id == Some(boot_id);
        if is_alive {
            contents.has_been_read = true;
            let waiting = &mut contents.mail;
            own.into_iter().for_each(|envelope| waiting.add(envelope));
            if mail.pressing.is_empty() {
                std::mem::swap(&mut mail.pressing, &mut waiting.pressing);
            }
            if mail.work.is_empty() {
                std::mem::swap(&mut mail.work, &mut waiting.work);
                mail.work_count = std::mem::take(&mut waiting.work_count);
            }
            self.is_filled.store(!waiting.is_empty(), Relaxed);
        }
        is_alive
    }

    /// For what comes from outside the node.
    pub fn ask(&self, envelope: Envelope) -> Result<(), Unavailable> {
        let contents = self.contents.lock();
        if contents.boot_id.is_none() {
            return Err(Unavailable::NodeDown);
        } else if contents.mail.work_count >= ROOM_FOR_REQUESTS {
            return Err(Unavailable::Overloaded);
        } else if !contents.has_been_read && contents.mail.work_count >= ROOM_WHILE_BOOTING && is_start(&envelope) {
            return Err(Unavailable::Recovering);
        }
        self.push(contents, [envelope]);
        Ok(())
    }

    pub fn post(&self, boot_id: u64, envelopes: impl IntoIterator<Item = Envelope>) {
        let contents = self.contents.lock();
        if contents.boot_id == Some(boot_id) {
            self.push(contents, envelopes);
        }
    }

    /// For what must not be refused when the thread is overloaded, since it relieves the thread.
    pub fn post_to_any_boot(&self, envelope: Envelope) {
        let contents = self.contents.lock();
        if contents.boot_id.is_some() {
            self.push(contents, [envelope]);
        }
    }

    fn push(&self, mut contents: parking_lot::MutexGuard<Contents>, envelopes: impl IntoIterator<Item = Envelope>) {
        let wake = contents.wake.as_ref().filter(|_| contents.mail.is_empty()).cloned();
        envelopes.into_iter().for_each(|envelope| contents.mail.add(envelope));
        self.is_filled.store(true, Relaxed);
        drop(contents);
        wake.inspect(|wake| wake());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request() -> Envelope {
        Envelope::Request(Request::Inspect, Reply::new(Default::default(), None).0)
    }

    fn answer(ticket: u64) -> [Envelope; 1] {
        [Envelope::Input(Input::OutsideAnswered { ticket, answer: Ok(Err(tidewater_protocol::Unclear)) })]
    }

    #[test]
    fn a_full_mailbox_refuses_requests_but_lets_the_answer_to_an_outside_call_pass_them() {
        let mailboxes = Mailboxes::new(1);
        let mailbox = mailboxes.of(ThreadId::MAIN);
        mailboxes.open_for(Some(0));
        (0..ROOM_FOR_REQUESTS).for_each(|_| mailbox.ask(request()).unwrap());

        assert_eq!(mailbox.ask(request()), Err(Unavailable::Overloaded));
        mailbox.post(0, answer(7));

        let mut mail = Mail::default();
        assert!(mailbox.collect(0, [], &mut mail));
        assert!(matches!(mail.next(|| true), Some(Envelope::Input(Input::OutsideAnswered { ticket: 7, .. }))));
        assert_eq!(mailbox.ask(request()), Ok(()));
    }

    #[test]
    fn work_that_a_turn_has_no_time_for_waits_behind_what_is_pressing_and_is_not_forgotten() {
        let (mailboxes, mut mail) = (Mailboxes::new(1), Mail::default());
        let mailbox = mailboxes.of(ThreadId::MAIN);
        mailboxes.open_for(Some(0));
        assert!(mailbox.collect(0, [request()], &mut mail) && mail.next(|| false).is_none());

        mailbox.ask(request()).unwrap();
        assert!(mailbox.collect(0, answer(7), &mut mail));
        assert!(matches!(mail.next(|| false), Some(Envelope::Input(_))));
        assert!(matches!(mail.next(|| true), Some(Envelope::Request(..))));
        assert!(mail.is_empty() && mailbox.is_filled(), "the second request keeps the thread awake");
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

        let mut mail = Mail::default();
        assert!(!mailbox.collect(0, [], &mut mail) && mail.is_empty());
        assert!(mailbox.collect(1, [], &mut mail));
        assert!(matches!(mail.next(|| true), Some(Envelope::Input(Input::OutsideAnswered { ticket: 3, .. }))));
        assert!(mail.is_empty());
    }
}
