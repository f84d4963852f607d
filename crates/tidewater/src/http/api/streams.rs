//! The routes of a run's streams, for linked workflows and workers' alike: Server-Sent Events, pages, and tokens.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    Router,
    extract::{FromRequestParts, Path, Query, State, rejection::QueryRejection},
    http::{
        HeaderMap, StatusCode,
        header::{CACHE_CONTROL, CONTENT_TYPE},
        request::Parts,
    },
    response::IntoResponse,
    routing::get,
};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater_node::{vouch_for, wall_time};
use tidewater_protocol::{HandlerId, SECOND, Shown, StreamCursor, StreamEvent};

use super::{
    Api, Json,
    answers::{Answer, Segments, checked},
    event_source::{END_ID, EventSource, Source},
    find_in,
    of_workers::{Exposed, raw},
    openapi::schema_of,
    path_of,
};
use crate::{
    Stream, Workflow,
    http::{Problem, Token, stream_token::Grant},
};

const USUAL_LIFETIME: Duration = Duration::from_secs(3_600);
const LONGEST_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3_600);

type Shared = (Token, Arc<Exposed>);

impl Api {
    /// Serves `GET /v1/workflows/SERVICE/NAME/{id}/streams/STREAM` as Server-Sent Events, `…/page` as JSON, and
    /// `GET …/{id}/stream-token`, which gives a token that reaches only that run's streams.
    pub fn stream<Input: Json, Output: Json, V: Json>(
        mut self,
        &workflow: &Workflow<Input, Output>,
        stream: &Stream<V>,
    ) -> Api {
        let name = stream.name();
        self.document.add_stream::<V>(&path_of(&workflow), name);
        self.streams.push((workflow.id, name));
        self.descriptions.push(Box::new(move |manifest| {
            find_in(manifest, &workflow)?.streams.insert(name.into(), schema_of::<V>());
            Some(())
        }));
        self
    }
}

/// They check their own tokens.
pub fn routes(run: &str) -> Router<Shared> {
    Router::new()
        .route(&format!("{run}/streams/{{stream}}"), get(follow))
        .route(&format!("{run}/streams/{{stream}}/page"), get(page))
        .route(&format!("{run}/stream-token"), get(token))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReadOptions {
    token: Option<String>,
    after: Option<String>,
    tentative: Option<String>,
}

/// A request that may read its stream.
struct Reading {
    source: Source,
    /// `None` if the reader has had the stream's end.
    cursor: Option<StreamCursor>,
    is_resumed: bool,
    is_tentative: bool,
}

impl FromRequestParts<Shared> for Reading {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, shared: &Shared) -> Result<Reading, Problem> {
        let Path((service, name, id, stream)): Path<(String, String, String, String)> =
            Path::from_request_parts(request, shared).await?;
        let (Query(options), (tokens, exposed)) = (Query::<ReadOptions>::try_from_uri(&request.uri)?, shared);
        let grant = match &options.token {
            Some(token) => Grant::of_token(token, (&service, &name, &id), tokens)?,
            None => Grant { issuer: issuer(&request.headers, (&service, &name), tokens)?, expires: u64::MAX },
        };
        vouch_for(&request.extensions);
        let is_tentative = match options.tentative.as_deref() {
            None | Some("false") => false,
            Some("" | "true") => true,
            Some(_) => return Err(Problem::bad_request("`tentative` must be `true` or `false`")),
        };
        // A browser that reconnects keeps its first URL, so the header is the newer of the two.
        let resumed = request.headers.get("last-event-id").map(|it| String::from_utf8_lossy(it.as_bytes()).into());
        let after = resumed.filter(|it: &String| !it.is_empty()).or(options.after);
        let unknown =
            |_| Problem::bad_request("`Last-Event-ID` or `after` must be the `id` of one of this stream's events");
        let cursor = match after.as_deref() {
            Some(END_ID) => None,
            after => Some(StreamCursor::new(stream, after.map(str::parse).transpose().map_err(unknown)?)),
        };
        let (client, id) = (exposed.client.clone(), checked(id)?);
        let (home, _) = client.layout().address_of(&service, &id).ok_or_else(super::no_route)?;
        let workflow = HandlerId::of(&service, &name);
        let source = Source { client, tokens: tokens.clone(), grant, home, workflow, run: (service, name, id) };
        Ok(Reading { source, cursor, is_resumed: after.is_some(), is_tentative })
    }
}

/// The id of the request's own token, if that reaches the workflow.
fn issuer(headers: &HeaderMap, (service, name): (&str, &str), tokens: &Token) -> Result<u32, Problem> {
    tokens.caller_of(headers, service, name)?;
    tokens.id_of(headers).ok_or_else(|| Problem::new(StatusCode::UNAUTHORIZED, "the token has just been revoked"))
}

async fn follow(Reading { source, cursor, is_resumed, is_tentative }: Reading) -> Answer {
    // Only this status stops a browser from reconnecting without an error.
    let Some(cursor) = cursor else { return Ok(StatusCode::NO_CONTENT.into_response()) };
    let (events, first) = EventSource::open(source, cursor, (is_tentative, is_resumed)).await?;
    let rest = stream::unfold(events, async |mut events| Some((events.next_piece().await?, events)));
    let pieces = stream::once(async { first }).chain(rest).map(Ok::<Bytes, Infallible>);
    // Without the last header, nginx holds events back until its buffer is full.
    let headers = [
        (CONTENT_TYPE.as_str(), "text/event-stream"),
        (CACHE_CONTROL.as_str(), "no-store"),
        ("x-accel-buffering", "no"),
    ];
    Ok((headers, axum::body::Body::from_stream(pieces)).into_response())
}

/// A stream's next durable events. It has none if none has come for a second or two.
#[derive(Serialize, Deserialize, JsonSchema)]
#[schemars(inline)]
pub struct Page<V> {
    pub events: Vec<PageEvent<V>>,
    /// The run has ended, and no event follows.
    pub ended: bool,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[schemars(inline)]
pub struct PageEvent<V> {
    /// What to ask for events `after`.
    pub id: String,
    pub kind: EventKind,
    /// Of an item.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<V>,
    /// Of an abort: the id of the first item of the try that has not succeeded.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first: Option<String>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
#[schemars(inline)]
pub enum EventKind {
    Item,
    Abort,
    Gap,
}

async fn page(Reading { source, cursor, is_tentative, .. }: Reading) -> Answer {
    if is_tentative {
        return Err(Problem::bad_request("only Server-Sent Events have tentative items; leave `/page` out"));
    }
    let (mut page, mut shown) = (Page { events: vec![], ended: cursor.is_none() }, vec![]);
    if let Some(mut cursor) = cursor {
        cursor.take_durable(source.read(cursor.durable_read()).await?, &mut shown);
    }
    for shown in shown {
        let (id, kind, value, first) = match shown {
            Shown::Durable { id, event: StreamEvent::Item(value) } => (id, EventKind::Item, Some(raw(&value)?), None),
            Shown::Durable { id, event: StreamEvent::Abort { first } } => {
                (id, EventKind::Abort, None, Some(first.to_string()))
            }
            Shown::Gap { id } => (id, EventKind::Gap, None, None),
            other => {
                page.ended |= matches!(other, Shown::End { .. });
                continue;
            }
        };
        page.events.push(PageEvent { id: id.to_string(), kind, value, first });
    }
    Ok(([(CACHE_CONTROL, "no-store")], axum::Json(page)).into_response())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TokenOptions {
    seconds: Option<u64>,
}

/// Lets its holder read one run's streams, as `?token=`.
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct StreamToken {
    pub token: String,
    /// In seconds since 1970.
    pub expires: u64,
}

async fn token(
    State((tokens, _)): State<Shared>,
    path: Segments<(String, String, String)>,
    options: Result<Query<TokenOptions>, QueryRejection>,
    headers: HeaderMap,
) -> Answer {
    let Path((service, name, id)) = path?;
    let issuer = issuer(&headers, (&service, &name), &tokens)?;
    let (seconds, most) = (options?.seconds.unwrap_or(USUAL_LIFETIME.as_secs()), LONGEST_LIFETIME.as_secs());
    if !(1..=most).contains(&seconds) {
        return Err(Problem::bad_request(format!("a stream token lasts from 1 to {most} `seconds`")));
    }
    let grant = Grant { issuer, expires: wall_time().div_ceil(SECOND) + seconds };
    let token = StreamToken { token: grant.sign((&service, &name, &checked(id)?), &tokens), expires: grant.expires };
    Ok(([(CACHE_CONTROL, "no-store")], axum::Json(token)).into_response())
}
