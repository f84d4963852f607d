//! What every thread does for its shards, and the life of a thread that does nothing else.

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
};

use mio::Registry;
use rustc_hash::FxHashMap;
use tidewater_protocol::{
    Input, LONGEST_TURN, Message, Micros, NodeId, Output, Request, Response, ShardThread, Store, StoreError,
    ThreadBoot, ThreadId, Unavailable, visit::Doorway,
};

use crate::{
    Handle,
    fault::Fault,
    net::{frames::Frame, links::sorting::Frames, workers::sockets::Sockets},
    runtime::{
        affinity,
        applying::Applying,
        async_side::{Jobs, Reply},
        clock::Clock,
        mailbox::{Envelope, ForMain, Mail, Mailbox, Mailboxes},
        poller::{Poller, Ready},
        resting::Rests,
        sending::Sending,
        utilization::Utilization,
    },
    watchdog::post::{NewPosts, Post},
};

/// Requests that may wait for their answers on one thread. More are refused at once.
const REQUESTS_IN_FLIGHT: usize = 100_000;

/// A look at the clock costs a fair part of passing a message on.
const WORK_BETWEEN_LOOKS: usize = 4;
const FIRST_LOOK: usize = 2;

/// As for the main thread, since applications' code runs on all of them alike.
const STACK_BYTES: usize = 8 << 20;

/// How one thread, in one boot of the node, reaches the others.
pub struct Wiring {
    pub node: NodeId,
    pub handle: Handle,
    pub thread: ThreadId,
    pub boot_id: u64,
    pub mailboxes: Mailboxes,
    pub jobs: Jobs,
    pub sending: Sending,
    pub clock: Clock,
    pub posts: NewPosts,
}

/// Of the store: one for the thread, and one for the thread that applies its followers' entries.
pub type Readers = [Box<dyn Store + Send>; 2];

pub struct Shards {
    protocol: ShardThread,
    wiring: Wiring,
    doorway: &'static Doorway,
    applying: Applying,
    replies: FxHashMap<u64, Reply>,
    workers: Sockets,
    /// How many of this thread's replicas the directory knows of.
    listed_replicas: Option<usize>,
    is_leaving: bool,
    mail: Mail,
    /// Among what the main thread has delivered to itself and not yet collected.
    has_queued_pressing: bool,
    turn: Turn,
    utilization: Utilization,
    // These are empty between turns, and kept for their capacity.
    outputs: Vec<Output>,
    /// By thread.
    outgoing: Vec<Vec<Envelope>>,
}

/// The reading of one turn's mail.
#[derive(Default)]
struct Turn {
    began: Micros,
    /// When the protocol gave its outputs.
    polled: Micros,
    work_taken: usize,
    /// When the work must end. It is set at the first look at the clock, which most turns of a light node never reach.
    work_ends: Option<Micros>,
    is_out_of_time: bool,
}

impl Turn {
    /// Work gets its time however long the rest has taken, or it could starve.
    fn has_time_for_work(&mut self, clock: Clock) -> bool {
        self.work_taken += 1;
        if self.work_taken == FIRST_LOOK || self.work_taken.is_multiple_of(WORK_BETWEEN_LOOKS) {
            let now = clock.now();
            self.is_out_of_time = now >= *self.work_ends.get_or_insert(now + LONGEST_TURN);
        }
        !self.is_out_of_time
    }
}

impl Shards {
    pub fn start(
        part: ThreadBoot,
        [store, second]: Readers,
        wiring: Wiring,
        registry: Registry,
    ) -> Result<Shards, Fault> {
        let protocol = ShardThread::start(wiring.clock.now(), part, store)?;
        affinity::register_shard_thread(wiring.thread == ThreadId::MAIN);
        let post = Post::of_this_thread();
        let doorway = post.doorway;
        wiring.posts.lock().push((wiring.thread, post));
        Ok(Shards {
            doorway,
            applying: Applying::start(wiring.thread, second)?,
            protocol,
            workers: Sockets::new(wiring.thread, registry),
            listed_replicas: None,
            outgoing: wiring.mailboxes.iter().map(|_| vec![]).collect(),
            utilization: Utilization::of_this_thread(wiring.clock.now()),
            wiring,
            replies: FxHashMap::default(),
            is_leaving: false,
            mail: Mail::default(),
            has_queued_pressing: false,
            turn: Turn::default(),
            outputs: vec![],
        })
    }

    /// Runs them on a thread of their own, until the node's boot ends. If the thread fails, that ends the boot.
    pub fn spawn(part: ThreadBoot, store: Readers, wiring: Wiring, rests: Rests) -> io::Result<()> {
        let (mailboxes, boot_id, name) =
            (wiring.mailboxes.clone(), wiring.boot_id, format!("shards-{}", wiring.thread.0));
        let poller = Poller::new()?;
        let live = move || Shards::start(part, store, wiring, poller.registry()?)?.run(rests, poller);
        let run = move || {
            if let Err(fault) = catch_unwind(AssertUnwindSafe(live)).unwrap_or(Err(Fault::Panic)) {
                mailboxes.of(ThreadId::MAIN).post(boot_id, [Envelope::ForMain(ForMain::Failed(fault))]);
            }
        };
        thread::Builder::new().name(name).stack_size(STACK_BYTES).spawn(run).map(drop)
    }

    fn run(mut self, mut rests: Rests, mut poller: Poller) -> Result<(), Fault> {
        let (this, clock, mut for_main) = (thread::current(), self.wiring.clock, vec![]);
        let (notifier, mut ready) = (poller.notifier(), vec![]);
        // A thread without workers parks, which is cheaper than the poller. Only the one that it sleeps in makes a system call.
        let wake = move || {
            this.unpark();
            notifier.notify();
        };
        self.mailbox().wake_with(self.wiring.boot_id, Arc::new(wake));
        let mut now = clock.now();
        loop {
            self.begin_turn(now, &mut rests);
            let Wiring { thread, boot_id, ref mailboxes, .. } = self.wiring;
            if !mailboxes.of(thread).collect(boot_id, self.outgoing[thread.index()].drain(..), &mut self.mail) {
                return Ok(());
            }
            self.read_workers(&ready);
            ready.clear();
            while self.read_mail().is_some() {}
            let due = self.poll(&mut for_main)?;
            for_main.drain(..).for_each(|output| self.outgoing[ThreadId::MAIN.index()].push(for_main_thread(output)));
            let due = due.min(self.send_envelopes()).min(self.write_links());
            rests.has_polling_worker = self.workers.has_poller();
            now = rests.until(if self.has_mail() { 0 } else { due }, clock, |longest| {
                if !self.workers.is_empty() {
                    return poller.wait(longest, &mut ready);
                }
                if !longest.is_zero() && !self.mailbox().is_filled() {
                    thread::park_timeout(longest);
                }
                Ok(self.mailbox().is_filled())
            })?;
        }
    }

    fn mailbox(&self) -> &Mailbox {
        self.wiring.mailboxes.of(self.wiring.thread)
    }

    /// Queues an input until [`send_envelopes`](Self::send_envelopes). This thread's own wait for its next reading of
    /// mail.
    pub fn deliver(&mut self, thread: ThreadId, input: Input) {
        self.has_queued_pressing |= thread == self.wiring.thread && !input.is_work();
        self.outgoing[thread.index()].push(Envelope::Input(input));
    }

    /// Like [`deliver`](Self::deliver), for the main thread before it [polls](Self::poll). What is pressing and its own goes
    /// straight to the protocol, unless it would pass something.
    pub fn deliver_before_poll(&mut self, thread: ThreadId, input: Input) {
        if thread != self.wiring.thread || input.is_work() || self.has_queued_pressing || self.mail.has_pressing() {
            self.deliver(thread, input);
        } else {
            self.protocol.handle(self.turn.began, input);
        }
    }

    /// As [`deliver`](Self::deliver).
    pub fn deliver_frames(&mut self, thread: ThreadId, frames: Frames) {
        self.outgoing[thread.index()].push(Envelope::Frames(frames));
    }

    pub fn post_envelopes(&mut self) {
        for (thread, envelopes) in (0..).map(ThreadId).zip(&mut self.outgoing) {
            if thread != self.wiring.thread && !envelopes.is_empty() {
                self.wiring.mailboxes.of(thread).post(self.wiring.boot_id, envelopes.drain(..));
            }
        }
    }

    /// Also sends to workers, and hands jobs to the other threads. Says when to call it again at the latest.
    pub fn send_envelopes(&mut self) -> Micros {
        self.post_envelopes();
        // After the envelopes, since each write takes as long as several steps.
        self.workers.flush();
        self.wiring.jobs.hand_over(self.turn.began).min(self.applying.hand_over(self.turn.began))
    }

    /// Ends a turn. Says when to call it again at the latest.
    pub fn write_links(&mut self) -> Micros {
        let Wiring { thread, boot_id, ref mailboxes, ref mut sending, .. } = self.wiring;
        let report = |output| mailboxes.of(ThreadId::MAIN).post(boot_id, [for_main_thread(output)]);
        sending.write(self.turn.polled, &mailboxes.of(thread).progress, report)
    }

    pub fn sending(&mut self) -> &mut Sending {
        &mut self.wiring.sending
    }

    pub fn begin_turn(&mut self, now: Micros, rests: &mut Rests) {
        self.doorway.set_overdue(None);
        self.turn = Turn { began: now, ..Turn::default() };
        self.wiring.sending.usual_turn = rests.usual_turn();
        let (shown, is_at_work) = (&self.mailbox().progress.is_mostly_at_work, !rests.is_mostly_idle());
        if shown.load(Relaxed) != is_at_work {
            shown.store(is_at_work, Relaxed);
        }
        if self.utilization.is_found_busy(self.turn.began, rests.spun) {
            self.protocol.note_busy();
            self.outgoing.iter_mut().for_each(|thread| thread.push(Envelope::Input(Input::Busy)));
        }
        rests.are_cores_short = self.utilization.is_short_of_cores;
        rests.has_own_core = affinity::has_own_core();
    }

    pub fn has_mail(&self) -> bool {
        !self.outgoing[self.wiring.thread.index()].is_empty()
            || !self.mail.is_empty()
            || self.mailbox().is_filled()
            || self.workers.has_unread()
    }

    pub fn read_workers(&mut self, ready: &[Ready]) {
        self.workers.read(ready, |input| self.protocol.handle(self.turn.began, input));
    }

    /// For the main thread.
    pub fn collect_mail(&mut self) {
        let Wiring { thread, boot_id, ref mailboxes, .. } = self.wiring;
        self.has_queued_pressing = false;
        mailboxes.of(thread).collect_if_filled(boot_id, self.outgoing[thread.index()].drain(..), &mut self.mail);
    }

    /// Gives the protocol this turn's inputs, and stops at each envelope that is not for it.
    pub fn read_mail(&mut self) -> Option<ForMain> {
        loop {
            match self.mail.next(|| self.turn.has_time_for_work(self.wiring.clock))? {
                Envelope::Request(request, reply) => self.admit(self.turn.began, request, reply),
                Envelope::Input(input) => {
                    self.is_leaving |= matches!(input, Input::Leave);
                    self.protocol.handle(self.turn.began, input);
                }
                Envelope::Frames(frames) => self.read_frames(frames)?,
                Envelope::Worker(accepted) => {
                    self.workers.add(*accepted).into_iter().for_each(|it| self.protocol.handle(self.turn.began, it));
                }
                Envelope::ForMain(envelope) => return Some(envelope),
            }
        }
    }

    /// `None` if the turn has no time for all of them.
    fn read_frames(&mut self, mut frames: Frames) -> Option<()> {
        let Wiring { thread, ref handle, clock, .. } = self.wiring;
        loop {
            match frames.take() {
                Some(Frame::Work(_, message))
                    if message.addressee().map(|it| handle.0.router.thread_at(it)) == Some(thread) =>
                {
                    self.protocol.handle(self.turn.began, Input::Message { from: frames.from, message })
                }
                _ => tracing::debug!(peer = frames.from.0, "dropped a frame that cannot be read"),
            }
            if frames.count() == 0 {
                return Some(());
            } else if !self.turn.has_time_for_work(clock) {
                self.mail.put_back(frames);
                return None;
            }
        }
    }

    fn admit(&mut self, now: Micros, request: Request, reply: Reply) {
        if self.replies.len() >= REQUESTS_IN_FLIGHT {
            return self.wiring.jobs.respond(reply, Response::Unavailable(Unavailable::Overloaded));
        }
        let ticket = self.mailbox().progress.requests.fetch_add(1, Relaxed);
        self.replies.insert(ticket, reply);
        self.protocol.handle(now, Input::Request { ticket, request });
    }

    /// Lets the protocol run, and says when it must again. What needs the disk goes to `for_main`.
    pub fn poll(&mut self, for_main: &mut Vec<Output>) -> Result<Micros, StoreError> {
        let due = self.protocol.poll(self.wiring.clock.now(), &mut self.outputs)?;
        let Wiring { node, thread, ref handle, ref mailboxes, ref mut jobs, ref mut sending, .. } = self.wiring;
        let held = self.protocol.held_shards();
        if self.listed_replicas.replace(held.len()) != Some(held.len()) {
            handle.0.workers.set_own(node, thread, held);
        }
        let progress = &mailboxes.of(thread).progress;
        progress.turns.fetch_add(1, Relaxed);
        if let Some(counts) = self.protocol.worker_requests() {
            *progress.worker_requests.lock() = counts;
        }
        progress.has_no_replica.store(self.protocol.has_no_replica(), Relaxed);
        if self.is_leaving {
            progress.has_handed_over.store(self.protocol.has_handed_over(), Relaxed);
            if self.protocol.has_calls_under_way() {
                progress.last_calling.store(self.wiring.clock.now(), Relaxed);
            }
        }
        // Probes carry this time, and must not count the turn as part of their round trip.
        let now = self.wiring.clock.now();
        self.turn.polled = now;
        for output in self.outputs.drain(..) {
            match output {
                // The main thread must first save that the cluster has been founded.
                Output::Send { message: Message::StatusReply(_), .. } => for_main.push(output),
                Output::Send { to, message } => sending.send(now, to, message),
                Output::Local { thread, input } => self.outgoing[thread.index()].push(Envelope::Input(input)),
                Output::CallOutside { ticket, call } => {
                    progress.outside_calls.fetch_add(1, Relaxed);
                    jobs.call_outside(ticket, call);
                }
                Output::Respond { ticket, response } => {
                    if let Some(reply) = self.replies.remove(&ticket) {
                        jobs.respond(reply, response);
                    }
                }
                Output::Worker { connection, action } => self.workers.carry_out(connection, action),
                Output::Apply(batch) => self.applying.add(batch),
                output => for_main.push(output),
            }
        }
        Ok(due)
    }
}

fn for_main_thread(output: Output) -> Envelope {
    Envelope::ForMain(ForMain::Output(output))
}
