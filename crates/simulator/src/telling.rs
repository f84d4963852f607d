//! Observations in few words, for traces and for failures.

use std::fmt::{self, Display, Formatter};

use tidewater_protocol::{Action, Cause, Event, Outcome, Point, RunId, StepId, Trace, Transcript};

use crate::Observation;

/// Displays what it wraps briefly. A point is `(shard, incarnation, index)`, a run is `home.incarnation.serial`, and a
/// step is `run/position`.
pub(crate) struct Brief<T>(pub T);

impl Display for Observation {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        match self {
            Observation::Started => write!(out, "starts"),
            Observation::Crashed => write!(out, "crashes"),
            Observation::OnDisk(point) => write!(out, "has {} on disk", Brief(point)),
            Observation::Reported(Event::Trace(trace)) => Brief(trace).fmt(out),
            Observation::Reported(event) => write!(out, "{event:?}"),
            Observation::Asked { ticket, request } => write!(out, "is asked {}: {request:?}", ticket.0),
            Observation::Answered { ticket, response } => write!(out, "answers {}: {response:?}", ticket.0),
            Observation::CalledOutside(call) => write!(out, "goes outside: {:?} {:?}", call.kind, call.input),
            Observation::DeclinedCall(call) => write!(out, "finds no worker for: {:?} {:?}", call.kind, call.input),
            Observation::HeldUp(why) => write!(out, "has a run held up: {why}"),
            Observation::HandlerRan(run) => write!(out, "has a worker run {}", Brief(&run.transcript)),
            Observation::ReachedOutside(step) => write!(out, "is heard outside about step {}", Brief(step)),
        }
    }
}

impl Display for Brief<&Trace> {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        match self.0 {
            Trace::Acted { point, number, action } => {
                write!(out, "acts {}#{number}: {}", Brief(point), Brief(&**action))
            }
            Trace::Settled { point, number } => write!(out, "settles {}#{number}", Brief(point)),
            Trace::Discarded { point, number } => write!(out, "discards {}#{number}", Brief(point)),
            Trace::Queried { point, transcript, .. } => write!(out, "reads {}: {}", Brief(point), Brief(&**transcript)),
            Trace::Read { round, .. } => write!(out, "holds a read for round {round}"),
            Trace::ReadConfirmed { round, .. } => write!(out, "lets a read of round {round} go"),
            Trace::Conflict(handler) => write!(out, "finds a conflict in a run of {:08x}", handler.0),
            Trace::CalledWorker { call, .. } => write!(out, "gives a worker the call of step {}", Brief(&call.step)),
            Trace::Answered { question: (name, id), answer } => write!(out, "answers `{name}` `{id}`: {answer:?}"),
            Trace::Streamed { stream, id, event } => write!(out, "writes {id} of `{stream}`: {event:?}"),
            Trace::RefusedProvisionally => write!(out, "may run that step again"),
            Trace::Evicted(run) => write!(out, "evicts run {}", Brief(run)),
            Trace::Stamped { record, carrier } => write!(out, "stamps {} for shard {}", Brief(record), carrier.0),
            Trace::Carried { point, records } => {
                write!(out, "carries in {}:", Brief(point))?;
                records.iter().try_for_each(|record| write!(out, " {}", Brief(record)))
            }
            Trace::Fenced { point, shard, below } => {
                write!(out, "fences in {}: shard {} below {below}", Brief(point), shard.0)
            }
            Trace::Closed { point, rescued } => {
                write!(out, "closes in {}", Brief(point))?;
                rescued.iter().try_for_each(|(record, number)| write!(out, ", rescues {} as #{number}", Brief(record)))
            }
            Trace::Reloaded { run, original } => write!(out, "reloads run {} as {}", Brief(original), Brief(run)),
            Trace::Committed(point) => write!(out, "commits {}", Brief(point)),
        }
    }
}

impl Display for Brief<&Action> {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        match self.0 {
            Action::Advance { run, id, cause, sent, ending, .. } => {
                write!(out, "run {} ({id}) ", Brief(run))?;
                match cause {
                    Cause::Start { .. } => write!(out, "starts")?,
                    Cause::Result { position, .. } => write!(out, "hears step {position}")?,
                    Cause::Adoption { by, .. } => write!(out, "is started by step {}", Brief(by))?,
                    Cause::Occurrence(occurrence) => write!(out, "gets {occurrence}")?,
                    Cause::Replay => write!(out, "is replayed")?,
                    Cause::Items => write!(out, "takes a call's items")?,
                    Cause::Kill => write!(out, "is killed")?,
                    Cause::Succession { of } => write!(out, "goes on from run {}", Brief(of))?,
                }
                sent.iter().try_for_each(|(position, _)| write!(out, ", sends step {position}"))?;
                ending.iter().try_for_each(|ending| write!(out, ", ends: {}", Brief(ending)))
            }
            Action::Step { step, transcript, .. } => write!(out, "step {} {}", Brief(step), Brief(&**transcript)),
            Action::Intent { step, .. } => write!(out, "step {} intends a call", Brief(step)),
            Action::Note => write!(out, "a note"),
        }
    }
}

impl Display for Brief<&Transcript> {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        self.0.uses.iter().try_for_each(|(key, used)| write!(out, "[{} {used:?}] ", key.escape_ascii()))?;
        Brief(&self.0.outcome).fmt(out)
    }
}

impl Display for Brief<&Outcome> {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        match self.0 {
            Ok(_) => write!(out, "succeeds"),
            Err(failure) => write!(out, "fails ({failure})"),
        }
    }
}

impl Display for Brief<&Point> {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let (point, entry) = (self.0, self.0.entry());
        write!(out, "({}, {}, {})", entry.shard.0, entry.incarnation, entry.index)?;
        if point.is_exact() { write!(out, "@{}", (point.index - entry.index) >> 48) } else { Ok(()) }
    }
}

impl Display for Brief<&RunId> {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        write!(out, "{}.{}.{}", self.0.home.0, self.0.incarnation, self.0.serial)
    }
}

impl Display for Brief<&StepId> {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        write!(out, "{}/{}", Brief(&self.0.run), self.0.position)
    }
}
