//! Running the application's routes, so that a request on which they fail harms only itself.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    task::{Context, Poll},
};

use axum::{body::Bytes, response::IntoResponse};
use hyper::{
    body::{Frame, SizeHint},
    header::{AUTHORIZATION, CONTENT_LENGTH},
};
use tidewater_node::Handle;
use tidewater_protocol::{Failure, door::Guarded, visit::Errand};

use super::{Body, Problem, Request, Response, Routes, StatusCode, clients_aim};

/// A client may send it again and again.
static LAST_LOGGED: AtomicU64 = AtomicU64::new(0);

/// The errand of a request, unless a route has lately cost a node its process on one like it.
pub fn admit<B>(node: &Handle, request: &hyper::Request<B>, token: Option<u32>) -> Result<Errand, Problem> {
    let errand = errand_of(request, token);
    let Some(offence) = node.offence_on(errand) else { return Ok(errand) };
    if LAST_LOGGED.swap(errand.subject, Relaxed) != errand.subject {
        tracing::warn!(method = %request.method(), path = request.uri().path(), "refused, as its route {offence}");
    }
    let detail = format!("on a request like this, its route {offence}, so a node had to restart");
    Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, detail))
}

/// The route's future, of which nothing has run yet. It may be kilobytes, so pin it where it is made.
pub fn route(routes: &impl Routes, request: Request) -> Guarded<impl Future<Output = Response>> {
    Guarded::new(async move {
        match clients_aim::sent_with(&request) {
            Some(aim) => Box::pin(clients_aim::demand(aim, routes.answer(request))).await,
            None => routes.answer(request).await,
        }
    })
}

/// Runs a [`route`] where the watchdog can see it.
pub fn watch(
    mut route: Pin<&mut Guarded<impl Future<Output = Response>>>,
    node: &Handle,
    errand: Errand,
) -> impl Future<Output = Response> {
    let watch = move |body| Body::new(Watched { body, node: node.clone(), errand });
    poll_fn(move |context| {
        let _visit = node.visit(errand);
        route.as_mut().poll(context).map(|answered| match answered {
            Ok(response) => response.map(watch),
            Err(panic) => problem_of(&panic).into_response(),
        })
    })
}

pub fn problem_of(panic: &Failure) -> Problem {
    let detail = format!("the route {panic}; what it had asked of the cluster may have been done");
    Problem::new(StatusCode::INTERNAL_SERVER_ERROR, detail)
}

/// A response's body may be a stream, which is the route's code too.
struct Watched {
    body: Body,
    node: Handle,
    errand: Errand,
}

impl hyper::body::Body for Watched {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let _visit = self.node.visit(self.errand);
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// The body is for the route to read, so only its length counts. So does the token, or a stranger could have those who
/// hold one refused. Other headers may change with each try.
fn errand_of<B>(request: &hyper::Request<B>, token: Option<u32>) -> Errand {
    let target = request.uri().path_and_query().map_or("", |target| target.as_str());
    let header = |name| request.headers().get(name).map_or(&[][..], |value| value.as_bytes());
    let method = request.method().as_str().as_bytes();
    let length = header(CONTENT_LENGTH);
    let body_bytes = str::from_utf8(length).ok().and_then(|it| it.parse().ok()).unwrap_or(0);
    let (token, (names, segments)) = (token.map_or(u64::MAX, u64::from).to_le_bytes(), route_of(request.uri().path()));
    Errand::of_request(
        &[method, target.as_bytes(), length, header(AUTHORIZATION)],
        &[&token, method, names.as_bytes(), &segments.to_le_bytes()],
        body_bytes,
    )
}

/// What a path shares with all others of its route: its leading names, and the number of segments.
///
/// An application's routes are not known here. Their names are taken to end with the first segment that is neither `api` nor
/// a version, and never to include the last, which is the likeliest to be an id.
fn route_of(path: &str) -> (&str, usize) {
    let is_generated = path.starts_with("/v1/workflows/") || path.starts_with("/v1/queries/");
    let is_prefix = |it: &[u8]| matches!(it, b"api" | [b'v', b'0'..=b'9'] | [b'v', b'0'..=b'9', b'0'..=b'9']);
    let (mut names_end, mut segments, mut are_names_over) = (0, 0, false);
    for (slash, _) in path.bytes().enumerate().filter(|&(_, byte)| byte == b'/') {
        if segments > 0 && !are_names_over {
            let name = &path.as_bytes()[names_end + 1..slash];
            (names_end, are_names_over) = (slash, if is_generated { segments == 4 } else { !is_prefix(name) });
        }
        segments += 1;
    }
    (&path[..names_end], segments)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_route_is_known_by_its_names_and_not_by_its_ids() {
        let paths = ["/v1/workflows/shop/buy/7/cancel", "/api/v2/orders/7/lines", "/orders/7", "/v1/7", "/7", "*"];
        assert_eq!(
            paths.map(|it| route_of(it).0),
            ["/v1/workflows/shop/buy", "/api/v2/orders", "/orders", "/v1", "", ""]
        );
    }
}
