//! Picks the worker for a request: a fixed order of preference, with overflow by measured delay.
//!
//! A worker spends more on waking up than on a step, so a thread keeps to its first choice, where batches form. But one
//! Python or Node process is one core. So the next choice gets the request once the first's queue is longer by a handicap.
//! Workers that poll need no waking, so they come first, and a request joins the shortest of their queues.

use super::{ConnectionId, WorkerInfo, Workers, connection::Connection, setbacks::History};
use crate::{HandlerId, MILLISECOND, Micros};

const HANDICAP: Micros = 500;
/// Behind workers that poll, one that sleeps has cold caches and uncompiled code.
const HANDICAP_OF_A_SPARE: Micros = 5 * MILLISECOND;
/// Up to this, a polling worker's delay says more about one ping's luck than about its queue.
const JITTER: Micros = MILLISECOND;

fn tier_of(worker: &WorkerInfo) -> (bool, bool) {
    (!worker.is_local, !worker.polls)
}

fn handicap_between(worker: &WorkerInfo, next: &WorkerInfo) -> Micros {
    match (worker.polls, next.polls) {
        (true, true) if worker.is_local == next.is_local => 0,
        (true, false) => HANDICAP_OF_A_SPARE,
        _ => HANDICAP,
    }
}

impl Workers {
    /// Each of the cluster's threads begins a tier at another worker, which spreads them evenly.
    pub(super) fn rank(&mut self) {
        let mut order: Vec<_> = self.connections.iter().filter(|(_, it)| !it.is_draining).collect();
        order.sort_by_key(|(_, it)| (tier_of(&it.worker), &it.worker.id));
        self.ranked.clear();
        for (&id, connection) in order {
            connection.worker.time_limits.keys().for_each(|&handler| self.ranked.entry(handler).or_default().push(id));
        }
        let tier = |id: &ConnectionId| tier_of(&self.connections[id].worker);
        let tiers = self.ranked.values_mut().flat_map(|all| all.chunk_by_mut(|one, next| tier(one) == tier(next)));
        tiers.for_each(|equals| equals.rotate_left(self.thread_number % equals.len()));
    }

    pub(super) fn holders_of(&self, handler: HandlerId) -> impl Iterator<Item = (ConnectionId, &Connection)> + Clone {
        self.ranked.get(&handler).into_iter().flatten().map(|&id| (id, &self.connections[&id]))
    }

    /// Whether some worker could take over from one that has stalled. In an overload all seem stalled by turns, and doing
    /// their work twice would only deepen it.
    pub(super) fn has_prompt_worker(&self, handler: HandlerId) -> bool {
        self.holders_of(handler).any(|(_, it)| it.takes(0, self.now) && it.is_prompt(self.now))
    }

    /// `None` if the request must wait.
    pub(super) fn choose(
        &self,
        handler: HandlerId,
        bytes: usize,
        preferred_build: Option<&str>,
        history: Option<&History>,
    ) -> Option<ConnectionId> {
        let fitting = self.holders_of(handler).filter(|(_, it)| history.is_none_or(|past| past.allows(&it.worker)));
        let is_preferred = |it: &Connection| Some(&*it.worker.build) == preferred_build && !it.is_stalled(self.now);
        let has_preferred = preferred_build.is_some() && fitting.clone().any(|(_, it)| is_preferred(it));
        let fitting = fitting.filter(|(_, it)| !has_preferred || is_preferred(it));
        // Workers often die together. A request that went to one which was dead already would be suspected twice.
        let is_ready = |(_, it): &(_, &Connection)| {
            it.takes(bytes, self.now)
                && it.has_share_for(handler, self.now)
                && history.is_none_or(|past| it.alive_at >= past.last_suspected)
        };
        if history.is_some_and(History::must_run_alone) {
            // Every thread picks the same worker, so that the others go on serving.
            let responsive = fitting.filter(|(_, it)| !it.is_stalled(self.now));
            return responsive.min_by_key(|(_, it)| &it.worker.id).filter(is_ready).map(|(id, _)| id);
        }
        let (mut best, mut least_cost, mut handicap, mut previous) = (None, (Micros::MAX, 0), 0, None);
        for (id, connection) in fitting.filter(is_ready) {
            let worker = &*connection.worker;
            handicap += previous.replace(worker).map_or(0, |previous| handicap_between(previous, worker));
            if least_cost <= (handicap, 0) {
                break;
            }
            let delay = connection.delay(self.now).saturating_sub(if worker.polls { JITTER } else { 0 });
            let cost = (handicap + delay, connection.open_from_earlier_turns());
            if cost < least_cost {
                (best, least_cost) = (Some(id), cost);
            }
        }
        best
    }
}
