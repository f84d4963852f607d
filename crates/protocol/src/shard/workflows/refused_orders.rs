//! Counts the orders that a shard has refused, by what was refused. Their [aims](super::aims) follow from the counts.

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Micros, Response, RunOrder, Slots};

/// Orders are grouped by a hash, which bounds the memory. A collision costs an order one more aim, or a retry.
pub(super) type Group = u16;

#[derive(Default)]
pub struct RefusedOrders {
    groups: FxHashMap<Group, Refused>,
    last_turns: FxHashMap<Group, PassedTurn>,
    /// Until then an earlier leader, or the shard that this one was split from, may have refused anything.
    pub(super) unknown_until: Micros,
    pub(super) slots: Option<Slots>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Refused {
    pub(super) count: u64,
    pub(super) latest: Micros,
}

/// The latest turn with which a request has superseded others.
#[derive(Clone, Copy)]
struct PassedTurn {
    /// Turns under different keys cannot be compared.
    key_digest: u64,
    turn: u64,
    arrived: Micros,
}

/// A signal is known by its name and id, and any other order by its run alone.
pub(super) fn group_of(key: &[u8], order: &RunOrder) -> Group {
    let names: [&str; 2] = match order {
        RunOrder::Signal { name, id, .. }
        | RunOrder::UnreadableSignal { name, id, .. }
        | RunOrder::CheckSignal { name, id, .. }
        | RunOrder::SignalWithStart { name, id, .. } => [name, id],
        _ => ["", ""],
    };
    names.iter().fold(xxh3_64(key), |digest, name| xxh3_64_with_seed(name.as_bytes(), digest)) as Group
}

impl RefusedOrders {
    /// Call it when the response is decided, before that waits at the barrier.
    pub fn note(&mut self, key: &[u8], order: &RunOrder, response: &Response, now: Micros) {
        let only_reads = matches!(order, RunOrder::Describe | RunOrder::Journal | RunOrder::View { .. });
        if !only_reads && matches!(response, Response::NotFound | Response::Answer(Err(_))) {
            let refused = self.groups.entry(group_of(key, order)).or_default();
            *refused = Refused { count: refused.count + 1, latest: now };
        }
    }

    /// Lets a request pass, unless a newer one has, or an older one whose turn would win over this one's.
    pub(super) fn pass(&mut self, key: &[u8], group: Group, arrived: Micros, turn: Option<u64>) -> bool {
        let refused = self.groups.entry(group).or_default();
        if refused.latest > arrived + RunOrder::AGE_MARGIN {
            return false;
        }
        if let Some(own) = turn.map(|turn| PassedTurn { key_digest: xxh3_64(key), turn, arrived }) {
            let last = self.last_turns.entry(group).or_insert(own);
            if last.key_digest != own.key_digest || last.turn < own.turn {
                *last = own;
            } else if last.turn > own.turn && arrived > last.arrived + RunOrder::AGE_MARGIN {
                return false;
            }
        }
        refused.latest = refused.latest.max(arrived);
        true
    }

    pub(super) fn of(&self, key: &[u8], order: &RunOrder) -> Refused {
        self.groups.get(&group_of(key, order)).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SECOND;

    fn second_passes(first: (Micros, u64), key: &[u8], (arrived, turn): (Micros, u64)) -> bool {
        let mut orders = RefusedOrders::default();
        assert!(orders.pass(b"a", 0, first.0, Some(first.1)));
        orders.pass(key, 0, arrived, Some(turn))
    }

    #[test]
    fn of_two_requests_whose_turns_are_against_their_ages_only_one_passes() {
        let (older, newer) = ((0, 2), (SECOND, 1));
        assert!(!second_passes(older, b"a", newer) && !second_passes(newer, b"a", older));
    }

    #[test]
    fn a_turn_stops_no_copy_no_request_of_its_own_age_and_none_for_another_key() {
        assert!(second_passes((0, 2), b"a", (SECOND, 2)));
        assert!(second_passes((0, 2), b"a", (1, 1)));
        assert!(second_passes((0, 2), b"b", (SECOND, 1)));
    }
}
