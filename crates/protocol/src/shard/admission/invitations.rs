//! Starts that an ingress has been told to send after all, and that have not come yet.
//!
//! Each counts as if it were in the line already. Otherwise every ingress would be offered the same room.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use super::waitlist::{Seniority, room_for, seniority};
use crate::{IdDigest, MILLISECOND, Micros, context::Environment, shard::queue::MOST_WAITING};

/// Beyond the round trip. After that its client has probably left, and if not it comes like any other.
const GOOD_FOR: Micros = 250 * MILLISECOND;

/// Each with when it lapses.
#[derive(Default)]
pub struct Invitations(FxHashMap<IdDigest, (Seniority, Micros)>);

impl Invitations {
    /// Takes ids, each with how long it has been trying, and gives the positions of those that fit in the `room`.
    /// Only those who are at least as senior are in anyone's way, whether `waiting` or invited.
    pub fn issue(
        &mut self,
        tries: impl Iterator<Item = (IdDigest, Micros)>,
        room: usize,
        waiting: impl Fn(Seniority) -> usize,
        env: &Environment,
    ) -> Vec<u32> {
        let mut tries: Vec<_> = (0..).zip(tries).collect();
        tries.sort_by_key(|&(_, (_, has_tried_for))| Reverse(has_tried_for));
        let mut invited = vec![];
        for peers in tries.chunk_by(|(_, (_, one)), (_, (_, other))| seniority(*one) == seniority(*other)) {
            let seniority = seniority(peers[0].1.1);
            let ahead = waiting(seniority) + self.0.values().filter(|(other, _)| *other >= seniority).count();
            let left = room_for(seniority, room).saturating_sub(ahead).min(MOST_WAITING - self.0.len());
            for &(position, (id, _)) in peers.iter().take(left) {
                self.0.insert(id, (seniority, env.now + env.round_trip + GOOD_FOR));
                invited.push(position);
            }
            if left <= peers.len() {
                break;
            }
        }
        invited.sort_unstable();
        invited
    }

    pub fn redeem(&mut self, id: impl FnOnce() -> IdDigest) {
        if !self.0.is_empty() {
            self.0.remove(&id());
        }
    }

    pub fn tick(&mut self, now: Micros) {
        self.0.retain(|_, (_, lapses)| now < *lapses);
    }
}
