//! The workflow that runs some consecutive items of a map, one after another.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::{BUILT_IN_SERVICE, Batch, MapSettings, to_json};
use crate::{
    Failure, Flow, HandlerId, Outcome, Purpose, Workflow,
    application::{
        branch::Own,
        plain_step::past_deadline,
        route::{InputType, Route},
    },
    frames,
    value::Reader,
};

/// Its id is the service of its parent, a `/`, what the ids of its map begin with, and the index of its first item.
#[doc(hidden)]
pub const MAP_PART: Workflow<serde_json::Value, serde_json::Value> = Workflow::new(BUILT_IN_SERVICE, "map");

/// Its output must stay under the limit on values.
const MOST_ROOM: usize = 256 << 10;

/// The workflow's input.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Part<Item> {
    step: String,
    is_child: bool,
    retry: Option<frames::Retry>,
    deadline_ms: Option<u64>,
    /// What a child's id has before its item's index.
    ids: String,
    first: u32,
    items: Vec<Item>,
    keys: Vec<String>,
    failures: Failures,
    /// The bytes that further failures may take.
    room: usize,
}

/// The indexes of the items that have failed, by the JSON of each failure's frame. An outage gives many the same one.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct Failures(BTreeMap<String, Vec<u32>>);

impl Failures {
    pub fn merge(&mut self, other: Failures) {
        other.0.into_iter().for_each(|(failure, indexes)| self.0.entry(failure).or_default().extend(indexes));
    }

    /// As a map's command is answered.
    pub fn into_result(self) -> Bytes {
        to_json(&Vec::from_iter(self.0.iter().map(|(failure, indexes)| (raw(failure.as_bytes()), indexes))))
    }
}

fn raw(json: &[u8]) -> &RawValue {
    serde_json::from_slice(json).expect("an encoded value is JSON")
}

impl<'a> Part<&'a RawValue> {
    pub fn of((batch, settings): (&'a Batch, MapSettings), items: Range<usize>, ids: &str, room: usize) -> Self {
        Part {
            step: batch.step.clone(),
            is_child: batch.is_child,
            retry: settings.retry,
            deadline_ms: settings.deadline_ms,
            ids: ids.into(),
            first: items.start as u32,
            keys: batch.keys.get(items.clone()).unwrap_or_default().to_vec(),
            items: batch.items[items].iter().map(|item| raw(item)).collect(),
            failures: Failures::default(),
            room: room.min(MOST_ROOM),
        }
    }

    /// Without room for a failure, only its kind and its doubt are kept.
    fn note_failure(&mut self, place: usize, failure: &Failure) {
        let write = |frame: &frames::Failure| serde_json::to_string(frame).expect("it is plain data");
        let mut written = write(&failure.to_frame());
        if !self.failures.0.contains_key(&written) {
            match self.room.checked_sub(written.len()) {
                Some(left) => self.room = left,
                None => {
                    let reason = "its reason is left out, since the map has too many different failures".into();
                    written = write(&frames::Failure { reason, class: None, ..failure.to_frame() });
                }
            }
        }
        self.failures.0.entry(written).or_default().push(self.first + place as u32);
    }

    async fn run_item(&self, flow: &Flow, place: usize) -> Result<(), Failure> {
        let (service, name) = self.step.split_once('/').expect("it is a full name");
        let (handler, reader) = (HandlerId::of(service, name), Reader::of::<serde_json::Value>());
        let input = Bytes::copy_from_slice(self.items[place].get().as_bytes());
        if self.is_child {
            let id = format!("{}{}", self.ids, self.first as usize + place);
            let target = || flow.target(service, handler, &id, InputType::Child(reader));
            return flow.run_child(flow.round(), target, &id, || Ok(input), Purpose::AwaitEnd).await.map(drop);
        }
        let key = self.keys.get(place).map_or(flow.id(), String::as_str);
        let route = Route::from(&flow.target(service, handler, key, InputType::Step(reader)));
        let attempt = || Own { future: flow.clone().run_chain(flow.round(), Ok(input.clone()), route.clone(), vec![]) };
        let tries = async {
            match self.retry {
                Some(retry) => flow.retry(retry.into(), attempt).await.map(drop),
                None => attempt().await.map(drop),
            }
        };
        let Some(deadline) = self.deadline_ms.map(Duration::from_millis) else { return tries.await };
        // An interrupted call's code may go on, and would pass the map's bound. So the attempt under way is waited for.
        flow.exchange().permits.hold_calls_to_their_ends();
        let in_time = flow.timeout(deadline, Own { future: tries }).await;
        flow.wait_for_each(|exchange| exchange.usage.under_way().next()).await;
        in_time?.ok_or_else(|| past_deadline(name))
    }
}

pub(super) async fn run(flow: Flow, input: Bytes) -> Outcome {
    let mut part: Part<&RawValue> = serde_json::from_slice(&input).map_err(|why| Failure::defect(why.to_string()))?;
    for place in 0..part.items.len() {
        // Large results and many tries would fill the journal.
        if place > 0 && flow.exchange().usage.is_long() {
            part.items.drain(..place);
            part.keys.drain(..place.min(part.keys.len()));
            part.first += place as u32;
            return flow.continue_with(|| Ok(to_json(&part))).await;
        }
        if let Err(failure) = part.run_item(&flow, place).await {
            flow.check_cancelled()?;
            part.note_failure(place, &failure);
        }
    }
    Ok(to_json(&part.failures))
}
