//! The [`Aim`] that an order must have, which makes a refusal final: it voids the aims that earlier tries have fetched.
//!
//! A shard's own refusals are counted here, by what was refused. An ingress refuses by its tokens and manifests, which change
//! only with the layout, so an aim holds for one version of that.

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Workflows;
use crate::{
    Aim, Micros, Response, RunId, RunOrder, Slots, Unavailable, codec,
    context::{Context, Environment},
    message::ClientId,
    shard::executor::Executor,
};

/// Orders are grouped by a hash, which bounds the memory. A collision costs an order one more aim, or a retry.
type Group = u16;

#[derive(Default)]
pub struct RefusedOrders {
    groups: FxHashMap<Group, Refused>,
    last_turns: FxHashMap<Group, PassedTurn>,
    /// Until then an earlier leader, or the shard that this one was split from, may have refused anything.
    unknown_until: Micros,
    slots: Option<Slots>,
}

#[derive(Clone, Copy, Default)]
struct Refused {
    count: u64,
    latest: Micros,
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
fn group_of(key: &[u8], order: &RunOrder) -> Group {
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
        let only_reads = matches!(order, RunOrder::Describe | RunOrder::View { .. });
        if !only_reads && matches!(response, Response::NotFound | Response::Answer(Err(_))) {
            let refused = self.groups.entry(group_of(key, order)).or_default();
            *refused = Refused { count: refused.count + 1, latest: now };
        }
    }

    /// Lets a request pass, unless a newer one has, or an older one whose turn would win over this one's.
    fn pass(&mut self, key: &[u8], group: Group, arrived: Micros, turn: Option<u64>) -> bool {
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

    fn of(&self, key: &[u8], order: &RunOrder) -> Refused {
        self.groups.get(&group_of(key, order)).copied().unwrap_or_default()
    }
}

impl Workflows {
    /// With no `run`, it is for a signal that would start one. A cancellation that finds no run voids that too.
    pub(super) fn aim_for(&self, key: &[u8], order: &RunOrder, run: Option<RunId>, env: &Environment) -> Aim {
        let refusals = |order| self.refused_orders.of(key, order).count;
        let target = run.map(|run| self.live[&run].execution).ok_or_else(|| refusals(&RunOrder::Cancel));
        let execution = xxh3_64(&codec::encode(&(target, refusals(order), env.layout.version)));
        Aim { home: self.shard, incarnation: self.incarnation, execution }
    }

    pub(super) fn offer_aim(&self, aim: Aim, key: &[u8], order: &RunOrder, env: &Environment) -> Response {
        let latest = self.refused_orders.of(key, order).latest.max(self.refused_orders.unknown_until);
        Response::TakeAimAfterRefusal { aim, since: env.now - latest }
    }

    /// Each refusal waits for an entry to commit, so an earlier leader made none after this replica last heard from one.
    pub fn succeed_leader_heard_at(&mut self, time: Micros) {
        self.refused_orders.unknown_until = time;
    }

    pub fn note_open_slots(&mut self, slots: Slots, now: Micros) {
        if self.refused_orders.slots.replace(slots).is_some_and(|earlier| earlier != slots) {
            self.refused_orders.unknown_until = now;
        }
    }

    /// It counts as a refusal at the time when its client's request arrived. Like one, it is answered only at the barrier.
    pub(super) fn supersede(
        &mut self,
        client: ClientId,
        key: &[u8],
        (age, turn, aim): (Micros, Option<u64>, Option<Aim>),
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let (order, target) =
            (RunOrder::Supersede { age, turn }, Aim { home: self.shard, incarnation: self.incarnation, execution: 0 });
        if aim != Some(target) {
            return context.respond(client, self.offer_aim(target, key, &order, context));
        }
        if !self.refused_orders.pass(key, group_of(key, &order), context.now.saturating_sub(age), turn) {
            return context.respond(client, Response::Unavailable(Unavailable::TimedOut));
        }
        executor.vouch(client, Response::Done, context);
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
