//! Running all nodes of a crowded trial host at the same addresses in memory, by turning off their ASLR.
//!
//! A core predicts branches by their addresses. Nodes that share a core run the same code, but at random addresses each finds the
//! predictor trained for another. A light node's turn runs most of its branches once, so it then misses nearly all of them.
//! See `journal/cold-predictors.md`.

use std::{net::SocketAddr, process::Command};

use crate::cluster::{Place, Plan};

/// A small machine with a few nodes may be in real use, behind a proxy.
const LEAST_NODES: usize = 8;

/// Random addresses make a flaw in memory safety harder to exploit, so only a trial that no other host can reach does without.
pub fn suit(plan: &Plan) -> bool {
    plan.machine.is_none() && is_trial(&plan.places) && tidewater_node::is_crowded_by(plan.places.len())
}

fn is_trial(places: &[Place]) -> bool {
    let is_local = |address: SocketAddr| address.ip().is_loopback();
    places.len() >= LEAST_NODES && places.iter().all(|it| is_local(it.listen) && it.ingress.is_none_or(is_local))
}

/// This is only tuning, so the process starts all the same where the system refuses, as most containers do.
pub fn give_to(command: &mut Command) {
    #[cfg(target_os = "linux")]
    {
        use std::os::unix::process::CommandExt;

        use nix::libc::{ADDR_NO_RANDOMIZE, c_ulong, personality};
        const ONLY_READ: c_ulong = 0xffff_ffff;
        let ask = || {
            // SAFETY: it takes and gives plain numbers.
            if let present @ 0.. = unsafe { personality(ONLY_READ) } {
                // SAFETY: likewise.
                unsafe { personality((present | ADDR_NO_RANDOMIZE) as c_ulong) };
            }
            Ok(())
        };
        // SAFETY: it makes only system calls, as is allowed between a fork and an exec.
        unsafe { command.pre_exec(ask) };
    }
    #[cfg(not(target_os = "linux"))]
    let _ = command;
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(listen: &str, ingress: &str) -> Place {
        let (listen, ingress) = (listen.parse().unwrap(), ingress.parse().ok());
        Place { machine: "m".into(), listen, ingress, host_name: None }
    }

    #[test]
    fn nodes_keep_random_addresses_if_they_are_few_or_another_host_can_reach_any() {
        let with = |others, last| is_trial(&[vec![place("127.0.0.2:1", "127.0.0.2:2"); others], vec![last]].concat());
        assert!(with(7, place("127.0.0.1:1", "")));
        assert!(!with(6, place("127.0.0.1:1", "")));
        assert!(!with(79, place("192.0.2.1:1", "")));
        assert!(!with(79, place("127.0.0.1:1", "0.0.0.0:2")));
    }
}
