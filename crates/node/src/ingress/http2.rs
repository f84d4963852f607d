//! Serves a connection of HTTP/2 with the `h2` crate.
//!
//! A turn of the connection reads what has come, begins each new request, and writes all answers that are ready at once. A request
//! gets a task unless direct routes take it. An answer of one piece is queued whole, with no wait for its stream's window.

use std::{
    convert::Infallible,
    error::Error,
    future::poll_fn,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll},
};

use bytes::Buf;
use h2::{
    Reason, SendStream,
    server::{Builder, SendResponse},
};
use hyper::{
    HeaderMap, Request, Response,
    body::Body,
    header::{CONNECTION, CONTENT_LENGTH, DATE, HeaderName, TE, TRANSFER_ENCODING, UPGRADE},
};
use tokio::io::{AsyncRead, AsyncWrite};

use super::{
    Incoming,
    answer::Piece,
    budget::STREAM_WINDOW,
    cork::Corked,
    date,
    direct::{self, Direct},
    guest::Guest,
    streams::DirectStreams,
};

const STREAMS_PER_CONNECTION: u32 = 8_192;
const HEADER_BYTES: u32 = 32 << 10;
const CONNECTION_WINDOW: u32 = 16 << 20;
/// A streamed answer waits while so much of it is unsent.
const MOST_UNSENT_BYTES: usize = 400 << 10;

type Failure = Box<dyn Error + Send + Sync>;

/// After `closing`, it sends GOAWAY and finishes what it has begun.
pub async fn serve<Answering, B>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    guest: Option<&Arc<Guest>>,
    direct: Option<Direct>,
    answer: impl Fn(Request<Incoming>) -> Answering,
    closing: impl Future<Output = ()>,
) -> Result<(), Failure>
where
    Answering: Future<Output = Result<Response<B>, Infallible>> + Send + 'static,
    B: Body<Data = Piece, Error: Into<Failure>> + Unpin + Send + 'static,
{
    let stream = Corked::new(stream);
    let handshake = builder().handshake(stream.clone());
    let mut serving = pin!(async move {
        let (mut connection, mut closing) = (handshake.await?, pin!(Some(closing)));
        let mut streams = direct.map(DirectStreams::new);
        let waker = streams.as_ref().map(DirectStreams::waker);
        poll_fn(move |context| {
            let mut streams = streams.as_mut().filter(|streams| streams.direct.is_authenticated());
            streams.iter_mut().for_each(|streams| streams.begin_turn(context));
            let waker = waker.as_ref().filter(|_| streams.is_some()).unwrap_or(context.waker());
            while let Poll::Ready(accepted) = connection.poll_accept(&mut Context::from_waker(waker)) {
                let Some((request, responder)) = accepted.transpose()? else { return Poll::Ready(Ok(())) };
                let mut request = Incoming::of_http2(request);
                if let Some(streams) = streams.as_mut().filter(|_| direct::is_offered(request.method()))
                    && let Some(body) = request.body_mut().take_whole(direct::MOST_BODY_BYTES)
                {
                    let whole = request.map(|_| body);
                    if let Some(begun) = streams.direct.begin(&whole) {
                        streams.add(begun, responder);
                        continue;
                    }
                    request = whole.map(Incoming::of_bytes);
                }
                let responding = respond(answer(request), responder);
                match guest {
                    Some(guest) => guest.spawn(responding),
                    None => drop(tokio::spawn(responding)),
                }
            }
            streams.into_iter().for_each(DirectStreams::end_turn);
            if closing.as_mut().as_pin_mut().is_some_and(|closing| closing.poll(context).is_ready()) {
                closing.set(None);
                connection.graceful_shutdown();
                context.waker().wake_by_ref();
            }
            Poll::<Result<(), h2::Error>>::Pending
        })
        .await
    });
    poll_fn(|context| {
        let progress = serving.as_mut().poll(context);
        _ = stream.end_turn(context)?;
        progress.map_err(Into::into)
    })
    .await
}

fn builder() -> Builder {
    let mut builder = Builder::new();
    builder
        .max_concurrent_streams(STREAMS_PER_CONNECTION)
        // A client whose requests all time out at once resets them all. That is no reason to hang up on it.
        .max_pending_accept_reset_streams(STREAMS_PER_CONNECTION as usize)
        .max_header_list_size(HEADER_BYTES)
        .max_send_buffer_size(MOST_UNSENT_BYTES)
        .initial_window_size(STREAM_WINDOW as u32)
        .initial_connection_window_size(CONNECTION_WINDOW);
    builder
}

/// Queues a direct route's answer.
pub fn send_whole(answer: Response<Piece>, mut responder: SendResponse<Piece>) {
    let (mut head, body) = answer.into_parts();
    complete(&mut head.headers, Some(body.remaining() as u64));
    match responder.send_response(Response::from_parts(head, ()), false) {
        Ok(mut stream) => _ = stream.send_data(body, true),
        Err(_) => responder.send_reset(Reason::INTERNAL_ERROR),
    }
}

/// The route is dropped when its client resets the stream, or the connection ends.
async fn respond<B>(
    answering: impl Future<Output = Result<Response<B>, Infallible>>,
    mut responder: SendResponse<B::Data>,
) where
    B: Body<Data: Default, Error: Into<Failure>> + Unpin,
{
    let (mut stream, mut body) = {
        let mut answering = pin!(answering);
        let unless_reset = poll_fn(|context| match answering.as_mut().poll(context) {
            Poll::Pending => responder.poll_reset(context).map(|_| None),
            answered => answered.map(Some),
        });
        let Some(Ok(response)) = unless_reset.await else { return };
        let (mut head, body) = response.into_parts();
        let is_empty = body.is_end_stream();
        complete(&mut head.headers, body.size_hint().exact().filter(|_| !is_empty));
        match responder.send_response(Response::from_parts(head, ()), is_empty) {
            Ok(_) if is_empty => return,
            Ok(stream) => (stream, body),
            Err(_) => return responder.send_reset(Reason::INTERNAL_ERROR),
        }
    };
    if let Err(error) = send_body(&mut body, &mut stream).await {
        tracing::debug!("an answer broke off: {error}");
        stream.send_reset(Reason::INTERNAL_ERROR);
    }
}

/// Each piece but the last waits until the client's window has room, so a slow reader holds up a stream of them.
async fn send_body<B>(body: &mut B, stream: &mut SendStream<B::Data>) -> Result<(), Failure>
where
    B: Body<Data: Default, Error: Into<Failure>> + Unpin,
{
    loop {
        let next = poll_fn(|context| match Pin::new(&mut *body).poll_frame(context).map_err(Into::into)? {
            Poll::Pending => stream.poll_reset(context)?.map(|reason| Err(Failure::from(h2::Error::from(reason)))),
            frame => frame.map(Ok),
        });
        let Some(frame) = next.await? else { return Ok(stream.send_data(B::Data::default(), true)?) };
        let piece = match frame.into_data() {
            Ok(piece) => piece,
            Err(frame) => return Ok(stream.send_trailers(frame.into_trailers().unwrap_or_default())?),
        };
        if body.is_end_stream() {
            return Ok(stream.send_data(piece, true)?);
        } else if piece.has_remaining() {
            stream.reserve_capacity(1);
            while stream.capacity() == 0 {
                poll_fn(|context| stream.poll_capacity(context)).await.ok_or("the client has reset the stream")??;
            }
            stream.send_data(piece, false)?;
        }
    }
}

/// Adds the headers that the route left out, and removes those that HTTP/2 forbids.
fn complete(headers: &mut HeaderMap, length: Option<u64>) {
    if headers.keys().any(is_of_http1) {
        let listed =
            headers.get_all(CONNECTION).iter().filter_map(|list| list.to_str().ok()).flat_map(|it| it.split(','));
        let listed = listed.filter_map(|name| name.trim().parse::<HeaderName>().ok());
        let names = Vec::from_iter(listed.chain(headers.keys().filter(|name| is_of_http1(name)).cloned()));
        names.into_iter().for_each(|name| drop(headers.remove(name)));
    }
    headers.entry(DATE).or_insert_with(date::now);
    if let Some(length) = length {
        headers.entry(CONTENT_LENGTH).or_insert_with(|| length.into());
    }
}

fn is_of_http1(name: &HeaderName) -> bool {
    matches!(*name, CONNECTION | TE | TRANSFER_ENCODING | UPGRADE) || name == "keep-alive" || name == "proxy-connection"
}
