//! A request's body, decompressed if it came as gzip, and the reasons for which one is refused.
//!
//! tower-http's decompression layer is not used: it reads only the first member of a gzip file, and can drop the rest in
//! silence. It also allocates its decoder before a route has checked the token.

use std::{
    io::Read,
    iter,
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll},
    time::Duration,
};

use axum::{
    BoxError,
    extract::rejection::BytesRejection,
    http::{
        Version,
        header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_LENGTH, EXPECT},
    },
    response::IntoResponse,
};
use bytes::{Buf, Bytes};
use flate2::bufread::MultiGzDecoder;
use futures_util::{Stream, TryFutureExt, stream};
use http_body_util::{BodyExt, Limited, StreamBody, combinators::BoxBody};
use hyper::body::{Body, Frame, SizeHint};
use tidewater_node::Incoming;

use super::{Problem, Request, Response, StatusCode, deadline::Deadline};

/// Axum's default limit. A gzip body has it before and after decompression, whatever its route allows.
pub(super) const DEFAULT_LIMIT_BYTES: usize = 2 << 20;
const PIECE_BYTES: u64 = 16 << 10;
/// Such a body comes with its request's head, and hyper discards it.
const SHORT_BYTES: u64 = 1 << 10;
const DISCARD_TIME: Duration = Duration::from_secs(1);

/// A request's body, still to be read. If it was sent as gzip, it is decompressed as it is read.
pub struct RequestBody(Source);

enum Source {
    Plain(Incoming),
    /// The server keeps it too, as an [`Unread`].
    Shared(Arc<Mutex<Incoming>>),
    Gzip(BoxBody<Bytes, BoxError>),
}

/// What a route leaves of a long body. In HTTP/1 that would reset the connection, and the client might never read its refusal.
/// A proxy would take the node for dead.
pub(super) struct Unread(RequestBody);

impl Unread {
    pub async fn discard(mut self) {
        _ = tokio::time::timeout(DISCARD_TIME, async { while let Some(Ok(_)) = self.0.frame().await {} }).await;
    }
}

/// Also gives a way to the body if it may be long, unless its client waits to be asked for it.
pub(super) fn receive(request: hyper::Request<Incoming>) -> (Request, Option<Unread>) {
    let is_short = request.body().size_hint().upper().is_some_and(|bytes| bytes <= SHORT_BYTES);
    if is_short || request.version() >= Version::HTTP_2 || request.headers().contains_key(EXPECT) {
        return (request.map(RequestBody::from), None);
    }
    let (head, body) = request.into_parts();
    let body = Arc::new(Mutex::new(body));
    let unread = Unread(RequestBody(Source::Shared(body.clone())));
    (Request::from_parts(head, RequestBody(Source::Shared(body))), Some(unread))
}

impl From<Incoming> for RequestBody {
    fn from(body: Incoming) -> RequestBody {
        RequestBody(Source::Plain(body))
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let frame = match &mut self.0 {
            Source::Plain(body) => Pin::new(body).poll_frame(context),
            Source::Shared(body) => Pin::new(&mut *body.lock().expect("no holder panics")).poll_frame(context),
            Source::Gzip(body) => return Pin::new(body).poll_frame(context),
        };
        if frame.is_pending() {
            tidewater_node::note_body_pending();
        }
        frame
    }

    fn is_end_stream(&self) -> bool {
        matches!(&self.0, Source::Plain(body) if body.is_end_stream())
    }

    fn size_hint(&self) -> SizeHint {
        match &self.0 {
            Source::Plain(body) => body.size_hint(),
            Source::Shared(body) => body.lock().expect("no holder panics").size_hint(),
            Source::Gzip(_) => SizeHint::new(),
        }
    }
}

/// Gives the request as if it had been sent with no `Content-Encoding`, or a 415.
pub(super) async fn decode(request: Request) -> Result<Request, Response> {
    let (mut head, mut body) = request.into_parts();
    let codings = head.headers.get_all(CONTENT_ENCODING).iter().map(|it| String::from_utf8_lossy(it.as_bytes()));
    match &*Vec::from_iter(codings).join(", ").to_ascii_lowercase() {
        _ if body.is_end_stream() => {}
        "" | "identity" => {}
        "gzip" | "x-gzip" => {
            head.headers.remove(CONTENT_LENGTH);
            let pieces = StreamBody::new(decompress(body).try_flatten_stream());
            body = RequestBody(Source::Gzip(BoxBody::new(Limited::new(pieces, DEFAULT_LIMIT_BYTES))));
        }
        other => {
            Unread(body).discard().await;
            let why = format!("`Content-Encoding: {other}` is not supported; send the body uncompressed, or as gzip");
            let problem = Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, why);
            return Err(([(ACCEPT_ENCODING, "gzip")], problem).into_response());
        }
    }
    head.headers.remove(CONTENT_ENCODING);
    Ok(Request::from_parts(head, body))
}

/// The body arrives whole first, so that an unfinished one holds only what was sent. It is then decompressed piece by piece,
/// so that the work stops at the route's own limit.
async fn decompress(body: RequestBody) -> Result<impl Stream<Item = Result<Frame<Bytes>, BoxError>>, BoxError> {
    let compressed = Limited::new(Deadline::new(body), DEFAULT_LIMIT_BYTES).boxed().collect().await?.to_bytes();
    let mut decoder = MultiGzDecoder::new(compressed.reader());
    Ok(stream::iter(iter::from_fn(move || {
        let mut piece = vec![];
        match decoder.by_ref().take(PIECE_BYTES).read_to_end(&mut piece) {
            Ok(0) => None,
            Ok(_) => Some(Ok(Frame::data(piece.into()))),
            Err(why) => Some(Err(format!("it is not the gzip that its `Content-Encoding` says: {why}").into())),
        }
    })))
}

/// A whole body as text, without its byte order mark. One that is not UTF-8 gets a 400 that says so.
pub fn body_text(body: &[u8]) -> Result<&str, Problem> {
    let text = str::from_utf8(body).map_err(|why| {
        Problem::bad_request(format!(
            "the body is not UTF-8 at byte {}; save it as UTF-8 or, if it is compressed, send `Content-Encoding: gzip`",
            why.valid_up_to()
        ))
    })?;
    Ok(text.strip_prefix('\u{feff}').unwrap_or(text))
}

/// Axum's own message does not say what the route's limit is.
pub(super) fn explain(refusal: BytesRejection, limit_bytes: usize) -> Problem {
    let detail = match refusal.status() {
        StatusCode::PAYLOAD_TOO_LARGE => format!("a body is at most {} KiB here, uncompressed", limit_bytes >> 10),
        _ => refusal.body_text(),
    };
    Problem::new(refusal.status(), detail)
}
