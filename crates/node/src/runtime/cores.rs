//! How many threads a node runs, given its share of the host's cores.

use std::{num::NonZeroUsize, ops::Range};

use tidewater_protocol::{Layout, NodeId, Router};

use crate::Topology;

const MOST_SHARD_THREADS: usize = 16;
/// Below this share, a woken thread would mostly interrupt another node's turn.
const CROWDED_SHARE: f32 = 0.5;
/// A crowded host with fewer nodes has few cores, which other programs probably want too.
const CROWD: usize = 16;
/// From so many nodes on a host, if they have one or two whole cores each, each has a [`Seat`].
const MANY_NODES: usize = 8;
const SHARES_WITH_A_SEAT: Range<f32> = 1.0..3.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cores {
    /// The host's, divided among the nodes that run on it.
    pub share: f32,
    pub shard_threads: usize,
    pub async_threads: usize,
    /// Whether the host is large for its nodes.
    pub has_spare: bool,
    pub seat: Option<Seat>,
    /// Whether the shard threads yield to other nodes' for a moment before they sleep.
    pub polls_in_a_crowd: bool,
}

/// A node's number among those of its host, which says on which cores its threads take turns while it is busy.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Seat {
    pub number: usize,
    pub of: usize,
    /// With two, the main thread keeps no shards, and a second thread has them all.
    pub cores: usize,
}

impl Cores {
    pub fn of(node: NodeId, shape: &Topology, shard_threads: Option<usize>) -> Cores {
        let number = on_host_of(node, shape).take_while(|&other| other < usize::from(node.0)).count();
        let on_host = std::thread::available_parallelism().map_or(1, usize::from);
        Cores::for_one_of((number, nodes_on_host_of(node, shape)), on_host, shard_threads)
    }

    fn for_one_of((number, nodes): (usize, usize), on_host: usize, shard_threads: Option<usize>) -> Cores {
        let cores = Cores::for_share(on_host as f32 / nodes as f32);
        // An operator who has chosen the threads gets a seat only for one, since two would both have shards.
        let has_seat = cfg!(target_os = "linux") && nodes >= MANY_NODES && SHARES_WITH_A_SEAT.contains(&cores.share);
        let seat = (has_seat && shard_threads.is_none_or(|threads| threads == 1)).then(|| Seat {
            number,
            of: nodes,
            cores: shard_threads.unwrap_or(on_host / nodes),
        });
        let shard_threads = shard_threads.or(seat.map(|seat| seat.cores)).unwrap_or(cores.shard_threads);
        let is_crowd = cfg!(target_os = "linux") && nodes >= CROWD && cores.share < CROWDED_SHARE;
        let polls_in_a_crowd = is_crowd && std::env::var_os("TIDEWATER_NO_CROWD_POLLING").is_none();
        Cores { shard_threads, seat, polls_in_a_crowd, ..cores }
    }

    pub fn router(self, node: NodeId, layout: &Layout, runs_workflows: impl Fn(&str) -> bool) -> Router {
        let router = Router::new(layout, node, self.shard_threads, runs_workflows);
        if self.seat.is_some() { router.with_all_shards_on_the_last_thread() } else { router }
    }

    /// The utilization above which a shard thread polls for work. It never does without a core to itself.
    pub fn polls_above(self) -> f32 {
        match (self.share > self.shard_threads as f32, self.has_spare) {
            (false, _) => f32::INFINITY,
            (true, false) => 0.6,
            (true, true) => 0.35,
        }
    }

    /// On a crowded host, this thread and those that it starts wait for the end of another's turn when they are woken.
    ///
    /// That is `SCHED_BATCH`, which needs no privilege and keeps the priority. A policy that an operator has chosen stays.
    /// `journal/turns.md` has the gain.
    pub fn stop_preempting_if_crowded(self) {
        #[cfg(target_os = "linux")]
        if self.share < CROWDED_SHARE {
            use nix::libc::{SCHED_BATCH, SCHED_OTHER, sched_getscheduler, sched_param, sched_setscheduler};
            // SAFETY: all zeros are a valid `sched_param`, which outlives the call.
            unsafe {
                if sched_getscheduler(0) == SCHED_OTHER {
                    sched_setscheduler(0, SCHED_BATCH, &std::mem::zeroed::<sched_param>());
                }
            }
        }
    }

    fn for_share(share: f32) -> Cores {
        let cores = share as usize;
        let async_threads = ((cores + 1) / 3).max(1);
        // Passing messages between threads costs as much as a second thread gains, so it takes three to be worth it.
        // Shards are half of a saturated node's work.
        let shard_threads = if cores < 4 { 1 } else { (1 + cores / 2).min(MOST_SHARD_THREADS) };
        Cores { share, shard_threads, async_threads, has_spare: cores >= 8, seat: None, polls_in_a_crowd: false }
    }
}

/// How many shards a node can keep busy at once, if so many `nodes` share this host and each has its usual threads, or `threads`.
pub fn busy_threads(nodes: usize, threads: Option<usize>) -> NonZeroUsize {
    let threads = Router::threads_with_shards(threads.unwrap_or(Cores::for_share(share_among(nodes)).shard_threads));
    NonZeroUsize::new(threads.len()).unwrap_or(NonZeroUsize::MIN)
}

/// Whether so many nodes would have to take turns on each of this host's cores. It is never so on other systems than Linux.
pub fn is_crowded_by(nodes: usize) -> bool {
    cfg!(target_os = "linux") && share_among(nodes) < CROWDED_SHARE
}

fn share_among(nodes: usize) -> f32 {
    std::thread::available_parallelism().map_or(1, usize::from) as f32 / nodes as f32
}

pub fn nodes_on_host_of(node: NodeId, shape: &Topology) -> usize {
    on_host_of(node, shape).count()
}

fn on_host_of(node: NodeId, shape: &Topology) -> impl Iterator<Item = usize> {
    let host = |place: &crate::Place| (!place.listen.ip().is_loopback()).then(|| place.host());
    let own = host(&shape.places[usize::from(node.0)]);
    (0..shape.places.len()).filter(move |&other| host(&shape.places[other]) == own)
}

/// For a thread that works in short bursts. Woken onto a busy core, it then runs at once, and not milliseconds later.
/// It needs no privilege, and kernels before 6.12 ignore it. It does nothing to a thread that is not to preempt others.
pub fn ask_for_short_slices() {
    #[cfg(target_os = "linux")]
    {
        use nix::libc::{SCHED_BATCH, SYS_sched_getattr, SYS_sched_setattr, sched_attr, syscall};
        // SAFETY: all zeros are a valid `sched_attr`, and both calls are given its true size.
        unsafe {
            let mut attributes: sched_attr = std::mem::zeroed();
            if syscall(SYS_sched_getattr, 0, &raw mut attributes, size_of::<sched_attr>(), 0) == 0
                && attributes.sched_policy != SCHED_BATCH as u32
            {
                attributes.sched_runtime = 100_000;
                syscall(SYS_sched_setattr, 0, &raw const attributes, 0);
            }
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::thread;

    use nix::libc::{SCHED_BATCH, SCHED_OTHER, sched_getscheduler};

    use super::*;

    #[test]
    fn only_many_nodes_with_one_or_two_cores_each_have_seats_and_an_operators_threads_stay() {
        let threads_and_seat = |(nodes, on_host, threads)| {
            let cores = Cores::for_one_of((1, nodes), on_host, threads);
            (cores.shard_threads, cores.seat.map(|seat| seat.cores))
        };
        let usual = [(24, 27, None), (12, 27, None), (80, 27, None), (9, 27, None), (3, 4, None)];
        assert_eq!(usual.map(threads_and_seat), [(1, Some(1)), (2, Some(2)), (1, None), (1, None), (1, None)]);
        assert_eq!([(12, 27, Some(1)), (12, 27, Some(2))].map(threads_and_seat), [(1, Some(1)), (2, None)]);
    }

    #[test]
    fn only_on_a_crowded_host_do_a_nodes_threads_stop_preempting_others() {
        // SAFETY: it only reads a number.
        let policy = || unsafe { sched_getscheduler(0) };
        let policy_of_a_later_thread = |share| {
            let node = move || {
                Cores::for_share(share).stop_preempting_if_crowded();
                let later = thread::spawn(move || {
                    ask_for_short_slices();
                    policy()
                });
                later.join().unwrap()
            };
            thread::spawn(node).join().unwrap()
        };
        let when_crowded = if policy() == SCHED_OTHER { SCHED_BATCH } else { policy() };
        assert_eq!([27.0 / 80.0, 1.0].map(policy_of_a_later_thread), [when_crowded, policy()]);
    }
}
