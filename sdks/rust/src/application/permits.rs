//! A run's side of [limits on rate and concurrency](super::built_in::limits): asking for permits, and giving them back.
//!
//! The queue's step grants a permit at once, or its dispatcher does so later with an [`Occurrence::Permitted`]. In between the
//! run has nothing under way, and may be evicted.
//!
//! A deploy may add or remove a limit at any time. So the journal says from which position on the run has heeded each one.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::Poll,
};

use bytes::Bytes;

use super::{
    Awaitable, BUILT_IN_SERVICE, Failure, Flow, Limiter, Occurrence, Purpose,
    built_in::{
        limits::{
            DISPATCHER, QUEUE_STEP,
            queue::{Address, Alert, Answer, Operation},
        },
        message::{Envelope, RunMessage},
        to_json,
    },
    chain::Leg,
    debts::Debt,
    flow::Exchange,
    in_worker::full_name,
    route::{InputType, Target},
    wakers::KeptWaker,
};
use crate::{
    Catalog, ChainResult, HandlerId,
    catalog::{Limits, serial::order_id},
    codec,
    value::Reader,
};

/// It leaves room in a row's key and in a dispatcher's id for what goes around it.
const LONGEST_KEY: usize = 512;

/// A patch of the runtime's own. A journal without it has given such a permit back at once.
pub(super) const PERMITS_OUTLAST_STEPS: &str = "tidewater: permits outlast their steps";

#[derive(Default)]
pub(super) struct Permits {
    /// `None` if the application has no limit.
    declared: Option<Arc<Limits>>,
    /// `None` until the run meets one.
    books: Option<Box<Books>>,
}

#[derive(Default)]
struct Books {
    /// For each limited step or workflow, the name of its limit and the position from which the run heeds it.
    heeded: BTreeMap<HandlerId, (String, u32)>,
    /// The permits that were asked for and not yet given back, by the positions of those steps.
    tickets: BTreeMap<u32, Ticket>,
    /// By each chain's position, the tickets to give back when it returns.
    of_chains: BTreeMap<u32, Vec<u32>>,
    /// The positions of the steps whose results no code takes.
    unawaited: Vec<u32>,
    /// By position, the chains and children that the code has given up and that are not back, each with the tickets kept for it.
    given_up: BTreeMap<u32, Vec<u32>>,
}

struct Ticket {
    key: String,
    /// `None` while it waits.
    outcome: Option<Result<(), Failure>>,
    user: User,
    /// The run's next position when it was granted.
    granted_at: Option<u32>,
    /// Once the code has dropped it, the given-up work that it is kept for.
    kept_for: BTreeSet<u32>,
}

impl Ticket {
    fn new(key: String, user: User) -> Ticket {
        Ticket { key, outcome: None, user, granted_at: None, kept_for: BTreeSet::new() }
    }
}

/// Who waits for a ticket.
#[derive(Clone, Copy)]
enum User {
    Code,
    /// The debts have an undo under the ticket's position.
    Undo,
}

impl Permits {
    pub fn follow(&mut self, catalog: &Catalog) {
        let newest = catalog.limits();
        if self.declared.as_ref().map(Arc::as_ptr) != newest.map(Arc::as_ptr) {
            self.declared = newest.cloned();
        }
    }

    /// Before a replay.
    pub fn expect(&mut self, line: &Occurrence) {
        if let Occurrence::Limited { code, name, from } = line {
            self.books().heeded.insert(*code, (name.clone(), *from));
        }
    }

    fn books(&mut self) -> &mut Books {
        self.books.get_or_insert_default()
    }

    /// The code no longer waits for the chain or child at this position, which is still under way.
    pub fn note_given_up(&mut self, position: u32) {
        self.books.iter_mut().for_each(|books| _ = books.given_up.insert(position, vec![]));
    }

    /// The given-up work that was sent while this ticket was held, and for which no other ticket of its queue is kept.
    fn work_that_outlasts(&mut self, ticket: u32) -> BTreeSet<u32> {
        let Books { tickets, given_up, .. } = self.books();
        let Ticket { key, granted_at: Some(granted_at), .. } = &tickets[&ticket] else { return BTreeSet::new() };
        let uncovered = given_up.range(granted_at..).filter(|(_, kept)| kept.iter().all(|it| tickets[it].key != *key));
        uncovered.map(|(&position, _)| position).collect()
    }

    /// No call of the run is interrupted from now on, as if it had asked for a permit.
    pub fn hold_calls_to_their_ends(&mut self) {
        self.books();
    }

    pub fn is_in_use(&self) -> bool {
        self.books.is_some()
    }

    /// If not, none of this code needs a permit.
    pub fn may_limit(&self, mut code: impl Iterator<Item = HandlerId>) -> bool {
        self.is_in_use() || self.declared.as_ref().is_some_and(|declared| code.any(|id| declared.contains_key(&id)))
    }

    /// The position of each request that has not been given back, with the key of its queue.
    pub fn tickets(&self) -> Vec<(u32, String)> {
        self.books.iter().flat_map(|books| &books.tickets).map(|(&position, it)| (position, it.key.clone())).collect()
    }

    pub fn waits(&self) -> impl Iterator<Item = Awaitable> {
        let tickets = self.books.iter().flat_map(|books| books.tickets.values());
        tickets.filter(|ticket| ticket.outcome.is_none()).map(|ticket| Awaitable::Permit(ticket.key.clone()))
    }

    /// Whether the chain at this position has any.
    pub fn are_held_for(&self, position: u32) -> bool {
        self.books.as_ref().is_some_and(|books| books.of_chains.contains_key(&position))
    }

    pub fn ticket_of(&self, chain: u32, code: HandlerId) -> Option<u32> {
        let books = self.books.as_ref()?;
        let (name, _) = books.heeded.get(&code)?;
        books.of_chains.get(&chain)?.iter().copied().find(|ticket| books.tickets[ticket].key == *name)
    }

    /// Whether the undo that the debts have under this position has yet to be sent.
    pub fn holds_up_undo(&self, position: u32) -> bool {
        self.books.as_ref().is_some_and(|books| books.tickets.contains_key(&position))
    }
}

impl Exchange {
    /// The name of the limit that holds for this step or workflow at the run's present position.
    fn limit_on(&mut self, code: HandlerId) -> Option<String> {
        self.limit_named(code, |name| Ok(name.into())).ok()?
    }

    /// The same, where `queue` makes the key of the run's queue from the name that is declared.
    pub(super) fn limit_named(
        &mut self,
        code: HandlerId,
        queue: impl FnOnce(&str) -> Result<String, Failure>,
    ) -> Result<Option<String>, Failure> {
        if let Some((name, from)) = self.permits.books.as_ref().and_then(|books| books.heeded.get(&code)) {
            return Ok((*from <= self.next_position).then(|| name.clone()));
        }
        let declared = self.permits.declared.as_ref().filter(|_| !self.patches.is_replaying());
        let name = declared.and_then(|declared| declared.get(&code)).map(|(name, _)| queue(name)).transpose()?;
        Ok(name.map(|name| self.heed(code, || name)))
    }

    /// The limit that the journal has for this code. If it has none, `name` gives it, and it holds from the present position.
    pub(super) fn heed(&mut self, code: HandlerId, name: impl FnOnce() -> String) -> String {
        let (name, _) = self.permits.books().heeded.entry(code).or_insert_with(|| {
            let (name, from) = (name(), self.next_position);
            self.patches.add_fresh(Occurrence::Limited { code, name: name.clone(), from });
            (name, from)
        });
        name.clone()
    }
}

/// A place under a [`Limiter`]. Dropping it gives the place back, and so does the end of the run. If the code has given up
/// a step or a child that it sent meanwhile, as in a timeout, the place is given back only when that is over.
#[must_use = "a permit is given back as soon as it is dropped"]
pub struct Permit {
    flow: Flow,
    /// Its ticket's position, or in a worker its command's number. `None` once a chain has taken it over.
    ticket: Option<u32>,
}

impl Drop for Permit {
    fn drop(&mut self) {
        match self.ticket {
            Some(number) if self.flow.is_in_worker() => self.flow.commands().give_up(number),
            Some(position) => self.flow.give_back_after_steps(position),
            None => {}
        }
    }
}

impl Permit {
    /// A workflow's rate counts the beginnings of its runs, however long they last.
    pub(super) fn note_begun(&self) {
        let position = self.ticket.expect("no chain takes a workflow's permit");
        let key = self.flow.exchange().permits.books().tickets[&position].key.clone();
        self.flow.tell_queue(&key, &Operation::Begin(position));
    }
}

impl Flow {
    /// Waits for a place under the limiter's limit for `key`, behind the runs that asked earlier. A run that waits here
    /// leaves memory, as a sleeping one does. It fails if the workflow is cancelled, or the key has over 512 bytes.
    pub async fn acquire(&self, limiter: &Limiter, key: &str) -> Result<Permit, Failure> {
        let name = full_name(limiter.service, limiter.name);
        if self.is_in_worker() {
            return Ok(Permit { ticket: Some(self.ask_for_permit(&name, key).await?), flow: self.clone() });
        }
        self.acquire_by_name(&name, key).await
    }

    pub(super) async fn acquire_by_name(&self, limiter: &str, key: &str) -> Result<Permit, Failure> {
        self.begin_wait().await;
        if key.len() > LONGEST_KEY {
            return Err(Failure::over_limit(format!("a limiter's key may have {LONGEST_KEY} bytes at most")));
        }
        self.take_permit(format!("{limiter}/{key}"), 1).await
    }

    pub(super) fn may_need_permit_to_begin(&self) -> bool {
        self.exchange().permits.may_limit([self.shared.workflow, order_id(self.shared.workflow)].into_iter())
    }

    pub(super) fn limit_on_workflow(&self) -> Option<String> {
        self.exchange().limit_on(self.shared.workflow)
    }

    /// Before a workflow's code first runs. A run that waits for its key's turn must not use up the workflow's limit.
    pub(super) async fn permits_to_begin(&self, input: &[u8]) -> Result<Box<[Option<Permit>; 2]>, Failure> {
        let turn = self.wait_in_order(self.serial_queue(input)?).await?;
        let permit = match self.limit_on_workflow() {
            Some(limit) => self.wait_to_begin(limit).await?,
            None => None,
        };
        permit.iter().for_each(Permit::note_begun);
        Ok(Box::new([permit, turn]))
    }

    /// A successor has work in hand, so its code must get to hear of a cancellation, and begins with no permit for that. But one
    /// that was cancelled from its start waits, or shielded code could continue past the limit for ever.
    pub(super) async fn wait_to_begin(&self, limit: String) -> Result<Option<Permit>, Failure> {
        let is_successor = self.exchange().is_successor;
        let flow = Flow { is_shielded: is_successor, ..self.clone() };
        let was_cancelled = self.exchange().inbox.is_cancelled;
        let mut permit = pin!(flow.take_permit(limit, 1));
        poll_fn(|context| {
            let (polled, is_cancelled) = (permit.as_mut().poll(context), self.exchange().inbox.is_cancelled);
            let stops_waiting = polled.is_pending() && is_cancelled && !was_cancelled && self.follows_v23();
            if stops_waiting { Poll::Ready(Ok(None)) } else { polled.map_ok(Some) }
        })
        .await
    }

    pub(super) fn may_need_permits(&self, leg: &Leg) -> bool {
        self.exchange().permits.may_limit(leg.route.hops.iter().map(|hop| hop.handler))
    }

    /// Waits until it has a permit for each limited step.
    pub(super) async fn take_permits(&self, leg: &Leg) -> Result<Vec<Permit>, Failure> {
        // All chains take their permits in one order, so that no two wait for each other.
        let (mut needed, mut permits) = (BTreeMap::<String, u32>::new(), vec![]);
        for name in leg.route.hops.iter().filter_map(|hop| self.exchange().limit_on(hop.handler)) {
            *needed.entry(name).or_default() += 1;
        }
        for (name, uses) in needed {
            permits.push(self.take_permit(name, uses).await?);
        }
        Ok(permits)
    }

    /// The permits are given back when the chain at this position returns.
    pub(super) fn keep_permits_for(&self, position: u32, mut permits: Vec<Permit>) {
        if !permits.is_empty() {
            self.keep_tickets_for(position, permits.iter_mut().filter_map(|permit| permit.ticket.take()).collect());
        }
    }

    fn keep_tickets_for(&self, position: u32, tickets: Vec<u32>) {
        self.exchange().permits.books().of_chains.insert(position, tickets);
    }

    /// Sends an undo, or asks for its permit first. Gives the position under which it counts as sent.
    pub(super) fn send_undo_in_turn(&self, debt: &Debt) -> u32 {
        let limit = self.exchange().limit_on(debt.undo.hop.handler);
        match limit {
            Some(key) => self.ask_for_ticket(Ticket::new(key, User::Undo), 1),
            None => self.send(&debt.undo, debt.input.clone()),
        }
    }

    pub(super) async fn take_permit(&self, key: String, uses: u32) -> Result<Permit, Failure> {
        self.check_cancelled()?;
        let position = self.ask_for_ticket(Ticket::new(key, User::Code), uses);
        let permit = Permit { flow: self.clone(), ticket: Some(position) };
        poll_fn(|context| {
            self.check_cancelled()?;
            let exchange = &mut *self.exchange();
            let outcome = exchange.permits.books().tickets[&position].outcome.clone();
            if outcome.is_none() {
                exchange.wakers.insert(position, KeptWaker::of(context));
            }
            outcome.map_or(Poll::Pending, Poll::Ready)
        })
        .await?;
        Ok(permit)
    }

    fn ask_for_ticket(&self, ticket: Ticket, uses: u32) -> u32 {
        let (root, slot) = self.own_address();
        let by = Address { workflow: self.shared.workflow.0, id: self.shared.id.clone(), root, slot };
        let position = self.tell_queue(&ticket.key, &Operation::Acquire { by, uses });
        self.exchange().permits.books().tickets.insert(position, ticket);
        position
    }

    fn give_back_after_steps(&self, ticket: u32) {
        let work = self.exchange().permits.work_that_outlasts(ticket);
        if work.is_empty() || !self.patched(PERMITS_OUTLAST_STEPS) {
            return self.give_back(ticket);
        }
        let mut exchange = self.exchange();
        let Books { tickets, given_up, .. } = exchange.permits.books();
        work.iter().for_each(|&position| given_up.entry(position).or_default().push(ticket));
        tickets.entry(ticket).and_modify(|ticket| ticket.kept_for = work);
    }

    /// The given-up work at this position is over.
    fn give_back_tickets_kept_for(&self, position: u32) {
        let kept = self.exchange().permits.books().given_up.remove(&position);
        for ticket in kept.into_iter().flatten() {
            let is_free = |it: &mut Ticket| it.kept_for.remove(&position) && it.kept_for.is_empty();
            if self.exchange().permits.books().tickets.get_mut(&ticket).is_some_and(is_free) {
                self.give_back(ticket);
            }
        }
    }

    fn give_back(&self, position: u32) {
        let ticket = self.exchange().permits.books().tickets.remove(&position).expect("a permit is given back once");
        self.tell_queue(&ticket.key, &Operation::Release(position));
    }

    /// Says whether the chain at this position had a permit for this code.
    pub(super) fn give_back_early(&self, chain: u32, code: HandlerId) -> bool {
        let Some(ticket) = self.exchange().permits.ticket_of(chain, code) else { return false };
        let mut others = self.exchange().permits.books().of_chains.remove(&chain).unwrap_or_default();
        others.retain(|&other| other != ticket);
        if !others.is_empty() {
            self.keep_tickets_for(chain, others);
        }
        self.give_back(ticket);
        true
    }

    pub(super) fn tell_queue(&self, key: &str, operation: &Operation) -> u32 {
        let target = self.target(BUILT_IN_SERVICE, QUEUE_STEP, key, InputType::Step(Reader::of::<Operation>()));
        let position = self.accounted_for().send(&target, to_json(operation));
        let is_awaited = matches!(operation, Operation::Dispatch { .. });
        self.exchange().permits.books().unawaited.extend((!is_awaited).then_some(position));
        position
    }

    fn send_unawaited(&self, target: &Target, input: Bytes) {
        let position = self.accounted_for().send(target, input);
        self.exchange().permits.books().unawaited.push(position);
    }

    /// Acts on any result as it is journaled, since the code may have stopped waiting for it. Says whether it is for no code.
    pub(super) fn take_result_for_permits(&self, position: u32, result: &ChainResult) -> bool {
        let tickets = self.exchange().permits.books().of_chains.remove(&position);
        tickets.into_iter().flatten().for_each(|ticket| self.give_back(ticket));
        self.give_back_tickets_kept_for(position);
        if result.last == QUEUE_STEP {
            match result.outcome.clone().and_then(|answer| super::failure::decode(&answer)) {
                Ok(Answer { is_granted, is_deadlocked, alert, next_in_turn, .. }) => {
                    if let Some((ticket, next)) = next_in_turn {
                        let (target, input) = next.step_for(RunMessage::Permit(ticket));
                        self.send_unawaited(&target, input);
                    }
                    is_deadlocked.then(|| self.watch_deadlock(position));
                    alert.into_iter().for_each(|alert| self.alert_dispatcher(alert));
                    is_granted.then(|| self.decide_ticket(position, Ok(())));
                }
                Err(failure) => self.decide_ticket(position, Err(failure)),
            }
        }
        self.exchange().permits.books().unawaited.extract_if(.., |other| *other == position).count() > 0
    }

    /// Does nothing if the run has given the ticket up.
    fn watch_deadlock(&self, position: u32) {
        let key = self.exchange().permits.books().tickets.get(&position).map(|ticket| ticket.key.clone());
        key.into_iter().for_each(|key| _ = self.tell_queue(&key, &Operation::Watch(position)));
    }

    fn alert_dispatcher(&self, alert: Alert) {
        match alert {
            Alert::Start(id) => {
                let step = self.joining().child_step(&id, to_json(&()), Purpose::Start);
                self.send_unawaited(&self.child_target(&DISPATCHER, &id), codec::encode(&step));
            }
            Alert::Wake(id) => {
                let wake = Envelope::encode(DISPATCHER.id, &id, RunMessage::Wake);
                self.send_unawaited(&self.message_target(BUILT_IN_SERVICE, &id), wake);
            }
        }
    }

    /// Does nothing if the run has given the ticket up.
    pub(super) fn decide_ticket(&self, position: u32, outcome: Result<(), Failure>) {
        let user = {
            let mut exchange = self.exchange();
            let next_position = exchange.next_position;
            let Some(ticket) = exchange.permits.books().tickets.get_mut(&position) else { return };
            ticket.granted_at = ticket.granted_at.or(outcome.is_ok().then_some(next_position));
            ticket.outcome = Some(outcome);
            ticket.user
        };
        match user {
            User::Code => {}
            User::Undo => self.send_permitted_undo(position),
        }
    }

    fn send_permitted_undo(&self, ticket: u32) {
        let Some(debt) = self.exchange().debts.take_sent(ticket) else { return };
        let sent_at = self.send(&debt.undo, debt.input.clone());
        self.exchange().debts.note_sent(sent_at, debt);
        self.keep_tickets_for(sent_at, vec![ticket]);
    }
}
