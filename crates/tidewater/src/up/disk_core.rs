//! Keeping other threads off a core that is busy with the disk's interrupts.
//!
//! A disk with one queue, as many virtual and SATA disks have, reports all its work to one core, and the syncs of a
//! whole cluster take most of that core. The scheduler does not count interrupts, so it sends threads there, and a
//! leader that runs at a third of its speed holds up every checkout. So while that lasts, a thread of ours sits on the
//! core to make it look as busy as it is. It gives way to anything else that needs to run. See `journal/real-disks.md`.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use nix::{
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    unistd::Pid,
};

/// With fewer, what is left of that core is too much to give up.
const LEAST_CORES: usize = 16;
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Ten thousand a second, which took about an eighth of a core.
const BUSY_INTERRUPTS: u64 = 2_500;
const THIS_THREAD: Pid = Pid::from_raw(0);

/// Lasts as long as the process. This is only tuning, so it ends quietly if the system refuses anything.
pub fn guard() {
    if thread::available_parallelism().is_ok_and(|cores| cores.get() >= LEAST_CORES) {
        thread::Builder::new().name("disk-core".into()).spawn(watch).ok();
    }
}

fn watch() -> Option<()> {
    let allowed = sched_getaffinity(THIS_THREAD).ok()?;
    let count = || disk_interrupts(&fs::read_to_string("/proc/softirqs").ok()?);
    let mut before = count()?;
    loop {
        let now = count()?;
        match swamped_core(&before, &now).filter(|&core| allowed.is_set(core) == Ok(true)) {
            Some(core) => occupy(core).ok()?,
            None => thread::sleep(LOOK_EVERY),
        }
        before = now;
    }
}

fn occupy(core: usize) -> nix::Result<()> {
    let mut only = CpuSet::new();
    only.set(core)?;
    sched_setaffinity(THIS_THREAD, &only)?;
    let began = Instant::now();
    while began.elapsed() < LOOK_EVERY {
        thread::yield_now();
    }
    Ok(())
}

/// For each core, since boot.
fn disk_interrupts(table: &str) -> Option<Vec<u64>> {
    let row = table.lines().find_map(|line| line.trim_start().strip_prefix("BLOCK:"))?;
    row.split_whitespace().map(|count| count.parse().ok()).collect()
}

/// The core that took many interrupts between two looks, and nearly all that there were.
fn swamped_core(before: &[u64], now: &[u64]) -> Option<usize> {
    let taken: Vec<u64> = now.iter().zip(before).map(|(now, before)| now.saturating_sub(*before)).collect();
    let total: u64 = taken.iter().sum();
    taken.iter().position(|&count| count >= BUSY_INTERRUPTS && 4 * count > 3 * total)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn swamped_after(counts: &str) -> Option<usize> {
        let read = |counts| disk_interrupts(&format!("  CPU0 CPU1 CPU2\n  TIMER: 90000 1 1\n  BLOCK: {counts}\n"));
        swamped_core(&read("800000 0 0").unwrap(), &read(counts).unwrap())
    }

    #[test]
    fn a_core_is_guarded_only_while_it_alone_serves_a_busy_disk() {
        assert_eq!(swamped_after("800012 0 9000"), Some(2));
        assert_eq!(swamped_after("800100 0 0"), None, "the disk was busy once, and is quiet now");
        assert_eq!(swamped_after("809000 9000 9000"), None, "the disk has a queue for each core");
    }
}
