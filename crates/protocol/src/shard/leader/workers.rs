//! Takes a worker's reply to the part of the shard that sent the request.

use super::Leader;
use crate::{
    context::Context,
    workers::{Kind, Origin, Reply, Ticket},
};

impl Leader {
    pub fn worker_replied(&mut self, _ticket: Ticket, origin: Origin, _reply: Reply, _context: &mut Context) {
        match origin.kind {
            Kind::Step => {}
            Kind::Call { .. } => {}
            Kind::Run => {}
        }
    }

    /// A worker has connected, or one may have room for what this shard could not send.
    pub fn workers_changed(&mut self, _is_new_worker: bool, _context: &mut Context) {}
}
