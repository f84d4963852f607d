//! Running a line's steps in order. A single step is a line of one.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        mpsc::{Receiver, TryRecvError, channel},
    },
};

use super::{
    Closing, HandlerRun, JobState, Progress, Shared, WorkerEvent,
    attempt::{Attempt, Step},
    connection::{Connection, Open},
    malformed,
    state_view::Known,
};
use crate::{
    LinkedCode, StepId,
    catalog::StepKind,
    frames::{Hints, LineStep, ToNode},
};

/// A quick handler is run again after each read, which takes quadratic time. After so many, it gets a thread to wait on.
const MOST_PASSES: u32 = 32;

/// The steps that have not begun, in order.
pub type Line = VecDeque<Step>;

/// An attempt of a handler that is declared slow, or that reads many rows.
pub struct StepJob {
    connection: u64,
    code: Arc<LinkedCode>,
    attempt: Box<Attempt>,
    values: Receiver<Vec<u8>>,
}

impl StepJob {
    /// Runs the handler once. It blocks in each read, until what it has reported has reached the core and been answered.
    pub fn run(mut self, mut report: impl FnMut(Progress)) {
        // It has been cancelled while it waited for a thread.
        if self.values.try_recv() == Err(TryRecvError::Disconnected) {
            return report(self.into_progress(vec![]));
        }
        let (connection, Step { id, serial, .. }, mut frame) = (self.connection, &self.attempt.step, vec![]);
        let (id, serial) = (*id, *serial);
        let mut ask = |frame| {
            report(Progress { connection, id, frame, job: JobState::Step { serial, attempt: None } });
            self.values.recv().ok()
        };
        self.attempt.pass(&self.code, Some(&mut ask), &mut frame);
        report(self.into_progress(frame));
    }

    /// For a host that cannot block, such as the simulator. After a read, another job runs the handler again.
    pub fn run_until_read(mut self) -> Progress {
        let mut frame = vec![];
        self.attempt.pass(&self.code, None, &mut frame);
        self.into_progress(frame)
    }

    /// The handler's input, as JSON.
    pub fn input(&self) -> &[u8] {
        &self.attempt.step.input
    }

    fn into_progress(self, frame: Vec<u8>) -> Progress {
        let Step { id, serial, .. } = self.attempt.step;
        Progress { connection: self.connection, id, frame, job: JobState::Step { serial, attempt: Some(self.attempt) } }
    }
}

impl Connection {
    pub(super) fn begin_steps<'a>(
        &mut self,
        key: &str,
        hints: Hints,
        steps: impl IntoIterator<Item = LineStep<'a>>,
        shared: &mut Shared,
    ) -> Result<(), Closing> {
        let mut line = Line::new();
        for LineStep { id, name, step, input, answer } in steps {
            let fits = |kind| kind != StepKind::Workflow && (kind == StepKind::Handler) == answer.is_none();
            let Some((handler, _)) = shared.find(&name).filter(|&(_, kind)| fits(kind)) else {
                let why = format!("this worker has no {} `{}`", answer.map_or("handler", |_| "effect"), &*name);
                self.send(id, &ToNode::Unfit { why: why.as_str().into() });
                continue;
            };
            let parse = |text: &str| StepId::from_text(text).ok_or_else(|| malformed(format!("`{text}` is no step")));
            self.serials += 1;
            if id == 0 || self.open.insert(id, Open::InLine { serial: self.serials }).is_some() {
                return Err(malformed(format!("a step cannot have the id {id}")));
            }
            line.push_back(Step {
                id,
                serial: self.serials,
                handler,
                step: step.as_deref().map(parse).transpose()?,
                key: key.into(),
                input: input.as_str().as_bytes().into(),
                answer: answer.map_or("", |answer| answer.as_str()).as_bytes().into(),
                pace: shared.application.code().pace_of(handler),
                is_traced: shared.runs.is_some(),
            });
        }
        self.run_line(line, Known::new(key, hints), shared);
        Ok(())
    }

    pub(super) fn take_value(&mut self, id: u32, value: &[u8], shared: &mut Shared) -> Result<(), Closing> {
        match self.open.get(&id) {
            // A job that has just ended wants no more.
            Some(Open::InJob { values, .. }) => _ = values.send(value.into()),
            Some(_) => {
                let Some(Open::Reading { mut attempt, rest }) = self.open.remove(&id) else {
                    return Err(malformed("a value came that no read had asked for"));
                };
                attempt.view.take_answer(value).map_err(malformed)?;
                let next = self.run_attempt(attempt, rest, shared);
                next.into_iter().for_each(|(rest, known)| self.run_line(rest, known, shared));
            }
            None => {}
        }
        Ok(())
    }

    /// A job cannot be stopped, but its next read ends it, and its reply is dropped.
    pub(super) fn cancel(&mut self, id: u32, shared: &mut Shared) {
        if let Some(Open::Call(key)) = self.open.get(&id) {
            return key.iter().for_each(|key| shared.application.code().open_calls.interrupt(key));
        } else if matches!(self.open.get(&id), None | Some(Open::Replaying(_))) {
            return;
        }
        self.send(id, &ToNode::Cancelled);
        match self.open.remove(&id) {
            Some(Open::Reading { rest, .. }) => self.run_line(rest, Known::default(), shared),
            Some(Open::InJob { rest, known, .. }) => self.run_line(rest, known, shared),
            _ => {}
        }
    }

    pub(super) fn hear_from_job(
        &mut self,
        (id, of_job): (u32, u64),
        frame: &[u8],
        attempt: Option<Box<Attempt>>,
        shared: &mut Shared,
    ) {
        let Some(Open::InJob { serial, rest, known, .. }) = self.open.get_mut(&id) else { return };
        if *serial != of_job {
            return;
        }
        self.output.extend_from_slice(frame);
        *known = Known::default();
        if let Some(attempt) = attempt {
            let rest = std::mem::take(rest);
            let next = self.after_pass(attempt, rest, shared);
            next.into_iter().for_each(|(rest, known)| self.run_line(rest, known, shared));
        }
    }

    fn run_line(&mut self, mut line: Line, mut known: Known, shared: &mut Shared) {
        while let Some(step) = line.pop_front() {
            if matches!(self.open.get(&step.id), Some(&Open::InLine { serial }) if serial == step.serial) {
                let Some(next) = self.run_attempt(Box::new(Attempt::new(step, known)), line, shared) else { return };
                (line, known) = next;
            }
        }
    }

    /// Gives the rest of the line back, with what is left to it, if the step has ended.
    fn run_attempt(&mut self, mut attempt: Box<Attempt>, rest: Line, shared: &mut Shared) -> Option<(Line, Known)> {
        let (code, Step { id, serial, pace, .. }) = (shared.application.code(), &attempt.step);
        if !pace.is_slow() && attempt.passes < MOST_PASSES {
            attempt.pass(code, None, &mut self.output);
            return self.after_pass(attempt, rest, shared);
        }
        let (sender, values) = channel();
        self.open.insert(*id, Open::InJob { serial: *serial, values: sender, rest, known: attempt.view.known.clone() });
        let job = StepJob { connection: self.number, code: code.clone(), attempt, values };
        shared.events.push_back(WorkerEvent::Step(job));
        None
    }

    fn after_pass(&mut self, mut attempt: Box<Attempt>, rest: Line, shared: &mut Shared) -> Option<(Line, Known)> {
        if attempt.view.is_asking() {
            self.open.insert(attempt.step.id, Open::Reading { attempt, rest });
            return None;
        }
        let Step { id, handler, step, .. } = attempt.step;
        self.open.remove(&id);
        if let Some((runs, transcript)) = shared.runs.as_mut().zip(attempt.transcript.take()) {
            runs.push(HandlerRun { connection: self.number, handler, step, transcript: *transcript });
        }
        (!rest.is_empty()).then(|| (rest, attempt.view.leave(attempt.keeps_writes)))
    }
}
