//! Holding back a thread that is about to end the process from inside the application's code, so that the watchdog can
//! tell the node's peers whose fault it was.
//!
//! A stack overflow and a double panic both end in `abort`, which raises a signal on the thread that called it. No
//! other way of dying passes through here, so whatever ran when the process was killed from outside is never blamed.

use std::{
    cell::Cell,
    ffi::{c_int, c_void},
    ptr,
    sync::{
        OnceLock,
        atomic::{
            AtomicU8,
            Ordering::{Acquire, Release},
        },
    },
    thread,
    time::Duration,
};

use nix::{
    libc::{SS_ONSTACK, getpid, sigaltstack, siginfo_t, stack_t},
    sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal::SIGABRT, raise, sigaction},
};
use tidewater_protocol::{Offence, codec, visit::Doorway};

use super::{Note, Restart};

/// The thread may hold a lock that the watchdog needs. After an overflow that is often the allocator's. Then the thread
/// restarts the process by itself, and the peers hear of it from the next.
const HELD_FOR: Duration = Duration::from_secs(1);

/// After an overflow this signal comes inside the handler of another, and the standard library leaves room for one.
const SIGNAL_STACK_BYTES: usize = 128 << 10;

const OFFENCES: [Offence; 3] = [Offence::StackOverflow, Offence::DoublePanic, Offence::Abort];

static EARLIER_ACTION: OnceLock<SigAction> = OnceLock::new();
static RESTART: OnceLock<Restart> = OnceLock::new();

thread_local! {
    static ABORTED: Cell<Option<&'static Aborted>> = const { Cell::new(None) };
}

/// One more than the place among the [`OFFENCES`].
#[derive(Default)]
pub struct Aborted(AtomicU8);

impl Aborted {
    pub fn take(&self) -> Option<Offence> {
        Some(OFFENCES[usize::from(self.0.swap(0, Acquire).checked_sub(1)?)])
    }
}

pub fn catch(restart: Restart) {
    _ = RESTART.set(restart);
    let action = SigAction::new(SigHandler::SigAction(hold_back), SaFlags::SA_SIGINFO, SigSet::empty());
    // SAFETY: the handler takes no lock that its thread can hold, allocates nothing, and reads only thread-locals
    // that need no initialising.
    EARLIER_ACTION.get_or_init(|| unsafe { sigaction(SIGABRT, &action) }.expect("this signal can be caught"));
}

pub fn expect_on_this_thread() -> &'static Aborted {
    ABORTED.get().unwrap_or_else(|| {
        let stack = Vec::<u8>::with_capacity(SIGNAL_STACK_BYTES).leak().as_mut_ptr();
        let stack = stack_t { ss_sp: stack.cast(), ss_flags: 0, ss_size: SIGNAL_STACK_BYTES };
        // SAFETY: the memory has that size, is never freed, and is used for nothing else.
        unsafe { sigaltstack(&raw const stack, ptr::null_mut()) };
        let aborted = &*Box::leak(Box::default());
        ABORTED.set(Some(aborted));
        aborted
    })
}

extern "C" fn hold_back(_: c_int, info: *mut siginfo_t, _: *mut c_void) {
    let mut stack = stack_t { ss_sp: ptr::null_mut(), ss_flags: 0, ss_size: 0 };
    // SAFETY: the system gives a valid `info` to a handler that asked for one, and `stack` is only written to.
    let is_own = unsafe {
        sigaltstack(ptr::null(), &raw mut stack);
        (*info).si_pid() == getpid()
    };
    let visit = Doorway::of_this_thread().and_then(Doorway::glimpse).filter(|_| is_own);
    if let Some((aborted, visit)) = ABORTED.get().zip(visit) {
        // This handler has not asked for the spare stack. If it is there, it is inside the one that reports overflows.
        let has_overflowed = stack.ss_flags & SS_ONSTACK != 0;
        let place = if has_overflowed { 0 } else { 2 - u8::from(thread::panicking()) };
        aborted.0.store(place + 1, Release);
        thread::sleep(HELD_FOR);
        let note = Note::Aborted(visit.errand, OFFENCES[usize::from(place)]);
        RESTART.get().and_then(|restart| codec::with_small(&note, |note| restart(note)));
    }
    if let Some(earlier) = EARLIER_ACTION.get() {
        // SAFETY: it is the action that the process had before.
        _ = unsafe { sigaction(SIGABRT, earlier) };
        _ = raise(SIGABRT);
    }
}
