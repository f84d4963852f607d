//! Reading a body that a route has no use for.

use axum::{
    body::Bytes,
    extract::{FromRequest, Request},
};

use super::Problem;

/// Behind an unread body the server would not see that the client has hung up, and an order that it gave up could act.
pub struct NoBody;

impl<State: Send + Sync> FromRequest<State> for NoBody {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &State) -> Result<NoBody, Problem> {
        let body = Bytes::from_request(request, state).await;
        body.map(|_| NoBody).map_err(|refusal| Problem::new(refusal.status(), refusal.body_text()))
    }
}
