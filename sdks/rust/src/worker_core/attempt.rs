//! One attempt of a step: running its handler, and writing its reply.
//!
//! A handler is not async. So at a read that no hint answers it is unwound, and it runs again from its start once the answer
//! has come. Each such run is a *pass*. A slow handler has a thread of its own, and blocks instead.

use super::{
    connection::{write_failure, write_reply},
    state_view::{Ask, Pass, StateView},
};
use crate::{
    Failure, HandlerId, LinkedCode, Outcome, State, StepId, Transcript,
    access::Access,
    application::Pace,
    frames::{self, ToNode, Value},
};

pub struct Step {
    /// The request's.
    pub id: u32,
    pub serial: u64,
    pub handler: HandlerId,
    pub pace: Pace,
    pub is_traced: bool,
    /// `None` for a query.
    pub step: Option<StepId>,
    pub key: Box<str>,
    pub input: Box<[u8]>,
    /// The outside's; empty unless the step is an effect.
    pub answer: Box<[u8]>,
}

pub struct Attempt {
    pub step: Step,
    pub view: StateView,
    pub passes: u32,
    /// Whether the node has been sent writes to log.
    pub keeps_writes: bool,
    /// Of the pass that gave the outcome, if the step is traced.
    pub transcript: Option<Box<Transcript>>,
}

impl Attempt {
    pub fn new(step: Step, known: super::state_view::Known) -> Attempt {
        Attempt { step, view: StateView::new(known), passes: 0, keeps_writes: false, transcript: None }
    }

    /// Runs the handler, and writes either a `read` or the final reply.
    pub fn pass(&mut self, code: &LinkedCode, ask: Option<Ask>, out: &mut Vec<u8>) {
        let Step { id, handler, pace, step, ref key, ref input, ref answer, .. } = self.step;
        self.passes += 1;
        let mut pass = Pass::begin(&mut self.view, id, ask);
        // A slot only says where the node stores a nested row, and never leaves the worker.
        let run = |access: &mut dyn Access| {
            code.run(handler, &mut State { access, step, key, slot: 0, prefix: Default::default() }, (input, answer))
        };
        let (mut ran, mut transcript) = (None, None);
        if self.step.is_traced {
            let recorded = Transcript::record((input, answer), &mut pass, |access| {
                ran = run(access);
                Ok(Default::default())
            });
            transcript = Some(recorded);
        } else {
            ran = run(&mut pass);
        }
        let (refusal, has_diverged) = pass.end();
        let mut put_off = |message: ToNode| _ = write_reply(out, id, &message);
        let outcome = match (ran, refusal) {
            _ if has_diverged => {
                let why = "the handler used a counter or a pool otherwise when it ran again; declare it `slow`";
                return put_off(ToNode::Again { why: why.into() });
            }
            _ if self.view.is_asking() => return self.view.write_read(id, out),
            (None, _) => return put_off(ToNode::Unfit { why: "this worker does not have the code".into() }),
            (_, Some(refusal)) if refusal.is_loss || step.is_some() => {
                return put_off(ToNode::Unfit { why: format!("it {}", refusal.why).as_str().into() });
            }
            (_, Some(refusal)) => Err(Failure::defect(format!("the query {}", refusal.why))),
            (Some(Err(panic)), _) if pace.reads_outside => {
                return put_off(ToNode::Again { why: panic.reason().into() });
            }
            (Some(outcome), _) => outcome.flatten(),
        };
        self.transcript = transcript.map(|it| Box::new(Transcript { outcome: outcome.clone(), ..it }));
        match self.write_outcome(&outcome, out) {
            Ok(is_whole) => self.keeps_writes = is_whole && outcome.err().is_none_or(|failure| failure.keeps_writes()),
            Err(error) => write_failure(out, id, &Failure::defect(format!("a value cannot be sent: {error}"))),
        }
    }

    fn write_outcome(&self, outcome: &Outcome, out: &mut Vec<u8>) -> Result<bool, frames::Error> {
        let uses = self.view.last_uses()?;
        let reply = match outcome {
            Ok(output) => ToNode::Done { uses, output: Value::new(output)? },
            Err(failure) => ToNode::Failed { uses, failure: failure.to_frame() },
        };
        Ok(write_reply(out, self.step.id, &reply))
    }
}
