//! CPU affinity: while a node is busy, its shard threads have cores that its other threads keep off.
//!
//! The kernel often wakes a thread onto a core where a shard thread polls, and one of them then waits for milliseconds,
//! whatever their priorities. All the nodes of a host divide its cores alike, so they need not agree on anything. Other
//! programs may want the same cores, so a monitor undoes the division when the shard threads have to wait.
//! `journal/cores-for-shard-threads.md` has the gain.

mod policy;

use std::{
    fs,
    sync::{Mutex, MutexGuard, OnceLock, PoisonError},
    thread,
    time::{Duration, Instant},
};

use nix::{
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    unistd::Pid,
};
use rustc_hash::FxHashMap;

use self::policy::{Load, Policy};
use crate::runtime::{cores::Cores, utilization::Schedstat};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Of the cores. HTTP, outside calls and the store need the rest.
const MOST_RESERVED: f32 = 0.65;
const TRIES_FOR_THE_LOCK: u32 = 100;
const THIS_THREAD: Pid = Pid::from_raw(0);

/// Affinities are changed only under this lock, and never while it holds nothing.
static MONITOR: Mutex<Option<Monitor>> = Mutex::new(None);

static DIVISION: OnceLock<Division> = OnceLock::new();

struct Monitor {
    division: &'static Division,
    /// Each with its times at the last look.
    shard_threads: FxHashMap<Pid, (Schedstat, [Duration; 2])>,
    policy: Policy,
    is_divided: bool,
    last_look: Duration,
}

struct Division {
    all: CpuSet,
    for_shards: CpuSet,
    for_others: CpuSet,
}

/// Lasts as long as the process. This is only tuning, so it does nothing where the system refuses any part of it.
pub fn start_monitor(cores: Cores) {
    let Some(division) = Division::of_this_process(cores) else { return };
    let division = DIVISION.get_or_init(|| division);
    let (shard_threads, policy, is_divided, last_look) = Default::default();
    *monitor() = Some(Monitor { division, shard_threads, policy, is_divided, last_look });
    let began = Instant::now();
    let look = move || monitor().as_mut().map(|monitor| monitor.look(began.elapsed()));
    let _ = thread::Builder::new().name("affinity".into()).spawn(move || {
        while look().is_some() {
            thread::sleep(LOOK_EVERY);
        }
    });
}

pub fn register_shard_thread() {
    if let Some(monitor) = &mut *monitor()
        && let Some(schedstat) = Schedstat::of_this_thread()
        && let Some(times) = schedstat.read()
    {
        monitor.shard_threads.insert(nix::unistd::gettid(), (schedstat, times));
    }
}

/// For a thread that is about to `exec`, since the new program would take this thread's cores for all that there are.
/// It allocates nothing, and does without the lock if need be: the thread that has it may be the one that has crashed.
pub fn stop_monitor() {
    let try_lock = |_| MONITOR.try_lock().inspect_err(|_| thread::sleep(LOOK_EVERY / 10)).ok();
    // A signal's handler may not free memory either.
    std::mem::forget((0..TRIES_FOR_THE_LOCK).find_map(try_lock).and_then(|mut monitor| monitor.take()));
    if let Some(division) = DIVISION.get() {
        division.move_thread(THIS_THREAD, &division.all);
    }
}

fn monitor() -> MutexGuard<'static, Option<Monitor>> {
    MONITOR.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Monitor {
    fn look(&mut self, now: Duration) {
        let (load, was_divided) = (self.measure_load(now), self.is_divided);
        self.is_divided = self.policy.should_divide(now, load);
        // A new thread has the cores of the one that started it, so each look goes through them all.
        if self.is_divided || was_divided {
            for thread in threads_of_this_process() {
                let cores = match (self.is_divided, self.shard_threads.contains_key(&thread)) {
                    (false, _) => &self.division.all,
                    (true, true) => &self.division.for_shards,
                    (true, false) => &self.division.for_others,
                };
                self.division.move_thread(thread, cores);
            }
        }
    }

    /// Also forgets the threads that have ended.
    fn measure_load(&mut self, now: Duration) -> Load {
        let mut sums = [Duration::ZERO; 2];
        self.shard_threads.retain(|_, (schedstat, before)| {
            let Some(times) = schedstat.read() else { return false };
            sums = [0, 1].map(|kind| sums[kind] + times[kind].saturating_sub(before[kind]));
            *before = times;
            true
        });
        let whole = (now - std::mem::replace(&mut self.last_look, now)) * self.shard_threads.len().max(1) as u32;
        let [running, waiting] = sums.map(|sum| sum.div_duration_f32(whole));
        Load { running, waiting }
    }
}

impl Division {
    /// `None` if there are too few cores. Also under a CPU quota, since the cores are then shared with other containers.
    fn of_this_process(node: Cores) -> Option<Division> {
        let reserved = node.shard_threads as f32 / node.share;
        if !node.has_spare || reserved > MOST_RESERVED {
            return None;
        }
        let all = sched_getaffinity(THIS_THREAD).ok()?;
        let cores: Vec<_> = (0..CpuSet::count()).filter(|&core| all.is_set(core) == Ok(true)).collect();
        if cores.len() != thread::available_parallelism().ok()?.get() {
            return None;
        }
        let (for_shards, for_others) = cores.split_at((reserved * cores.len() as f32).round() as usize);
        Some(Division { all, for_shards: set_of(for_shards)?, for_others: set_of(for_others)? })
    }

    /// Leaves a thread alone if the application or an operator has chosen its cores.
    fn move_thread(&self, thread: Pid, cores: &CpuSet) {
        let is_ours = |current: &CpuSet| [&self.all, &self.for_shards, &self.for_others].contains(&current);
        if sched_getaffinity(thread).is_ok_and(|current| current != *cores && is_ours(&current)) {
            let _ = sched_setaffinity(thread, cores);
        }
    }
}

fn set_of(cores: &[usize]) -> Option<CpuSet> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|&core| set.set(core)).ok().map(|()| set)
}

fn threads_of_this_process() -> impl Iterator<Item = Pid> {
    let entries = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).map(Pid::from_raw)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_does_not_wait_for_a_monitor_that_is_stuck_with_its_lock() {
        let (_stuck, (stopped, heard)) = (monitor(), std::sync::mpsc::channel());
        thread::spawn(move || {
            stop_monitor();
            stopped.send(())
        });
        assert_eq!(heard.recv_timeout(Duration::from_secs(60)), Ok(()));
    }

    #[test]
    fn a_thread_gets_all_its_cores_back_unless_someone_else_has_chosen_them() {
        let test = || {
            let current = || sched_getaffinity(THIS_THREAD).unwrap();
            let all = current();
            let first = set_of(&[(0..CpuSet::count()).find(|&core| all.is_set(core).unwrap()).unwrap()]).unwrap();
            let division = Division { all, for_shards: first, for_others: all };
            division.move_thread(THIS_THREAD, &first);
            assert_eq!(current(), first);

            Division { all, for_shards: all, for_others: all }.move_thread(THIS_THREAD, &all);
            assert_eq!(current(), first);
            division.move_thread(THIS_THREAD, &all);
            assert_eq!(current(), all);
        };
        thread::spawn(test).join().unwrap();
    }
}
