//! The [`Aim`] that an order must have, which makes a refusal final: it voids the aims that earlier tries have fetched.
//!
//! A shard's own refusals are counted here, by what was refused. An ingress refuses by its tokens and manifests, which change
//! only with the layout, so an aim holds for one version of that.

use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Workflows;
use crate::{Aim, Micros, Response, RunId, RunOrder, RuntimeVersion, codec, context::Environment};

/// Orders are grouped by a hash, which bounds the memory. A collision costs an order one more aim, or a retry.
type Group = u16;

#[derive(Default)]
pub struct RefusedOrders(FxHashMap<Group, Refused>);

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
            let refused = self.0.entry(group_of(key, order)).or_default();
            *refused = Refused { count: refused.count + 1, latest: now };
        }
    }

    fn of(&self, key: &[u8], order: &RunOrder) -> Option<Refused> {
        self.0.get(&group_of(key, order)).copied()
    }
}

impl Workflows {
    /// With no `run`, it is for a signal that would start one. A cancellation that finds no run voids that too.
    pub(super) fn aim_for(&self, key: &[u8], order: &RunOrder, run: Option<RunId>, env: &Environment) -> Aim {
        let refusals = |order| self.refused_orders.of(key, order).map_or(0, |refused| refused.count);
        let target = run.map(|run| self.live[&run].execution).ok_or_else(|| refusals(&RunOrder::Cancel));
        let execution = xxh3_64(&codec::encode(&(target, refusals(order), env.layout.version)));
        Aim { home: self.shard, incarnation: self.incarnation, execution }
    }

    pub(super) fn offer_aim(&self, aim: Aim, key: &[u8], order: &RunOrder, env: &Environment) -> Response {
        match self.refused_orders.of(key, order).filter(|_| env.layout.runtime_version >= RuntimeVersion::V23) {
            Some(refused) => Response::TakeAimAfterRefusal { aim, since: env.now - refused.latest },
            None => Response::TakeAim(aim),
        }
    }
}
