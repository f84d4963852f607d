//! The [`Aim`] that an order must have, which makes a refusal final: it voids the aims that earlier tries have fetched.
//!
//! A shard's own refusals are counted here, by what was refused. An ingress refuses by its tokens and manifests, which change
//! only with the layout, so an aim holds for one version of that.

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Workflows;
use crate::{
    Aim, Micros, Response, RunId, RunOrder, RuntimeVersion, Slots, codec,
    context::{Context, Environment},
    message::ClientId,
    shard::executor::Executor,
};

/// Orders are grouped by a hash, which bounds the memory. A collision costs an order one more aim, or a retry.
type Group = u16;

#[derive(Default)]
pub struct RefusedOrders {
    groups: FxHashMap<Group, Refused>,
    /// Until then an earlier leader, or the shard that this one was split from, may have refused anything.
    unknown_until: Micros,
    slots: Option<Slots>,
}

#[derive(Clone, Copy, Default)]
struct Refused {
    count: u64,
    latest: Micros,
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
        if env.layout.runtime_version < RuntimeVersion::V23 {
            return Response::TakeAim(aim);
        }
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
        (age, aim): (Micros, Option<Aim>),
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let (order, target) =
            (RunOrder::Supersede { age }, Aim { home: self.shard, incarnation: self.incarnation, execution: 0 });
        if aim != Some(target) {
            return context.respond(client, self.offer_aim(target, key, &order, context));
        }
        let refused = self.refused_orders.groups.entry(group_of(key, &order)).or_default();
        refused.latest = refused.latest.max(context.now.saturating_sub(age));
        executor.vouch(client, Response::Done, context);
    }
}
