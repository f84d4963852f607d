//! A bounded queue for each stream. It is an ordinary service, and so speculative: an event can be taken, and passed
//! on, before its arrival is saved.

use serde::{Deserialize, Serialize};
use tidewater::{Failure, Handler, Table};

use crate::Event;

pub const SERVICE: &str = "queue";

const CAPACITY: u64 = 1_000;
const LARGEST_BATCH: u64 = 32;

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Stream {
    /// The offsets of the oldest event, and of the next to arrive.
    head: u64,
    tail: u64,
    has_consumer: bool,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub stream: String,
    pub first_offset: u64,
    pub values: Vec<u32>,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub offset: u64,
    pub needs_consumer: bool,
}

static STREAMS: Table<Stream> = Table::new("streams");
/// Each stream has many events, so they are nested under its key.
pub static EVENTS: Table<u32> = Table::nested("events");

pub static APPEND: Handler<Event, Place> = Handler::new(SERVICE, "append", |state, event| {
    let stream = state.get(&STREAMS, &event.stream).unwrap_or_default();
    if stream.tail - stream.head >= CAPACITY {
        return Err(Failure::retryable("the stream's queue is full"));
    }
    state.put(&EVENTS, &event_name(&event.stream, stream.tail), &event.value);
    state.put(&STREAMS, &event.stream, &Stream { tail: stream.tail + 1, has_consumer: true, ..stream });
    Ok(Place { offset: stream.tail, needs_consumer: !stream.has_consumer })
});

/// An empty batch dismisses the consumer, so that the next event starts another.
pub static TAKE: Handler<String, Batch> = Handler::new(SERVICE, "take", |state, name| {
    let stream = state.get(&STREAMS, &name).unwrap_or_default();
    let (end, mut values) = (stream.tail.min(stream.head + LARGEST_BATCH), vec![]);
    for event in (stream.head..end).map(|offset| event_name(&name, offset)) {
        values.extend(state.get(&EVENTS, &event));
        state.delete(&EVENTS, &event);
    }
    state.put(&STREAMS, &name, &Stream { head: end, has_consumer: !values.is_empty(), ..stream });
    Ok(Batch { stream: name, first_offset: stream.head, values })
});

fn event_name(stream: &str, offset: u64) -> String {
    format!("{stream}/{offset}")
}
