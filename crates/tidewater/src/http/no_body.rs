//! Reading a body that a route has no use for.

use axum::{
    body::Bytes,
    extract::{FromRequest, Request},
};

use super::Problem;

/// A client's hang-up cannot arrive behind a long body that is left unread, so an order would have to ask after it.
pub struct NoBody;

impl<State: Send + Sync> FromRequest<State> for NoBody {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &State) -> Result<NoBody, Problem> {
        let body = Bytes::from_request(request, state).await;
        body.map(|_| NoBody).map_err(|refusal| {
            Problem::new(refusal.status(), format!("this route takes no body: {}", refusal.body_text()))
        })
    }
}
