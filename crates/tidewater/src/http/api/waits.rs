//! Waits for many runs of one workflow in one request, so that a client needs no connection or stream for each.
//!
//! The answer is a stream of JSON lines, one for each run, as soon as that has ended or the ingress's wait is over. It
//! carries no results: a client reads each by the run's own route, with that route's types and errors.

use std::{convert::Infallible, sync::Arc};

use axum::{
    Router,
    extract::{Path, State},
    http::{HeaderMap, StatusCode, header::CONTENT_TYPE},
    response::IntoResponse,
    routing::post,
};
use futures_util::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tidewater_node::on_behalf_of;
use tidewater_protocol::{HandlerId, Request, Response, ShardRequest};
use tokio::sync::Semaphore;

use super::{
    answers::{Answer, LONGEST_ID, Segments, look_and_report},
    body::Body,
    of_workers::Exposed,
};
use crate::{
    Client, Until,
    http::{Problem, Token, parameters::NoParameters, token::OPERATORS_ID},
};

pub const PATH: &str = "/v1/waits/";
/// In one request.
pub const MOST_IDS: usize = 1_000;
/// The ingress's memory budget counts such a request as one, so its runs have a bound of their own.
static ROOM: Semaphore = Semaphore::const_new(100_000);

/// One line of the answer.
#[derive(Serialize, Deserialize)]
pub struct Line {
    pub id: String,
    pub status: News,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum News {
    Running,
    /// The run has ended, or there is none with this id. Its own route says which.
    Ready,
    /// Its shard has not answered.
    Unknown,
}

type Shared = (Token, Arc<Exposed>);

pub fn routes() -> Router<Shared> {
    Router::new().route(&format!("{PATH}{{service}}/{{name}}"), post(wait)).route_layer(NoParameters::layer())
}

async fn wait(
    State((token, exposed)): State<Shared>,
    path: Segments<(String, String)>,
    headers: HeaderMap,
    body: Body,
) -> Answer {
    let (Path((service, name)), ids) = (path?, body.parse::<Vec<String>>()?);
    exposed.is_exposed_workflow(&service, &name).then_some(()).ok_or_else(super::no_route)?;
    if ids.len() > MOST_IDS {
        return Err(Problem::bad_request(format!("one request can wait for at most {MOST_IDS} runs")));
    }
    let full = |_| Problem::new(StatusCode::SERVICE_UNAVAILABLE, "this ingress waits for too many runs; try again");
    let room = ROOM.try_acquire_many(ids.len() as u32).map_err(full)?;
    // The body is polled outside the route's own scope.
    let token = token.id_of(&headers).filter(|&id| id != OPERATORS_ID);
    let (workflow, lines) = (HandlerId::of(&service, &name), FuturesUnordered::new());
    for id in ids {
        let client = exposed.client.clone();
        let (home, _) = client.layout().address_of(&service, &id).ok_or_else(super::no_route)?;
        let look = move |id: &str, until| Request::Shard(home, ShardRequest::Look { workflow, id: id.into(), until });
        lines.push(on_behalf_of(token, line_of(client, id, look)));
    }
    let pieces = lines.ready_chunks(MOST_IDS).map(move |lines| {
        let _held_to_the_end = &room;
        Ok::<_, Infallible>(lines.concat())
    });
    // Without the second header, nginx holds lines back until its buffer is full.
    let headers = [(CONTENT_TYPE.as_str(), "application/x-ndjson"), ("x-accel-buffering", "no")];
    Ok((headers, axum::body::Body::from_stream(pieces)).into_response())
}

async fn line_of(client: Client, id: String, look: impl Fn(&str, Until) -> Request) -> Vec<u8> {
    let mut status = News::Ready;
    // One id that no run can have must not spoil the others' request.
    if (1..=LONGEST_ID).contains(&id.chars().count()) {
        match look_and_report(&client, |until| look(&id, until), Until::Ended).await {
            Ok(Response::Running) => status = News::Running,
            Ok(_) => {}
            Err(_) => status = News::Unknown,
        }
    }
    let mut line = serde_json::to_vec(&Line { id, status }).expect("it is plain data");
    line.push(b'\n');
    line
}
