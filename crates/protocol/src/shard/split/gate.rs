//! Taking work to the shard that owns its slot. Senders learn of a split late, so a parent passes their work on.

use super::Split;
use crate::{
    Response, ShardId, ShardRequest, Slot, Slots, Unavailable,
    context::{Context, Environment},
    message::{ClientId, Handoff, Hop, LeaderMessage},
    shard::{chain::next_hop, executor::Executor},
    state_machine::{Head, Start},
};

impl Split {
    pub fn is_open_for(&self, slot: Slot) -> bool {
        self.open.contains(slot)
    }

    pub fn open_slots(&self) -> Slots {
        self.open
    }

    /// Whether a new step must wait although its slot is open.
    pub fn holds_back(&self, Hop { slot, handler, .. }: Hop) -> bool {
        self.giving.as_ref().is_some_and(|giving| giving.holds_back(slot, handler))
    }

    /// For a step whose slot is not open, or that is held back.
    pub fn divert_step(&mut self, mut chain: Box<Handoff>, executor: &Executor, context: &mut Context) {
        let Some(heir) = self.heir(next_hop(&chain).slot, executor, context) else {
            return self.keep_waiting(LeaderMessage::Chain(chain), context);
        };
        chain.ahead.last_mut().into_iter().for_each(|hop| hop.shard = heir);
        if chain.trail.listener == self.shard && context.catalog.is_effect(next_hop(&chain).handler) {
            (chain.trail.listener, chain.trail.announced) = (heir, false);
        }
        if chain.resends > 1 {
            context.locate(heir);
        }
        context.send_to_leader(heir, LeaderMessage::Chain(chain));
    }

    /// Gives the request back if it is this shard's to answer now.
    pub fn admit(
        &mut self,
        client: ClientId,
        request: ShardRequest,
        executor: &Executor,
        context: &mut Context,
    ) -> Option<ShardRequest> {
        let slot = request.slot(self.shard, &context.layout).unwrap_or(self.open.anchor());
        let is_open = match request {
            // Until the release, the frozen rows are here and nowhere newer.
            ShardRequest::Query { .. } if self.giving.is_some() => {
                executor.state_machine().slots(&context.layout).contains(slot)
            }
            ShardRequest::Start { workflow, .. } => {
                self.is_open_for(slot)
                    && !self.holds_back(Hop { handler: workflow, shard: self.shard, slot, service: Default::default() })
            }
            _ => self.is_open_for(slot),
        };
        if !is_open {
            let request = LeaderMessage::Request { client, request };
            match self.heir(slot, executor, context) {
                Some(heir) => context.send_to_leader(heir, request),
                None => self.keep_waiting(request, context),
            }
        } else if let Some(delegate) = delegate_for(&request, executor.head()) {
            context.send_to_leader(delegate, LeaderMessage::Delegated { client, request });
        } else {
            return Some(request);
        }
        None
    }

    fn heir(&self, slot: Slot, executor: &Executor, env: &Environment) -> Option<ShardId> {
        env.layout.heir(self.shard, executor.head().share.depth, slot)
    }

    fn keep_waiting(&mut self, work: LeaderMessage, context: &mut Context) {
        match work {
            work if self.waiting.has_room_for(work.size(), context) => self.waiting.push(work.size(), work),
            LeaderMessage::Request { client, .. } => {
                context.respond(client, Response::Unavailable(Unavailable::Overloaded));
            }
            _ => {}
        }
    }

    /// Opens all the slots that the shard owns now, and lets the waiting work try again.
    pub(super) fn reopen(&mut self, executor: &Executor, env: &Environment) {
        self.open = executor.state_machine().slots(&env.layout);
        self.unblocked.append(&mut self.waiting);
    }
}

fn delegate_for(request: &ShardRequest, head: &Head) -> Option<ShardId> {
    let delegated = &head.share.delegated;
    let (workflow, id) = request.subject().filter(|_| !delegated.is_empty())?;
    delegated.get(&Start::key(workflow, id)).copied()
}
