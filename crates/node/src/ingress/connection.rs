//! One client's connection, and the limits on it.

use std::{convert::Infallible, error::Error, future::poll_fn, pin::pin, sync::Arc, task::Poll};

use bytes::Bytes;
use futures_util::{FutureExt, future::Either};
use hyper::{Request, Response, Version, body::Body, service::Service};
use tokio::io::{AsyncRead, AsyncWrite};

use super::{
    Incoming,
    answer::Answer,
    budget::Budget,
    direct::{Direct, DirectRoutes},
    guest::Guest,
    half_close::HalfClose,
    http1, http2, preface,
    seldom::seldom,
    watchdog::Watchdog,
};

/// Serves until the client leaves, errs, or makes no progress. After `closing`, it only finishes what it has begun.
pub async fn serve<S, B>(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    service: S,
    direct: Option<Arc<dyn DirectRoutes>>,
    guest: Option<Arc<Guest>>,
    budget: Arc<Budget>,
    closing: impl Future<Output = ()>,
) where
    S: Service<Request<Incoming>, Response = Response<B>, Error = Infallible, Future: Send> + Send + 'static,
    B: Body<Data = Bytes, Error: Into<Box<dyn Error + Send + Sync>>> + Unpin + Send + 'static,
{
    let (watchdog, account) = (Arc::new(Watchdog::default()), budget.open_account());
    let half_close = guest.as_ref().map(|guest| HalfClose::new(guest.line.clone()));
    let stream = watchdog.watch(stream, account.clone(), half_close);
    let is_proved = || guest.as_deref().is_none_or(Guest::is_proved);
    let direct = direct.map(|routes| Direct::new(routes, guest.clone(), account.clone(), watchdog.clone()));
    let (counting, examiner, payer) = (watchdog.clone(), guest.clone(), account.clone());
    let answer = move |mut request: Request<Incoming>| {
        if let Some(token) = examiner.as_ref().and_then(|guest| guest.examine(&mut request)) {
            payer.note_token(token);
        }
        let stranger = examiner.as_ref().filter(|guest| !guest.is_proved()).cloned();
        let unanswered = counting.begin_request();
        let has_room = stranger.is_some() || payer.has_room(!request.body().is_end_stream());
        let charge = payer.charge_for(&request);
        if !has_room {
            // Boxed, so that other requests do not carry the room for it.
            return Either::Left(Box::pin(Answer::refusal(request.into_body(), charge)).map(Ok::<_, Infallible>));
        }
        let line = examiner.as_ref().filter(|_| request.version() < Version::HTTP_2).map(|guest| guest.line.clone());
        line.iter().for_each(|line| line.note_request(request.version()));
        Either::Right(service.call(request).map(move |response| {
            line.inspect(|line| line.note_answer());
            stranger.inspect(|guest| guest.note_answer());
            drop(unanswered);
            response.map(|response| Answer::given(response, charge))
        }))
    };
    let serving = async {
        let mut closing = pin!(seldom(closing));
        let (is_http2, stream) = tokio::select! {
            biased;
            () = &mut closing => return Ok(()),
            read = preface::read(stream) => read?,
        };
        guest.iter().for_each(|guest| guest.note_protocol(is_http2));
        // It is polled after the connection, and needs no waker, since the answer that changes it wakes the connection.
        let closing = poll_fn(|context| {
            let has_overstayed = guest.as_deref().is_some_and(Guest::should_reconnect) || account.should_reconnect();
            if has_overstayed { Poll::Ready(()) } else { closing.as_mut().poll(context) }
        });
        // Each is boxed, so that a connection carries the room for one alone.
        match is_http2 {
            true => Box::pin(http2::serve(stream, guest.as_ref(), direct, answer, closing)).await,
            false => Box::pin(http1::serve(stream, direct, answer, closing)).await,
        }
    };
    let mut serving = pin!(serving);
    let turns = poll_fn(|context| {
        account.begin_turn(is_proved());
        guest.iter().filter(|guest| guest.is_proved()).for_each(|guest| guest.reader.begin_turn());
        serving.as_mut().poll(context)
    });
    tokio::select! {
        biased;
        () = seldom(account.closed()) => {}
        ended = turns => if let Err(error) = ended {
            tracing::debug!("a client's connection failed: {error}");
        },
        () = seldom(watchdog.time_out(is_proved)) => tracing::debug!("hung up on a client that made no progress"),
    }
}
