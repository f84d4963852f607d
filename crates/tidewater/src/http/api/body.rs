//! Reading a request's body as a workflow's input or a signal.

use axum::{
    body::Bytes,
    extract::{FromRequest, Request},
    http::{StatusCode, header::CONTENT_ENCODING},
};
use tidewater_protocol::value::{self, BodyDigest};

use super::Json;
use crate::{ClientError, http::Problem};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// A body that has arrived whole, and is not compressed.
pub struct Body(Bytes);

impl<S: Send + Sync> FromRequest<S> for Body {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Body, Problem> {
        let is_encoded = request.headers().get(CONTENT_ENCODING).is_some_and(|encoding| encoding != "identity");
        let body = Bytes::from_request(request, state).await;
        let body = body.map_err(|refusal| Problem::new(refusal.status(), refusal.body_text()))?;
        if is_encoded {
            let why = "a body with a `Content-Encoding` is not taken; send the JSON uncompressed";
            return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, why));
        }
        Ok(Body(body))
    }
}

/// What a body holds. JSON that this build cannot read is not refused yet, since another build may have taken it.
pub struct Sent {
    pub value: Result<Bytes, Problem>,
    pub digest: Option<BodyDigest>,
}

impl Sent {
    /// A blank body stands for `null`, which is the JSON of `()`.
    pub fn read<T: Json>(Body(body): Body) -> Result<Sent, Problem> {
        let body = body.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&body);
        let body = if body.trim_ascii().is_empty() { b"null" } else { body };
        let value = value::decode::<T>(body).and_then(|value| value::encode_from_client(&value));
        let value = value.map_err(|why| Problem::bad_request(format!("the body is malformed: {why}")));
        match (value, BodyDigest::of(body)) {
            (Err(malformed), None) => Err(malformed),
            (value, digest) => Ok(Sent { value, digest }),
        }
    }

    /// If the cluster refuses a body that could not be read, then it is no retry, and its own fault is the reason.
    pub fn explain<T>(self, answer: Result<T, ClientError>) -> Result<T, Problem> {
        answer.map_err(|error| match self.value {
            Err(malformed) if !matches!(error, ClientError::Unavailable(_)) => malformed,
            _ => error.into(),
        })
    }
}
