//! The one place where the main thread sleeps: until a socket is ready, a time has come, or its notifier is called.

use std::{
    io,
    os::fd::RawFd,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use mio::{Events, Interest, Poll, Registry, Token, Waker, unix::SourceFd};

const NOTIFIER: Token = Token(usize::MAX);
const DISK: Token = Token(usize::MAX - 1);
const EVENTS_PER_WAIT: usize = 256;

/// Readiness is edge-triggered, and may be spurious.
#[derive(Clone, Copy, Debug)]
pub struct Ready {
    pub token: Token,
    pub readable: bool,
    pub writable: bool,
    /// The peer has closed, or the socket has failed.
    pub ended: bool,
}

/// Lets other threads ask for a turn. It costs a system call only if the main thread is asleep.
pub struct Notifier {
    rung: AtomicBool,
    asleep: AtomicBool,
    waker: Waker,
}

impl Notifier {
    pub fn notify(&self) {
        // Each side writes its own flag and then reads the other's, so at least one of them sees the other.
        self.rung.store(true, SeqCst);
        if self.asleep.swap(false, SeqCst) {
            self.waker.wake().expect("the poller's waker stays open");
        }
    }
}

pub struct Poller {
    poll: Poll,
    events: Events,
    notifier: Arc<Notifier>,
    was_notified: bool,
    #[cfg(target_os = "linux")]
    has_precise_wait: bool,
}

impl Poller {
    pub fn new() -> io::Result<Poller> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), NOTIFIER)?;
        Ok(Poller {
            poll,
            events: Events::with_capacity(EVENTS_PER_WAIT),
            notifier: Arc::new(Notifier { rung: false.into(), asleep: false.into(), waker }),
            was_notified: false,
            #[cfg(target_os = "linux")]
            has_precise_wait: true,
        })
    }

    pub fn registry(&self) -> io::Result<Registry> {
        self.poll.registry().try_clone()
    }

    /// Also wakes when the disk's descriptor turns readable, until that is closed.
    pub fn watch_disk(&self, descriptor: RawFd) -> io::Result<()> {
        self.poll.registry().register(&mut SourceFd(&descriptor), DISK, Interest::READABLE)
    }

    pub fn notifier(&self) -> Arc<Notifier> {
        self.notifier.clone()
    }

    /// Whether the notifier was called before the last wait ended.
    pub fn was_notified(&self) -> bool {
        self.was_notified
    }

    /// Replaces the contents of `ready`, and says whether a socket is ready or the notifier was called. Whatever a
    /// thread left before it rang must be collected after this returns.
    pub fn wait(&mut self, longest: Duration, ready: &mut Vec<Ready>) -> io::Result<bool> {
        ready.clear();
        self.notifier.asleep.store(!longest.is_zero(), SeqCst);
        let longest = if self.notifier.rung.load(SeqCst) { Duration::ZERO } else { longest };
        let waited = self.wait_for_sockets(longest, ready);
        self.notifier.asleep.store(false, SeqCst);
        self.was_notified = self.notifier.rung.load(SeqCst) && self.notifier.rung.swap(false, SeqCst);
        ready.retain(|ready| ready.token != NOTIFIER);
        waited.or_else(|error| if error.kind() == io::ErrorKind::Interrupted { Ok(()) } else { Err(error) })?;
        Ok(self.was_notified || !ready.is_empty())
    }

    fn wait_for_sockets(&mut self, longest: Duration, ready: &mut Vec<Ready>) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        if self.has_precise_wait {
            match linux::wait_precisely(&self.poll, longest, ready) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                    tracing::warn!(%error, "without epoll_pwait2 (Linux 5.11), timers are up to a millisecond late");
                    self.has_precise_wait = false;
                }
                waited => return waited,
            }
        }
        self.poll.poll(&mut self.events, Some(longest))?;
        ready.extend(self.events.iter().map(|event| Ready {
            token: event.token(),
            readable: event.is_readable(),
            writable: event.is_writable(),
            ended: event.is_read_closed() || event.is_error(),
        }));
        Ok(())
    }
}

/// Asks for timers that fire on time, on this thread and those that it starts. Linux's default is 50 µs late.
pub fn sharpen_timers() {
    #[cfg(target_os = "linux")]
    if let Err(error) = nix::sys::prctl::set_timerslack(1_000) {
        tracing::warn!(%error, "timers keep their default slack");
    }
}

/// On Linux mio rounds a timeout up to a millisecond, and a timerfd would cost a second system call each turn.
#[cfg(target_os = "linux")]
mod linux {
    use std::{io, mem::MaybeUninit, os::fd::AsRawFd, ptr, time::Duration};

    use nix::libc;

    use super::{EVENTS_PER_WAIT, Ready};

    pub fn wait_precisely(poll: &mio::Poll, longest: Duration, ready: &mut Vec<Ready>) -> io::Result<()> {
        let mut events = [MaybeUninit::<libc::epoll_event>::uninit(); EVENTS_PER_WAIT];
        // The kernel's own timespec, which is two 64-bit numbers on every architecture.
        let timeout = [longest.as_secs() as i64, i64::from(longest.subsec_nanos())];
        let (poll, room, no_signals) = (poll.as_raw_fd(), events.len(), ptr::null::<libc::sigset_t>());
        // SAFETY: `events` has room for `room` entries, and both pointers outlive the call.
        let count = unsafe {
            libc::syscall(libc::SYS_epoll_pwait2, poll, events.as_mut_ptr(), room, timeout.as_ptr(), no_signals, 0usize)
        };
        let count = usize::try_from(count).map_err(|_| io::Error::last_os_error())?;
        ready.extend(events[..count].iter().map(|event| {
            // SAFETY: the kernel filled in the first `count` entries.
            let event = unsafe { event.assume_init() };
            let has = |flags: i32| event.events & flags as u32 != 0;
            Ready {
                token: mio::Token(event.u64 as usize),
                readable: has(libc::EPOLLIN),
                writable: has(libc::EPOLLOUT),
                ended: has(libc::EPOLLRDHUP | libc::EPOLLHUP | libc::EPOLLERR),
            }
        }));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread, time::Instant};

    use super::*;

    #[test]
    fn no_ring_is_lost_whether_it_comes_before_or_during_the_sleep() {
        const FOR_EVER: Duration = Duration::from_secs(20);
        let mut poller = Poller::new().unwrap();
        let (notifier, (work, work_left), (done, done_seen)) = (poller.notifier(), mpsc::channel(), mpsc::channel());
        let ringer = thread::spawn(move || {
            for _ in 0..5_000 {
                work.send(()).unwrap();
                notifier.notify();
                done_seen.recv().unwrap()
            }
        });
        for _ in 0..5_000 {
            while work_left.try_recv().is_err() {
                let began = Instant::now();
                poller.wait(FOR_EVER, &mut vec![]).unwrap();
                assert!(began.elapsed() < FOR_EVER, "slept through a ring");
            }
            done.send(()).unwrap();
        }
        ringer.join().unwrap();
    }
}
