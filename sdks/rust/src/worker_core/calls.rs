//! One attempt of an effect's `call` or `resolve`.

use std::{future::poll_fn, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::future::{Either, select};

use super::{
    JobState, Progress, Shared, WorkerEvent,
    connection::{Connection, Open, write_failure, write_reply},
};
use crate::{
    Emitted, Failure, LinkedCode, OutsideCall, OutsideKind, RunId, ShardId, StepId, Unclear,
    access::InputFault,
    application::written_answer,
    catalog::StepKind,
    frames::{ToNode, ToWorker, Value},
    take_emitted,
    visit::Errand,
};

/// An outside call, which the host runs to its end even if the connection closes.
pub struct CallJob {
    pub time_limit: Duration,
    pub connection: u64,
    /// The request's.
    pub id: u32,
    code: Arc<LinkedCode>,
    call: OutsideCall,
    /// Whether the node must wait for code that runs on past the time limit.
    is_awaited: bool,
}

impl CallJob {
    /// For a host that drops the job, or gives up waiting for it.
    pub fn unclear(&self, why: &str) -> Progress {
        let mut frame = vec![];
        write_reply(&mut frame, self.id, &ToNode::Unclear { why: why.into() });
        Progress { connection: self.connection, id: self.id, frame, job: JobState::Call }
    }

    /// Makes the report that the call's code runs on past its time limit, for a host that still has to give the final one.
    pub fn overdue(&self) -> impl Fn() -> Progress + use<> {
        let &CallJob { time_limit, connection, id, is_awaited, .. } = self;
        move || {
            let (mut frame, why) = (vec![], format!("{}, and its code is still running", Unclear::after(time_limit)));
            write_reply(&mut frame, id, &ToNode::Overdue { why: why.as_str().into(), is_awaited });
            Progress { connection, id, frame, job: JobState::Unfinished }
        }
    }

    /// For the end of the time limit. If the call has sent a heartbeat, this makes the report of that, and the limit begins again.
    pub fn heartbeats(&self) -> impl Fn() -> Option<Progress> + use<> {
        let (connection, id, code, key) = (self.connection, self.id, self.code.clone(), self.call.listed_key.clone());
        move || {
            let mut frame = code.open_calls.take_heartbeat(key.as_ref()?).then(Vec::new)?;
            write_reply(&mut frame, id, &ToNode::Heartbeat);
            Some(Progress { connection, id, frame, job: JobState::Unfinished })
        }
    }

    /// The call is dropped, and is unclear, if `timer` ends first. That should be after the time limit.
    ///
    /// Any items that the call emits come with its final reply.
    pub async fn run(self, timer: impl Future) -> Progress {
        let mut frames = vec![];
        let last = self.run_and_report(timer, |items| frames.extend(items.frame)).await;
        Progress { frame: [frames, last.frame].concat(), ..last }
    }

    /// Like [`run`](Self::run), but it reports the items as they are emitted.
    pub async fn run_and_report(self, timer: impl Future, mut report: impl FnMut(Progress)) -> Progress {
        let CallJob { time_limit, connection, id, code, call, .. } = self;
        let mut calling = pin!(code.call_outside(call));
        let calling = poll_fn(|context| {
            let (progress, mut frame) = (calling.as_mut().poll(context), vec![]);
            for Emitted { stream, value } in take_emitted() {
                let value = Value::new(&value).expect("an encoded value fits a frame");
                write_reply(&mut frame, id, &ToNode::Emit { stream: stream.as_str().into(), value });
            }
            if !frame.is_empty() {
                report(Progress { connection, id, frame, job: JobState::Unfinished });
            }
            progress
        });
        let answer = match select(pin!(calling), pin!(timer)).await {
            Either::Left((Ok(answer), _)) => answer.map_err(|unclear| unclear.to_string()),
            Either::Left((Err(panic), _)) => Err(panic.to_string()),
            Either::Right(_) => Err(Unclear::after(time_limit).to_string()),
        };
        let mut frame = vec![];
        match answer.as_deref().map(as_value) {
            Ok(Ok(value)) => _ = write_reply(&mut frame, id, &ToNode::Answer { value }),
            Ok(Err(defect)) => write_failure(&mut frame, id, &defect),
            Err(why) => _ = write_reply(&mut frame, id, &ToNode::Unclear { why: why.as_str().into() }),
        }
        Progress { connection, id, frame, job: JobState::Call }
    }
}

fn as_value(answer: &[u8]) -> Result<Value<'_>, Failure> {
    Value::new(written_answer(answer)?).map_err(|error| Failure::defect(error.to_string()))
}

impl Connection {
    pub(super) fn begin_call(&mut self, id: u32, request: ToWorker, shared: &mut Shared) {
        let (name, input, time_limit_ms, kind, listed_key, is_restored) = match request {
            ToWorker::Call { name, input, time_limit_ms, idempotency_key, .. } => {
                (name, input, time_limit_ms, OutsideKind::Call, idempotency_key.map(|key| key.to_string()), false)
            }
            ToWorker::Resolve { name, input, time_limit_ms, after_restore, .. } => {
                (name, input, time_limit_ms, OutsideKind::Resolve, None, after_restore)
            }
            _ => unreachable!("the request is a call"),
        };
        let (name, input, code) = (&*name, input.as_str().as_bytes(), shared.application.code());
        let (wanted, in_words) = match listed_key {
            Some(_) => (StepKind::Idempotent, "idempotent"),
            None => (StepKind::AtMostOnce, "at-most-once"),
        };
        let Some((effect, _)) = shared.find(name).filter(|&(_, found)| found == wanted) else {
            let why = format!("this worker has no {in_words} effect `{name}`");
            return self.send(id, &ToNode::Unfit { why: why.as_str().into() });
        };
        let queue = code.call_queue(effect);
        let is_at_risk = wanted == StepKind::AtMostOnce && queue.is_at_a_standstill(shared.calls_under_way);
        match code.read_input(effect, input, (true, true)) {
            Err(InputFault::Loss(loss)) => {
                return self.send(id, &ToNode::Unfit { why: format!("`{name}` {}", loss.why).as_str().into() });
            }
            Err(InputFault::Defect(defect)) if kind == OutsideKind::Call => {
                return self.send(id, &ToNode::NotCalled { why: defect.reason().into() });
            }
            Err(InputFault::Defect(defect)) => return self.send(id, &ToNode::Unfit { why: defect.reason().into() }),
            // A call that waits in the node is known not to have been made, and so survives this worker's death.
            _ if kind == OutsideKind::Call && (is_at_risk || queue.is_long()) => return self.send(id, &ToNode::Busy),
            _ => {}
        }
        // `resolve` closes an at-most-once call safely while that still runs. But the end of its step would free its permit.
        let is_awaited = kind == OutsideKind::Resolve
            || wanted == StepKind::Idempotent
            || shared.application.catalog().limit_on(effect).is_some();
        // A worker is told neither the step nor the shard. Only the node's own key and watchdog go by them.
        let (shard, time_limit) = (ShardId::COORDINATOR, Duration::from_millis(time_limit_ms));
        let call = OutsideCall {
            effect,
            step: StepId { run: RunId::first(shard), position: 0 },
            kind,
            input: Bytes::copy_from_slice(input),
            digest: 0,
            listed_key,
            is_restored,
            errand: Errand::new(shard, effect, &[]),
            time_limit,
            begin_within: None,
        };
        self.open.insert(id, Open::Call(call.listed_key.clone()));
        let job = CallJob { time_limit, connection: self.number, id, code: code.clone(), call, is_awaited };
        shared.calls_under_way += 1;
        shared.events.push_back(WorkerEvent::Call(job));
    }
}
