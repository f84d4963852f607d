//! One client's connection, and the limits on it.

use std::{convert::Infallible, error::Error, sync::Arc};

use futures_util::FutureExt;
use hyper::{
    Request, Response,
    body::{Body, Incoming},
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::{conn::auto::Builder, graceful::Watcher},
};
use tokio::io::{AsyncRead, AsyncWrite};

use super::watchdog::Watchdog;

const STREAMS_PER_CONNECTION: u32 = 8_192;
const HEADER_BYTES: u32 = 32 << 10;

/// Serves until the client leaves, errs, or makes no progress.
pub async fn serve<S, B>(stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static, service: S, closing: Watcher)
where
    S: Service<Request<Incoming>, Response = Response<B>, Error = Infallible, Future: Send> + Send + 'static,
    B: Body<Data: Send, Error: Into<Box<dyn Error + Send + Sync>>> + Send + 'static,
{
    let (builder, watchdog) = (builder(), Arc::new(Watchdog::default()));
    let (stream, counting) = (TokioIo::new(watchdog.watch(stream)), watchdog.clone());
    let service = service_fn(move |request| {
        let unanswered = counting.begin_request();
        service.call(request).inspect(move |_| drop(unanswered))
    });
    tokio::select! {
        biased;
        ended = closing.watch(builder.serve_connection(stream, service)) => if let Err(error) = ended {
            tracing::debug!("a client's connection failed: {error}");
        },
        () = watchdog.time_out() => tracing::debug!("hung up on a client that made no progress"),
    }
}

fn builder() -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(4 * HEADER_BYTES as usize);
    builder
        .http2()
        .max_concurrent_streams(STREAMS_PER_CONNECTION)
        // A client whose requests all time out at once resets them all. That is no reason to hang up on it.
        .max_pending_accept_reset_streams(STREAMS_PER_CONNECTION as usize)
        .max_header_list_size(HEADER_BYTES)
        .initial_stream_window_size(256 << 10)
        .initial_connection_window_size(16 << 20);
    builder
}
