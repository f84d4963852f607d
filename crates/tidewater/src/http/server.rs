//! The way of every request: through CORS and gzip, to the library's routes or the application's.
//!
//! Each layer is entered only by a request that needs it, and is boxed, so that it makes no other request's future larger.

use std::{convert::Infallible, sync::Arc};

use futures_util::{FutureExt, future::BoxFuture};
use hyper::{
    body::Incoming,
    header::{CONTENT_ENCODING, ORIGIN},
    service::{Service, service_fn},
};
use tidewater_node::Handle;
use tower::{Layer, ServiceExt};

use super::{
    Ingress, Origin, Request, RequestBody, Response, Routes, Token, WithWorkers, compression, cors, guarded, operator,
    request_body,
};
use crate::{
    Client,
    telemetry::{self, Tracer},
};

type Answering = BoxFuture<'static, Result<Response, Infallible>>;

struct Server<R> {
    operator: axum::Router,
    application: R,
    node: Handle,
    cors: Option<tower_http::cors::CorsLayer>,
    is_traced: bool,
}

/// The library's routes and the application's together. It is public only for `tidewater-fuzzing`.
#[doc(hidden)]
pub fn answerer<R: Routes, Make: FnOnce(Ingress) -> R>(
    node: Handle,
    token: Token,
    cors_origins: &[Origin],
    routes: Make,
) -> impl Service<hyper::Request<Incoming>, Response = Response, Error = Infallible, Future: Send>
+ Clone
+ Send
+ use<R, Make> {
    token.follow(&node);
    let tracer = Tracer::from_environment(Client::new(node.clone()));
    let is_traced = tracer.is_some();
    let ingress = Ingress { client: Client::new(node.clone()).traced_by(tracer), token };
    let server = Arc::new(Server {
        operator: operator::routes(ingress.clone()),
        application: WithWorkers::new(routes(ingress.clone()), ingress),
        node,
        cors: cors::layer(cors_origins),
        is_traced,
    });
    service_fn(move |request: hyper::Request<Incoming>| server.apply_cors(request.map(RequestBody::from)))
}

impl<R: Routes> Server<R> {
    fn apply_cors(self: &Arc<Self>, request: Request) -> Answering {
        let server = self.clone();
        match self.cors.as_ref().filter(|_| request.headers().contains_key(ORIGIN)) {
            Some(cors) => cors.layer(tower::service_fn(move |it| server.clone().decode(it))).oneshot(request).boxed(),
            None => server.decode(request),
        }
    }

    fn decode(self: Arc<Self>, request: Request) -> Answering {
        if !request.headers().contains_key(CONTENT_ENCODING) {
            return self.route(request);
        }
        Box::pin(async move {
            match request_body::decode(request).await {
                Ok(request) => self.route(request).await,
                Err(refusal) => Ok(refusal),
            }
        })
    }

    /// The future is boxed, since it is some kilobytes, and is moved several times before it runs.
    fn route(self: Arc<Self>, request: Request) -> Answering {
        Box::pin(async move {
            let accepted = compression::accepted_by(&request);
            let response = if operator::owns(request.uri().path()) {
                self.operator.answer(request).await
            } else {
                let answer = |request| guarded::answer(&self.application, &self.node, request);
                telemetry::observe(request, self.is_traced, answer).await
            };
            match accepted.filter(|_| compression::is_worthwhile(&response)) {
                Some(accepted) => Ok(Box::pin(compression::compress(response, accepted)).await),
                None => Ok(response),
            }
        })
    }
}
