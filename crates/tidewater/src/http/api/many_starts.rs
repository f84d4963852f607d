//! Starts many runs of one workflow in one request, as a queue's consumer needs. A serial workflow's begin in the request's order.
//!
//! One start that is wrong spoils no other, and is named in the answer. Any other trouble fails the whole request, which is safe
//! to send again.

use std::{collections::BTreeMap, sync::Arc};

use axum::{
    Json, Router,
    extract::{Path, State},
    http::StatusCode,
    response::IntoResponse,
    routing::post,
};
use bytes::Bytes;
use futures_util::future::{try_join, try_join_all};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidewater_protocol::{
    HandlerId, Request, Response, ShardRequest, StartInput,
    application::{START_IN_ORDER, Starts, VALUE_BYTES},
    catalog::serial::key_in,
};

use super::{
    answers::{Answer, Segments, checked},
    body::Body,
    of_workers::Exposed,
};
use crate::{
    Client, ClientError, Until,
    http::{Problem, parameters::NoParameters, staleness::Judged},
};

pub const PATH: &str = "/v1/starts/";
/// In one request.
const MOST_STARTS: usize = 1_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wanted {
    id: String,
    input: Option<Box<RawValue>>,
}

#[derive(Serialize)]
struct Report {
    /// All the others are durable.
    refused: Vec<Refusal>,
}

#[derive(Serialize)]
struct Refusal {
    index: usize,
    reason: String,
}

/// A start's place in the request, its id and its input.
type Checked = (usize, String, Bytes);

pub fn routes() -> Router<Arc<Exposed>> {
    Router::new().route(&format!("{PATH}{{service}}/{{name}}"), post(start_all)).route_layer(NoParameters::layer())
}

async fn start_all(State(exposed): State<Arc<Exposed>>, path: Segments<(String, String)>, body: Body) -> Answer {
    let (Path((service, name)), wanted) = (path?, body.parse::<Vec<Wanted>>()?);
    let (client, names) = (&exposed.client, (&*service, &*name));
    let judged = Judged::now(client);
    if !exposed.is_exposed_workflow(&service, &name) {
        return judged.confirm(Err(super::no_route())).await;
    } else if wanted.len() > MOST_STARTS {
        return Err(Problem::bad_request(format!("one request can start at most {MOST_STARTS} runs")));
    }
    let (catalog, full_name) = (exposed.catalog(), format!("{service}/{name}"));
    let field = catalog.serial_by(HandlerId::of(&service, &name));
    let (mut alone, mut by_key, mut refused) = (vec![], BTreeMap::<String, Vec<Checked>>::new(), vec![]);
    for (index, Wanted { id, input }) in wanted.into_iter().enumerate() {
        let read = checked(id).and_then(|id| {
            let input = exposed.read_input(&service, &name, Body::of_field("the input", input))?;
            let key = field.map(|field| key_in(&input, (&full_name, field))).transpose();
            Ok((key.map_err(Problem::bad_request)?, (index, id, input)))
        });
        match read {
            Ok((Some(key), start)) => by_key.entry(key).or_default().push(start),
            Ok((None, start)) => alone.push(start),
            Err(fault) if fault.status == StatusCode::BAD_REQUEST => {
                refused.push(Refusal { index, reason: fault.detail.into() });
            }
            Err(other) => return judged.confirm(Err(other)).await,
        }
    }
    // The client may throw such an input away, so it must not have been judged by an outdated schema.
    if !refused.is_empty()
        && let Err(doubt) = judged.confirm::<()>(Err(Problem::bad_request(""))).await
        && doubt.status != StatusCode::BAD_REQUEST
    {
        return Err(doubt);
    }
    let (single, lines): (Vec<_>, Vec<_>) = by_key.into_values().partition(|line| line.len() == 1);
    let each = alone.into_iter().chain(single.into_iter().flatten()).map(|start| start_one(client, names, start));
    let (of_each, of_lines) = try_join(try_join_all(each), start_in_order(client, names, lines)).await?;
    refused.extend(of_each.into_iter().flatten().chain(of_lines));
    refused.sort_by_key(|refusal| refusal.index);
    Ok(Json(Report { refused }).into_response())
}

fn request(client: &Client, service: &str, (workflow, id, input): (HandlerId, String, Bytes), until: Until) -> Request {
    let (home, _) = client.layout().address_of(service, &id).expect("an exposed workflow's service has shards");
    Request::Shard(
        home,
        ShardRequest::Start { workflow, id, input: StartInput { value: Some(input), body: None }, until },
    )
}

async fn start_one(
    client: &Client,
    names @ (service, name): (&str, &str),
    (index, id, input): Checked,
) -> Result<Option<Refusal>, Problem> {
    let request = request(client, service, (HandlerId::of(service, name), id, input), Until::Accepted);
    match client.send_start(names, request).await? {
        Response::Running | Response::Ended { .. } => Ok(None),
        Response::Conflict => Ok(Some(Refusal { index, reason: ClientError::Conflict.to_string() })),
        _ => Err(unsettled()),
    }
}

async fn start_in_order(
    client: &Client,
    names @ (service, name): (&str, &str),
    lines: Vec<Vec<Checked>>,
) -> Result<Vec<Refusal>, Problem> {
    if lines.is_empty() {
        return Ok(vec![]);
    }
    let raw = |(index, id, input): Checked| (index, id, serde_json::from_slice(&input).expect("it has been read"));
    let lines = lines.into_iter().map(|line| line.into_iter().map(raw).collect()).collect();
    let input =
        serde_json::to_vec(&Starts { service: service.into(), name: name.into(), lines }).expect("it is plain data");
    if input.len() > VALUE_BYTES {
        return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "these inputs take over 1 MiB; send fewer at once"));
    }
    let id = format!("{service}/{}", &blake3::hash(&input).to_hex()[..32]);
    match client
        .send_start(names, request(client, service, (START_IN_ORDER.id, id, input.into()), Until::Ended))
        .await?
    {
        Response::Ended { outcome: Ok(output), .. } => {
            let refused: Vec<(usize, String)> = serde_json::from_slice(&output).map_err(|_| ClientError::Mismatch)?;
            Ok(refused.into_iter().map(|(index, reason)| Refusal { index, reason }).collect())
        }
        _ => Err(unsettled()),
    }
}

fn unsettled() -> Problem {
    Problem::new(
        StatusCode::SERVICE_UNAVAILABLE,
        "some of these runs may not have started; send the same request again",
    )
}
