//! Checks that a worker's message fits the conversation, and finds the leader that it is for.

use std::sync::Arc;

use super::{
    ConnectionId, Kind, Origin, Reply, Ticket, WorkerInfo, Workers, connection::Company, held_reads::HeldFrame,
    request::Address,
};
use crate::{
    Micros,
    frames::{Command, Frame, LARGEST_FRAME, ToNode, ToWorker},
};

/// A worker that asks for more than this in one turn cannot be reading it.
const MOST_UNSENT_BYTES: usize = 2 * LARGEST_FRAME;

/// A worker's message for a leader.
pub struct Delivery<'a> {
    pub ticket: Ticket,
    pub origin: Origin,
    pub(super) is_restart: bool,
    pub(super) message: ToNode<'a>,
    pub(super) worker: Arc<WorkerInfo>,
}

impl<'a> Delivery<'a> {
    pub fn replies(self) -> impl Iterator<Item = Reply<'a>> {
        let Delivery { is_restart, message, worker, .. } = self;
        is_restart.then_some(Reply::Restarted).into_iter().chain([Reply::Message { message, worker }])
    }
}

impl Workers {
    /// Takes frames off the front of `bytes`, up to the first that is for a leader. A fault closes the connection.
    pub fn receive<'a>(&mut self, connection: ConnectionId, bytes: &mut &'a [u8]) -> Option<Delivery<'a>> {
        while !bytes.is_empty() {
            self.connections.get_mut(&connection)?.last_heard = self.now;
            match self.receive_one(connection, bytes) {
                Ok(None) => {}
                Ok(delivery) => return delivery,
                Err(why) => self.close(connection, why),
            }
        }
        None
    }

    fn receive_one<'a>(
        &mut self,
        connection: ConnectionId,
        bytes: &mut &'a [u8],
    ) -> Result<Option<Delivery<'a>>, String> {
        let split = Frame::split(bytes, LARGEST_FRAME).map_err(|error| error.to_string())?;
        let (frame, rest) = split.ok_or("a frame is cut short")?;
        let frame_bytes = std::mem::replace(bytes, rest).len() - rest.len();
        let call = self.call_at(Address { connection, id: frame.id });
        let _work = call.map(|origin| origin.work_on_answer(frame_bytes));
        let message = frame.decode().map_err(|error| error.to_string())?;
        match frame.id {
            0 => self.receive_about_connection(connection, message).map(|()| None),
            _ if self.hold(connection, &frame, &message) => Ok(None),
            id => self.receive_about_request(Address { connection, id }, message),
        }
    }

    /// Keeps a step's frame for later if its worker has yet to take earlier answers, and says so.
    fn hold(&mut self, connection: ConnectionId, &Frame { id, body }: &Frame, message: &ToNode) -> bool {
        let connection = self.connections.get_mut(&connection).expect("it was heard");
        let Some(attempt) = connection.open.get(&id).filter(|it| it.kind == Kind::Step) else { return false };
        let (is_read, is_in_line) = (matches!(message, ToNode::Read { .. }), attempt.company == Company::Line);
        let must_hold = connection.held_reads.must_hold(id, is_read, is_in_line);
        if must_hold {
            connection.held_reads.hold(HeldFrame { id, body: body.into(), is_read, is_in_line, since: self.now });
        }
        must_hold
    }

    /// The next frame that was held back and need wait no longer. Ask after [`receive`](Self::receive) has taken all its bytes.
    pub fn release_held(&mut self, connection: ConnectionId) -> Option<HeldFrame> {
        let connection = self.connections.get_mut(&connection)?;
        let frame = connection.held_reads.release()?;
        // The wait is no fault of the step's code, so it does not count toward the time limit.
        if let Some(attempt) = connection.open.get_mut(&frame.id) {
            attempt.began = self.now.min(attempt.began + (self.now - frame.since));
        }
        Some(frame)
    }

    pub fn receive_held<'a>(&mut self, connection: ConnectionId, frame: &'a HeldFrame) -> Option<Delivery<'a>> {
        let message = Frame { id: frame.id, body: &frame.body }.decode().expect("it was decoded as it came");
        let received = self.receive_about_request(Address { connection, id: frame.id }, message);
        received.map_err(|why| self.close(connection, why)).ok()?
    }

    fn call_at(&self, address: Address) -> Option<Origin> {
        let attempt = self.connections.get(&address.connection)?.open.get(&address.id)?;
        let ticket = attempt.ticket.filter(|_| matches!(attempt.kind, Kind::Call { .. }))?;
        Some(self.requests.get(&ticket)?.origin)
    }

    fn receive_about_connection(&mut self, id: ConnectionId, message: ToNode) -> Result<(), String> {
        let connection = self.connections.get_mut(&id).expect("it was heard");
        match message {
            ToNode::Pong { number } if connection.take_pong(number, self.now) => {}
            ToNode::Drain if connection.is_draining => {}
            ToNode::Drain => {
                connection.is_draining = true;
                let build = connection.worker.build.clone();
                self.note_deploy(&build);
                self.return_activations(id);
                self.rank();
            }
            _ => return Err("a frame with id 0 is neither `drain` nor the answer to a ping".into()),
        }
        self.has_more_room = true;
        Ok(())
    }

    fn receive_about_request<'a>(
        &mut self,
        from: Address,
        message: ToNode<'a>,
    ) -> Result<Option<Delivery<'a>>, String> {
        let connection = self.connections.get_mut(&from.connection).expect("it was heard");
        if connection.unsent_bytes > MOST_UNSENT_BYTES {
            return Err("it has asked for too much at once".into());
        }
        let attempt = connection.open.get_mut(&from.id).ok_or_else(|| format!("request {} is not open", from.id))?;
        let (ticket, kind) = (attempt.ticket, attempt.kind);
        if matches!(message, ToNode::Begun) && attempt.company == Company::AloneOnceBegun {
            (attempt.company, attempt.began) = (Company::Alone, self.now);
            connection.turns.entry(from.id).and_modify(|turns| turns.note_begun(self.now));
            return Ok(None);
        }
        if matches!(message, ToNode::Paused)
            && connection.turns.get_mut(&from.id).is_some_and(|turns| turns.note_paused(self.now))
        {
            if std::mem::replace(&mut attempt.company, Company::AloneOnceBegun) == Company::Alone {
                attempt.began = self.now;
            }
            return Ok(None);
        }
        if let (ToNode::Heartbeat, Kind::Call { .. }) = (&message, kind) {
            attempt.began = self.now;
            return Ok(None);
        }
        if let (ToNode::Overdue { .. }, Kind::Call { .. }) = (&message, kind) {
            // The call's code still runs, so the call keeps its place in the window until its final reply.
            (attempt.time_limit, attempt.company) = (Micros::MAX, Company::Others);
            let worker = connection.worker.clone();
            return Ok(ticket.and_then(|ticket| self.note_overdue(ticket, message, worker)));
        }
        if let (ToNode::Emit { .. }, Kind::Call { .. }) = (&message, kind) {
            let (worker, origin) = (connection.worker.clone(), ticket.map(|it| (it, self.requests[&it].origin)));
            return Ok(origin.map(|(ticket, origin)| Delivery { ticket, origin, is_restart: false, message, worker }));
        }
        if !fits(&message, kind) || (ticket.is_some() && matches!(message, ToNode::Cancelled)) {
            return Err(format!("the reply to request {} is of the wrong kind", from.id));
        }
        let is_final = !matches!(message, ToNode::Read { .. });
        if is_final {
            connection.end(from.id);
            self.has_more_room = true;
        }
        let is_kept = matches!(&message, ToNode::Decision { commands } if !commands.iter().flatten().any(ends_run));
        if kind == Kind::Run {
            let is_still_kept = connection.kept.remove(&from.id) && matches!(message, ToNode::Busy);
            match ticket {
                Some(_) if is_kept => _ = connection.kept.insert(from.id),
                _ if is_kept || is_still_kept => connection.say(from.id, &ToWorker::Forget),
                _ => {}
            }
        }
        let Some(ticket) = ticket else { return Ok(None) };
        let (worker, request) = (connection.worker.clone(), self.requests.get_mut(&ticket).expect("it is open"));
        let origin = request.origin;
        if let ToNode::Unfit { .. } | ToNode::Busy | ToNode::Miss = message {
            match message {
                ToNode::Unfit { why } => self.setbacks.entry(ticket, &origin, self.now).note_refusal(&worker, &why),
                ToNode::Busy => {
                    connection.note_busy(&origin, self.now);
                    self.setbacks.note_busy(ticket, &origin, self.now);
                }
                _ => {}
            }
            request.attempts.retain(|attempt| *attempt != from);
            self.retry(ticket);
            return Ok(None);
        }

        // Of a hedged request's attempts, the first to speak goes on.
        let is_restart = kind == Kind::Step && request.reader.replace(from).is_some_and(|reader| reader != from);
        if request.attempts.len() > 1 {
            self.abandon_attempts(ticket, Some(from));
        }
        if is_kept {
            let request = self.requests.get_mut(&ticket).expect("it is open");
            (request.kept_at, request.resendable, request.was_hedged) = (Some(from), None, false);
            request.attempts.clear();
        } else if is_final {
            self.requests.remove(&ticket);
        }
        match message {
            // The leader may yet find that the decision does not fit, and must then remember who else's did not.
            ToNode::Decision { .. } if self.setbacks.of(ticket, &origin).is_some_and(|it| it.refusal.is_some()) => {
                self.setbacks.entry(ticket, &origin, self.now).acquit();
            }
            // Its `record` may be what harms the workers, or does not fit them.
            ToNode::Answer { .. } if !worker.effects_without_record.contains(&origin.handler) => {}
            _ if is_final => self.setbacks.forget(ticket, &origin),
            _ => {}
        }
        Ok(Some(Delivery { ticket, origin, is_restart, message, worker }))
    }

    /// A leader that need not await the call's end takes its outcome for unknown.
    fn note_overdue<'a>(
        &mut self,
        ticket: Ticket,
        message: ToNode<'a>,
        worker: Arc<WorkerInfo>,
    ) -> Option<Delivery<'a>> {
        if let ToNode::Overdue { why, is_awaited: false } = &message {
            self.finish(ticket, Reply::Unknown(why.to_string()));
            return None;
        }
        Some(Delivery { ticket, origin: self.requests[&ticket].origin, is_restart: false, message, worker })
    }
}

fn fits(message: &ToNode, kind: Kind) -> bool {
    match message {
        ToNode::Failed { .. } | ToNode::Unfit { .. } | ToNode::Busy => true,
        ToNode::Read { .. } | ToNode::Done { .. } | ToNode::Again { .. } | ToNode::Cancelled => kind == Kind::Step,
        ToNode::Answer { .. } | ToNode::Unclear { .. } | ToNode::NotCalled { .. } => matches!(kind, Kind::Call { .. }),
        ToNode::Decision { .. } | ToNode::Miss => kind == Kind::Run,
        ToNode::Hello { .. } | ToNode::Manifest { .. } | ToNode::Pong { .. } | ToNode::Drain => false,
        ToNode::Begun | ToNode::Paused | ToNode::Overdue { .. } | ToNode::Emit { .. } | ToNode::Heartbeat => false,
    }
}

fn ends_run(command: &Command) -> bool {
    matches!(command, Command::Return { .. } | Command::Fail { .. } | Command::ContinueAs { .. })
}
