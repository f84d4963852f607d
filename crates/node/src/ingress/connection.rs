//! One client's connection, and the limits on it.

use std::{convert::Infallible, error::Error, future::poll_fn, pin::pin, sync::Arc, task::Poll};

use futures_util::FutureExt;
use hyper::{
    Request, Response,
    body::{Body, Incoming},
    rt::Executor,
    service::{Service, service_fn},
};
use hyper_util::{rt::TokioIo, server::conn::auto::Builder};
use tokio::io::{AsyncRead, AsyncWrite};

use super::{guest::Guest, watchdog::Watchdog};

const STREAMS_PER_CONNECTION: u32 = 8_192;
const HEADER_BYTES: u32 = 32 << 10;

/// Spawns a connection's streams.
#[derive(Clone)]
struct Streams(Option<Arc<Guest>>);

impl<Stream: Future<Output = ()> + Send + 'static> Executor<Stream> for Streams {
    fn execute(&self, stream: Stream) {
        match &self.0 {
            Some(guest) => guest.spawn(stream),
            None => drop(tokio::spawn(stream)),
        }
    }
}

/// Serves until the client leaves, errs, or makes no progress. After `closing`, it only finishes what it has begun.
pub async fn serve<S, B>(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    service: S,
    guest: Option<Arc<Guest>>,
    closing: impl Future<Output = ()>,
) where
    S: Service<Request<Incoming>, Response = Response<B>, Error = Infallible, Future: Send> + Send + 'static,
    B: Body<Data: Send, Error: Into<Box<dyn Error + Send + Sync>>> + Send + 'static,
{
    let (builder, watchdog) = (builder(Streams(guest.clone())), Arc::new(Watchdog::default()));
    let (stream, counting, examiner) = (TokioIo::new(watchdog.watch(stream)), watchdog.clone(), guest.clone());
    let service = service_fn(move |mut request| {
        let stranger = examiner.as_ref().filter(|guest| guest.examine(&mut request)).cloned();
        let unanswered = counting.begin_request();
        service.call(request).inspect(move |_| {
            stranger.inspect(|guest| guest.note_answer());
            drop(unanswered)
        })
    });
    let serving = async {
        let mut connection = pin!(builder.serve_connection(stream, service));
        // It needs no waker, since the answer that changes it wakes the connection.
        let overstayed = poll_fn(|_| match guest.as_deref().is_some_and(Guest::should_reconnect) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        });
        tokio::select! {
            biased;
            () = closing => {}
            ended = &mut connection => return ended,
            () = overstayed => {}
        }
        connection.as_mut().graceful_shutdown();
        connection.await
    };
    tokio::select! {
        biased;
        ended = serving => if let Err(error) = ended {
            tracing::debug!("a client's connection failed: {error}");
        },
        () = watchdog.time_out() => tracing::debug!("hung up on a client that made no progress"),
    }
}

fn builder(streams: Streams) -> Builder<Streams> {
    let mut builder = Builder::new(streams);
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
