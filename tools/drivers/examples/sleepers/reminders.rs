//! What the measurement adds to Skylark's nodes: a workflow that sleeps, one that does not, and a route that works on many runs.

use std::{
    ops::Range,
    time::{Duration, SystemTime},
};

use futures_util::future::try_join_all;
use http_body_util::BodyExt;
use serde::{Deserialize, Serialize};
use skylark::{
    api::Api,
    services::{loyalty, pricing, seat_hold},
    wire::Id,
    workflows::SERVICE,
};
use tidewater::{
    Client, ClientError, Either, Failure, Flow, Progress, Signal, Until, Workflow,
    http::{Problem, Request, Response, Routes},
};

pub const PATH: &str = "/reminders";

/// It gives how late its last timer was.
pub static REMIND: Workflow<Reminder, Duration> = Workflow::new(SERVICE, "remind");
pub static NOTE: Workflow<u64, ()> = Workflow::new(SERVICE, "note");
static SNOOZE: Signal<()> = Signal::new("snooze");

/// Long enough to be evicted again.
const SNOOZE_TIME: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Reminder {
    pub due: SystemTime,
    pub is_left_to_a_child: bool,
}

pub async fn remind(flow: Flow, reminder: Reminder) -> Result<Duration, Failure> {
    let id = Id::from(flow.id());
    if reminder.is_left_to_a_child {
        return flow.child(&REMIND, &id[1..], &Reminder { is_left_to_a_child: false, ..reminder }).await;
    }
    flow.call(&loyalty::BALANCE, &id, &id).await?;
    flow.call(&pricing::SHOW, &id, &id).await?;
    flow.call(&seat_hold::SHOW, &id, &id).await?;
    let mut due = reminder.due;
    if let Either::Right(_) = flow.race(flow.sleep_until(due), flow.signal(&SNOOZE)).await {
        due = flow.now().await + SNOOZE_TIME;
        flow.sleep_until(due).await?;
    }
    flow.now().await.duration_since(due).map_err(|_| Failure::new("it woke early"))
}

/// Ends at once, with labels like a checkout's. One in ten thousand fails.
pub async fn note(flow: Flow, number: u64) -> Result<(), Failure> {
    flow.label("traveler", &format!("t{}", number % 1_000_000));
    flow.label("status", "noted");
    if number.is_multiple_of(10_000) { Err(Failure::new("unlucky")) } else { Ok(()) }
}

/// Ids that counted upward would spare the store its lookups.
pub fn id_of(number: u64) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes()))
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Verb {
    Note,
    Start,
    Snooze,
    AwaitEnd,
}

/// Each run's number is one of the `range` times the `stride`.
#[derive(Serialize, Deserialize)]
pub struct Batch {
    pub verb: Verb,
    pub reminder: Reminder,
    pub range: Range<u64>,
    pub stride: u64,
}

impl Batch {
    async fn try_one(&self, client: &Client, number: u64) -> Result<Option<Duration>, ClientError> {
        let parent = format!("p{}", id_of(number));
        let id = if self.reminder.is_left_to_a_child { &parent } else { &parent[1..] };
        match self.verb {
            Verb::Note => client.start(&NOTE, id, &number, Until::Ended).await.map(|_| None),
            Verb::Start => client.start(&REMIND, id, &self.reminder, Until::Accepted).await.map(|_| None),
            Verb::Snooze => client.signal(&REMIND, &parent[1..], &SNOOZE, "once", &()).await.map(|_| None),
            Verb::AwaitEnd => match client.look(&REMIND, id, Until::Ended).await? {
                Some(Progress::Ended { result, .. }) => result.map(Some).map_err(ClientError::Refused),
                _ => Err(ClientError::NotFound),
            },
        }
    }

    async fn insist(&self, client: &Client, number: u64) -> Result<Option<Duration>, ClientError> {
        loop {
            match self.try_one(client, number).await {
                Err(ClientError::Unavailable(_)) => tokio::time::sleep(Duration::from_millis(20)).await,
                answer => return answer,
            }
        }
    }
}

/// Skylark's routes, and one for a [`Batch`].
pub struct WithBatches(pub Api);

impl WithBatches {
    async fn carry_out(&self, request: Request) -> Result<Response, Problem> {
        let ingress = &self.0.0;
        ingress.token.caller(request.headers())?.demand_operator()?;
        let body = request.collect().await.map_err(|error| Problem::bad_request(error.to_string()))?.to_bytes();
        let batch: Batch = serde_json::from_slice(&body).map_err(|error| Problem::bad_request(error.to_string()))?;
        let all = batch.range.clone().map(|place| batch.insist(&ingress.client, place * batch.stride));
        let lateness: Vec<Duration> = try_join_all(all).await?.into_iter().flatten().collect();
        Ok(Response::new(serde_json::to_vec(&lateness).expect("it is plain data").into()))
    }
}

impl Routes for WithBatches {
    async fn answer(&self, request: Request) -> Response {
        if request.uri().path() != PATH {
            return self.0.answer(request).await;
        }
        Box::pin(self.carry_out(request)).await.unwrap_or_else(axum::response::IntoResponse::into_response)
    }
}
