//! What a reader of a run's stream asks for, and what it gets.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Incarnation;

/// Asks for a stream's events from one id on. It waits a second or two for the first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamRead {
    pub stream: String,
    /// Ids rise by one, from a number that only the run's home knows. Zero is before all.
    pub from: u64,
    pub mode: ReadMode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadMode {
    Durable,
    /// The same, but it does not wait for an event to be written.
    DurableAtOnce,
    /// Items alone, whether or not they are durable. If the event before `from` is not this writer's, the page says so.
    Tentative {
        after: Option<EventWriter>,
    },
}

/// The action that wrote an event. After a rollback, the same id may go to another event, of another writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventWriter {
    pub incarnation: Incarnation,
    pub action: u64,
}

/// Rows store it, so variants may only be appended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamEvent {
    Item(Bytes),
    /// The try of a call whose first item has this id has not succeeded, so its items are void.
    Abort {
        first: u64,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamPage {
    /// The id of the first event.
    pub first: u64,
    pub events: Vec<(StreamEvent, EventWriter)>,
    /// Events that were asked for may have expired.
    pub follows_gap: bool,
    /// Whether the run has succeeded, if it has ended and no event follows.
    pub end: Option<bool>,
    /// For a tentative read: the event that it was to follow has been rolled back.
    pub is_retracted: bool,
}

impl StreamEvent {
    pub fn size(&self) -> usize {
        if let StreamEvent::Item(value) = self { value.len() } else { 0 }
    }
}

impl StreamPage {
    pub fn size(&self) -> usize {
        self.events.iter().map(|(event, _)| event.size()).sum()
    }
}
