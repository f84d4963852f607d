//! Taking each message and request to the part of the node that it is for.

use super::{ShardThread, inspection::Inspection};
use crate::{
    Message, NodeId, Output, Request, Response, ShardId, ShardRequest, Unavailable,
    context::Context,
    coordinator::Coordinator,
    log::EntryId,
    message::{LeaderMessage, Notice, RaftBatch, RaftKind, ReplicaMessage},
    replication::{CommitProbe, RecoveredLog, Replica},
    shard::Leader,
};

impl ShardThread {
    pub(super) fn receive(&mut self, from: NodeId, message: Message) {
        let context = &mut self.context;
        match message {
            Message::ForLeader { shard, sender, message } => self.receive_for_leader(from, sender, shard, message),
            Message::ForReplica { shard, message } => {
                self.receive_for_replica(from, shard, message);
                self.spread_cuts();
            }
            Message::RaftBatch(batch) => self.receive_batch(from, batch),
            Message::Durable(notices) => notices.into_iter().for_each(|it| context.fates.learn_durable(it.point)),
            Message::PullNotices { asker, shards, .. } => {
                let points = shards.into_iter().filter_map(|shard| context.fates.frontier(shard));
                context.send(from, Message::Durable(points.map(|point| Notice { point, listener: asker }).collect()));
            }
            Message::Gossip(gossip) => {
                gossip.into_iter().for_each(|descriptor| context.fates.learn_descriptor(descriptor));
                self.spread_cuts();
            }
            Message::Locate(shard) => context.tell_descriptor(from, shard),
            Message::Response { client, response } => self.clients.answer(client, response, context),
            Message::Inspect { round } => {
                // A new leader of the coordinator's shard reads its register now, if it has not yet.
                self.with_coordinator(|_, _, _| {});
                let context = &mut self.context;
                let replicas = self.replicas.iter().filter_map(|(_, replica)| replica.status(context)).collect();
                let (thread, threads) = (context.thread, context.router.threads().len() as u8);
                context.send(from, Message::Inspected { round, thread, threads, replicas });
            }
            Message::Inspected { round, thread, threads, replicas } => {
                if let Some(inspection) = &mut self.inspection {
                    inspection.hear(from, round, (thread, threads), replicas);
                }
            }
            Message::CommitProbe { round } => {
                let held = self.replicas.get(ShardId::COORDINATOR).map(Replica::furthest_commit);
                CommitProbe::answer(from, round, held, self.reporter.has_had_coordinator(), context)
            }
            Message::CommitProbed { round, boot, committed } => {
                if let Some(replica) = self.replicas.get_mut(ShardId::COORDINATOR) {
                    replica.count_answer(from, round, boot, committed, context);
                }
            }
            Message::Ping(ping) => self.take_ping(from, ping),
            Message::Pong(pong) => self.take_pong(from, pong),
            Message::Verdicts(verdicts) => context.quarantine.learn(verdicts, context.now),
            Message::Parcel(_) | Message::Space(_) => {}
            Message::StatusReply(reply) => {
                for shard in self.reporter.take_reply(reply, context) {
                    self.replicas.get_mut(shard).into_iter().for_each(|replica| replica.allow_founding(context));
                }
                self.spread_cuts();
            }
        }
    }

    fn receive_for_leader(&mut self, from: NodeId, sender: Option<NodeId>, shard: ShardId, message: LeaderMessage) {
        let context = &mut self.context;
        let mut replica = self.replicas.get_mut(shard);
        let Some(leading) = replica.take_if(|replica| replica.leader().is_some()) else {
            // If there is no leader to pass it to, gossip about the next one makes the sender send again.
            if sender.is_none() && context.leader_of(shard) != context.id {
                context.tell_descriptor(from, shard);
            }
            if let (None, Some(leader)) = (sender, replica.and_then(|replica| replica.follows())) {
                context.send(leader, Message::ForLeader { shard, sender: Some(from), message });
            }
            return;
        };
        // Only a follower has reason to speak for another node.
        if sender.is_some() && !leading.counts_as_member(from) {
            return;
        }
        let from = sender.unwrap_or(from);
        let message = match message {
            // The response brings the ingress the layout, by which it refuses the next try for good.
            LeaderMessage::RequestWithToken { client, token, .. } if context.layout.has_revoked(token) => {
                return context.respond(client, Response::Unavailable(Unavailable::TokenRevoked));
            }
            LeaderMessage::RequestWithToken { client, request, .. } => LeaderMessage::Request { client, request },
            message => message,
        };
        match message {
            LeaderMessage::Order(order) => leading.obey(order, context),
            LeaderMessage::Status(status) => {
                self.with_coordinator(|coordinator, leader, context| coordinator.hear(from, *status, leader, context));
                self.spread_cuts();
            }
            LeaderMessage::Register(registration) => {
                self.with_coordinator(|coordinator, leader, context| {
                    coordinator.register(from, *registration, leader, context);
                });
                self.spread_cuts();
            }
            LeaderMessage::Request { client, request } if shard == ShardId::COORDINATOR => {
                self.with_coordinator(|coordinator, leader, context| {
                    coordinator.answer(client, request, leader, context)
                });
            }
            message => _ = leading.with_leader(context, |leader, context| leader.receive(from, message, context)),
        }
    }

    fn receive_batch(&mut self, from: NodeId, batch: RaftBatch) {
        for part in batch.parts {
            let (context, shard, message) = (&self.context, part.shard, part.message());
            if context.layout.has_shard(shard) && context.is_here(context.id, shard) && message.fits(&context.layout) {
                self.receive_for_replica(from, shard, ReplicaMessage::Raft(message));
                self.spread_cuts();
                self.drop_damaged_replicas();
            }
        }
    }

    /// A node learns that it has been given a replica from the others' messages alone.
    fn receive_for_replica(&mut self, from: NodeId, shard: ShardId, message: ReplicaMessage) {
        let context = &mut self.context;
        if self.replicas.get(shard).is_none()
            && !self.is_decommissioned
            && message.invites(context.id, EntryId::default())
        {
            let replica = Replica::new(shard, None, RecoveredLog::default(), context).expect("it starts empty");
            self.replicas.insert(shard, replica);
        }
        if matches!(&message, ReplicaMessage::Raft(it) if matches!(it.kind, RaftKind::Append | RaftKind::AppendResponse))
        {
            self.replicas.replicate(shard, |replica| {
                replica.receive(from, message, context);
                if replica.follows() == Some(from) && !context.store.has_failed() {
                    replica.write_and_send(&mut self.log, context);
                }
            });
        } else if let Some(replica) = self.replicas.get_mut(shard) {
            replica.receive(from, message, context);
        }
    }

    pub(super) fn take_request(&mut self, ticket: u64, request: Request) {
        let context = &mut self.context;
        match request {
            // Only its parent can have named the shard, so this node has yet to hear of a growth.
            Request::Shard(shard, ShardRequest::List(_) | ShardRequest::Scan(_))
                if !context.layout.has_shard(shard) =>
            {
                context.emit(Output::Respond { ticket, response: Response::Unavailable(Unavailable::Recovering) });
            }
            Request::Shard(shard, _)
            | Request::WithToken { shard, .. }
            | Request::Override(shard)
            | Request::OverrideInDoubt(shard)
                if !context.layout.has_shard(shard) =>
            {
                context.emit(Output::Respond { ticket, response: Response::NotFound });
            }
            Request::Shard(shard, request) => self.clients.submit(ticket, shard, request, None, context),
            Request::WithToken { token, shard, request } => {
                self.clients.submit(ticket, shard, request, Some(token), context)
            }
            Request::Inspect => self.inspection.get_or_insert_with(|| Inspection::begin(context)).tickets.push(ticket),
            Request::Init => {
                let inspection = self.inspection.get_or_insert_with(|| Inspection::begin(context));
                inspection.tickets.push(ticket);
                inspection.orders_init = true;
            }
            Request::Rebalance => {
                context.emit(Output::Respond { ticket, response: Response::Done });
                self.rebalance();
            }
            Request::Override(shard) | Request::OverrideInDoubt(shard) => {
                let order = (ticket, shard, matches!(request, Request::OverrideInDoubt(_)));
                self.inspection.get_or_insert_with(|| Inspection::begin(context)).overrides.push(order);
            }
        }
    }

    /// Does nothing unless this thread leads the coordinator's shard.
    pub(super) fn with_coordinator(&mut self, work: impl FnOnce(&mut Coordinator, &mut Leader, &mut Context)) {
        let Some(replica) = self.replicas.get_mut(ShardId::COORDINATOR) else { return };
        let incarnation = replica.leader().map(|leader| leader.incarnation());
        self.coordinator.take_if(|it| incarnation != Some(it.incarnation));
        replica.with_leader(&mut self.context, |leader, context| {
            work(self.coordinator.get_or_insert_with(|| Coordinator::new(leader, context)), leader, context);
        });
    }
}
