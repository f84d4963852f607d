//! Refusals that rest on a worker's manifest. A client believes a 4xx, and this node may have been cut off during a deploy.

use axum::http::StatusCode;

use super::Problem;
use crate::Client;

/// The version of the layout that a request is judged by. Take it before reading any manifest.
#[derive(Clone, Copy)]
pub struct Judged<'a> {
    client: &'a Client,
    version: u32,
}

impl Judged<'_> {
    pub fn now(client: &Client) -> Judged<'_> {
        Judged { client, version: client.node().shape().layout.version }
    }

    /// Turns a refusal into a 503, unless the coordinator confirms that this node's layout was the newest.
    pub async fn confirm<T>(self, judgement: Result<T, Problem>) -> Result<T, Problem> {
        let refusal = match judgement {
            Err(refusal) if refusal.status.is_client_error() => refusal,
            other => return other,
        };
        let why = match Box::pin(self.client.node().catch_up()).await {
            Ok(()) if self.client.node().shape().layout.version == self.version => return Err(refusal),
            Ok(()) => "this node has only just heard of a change to the cluster; send the same request again",
            Err(_) => {
                "this node would refuse the request, and cannot ask the coordinator whether a deploy allows it; try again"
            }
        };
        Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why))
    }
}
