//! How an application serves HTTP.
//!
//! The library answers `/v1/cluster`, `/v1/recoveries`, `/v1/counters`, `/v1/runs`, `/v1/cluster/…`, `/v1/machines/…`
//! and `/v1/shards/…` itself, and the routes for watching a cluster that `docs/reference/commands.md` lists. It also serves what
//! workers expose. Every other request goes to the application's [`Routes`], which must check the [`Token`] themselves, unless
//! [`Program::routes`](crate::Program::routes) has added them. An
//! [`Api`] makes such routes for chosen workflows.
//!
//! Connections that have never shown a token share a tenth of a core, and may be closed to make room for others. That
//! suits a health check or a static file. A route with authentication of its own must [`vouch_for`] its callers:
//!
//! ```
//! use axum::http::{Extensions, HeaderMap, StatusCode};
//! # fn is_signed_in(_: &HeaderMap) -> bool { true }
//!
//! async fn account(headers: HeaderMap, request: Extensions) -> StatusCode {
//!     if !is_signed_in(&headers) {
//!         return StatusCode::UNAUTHORIZED;
//!     }
//!     tidewater::http::vouch_for(&request);
//!     StatusCode::OK
//! }
//! # let _: axum::Router = axum::Router::new().route("/account", axum::routing::get(account));
//! ```

mod api;
pub mod client;
pub(crate) mod clients_aim;
mod cluster_clock;
mod compression;
mod cors;
mod deadline;
mod direct;
mod guarded;
mod no_body;
pub(crate) mod operator;
mod outside;
mod parameters;
mod problem;
pub mod reports;
mod request_body;
mod retry_after;
pub(crate) mod server;
mod staleness;
mod start;
mod stream_token;
mod token;

pub use api::{Api, Json};
pub(crate) use api::{WithStart, WithWorkers, streams};
pub use axum::{body::Body, http::StatusCode, response::Response};
pub use cors::Origin;
pub use outside::{BaseUrl, Method, OutsideClient, OutsideRequest, OutsideResponse};
pub use problem::{ELSEWHERE_HEADER, Problem};
pub use request_body::{RequestBody, body_text};
pub use start::{JsonAnswer, Start};
pub use tidewater_node::{look_for_a_hang_up, vouch_for};
pub use token::{Caller, Token};
use tower::Service;

use crate::Client;

/// An HTTP request, with its body still to be read.
pub type Request = hyper::Request<RequestBody>;

/// An HTTP request whose body has arrived.
pub type WholeRequest = hyper::Request<bytes::Bytes>;

/// What an application builds its routes from.
#[derive(Clone)]
pub struct Ingress {
    /// Reaches the cluster through this node.
    pub client: Client,
    /// Checks who is calling.
    pub token: Token,
}

/// An axum `Router` will do. Implement it by hand to keep a hot path clear of routing and boxing.
pub trait Routes: Send + Sync + 'static {
    /// Answers any request that is not for one of the library's own routes.
    fn answer(&self, request: Request) -> impl Future<Output = Response> + Send;

    /// A short cut for a route that only starts a workflow. Its request then has no task, and passes through no layer.
    ///
    /// It is offered most `PUT`s and `POST`s that have a valid token, and a body of up to 4 KiB that came with their head. The
    /// start is sent only if that token may start its workflow. Every other request goes to [`answer`](Self::answer), and so does
    /// one that gets `None` here. So `answer` must serve the route too, which [`Start::answer`] makes easy, and is the place to
    /// refuse a request. This function must have no side effects.
    ///
    /// ```
    /// use axum::response::IntoResponse;
    /// use tidewater::{Until, Workflow, http::*};
    ///
    /// const GREET: Workflow<String, String> = Workflow::new("greeter", "greet");
    ///
    /// struct Greeter(Ingress);
    ///
    /// impl Greeter {
    ///     fn greeting(&self, request: &WholeRequest) -> Result<Start, Problem> {
    ///         let id = request.uri().path().strip_prefix("/greetings/").filter(|_| request.method() == Method::PUT);
    ///         let (id, name) = (id.ok_or(Problem::not_found("no such route"))?, body_text(request.body())?.to_owned());
    ///         Ok(Start::new(&self.0.client, &GREET, (id, &name, Until::Accepted), |_, progress| {
    ///             progress?;
    ///             JsonAnswer::new(StatusCode::ACCEPTED, &"on its way")
    ///         })?)
    ///     }
    /// }
    ///
    /// impl Routes for Greeter {
    ///     fn start(&self, request: &WholeRequest) -> Option<Start> {
    ///         self.greeting(request).ok()
    ///     }
    ///
    ///     async fn answer(&self, request: Request) -> Response {
    ///         let answering = async {
    ///             self.0.token.caller_of(request.headers(), GREET.service(), GREET.name())?;
    ///             let (head, body) = request.into_parts();
    ///             let body = axum::body::to_bytes(Body::new(body), 1_024).await;
    ///             let body = body.map_err(|why| Problem::bad_request(why.to_string()))?;
    ///             let start = self.greeting(&WholeRequest::from_parts(head, body))?;
    ///             Ok::<_, Problem>(start.answer(&self.0.client).await)
    ///         };
    ///         answering.await.into_response()
    ///     }
    /// }
    /// ```
    fn start(&self, request: &WholeRequest) -> Option<Start> {
        _ = request;
        None
    }
}

impl Routes for axum::Router {
    async fn answer(&self, request: Request) -> Response {
        let Ok(response) = self.clone().call(request.map(deadline::Deadline::new)).await;
        response
    }
}
