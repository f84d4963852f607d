//! How much one run may do, send and receive, and how it is stopped when it wants more.
//!
//! Code cannot catch a breach, as it can a failed step: a loop that ignored the failure would never give up the thread.
//! Instead no new wait ever ends. The code is dropped, and the run undoes its steps and fails. All of this follows from
//! the journal, so a replay stops at the same place.

use std::{
    future::{pending, poll_fn},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
};

use bytes::Bytes;
use smallvec::SmallVec;

use super::{
    Failure, Flow, child::Children, flow::Exchange, inbox::Inbox, losers::UndoPause, overhead::Overhead, turns::Turns,
    wakers::KeptWaker,
};
use crate::{
    ChainResult, Outcome,
    door::{self, Guarded},
};

/// Any input or output, and all that one step writes and returns. It keeps each message and log entry small.
pub const VALUE_BYTES: usize = 1 << 20;

/// Every rollback replays a whole journal, and every checkpoint saves it.
const JOURNAL_LINES: usize = 10_000;
pub(super) const JOURNAL_BYTES: usize = 16 << 20;

/// Inputs stay in memory until they are answered. Those of undos stay until the run ends, and so, in its dedup record,
/// does what one step of a chain hands the next.
const SENT_BYTES: usize = 64 << 20;
/// With the inputs that have been answered. A replay makes them all again.
const ALL_SENT_BYTES: usize = 1 << 30;

/// A wait that ends at once leaves no line, and a chain leaves one however many dedup records it makes. So each wait
/// and each step is counted too.
const WAITS: usize = 200_000;

const CHAIN_STEPS: usize = 100;

/// A service remembers each result until the run is over, and a result's size is known only once it is back. So a wide
/// fan-out goes a part at a time, and can be stopped part of the way.
const STEPS_UNDER_WAY: usize = 128;

/// Fails if this is too large to log or send.
#[doc(hidden)]
pub fn check_size(what: &str, bytes: usize) -> Result<(), Failure> {
    if bytes <= VALUE_BYTES {
        return Ok(());
    }
    Err(Failure::over_limit(format!("{what} has {bytes} bytes, and may have {} MiB at most", VALUE_BYTES >> 20)))
}

/// What one run has used so far.
#[derive(Default)]
pub(super) struct Usage {
    waits: usize,
    lines: usize,
    journal_bytes: usize,
    /// Chains, children and undos. Each will take a line.
    requests: usize,
    sent_bytes: usize,
    /// The part of those that nothing keeps any more, and whether it is left out of their limit.
    pub(super) answered_bytes: usize,
    pub(super) forgets_answered: bool,
    /// The position and length of each chain that is not back yet.
    under_way: SmallVec<[(u32, u32); 2]>,
    pub(super) turns: Turns,
    /// The part of these counts that permits have caused.
    pub(super) overhead: Overhead,
    breach: Option<Failure>,
    is_code_gone: bool,
}

impl Usage {
    pub fn has_room_for_line(&self, bytes: usize) -> bool {
        self.lines < JOURNAL_LINES + self.overhead.excused().lines && self.has_room_for_bytes(bytes)
    }

    pub(super) fn has_room_for_bytes(&self, bytes: usize) -> bool {
        self.journal_bytes + bytes <= JOURNAL_BYTES
    }

    /// Whether a retry without end can afford to give up its permit, which puts its next try in the journal.
    pub(super) fn has_room_for_try(&self) -> bool {
        let leaves_an_eighth = |used: usize, most: usize| used < most - most / 8;
        let has_lines = self.overhead.is_excused || leaves_an_eighth(self.lines.max(self.requests), JOURNAL_LINES);
        has_lines
            && self.overhead.has_room_for_try()
            && leaves_an_eighth(self.journal_bytes, JOURNAL_BYTES)
            && leaves_an_eighth(self.sent_bytes, SENT_BYTES)
    }

    fn own_requests(&self) -> usize {
        self.requests.saturating_sub(self.overhead.excused().requests)
    }

    /// Whether signals must wait for the code to read those that it has. They would otherwise take the room that it needs to
    /// reach `continue_as`, and that its successor needs too.
    ///
    /// The journal's last quarter holds four of the largest values: an input, a decision, a result, and unread signals.
    pub(super) fn is_crowded_by_signals(&self, unread_sizes: impl Iterator<Item = usize>) -> bool {
        self.journal_bytes >= JOURNAL_BYTES / 4 * 3 && unread_sizes.sum::<usize>() >= VALUE_BYTES
    }

    /// What it has sent and received. But for answered inputs, that is kept until the run is over, here or in dedup records.
    pub fn bytes(&self) -> usize {
        self.journal_bytes + self.sent_bytes
    }

    /// Whether it is time to leave answered inputs out of their limit.
    pub(super) fn should_forget_answered(&self) -> bool {
        self.sent_bytes > SENT_BYTES / 4 && !self.forgets_answered && !self.is_breached()
    }

    fn counted_sent_bytes(&self) -> usize {
        self.sent_bytes.saturating_sub(if self.forgets_answered { self.answered_bytes } else { 0 })
    }

    /// Its waits and lines, which a replay goes through again.
    pub fn events(&self) -> usize {
        self.waits + self.lines
    }

    /// Whether a retry without end must spare the journal. Until then its run can sleep outside memory between tries.
    pub fn is_long(&self) -> bool {
        self.is_long_with(0)
    }

    /// Whether permits could soon take it past a limit. A wide fan-out has all its chains before it has any line.
    pub(super) fn is_long_or_wide(&self) -> bool {
        self.is_long() || self.requests >= JOURNAL_LINES / 10
    }

    pub(super) fn is_long_with(&self, more_bytes: usize) -> bool {
        self.lines >= JOURNAL_LINES / 10 || self.bytes().saturating_add(more_bytes) >= JOURNAL_BYTES / 10
    }

    /// For a result that a worker is given. The node enforces the limits.
    pub(super) fn count_line(&mut self, bytes: usize) {
        self.lines += 1;
        self.journal_bytes += bytes;
    }

    /// Whether the values of further results should be left out: there is no room for them, and no code to read them.
    pub fn drops_values(&self) -> bool {
        self.is_code_gone && self.breach.is_some()
    }

    pub(super) fn is_breached(&self) -> bool {
        self.breach.is_some()
    }

    /// The positions of the chains that are not back yet.
    pub(super) fn under_way(&self) -> impl Iterator<Item = u32> {
        self.under_way.iter().map(|&(position, _)| position)
    }

    /// Says whether the code may go on.
    pub(super) fn add_waits(&mut self, count: usize) -> bool {
        self.waits += count;
        let fits = self.waits <= WAITS + self.overhead.excused().waits;
        if !fits {
            self.exceed(format!("a run may have {WAITS} waits and steps"));
        }
        fits
    }

    pub(super) fn add_line(&mut self, bytes: usize) {
        if !self.has_room_for_line(bytes) {
            self.overflow_journal();
        }
        self.count_line(bytes);
    }

    /// It counts as a wait and not as a line, so that a run has as many results in a worker as it has when linked.
    pub(super) fn add_decision(&mut self, bytes: usize) {
        self.add_waits(1);
        self.journal_bytes += bytes;
        if self.journal_bytes > JOURNAL_BYTES {
            self.overflow_journal();
        }
    }

    /// Says whether the code may write a stream's item of this size.
    pub(super) fn allows_item(&mut self, bytes: usize) -> bool {
        if let Err(failure) = check_size("a stream's item", bytes) {
            self.breach.get_or_insert(failure);
        }
        self.breach.is_none()
    }

    /// Gives the breach that the run fails with.
    pub(super) fn overflow_journal(&mut self) -> Failure {
        self.exceed(format!("a journal may have {JOURNAL_LINES} lines and {} MiB", JOURNAL_BYTES >> 20));
        self.breach.clone().expect("there is one now")
    }

    pub(super) fn check_open_waits(&mut self, waits: usize) {
        if waits > JOURNAL_LINES {
            self.exceed(format!("a run may wait for {JOURNAL_LINES} timers and signals"));
        }
    }

    /// Says whether the undo can be kept. Undos have as much room again, since their steps have already happened.
    pub(super) fn add_undo(&mut self, bytes: usize) -> bool {
        self.add_requests("the input of an undo, which cannot be run,", 1, bytes);
        bytes <= VALUE_BYTES && self.own_requests() <= 2 * JOURNAL_LINES && self.counted_sent_bytes() <= 2 * SENT_BYTES
    }

    fn add_requests(&mut self, what: &str, count: usize, bytes_each: usize) {
        if let Err(failure) = check_size(what, bytes_each) {
            self.breach.get_or_insert(failure);
            return;
        }
        self.requests += count;
        self.add_sent(count * bytes_each);
    }

    fn add_sent(&mut self, bytes: usize) {
        self.sent_bytes += bytes;
        if self.own_requests() > JOURNAL_LINES || self.counted_sent_bytes() > SENT_BYTES {
            let mebibytes = SENT_BYTES >> 20;
            self.exceed(format!(
                "a run may have {JOURNAL_LINES} chains, children and undos, with {mebibytes} MiB of input"
            ));
        } else if self.sent_bytes > ALL_SENT_BYTES {
            let (held, all) = (SENT_BYTES >> 20, ALL_SENT_BYTES >> 30);
            self.exceed(format!("a run may have steps with {held} MiB of input at a time, and {all} GiB in all"));
        }
    }

    pub(super) fn chain_left(&mut self, position: u32, steps: usize) {
        self.under_way.push((position, steps as u32));
    }

    fn steps_under_way(&self) -> usize {
        self.under_way.iter().map(|&(_, steps)| steps as usize).sum()
    }

    fn has_room_for_chain(&self) -> bool {
        self.steps_under_way() < STEPS_UNDER_WAY
    }

    /// Gives the wakers of the chains that may go now. Waking them for every result would take quadratic time.
    pub(super) fn chain_returned(&mut self, position: u32, result: &ChainResult) -> Vec<KeptWaker> {
        self.add_line(result.size());
        self.add_sent(result.bytes_handed_on as usize);
        self.under_way.retain(|(other, _)| *other != position);
        if self.steps_under_way() <= STEPS_UNDER_WAY / 2 { self.turns.take_crowd() } else { vec![] }
    }

    fn exceed(&mut self, limit: String) {
        let reason = || format!("{limit} at most; divide the work among workflows, or go on by `continue_as`");
        self.breach.get_or_insert_with(|| Failure::over_limit(reason()));
    }

    /// After a breach the code first sees its chains and children come back, since it may name their undos only then.
    /// But it cannot be given results without end, so there is room for all of its chains and only some of its children.
    /// A chain is under way until a worker has decided on its result.
    fn must_stop(&self, children: &Children, is_deciding: bool) -> bool {
        let has_chains = !self.under_way.is_empty() || is_deciding;
        let for_chains = if has_chains { STEPS_UNDER_WAY * VALUE_BYTES } else { 0 };
        (!has_chains && children.is_empty()) || self.journal_bytes > 2 * JOURNAL_BYTES + for_chains
    }
}

/// Notes that the code has asked to be polled again, as a wide join does when it gives others a turn.
#[derive(Default)]
struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

/// Counts a chain as queued, until it is dropped.
struct Queued<'a>(&'a Flow, u64);

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.0.exchange().usage.turns.leave(self.1);
    }
}

impl Flow {
    /// Runs a workflow's code until it returns, or has gone past a limit. Gives `None` if it has called `continue_as`.
    ///
    /// The caller pins the code, whose future may be large, so that it is held once. It must drop it as soon as this returns.
    pub(super) async fn within_limits<T>(
        &self,
        mut code: Pin<&mut Guarded<impl Future<Output = Result<T, Failure>>>>,
    ) -> Result<Option<T>, Failure> {
        let woken = Arc::new(Woken::default());
        let (waker, mut has_cancelled) = (Waker::from(woken.clone()), false);
        let mut undo_pause = UndoPause::default();
        let result = poll_fn(|context| {
            let polled = loop {
                woken.0.store(false, Relaxed);
                let polled = code.as_mut().poll(&mut Context::from_waker(&waker));
                let is_over =
                    polled.is_ready() || !(woken.0.load(Relaxed) || self.offer_signal_again() || self.offer_turn());
                if !is_over && self.exchange().usage.add_waits(1) {
                    continue;
                }
                let is_waiting = polled.is_pending() && self.exchange().next_input.is_none();
                if !(is_waiting && self.undo_losers(&mut undo_pause, context)) {
                    break polled.map(|ending| ending.unwrap_or_else(door::pass_on));
                }
            };
            if self.exchange().next_input.is_some() {
                // What the code has returned, if it has, is dropped as the rest of it is.
                drop(Guarded::new(polled));
                return Poll::Ready(Ok(None));
            }
            let Some(breach) = self.exchange().usage.breach.clone() else { return polled.map_ok(Some) };
            if !std::mem::replace(&mut has_cancelled, true) {
                self.cancel_children();
            }
            let Exchange { usage, rare, history, .. } = &*self.exchange();
            let must_stop =
                usage.must_stop(&rare.children, history.as_ref().is_some_and(|history| history.is_deciding()));
            if polled.is_pending() && !must_stop { Poll::Pending } else { Poll::Ready(Err(breach)) }
        })
        .await;
        let usage = &mut self.exchange().usage;
        usage.is_code_gone = true;
        usage.turns.abandon_line();
        result
    }

    /// Takes what [`within_limits`](Self::within_limits) gave, with any output encoded. Gives the run's outcome, once all
    /// that the code has left is back or undone.
    pub(super) async fn conclude(&self, returned: Result<Option<Outcome>, Failure>) -> Outcome {
        if self.is_in_worker() {
            // Failing for an output that cannot be encoded would hide the steps that were done.
            let pause = |why| door::pass_on(Failure::defect(format!("its output cannot be written: {why}")));
            return returned.map(|output| output.transpose().unwrap_or_else(pause).unwrap_or_default());
        }
        let outcome = returned.and_then(|output| {
            let Some(output) = output else { return Ok(Bytes::new()) };
            let output = output.and_then(|it| check_size("the workflow's output", it.len()).map(|()| it));
            self.exchange().ledger.is_output_refused = output.is_err();
            output
        });
        match outcome {
            Ok(_) => self.finish_losers().await,
            // Boxed, so that a run which succeeds does not carry the room for it.
            Err(_) => Box::pin(self.wind_up()).await,
        }
        outcome
    }

    /// Says whether a further wait has been woken for a signal that none has taken yet.
    fn offer_signal_again(&self) -> bool {
        let taker = self.exchange().inbox.if_used_mut().and_then(Inbox::next_taker);
        taker.map(|waker| waker.wake().unwrap_or_else(door::pass_on)).is_some()
    }

    /// Says whether a chain has been woken for its turn.
    fn offer_turn(&self) -> bool {
        let wakers = {
            let usage = &mut self.exchange().usage;
            usage.turns.offer(usage.has_room_for_chain())
        };
        let is_any_woken = !wakers.is_empty();
        wakers.into_iter().try_for_each(KeptWaker::wake).unwrap_or_else(door::pass_on);
        is_any_woken
    }

    /// Every wait that the code can ask for begins with this. After a breach or `continue_as` it gets no further.
    pub(super) async fn begin_wait(&self) {
        let is_refused = {
            let Exchange { usage, next_input, .. } = &mut *self.exchange();
            usage.add_waits(1);
            usage.breach.is_some() || next_input.is_some()
        };
        if is_refused {
            pending().await
        }
    }

    /// Waits until a chain may be sent, which after a breach is never. It fails if an undo has gone ahead meanwhile.
    pub(super) async fn admit_chain(&self, steps: usize, undos: usize, input_bytes: usize) -> Result<(), Failure> {
        let number = self.exchange().usage.turns.ask();
        let queued = Queued(self, number);
        poll_fn(|context| {
            let usage = &mut self.exchange().usage;
            if usage.turns.is_overtaken(number) {
                let reason = "it was set aside while it waited for its turn, and `compensate` went ahead";
                return Poll::Ready(Err(Failure::not_sent(reason)));
            }
            let may_go = usage.turns.try_to_take(number, usage.has_room_for_chain(), context);
            if may_go { Poll::Ready(Ok(())) } else { Poll::Pending }
        })
        .await?;
        drop(queued);
        if steps > CHAIN_STEPS {
            self.exchange().usage.exceed(format!("a chain may have {CHAIN_STEPS} steps"));
        }
        self.exchange().usage.add_waits(steps);
        self.admit("the input of a step", 1 + undos, input_bytes).await;
        Ok(())
    }

    /// Likewise for a child. Any number may be under way, since they may be waiting for one another.
    pub(super) async fn admit_child(&self, id: &str, input: &[u8]) {
        self.admit("the input of a child", 1, id.len() + input.len()).await;
    }

    async fn admit(&self, what: &str, count: usize, bytes_each: usize) {
        let is_refused = {
            let usage = &mut self.exchange().usage;
            if usage.breach.is_none() {
                usage.add_requests(what, count, bytes_each);
            }
            usage.breach.is_some()
        };
        if is_refused {
            pending().await
        }
    }
}
