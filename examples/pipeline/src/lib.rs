//! Events through a [`queue`] into [`totals`], each counted once and in its stream's order.
//!
//! Nothing on the way waits for a disk. If a crash loses an event's arrival, everything downstream that saw it is
//! rolled back with it.

pub mod queue;
pub mod totals;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater::{Application, Failure, Flow, Retry, Workflow};

const LONGEST_STREAM_NAME: usize = 200;

/// A journal must not grow for ever, so after this many batches a consumer hands over to a new one.
const BATCHES_IN_A_SHIFT: usize = 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Event {
    pub stream: String,
    pub value: u32,
}

/// Gives the event's offset in its stream.
pub static PUBLISH: Workflow<Event, u64> = Workflow::new("producers", "publish");
static CONSUME: Workflow<String, ()> = Workflow::new("consumers", "consume");

async fn publish(flow: Flow, event: Event) -> Result<u64, Failure> {
    if event.stream.len() > LONGEST_STREAM_NAME {
        return Err(Failure::new(format!("a stream's name has at most {LONGEST_STREAM_NAME} bytes")));
    }
    let place = flow.retry(Retry::default(), || flow.call(&queue::APPEND, &event.stream, &event)).await?;
    if place.needs_consumer {
        // The queue counts on this consumer now, so it is too late to be cancelled.
        flow.shielded().spawn(&CONSUME, &format!("{}/woken-at-{}", event.stream, place.offset), &event.stream).await?;
    }
    Ok(place.offset)
}

async fn consume(flow: Flow, stream: String) -> Result<(), Failure> {
    let (flow, mut offset) = (flow.shielded(), 0);
    for _ in 0..BATCHES_IN_A_SHIFT {
        let next = flow.chain(&stream).then(&queue::TAKE, &stream).then(&totals::ADD, &stream).await?;
        let Some(next) = next else { return Ok(()) };
        offset = next;
    }
    flow.spawn(&CONSUME, &format!("{stream}/relieved-at-{offset}"), &stream).await
}

pub fn application() -> Application {
    Application::new()
        .workflow(&PUBLISH, publish)
        .workflow(&CONSUME, consume)
        .handler(&queue::APPEND)
        .handler(&queue::TAKE)
        .handler(&totals::ADD)
        .handler(&totals::SHOW)
}
