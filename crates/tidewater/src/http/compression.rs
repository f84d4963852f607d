//! Compressing large responses for clients that accept gzip.
//!
//! A response is compressed whole, so the ingress's memory budget knows its length, and a client that stops reading holds no
//! encoder. That takes milliseconds, so it is done off the thread that serves requests.

use std::{convert::Infallible, future::ready, ops::RangeInclusive};

use axum::{
    body::{HttpBody, to_bytes},
    http::{HeaderValue, header::ACCEPT_ENCODING},
    response::IntoResponse,
};
use tokio::{runtime, sync::Semaphore, task::spawn_blocking};
use tower::{BoxError, ServiceExt, service_fn};
use tower_http::{CompressionLevel, compression::Compression};

use super::{Body, Problem, Response, StatusCode};

pub const WORTHWHILE_BYTES: RangeInclusive<u64> = 4 << 10..=32 << 20;

/// Bounds the cores and the memory that compression takes. A response that finds no permit is sent as it is.
static ENCODERS: Semaphore = Semaphore::const_new(2);

/// An unauthenticated connection gets no compression, which would take it past its share of a core.
pub fn accepted_by<B>(request: &hyper::Request<B>) -> Option<HeaderValue> {
    request.headers().get(ACCEPT_ENCODING).filter(|_| tidewater_node::is_authenticated(request.extensions())).cloned()
}

pub fn is_worthwhile(response: &Response) -> bool {
    response.body().size_hint().exact().is_some_and(|bytes| WORTHWHILE_BYTES.contains(&bytes))
}

pub async fn compress(response: Response, accepted: HeaderValue) -> Response {
    let Ok(permit) = ENCODERS.try_acquire() else { return response };
    let compressed = async {
        // The body may be the application's code, which runs only on the threads that are watched.
        let (response, runtime) = (buffered(response).await?, runtime::Handle::current());
        let encoding = spawn_blocking(move || {
            let _permit = permit;
            runtime.block_on(encode(response, accepted))
        });
        Ok::<_, BoxError>(encoding.await??)
    };
    compressed.await.unwrap_or_else(|why| {
        Problem::new(StatusCode::INTERNAL_SERVER_ERROR, format!("the route's answer broke off: {why}")).into_response()
    })
}

/// The layer weighs `Accept-Encoding`, and leaves images, ranges and what is compressed already as they are.
async fn encode(mut response: Response, accepted: HeaderValue) -> Result<Response, axum::Error> {
    let mut request = hyper::Request::new(());
    request.headers_mut().insert(ACCEPT_ENCODING, accepted);
    let route = service_fn(move |_| ready(Ok::<_, Infallible>(std::mem::take(&mut response))));
    let Ok(response) = Compression::new(route).quality(CompressionLevel::Fastest).oneshot(request).await;
    buffered(response.map(Body::new)).await
}

async fn buffered(response: Response) -> Result<Response, axum::Error> {
    let (head, body) = response.into_parts();
    Ok(Response::from_parts(head, to_bytes(body, usize::MAX).await?.into()))
}
