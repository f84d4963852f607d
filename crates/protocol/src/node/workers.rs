//! Takes what workers send to the replicas that it is for.

use super::ShardThread;
use crate::{
    ConnectionId, ShardId, WorkerEvent,
    workers::{Delivery, Notice, RequestCounts},
};

impl ShardThread {
    /// The shards of which it has had a replica since it started. The list only grows.
    pub fn held_shards(&self) -> &[ShardId] {
        self.replicas.held()
    }

    /// `None` until some leader here has needed a worker.
    pub fn worker_requests(&self) -> Option<RequestCounts> {
        self.context.workers.counts()
    }

    pub(super) fn take_worker_event(&mut self, connection: ConnectionId, event: WorkerEvent) {
        let context = &mut self.context;
        match event {
            WorkerEvent::Connected(worker) => context.workers.connect(connection, worker),
            WorkerEvent::Closed => context.workers.lose(connection),
            WorkerEvent::Received(frames) => {
                let mut rest = &frames[..];
                while let Some(delivery) = self.context.workers.receive(connection, &mut rest) {
                    self.pass_on_worker_message(delivery);
                }
                while let Some(frame) = self.context.workers.release_held(connection) {
                    if let Some(delivery) = self.context.workers.receive_held(connection, &frame) {
                        self.pass_on_worker_message(delivery);
                    }
                }
            }
        }
    }

    fn pass_on_worker_message(&mut self, delivery: Delivery) {
        // The leader must learn the fates of a line's steps in their order.
        if self.context.workers.has_notices() {
            self.pass_on_worker_notices();
        }
        let (ticket, origin) = (delivery.ticket, delivery.origin);
        let Some(replica) = self.replicas.get_mut(origin.shard) else { return };
        delivery.replies().for_each(|it| replica.worker_replied(ticket, origin, it, &mut self.context));
        self.drop_damaged_replicas();
    }

    /// Says whether there were any.
    pub(super) fn pass_on_worker_notices(&mut self) -> bool {
        let (context, mut has_any) = (&mut self.context, false);
        while let Some(notice) = context.workers.next_notice() {
            has_any = true;
            match notice {
                Notice::Reply(ticket, origin, reply) => {
                    if let Some(replica) = self.replicas.get_mut(origin.shard) {
                        replica.worker_replied(ticket, origin, reply, context);
                    }
                }
                Notice::Room(shard) => {
                    self.replicas.get_mut(shard).into_iter().for_each(|it| it.workers_changed(false, context));
                }
                Notice::NewWorker => self.replicas.for_each(|replica| replica.workers_changed(true, context)),
            }
        }
        has_any
    }
}
