//! Takes a worker's reply to the part of the shard that sent the request.

use super::Leader;
use crate::{
    context::Context,
    workers::{Kind, Origin, Reply, Ticket},
};

impl Leader {
    pub fn worker_replied(&mut self, ticket: Ticket, origin: Origin, reply: Reply, context: &mut Context) {
        match origin.kind {
            Kind::Step => {}
            Kind::Call { .. } => {}
            Kind::Run => self.workflows.worker_replied(ticket, origin, reply, context),
        }
    }

    /// A worker has connected, or one may have room for what this shard could not send.
    pub fn workers_changed(&mut self, is_new_worker: bool, context: &mut Context) {
        self.workflows.workers_changed(is_new_worker, context);
    }
}
