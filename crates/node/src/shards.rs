//! What every thread does for its shards, and the life of a thread that does nothing else.

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
};

use rustc_hash::FxHashMap;
use tidewater_protocol::{
    Input, Micros, Output, Request, Response, ShardThread, Store, StoreError, ThreadBoot, ThreadId, Unavailable,
};

use crate::{
    applying::Applying,
    async_side::{Jobs, OwedAnswer, Reply},
    clock::Clock,
    driver::Fault,
    mailbox::{Envelope, ForMain, Mailbox, Mailboxes},
    resting::Rests,
};

/// Requests that may wait for their answers on one thread. More are refused at once.
const REQUESTS_IN_FLIGHT: usize = 100_000;

/// As for the main thread, since applications' code runs on all of them alike.
const STACK_BYTES: usize = 8 << 20;

/// How one thread, in one boot of the node, reaches the others.
pub struct Wiring {
    pub thread: ThreadId,
    pub boot_id: u64,
    pub mailboxes: Mailboxes,
    pub jobs: Jobs,
    pub clock: Clock,
}

/// Of the store: one for the thread, and one for the thread that applies its followers' entries.
pub type Readers = [Box<dyn Store + Send>; 2];

pub struct Shards {
    protocol: ShardThread,
    wiring: Wiring,
    applying: Applying,
    replies: FxHashMap<u64, Reply>,
    is_leaving: bool,
    // These are empty between turns, and kept for their capacity.
    envelopes: Vec<Envelope>,
    outputs: Vec<Output>,
    /// By thread.
    outgoing: Vec<Vec<Envelope>>,
}

impl Shards {
    pub fn start(part: ThreadBoot, [store, second]: Readers, wiring: Wiring) -> Result<Shards, Fault> {
        Ok(Shards {
            applying: Applying::start(wiring.thread, second)?,
            protocol: ShardThread::start(wiring.clock.now(), part, store)?,
            outgoing: wiring.mailboxes.iter().map(|_| vec![]).collect(),
            wiring,
            replies: FxHashMap::default(),
            is_leaving: false,
            envelopes: vec![],
            outputs: vec![],
        })
    }

    /// Runs them on a thread of their own, until the node's boot ends. If the thread fails, that ends the boot.
    pub fn spawn(part: ThreadBoot, store: Readers, wiring: Wiring, rests: Rests) -> io::Result<()> {
        let (mailboxes, boot_id, name) =
            (wiring.mailboxes.clone(), wiring.boot_id, format!("shards-{}", wiring.thread.0));
        let live = move || Shards::start(part, store, wiring)?.run(rests);
        let run = move || {
            if let Err(fault) = catch_unwind(AssertUnwindSafe(live)).unwrap_or(Err(Fault::Panic)) {
                mailboxes.of(ThreadId::MAIN).post(boot_id, [Envelope::ForMain(ForMain::Failed(fault))]);
            }
        };
        thread::Builder::new().name(name).stack_size(STACK_BYTES).spawn(run).map(drop)
    }

    fn run(mut self, mut rests: Rests) -> Result<(), Fault> {
        let (this, clock, mut for_main) = (thread::current(), self.wiring.clock, vec![]);
        self.mailbox().wake_with(self.wiring.boot_id, Arc::new(move || this.unpark()));
        while self.read_mail(clock.now(), &mut vec![]) {
            let due = self.poll(&mut for_main)?;
            let outputs = for_main.drain(..).map(|output| Envelope::ForMain(ForMain::Output(output)));
            self.outgoing[ThreadId::MAIN.index()].extend(outputs);
            self.send_envelopes();
            rests.until(due, clock, |longest| {
                if !longest.is_zero() && !self.mailbox().is_filled() {
                    thread::park_timeout(longest);
                }
                Ok(self.mailbox().is_filled())
            })?;
        }
        Ok(())
    }

    fn mailbox(&self) -> &Mailbox {
        self.wiring.mailboxes.of(self.wiring.thread)
    }

    /// Queues an input until [`send_envelopes`](Self::send_envelopes). This thread's own wait for its next reading of
    /// mail.
    pub fn deliver(&mut self, thread: ThreadId, input: Input) {
        self.outgoing[thread.index()].push(Envelope::Input(input));
    }

    pub fn send_envelopes(&mut self) {
        for (thread, envelopes) in (0..).map(ThreadId).zip(&mut self.outgoing) {
            if thread != self.wiring.thread && !envelopes.is_empty() {
                self.wiring.mailboxes.of(thread).post(self.wiring.boot_id, envelopes.drain(..));
            }
        }
        self.wiring.jobs.hand_over();
        self.applying.hand_over();
    }

    pub fn has_own_envelopes(&self) -> bool {
        !self.outgoing[self.wiring.thread.index()].is_empty()
    }

    /// Gives the protocol its inputs. Says whether the node's boot goes on.
    pub fn read_mail(&mut self, now: Micros, for_main: &mut Vec<ForMain>) -> bool {
        let mut envelopes = std::mem::take(&mut self.envelopes);
        let is_alive = self.mailbox().collect(self.wiring.boot_id, &mut envelopes);
        let mut own = std::mem::take(&mut self.outgoing[self.wiring.thread.index()]);
        for envelope in own.drain(..).chain(envelopes.drain(..)) {
            match envelope {
                Envelope::Request(request, reply) => self.admit(now, request, reply),
                Envelope::Input(input) => {
                    self.is_leaving |= matches!(input, Input::Leave);
                    self.protocol.handle(now, input);
                }
                Envelope::ForMain(envelope) => for_main.push(envelope),
            }
        }
        (self.envelopes, self.outgoing[self.wiring.thread.index()]) = (envelopes, own);
        is_alive
    }

    fn admit(&mut self, now: Micros, request: Request, reply: Reply) {
        if self.replies.len() >= REQUESTS_IN_FLIGHT {
            return self.wiring.jobs.respond(reply, Response::Unavailable(Unavailable::Overloaded));
        }
        let ticket = self.mailbox().progress.requests.fetch_add(1, Relaxed);
        self.replies.insert(ticket, reply);
        self.protocol.handle(now, Input::Request { ticket, request });
    }

    /// Lets the protocol run, and says when it must again. What needs the links or the disk goes to `for_main`.
    pub fn poll(&mut self, for_main: &mut Vec<Output>) -> Result<Micros, StoreError> {
        let due = self.protocol.poll(self.wiring.clock.now(), &mut self.outputs)?;
        let Wiring { thread, boot_id, ref mailboxes, ref mut jobs, .. } = self.wiring;
        let progress = &mailboxes.of(thread).progress;
        progress.turns.fetch_add(1, Relaxed);
        if self.is_leaving {
            progress.has_handed_over.store(self.protocol.has_handed_over(), Relaxed);
        }
        for output in self.outputs.drain(..) {
            match output {
                Output::Local { thread, input } => self.outgoing[thread.index()].push(Envelope::Input(input)),
                Output::CallOutside { ticket, call } => {
                    progress.outside_calls.fetch_add(1, Relaxed);
                    jobs.call_outside(OwedAnswer::new(mailboxes.clone(), thread, boot_id, ticket), call);
                }
                Output::Respond { ticket, response } => {
                    if let Some(reply) = self.replies.remove(&ticket) {
                        jobs.respond(reply, response);
                    }
                }
                Output::Apply(batch) => self.applying.add(batch),
                output => for_main.push(output),
            }
        }
        Ok(due)
    }
}
