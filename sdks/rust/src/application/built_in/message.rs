//! Messages from one run to another: an application's signals, and what schedules and limits need.
//!
//! To its sender a message is a step. The home of the receiving run carries it out, and keeps a dedup record of it.

use bytes::Bytes;
use futures_util::TryFutureExt;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::{BUILT_IN_SERVICE, to_json};
use crate::{
    Failure, Flow, Handler, HandlerId, RunId, Signal, StepId, Value, Workflow,
    application::{
        branch::Own,
        failure::encode,
        in_worker::full_name,
        route::{InputType, Route, Target},
    },
    value::Reader,
};

/// Only its name counts. A leader takes this step to the run, and not to this function.
pub(crate) const DELIVER: Handler<Envelope<serde_json::Value>, ()> =
    Handler::new(BUILT_IN_SERVICE, "message", |_, _| Err(Failure::defect("a message is not a query")));

/// What a built-in workflow receives for a [`RunMessage::Wake`].
#[doc(hidden)]
pub const WAKE: Signal<()> = Signal::new("wake");

/// The input of the step.
#[derive(PartialEq, Serialize, Deserialize)]
#[doc(hidden)]
pub struct Envelope<V = ()> {
    pub workflow: u32,
    pub id: String,
    pub message: RunMessage<V>,
}

/// A signal fails if there is no run to take it. The others give whether there is one.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[doc(hidden)]
pub enum RunMessage<V = ()> {
    Signal {
        name: String,
        value: V,
    },
    /// Makes a built-in workflow look at its row again.
    Wake,
    /// Grants the permit that this step asked for. A later run with the same id does not count.
    Permit(StepId),
    /// Does nothing. If it names a run, a later one with the same id does not count.
    Probe(Option<RunId>),
    Cancel,
}

impl Envelope {
    /// The step whose input this is.
    pub const STEP: HandlerId = DELIVER.id();

    pub(crate) fn encode(workflow: HandlerId, id: &str, message: RunMessage) -> Bytes {
        to_json(&Envelope { workflow: workflow.0, id: id.into(), message })
    }

    /// `value` must be JSON.
    pub(crate) fn encode_signal(workflow: HandlerId, id: &str, name: &str, value: &[u8]) -> Bytes {
        let value: &RawValue = serde_json::from_slice(value).expect("an encoded value is JSON");
        let message = RunMessage::Signal { name: name.into(), value };
        to_json(&Envelope { workflow: workflow.0, id: id.into(), message })
    }
}

impl Flow {
    /// Sends a signal to the workflow with this id, once, and waits until it is in that workflow's inbox.
    ///
    /// It fails for good if that workflow has ended, and with a retryable failure if it has not been started.
    pub fn send_signal<Input: Value, Output: Value, V: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        signal: &Signal<V>,
        value: &V,
    ) -> impl Future<Output = Result<(), Failure>> + use<Input, Output, V> {
        let (flow, built, workflow, id) = (self.clone(), self.round(), *workflow, id.to_owned());
        let (name, value) = (signal.name(), encode(value));
        let future = async move {
            if flow.is_in_worker() {
                return flow.ask_to_signal(built, (full_name(workflow.service, workflow.name), &id), name, value).await;
            }
            let input_type = InputType::Step(Reader::of::<Envelope<V>>());
            let route = Route::from(&flow.target(workflow.service, DELIVER.id(), &id, input_type));
            let input = value.map(|value| Envelope::encode_signal(workflow.id, &id, name, &value));
            flow.run_chain(built, input, route, vec![]).map_ok(drop).await
        };
        Own { future }
    }

    /// Where a message of the runtime's own must go to reach the run with this id.
    pub(in crate::application) fn message_target(&self, service: &str, id: &str) -> Target {
        self.target(service, DELIVER.id(), id, InputType::Step(Reader::of::<Envelope>()))
    }
}
