//! Wakes a task at an exact time. Tokio's own timer is up to a millisecond late, which would be counted as latency.

use std::{io, time::Instant};

#[cfg(target_os = "linux")]
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

#[cfg(target_os = "linux")]
pub struct Pacer(tokio::io::unix::AsyncFd<std::os::fd::OwnedFd>);

#[cfg(target_os = "linux")]
impl Pacer {
    pub fn new() -> io::Result<Pacer> {
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` stays open, and stays the same descriptor, for as long as it is owned.
        Ok(Pacer(unsafe { tokio::io::unix::AsyncFd::register_with_interest(timer, tokio::io::Interest::READABLE) }?))
    }

    pub async fn wait_until(&self, time: Instant) -> io::Result<()> {
        while let Some(wait) = time.checked_duration_since(Instant::now()).filter(|wait| !wait.is_zero()) {
            let it_value = Timespec::try_from(wait).map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            // Setting the timer also clears its last expiry, so it never has to be read.
            rustix::time::timerfd_settime(self.0.get_ref(), TimerfdTimerFlags::empty(), &once)?;
            self.0.readable().await?.clear_ready();
        }
        Ok(())
    }
}

/// Without timerfd, lateness shows in the report's send lag.
#[cfg(not(target_os = "linux"))]
pub struct Pacer;

#[cfg(not(target_os = "linux"))]
impl Pacer {
    pub fn new() -> io::Result<Pacer> {
        Ok(Pacer)
    }

    pub async fn wait_until(&self, time: Instant) -> io::Result<()> {
        tokio::time::sleep_until(time.into()).await;
        Ok(())
    }
}
