//! Serves requests of HTTP/1.1 for direct routes, with one read and one write for each. `httparse` parses their heads.
//!
//! It takes only a request whose framing leaves no doubt, and that has arrived whole. It refuses nothing: all else is hyper's.

use std::{future::poll_fn, io, mem::MaybeUninit, pin::Pin, task::Poll};

use bytes::{Buf, Bytes, BytesMut};
use hyper::{
    Method, Request, Response, Uri,
    header::{CONNECTION, CONTENT_LENGTH, EXPECT, HeaderName, HeaderValue, TRANSFER_ENCODING, UPGRADE},
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::ingress::{
    answer::Piece,
    date,
    direct::{self, Direct, MOST_BODY_BYTES},
    preface::Rewound,
};

const BUFFER_BYTES: usize = 2 * MOST_BODY_BYTES;
const MOST_HEADERS: usize = 48;
/// Enough for the head of a usual answer.
const HEAD_BYTES: usize = 256;

/// Serves until a request is not for direct routes, and leaves that unread. Gives how many it served, or `None` if the connection has ended.
///
/// Nothing is read while a request is open. So a client that half-closes is answered, and a direct route must answer in bounded time.
pub async fn serve(
    stream: &mut Rewound<impl AsyncRead + AsyncWrite + Unpin>,
    direct: &mut Direct,
    mut closing: Pin<&mut impl Future<Output = ()>>,
) -> io::Result<Option<u64>> {
    let (mut buffer, mut unread, mut request) = (BytesMut::new(), Bytes::new(), Request::default());
    for served in 0.. {
        if unread.is_empty() {
            // The buffer is reused once nothing else points into it.
            drop(unread);
            buffer.reserve(BUFFER_BYTES);
            let count = tokio::select! {
                biased;
                count = stream.read_buf(&mut buffer) => count?,
                () = &mut closing => 0,
            };
            if count == 0 {
                break;
            }
            unread = buffer.split().freeze();
        }
        let Some((length, (answer, counted))) =
            parse(&unread, &mut request).and_then(|it| Some((it, direct.begin(&request)?)))
        else {
            stream.rewind(unread);
            return Ok(Some(served));
        };
        unread.advance(length);
        clear(&mut request);
        direct.report(true);
        let mut answer = direct.charge(answer.await, counted);
        if poll_fn(|context| Poll::Ready(closing.as_mut().poll(context).is_ready())).await {
            answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        let is_last = answer.headers().contains_key(CONNECTION);
        // From here on, a client that reads nothing makes no progress.
        direct.report(false);
        stream.write_all(&encode(&answer)).await?;
        stream.flush().await?;
        drop(answer);
        direct.report(false);
        if is_last {
            break;
        }
    }
    stream.shutdown().await.map(|()| None)
}

/// Fills a cleared `request` from the first one in `bytes`, and gives that one's length.
fn parse(bytes: &Bytes, request: &mut Request<Bytes>) -> Option<usize> {
    let (mut room, mut head) = ([MaybeUninit::uninit(); MOST_HEADERS], httparse::Request::new(&mut []));
    let httparse::Status::Complete(head_length) = head.parse_with_uninit_headers(bytes, &mut room).ok()? else {
        return None;
    };
    let target = head.path.filter(|target| target.starts_with('/') && head.version == Some(1))?;
    *request.method_mut() = Method::from_bytes(head.method?.as_bytes()).ok().filter(direct::is_offered)?;
    *request.uri_mut() = Uri::from_maybe_shared(bytes.slice_ref(target.as_bytes())).ok()?;
    let mut body_length = None;
    for httparse::Header { name, value } in &*head.headers {
        let name = HeaderName::from_bytes(name.as_bytes()).ok()?;
        match name {
            CONTENT_LENGTH if body_length.is_none() && value.iter().all(u8::is_ascii_digit) => {
                body_length = Some(str::from_utf8(value).ok()?.parse().ok().filter(|&it| it <= MOST_BODY_BYTES)?);
            }
            CONNECTION if value.eq_ignore_ascii_case(b"keep-alive") => {}
            CONTENT_LENGTH | CONNECTION | EXPECT | TRANSFER_ENCODING | UPGRADE => return None,
            _ => {}
        }
        request.headers_mut().append(name, HeaderValue::from_maybe_shared(bytes.slice_ref(value)).ok()?);
    }
    let end = head_length + body_length.unwrap_or(0);
    *request.body_mut() = bytes.slice_ref(bytes.get(head_length..end)?);
    Some(end)
}

/// The map of headers keeps its capacity.
fn clear(request: &mut Request<Bytes>) {
    request.headers_mut().clear();
    (*request.uri_mut(), *request.body_mut()) = Default::default();
}

fn encode(answer: &Response<Piece>) -> Vec<u8> {
    let (status, body) = (answer.status(), answer.body().chunk());
    let mut bytes = Vec::with_capacity(HEAD_BYTES + body.len());
    let mut add = |parts: &[&[u8]]| parts.iter().for_each(|part| bytes.extend_from_slice(part));
    add(&[b"HTTP/1.1 ", status.as_str().as_bytes(), b" ", status.canonical_reason().unwrap_or("").as_bytes()]);
    answer.headers().iter().for_each(|(name, value)| add(&[b"\r\n", name.as_ref(), b": ", value.as_bytes()]));
    add(&[b"\r\ncontent-length: ", itoa::Buffer::new().format(body.len()).as_bytes()]);
    add(&[b"\r\ndate: ", date::now().as_bytes(), b"\r\n\r\n", body]);
    bytes
}
