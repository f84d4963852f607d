//! A core for each of a host's many nodes, on which the node's threads take turns.
//!
//! With about one core a node, the kernel keeps moving threads to whichever core is idle, and each move costs an interrupt
//! and cold caches. So a busy node keeps its shard thread, HTTP and calls on one core. The shard thread polls there, and
//! yields to the others between its turns. They stay threads, so code that blocks in one stops no other.
//! `journal/a-core-for-each-node.md` has the gain.

use nix::sched::CpuSet;

use super::{Division, policy::Load, set_of};
use crate::runtime::cores::Seat;

/// The store and the followers need a core for about this many nodes.
const NODES_FOR_A_SPARE_CORE: usize = 12;
/// HTTP and calls may take this much of the core. More is held against the division, like another program's use.
const MOST_FOR_THE_EDGE: f32 = 0.45;
/// Nodes that have yet to go to their own cores cause waits too, so it takes some tenths of a second to give up.
const LOOKS_AVERAGED: f32 = 5.0;
const WEIGHT_OF_WAITS: f32 = 0.5;

pub fn division(all: CpuSet, cores: &[usize], Seat { number, of }: Seat) -> Option<Division> {
    let (for_nodes, spare) = cores.split_at_checked(of)?;
    let for_others = if spare.len() * NODES_FOR_A_SPARE_CORE >= of { set_of(spare)? } else { all };
    Some(Division { all, for_shards: set_of(&[for_nodes[number]])?, for_others })
}

/// Tells the waits that other programs cause from those for the node's own threads.
#[derive(Default)]
pub struct Contention(f32);

impl Contention {
    /// The shard thread's load, as the policy should see it. HTTP and calls ran for the share `edge` meanwhile.
    pub fn correct(&mut self, Load { running, waiting }: Load, edge: f32, is_divided: bool) -> Load {
        if !is_divided {
            // Its waits are what the division removes.
            self.0 = 0.0;
            return Load { running: running + waiting, waiting: 0.0 };
        }
        self.0 += ((waiting - edge.min(MOST_FOR_THE_EDGE)).max(0.0) - self.0) / LOOKS_AVERAGED;
        Load { running, waiting: self.0 * WEIGHT_OF_WAITS }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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
    fn each_node_has_another_core_and_the_store_keeps_off_them_only_if_enough_are_left() {
        let cores: Vec<_> = (2..29).collect();
        let all = set_of(&cores).unwrap();
        let of = |number, of| division(all, &cores, Seat { number, of }).map(|it| (it.for_shards, it.for_others));
        assert_eq!(of(0, 24), set_of(&[2]).zip(set_of(&[26, 27, 28])));
        assert_eq!(of(25, 26), set_of(&[27]).zip(Some(all)));
        assert_eq!(of(0, 28), None);
    }
}
