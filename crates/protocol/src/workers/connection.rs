//! One worker's connection: its open requests and window, its pings, and the frames of this turn.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    Body, Kind, Origin, Ticket, WorkerInfo,
    held_reads::HeldReads,
    shares::{Busy, Share},
    turns::Turns,
};
use crate::{
    HandlerId, MILLISECOND, Micros, SECOND,
    frames::{self, Frame, ToWorker},
};

/// A ping goes along with requests this often. It waits behind them, and so measures the worker's queue.
const PING_WITH_WORK: Micros = 10 * MILLISECOND;
const PING_WHILE_OPEN: Micros = 40 * MILLISECOND;
const PING_WHILE_IDLE: Micros = SECOND / 2;
const STALLED_AFTER: Micros = 100 * MILLISECOND;
const SILENT_AFTER: Micros = 10 * SECOND;
/// A worker that is passed over is seldom pinged, so its delay halves this often, until it is tried again.
const DELAY_HALF_LIFE: Micros = 20 * MILLISECOND;

pub struct Connection {
    pub worker: Arc<WorkerInfo>,
    pub open: FxHashMap<u32, Attempt>,
    open_bytes: usize,
    /// The ids under which the worker keeps runs.
    pub kept: FxHashSet<u32>,
    /// Activations of those runs that the window has no room for.
    pub activations: VecDeque<(Ticket, Body)>,
    last_id: u32,
    unsent: Vec<(u32, Body)>,
    pub unsent_bytes: usize,
    pub held_reads: HeldReads,
    /// Of the open replays that were sent alone, if the worker can pause them.
    pub turns: BTreeMap<u32, Turns>,
    pub is_draining: bool,
    /// Shared with each answer that this worker may yet have to record. A drain lasts until there is none.
    pub unrecorded: Arc<()>,
    has_said_bye: bool,
    busy: Busy,
    /// By handler, effect or workflow.
    shares: FxHashMap<HandlerId, Share>,
    pub last_heard: Micros,
    /// A ping's number is the time of its sending. One is unanswered at a time.
    last_ping: Micros,
    is_ping_open: bool,
    /// The worker is known to have lived after this time.
    pub alive_at: Micros,
    last_pong: Micros,
    /// A moving average of the pings' round trips.
    delay: Micros,
}

/// One sending of a request.
pub struct Attempt {
    /// `None` once nobody wants the reply.
    pub ticket: Option<Ticket>,
    pub kind: Kind,
    pub code: HandlerId,
    pub bytes: usize,
    pub began: Micros,
    pub time_limit: Micros,
    pub company: Company,
}

/// What else the worker may be running, and so how far an attempt can be blamed for the worker's end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Company {
    Others,
    /// It may be waiting for the steps before it.
    Line,
    /// Also between a replay's turns.
    AloneOnceBegun,
    Alone,
}

impl Connection {
    pub fn new(worker: Arc<WorkerInfo>, now: Micros) -> Connection {
        Connection {
            worker,
            open: FxHashMap::default(),
            open_bytes: 0,
            kept: FxHashSet::default(),
            activations: VecDeque::new(),
            last_id: 0,
            unsent: vec![],
            unsent_bytes: 0,
            held_reads: HeldReads::default(),
            turns: BTreeMap::new(),
            is_draining: false,
            unrecorded: Arc::default(),
            has_said_bye: false,
            busy: Busy::default(),
            shares: FxHashMap::default(),
            last_heard: now,
            last_ping: now,
            is_ping_open: false,
            alive_at: now,
            last_pong: now,
            delay: 0,
        }
    }

    /// Whether the window holds so many more requests, of so many bytes in all. One request always fits.
    pub fn fits(&self, requests: usize, bytes: usize) -> bool {
        let (window, requests) = (self.worker.window, self.open.len() + requests);
        requests == 1 || (requests <= window.requests as usize && (self.open_bytes + bytes) as u64 <= window.bytes)
    }

    pub fn takes(&self, bytes: usize, now: Micros) -> bool {
        !self.is_draining && self.has_room(bytes, now)
    }

    pub fn has_room(&self, bytes: usize, now: Micros) -> bool {
        !self.busy.is_paused(now) && self.fits(1, bytes) && !self.is_stalled(now)
    }

    /// Roughly. This turn's requests are left out, so that they stay together for one write.
    pub fn open_from_earlier_turns(&self) -> usize {
        self.open.len().saturating_sub(self.unsent.len())
    }

    pub fn new_id(&mut self) -> u32 {
        loop {
            self.last_id = self.last_id.checked_add(1).unwrap_or(1);
            if !self.open.contains_key(&self.last_id) && !self.kept.contains(&self.last_id) {
                return self.last_id;
            }
        }
    }

    pub fn begin(&mut self, id: u32, attempt: Attempt) {
        self.open_bytes += attempt.bytes;
        let share = self.shares.entry(attempt.code).or_default();
        (share.requests, share.bytes) = (share.requests + 1, share.bytes + attempt.bytes);
        self.open.insert(id, attempt);
    }

    pub fn end(&mut self, id: u32) {
        let Some(attempt) = self.open.remove(&id) else { return };
        self.open_bytes -= attempt.bytes;
        self.turns.remove(&id);
        let share = self.shares.entry(attempt.code).or_default();
        (share.requests, share.bytes) = (share.requests - 1, share.bytes - attempt.bytes);
    }

    pub fn pause_or_resume_replays(&mut self, now: Micros) {
        let due = self.turns.iter_mut().filter_map(|(&id, turns)| Some((id, turns.due(self.is_draining, now)?)));
        due.collect::<Vec<_>>().into_iter().for_each(|(id, message)| self.say(id, &message));
    }

    /// The attempt stays in the window until the worker replies. Only a step can be stopped early.
    pub fn abandon(&mut self, id: u32) {
        if let Some(attempt) = self.open.get_mut(&id)
            && attempt.ticket.take().is_some()
            && attempt.kind == Kind::Step
        {
            self.say(id, &ToWorker::Cancel);
        }
    }

    pub fn write(&mut self, id: u32, body: Body) {
        self.unsent_bytes += frames::HEAD + body.0.len();
        self.unsent.push((id, body));
    }

    pub fn say(&mut self, id: u32, message: &ToWorker) {
        self.write(id, Body::new(message).expect("it is short"));
    }

    /// Takes back this turn's requests for which `is_withdrawn` holds.
    pub fn withdraw(&mut self, mut is_withdrawn: impl FnMut(&Attempt) -> bool) {
        let withdrawn = self.unsent.extract_if(.., |(id, _)| self.open.get(id).is_some_and(&mut is_withdrawn));
        withdrawn.collect::<Vec<_>>().into_iter().for_each(|(id, _)| self.end(id));
    }

    pub fn take_unsent(&mut self, now: Micros) -> Option<Vec<u8>> {
        let is_drained = self.is_draining && self.open.is_empty() && Arc::strong_count(&self.unrecorded) == 1;
        if is_drained && !std::mem::replace(&mut self.has_said_bye, true) {
            self.say(0, &ToWorker::Bye);
        }
        let interval = match (self.unsent.is_empty(), self.open.is_empty()) {
            (false, _) => PING_WITH_WORK,
            (true, false) => PING_WHILE_OPEN,
            (true, true) => PING_WHILE_IDLE,
        };
        if now >= self.last_ping + interval || !self.held_reads.is_empty() {
            self.ping(now);
        }
        if self.unsent.is_empty() {
            return None;
        }
        let mut bytes = Vec::with_capacity(std::mem::take(&mut self.unsent_bytes));
        self.unsent.drain(..).for_each(|(id, body)| Frame { id, body: &body.0 }.write(&mut bytes));
        Some(bytes)
    }

    pub fn ping(&mut self, now: Micros) {
        if !self.has_said_bye && !std::mem::replace(&mut self.is_ping_open, true) {
            self.last_ping = now;
            self.held_reads.note_ping();
            self.say(0, &ToWorker::Ping { number: now });
        }
    }

    /// Says whether that ping was open.
    pub fn take_pong(&mut self, number: u64, now: Micros) -> bool {
        let was_open = std::mem::take(&mut self.is_ping_open) && number == self.last_ping;
        if was_open {
            self.held_reads.note_pong();
            self.delay = (self.delay(number) + now - number) / 2;
            (self.alive_at, self.last_pong) = (number, now);
        }
        was_open
    }

    /// About how long a request would wait before the worker began it.
    pub fn delay(&self, now: Micros) -> Micros {
        let unmeasured_until = if self.is_ping_open { self.last_ping } else { now };
        let halvings = ((unmeasured_until - self.last_pong) / DELAY_HALF_LIFE).min(Micros::from(Micros::BITS - 1));
        (self.delay >> halvings).max(now - unmeasured_until)
    }

    pub fn is_prompt(&self, now: Micros) -> bool {
        self.delay(now) < STALLED_AFTER / 2
    }

    pub fn note_busy(&mut self, origin: &Origin, now: Micros) {
        match origin.kind {
            Kind::Call { .. } => self.shares.entry(origin.handler).or_default().busy.note(now),
            Kind::Step | Kind::Run => self.busy.note(now),
        }
    }

    pub fn has_share_for(&self, code: HandlerId, now: Micros) -> bool {
        let open = (self.open.len(), self.open_bytes);
        self.shares.get(&code).is_none_or(|share| share.has_room(self.worker.window, open, now))
    }

    pub fn is_backed_up(&self, effect: HandlerId, now: Micros) -> bool {
        self.busy.is_backed_up(now) || self.shares.get(&effect).is_some_and(|share| share.busy.is_backed_up(now))
    }

    pub fn is_stalled(&self, now: Micros) -> bool {
        self.is_ping_open && now >= self.last_ping.max(self.last_heard) + STALLED_AFTER
    }

    pub fn is_silent(&self, now: Micros) -> bool {
        (self.is_ping_open || self.has_said_bye) && now >= self.last_ping.max(self.last_heard) + SILENT_AFTER
    }
}
