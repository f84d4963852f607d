//! CPU affinity: while a node is busy, its shard threads have cores that its other threads keep off.
//!
//! The kernel often wakes a thread onto a core where a shard thread polls, and one of them then waits for milliseconds,
//! whatever their priorities. All the nodes of a host divide its cores alike, so they need not agree on anything. Other
//! programs may want the same cores, so a monitor undoes the division when the shard threads have to wait.
//! `journal/cores-for-shard-threads.md` has the gain. A host of many small nodes gives each its [`own_core`] instead.

mod own_core;
mod policy;

use std::{
    fs,
    sync::{
        Mutex, MutexGuard, OnceLock, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use nix::{
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    unistd::Pid,
};
use rustc_hash::FxHashMap;

use self::{
    own_core::{Contention, Overflow},
    policy::{Load, Policy},
};
use crate::runtime::{cores::Cores, utilization::Schedstat};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Of the cores. HTTP, outside calls and the store need the rest.
const MOST_RESERVED: f32 = 0.65;
const TRIES_FOR_THE_LOCK: u32 = 100;
const THIS_THREAD: Pid = Pid::from_raw(0);

/// Affinities are changed only under this lock, and never while it holds nothing.
static MONITOR: Mutex<Option<Monitor>> = Mutex::new(None);

static DIVISION: OnceLock<Division> = OnceLock::new();

static HAS_OWN_CORE: AtomicBool = AtomicBool::new(false);

/// Each with its times at the last look.
type Threads = FxHashMap<Pid, (Schedstat, [Duration; 2])>;

struct Monitor {
    division: &'static Division,
    shard_threads: Threads,
    main_thread: Option<Pid>,
    /// Only on a node that has a seat: the threads for HTTP and calls, which share the main thread's core.
    edge: Option<(Threads, Contention)>,
    overflow: Overflow,
    policy: Policy,
    is_divided: bool,
    last_look: Duration,
}

struct Division {
    all: CpuSet,
    for_main: CpuSet,
    for_shards: CpuSet,
    for_others: CpuSet,
}

/// Lasts as long as the process. This is only tuning, so it does nothing where the system refuses any part of it.
pub fn start_monitor(cores: Cores) {
    let Some(division) = Division::of_this_process(cores) else { return };
    let division = DIVISION.get_or_init(|| division);
    let (shard_threads, main_thread, overflow, policy, is_divided, last_look) = Default::default();
    let edge = cores.seat.map(|_| Default::default());
    *monitor() = Some(Monitor { division, shard_threads, main_thread, edge, overflow, policy, is_divided, last_look });
    let began = Instant::now();
    let look = move || monitor().as_mut().map(|monitor| monitor.look(began.elapsed()));
    let _ = thread::Builder::new().name("affinity".into()).spawn(move || {
        while look().is_some() {
            thread::sleep(LOOK_EVERY);
        }
    });
}

pub fn register_shard_thread(is_main: bool) {
    if let Some(monitor) = &mut *monitor() {
        add_this_thread(&mut monitor.shard_threads);
        monitor.main_thread = is_main.then(nix::unistd::gettid).or(monitor.main_thread);
    }
}

/// For a thread that serves HTTP or makes calls.
pub fn register_edge_thread() {
    monitor().iter_mut().flat_map(|monitor| &mut monitor.edge).for_each(|(threads, _)| add_this_thread(threads));
}

fn add_this_thread(threads: &mut Threads) {
    if let Some(schedstat) = Schedstat::of_this_thread()
        && let Some(times) = schedstat.read()
    {
        threads.insert(nix::unistd::gettid(), (schedstat, times));
    }
}

/// Whether the node's threads are now taking turns on their [`own_core`].
pub fn has_own_core() -> bool {
    HAS_OWN_CORE.load(Relaxed)
}

/// For a thread that is about to `exec`, since the new program would take this thread's cores for all that there are.
/// It allocates nothing, and does without the lock if need be: the thread that has it may be the one that has crashed.
pub fn stop_monitor() {
    let try_lock = |_| MONITOR.try_lock().inspect_err(|_| thread::sleep(LOOK_EVERY / 10)).ok();
    // A signal's handler may not free memory either.
    std::mem::forget((0..TRIES_FOR_THE_LOCK).find_map(try_lock).and_then(|mut monitor| monitor.take()));
    if let Some(division) = DIVISION.get() {
        division.move_thread(THIS_THREAD, &division.all);
        if has_own_core() {
            own_core::set_waits_for_its_turn(THIS_THREAD, false);
        }
    }
}

fn monitor() -> MutexGuard<'static, Option<Monitor>> {
    MONITOR.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Monitor {
    fn look(&mut self, now: Duration) {
        let (load, was_divided) = (self.measure_load(now), self.is_divided);
        self.is_divided = self.policy.should_divide(now, load);
        HAS_OWN_CORE.store(self.is_divided && self.edge.is_some(), Relaxed);
        // A new thread has the cores of the one that started it, so each look goes through them all.
        if self.is_divided || was_divided {
            let mut others = vec![];
            for thread in threads_of_this_process() {
                let is_edge = self.edge.as_ref().is_some_and(|(threads, _)| threads.contains_key(&thread));
                if is_edge && self.is_divided != was_divided {
                    own_core::set_waits_for_its_turn(thread, self.is_divided);
                }
                let cores = match self.is_divided {
                    false => &self.division.all,
                    true if is_edge || self.main_thread == Some(thread) => &self.division.for_main,
                    true if self.shard_threads.contains_key(&thread) => &self.division.for_shards,
                    true => {
                        others.push(thread);
                        if self.overflow.is_on { &self.division.all } else { &self.division.for_others }
                    }
                };
                self.division.move_thread(thread, cores);
            }
            if has_own_core() {
                let waits = others.into_iter().filter_map(|it| Schedstat::of_thread(it.as_raw())?.read());
                self.overflow.note(now, waits.map(|[_, waited]| waited).sum());
            }
        }
    }

    fn measure_load(&mut self, now: Duration) -> Load {
        let span = now - std::mem::replace(&mut self.last_look, now);
        let times = take_times(&mut self.shard_threads);
        let [running, waiting] = times.map(|sum| sum.div_duration_f32(span * self.shard_threads.len().max(1) as u32));
        let Some((threads, contention)) = &mut self.edge else { return Load { running, waiting } };
        // Waits on either of a seat's cores count in full.
        let load = Load { running, waiting: times[1].div_duration_f32(span) };
        contention.correct(load, take_times(threads)[0].div_duration_f32(span), self.is_divided)
    }
}

/// How long the threads have run and waited since the last call, in all. Also forgets those that have ended.
fn take_times(threads: &mut Threads) -> [Duration; 2] {
    let mut sums = [Duration::ZERO; 2];
    threads.retain(|_, (schedstat, before)| {
        let Some(times) = schedstat.read() else { return false };
        sums = [0, 1].map(|kind| sums[kind] + times[kind].saturating_sub(before[kind]));
        *before = times;
        true
    });
    sums
}

impl Division {
    /// `None` if there are too few cores. Also under a CPU quota, since the cores are then shared with other containers.
    fn of_this_process(node: Cores) -> Option<Division> {
        let reserved = node.shard_threads as f32 / node.share;
        if node.seat.is_none() && (!node.has_spare || reserved > MOST_RESERVED) {
            return None;
        }
        let all = sched_getaffinity(THIS_THREAD).ok()?;
        let cores: Vec<_> = (0..CpuSet::count()).filter(|&core| all.is_set(core) == Ok(true)).collect();
        if cores.len() != thread::available_parallelism().ok()?.get() {
            return None;
        } else if let Some(seat) = node.seat {
            return own_core::division(all, &cores, seat);
        }
        let (for_shards, for_others) = cores.split_at((reserved * cores.len() as f32).round() as usize);
        let for_shards = set_of(for_shards)?;
        Some(Division { all, for_main: for_shards, for_shards, for_others: set_of(for_others)? })
    }

    /// Leaves a thread alone if the application or an operator has chosen its cores.
    fn move_thread(&self, thread: Pid, cores: &CpuSet) {
        let is_ours =
            |current: &CpuSet| [&self.all, &self.for_main, &self.for_shards, &self.for_others].contains(&current);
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
            let division = Division { all, for_main: first, for_shards: first, for_others: all };
            division.move_thread(THIS_THREAD, &first);
            assert_eq!(current(), first);

            Division { all, for_main: all, for_shards: all, for_others: all }.move_thread(THIS_THREAD, &all);
            assert_eq!(current(), first);
            division.move_thread(THIS_THREAD, &all);
            assert_eq!(current(), all);
        };
        thread::spawn(test).join().unwrap();
    }
}
