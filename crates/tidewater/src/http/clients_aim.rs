//! Lets a client fetch the aim of its order itself, as a precondition.
//!
//! A try that a proxy delivers late looks like a new request, so an ingress would fetch it a new aim. With this header it gets
//! none: without an aim it cannot act, and any refusal since has voided the one that it has.
//!
//! A change of a schedule or of a client's tokens is aimed at the state that it changes, like a request with `If-Match`.

use axum::response::IntoResponse;
use hyper::header::{CONTENT_TYPE, HeaderMap, HeaderValue};
use serde::Serialize;
use serde_json::json;
use tidewater_node::{may_use_encoded, with_clients_aim};
use tidewater_protocol::codec;

use super::{
    Request, Response, StatusCode,
    operator::tokens::{REVOKE, TOKENS},
};
use crate::{ClientError, Unavailable};

pub const HEADER: &str = "tidewater-aim";
/// Marks the answer to a request that has [`HEADER`], so that its client can tell that answer from a proxy's own.
pub const ANSWER_HEADER: &str = "tidewater-answer";
pub const NO_AIM: &str = "none";

/// Adds [`ANSWER_HEADER`].
pub fn mark(answer: &mut HeaderMap) {
    answer.insert(ANSWER_HEADER, HeaderValue::from_static("1"));
}

pub fn sent_with(request: &Request) -> Option<String> {
    let aim = request.headers().get(HEADER).filter(|_| gives_one_order(request.uri().path()))?;
    Some(String::from_utf8_lossy(aim.as_bytes()).into())
}

/// Only the library's own routes are known to change nothing else.
fn gives_one_order(path: &str) -> bool {
    let word = |prefix, place| path.strip_prefix(prefix)?.split('/').nth(place);
    matches!(word("/v1/workflows/", 3), Some("signals" | "questions" | "cancel"))
        || matches!(word("/v1/runs/", 3), Some("signals" | "cancel" | "kill" | "resume" | "retry" | "settle"))
        || matches!(word("/v1/machines/", 1), Some("drain" | "undrain"))
        || word("/v1/schedules/", 2).is_some()
        || matches!(path, TOKENS | REVOKE)
}

/// Fails if the route's client sends aims, and has not sent the one for this state. [`demand`] then answers with a 428.
pub fn check(state: &impl Serialize) -> Result<(), ClientError> {
    let aim = || blake3::hash(&codec::encode(state)).as_bytes()[..16].to_vec();
    may_use_encoded(aim).then_some(()).ok_or(Unavailable::TimedOut.into())
}

/// The aim that a 428 asks for.
pub fn demanded_by(status: StatusCode, body: &[u8]) -> Option<HeaderValue> {
    (status == StatusCode::PRECONDITION_REQUIRED).then_some(())?;
    serde_json::from_slice::<serde_json::Value>(body).ok()?["aim"].as_str()?.parse().ok()
}

pub async fn demand(sent: String, route: impl Future<Output = Response>) -> Response {
    let (response, needed) = with_clients_aim(sent, route).await;
    let Some(aim) = needed else { return response };
    let (status, detail) =
        (StatusCode::PRECONDITION_REQUIRED, "send the request again, with `aim` as its `Tidewater-Aim`");
    let problem = json!({"title": status.canonical_reason(), "status": status.as_u16(), "detail": detail, "aim": aim});
    (status, [(CONTENT_TYPE, "application/problem+json")], problem.to_string()).into_response()
}
