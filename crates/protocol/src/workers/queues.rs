//! Requests that no worker has room for yet.

use std::collections::{BTreeMap, VecDeque};

use super::{Notice, Reply, Ticket, Workers};
use crate::{HandlerId, Micros, SECOND};

/// Each handler has its own bounds, so that a service with no worker holds up no other.
const MOST_REQUESTS: usize = 4096;
const MOST_BYTES: usize = 16 << 20;
/// A worker that is restarted sooner than this is not reported missing.
const MISSING_AFTER: Micros = SECOND;

#[derive(Default)]
pub struct Queues {
    by_handler: BTreeMap<HandlerId, Queue>,
    /// Requests that only some workers may take, or that have been sent before. None of them waits behind another.
    pub retries: Vec<Ticket>,
}

/// A ticket that is released stays until it reaches the front.
#[derive(Default)]
struct Queue {
    tickets: VecDeque<(Ticket, usize)>,
    bytes: usize,
}

impl Queues {
    pub fn is_empty(&self) -> bool {
        self.by_handler.is_empty() && self.retries.is_empty()
    }

    pub fn len(&self) -> usize {
        self.by_handler.values().map(|queue| queue.tickets.len()).sum::<usize>() + self.retries.len()
    }

    pub fn has_any_for(&self, handler: HandlerId) -> bool {
        self.by_handler.contains_key(&handler)
    }

    pub fn is_full_for(&self, handler: HandlerId) -> bool {
        self.by_handler.get(&handler).is_some_and(|it| it.tickets.len() >= MOST_REQUESTS || it.bytes >= MOST_BYTES)
    }

    pub fn push(&mut self, handler: HandlerId, ticket: Ticket, bytes: usize) {
        let queue = self.by_handler.entry(handler).or_default();
        queue.tickets.push_back((ticket, bytes));
        queue.bytes += bytes;
    }
}

impl Workers {
    /// Work that is under way goes first.
    pub(super) fn send_queued(&mut self) {
        let waiting = self.connections.iter().filter(|(_, it)| !it.activations.is_empty());
        waiting.map(|(&id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| self.send_activations(id));

        let Queues { mut by_handler, mut retries } = std::mem::take(&mut self.queues);
        retries.retain(|&ticket| !self.try_to_send(ticket));
        by_handler.retain(|_, queue| {
            while let Some((_, bytes)) = queue.tickets.pop_front_if(|(ticket, _)| self.try_to_send(*ticket)) {
                queue.bytes -= bytes;
            }
            !queue.tickets.is_empty()
        });
        self.queues = Queues { by_handler, retries };
    }

    pub(super) fn report_missing_workers(&mut self) {
        let unserved = self.queues.by_handler.iter().filter(|(handler, _)| !self.ranked.contains_key(handler));
        let tickets = unserved.flat_map(|(_, queue)| &queue.tickets).map(|(ticket, _)| ticket);
        for ticket in tickets.chain(&self.queues.retries) {
            if let Some(request) = self.requests.get_mut(ticket)
                && !self.ranked.contains_key(&request.origin.handler)
                && request.queued_at.take_if(|since| self.now >= *since + MISSING_AFTER).is_some()
            {
                self.notices.push_back(Notice::Reply(*ticket, request.origin, Reply::NoWorker));
            }
        }
    }
}
