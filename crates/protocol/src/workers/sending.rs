//! What a leader can ask of the workers.

use std::sync::Arc;

use super::{
    Body, ConnectionId, Kind, Notice, Origin, Recorder, Reply, Ticket, WorkerInfo, Workers,
    connection::{Attempt, Company},
    request::{Address, Request},
    turns::Turns,
};
use crate::{
    HandlerId, Micros, SECOND, ShardId, StepId,
    frames::{self, Hints, LineStep, Text, ToWorker},
};

const LONGEST_LINE: usize = 64;
/// A line is cut here, and takes no larger step, so that it fits a frame whatever the window.
pub const MOST_LINE_BYTES: usize = 4 << 20;
/// The worker keeps a call's time limit too, and knows more of why it was passed.
const CALL_GRACE: Micros = SECOND;

impl Workers {
    /// Sends a `step` or a `start`, again and again until some worker answers. `None` if too many wait already.
    pub fn send(&mut self, origin: Origin, body: Body, preferred_build: Option<Arc<str>>) -> Option<Ticket> {
        if self.queues.is_full_for(origin.handler) {
            return self.await_room(origin.shard);
        }
        let (bytes, resendable, queued_at) = (body.0.len(), Some(body), Some(self.now));
        let ticket = self.add(Request { resendable, preferred_build, queued_at, ..Request::new(origin) });
        if self.setbacks.of(ticket, &origin).is_some() {
            self.retry(ticket);
        } else if self.queues.has_any_for(origin.handler) || !self.try_to_send(ticket) {
            self.queues.push(origin.handler, ticket, bytes);
        }
        Some(ticket)
    }

    /// Writes a `call` or a `resolve` to one worker, once, in this turn. `None` if no worker can take it now.
    pub fn call(&mut self, origin: Origin, body: Body) -> Option<Ticket> {
        let ticket = self.add(Request::new(origin));
        if self.place(ticket, body) {
            return Some(ticket);
        }
        self.requests.remove(&ticket);
        self.await_room(origin.shard)
    }

    /// Sends the first so many steps as one line, and fills in their ids. Gives their tickets.
    pub fn line(
        &mut self,
        key: Text,
        hints: Hints,
        steps: Vec<(Origin, LineStep)>,
        only: Option<&Recorder>,
    ) -> Vec<Ticket> {
        let size = |step: &LineStep| step.input.as_str().len() + step.answer.map_or(0, |it| it.as_str().len());
        let Some((first, step)) = steps.first() else { return vec![] };
        let chosen = match only {
            Some(recorder) => self.way_to(recorder, size(step)),
            None => self.choose(first.handler, size(step), None, None),
        };
        let Some(connection) = chosen else {
            return self.await_room(first.shard).unwrap_or_default();
        };
        let (mut tickets, mut sent, mut bytes) = (vec![], vec![], 0);
        for (origin, step) in steps.into_iter().take(LONGEST_LINE) {
            let state = self.connections.get_mut(&connection).expect("it was chosen");
            let has_code = state.worker.time_limits.contains_key(&origin.handler);
            let has_share = only.is_some() || state.has_share_for(origin.handler, self.now);
            if !has_code || !has_share || !state.fits(1, size(&step)) || bytes >= MOST_LINE_BYTES {
                break;
            }
            let (id, ticket) = (state.new_id(), self.add(Request::new(origin)));
            self.begin_attempt(ticket, Address { connection, id }, size(&step), Company::Line);
            bytes += size(&step);
            tickets.push(ticket);
            sent.push(LineStep { id, ..step });
        }
        let body = Body::new(&ToWorker::Line { key, hints, steps: sent }).expect("values are far smaller than a frame");
        self.connections.get_mut(&connection).expect("it was chosen").write(0, body);
        tickets
    }

    /// Sends an `activate` to the worker that keeps the run. If that cannot be, the ticket is over, and this says no.
    pub fn activate(&mut self, ticket: Ticket, body: Body) -> bool {
        if let Some(kept_at) = self.requests.get(&ticket).and_then(|request| request.kept_at)
            && let Some(connection) = self.connections.get_mut(&kept_at.connection)
            && !connection.is_draining
        {
            connection.activations.push_back((ticket, body));
            self.send_activations(kept_at.connection);
            return true;
        }
        self.release(ticket);
        false
    }

    /// Sends the `value` for the step's oldest unanswered `read`.
    pub fn answer_read(&mut self, ticket: Ticket, body: Body) {
        if let Some(request) = self.requests.get(&ticket)
            && let Some(reader) = request.reader.filter(|reader| request.attempts.contains(reader))
            && let Some(connection) = self.connections.get_mut(&reader.connection)
        {
            connection.held_reads.note_answer(body.0.len());
            connection.write(reader.id, body);
        }
    }

    /// Ends a ticket, if it is not over: a step is cancelled, and a run forgotten. No more replies come for it.
    pub fn release(&mut self, ticket: Ticket) {
        self.abandon_attempts(ticket, None);
        if let Some(Address { connection, id }) = self.requests.remove(&ticket).and_then(|request| request.kept_at)
            && let Some(connection) = self.connections.get_mut(&connection)
        {
            connection.kept.remove(&id);
            connection.say(id, &ToWorker::Forget);
        }
    }

    /// For a leader that is deposed. The answers to its calls are still wanted, for its successor.
    pub fn release_all_of(&mut self, shard: ShardId) {
        let is_released = |origin: &Origin| origin.shard == shard && !matches!(origin.kind, Kind::Call { .. });
        let released = self.requests.iter().filter(|(_, it)| is_released(&it.origin)).map(|(&ticket, _)| ticket);
        released.collect::<Vec<_>>().into_iter().for_each(|ticket| self.release(ticket));
    }

    /// Takes back the shard's calls of this turn, which then get no reply.
    pub fn withdraw_calls_of(&mut self, shard: ShardId) {
        for connection in self.connections.values_mut() {
            connection.withdraw(|attempt| {
                let call = attempt.ticket.filter(|_| matches!(attempt.kind, Kind::Call { .. }));
                let own = call.filter(|ticket| self.requests[ticket].origin.shard == shard);
                own.and_then(|ticket| self.requests.remove(&ticket)).is_some()
            });
        }
    }

    /// Counts this worker's last reply about the step or run as `unfit`.
    pub fn misfit(&mut self, origin: &Origin, worker: &WorkerInfo, why: &str) {
        self.setbacks.entry(Ticket(0), origin, self.now).note_refusal(worker, why);
    }

    /// Whether a request would leave at once. If not, the shard's leader is told when that may have changed.
    pub fn has_room(&mut self, shard: ShardId, handler: HandlerId) -> bool {
        let chosen = self.choose(handler, 0, None, None).filter(|_| !self.queues.has_any_for(handler));
        chosen.or_else(|| self.await_room(shard)).is_some()
    }

    /// Whether a new call would be begun, and not only sent. The calls that wait already show when a worker's queue has gone.
    pub fn has_caller(&mut self, shard: ShardId, effect: HandlerId) -> bool {
        let is_free = self.holders_of(effect).any(|(_, it)| {
            it.takes(0, self.now) && it.has_share_for(effect, self.now) && !it.is_backed_up(effect, self.now)
        });
        (is_free && !self.queues.has_any_for(effect)).then_some(()).or_else(|| self.await_room(shard)).is_some()
    }

    /// The connection and the frame's id of the request's first open attempt.
    pub fn place_of(&self, ticket: Ticket) -> Option<(ConnectionId, u32)> {
        self.requests.get(&ticket)?.attempts.first().map(|address| (address.connection, address.id))
    }

    /// Lets code that has harmed its workers try them once more.
    pub fn pardon(&mut self, handler: HandlerId, step: StepId) {
        self.setbacks.pardon(handler, step);
        self.withdraw_harm(handler, step);
    }

    pub fn has_worker(&self, handler: HandlerId) -> bool {
        self.ranked.contains_key(&handler)
    }

    /// Such a step must stay out of lines, since only some workers may take it.
    pub fn has_setbacks(&self, origin: &Origin) -> bool {
        self.setbacks.of(Ticket(0), origin).is_some()
    }

    fn await_room<T>(&mut self, shard: ShardId) -> Option<T> {
        if !self.awaiting_room.contains(&shard) {
            self.awaiting_room.push(shard);
        }
        self.check_soon();
        None
    }

    pub(super) fn add(&mut self, request: Request) -> Ticket {
        self.check_soon();
        self.last_ticket += 1;
        self.requests.insert(Ticket(self.last_ticket), request);
        Ticket(self.last_ticket)
    }

    /// Says whether the request need wait no longer.
    pub(super) fn try_to_send(&mut self, ticket: Ticket) -> bool {
        let body = self.requests.get(&ticket).and_then(|request| request.resendable.clone());
        body.is_none_or(|body| self.place(ticket, body))
    }

    /// Writes the request to a worker, or ends it if all have refused. Says whether it did either.
    fn place(&mut self, ticket: Ticket, mut body: Body) -> bool {
        let request = &self.requests[&ticket];
        let (origin, history) = (request.origin, self.setbacks.of(ticket, &request.origin));
        let chosen = match &request.recorder {
            Some(recorder) if let Some(reply) = self.dead_end(recorder, ticket, &origin) => {
                self.finish(ticket, reply);
                return true;
            }
            Some(recorder) => self.way_to(recorder, body.0.len()),
            None => self.choose(origin.handler, body.0.len(), request.preferred_build.as_deref(), history),
        };
        let Some(connection) = chosen else {
            let may_be_refused = history.is_some() && request.attempts.is_empty() && request.recorder.is_none();
            return may_be_refused && self.give_up_or_ping(ticket, &origin);
        };
        let state = self.connections.get_mut(&connection).expect("it was chosen");
        let (id, mut company) = (state.new_id(), Company::Others);
        if let Some(history) = history.filter(|it| it.must_run_alone())
            && !matches!(origin.kind, Kind::Call { may_repeat: false, .. })
        {
            (body, company) = (Body(frames::alone(&body.0).into(), body.1), Company::AloneOnceBegun);
            if body.is_replay() && state.worker.can_pause {
                state.turns.insert(id, Turns::new(history.length_of_a_turn()));
            }
        }
        let bytes = body.0.len();
        state.write(id, body);
        self.begin_attempt(ticket, Address { connection, id }, bytes, company);
        true
    }

    /// Ends a request that every worker has refused or must be spared, and says so. Otherwise it may be waiting for a sign of life.
    fn give_up_or_ping(&mut self, ticket: Ticket, origin: &Origin) -> bool {
        let history = self.setbacks.entry(ticket, origin, self.now);
        let holders = self.ranked.get(&origin.handler).map_or(&[][..], |holders| holders);
        let mut has_hope = holders.is_empty() && history.harm().is_none();
        for id in holders {
            let connection = self.connections.get_mut(id).expect("it is ranked");
            has_hope |= history.allows(&connection.worker);
            if connection.alive_at < history.last_suspected {
                connection.ping(self.now);
            }
        }
        if has_hope {
            return false;
        }
        let (harm, refusal) = (history.harm(), history.take_refusal());
        let Some(reply) = harm.map(|it| Reply::Harmful(it.into())).or(refusal.map(Reply::Unfit)) else { return false };
        if !history.has_strikes() {
            self.setbacks.forget(ticket, origin);
        }
        self.finish(ticket, reply);
        true
    }

    pub(super) fn send_activations(&mut self, id: ConnectionId) {
        while let Some(connection) = self.connections.get_mut(&id)
            && connection.activations.front().is_some_and(|(_, body)| connection.fits(1, body.0.len()))
            && let Some((ticket, body)) = connection.activations.pop_front()
        {
            let Some(address) = self.requests.get_mut(&ticket).and_then(|it| it.kept_at.take()) else { continue };
            let bytes = body.0.len();
            connection.write(address.id, body);
            self.begin_attempt(ticket, address, bytes, Company::Others);
        }
        self.check_soon();
    }

    fn begin_attempt(&mut self, ticket: Ticket, address: Address, bytes: usize, company: Company) {
        let request = self.requests.get_mut(&ticket).expect("it is being sent");
        let connection = self.connections.get_mut(&address.connection).expect("it was chosen");
        let Origin { kind, handler: code, .. } = request.origin;
        let time_limit = match kind {
            Kind::Call { time_limit, .. } => time_limit.saturating_add(CALL_GRACE),
            Kind::Step | Kind::Run => request.time_limit_at(&connection.worker),
        };
        request.attempts.push(address);
        self.counts.sent += 1;
        connection.begin(
            address.id,
            Attempt { ticket: Some(ticket), kind, code, bytes, began: self.now, time_limit, company },
        );
    }

    /// Tells the worker to stop the call that its leader knows by this `note`. The call keeps its place until its final reply.
    pub fn interrupt_call(&mut self, shard: ShardId, note: u64) {
        let is_it = |it: &Origin| matches!(it.kind, Kind::Call { .. }) && (it.shard, it.note) == (shard, note);
        for &Address { connection, id } in
            self.requests.values().filter(|it| is_it(&it.origin)).flat_map(|it| &it.attempts)
        {
            // A worker would answer `cancelled` for a request that waits to run alone, which is no reply to a call.
            let has_begun = |it: &&mut super::connection::Connection| {
                it.open.get(&id).is_some_and(|it| it.company != Company::AloneOnceBegun)
            };
            self.connections
                .get_mut(&connection)
                .filter(has_begun)
                .into_iter()
                .for_each(|it| it.say(id, &ToWorker::Cancel));
        }
    }

    pub(super) fn abandon_attempts(&mut self, ticket: Ticket, except: Option<Address>) {
        let Some(request) = self.requests.get_mut(&ticket) else { return };
        request.attempts.retain(|&mut address| {
            if Some(address) != except
                && let Some(connection) = self.connections.get_mut(&address.connection)
            {
                connection.abandon(address.id);
            }
            Some(address) == except
        });
    }

    /// Gives the request its final reply, once the thread takes its notices.
    pub(super) fn finish(&mut self, ticket: Ticket, reply: Reply<'static>) {
        let Some(origin) = self.requests.get(&ticket).map(|request| request.origin) else { return };
        self.release(ticket);
        self.requests.insert(ticket, Request::new(origin));
        self.notices.push_back(Notice::Reply(ticket, origin, reply));
    }
}
