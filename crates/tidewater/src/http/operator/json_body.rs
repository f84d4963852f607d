//! Reading the JSON body of an operator's command.

use axum::{
    body::Bytes,
    extract::{FromRequest, Request},
};
use serde::de::DeserializeOwned;

use crate::http::{
    Problem, body_text, look_for_a_hang_up,
    request_body::{DEFAULT_LIMIT_BYTES, explain},
};

/// Unlike axum's `Json`, it takes any `Content-Type` and a byte order mark, as the generated routes do.
///
/// It also looks for a hang-up, which cannot arrive behind an unread body.
pub struct JsonBody<T>(pub T);

impl<T: DeserializeOwned, State: Send + Sync> FromRequest<State> for JsonBody<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &State) -> Result<JsonBody<T>, Problem> {
        let body = Bytes::from_request(request, state).await.map_err(|why| explain(why, DEFAULT_LIMIT_BYTES))?;
        look_for_a_hang_up().await;
        let parsed = axum::Json::from_bytes(body_text(&body)?.as_bytes());
        parsed.map(|json| JsonBody(json.0)).map_err(|why| Problem::new(why.status(), why.body_text()))
    }
}
