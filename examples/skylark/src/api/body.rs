//! JSON bodies, in and out.

use std::{future::poll_fn, pin::Pin, task::Poll, time::Duration};

use axum::{BoxError, response::IntoResponse};
use bytes::Bytes;
use futures_util::TryStreamExt;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::Body;
use serde::{Serialize, de::DeserializeOwned};
use tidewater::http::{JsonAnswer, Problem, RequestBody, Response, StatusCode, body_text};
use tokio::time::timeout;

const MOST_BYTES: usize = 64 << 10;
const READ_TIME: Duration = Duration::from_secs(30);
const DISCARD_TIME: Duration = Duration::from_secs(1);

pub async fn read<T: DeserializeOwned>(body: &mut RequestBody) -> Result<T, Problem> {
    if body.size_hint().lower() > MOST_BYTES as u64 {
        return Err(too_large());
    }
    // Most bodies have come with their heads, in one piece, and so need neither a timer nor a copy.
    let first = poll_fn(|context| Poll::Ready(Pin::new(&mut *body).poll_frame(context))).await;
    let first = match first {
        Poll::Ready(Some(frame)) => frame.map_err(unreadable)?.into_data().unwrap_or_default(),
        Poll::Ready(None) => return parse(b""),
        Poll::Pending => Bytes::new(),
    };
    match MOST_BYTES.checked_sub(first.len()).ok_or_else(too_large)? {
        _ if body.is_end_stream() => parse(&first),
        most => {
            let beginning = first.to_vec();
            drop(first);
            parse(&[beginning, Box::pin(read_rest(body, most)).await?].concat())
        }
    }
}

async fn read_rest(body: &mut RequestBody, most_bytes: usize) -> Result<Vec<u8>, Problem> {
    // Copied as they come, since a piece of one byte can keep a whole buffer of the connection.
    let pieces = Limited::new(body, most_bytes).into_data_stream();
    match timeout(READ_TIME, pieces.map_ok(|piece| piece.to_vec()).try_concat()).await {
        Ok(rest) => rest.map_err(unreadable),
        Err(_) => Err(Problem::new(StatusCode::REQUEST_TIMEOUT, "the body took too long to arrive")),
    }
}

fn too_large() -> Problem {
    Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "a body is at most 64 KiB")
}

fn unreadable(error: BoxError) -> Problem {
    if error.is::<LengthLimitError>() {
        too_large()
    } else {
        Problem::bad_request(format!("the body broke off: {error}"))
    }
}

pub fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Problem> {
    // Left to itself, serde would also take an array of the fields, and skip over bad UTF-8 in unknown ones.
    match body_text(bytes)? {
        text if text.trim_ascii_start().starts_with('{') => {
            serde_json::from_str(text).map_err(|error| Problem::bad_request(format!("the body is malformed: {error}")))
        }
        _ => Err(Problem::bad_request("the body must be a JSON object, in UTF-8")),
    }
}

/// Reads the rest of a refused request. Closing a socket with unread bytes resets it, and the client could then
/// lose the reply that says what was wrong.
pub async fn discard(mut body: RequestBody) {
    timeout(DISCARD_TIME, async { while let Some(Ok(_)) = body.frame().await {} }).await.ok();
}

pub fn reply(status: StatusCode, value: &impl Serialize) -> Response {
    JsonAnswer::new(status, value).into_response()
}
