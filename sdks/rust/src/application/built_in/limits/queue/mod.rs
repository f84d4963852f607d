//! One limit's permits, and the runs that wait for them, as rows under the key `SERVICE/NAME` or `SERVICE/NAME/KEY`.
//!
//! Each request is a *ticket*. The tickets form a doubly linked list in the order of their coming, with the holders ahead of
//! the waiters, so every operation touches a few rows however long the queue is.
//!
//! A rate is a sliding window. A use counts from its grant until a period after its release, since the call may happen at any
//! moment between the two. So calls that an outage has held up cannot go out together with later ones.

mod deadlock;

use serde::{Deserialize, Serialize};

pub use self::deadlock::PERMIT_DEADLOCK;
use crate::{
    HandlerId, MILLISECOND, Micros, RunId, SECOND, ShardId, Slot, State, StepId, Table, access::Refusal,
    application::BUILT_IN_SERVICE, catalog::serial::is_order_queue, frames::Limit,
};

pub(super) const STEP_NAME: &str = "limit";
#[doc(hidden)]
pub const QUEUE_STEP: HandlerId = HandlerId::of(BUILT_IN_SERVICE, STEP_NAME);

#[doc(hidden)]
pub static LIMIT_QUEUES: Table<LimitQueue> = Table::new(".tidewater limits");
/// Both are by the ids of the steps that asked.
static TICKETS: Table<Ticket> = Table::nested(".tidewater tickets");
static RELEASED_EARLY: Table<bool> = Table::nested(".tidewater early releases");

const GRANTS_IN_A_STEP: usize = 64;
const PROBES_IN_A_STEP: u32 = 32;
/// A holder is probed after an eighth of the time for which it has had its permit, within these bounds.
const LEAST_PROBE_PAUSE: Micros = SECOND / 2;
pub(in crate::application) const LONGEST_PAUSE: Micros = 30 * SECOND;
/// Released uses leave the window in so many batches for each period, which keeps the row small.
const BATCHES: Micros = 50;
/// How far a failover may set the shard's age back.
const MOST_AGE_LOST: Micros = SECOND;

/// What the step is given beside its input.
#[derive(Serialize, Deserialize)]
#[doc(hidden)]
pub struct Conditions {
    /// `None` if the leader's catalog lacks it.
    pub limit: Option<Limit>,
    /// The shard's age, which no wrong or jumping clock can hurry.
    pub now: Micros,
    /// The runs that wait for the end of the step's run, if that asks for its own workflow's permit.
    pub waiters: Vec<RunId>,
}

/// A position is that of the same run's `Acquire`.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(in crate::application) enum Operation {
    Acquire {
        by: Address,
        uses: u32,
    },
    /// The holder keeps its place, and its uses count as released.
    Begin(u32),
    Release(u32),
    /// Takes back the ticket of a run that has been killed, if that is still there.
    Forfeit(StepId),
    /// `gone` are tickets whose runs have ended, each with whether it was told of its permit. With `hands_over`, the
    /// dispatcher asks for a successor and no more work.
    Dispatch {
        gone: Vec<(StepId, bool)>,
        hands_over: bool,
    },
    /// Is refused for as long as that request is in a [`deadlock`].
    Watch(u32),
}

/// Where a run can be reached.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(in crate::application) struct Address {
    pub workflow: u32,
    pub id: String,
    pub root: ShardId,
    pub slot: Slot,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(in crate::application) struct Answer {
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_granted: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_deadlocked: bool,
    /// What the step's run must do for the dispatcher.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub alert: Option<Alert>,
    /// The next serial run, which the one that has just released must tell of its turn.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_in_turn: Option<(StepId, Address)>,
    /// For the dispatcher, which ends without it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub work: Option<Work>,
}

/// Each has the dispatcher's id.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(in crate::application) enum Alert {
    Start(String),
    Wake(String),
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(in crate::application) struct Work {
    pub grants: Vec<(StepId, Address)>,
    pub probes: Vec<(StepId, Address)>,
    pub pause: Micros,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[doc(hidden)]
pub struct LimitQueue {
    pub holders: u32,
    pub waiters: u64,
    /// The holders' uses that count against the rate.
    held_uses: u64,
    /// When released uses leave the window, and how many.
    released_uses: Vec<(Micros, u64)>,
    first: Option<StepId>,
    last: Option<StepId>,
    first_waiter: Option<StepId>,
    next_to_probe: Option<StepId>,
    probes_at: Micros,
    dispatcher: Option<Dispatcher>,
    /// The run that was to tell this holder of its turn may have been killed first, so the dispatcher tells it too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    perhaps_untold: Option<StepId>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Dispatcher {
    id: String,
    /// `None` until its first step.
    wakes_at: Option<Micros>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Ticket {
    by: Address,
    uses: u32,
    granted_at: Option<Micros>,
    previous: Option<StepId>,
    next: Option<StepId>,
    /// For a holder, the request of a run whose end it waits for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    awaits: Option<StepId>,
}

pub(super) fn run(state: &mut State, operation: Operation, Conditions { limit, now, waiters }: Conditions) -> Answer {
    let (key, step) = (state.key(), state.step().expect("a query is given no conditions"));
    // A step or a workflow whose limit was removed is simply free. But code that names a limiter relies on it.
    if let (None, Operation::Acquire { .. }, Some((end, _))) = (limit, &operation, key.match_indices('/').nth(1)) {
        let why = format!("waits for a build that declares the limiter `{}`", &key[..end]);
        state.refuse(Refusal { why, is_loss: false });
    }
    let queue = state.get(&LIMIT_QUEUES, key).unwrap_or_default();
    let mut open = OpenQueue { state, queue, limit: limit.unwrap_or_default(), now };
    open.queue.released_uses.retain(|&(leaves_at, _)| leaves_at > now);
    // A deploy may have shortened the period since they were released.
    if let Some(latest) = open.end_of_period() {
        open.queue
            .released_uses
            .iter_mut()
            .for_each(|(leaves_at, _)| *leaves_at = (latest + MOST_AGE_LOST).min(*leaves_at));
    }
    let mut answer = Answer::default();
    match operation {
        Operation::Acquire { by, uses } => {
            answer.is_granted = open.acquire(step, by, uses);
            answer.is_deadlocked = !answer.is_granted && open.mark_holders(step, &waiters);
        }
        Operation::Watch(position) => open.refuse_while_deadlocked(StepId { position, ..step }),
        Operation::Begin(position) => open.begin(StepId { position, ..step }),
        Operation::Release(position) => {
            open.release(StepId { position, ..step });
            answer.next_in_turn = is_order_queue(key).then(|| open.pass_turn_on()).flatten();
        }
        Operation::Forfeit(ticket) => _ = open.remove(ticket, true),
        Operation::Dispatch { gone, hands_over } => answer.work = open.dispatch(gone, hands_over),
    }
    answer.alert = open.alert(step);
    open.save();
    answer
}

struct OpenQueue<'a, 's> {
    state: &'a mut State<'s>,
    queue: LimitQueue,
    limit: Limit,
    now: Micros,
}

impl OpenQueue<'_, '_> {
    fn acquire(&mut self, id: StepId, by: Address, uses: u32) -> bool {
        if self.state.get(&RELEASED_EARLY, &id.to_text()).is_some() {
            self.state.delete(&RELEASED_EARLY, &id.to_text());
            return false;
        }
        let previous = self.queue.last.replace(id);
        self.edit(previous, |last| last.next = Some(id));
        self.queue.first.get_or_insert(id);
        self.queue.waiters += 1;
        let mut ticket = Ticket { by, uses, granted_at: None, previous, next: None, awaits: None };
        let is_granted = *self.queue.first_waiter.get_or_insert(id) == id && self.try_to_grant(&mut ticket);
        self.state.put(&TICKETS, &id.to_text(), &ticket);
        is_granted
    }

    /// For the first waiter.
    fn try_to_grant(&mut self, ticket: &mut Ticket) -> bool {
        if self.free_at(ticket.uses) != Some(self.now) {
            return false;
        }
        let queue = &mut self.queue;
        (ticket.granted_at, queue.first_waiter) = (Some(self.now), ticket.next);
        (queue.holders, queue.waiters) = (queue.holders + 1, queue.waiters - 1);
        queue.held_uses += u64::from(ticket.uses);
        queue.probes_at = queue.probes_at.min(self.now + LEAST_PROBE_PAUSE);
        true
    }

    /// When a permit for so many uses may next be free, unless that takes a release.
    fn free_at(&self, uses: u32) -> Option<Micros> {
        let LimitQueue { holders, held_uses, released_uses, .. } = &self.queue;
        if self.limit.concurrency.is_some_and(|most| *holders >= most.get()) {
            return None;
        }
        let Some(most) = self.limit.rate.map(|rate| u64::from(rate.count.get())) else { return Some(self.now) };
        let in_window = held_uses + released_uses.iter().map(|(_, count)| count).sum::<u64>();
        // A chain that has a step more often than the rate allows would otherwise never go.
        let fits = in_window + most.min(uses.into()) <= most;
        if fits { Some(self.now) } else { released_uses.iter().map(|&(leaves_at, _)| leaves_at).min() }
    }

    fn begin(&mut self, id: StepId) {
        let mut uses = 0;
        self.edit(Some(id), |ticket| uses = std::mem::take(&mut ticket.uses));
        self.release_uses(uses, true);
    }

    /// When a use that is released now leaves the window.
    fn end_of_period(&self) -> Option<Micros> {
        let period = self.limit.rate?.period_ms.get().min(1 << 52) * MILLISECOND;
        Some((self.now + period).next_multiple_of(period / BATCHES))
    }

    fn release_uses(&mut self, uses: u32, may_have_been_used: bool) {
        self.queue.held_uses -= u64::from(uses);
        let Some(leaves_at) = self.end_of_period().filter(|_| may_have_been_used && uses > 0) else { return };
        match self.queue.released_uses.iter_mut().find(|(other, _)| *other == leaves_at) {
            Some((_, count)) => *count += u64::from(uses),
            None => self.queue.released_uses.push((leaves_at, uses.into())),
        }
    }

    /// A run may give up a request that is still on its way.
    fn release(&mut self, id: StepId) {
        if !self.remove(id, true) {
            self.state.put(&RELEASED_EARLY, &id.to_text(), &true);
        }
    }

    /// Spares a serial key the three hops to the dispatcher and back. That must be running, to make up for a kill.
    fn pass_turn_on(&mut self) -> Option<(StepId, Address)> {
        self.queue.dispatcher.as_ref()?.wakes_at?;
        let grant = self.grant_to_first()?;
        self.queue.perhaps_untold = Some(grant.0);
        Some(grant)
    }

    fn grant_to_first(&mut self) -> Option<(StepId, Address)> {
        let id = self.queue.first_waiter?;
        let mut ticket = self.ticket(id).expect("the list has only tickets that exist");
        self.try_to_grant(&mut ticket).then(|| self.state.put(&TICKETS, &id.to_text(), &ticket))?;
        Some((id, ticket.by))
    }

    /// Says whether there was such a ticket.
    fn remove(&mut self, id: StepId, may_have_been_used: bool) -> bool {
        let Some(Ticket { uses, granted_at, previous, next, .. }) = self.ticket(id) else { return false };
        self.state.delete(&TICKETS, &id.to_text());
        self.edit(previous, |ticket| ticket.next = next);
        self.edit(next, |ticket| ticket.previous = previous);
        let LimitQueue { first, last, first_waiter, next_to_probe, .. } = &mut self.queue;
        for (pointer, neighbour) in [(first, next), (first_waiter, next), (next_to_probe, next), (last, previous)] {
            if *pointer == Some(id) {
                *pointer = neighbour;
            }
        }
        if granted_at.is_some() {
            self.queue.holders -= 1;
            self.release_uses(uses, may_have_been_used);
        } else {
            self.queue.waiters -= 1;
        }
        true
    }

    fn dispatch(&mut self, gone: Vec<(StepId, bool)>, hands_over: bool) -> Option<Work> {
        gone.into_iter().for_each(|(id, was_told)| _ = self.remove(id, was_told));
        let untold = self.queue.perhaps_untold.take().and_then(|id| Some((id, self.ticket(id)?.by)));
        let is_over = hands_over || self.queue.waiters == 0;
        if is_over && untold.is_some() {
            // No turn is passed on until its next step, which ends it.
            self.queue.dispatcher.iter_mut().for_each(|dispatcher| dispatcher.wakes_at = None);
            return Some(Work { grants: Vec::from_iter(untold), probes: vec![], pause: 0 });
        } else if is_over {
            self.queue.dispatcher = None;
            return None;
        }
        let (mut grants, mut wakes_at) = (Vec::from_iter(untold), self.now);
        while let Some(id) = self.queue.first_waiter.filter(|_| grants.len() < GRANTS_IN_A_STEP) {
            let Some(grant) = self.grant_to_first() else {
                wakes_at = self.ticket(id).and_then(|ticket| self.free_at(ticket.uses)).unwrap_or(Micros::MAX);
                break;
            };
            grants.push(grant);
        }
        let probes = if self.queue.probes_at <= self.now { self.choose_probes() } else { vec![] };
        // With nobody waiting it stays a little, so that a queue which often empties does not need a new run each time.
        let wakes_at = if self.queue.waiters == 0 { self.now + SECOND } else { wakes_at.min(self.queue.probes_at) };
        self.queue.dispatcher.iter_mut().for_each(|dispatcher| dispatcher.wakes_at = Some(wakes_at));
        Some(Work { grants, probes, pause: wakes_at - self.now })
    }

    /// A killed run may release nothing, so the holders are asked about in turn.
    fn choose_probes(&mut self) -> Vec<(StepId, Address)> {
        let (holders, mut probes) = (self.queue.holders, vec![]);
        let mut pause = if holders > PROBES_IN_A_STEP { 0 } else { LONGEST_PAUSE };
        for _ in 0..holders.min(PROBES_IN_A_STEP) {
            let next = self.queue.next_to_probe.filter(|&id| Some(id) != self.queue.first_waiter);
            let id = next.or(self.queue.first).expect("there is a holder");
            let ticket = self.ticket(id).expect("the list has only tickets that exist");
            let held_for = self.now.saturating_sub(ticket.granted_at.expect("holders come first"));
            (self.queue.next_to_probe, pause) = (ticket.next, pause.min(held_for / 8));
            probes.extend((held_for >= LEAST_PROBE_PAUSE).then_some((id, ticket.by)));
        }
        self.queue.probes_at = self.now + pause.max(LEAST_PROBE_PAUSE);
        probes
    }

    /// Every run is told to start the dispatcher until that has made a step, since any one of them may be killed first.
    fn alert(&mut self, step: StepId) -> Option<Alert> {
        let uses = self.ticket(self.queue.first_waiter?)?.uses;
        let (free_at, key) = (self.free_at(uses), self.state.key());
        let appoint = || Dispatcher { id: format!("{key}#{}", step.to_text()), wakes_at: None };
        match self.queue.dispatcher.get_or_insert_with(appoint) {
            Dispatcher { id, wakes_at: None } => Some(Alert::Start(id.clone())),
            Dispatcher { id, wakes_at: Some(wakes_at) } => {
                *wakes_at = free_at.filter(|free_at| free_at < wakes_at)?;
                Some(Alert::Wake(id.clone()))
            }
        }
    }

    fn save(self) {
        let (key, queue) = (self.state.key(), &self.queue);
        if queue.first.is_none() && queue.released_uses.is_empty() && queue.dispatcher.is_none() {
            self.state.delete(&LIMIT_QUEUES, key);
        } else {
            self.state.put(&LIMIT_QUEUES, key, queue);
        }
    }

    fn ticket(&mut self, id: StepId) -> Option<Ticket> {
        self.state.get(&TICKETS, &id.to_text())
    }

    fn edit(&mut self, id: Option<StepId>, change: impl FnOnce(&mut Ticket)) {
        if let Some((id, mut ticket)) = id.and_then(|id| Some((id, self.ticket(id)?))) {
            change(&mut ticket);
            self.state.put(&TICKETS, &id.to_text(), &ticket);
        }
    }
}
