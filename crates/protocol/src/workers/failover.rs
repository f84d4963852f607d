//! Moves requests away from a worker that has died, stalled or passed a time limit.
//!
//! Steps and activations can safely run twice. A call is never sent again from here: its leader is told that the outcome is
//! unknown.

use super::{
    ConnectionId, Kind, Reply, Ticket, WorkerInfo, Workers,
    connection::Company,
    request::Address,
    setbacks::{KILLS, OVERRUNS},
};
use crate::{MILLISECOND, Micros, SECOND};

const CHECK_WHILE_WORKING: Micros = 20 * MILLISECOND;
const CHECK_WHILE_IDLE: Micros = 250 * MILLISECOND;
/// A worker that has been silent for longer may be blocked, and itself close its connections as it goes on.
const LONGEST_LULL: Micros = 5 * SECOND;

/// How an attempt came to have no reply.
#[derive(Clone, Copy)]
enum Mishap {
    /// A connection that this node has not closed, and whose worker was answering, may only have been reset.
    Closed {
        may_be_reset: bool,
    },
    /// The worker was draining, and has ended its grace. Deploys and scale-in say nothing of the code that runs long.
    Stopped,
    Overran {
        is_worker_stalled: bool,
    },
}

impl Workers {
    pub(super) fn check_soon(&mut self) {
        self.next_check = self.next_check.min(self.now + CHECK_WHILE_WORKING);
    }

    pub(super) fn check(&mut self) {
        self.connections.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.check_connection(id));
        // Each of these can go through thousands.
        if self.now >= self.next_sweep {
            self.next_sweep = self.now + CHECK_WHILE_IDLE;
            self.report_missing_workers();
            self.setbacks.forget_old(self.now);
        }
        let is_waited_for = !self.queues.is_empty() || !self.awaiting_room.is_empty();
        let is_working = is_waited_for || self.connections.values().any(|it| !it.open.is_empty());
        // A pause after `busy` may be over.
        self.has_more_room |= is_waited_for;
        self.next_check = self.now + if is_working { CHECK_WHILE_WORKING } else { CHECK_WHILE_IDLE };
    }

    fn check_connection(&mut self, connection: ConnectionId) {
        self.connections.get_mut(&connection).expect("it is open").pause_or_resume_replays(self.now);
        let (now, state) = (self.now, &self.connections[&connection]);
        if state.is_silent(now) {
            return self.close(connection, "it has been silent for 10 s".into());
        }
        let is_worker_stalled = state.is_stalled(now);
        let troubled = state.open.iter().filter_map(|(&id, attempt)| {
            // The wait of a held frame is taken off only when the frame is released.
            let has_overrun = now - attempt.began > attempt.time_limit && !state.held_reads.has_frame_of(id);
            (has_overrun || is_worker_stalled).then_some((id, attempt.ticket?, attempt.company, has_overrun))
        });
        let mut troubled: Vec<_> = troubled.collect();
        troubled.sort_unstable_by_key(|&(_, ticket, ..)| ticket);
        for (id, ticket, company, has_overrun) in troubled {
            if has_overrun {
                let state = self.connections.get_mut(&connection).expect("it is open");
                let worker = state.worker.clone();
                state.abandon(id);
                self.fail_attempt(
                    ticket,
                    Address { connection, id },
                    (&worker, company),
                    Mishap::Overran { is_worker_stalled },
                );
            } else if let Company::Others | Company::Line = company {
                self.hedge(ticket);
            }
        }
        if is_worker_stalled {
            let waiting = self.connections[&connection].activations.iter().map(|&(ticket, _)| ticket);
            let waiting: Vec<_> =
                waiting.filter(|it| self.requests.get(it).is_some_and(|it| it.kept_at.is_some())).collect();
            waiting.into_iter().for_each(|ticket| self.hedge(ticket));
        }
    }

    /// Lets another worker try too. The stalled one may only be running this very step, and so is not stopped.
    fn hedge(&mut self, ticket: Ticket) {
        let request = &self.requests[&ticket];
        let is_call = matches!(request.origin.kind, Kind::Call { .. });
        if request.was_hedged
            || is_call
            || request.recorder.is_some()
            || !self.has_prompt_worker(request.origin.handler)
        {
            return;
        }
        if request.resendable.is_some() {
            let was_hedged = self.try_to_send(ticket);
            self.requests.get_mut(&ticket).expect("it is open").was_hedged = was_hedged;
        } else {
            self.finish(ticket, Reply::Returned);
        }
    }

    pub(super) fn close(&mut self, connection: ConnectionId, why: String) {
        self.closed.push((connection, why));
        self.forget(connection, Mishap::Closed { may_be_reset: false });
    }

    pub fn lose(&mut self, connection: ConnectionId) {
        let Some(lost) = self.connections.get(&connection) else { return };
        let may_be_reset = self.now < lost.last_heard + LONGEST_LULL;
        self.forget(connection, if lost.is_draining { Mishap::Stopped } else { Mishap::Closed { may_be_reset } });
    }

    fn forget(&mut self, connection: ConnectionId, mishap: Mishap) {
        self.return_activations(connection);
        let Some(lost) = self.connections.remove(&connection) else { return };
        self.rank();
        self.has_more_room = true;
        let mut open: Vec<_> = lost.open.iter().filter_map(|(&id, it)| Some((it.ticket?, id, it.company))).collect();
        open.sort_unstable_by_key(|&(ticket, ..)| ticket);
        for (ticket, id, company) in open {
            self.fail_attempt(ticket, Address { connection, id }, (&lost.worker, company), mishap);
        }
    }

    pub(super) fn return_activations(&mut self, connection: ConnectionId) {
        let waiting = self.connections.get_mut(&connection).map(|it| std::mem::take(&mut it.activations));
        waiting.into_iter().flatten().for_each(|(ticket, _)| self.finish(ticket, Reply::Returned));
    }

    fn fail_attempt(
        &mut self,
        ticket: Ticket,
        address: Address,
        (worker, company): (&WorkerInfo, Company),
        mishap: Mishap,
    ) {
        let request = self.requests.get_mut(&ticket).expect("it is open");
        request.attempts.retain(|attempt| *attempt != address);
        let origin = request.origin;
        self.counts.lost += 1;
        if !matches!(mishap, Mishap::Stopped) {
            self.note_strike(ticket, (worker, company), mishap);
        }
        let why = match (origin.kind, mishap) {
            (Kind::Call { .. }, Mishap::Closed { .. }) => "the worker's connection closed",
            (Kind::Call { .. }, Mishap::Stopped) => "the worker was stopped",
            (Kind::Call { .. }, Mishap::Overran { .. }) => "the worker did not answer in time",
            (Kind::Step | Kind::Run, _) => return self.retry(ticket),
        };
        self.finish(ticket, Reply::Unknown(why.into()));
    }

    fn note_strike(&mut self, ticket: Ticket, (worker, company): (&WorkerInfo, Company), mishap: Mishap) {
        let request = &self.requests[&ticket];
        let origin = request.origin;
        let time_limits = self.holders_of(origin.handler).map(|(_, it)| request.time_limit_at(&it.worker));
        let next_verdict = self.now.saturating_add(time_limits.max().unwrap_or(0));
        let alike = self.holders_of(origin.handler).filter(|(_, it)| it.worker.build == worker.build);
        let alike = alike.map(|(_, it)| it.worker.id.clone()).collect();
        let history = self.setbacks.entry(ticket, &origin, next_verdict);
        let strikes = history.strikes();
        match (company, mishap) {
            (Company::AloneOnceBegun, _) => history.note_loss_between_turns(),
            (Company::Alone, Mishap::Closed { .. }) => history.blame(KILLS, worker, alike, self.now),
            // A worker that answers its pings has had time for this request.
            (Company::Alone, _) | (Company::Others, Mishap::Overran { is_worker_stalled: false }) => {
                history.blame(OVERRUNS, worker, alike, self.now);
            }
            (Company::Others | Company::Line, _) => history.suspect(self.now),
        }
        if let Mishap::Closed { may_be_reset: true } = mishap {
            history.doubt_strike_since(strikes, worker);
        }
    }

    /// For a request that is known to have changed nothing. It does nothing while another attempt is open.
    pub(super) fn retry(&mut self, ticket: Ticket) {
        let request = &self.requests[&ticket];
        match request.resendable {
            _ if !request.attempts.is_empty() => {}
            Some(_) => {
                self.queues.retries.push(ticket);
                self.has_more_room = true;
            }
            None => self.finish(ticket, Reply::Returned),
        }
    }
}
