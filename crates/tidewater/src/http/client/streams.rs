//! Reading a run's streams over HTTP, a page at a time.

use std::{collections::VecDeque, time::Duration};

use axum::{body::Bytes, http::Method};
use serde_json::value::RawValue;
use tidewater_protocol::value;

use super::{HttpClient, HttpError, Purpose, mismatch, path_of, segment};
use crate::{
    Stream, Value, Workflow,
    http::streams::{EventKind, Page, PageEvent, StreamToken},
};

/// One durable event of a stream. Its `id` is what to go on [`after`](StreamReader::after).
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants describe their fields")]
pub enum Followed<V> {
    /// The workflow or one of its calls has emitted this value.
    Item { id: String, value: V },
    /// A try of a call has not succeeded. Its items, from the one with the id `first` on, are void.
    Abort { id: String, first: String },
    /// Earlier events have passed the retention period, and are gone.
    Gap { id: String },
}

/// A reader of one stream of one run.
pub struct StreamReader<V> {
    client: HttpClient,
    path: Result<String, HttpError>,
    after: String,
    unread: VecDeque<Followed<V>>,
    has_ended: bool,
}

impl HttpClient {
    /// Reads a stream of the run with this id from its beginning, each durable event once and in order.
    pub fn follow<Input: Value, Output: Value, V: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        stream: &Stream<V>,
    ) -> StreamReader<V> {
        let path = path_of(workflow, id).map(|run| format!("{run}/streams/{}/page", stream.name()));
        StreamReader { client: self.clone(), path, after: "0".into(), unread: VecDeque::new(), has_ended: false }
    }

    /// A token that lets a browser read this run's streams for so long, and do nothing else.
    pub async fn stream_token<Input: Value, Output: Value>(
        &self,
        workflow: &Workflow<Input, Output>,
        id: &str,
        lifetime: Duration,
    ) -> Result<String, HttpError> {
        let path = format!("{}/stream-token?seconds={}", path_of(workflow, id)?, lifetime.as_secs());
        let answer = self.send(Method::GET, path, Bytes::new()).await?;
        serde_json::from_slice(&answer).map(|StreamToken { token, .. }| token).map_err(mismatch)
    }
}

impl<V: Value> StreamReader<V> {
    /// Begins after the event with this id.
    #[must_use]
    pub fn after(self, id: &str) -> StreamReader<V> {
        StreamReader { after: id.into(), ..self }
    }

    /// Waits for the next event. `None` once the run has ended and all are read. After an error, it can be called again.
    pub async fn next(&mut self) -> Result<Option<Followed<V>>, HttpError> {
        while self.unread.is_empty() && !self.has_ended {
            let path = format!("{}?after={}", self.path.clone()?, segment(&self.after)?);
            let body = self.client.send_and_wait((Method::GET, Purpose::Read), path, Bytes::new()).await?;
            let Page::<&RawValue> { events, ended } = serde_json::from_slice(&body).map_err(mismatch)?;
            let last = events.last().map(|event| event.id.clone());
            self.unread = events.into_iter().map(read).collect::<Result<_, _>>()?;
            (self.after, self.has_ended) = (last.unwrap_or_else(|| self.after.clone()), ended);
        }
        Ok(self.unread.pop_front())
    }
}

fn read<V: Value>(PageEvent { id, kind, value, first }: PageEvent<&RawValue>) -> Result<Followed<V>, HttpError> {
    Ok(match kind {
        EventKind::Item => Followed::Item {
            id,
            value: value::decode(value.map_or("null", RawValue::get).as_bytes()).map_err(mismatch)?,
        },
        EventKind::Abort => Followed::Abort { id, first: first.unwrap_or_default() },
        EventKind::Gap => Followed::Gap { id },
    })
}
