//! One client's connection, and the limits on it.

use std::{convert::Infallible, error::Error, future::poll_fn, pin::pin, sync::Arc, task::Poll};

use bytes::Bytes;
use futures_util::{FutureExt, future::Either};
use hyper::{
    Request, Response,
    body::{Body, Incoming},
    rt::Executor,
    service::{Service, service_fn},
};
use hyper_util::{rt::TokioIo, server::conn::auto::Builder};
use tokio::io::{AsyncRead, AsyncWrite};

use super::{
    answer::Answer,
    budget::{Budget, MOST_BUFFERED, STREAM_WINDOW},
    guest::Guest,
    half_close::HalfClose,
    watchdog::Watchdog,
};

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
    budget: Arc<Budget>,
    closing: impl Future<Output = ()>,
) where
    S: Service<Request<Incoming>, Response = Response<B>, Error = Infallible, Future: Send> + Send + 'static,
    B: Body<Data = Bytes, Error: Into<Box<dyn Error + Send + Sync>>> + Unpin + Send + 'static,
{
    let (builder, watchdog) = (builder(Streams(guest.clone())), Arc::new(Watchdog::default()));
    let account = budget.open_account();
    let half_close = guest.as_ref().map(|guest| HalfClose::new(guest.line.clone()));
    let stream = TokioIo::new(watchdog.watch(stream, account.clone(), half_close));
    let (counting, examiner, payer) = (watchdog.clone(), guest.clone(), account.clone());
    let is_proved = || guest.as_deref().is_none_or(Guest::is_proved);
    let service = service_fn(move |mut request: Request<Incoming>| {
        if let Some(token) = examiner.as_ref().and_then(|guest| guest.examine(&mut request)) {
            payer.note_token(token);
        }
        let stranger = examiner.as_ref().filter(|guest| !guest.is_proved()).cloned();
        let unanswered = counting.begin_request();
        let has_room = stranger.is_some() || payer.has_room(!request.body().is_end_stream());
        let charge = payer.charge_for(&request);
        if !has_room {
            return Either::Left(Answer::refusal(request.into_body(), charge).map(Ok::<_, Infallible>));
        }
        let line = examiner.as_ref().map(|guest| guest.line.clone());
        line.iter().for_each(|line| line.note_request(request.version()));
        Either::Right(service.call(request).map(move |response| {
            line.inspect(|line| line.note_answer());
            stranger.inspect(|guest| guest.note_answer());
            drop(unanswered);
            response.map(|response| Answer::given(response, charge))
        }))
    });
    let serving = async {
        let mut connection = pin!(builder.serve_connection(stream, service));
        // It needs no waker, since the answer that changes it wakes the connection.
        let overstayed =
            poll_fn(|_| match guest.as_deref().is_some_and(Guest::should_reconnect) || account.should_reconnect() {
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
    let mut serving = pin!(serving);
    let turns = poll_fn(|context| {
        account.begin_turn(is_proved());
        guest.iter().filter(|guest| guest.is_proved()).for_each(|guest| guest.reader.begin_turn());
        serving.as_mut().poll(context)
    });
    tokio::select! {
        biased;
        () = account.closed() => {}
        ended = turns => if let Err(error) = ended {
            tracing::debug!("a client's connection failed: {error}");
        },
        () = watchdog.time_out(is_proved) => tracing::debug!("hung up on a client that made no progress"),
    }
}

fn builder(streams: Streams) -> Builder<Streams> {
    let mut builder = Builder::new(streams);
    builder.http1().max_buf_size(MOST_BUFFERED);
    builder
        .http2()
        .max_concurrent_streams(STREAMS_PER_CONNECTION)
        // A client whose requests all time out at once resets them all. That is no reason to hang up on it.
        .max_pending_accept_reset_streams(STREAMS_PER_CONNECTION as usize)
        .max_header_list_size(HEADER_BYTES)
        .initial_stream_window_size(STREAM_WINDOW as u32)
        .initial_connection_window_size(16 << 20);
    builder
}
