//! The [`Aim`] that an order must have, which makes a refusal final: it voids the aims that earlier tries have fetched.
//!
//! A shard's own refusals are counted here, by what was refused. An ingress refuses by its tokens and manifests, which change
//! only with the layout, so an aim holds for one version of that.

use xxhash_rust::xxh3::xxh3_64;

use super::{Workflows, refused_orders::group_of};
use crate::{
    Aim, Micros, Response, RunId, RunOrder, Slots, Unavailable, codec,
    context::{Context, Environment},
    message::ClientId,
    shard::executor::Executor,
};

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
