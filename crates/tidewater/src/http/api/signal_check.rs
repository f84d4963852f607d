//! Asks a worker whether its type can read a signal, since a type may be stricter than its schema.
//!
//! A signal that its run cannot read pauses that run. But a signal is also taken while no worker runs, so only a worker's
//! definite refusal counts.

use std::time::Duration;

use serde_json::value::RawValue;
use tidewater_protocol::{HandlerId, Request, frames::SIGNAL_CHECK};
use tokio::time::timeout;

use super::{body::Sent, schema::Schema};
use crate::{Client, http::Problem};

const PATIENCE: Duration = Duration::from_secs(2);

/// The names of a service, its workflow, a run's id and a signal.
pub type Addressee<'a> = (&'a str, &'a str, &'a str, &'a str);

impl Sent {
    /// Marks the value as unreadable if a worker whose schema for the signal is `schema` says so.
    pub async fn checked_by_worker(mut self, client: &Client, to: Addressee<'_>, schema: &Schema) -> Sent {
        if let Some(query) = self.query_for(client, to, schema)
            && let Ok(Ok(answer)) = timeout(PATIENCE, Box::pin(client.send_query(query))).await
            && let Ok(why) = serde_json::from_slice::<String>(&answer)
        {
            self.value = Err(Problem::bad_request(format!("the signal's value is malformed: {why}")));
        }
        self
    }

    fn query_for(
        &self,
        client: &Client,
        (service, workflow, id, signal): Addressee,
        schema: &Schema,
    ) -> Option<Request> {
        client.node().shape().layout.manifests.get(service)?.current().handlers.get(SIGNAL_CHECK)?;
        client.layout().service(service)?;
        let value: &RawValue = serde_json::from_slice(self.value.as_ref().ok()?).ok()?;
        let input = serde_json::to_vec(&(workflow, signal, schema, value)).ok()?;
        Some(Request::query(client.layout(), service, HandlerId::of(service, SIGNAL_CHECK), id, input.into()))
    }
}
