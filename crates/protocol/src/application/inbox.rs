//! All that a workflow waits for besides its steps: time, randomness, signals and cancellation.
//!
//! Each arrives as an [`Occurrence`], which is journaled like a step's result. So it is tagged, rolled back and
//! replayed like one, and the code sees the same things in the same order every time.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fmt,
    future::poll_fn,
    mem::discriminant,
    task::{Poll, Waker},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Failure, Flow, flow::Exchange};
use crate::{StepId, WallTime};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub enum Wish {
    Time,
    Random,
    Alarm(WallTime),
    Signal(String),
}

/// A line of a journal that is not a step's result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub enum Occurrence {
    /// The run's wish with this number came true. The value is a time, or a random number.
    Granted {
        number: u32,
        wish: Wish,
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
}

impl Occurrence {
    /// How many bytes of a client's own it holds.
    pub(crate) fn size(&self) -> usize {
        if let Occurrence::Signal { name, id, value } = self { name.len() + id.len() + value.len() } else { 0 }
    }
}

#[derive(Default)]
pub(crate) struct Inbox {
    next_number: u32,
    wishes: BTreeMap<u32, Waiting>,
    /// Signals that the code has not taken yet, oldest first.
    unread: VecDeque<(String, Bytes)>,
    signal_ids: BTreeSet<String>,
    /// The latest time that the code has seen.
    pub latest: WallTime,
    pub is_cancelled: bool,
}

struct Waiting {
    wish: Wish,
    granted: Option<u64>,
    waker: Option<Waker>,
}

impl Inbox {
    /// Says whether the code could have been waiting for it.
    pub fn deliver(&mut self, occurrence: &Occurrence) -> bool {
        match occurrence {
            Occurrence::Granted { number, wish, value } => {
                let fits = |it: &&mut Waiting| it.granted.is_none() && discriminant(&it.wish) == discriminant(wish);
                let Some(waiting) = self.wishes.get_mut(number).filter(fits) else { return false };
                waiting.granted = Some(*value);
                waiting.waker.take().into_iter().for_each(Waker::wake);
            }
            Occurrence::Signal { name, id, value } => {
                self.signal_ids.insert(id.clone());
                self.unread.push_back((name.clone(), value.clone()));
                self.wake(|wish| matches!(wish, Wish::Signal(awaited) if awaited == name));
            }
            Occurrence::Cancelled { .. } => {
                self.is_cancelled = true;
                self.wake(|_| true);
            }
            Occurrence::Patched { .. } => {}
        }
        true
    }

    fn wake(&mut self, wanted: impl Fn(&Wish) -> bool) {
        let woken = self.wishes.values_mut().filter(|waiting| wanted(&waiting.wish));
        woken.filter_map(|waiting| waiting.waker.take()).for_each(Waker::wake);
    }

    pub fn open_wishes(&self) -> impl Iterator<Item = (u32, &Wish)> {
        self.wishes.iter().filter(|(_, it)| it.granted.is_none()).map(|(&number, it)| (number, &it.wish))
    }

    /// The wish that the runtime should grant first, and from when.
    pub fn next_due(&self) -> Option<(WallTime, u32, &Wish)> {
        let due = self.open_wishes().filter_map(|(number, wish)| match wish {
            Wish::Time | Wish::Random => Some((0, number, wish)),
            Wish::Alarm(time) => Some((*time, number, wish)),
            Wish::Signal(_) => None,
        });
        due.min_by_key(|&(time, number, _)| (time, number))
    }

    pub fn has_signal(&self, id: &str) -> bool {
        self.signal_ids.contains(id)
    }

    pub fn unread(&self) -> usize {
        self.unread.len()
    }

    pub(super) fn take_signal(&mut self, sought: &str) -> Option<Bytes> {
        let oldest = self.unread.iter().position(|(name, _)| name == sought)?;
        self.unread.remove(oldest).map(|(_, value)| value)
    }
}

/// Withdraws a wish when its future is dropped, as the loser of a race is.
struct Wished<'a>(&'a Flow, u32);

impl Drop for Wished<'_> {
    fn drop(&mut self) {
        self.0.exchange().inbox.wishes.remove(&self.1);
    }
}

impl Flow {
    /// Waits until `take` makes something of the inbox and of the value granted so far, or the run is cancelled.
    pub(super) async fn wish<T>(
        &self,
        wish: Wish,
        take: impl Fn(&mut Inbox, Option<u64>) -> Option<T>,
    ) -> Result<T, Failure> {
        let wished = {
            let Exchange { inbox, usage, .. } = &mut *self.exchange();
            usage.check_open_waits(inbox.wishes.len());
            inbox.next_number += 1;
            inbox.wishes.insert(inbox.next_number, Waiting { wish, granted: None, waker: None });
            Wished(self, inbox.next_number)
        };
        poll_fn(|context| {
            self.check_cancelled()?;
            let inbox = &mut self.exchange().inbox;
            let waiting = inbox.wishes.get_mut(&wished.1).expect("it stays until its future is dropped");
            waiting.waker = Some(context.waker().clone());
            let granted = waiting.granted;
            take(inbox, granted).map_or(Poll::Pending, |value| Poll::Ready(Ok(value)))
        })
        .await
    }
}

impl fmt::Display for Wish {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Wish::Time => write!(formatter, "the time"),
            Wish::Random => write!(formatter, "a random number"),
            Wish::Alarm(time) => write!(formatter, "a timer for Unix time {}", time / crate::SECOND),
            Wish::Signal(name) => write!(formatter, "signal `{name}`"),
        }
    }
}

impl fmt::Display for Occurrence {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Occurrence::Granted { wish, .. } => wish.fmt(formatter),
            Occurrence::Signal { name, id, .. } => write!(formatter, "signal `{name}` with id `{id}`"),
            Occurrence::Cancelled { .. } => write!(formatter, "cancellation"),
            Occurrence::Patched { name, .. } => write!(formatter, "patch `{name}`"),
        }
    }
}
