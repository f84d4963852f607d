//! All that a workflow waits for besides its steps: time, randomness, signals and cancellation.
//!
//! Each arrives as an [`Occurrence`], which is journaled like a step's result. So it is tagged, rolled back and
//! replayed like one, and the code sees the same things in the same order every time.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    future::poll_fn,
    mem::discriminant,
    sync::Arc,
    task::Poll,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Answer, Failure, Flow, SignalId, answers::Answers, branch::Holder, flow::Exchange, proxy::Decision,
    question_in_signal, shorten, wakers::KeptWaker,
};
use crate::{StepId, WallTime, row_key::KEY_BYTES};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub enum Awaitable {
    Time,
    Random,
    Alarm(WallTime),
    Signal(String),
    /// A worker's.
    Decision,
    /// From the limit's queue with this key.
    Permit(String),
}

/// A line of a journal that is not a step's result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub enum Occurrence {
    /// The run's awaitable with this number completed. The value is a time, or a random number.
    Granted {
        number: u32,
        awaitable: Awaitable,
        value: u64,
    },
    Signal {
        name: String,
        id: String,
        value: Bytes,
    },
    /// By a step of its parent, or else by a client.
    Cancelled {
        by: Option<StepId>,
    },
    /// The code took the new side of this patch. Once it is retired, code that does not know it has that side too.
    Patched {
        name: String,
        is_retired: bool,
    },
    Decided(Arc<Decision>),
    /// From this position on, the run takes permits of the named limit for this step or workflow. Like a patch, it wakes no code.
    Limited {
        code: crate::HandlerId,
        name: String,
        from: u32,
    },
    /// The permit that the step at this position asked for is granted.
    Permitted {
        position: u32,
    },
    /// The run was cancelled while it was paused, and had then sent the steps before this position. It wakes no code.
    CancelledAt {
        position: u32,
    },
    /// Linked code has named an undo, whose step and key have this digest. It wakes no code.
    UndoNamed {
        digest: u64,
        input: Bytes,
    },
    /// The chain at this position is past its last step with this code, and needs that permit no more.
    StepOver {
        chain: u32,
        code: crate::HandlerId,
    },
    /// The chain at this position, which a rate had cut short, came home after so many steps at this age of the shard.
    PartOver {
        chain: u32,
        steps: u32,
        age: crate::Micros,
    },
    /// Linked code has asked for so many random numbers. It wakes no code.
    Drew {
        count: u32,
    },
    /// The code has answered the question that came as the signal with this name and id. It wakes no code.
    Answered {
        name: String,
        id: String,
        answer: Answer,
    },
    /// One of the run's calls has emitted to a stream, for the first time.
    CallEmitted,
}

impl Occurrence {
    /// Otherwise it is a mark that a replay reads before it begins.
    pub fn wakes_code(&self) -> bool {
        !matches!(
            self,
            Occurrence::Patched { .. }
                | Occurrence::Limited { .. }
                | Occurrence::CancelledAt { .. }
                | Occurrence::UndoNamed { .. }
                | Occurrence::Drew { .. }
                | Occurrence::Answered { .. }
        )
    }

    /// How many bytes of a client's own it holds.
    pub(crate) fn size(&self) -> usize {
        if let Occurrence::Signal { name, id, value } = self { name.len() + id.len() + value.len() } else { 0 }
    }
}

#[derive(Default)]
pub(super) struct Inbox {
    next_number: u32,
    /// What the wall clock read when the code was last given the time, or woken by a timer.
    pub last_time: WallTime,
    awaitables: BTreeMap<u32, Waiting>,
    /// Signals that the code has not taken yet, oldest first.
    unread: VecDeque<UnreadSignal>,
    /// The name of the newest signal, until it is taken or every wait for it has been woken.
    on_offer: Option<String>,
    /// Signals that a join has taken and not yet handed to the code, oldest first, each with that join.
    held: Vec<(Holder, UnreadSignal)>,
    /// Signals that went into the output of a join's side, which was then dropped. Code may have acted on them, so they are
    /// listed and not given back.
    pub(super) discarded: Vec<SignalId>,
    /// How many signals have come, and how many had when the run was cancelled.
    pub(super) arrivals: u32,
    pub(super) arrivals_before_cancellation: u32,
    /// The waits that have yet to hear that signals were given back.
    to_wake: Vec<KeptWaker>,
    /// Set by `continue_as`. Other branches may be polled before the code is dropped, and what they took would be lost.
    pub(super) is_sealed: bool,
    /// The latest time that the code has seen.
    pub latest: WallTime,
    pub is_cancelled: bool,
    /// Of the signals that linked code has waited for.
    readers: Vec<(&'static str, ReadSignal)>,
    pub(super) answers: Answers,
}

type ReadSignal = fn(&[u8]) -> Result<(), String>;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[doc(hidden)]
pub struct UnreadSignal {
    pub name: String,
    pub id: String,
    pub(super) value: Bytes,
    /// How many signals had come to this run before it.
    #[serde(skip)]
    pub(super) arrival: u32,
}

impl UnreadSignal {
    pub(super) fn to_id(&self) -> SignalId {
        SignalId { name: self.name.clone(), id: shorten(self.id.clone(), KEY_BYTES) }
    }

    pub fn size(&self) -> usize {
        self.name.len() + self.id.len() + self.value.len()
    }
}

struct Waiting {
    awaitable: Awaitable,
    granted: Option<u64>,
    waker: Option<KeptWaker>,
}

impl Inbox {
    /// Says whether the code could have been waiting for it, and adds the wakers of those that were.
    pub(super) fn deliver(&mut self, occurrence: &Occurrence, woken: &mut Vec<KeptWaker>) -> bool {
        match occurrence {
            Occurrence::Granted { number, awaitable, value } => {
                let fits =
                    |it: &&mut Waiting| it.granted.is_none() && discriminant(&it.awaitable) == discriminant(awaitable);
                let Some(waiting) = self.awaitables.get_mut(number).filter(fits) else { return false };
                waiting.granted = Some(*value);
                woken.extend(waiting.waker.take());
                if matches!(awaitable, Awaitable::Time | Awaitable::Alarm(_)) {
                    self.last_time = *value;
                }
            }
            Occurrence::Signal { name, id, value } => {
                self.add(UnreadSignal { name: name.clone(), id: id.clone(), value: value.clone(), arrival: 0 });
                self.on_offer = Some(name.clone());
                woken.extend(self.next_taker());
            }
            Occurrence::Cancelled { .. } => {
                (self.is_cancelled, self.arrivals_before_cancellation) = (true, self.arrivals);
                woken.extend(self.awaitables.values_mut().filter_map(|waiting| waiting.waker.take()));
            }
            Occurrence::Patched { .. }
            | Occurrence::Decided(_)
            | Occurrence::Limited { .. }
            | Occurrence::Permitted { .. }
            | Occurrence::StepOver { .. }
            | Occurrence::PartOver { .. }
            | Occurrence::CancelledAt { .. }
            | Occurrence::UndoNamed { .. }
            | Occurrence::Answered { .. }
            | Occurrence::CallEmitted
            | Occurrence::Drew { .. } => {}
        }
        true
    }

    /// The waits for a signal are woken one by one until it is taken, since the code may have set some aside. Waking
    /// them all would make the replay of a wide ballot quadratic.
    pub(super) fn next_taker(&mut self) -> Option<KeptWaker> {
        if let Some(waker) = self.to_wake.pop() {
            return Some(waker);
        }
        let name = self.on_offer.take()?;
        let awaits_it = |it: &&mut Waiting| matches!(&it.awaitable, Awaitable::Signal(awaited) if *awaited == name);
        let waker = self.awaitables.values_mut().filter(awaits_it).find_map(|waiting| waiting.waker.take())?;
        self.on_offer = Some(name);
        Some(waker)
    }

    /// No further wait is woken for the newest signal.
    pub(super) fn withdraw_offer(&mut self) {
        self.on_offer = None;
    }

    pub fn open_awaitables(&self) -> impl Iterator<Item = (u32, &Awaitable)> {
        self.awaitables.iter().filter(|(_, it)| it.granted.is_none()).map(|(&number, it)| (number, &it.awaitable))
    }

    /// The awaitable that the runtime should complete first, and from when.
    pub fn next_due(&self) -> Option<(WallTime, u32, &Awaitable)> {
        let due = self.open_awaitables().filter_map(|(number, awaitable)| match awaitable {
            Awaitable::Time | Awaitable::Random => Some((0, number, awaitable)),
            Awaitable::Alarm(time) => Some((*time, number, awaitable)),
            Awaitable::Signal(_) | Awaitable::Decision | Awaitable::Permit(_) => None,
        });
        due.min_by_key(|&(time, number, _)| (time, number))
    }

    pub fn waits(&self) -> usize {
        self.awaitables.len()
    }

    /// Whether the code waits for a signal of this name, and has none to take.
    pub fn lacks(&self, sought: &str) -> bool {
        self.open_awaitables().any(|(_, awaitable)| matches!(awaitable, Awaitable::Signal(name) if name == sought))
            && self.unread.iter().all(|signal| signal.name != sought)
    }

    pub fn note_reader(&mut self, name: &'static str, read: ReadSignal) {
        self.readers.retain(|(other, _)| *other != name);
        self.readers.push((name, read));
    }

    pub fn reader_of_awaited(&self, sought: &str) -> Result<ReadSignal, String> {
        if !self.open_awaitables().any(|(_, awaitable)| matches!(awaitable, Awaitable::Signal(name) if name == sought))
        {
            return Err(format!("the workflow is not waiting for a signal `{sought}`"));
        }
        Ok(self.readers.iter().find(|(name, _)| *name == sought).map_or(|_| Ok(()), |(_, read)| *read))
    }

    pub fn unread(&self) -> impl ExactSizeIterator<Item = &UnreadSignal> {
        self.unread.iter()
    }

    pub fn unread_ids(&self) -> Vec<SignalId> {
        let unread = self.held.iter().map(|(_, signal)| signal).chain(&self.unread);
        let ids = self.discarded.iter().cloned().chain(unread.map(UnreadSignal::to_id));
        // No question is acknowledged. Its client is told what became of it.
        ids.filter(|signal| question_in_signal(&signal.name).is_none()).collect()
    }

    pub(super) fn add(&mut self, signal: UnreadSignal) {
        let signal = UnreadSignal { arrival: self.arrivals, ..signal };
        self.answers.note_arrival(&signal);
        self.unread.push_back(signal);
        self.arrivals += 1;
    }

    pub(super) fn has_to_take(&self, sought: &str) -> bool {
        !self.is_sealed && self.unread.iter().any(|signal| signal.name == sought)
    }

    pub(super) fn take_signal(&mut self, sought: &str) -> Option<UnreadSignal> {
        let oldest = self.unread.iter().position(|signal| signal.name == sought).filter(|_| !self.is_sealed)?;
        if oldest + 1 == self.unread.len() {
            self.on_offer = None;
        }
        self.unread.remove(oldest)
    }

    /// The signals that this join has taken, oldest first.
    pub(super) fn take_held_by(&mut self, join: Holder) -> Vec<UnreadSignal> {
        self.held.extract_if(.., |(holder, _)| *holder == join).map(|(_, signal)| signal).collect()
    }

    pub(super) fn hold(&mut self, join: Holder, signal: UnreadSignal) {
        self.held.push((join, signal));
    }

    /// No join can give this signal back any more.
    pub(super) fn release(&mut self, arrival: u32) {
        self.held.retain(|(_, signal)| signal.arrival != arrival);
    }

    fn put_in_front(&mut self, signals: Vec<UnreadSignal>) {
        signals.into_iter().rev().for_each(|signal| self.unread.push_front(signal));
        let waits = self.awaitables.values_mut().rev().filter(|it| matches!(it.awaitable, Awaitable::Signal(_)));
        self.to_wake.extend(waits.filter_map(|waiting| waiting.waker.take()));
    }
}

/// Withdraws an awaitable when its future is dropped, as the loser of a race is.
struct AwaitGuard<'a>(&'a Flow, u32);

impl Drop for AwaitGuard<'_> {
    fn drop(&mut self) {
        self.0.exchange().inbox.awaitables.remove(&self.1);
    }
}

impl Flow {
    /// Makes signals unread again, each in the place that it came in.
    pub(super) fn give_signals_back(&self, signals: Vec<UnreadSignal>) {
        self.exchange().inbox.put_in_front(signals);
        let is_in_order = self.exchange().inbox.unread.iter().is_sorted_by_key(|signal| signal.arrival);
        if !is_in_order && self.follows_v23() {
            self.exchange().inbox.unread.make_contiguous().sort_by_key(|signal| signal.arrival);
        }
    }

    /// Waits until `take` makes something of the inbox and of the value granted so far, or the run is cancelled.
    pub(super) async fn awaitable<T>(
        &self,
        awaitable: Awaitable,
        take: impl Fn(&mut Inbox, Option<u64>) -> Option<T>,
    ) -> Result<T, Failure> {
        self.begin_wait().await;
        self.wait_in_inbox(awaitable, take).await
    }

    /// The same, whatever limit the run has gone past.
    pub(super) async fn wait_in_inbox<T>(
        &self,
        awaitable: Awaitable,
        take: impl Fn(&mut Inbox, Option<u64>) -> Option<T>,
    ) -> Result<T, Failure> {
        let guard = {
            let Exchange { inbox, usage, .. } = &mut *self.exchange();
            usage.check_open_waits(inbox.awaitables.len());
            inbox.next_number += 1;
            let number = inbox.next_number;
            inbox.awaitables.insert(number, Waiting { awaitable, granted: None, waker: None });
            AwaitGuard(self, number)
        };
        poll_fn(|context| {
            self.check_cancelled()?;
            let inbox = &mut self.exchange().inbox;
            let waiting = inbox.awaitables.get_mut(&guard.1).expect("it stays until its future is dropped");
            waiting.waker = Some(KeptWaker::of(context));
            let granted = waiting.granted;
            take(inbox, granted).map_or(Poll::Pending, |value| Poll::Ready(Ok(value)))
        })
        .await
    }
}

impl fmt::Display for Awaitable {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Awaitable::Time => write!(formatter, "the time"),
            Awaitable::Random => write!(formatter, "a random number"),
            Awaitable::Alarm(time) => write!(formatter, "a timer for Unix time {}", time / crate::SECOND),
            Awaitable::Signal(name) if let Some(name) = question_in_signal(name) => {
                write!(formatter, "question `{name}`")
            }
            Awaitable::Signal(name) => write!(formatter, "signal `{name}`"),
            Awaitable::Decision => write!(formatter, "a worker's decision"),
            Awaitable::Permit(queue) => write!(formatter, "its turn under the limit `{queue}`"),
        }
    }
}

impl fmt::Display for Occurrence {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Occurrence::Granted { awaitable, .. } => awaitable.fmt(formatter),
            Occurrence::Signal { name, id, .. } => write!(formatter, "signal `{name}` with id `{id}`"),
            Occurrence::Answered { id, .. } => write!(formatter, "the answer to the question with id `{id}`"),
            Occurrence::CallEmitted => write!(formatter, "a call's first item for a stream"),
            Occurrence::Drew { count } => write!(formatter, "a count of {count} random numbers"),
            Occurrence::UndoNamed { .. } => write!(formatter, "an undo's input"),
            Occurrence::Cancelled { .. } | Occurrence::CancelledAt { .. } => write!(formatter, "cancellation"),
            Occurrence::Patched { name, .. } => write!(formatter, "patch `{name}`"),
            Occurrence::Decided(_) => Awaitable::Decision.fmt(formatter),
            Occurrence::Limited { name, .. } => write!(formatter, "the limit `{name}`"),
            Occurrence::StepOver { chain, .. } => write!(formatter, "the end of a limited step in chain {chain}"),
            Occurrence::PartOver { chain, steps, .. } => {
                write!(formatter, "a rest after {steps} steps of chain {chain}")
            }
            Occurrence::Permitted { position } => write!(formatter, "the permit that step {position} asked for"),
        }
    }
}
