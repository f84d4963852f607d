//! Holding back a thread that is about to end the process from inside the application's code, so that the watchdog can
//! tell the node's peers whose fault it was.
//!
//! A stack overflow and a double panic both end in `abort`. That and a fault raise a signal on the thread that caused
//! them, `exit` runs its hooks on the thread that called it, and `_exit` is defined here. No other way of dying passes
//! through here, so whatever ran when the process was killed from outside is never blamed.
//!
//! A thread that is in no visit is held back too, as a [`Stray`], while the watchdog looks for code that waits for it.

use std::{
    cell::Cell,
    ffi::{c_int, c_void},
    ptr,
    sync::{
        OnceLock,
        atomic::{
            AtomicBool, AtomicU8,
            Ordering::{Acquire, Release},
        },
    },
    thread,
    time::Duration,
};

use nix::{
    libc::{
        PR_GET_NAME, SI_TKILL, SS_ONSTACK, SYS_exit_group, atexit, getpid, prctl, sigaltstack, siginfo_t, stack_t,
        syscall,
    },
    sys::signal::{
        SaFlags, SigAction, SigHandler, SigSet,
        Signal::{self, SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV},
        raise, sigaction,
    },
};
use tidewater_protocol::{Offence, codec, visit::Doorway};

use super::{Note, Restart};
use crate::runtime::calls;

/// The thread may hold a lock that the watchdog needs. After an overflow that is often the allocator's. Then the thread
/// restarts the process by itself, and the peers hear of it from the next.
const HELD_FOR: Duration = Duration::from_secs(1);

/// After an overflow this signal comes inside the handler of another, and the standard library leaves room for one.
const SIGNAL_STACK_BYTES: usize = 128 << 10;

const OFFENCES: [Offence; 5] =
    [Offence::StackOverflow, Offence::DoublePanic, Offence::Abort, Offence::Exit, Offence::Fault];

static CAUGHT: OnceLock<Caught> = OnceLock::new();

struct Caught {
    restart: Restart,
    process: u32,
    earlier_actions: [(Signal, SigAction); 5],
}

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

static HAS_STRAYED: AtomicBool = AtomicBool::new(false);
static IS_FROM_CALLS: AtomicBool = AtomicBool::new(false);
static MAY_GO: AtomicBool = AtomicBool::new(false);

/// It ends the process as it would have, only a little later.
pub struct Stray(());

impl Stray {
    pub fn held() -> Option<Stray> {
        HAS_STRAYED.load(Acquire).then_some(Stray(()))
    }

    /// Whether it is the thread of the outside calls, or was started from there. Its name tells, since a thread that is
    /// given none has that of the one that started it.
    pub fn is_from_calls(&self) -> bool {
        IS_FROM_CALLS.load(Acquire)
    }

    pub fn let_go(&self) {
        MAY_GO.store(true, Release);
    }

    fn hold_this_thread() {
        let mut name = [0_u8; 16];
        // SAFETY: no name is longer.
        unsafe { prctl(PR_GET_NAME, name.as_mut_ptr()) };
        IS_FROM_CALLS.fetch_or(name.starts_with(calls::THREAD_NAME.as_bytes()), Release);
        HAS_STRAYED.store(true, Release);
        (0..100).take_while(|_| !MAY_GO.load(Acquire)).for_each(|_| thread::sleep(HELD_FOR / 100));
        MAY_GO.store(true, Release);
    }
}

pub fn catch(restart: Restart) {
    CAUGHT.get_or_init(|| {
        let abort = SigAction::new(SigHandler::SigAction(on_abort), SaFlags::SA_SIGINFO, SigSet::empty());
        let fault = fault_action();
        let actions = [(SIGABRT, abort), (SIGSEGV, fault), (SIGBUS, fault), (SIGILL, fault), (SIGFPE, fault)];
        // SAFETY: the handlers take no lock that their thread can hold, allocate nothing, and read only thread-locals
        // that need no initialising.
        let earlier_actions = unsafe {
            atexit(on_exit);
            actions.map(|(signal, action)| (signal, sigaction(signal, &action).expect("this signal can be caught")))
        };
        Caught { restart, process: std::process::id(), earlier_actions }
    });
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

extern "C" fn on_abort(_: c_int, info: *mut siginfo_t, _: *mut c_void) {
    let mut stack = stack_t { ss_sp: ptr::null_mut(), ss_flags: 0, ss_size: 0 };
    // SAFETY: `stack` is only written to.
    unsafe { sigaltstack(ptr::null(), &raw mut stack) };
    // This handler has not asked for the spare stack. If it is there, it is inside the one that reports overflows.
    let has_overflowed = stack.ss_flags & SS_ONSTACK != 0;
    if is_own_doing(info) {
        hold_back(match (has_overflowed, thread::panicking()) {
            (true, _) => Offence::StackOverflow,
            (false, true) => Offence::DoublePanic,
            (false, false) => Offence::Abort,
        });
    }
    pass_on(SIGABRT, info);
}

fn fault_action() -> SigAction {
    SigAction::new(SigHandler::SigAction(on_fault), SaFlags::SA_SIGINFO | SaFlags::SA_ONSTACK, SigSet::empty())
}

extern "C" fn on_fault(number: c_int, info: *mut siginfo_t, context: *mut c_void) {
    let Ok(signal) = Signal::try_from(number) else { return };
    if !is_own_doing(info) {
        return pass_on(signal, info);
    }
    if !earlier_action(signal).is_some_and(|earlier| recovers(earlier, signal, info, context)) {
        hold_back(Offence::Fault);
        pass_on(signal, info);
    }
}

/// Gives the fault to the handler that the process had before. The standard library's aborts if it is an overflow.
///
/// One that gives up sets another action, or has asked for that. One that does neither has dealt with the fault, as
/// an engine for WebAssembly does with a trap.
fn recovers(earlier: &SigAction, signal: Signal, info: *mut siginfo_t, context: *mut c_void) -> bool {
    match earlier.handler() {
        SigHandler::SigAction(handler) => handler(signal as c_int, info, context),
        SigHandler::Handler(handler) => handler(signal as c_int),
        SigHandler::SigDfl | SigHandler::SigIgn => return false,
    }
    // SAFETY: as when it was first set. Another thread may fault too.
    let left = unsafe { sigaction(signal, &fault_action()) };
    left.is_ok_and(|left| left.handler() == fault_action().handler())
        && !earlier.flags().contains(SaFlags::SA_RESETHAND)
}

extern "C" fn on_exit() {
    hold_back(Offence::Exit);
}

/// The C library's has no hook, so the program is linked with this one in its place.
// SAFETY: it does what that does, and may likewise be called in a signal's handler or a forked child.
#[unsafe(no_mangle)]
extern "C" fn _exit(status: c_int) -> ! {
    // A signal's handler has its signal blocked, and has nothing to do with the code that it has interrupted.
    if SigSet::thread_get_mask().is_ok_and(|blocked| blocked.iter().next().is_none()) {
        hold_back(Offence::Exit);
    }
    loop {
        // SAFETY: it touches no memory.
        unsafe { syscall(SYS_exit_group, status) };
    }
}

// SAFETY: it is another name for the same.
#[unsafe(export_name = "_Exit")]
extern "C" fn exit_at_once(status: c_int) -> ! {
    _exit(status)
}

/// Whether the processor raised the signal on this thread, or the thread itself did. One that is sent to the whole
/// process, even from inside, lands on any thread.
fn is_own_doing(info: *mut siginfo_t) -> bool {
    // SAFETY: as below, and with that code it has a sender.
    is_from_processor(info) || unsafe { (*info).si_code == SI_TKILL && (*info).si_pid() == getpid() }
}

fn is_from_processor(info: *mut siginfo_t) -> bool {
    // SAFETY: the system gives a valid `info` to a handler that asked for one.
    unsafe { (*info).si_code > 0 }
}

/// Returns only if the application's code is not to blame, or the process cannot be started anew.
fn hold_back(offence: Offence) {
    // A child that the code has forked must not become a second node.
    let Some(caught) = CAUGHT.get().filter(|caught| caught.process == std::process::id()) else { return };
    let Some(visit) = Doorway::of_this_thread().and_then(Doorway::glimpse) else { return Stray::hold_this_thread() };
    // It is taken, since a restart that fails aborts, and so comes here again.
    let Some(aborted) = ABORTED.take() else { return };
    aborted.0.store(OFFENCES.iter().position(|&it| it == offence).map_or(0, |place| place as u8 + 1), Release);
    thread::sleep(HELD_FOR);
    codec::with_small(&Note::Aborted(visit.errand, offence), |note| (caught.restart)(note));
}

fn earlier_action(signal: Signal) -> Option<&'static SigAction> {
    CAUGHT.get()?.earlier_actions.iter().find(|(it, _)| *it == signal).map(|(_, action)| action)
}

/// The processor raises a fault again as soon as its handler has returned, and then it comes with its address.
fn pass_on(signal: Signal, info: *mut siginfo_t) {
    let default = SigAction::new(SigHandler::SigDfl, SaFlags::empty(), SigSet::empty());
    // SAFETY: it is the action that the process had before, or the system's own.
    _ = unsafe { sigaction(signal, earlier_action(signal).unwrap_or(&default)) };
    if !is_from_processor(info) {
        _ = raise(signal);
    }
}
