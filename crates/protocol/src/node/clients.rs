//! Requests that came in at this node, on their way to a shard's leader and back.

use rustc_hash::FxHashMap;

use super::fitness::Fitness;
use crate::{
    Micros, Output, Response, RunOrder, ShardId, ShardRequest, Unavailable,
    context::Context,
    message::{ClientId, LeaderMessage},
    resend_budget::ResendBudget,
};

const MOST_PENDING: usize = 100_000;

#[derive(Default)]
pub struct Clients {
    pending: FxHashMap<u64, Pending>,
    fitness: Fitness,
    budget: ResendBudget,
}

struct Pending {
    shard: ShardId,
    request: ShardRequest,
    /// The id of the client's token, which this node may not know to be revoked.
    token: Option<u32>,
    since: Micros,
    sent: Micros,
    copies: u32,
}

impl Clients {
    pub fn submit(
        &mut self,
        ticket: u64,
        shard: ShardId,
        request: ShardRequest,
        token: Option<u32>,
        context: &mut Context,
    ) {
        if let Err(failure) = request.check_size() {
            return context.emit(Output::Respond { ticket, response: Response::Answer(Err(failure)) });
        } else if let Some(why) = self.objection_to(&request, context) {
            return context.emit(Output::Respond { ticket, response: Response::Unavailable(why) });
        }
        let mut pending = Pending { shard, request, token, since: context.now, sent: 0, copies: 0 };
        pending.send(ticket, context);
        self.pending.insert(ticket, pending);
    }

    fn objection_to(&mut self, request: &ShardRequest, context: &Context) -> Option<Unavailable> {
        let pending = self.pending.len();
        let unfit = self.fitness.objection(pending, context).filter(|_| may_go_elsewhere(request));
        unfit.or((pending >= MOST_PENDING).then_some(Unavailable::Overloaded))
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn answer(&mut self, client: ClientId, response: Response, context: &mut Context) {
        let pending = self.pending.get(&client.ticket).filter(|_| client.boot == context.boot);
        if let Some(response) = pending.and_then(|pending| pending.hear(response)) {
            self.pending.remove(&client.ticket);
            self.budget.answered(false);
            context.emit(Output::Respond { ticket: client.ticket, response });
        }
    }

    /// These shards have new leaders, which know nothing of what the old ones were asked.
    pub fn send_again_to(&mut self, shards: &[ShardId], context: &mut Context) {
        // A request may have been passed on within its shard's family.
        let layout = context.layout.clone();
        let roots: Vec<ShardId> = shards.iter().map(|&shard| layout.root(shard)).collect();
        let moved = self.pending.iter_mut().filter(|(_, pending)| roots.contains(&layout.root(pending.shard)));
        moved.for_each(|(&ticket, pending)| pending.send(ticket, context));
    }

    /// `is_behind` says whether one of the node's replicas is catching up.
    pub fn tick(&mut self, is_behind: bool, context: &mut Context) {
        self.fitness.tick(is_behind, context);
        self.budget.tick();
        if self.is_idle() {
            return;
        }
        let ((timeout, why), resend_after) = (time_limit(context), context.settings.resend_after());
        self.pending.retain(|&ticket, pending| {
            let is_sent_away = self.fitness.is_cut_off() && may_go_elsewhere(&pending.request);
            if is_sent_away || context.now - pending.since >= timeout {
                let why = if is_sent_away { Unavailable::CutOff } else { why };
                context.emit(Output::Respond { ticket, response: Response::Unavailable(why) });
                return false;
            }
            // Each wait is as long as all before it together.
            let is_long_poll = matches!(pending.request.run_order(), Some(RunOrder::ReadStream(_)));
            let first_wait = if is_long_poll { timeout / 2 } else { resend_after };
            let due = pending.sent + first_wait.max(pending.sent - pending.since);
            if context.now >= due {
                context.locate(pending.shard);
                if self.budget.spend(pending.since, due, context.now) {
                    pending.send(ticket, context);
                }
            }
            true
        });
    }
}

/// Starts and looks at runs, which are nearly all of the clients' requests.
fn may_go_elsewhere(request: &ShardRequest) -> bool {
    matches!(request, ShardRequest::Start { .. } | ShardRequest::Look { .. })
}

/// A machine that is cut off gives up early. Held for their full time, requests would fill their clients' connections,
/// and those queued behind them would wait several times as long before they tried another machine.
fn time_limit(context: &Context) -> (Micros, Unavailable) {
    let timeout = context.settings.request_timeout();
    // A quiet node is not taken for one: each resend has all of a shard's replicas answer, and none waits this long.
    match context.has_heard_another_machine_within(timeout / 2) {
        true => (timeout, Unavailable::TimedOut),
        false => (timeout.min(2 * context.settings.resend_after()), Unavailable::CutOff),
    }
}

impl Pending {
    /// Gives what the client is told, if anything yet. A response speaks for one copy alone, so a refusal is passed
    /// on only if no other copy can act.
    fn hear(&self, response: Response) -> Option<Response> {
        let unknown = Response::Unavailable(Unavailable::TimedOut);
        match (response, &self.request) {
            (Response::TakeAim(aim) | Response::TakeAimAfterRefusal { aim, .. }, request)
                if !request.lacks_aim(aim) =>
            {
                None
            }
            (paused @ Response::Answer(Err(_)), request)
                if matches!(request.run_order(), Some(RunOrder::Resume | RunOrder::Retry)) =>
            {
                Some(paused)
            }
            (Response::NotFound | Response::Answer(Err(_)), ShardRequest::Order { aim: Some(_), .. }) => Some(unknown),
            // The run that it met was rolled back.
            (Response::NotFound, request) if matches!(request.run_order(), Some(RunOrder::SignalWithStart { .. })) => {
                Some(unknown)
            }
            (Response::PassingConflict, _) => Some(if self.copies == 1 { Response::Conflict } else { unknown }),
            (response, _) => Some(response),
        }
    }

    fn send(&mut self, ticket: u64, context: &mut Context) {
        (self.sent, self.copies) = (context.now, self.copies + 1);
        if context.fates.descriptor(self.shard).depth > 0
            && let Some(slot) = self.request.slot(self.shard, &context.layout)
        {
            self.shard = context.owner(self.shard, slot);
        }
        let client = ClientId { node: context.id, thread: context.thread, boot: context.boot, ticket };
        let request = self.request.clone();
        let message = match self.token {
            Some(token) => LeaderMessage::RequestWithToken { client, request, token },
            None => LeaderMessage::Request { client, request },
        };
        context.send_to_leader(self.shard, message);
    }
}
