//! Errors as `application/problem+json` (RFC 9457).

use std::{borrow::Cow, sync::LazyLock};

use axum::{
    extract::rejection::{PathRejection, QueryRejection},
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};

use crate::{ClientError, Unavailable};

/// Marks a 503 whose cause is this node alone. A client that knows another ingress need not wait for `Retry-After`.
pub const ELSEWHERE_HEADER: &str = "tidewater-elsewhere";

/// The details of those refusals. A route may pass a [`Problem`] on in any way, and its fields are all that it keeps.
static OF_THIS_NODE_ALONE: LazyLock<[String; 3]> = LazyLock::new(|| {
    [Unavailable::NodeDown, Unavailable::CutOff, Unavailable::Recovering]
        .map(|it| ClientError::Unavailable(it).to_string())
});

/// A 503 also gets `Retry-After`, and a 401 `WWW-Authenticate`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    /// The response's status.
    pub status: StatusCode,
    /// What went wrong, and what to do about it.
    pub detail: Cow<'static, str>,
}

impl Problem {
    /// A problem with any status.
    pub fn new(status: StatusCode, detail: impl Into<Cow<'static, str>>) -> Problem {
        Problem { status, detail: detail.into() }
    }

    /// A problem with status 400.
    pub fn bad_request(detail: impl Into<Cow<'static, str>>) -> Problem {
        Problem::new(StatusCode::BAD_REQUEST, detail)
    }

    /// A problem with status 404.
    pub fn not_found(detail: impl Into<Cow<'static, str>>) -> Problem {
        Problem::new(StatusCode::NOT_FOUND, detail)
    }
}

impl From<ClientError> for Problem {
    fn from(error: ClientError) -> Problem {
        let status = match &error {
            ClientError::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
            ClientError::NotFound => StatusCode::NOT_FOUND,
            ClientError::Conflict => StatusCode::CONFLICT,
            ClientError::Refused(failure) if !failure.is_defect() => StatusCode::UNPROCESSABLE_ENTITY,
            ClientError::Refused(_) | ClientError::Mismatch => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Problem::new(status, error.to_string())
    }
}

impl From<PathRejection> for Problem {
    fn from(refusal: PathRejection) -> Problem {
        Problem::bad_request(refusal.body_text())
    }
}

impl From<QueryRejection> for Problem {
    fn from(refusal: QueryRejection) -> Problem {
        Problem::bad_request(refusal.body_text())
    }
}

/// In an overload most responses are these, so no tree of values is built for one.
#[derive(serde::Serialize)]
struct Document<'a> {
    title: Option<&'static str>,
    status: u16,
    detail: &'a str,
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        self.into_whole().map(Into::into)
    }
}

impl Problem {
    pub(super) fn into_whole(self) -> Response<bytes::Bytes> {
        let Problem { status, detail } = self;
        let document = Document { title: status.canonical_reason(), status: status.as_u16(), detail: &detail };
        let mut response = Response::new(serde_json::to_vec(&document).expect("it is valid JSON").into());
        *response.status_mut() = status;
        let headers = response.headers_mut();
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/problem+json"));
        if status == StatusCode::SERVICE_UNAVAILABLE {
            headers.insert(header::RETRY_AFTER, super::retry_after::book().into());
            if OF_THIS_NODE_ALONE.iter().any(|it| *it == detail) {
                headers.insert(ELSEWHERE_HEADER, HeaderValue::from_static("1"));
            }
        } else if status == StatusCode::UNAUTHORIZED {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
