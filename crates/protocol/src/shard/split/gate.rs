//! Taking work to the shard that owns its slot. Senders learn of a split late, so a parent passes their work on.

use crate::{
    Response, ShardId, ShardRequest, Slot, Unavailable,
    context::Context,
    message::{ClientId, Handoff, LeaderMessage},
    shard::{Leader, steps::next_hop},
    state_machine::Start,
};

impl Leader {
    pub(in crate::shard) fn is_open_for(&self, slot: Slot) -> bool {
        self.split.open.contains(slot)
    }

    /// For a step whose slot is not open.
    pub(in crate::shard) fn divert_step(&mut self, mut chain: Box<Handoff>, context: &mut Context) {
        let Some(heir) = self.heir(next_hop(&chain).slot, context) else {
            return self.keep_waiting(LeaderMessage::Chain(chain), context);
        };
        chain.ahead.last_mut().into_iter().for_each(|hop| hop.shard = heir);
        if chain.trail.listener == self.shard && context.application.is_effect(next_hop(&chain).handler) {
            (chain.trail.listener, chain.trail.announced) = (heir, false);
        }
        if chain.resends > 1 {
            context.locate(heir);
        }
        context.send_to_leader(heir, LeaderMessage::Chain(chain));
    }

    /// The step goes in the slot that the delegate never gives away, so that it is not passed back.
    pub(in crate::shard) fn delegate_child(&self, mut chain: Box<Handoff>, delegate: ShardId, context: &mut Context) {
        let slot = context.layout.slots(delegate, 0).anchor();
        chain.ahead.last_mut().into_iter().for_each(|hop| (hop.shard, hop.slot) = (delegate, slot));
        context.send_to_leader(delegate, LeaderMessage::Chain(chain));
    }

    /// Gives the request back if it is this shard's to answer now.
    pub(in crate::shard) fn admit(
        &mut self,
        client: ClientId,
        request: ShardRequest,
        context: &mut Context,
    ) -> Option<ShardRequest> {
        let slot = request.slot(self.shard, &context.layout).unwrap_or(self.split.open.anchor());
        if !self.is_open_for(slot) {
            let request = LeaderMessage::Request { client, request };
            match self.heir(slot, context) {
                Some(heir) => context.send_to_leader(heir, request),
                None => self.keep_waiting(request, context),
            }
        } else if let Some(delegate) = self.delegate_for(&request) {
            context.send_to_leader(delegate, LeaderMessage::Delegated { client, request });
        } else {
            return Some(request);
        }
        None
    }

    fn delegate_for(&self, request: &ShardRequest) -> Option<ShardId> {
        let delegated = &self.state_machine.head.share.delegated;
        let (workflow, id) = request.subject().filter(|_| !delegated.is_empty())?;
        delegated.get(&Start::key(workflow, id)).copied()
    }

    fn heir(&self, slot: Slot, context: &Context) -> Option<ShardId> {
        context.layout.heir(self.shard, self.state_machine.head.share.depth, slot)
    }

    fn keep_waiting(&mut self, work: LeaderMessage, context: &mut Context) {
        match work {
            work if self.split.waiting.has_room() => self.split.waiting.push(work.size(), work),
            LeaderMessage::Request { client, .. } => {
                context.respond(client, Response::Unavailable(Unavailable::Overloaded));
            }
            _ => {}
        }
    }

    /// Opens all the slots that the shard owns now, and lets the waiting work try again.
    pub(super) fn reopen(&mut self, context: &Context) {
        self.split.open = self.state_machine.slots(context);
        self.held.append(&mut self.split.waiting);
    }
}
