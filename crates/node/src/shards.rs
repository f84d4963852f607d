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
    async_side::{Jobs, OwedAnswer, Reply},
    clock::Clock,
    driver::Fault,
    mailbox::{ForMain, Letter, Mailbox, Mailboxes},
    resting::Rests,
};

/// Requests that may wait for their answers on one thread. More are refused at once.
const REQUESTS_IN_FLIGHT: usize = 100_000;

/// As for the main thread, since applications' code runs on all of them alike.
const STACK_BYTES: usize = 8 << 20;

/// How one thread, in one life of the node, reaches the others.
pub struct Wiring {
    pub thread: ThreadId,
    pub life: u64,
    pub mailboxes: Mailboxes,
    pub jobs: Jobs,
    pub clock: Clock,
}

pub struct Shards {
    protocol: ShardThread,
    wiring: Wiring,
    replies: FxHashMap<u64, Reply>,
    is_leaving: bool,
    // These are empty between turns, and kept for their capacity.
    letters: Vec<Letter>,
    outputs: Vec<Output>,
    /// By thread.
    outgoing: Vec<Vec<Letter>>,
}

impl Shards {
    pub fn start(part: ThreadBoot, store: Box<dyn Store>, wiring: Wiring) -> Result<Shards, StoreError> {
        Ok(Shards {
            protocol: ShardThread::start(wiring.clock.now(), part, store)?,
            outgoing: wiring.mailboxes.iter().map(|_| vec![]).collect(),
            wiring,
            replies: FxHashMap::default(),
            is_leaving: false,
            letters: vec![],
            outputs: vec![],
        })
    }

    /// Runs them on a thread of their own, until the node's life ends. If the thread fails, that ends the life.
    pub fn spawn(part: ThreadBoot, store: Box<dyn Store + Send>, wiring: Wiring, rests: Rests) -> io::Result<()> {
        let (mailboxes, life, name) = (wiring.mailboxes.clone(), wiring.life, format!("shards-{}", wiring.thread.0));
        let live = move || Shards::start(part, store, wiring)?.run(rests);
        let run = move || {
            if let Err(fault) = catch_unwind(AssertUnwindSafe(live)).unwrap_or(Err(Fault::Panic)) {
                mailboxes.of(ThreadId::MAIN).post(life, [Letter::ForMain(ForMain::Failed(fault))]);
            }
        };
        thread::Builder::new().name(name).stack_size(STACK_BYTES).spawn(run).map(drop)
    }

    fn run(mut self, mut rests: Rests) -> Result<(), Fault> {
        let (this, clock, mut for_main) = (thread::current(), self.wiring.clock, vec![]);
        self.mailbox().wake_with(self.wiring.life, Arc::new(move || this.unpark()));
        while self.read_mail(clock.now(), &mut vec![]) {
            let due = self.poll(&mut for_main)?;
            let outputs = for_main.drain(..).map(|output| Letter::ForMain(ForMain::Output(output)));
            self.outgoing[ThreadId::MAIN.index()].extend(outputs);
            self.send_letters();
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

    /// Queues an input until [`send_letters`](Self::send_letters). This thread's own wait for its next reading of mail.
    pub fn deliver(&mut self, thread: ThreadId, input: Input) {
        self.outgoing[thread.index()].push(Letter::Input(input));
    }

    pub fn send_letters(&mut self) {
        for (thread, letters) in (0..).map(ThreadId).zip(&mut self.outgoing) {
            if thread != self.wiring.thread && !letters.is_empty() {
                self.wiring.mailboxes.of(thread).post(self.wiring.life, letters.drain(..));
            }
        }
        self.wiring.jobs.hand_over();
    }

    pub fn has_own_letters(&self) -> bool {
        !self.outgoing[self.wiring.thread.index()].is_empty()
    }

    /// Gives the protocol its inputs. Says whether the node's life goes on.
    pub fn read_mail(&mut self, now: Micros, for_main: &mut Vec<ForMain>) -> bool {
        let mut letters = std::mem::take(&mut self.letters);
        let is_alive = self.mailbox().collect(self.wiring.life, &mut letters);
        let mut own = std::mem::take(&mut self.outgoing[self.wiring.thread.index()]);
        for letter in own.drain(..).chain(letters.drain(..)) {
            match letter {
                Letter::Request(request, reply) => self.admit(now, request, reply),
                Letter::Input(input) => {
                    self.is_leaving |= matches!(input, Input::Leave);
                    self.protocol.handle(now, input);
                }
                Letter::ForMain(letter) => for_main.push(letter),
            }
        }
        (self.letters, self.outgoing[self.wiring.thread.index()]) = (letters, own);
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
        let Wiring { thread, life, ref mailboxes, ref mut jobs, .. } = self.wiring;
        let progress = &mailboxes.of(thread).progress;
        progress.turns.fetch_add(1, Relaxed);
        if self.is_leaving {
            progress.has_handed_over.store(self.protocol.has_handed_over(), Relaxed);
        }
        for output in self.outputs.drain(..) {
            match output {
                Output::Local { thread, input } => self.outgoing[thread.index()].push(Letter::Input(input)),
                Output::CallOutside { ticket, call } => {
                    progress.outside_calls.fetch_add(1, Relaxed);
                    jobs.call_outside(OwedAnswer::new(mailboxes.clone(), thread, life, ticket), call);
                }
                Output::Respond { ticket, response } => {
                    if let Some(reply) = self.replies.remove(&ticket) {
                        jobs.respond(reply, response);
                    }
                }
                output => for_main.push(output),
            }
        }
        Ok(due)
    }
}
