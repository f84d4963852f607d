//! Takes a worker's reply to the part of the shard that sent the request.

use super::Leader;
use crate::{
    context::Context,
    workers::{Kind, Origin, Reply, Ticket},
};

impl Leader {
    pub fn worker_replied(&mut self, ticket: Ticket, origin: Origin, reply: Reply, context: &mut Context) {
        match origin.kind {
            Kind::Run => self.workflows.worker_replied(ticket, origin, reply, context),
            Kind::Step => {
                self.executor.take_reply(origin.note, ticket, reply, context);
                // At once, so that the next hints and reads show what this step wrote.
                while self.takes_work(context) && self.take_from_workers(context) {}
            }
            Kind::Call { .. } => {
                if let Some(record) = self.effects.worker_replied(origin.note, reply, &mut self.executor, context) {
                    self.pass_barrier(record, true, context);
                }
            }
        }
    }

    /// A worker has connected, or one may have room for what this shard could not send.
    pub fn workers_changed(&mut self, is_new_worker: bool, context: &mut Context) {
        self.workflows.workers_changed(is_new_worker, context);
        self.effects.send_unsent(is_new_worker, &mut self.executor, context);
        self.executor.wake_lines();
    }
}
