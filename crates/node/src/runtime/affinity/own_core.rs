//! A core for each of a host's many nodes, on which the node's threads take turns.
//!
//! With a core or two a node, the kernel keeps moving threads to whichever core is idle, and each move costs an interrupt
//! and cold caches. So a busy node keeps its main thread, HTTP and calls on one core. The main thread polls there, and
//! yields to the others between its turns. They stay threads, so code that blocks in one stops no other. A second core
//! goes to a thread that has all the node's shards.
//! `journal/a-core-for-each-node.md` has the gain.

use std::time::Duration;

use nix::{
    libc::{SCHED_BATCH, SCHED_OTHER, sched_getscheduler, sched_param, sched_setscheduler},
    sched::CpuSet,
    unistd::Pid,
};

use super::{Division, policy::Load, set_of};
use crate::runtime::cores::Seat;

/// The store and the followers need a core for about this many nodes.
const NODES_FOR_A_SPARE_CORE: usize = 12;
/// HTTP and calls may take this much of the core. More is held against the division, like another program's use.
const MOST_FOR_THE_EDGE: f32 = 0.45;
/// Nodes that have yet to go to their own cores cause waits too, so it takes some tenths of a second to give up.
const LOOKS_AVERAGED: f32 = 5.0;
const WEIGHT_OF_WAITS: f32 = 0.5;
/// How many of the node's other threads wait for a core on average, from which they overflow, and below which they stop.
const OVERFLOW_FROM: f32 = 0.5;
const OVERFLOW_UNTIL: f32 = 0.1;

pub fn division(all: CpuSet, cores: &[usize], seat: Seat) -> Option<Division> {
    let (for_nodes, spare) = cores.split_at_checked(seat.of * seat.cores)?;
    let own = for_nodes.chunks(seat.cores).nth(seat.number)?;
    let for_others = if spare.len() * NODES_FOR_A_SPARE_CORE >= seat.of { set_of(spare)? } else { all };
    Some(Division { all, for_main: set_of(&own[..1])?, for_shards: set_of(&own[seat.cores - 1..])?, for_others })
}

/// Whether this thread, when woken, lets the main thread finish its turn. That is `SCHED_BATCH`, which keeps the thread's
/// short slices. A policy that an operator has chosen for the process stays.
pub fn set_waits_for_its_turn(thread: Pid, waits: bool) {
    // SAFETY: all zeros are a valid `sched_param`, which outlives the call.
    unsafe {
        if sched_getscheduler(Pid::this().as_raw()) == SCHED_OTHER {
            let policy = if waits { SCHED_BATCH } else { SCHED_OTHER };
            sched_setscheduler(thread.as_raw(), policy, &std::mem::zeroed::<sched_param>());
        }
    }
}

/// Tells the waits that other programs cause from those for the node's own threads.
#[derive(Default)]
pub struct Contention(f32);

impl Contention {
    /// The shard threads' load, as the policy should see it. HTTP and calls ran for the share `edge` meanwhile.
    pub fn correct(&mut self, Load { running, waiting }: Load, edge: f32, is_divided: bool) -> Load {
        if !is_divided {
            // Their waits are what the division removes.
            self.0 = 0.0;
            return Load { running: running + waiting, waiting: 0.0 };
        }
        self.0 += ((waiting - edge.min(MOST_FOR_THE_EDGE)).max(0.0) - self.0) / LOOKS_AVERAGED;
        Load { running, waiting: self.0 * WEIGHT_OF_WAITS }
    }
}

/// Lets the store, the followers and the application's own threads use any core while the spare ones are too few for them.
#[derive(Default)]
pub struct Overflow {
    pub is_on: bool,
    last_look: Duration,
    waited: Duration,
}

impl Overflow {
    /// Takes how long those threads have waited for a core, in all.
    pub fn note(&mut self, now: Duration, waited: Duration) {
        let waiting = waited.saturating_sub(self.waited).div_duration_f32(now - self.last_look);
        let is_on = waiting > if self.is_on { OVERFLOW_UNTIL } else { OVERFLOW_FROM };
        *self = Overflow { is_on, last_look: now, waited };
    }
}

#[cfg(test)]
mod tests {
    use super::{super::policy::Policy, *};

    /// For how many of 20 looks a busy node keeps its core, if its shard thread then waits for this share of the time.
    fn looks_divided(waiting: f32, edge: f32) -> usize {
        let (mut policy, mut contention, mut is_divided) = (Policy::default(), Contention::default(), false);
        let stays_divided = |&look: &u64| {
            let load = contention.correct(Load { running: 1.0 - waiting, waiting }, edge, is_divided);
            is_divided = policy.should_divide(Duration::from_millis(100 * look), load);
            is_divided
        };
        (0..20).take_while(stays_divided).count()
    }

    #[test]
    fn waits_for_the_nodes_own_threads_do_not_cost_it_its_core() {
        assert_eq!(looks_divided(0.4, 0.35), 20);
    }

    #[test]
    fn a_core_is_given_up_within_half_a_second_to_another_program_or_to_a_call_that_spins() {
        assert!((1..=5).contains(&looks_divided(0.65, 0.15)));
        assert!((1..=5).contains(&looks_divided(0.9, 0.9)));
    }

    #[test]
    fn other_threads_overflow_from_when_they_queue_until_they_hardly_wait() {
        let (mut overflow, mut waited) = (Overflow::default(), Duration::ZERO);
        let looks = (1..).zip([20, 90, 20, 5]).map(|(look, more)| {
            waited += Duration::from_millis(more);
            overflow.note(Duration::from_millis(100 * look), waited);
            overflow.is_on
        });
        assert_eq!(looks.collect::<Vec<_>>(), [false, true, true, false]);
    }

    #[test]
    fn each_node_has_other_cores_and_the_store_keeps_off_them_only_if_enough_are_left() {
        let list: Vec<_> = (2..29).collect();
        let all = set_of(&list).unwrap();
        let sets = |number, of, cores| {
            division(all, &list, Seat { number, of, cores }).map(|it| [it.for_main, it.for_shards, it.for_others])
        };
        let expected = |lists: [&[usize]; 3]| Some(lists.map(|cores| set_of(cores).unwrap()));
        assert_eq!(sets(0, 24, 1), expected([&[2], &[2], &[26, 27, 28]]));
        assert_eq!(sets(11, 12, 2), expected([&[24], &[25], &[26, 27, 28]]));
        assert_eq!(sets(25, 26, 1), expected([&[27], &[27], &list]));
        assert_eq!(sets(0, 28, 1), None);
    }
}
