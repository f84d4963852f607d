//! The workflow that starts many runs of a serial workflow in order, with one flush for them all.
//!
//! A client must wait for each start's acknowledgement before it sends the next of that key. A workflow need not, since its spawns
//! are speculative.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::{BUILT_IN_SERVICE, to_json};
use crate::{
    Application, Failure, Flow, HandlerId, Outcome, Purpose, Workflow, application::route::InputType, value::Reader,
};

/// Takes [`Starts`], and gives the place and the reason of each one that was refused. Its id is the service, a `/`, and a hash of
/// its input, so a request that is sent again joins it.
#[doc(hidden)]
pub const START_IN_ORDER: Workflow<serde_json::Value, Vec<(usize, String)>> = Workflow::new(BUILT_IN_SERVICE, "starts");

/// The runs to start.
#[derive(Serialize, Deserialize)]
#[doc(hidden)]
pub struct Starts {
    pub service: String,
    pub name: String,
    /// One for each key. Each start has its place in the client's request, its id and its input.
    pub lines: Vec<Vec<(usize, String, Box<RawValue>)>>,
}

pub(super) fn add_to(application: Application) -> Application {
    application.built_in_workflow(&START_IN_ORDER, run)
}

async fn run(flow: Flow, input: Bytes) -> Outcome {
    let Starts { service, name, lines } =
        serde_json::from_slice(&input).map_err(|why| Failure::defect(why.to_string()))?;
    let (flow, workflow) = (flow.accounted_for().joining(), HandlerId::of(&service, &name));
    let start_line = async |line: Vec<(usize, String, Box<RawValue>)>| {
        let mut refused = vec![];
        for (place, id, input) in line {
            let target = || flow.target(&service, workflow, &id, InputType::Child(Reader::of::<serde_json::Value>()));
            let input = || Ok(Bytes::copy_from_slice(input.get().as_bytes()));
            if let Err(failure) = flow.run_child(flow.round(), target, &id, input, Purpose::Start).await {
                refused.push((place, failure.reason().to_owned()));
            }
        }
        refused
    };
    Ok(to_json(&flow.join_all(lines.into_iter().map(start_line)).await.concat()))
}
