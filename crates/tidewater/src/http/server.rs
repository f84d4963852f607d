//! The way of every request that is not [`direct`](super::direct): through CORS and gzip, to the library's routes or the application's.
//!
//! Each layer is entered only by a request that needs it, and is boxed, so that it makes no other request's future larger.

use std::{convert::Infallible, future::ready, pin::pin, sync::Arc};

use axum::response::IntoResponse;
use futures_util::{FutureExt, future::BoxFuture};
use hyper::{
    HeaderMap, Version,
    header::{CONNECTION, CONTENT_ENCODING, HeaderValue, ORIGIN},
    service::{Service, service_fn},
};
use tidewater_node::{DirectRoutes, Handle, Incoming, on_behalf_of};
use tower::{Layer, ServiceExt};

use super::{
    Ingress, Origin, Request, Response, Routes, Token, WithWorkers, clients_aim, compression, cors, guarded, operator,
    request_body, token::OPERATORS_ID,
};
use crate::{
    Client,
    telemetry::{self, TraceHeaders, Tracer},
};

type Answering = BoxFuture<'static, Result<Response, Infallible>>;

pub(super) struct Server<R> {
    operator: axum::Router,
    pub application: R,
    pub client: Client,
    pub node: Handle,
    pub token: Token,
    pub cors: Option<tower_http::cors::CorsLayer>,
    pub is_traced: bool,
}

/// The library's routes and the application's together. It is public only for `tidewater-fuzzing`.
#[doc(hidden)]
pub fn answerer<R: Routes, Make: FnOnce(Ingress) -> R>(
    node: Handle,
    token: Token,
    cors_origins: &[Origin],
    plan: operator::reshaping::LocalPlan,
    routes: Make,
) -> (
    impl Service<hyper::Request<Incoming>, Response = Response, Error = Infallible, Future: Send>
    + Clone
    + Send
    + use<R, Make>,
    Arc<dyn DirectRoutes>,
) {
    token.follow(&node);
    tokio::spawn(operator::tokens::revoke_expired(Client::new(node.clone())));
    let tracer = Tracer::from_environment(Client::new(node.clone()));
    let is_traced = tracer.is_some();
    let ingress = Ingress { client: Client::new(node.clone()).traced_by(tracer), token: token.clone() };
    let server = Arc::new(Server {
        operator: operator::routes(ingress.clone()).layer(axum::Extension(plan)),
        client: ingress.client.clone(),
        application: WithWorkers::new(routes(ingress.clone()), ingress),
        node,
        token,
        cors: cors::layer(cors_origins),
        is_traced,
    });
    let direct = server.clone();
    (service_fn(move |request: hyper::Request<Incoming>| server.answer(request)), direct)
}

impl<R: Routes> Server<R> {
    fn answer(self: &Arc<Self>, request: hyper::Request<Incoming>) -> Answering {
        let must_mark = request.headers().contains_key(clients_aim::HEADER);
        let (request, unread) = request_body::receive(request);
        let answering = self.apply_cors(request);
        if unread.is_none() && !must_mark {
            return answering;
        }
        Box::pin(async move {
            let mut response = answering.await?;
            if must_mark {
                clients_aim::mark(response.headers_mut());
            }
            // A route that succeeds may go on reading its body while it answers.
            if let Some(unread) = unread.filter(|_| !response.status().is_success()) {
                unread.discard().await;
            }
            Ok(response)
        })
    }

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

    /// The future is boxed, since it is large, and is moved several times before it runs.
    fn route(self: Arc<Self>, mut request: Request) -> Answering {
        if !self.token.is_ahead(request.headers()) && !self.token.seems_expired(request.headers()) {
            return self.dispatch(request);
        }
        Box::pin(async move {
            if self.token.is_ahead(request.headers()) {
                self.token.learn_or_void(request.headers_mut()).await;
            }
            if self.token.seems_expired(request.headers()) {
                self.token.compare_clocks().await;
            }
            self.dispatch(request).await
        })
    }

    fn dispatch(self: Arc<Self>, request: Request) -> Answering {
        let finish = Finish::of(&request);
        if operator::owns(request.uri().path()) {
            return Box::pin(async move {
                let answering = match clients_aim::sent_with(&request) {
                    Some(aim) => clients_aim::demand(aim, self.operator.answer(request)).left_future(),
                    None => self.operator.answer(request).right_future(),
                };
                finish.apply(on_behalf_of(None, answering).await, &self.node).await
            });
        }
        Box::pin(async move {
            let token = self.token.id_of(request.headers());
            let caller = if self.is_traced { TraceHeaders::of(request.headers()) } else { None };
            let response = match guarded::admit(&self.node, &request, token) {
                Ok(errand) => {
                    // The layers around the route hold only a pointer to it, and so copy nothing.
                    let route = pin!(guarded::route(&self.application, request));
                    let observed = telemetry::observe(caller, guarded::watch(route, &self.node, errand));
                    on_behalf_of(token.filter(|&id| id != OPERATORS_ID), observed).await
                }
                Err(refusal) => telemetry::observe(None, ready(refusal.into_response())).await,
            };
            finish.apply(response, &self.node).await
        })
    }
}

/// What is kept of a request, for the last changes to its response.
pub(super) struct Finish {
    pub accepted: Option<HeaderValue>,
    version: Version,
}

impl Finish {
    pub fn of<B>(request: &hyper::Request<B>) -> Finish {
        Finish { accepted: compression::accepted_by(request), version: request.version() }
    }

    /// A connection that the node closes by itself, once it is idle, may have its next request on the way.
    pub fn mark_if_last(&self, headers: &mut HeaderMap, node: &Handle) {
        if self.version < Version::HTTP_2 && node.is_leaving() {
            headers.insert(CONNECTION, HeaderValue::from_static("close"));
        }
    }

    fn apply(
        self,
        mut response: Response,
        node: &Handle,
    ) -> impl Future<Output = Result<Response, Infallible>> + use<> {
        self.mark_if_last(response.headers_mut(), node);
        match self.accepted.filter(|_| compression::is_worthwhile(&response)) {
            Some(accepted) => Box::pin(compression::compress(response, accepted)).map(Ok).left_future(),
            None => ready(Ok(response)).right_future(),
        }
    }
}
