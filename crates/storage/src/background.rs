//! Keeping background threads to the last third of the process's cores.
//!
//! The kernel often wakes a merge onto a core where a shard thread polls, and that thread then waits for milliseconds,
//! whatever their priorities. Only the background threads are confined, so the others may still use every core.
//! `journal/merges-and-the-tail.md` has the gain.

use std::sync::atomic::{AtomicBool, Ordering};

static IS_CONFINED: AtomicBool = AtomicBool::new(false);

/// For a process with cores to spare. It applies to the threads that start from now on.
pub fn confine_background_threads() {
    IS_CONFINED.store(true, Ordering::Relaxed);
}

/// Each background thread calls this first. The threads that it starts inherit its cores.
pub fn move_to_background_cores() {
    if IS_CONFINED.load(Ordering::Relaxed) {
        keep_to_last_third_of_cores();
    }
}

/// Failures are ignored, since a sandbox may refuse, and the node is then only slower.
#[cfg(target_os = "linux")]
fn keep_to_last_third_of_cores() {
    // The cores are those of the process's first thread, because this one may have inherited a third already.
    let cores = cores_of(Some(rustix::process::getpid()));
    let mut third = rustix::thread::CpuSet::new();
    cores.iter().rev().take(cores.len().div_ceil(3)).for_each(|&core| third.set(core));
    let _ = rustix::thread::sched_setaffinity(None, &third);
}

#[cfg(not(target_os = "linux"))]
fn keep_to_last_third_of_cores() {}

/// `None` stands for the calling thread.
#[cfg(target_os = "linux")]
fn cores_of(thread: Option<rustix::process::Pid>) -> Vec<usize> {
    let Ok(allowed) = rustix::thread::sched_getaffinity(thread) else { return Vec::new() };
    (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_is_confined_twice_has_the_last_third_of_the_cores_and_other_threads_keep_all() {
        let all = cores_of(None);
        let confined = std::thread::spawn(|| {
            keep_to_last_third_of_cores();
            keep_to_last_third_of_cores();
            cores_of(None)
        });
        assert_eq!(confined.join().unwrap(), all[all.len() * 2 / 3..]);
        assert_eq!(cores_of(None), all);
    }
}
