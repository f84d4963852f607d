//! Which of the application's code a thread is running, for another thread to see.
//!
//! The [`door`](crate::door) catches a panic, but not code that takes long, never returns or ends the process. The
//! protocol has no clock within a turn, so its host watches for those. On a thread that nobody watches, as in the
//! simulator, all of this does nothing.

use std::{
    cell::Cell,
    sync::atomic::{
        AtomicBool, AtomicU32, AtomicU64,
        Ordering::{Acquire, Relaxed, Release},
    },
};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{HandlerId, OutsideKind, ShardId, StepId};

thread_local! {
    static DOORWAY: Cell<Option<&'static Doorway>> = const { Cell::new(None) };
}

/// A piece of work for the application's code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Errand {
    pub shard: ShardId,
    pub code: HandlerId,
    /// A digest of the rest and of what the code is given. It has no run's number in it: a start that is lost with its
    /// node comes again under another.
    pub subject: u64,
    /// Shared by the code's similar errands, which are held back together if several crash it. It has 15 bits.
    pub class: u16,
}

impl Errand {
    /// Stands for the code of an HTTP route.
    pub const ROUTE: HandlerId = HandlerId(0);

    /// An ingress answers it, and so no shard does. Requests are similar if they have one `origin`, and bodies of about one size.
    pub fn of_request(head: &[&[u8]], origin: &[&[u8]], body_bytes: usize) -> Errand {
        let class = digest(size_class(body_bytes).into(), origin) as u16 >> 1;
        Errand { class, ..Errand::new(ShardId(u16::MAX), Errand::ROUTE, head) }
    }

    pub fn new(shard: ShardId, code: HandlerId, given: &[&[u8]]) -> Errand {
        let class = size_class(given.iter().map(|part| part.len()).sum());
        Errand { shard, code, subject: digest(whose(shard, code), given), class }
    }

    /// Its intent is durable, so its step is the same for every leader.
    pub fn of_call(shard: ShardId, effect: HandlerId, step: StepId, kind: OutsideKind, input: &[u8]) -> Errand {
        let (run, rest) = (step.run, u64::from(step.position) << 32 | u64::from(step.run.home.0) << 8 | kind as u64);
        let errand =
            Errand::new(shard, effect, &[[run.incarnation, run.serial, rest].map(u64::to_le_bytes).as_flattened()]);
        Errand { class: (kind as u16 + 1) << 8 | size_class(input.len()), ..errand }
    }

    /// The same work once it has [read something unsaved](note_unsaved_read). A rollback may take away the cause of its crash.
    pub fn on_unsaved_rows(self) -> Errand {
        Errand { subject: !self.subject, ..self }
    }

    /// Shows the errand in this thread's doorway until the result is dropped.
    #[must_use]
    pub fn visit(self) -> impl Sized {
        DOORWAY.get().filter(|doorway| doorway.whose.load(Relaxed) == 0).map(|doorway| {
            step(&doorway.visits);
            doorway.subject.store(self.subject, Relaxed);
            doorway.has_read_unsaved.store(false, Relaxed);
            doorway.whose.store(u64::from(self.class) << CLASS_SHIFT | whose(self.shard, self.code), Release);
            OnDrop(|| doorway.whose.store(0, Release))
        })
    }
}

fn digest(seed: u64, parts: &[&[u8]]) -> u64 {
    parts.iter().fold(seed, |digest, part| xxh3_64_with_seed(part, digest))
}

/// Each class is four times as large as the one before.
fn size_class(bytes: usize) -> u16 {
    bytes.max(1).ilog2() as u16 / 2
}

/// A doorway shows an errand's class in the bits above those of [`whose`].
const CLASS_SHIFT: u32 = 49;

/// Never zero.
fn whose(shard: ShardId, code: HandlerId) -> u64 {
    1 << 48 | u64::from(shard.0) << 32 | u64::from(code.0)
}

/// Until the result is dropped, the thread waits for the disk, and that is none of the application's doing.
#[must_use]
pub fn read_the_store() -> impl Sized {
    DOORWAY.get().map(|doorway| {
        step(&doorway.reads);
        OnDrop(|| step(&doorway.reads))
    })
}

/// The code that this thread is running has been shown work that may yet be rolled back.
pub fn note_unsaved_read() {
    DOORWAY.get().into_iter().for_each(|doorway| doorway.has_read_unsaved.store(true, Release));
}

/// Whether the shard's code has had more than its share of this turn.
pub fn is_overdue(shard: ShardId) -> bool {
    DOORWAY.get().is_some_and(|doorway| doorway.overdue.load(Relaxed) == u32::from(shard.0) + 1)
}

/// Only its own thread counts, so no locked instruction is needed.
fn step(counter: &AtomicU64) {
    counter.store(counter.load(Relaxed) + 1, Release);
}

struct OnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0()
    }
}

/// What one thread shows.
#[derive(Default)]
#[repr(align(128))]
pub struct Doorway {
    visits: AtomicU64,
    /// Zero between visits.
    whose: AtomicU64,
    subject: AtomicU64,
    has_read_unsaved: AtomicBool,
    /// Odd during a read.
    reads: AtomicU64,
    /// One more than the shard's number.
    overdue: AtomicU32,
}

/// A visit, as seen from another thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Glimpse {
    pub errand: Errand,
    /// Tells this visit from the thread's others.
    pub number: u64,
    /// Changes whenever a read of the store begins or ends.
    pub reads: u64,
}

impl Glimpse {
    pub fn is_reading(&self) -> bool {
        self.reads % 2 == 1
    }
}

impl Doorway {
    /// It is never freed, so that a signal's handler can always look.
    pub fn open_on_this_thread() -> &'static Doorway {
        let doorway = DOORWAY.get().unwrap_or_else(|| Box::leak(Box::default()));
        DOORWAY.set(Some(doorway));
        doorway
    }

    pub fn of_this_thread() -> Option<&'static Doorway> {
        DOORWAY.get()
    }

    pub fn glimpse(&self) -> Option<Glimpse> {
        let number = self.visits.load(Acquire);
        let (whose, subject) = (self.whose.load(Acquire), self.subject.load(Acquire));
        let errand = Errand {
            shard: ShardId((whose >> 32) as u16),
            code: HandlerId(whose as u32),
            subject,
            class: (whose >> CLASS_SHIFT) as u16,
        };
        let errand = if self.has_read_unsaved.load(Acquire) { errand.on_unsaved_rows() } else { errand };
        let glimpse = Glimpse { errand, number, reads: self.reads.load(Acquire) };
        (whose != 0 && self.visits.load(Acquire) == number).then_some(glimpse)
    }

    /// For a thread that serves HTTP, and is in no visit: its last, whose route may have left the work that it is doing.
    /// That is a guess, so it is in a class of its own.
    pub fn last_route(&self) -> Glimpse {
        let errand = Errand { subject: self.subject.load(Acquire), ..Errand::of_request(&[], &[], 0) };
        Glimpse { errand, number: self.visits.load(Acquire), reads: 0 }
    }

    /// Has the shard put the rest of its work off, until this is called again.
    pub fn set_overdue(&self, shard: Option<ShardId>) {
        self.overdue.store(shard.map_or(0, |shard| u32::from(shard.0) + 1), Relaxed);
    }
}
