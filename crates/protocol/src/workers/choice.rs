//! Picks the worker for a request: rendezvous hashing, with overflow by measured delay.
//!
//! A worker spends as much on waking up as on a step, so a thread keeps to its first choice, where batches form. But one
//! Python or Node process is one core. So the next choice gets the request once the first's queue is longer by a handicap.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{ConnectionId, Workers, connection::Connection, setbacks::History};
use crate::{HandlerId, Micros};

const HANDICAP: Micros = 500;

impl Workers {
    pub(super) fn rank(&mut self) {
        let mut order: Vec<_> = self.connections.iter().filter(|(_, it)| !it.is_draining).collect();
        order.sort_by_key(|(_, it)| (!it.worker.is_local, xxh3_64_with_seed(it.worker.id.as_bytes(), self.seed)));
        self.ranked.clear();
        for (&id, connection) in order {
            connection.worker.time_limits.keys().for_each(|&handler| self.ranked.entry(handler).or_default().push(id));
        }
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
            it.takes(bytes, self.now) && history.is_none_or(|past| it.alive_at >= past.last_suspected)
        };
        if history.is_some_and(History::must_run_alone) {
            // Every thread picks the same worker, so that the others go on serving.
            let responsive = fitting.filter(|(_, it)| !it.is_stalled(self.now));
            return responsive.min_by_key(|(_, it)| &it.worker.id).filter(is_ready).map(|(id, _)| id);
        }
        let (mut best, mut least_cost) = (None, Micros::MAX);
        for (rank, (id, connection)) in (0..).zip(fitting.filter(is_ready)) {
            let cost = connection.delay(self.now) + rank * HANDICAP;
            if cost < least_cost {
                (best, least_cost) = (Some(id), cost);
            }
            if least_cost <= (rank + 1) * HANDICAP {
                break;
            }
        }
        best
    }
}
