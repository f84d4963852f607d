//! Lets a client fetch the aim of its signal or cancellation itself, as a precondition.
//!
//! A try that a proxy delivers late looks like a new request, so an ingress would fetch it a new aim. With this header it gets
//! none: without an aim it cannot act, and any refusal since has voided the one that it has.

use axum::response::IntoResponse;
use hyper::header::CONTENT_TYPE;
use serde_json::json;
use tidewater_node::with_clients_aim;

use super::{Request, Response, StatusCode};

pub const HEADER: &str = "tidewater-aim";
pub const NO_AIM: &str = "none";

/// Only a generated route is known to give one order, and to do nothing else.
pub fn sent_with(request: &Request) -> Option<String> {
    let is_order =
        matches!(request.uri().path().strip_prefix("/v1/workflows/")?.split('/').nth(3)?, "signals" | "cancel");
    let aim = request.headers().get(HEADER).filter(|_| is_order)?;
    Some(String::from_utf8_lossy(aim.as_bytes()).into())
}

pub async fn demand(sent: String, route: impl Future<Output = Response>) -> Response {
    let (response, needed) = with_clients_aim(sent, route).await;
    let Some(aim) = needed else { return response };
    let (status, detail) =
        (StatusCode::PRECONDITION_REQUIRED, "send the request again, with `aim` as its `Tidewater-Aim`");
    let problem = json!({"title": status.canonical_reason(), "status": status.as_u16(), "detail": detail, "aim": aim});
    (status, [(CONTENT_TYPE, "application/problem+json")], problem.to_string()).into_response()
}
