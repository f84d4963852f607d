//! As much of an HTTP/1.1 server as the fake gateway needs, on `httparse`. With hyper, the gateway took as many cores as the
//! generator that it serves. A body must come with its `Content-Length`.

use std::{
    io::{self, ErrorKind, Write},
    mem::{self, MaybeUninit},
    ops::Range,
};

use http::StatusCode;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

const MOST_HEADERS: usize = 64;
const MOST_REQUEST_BYTES: usize = 96 << 10;
const READ_BYTES: usize = 1 << 10;

pub struct Connection {
    stream: TcpStream,
    received: Vec<u8>,
    /// The length of the request that is being answered.
    in_hand: usize,
    is_last: bool,
    reply: Vec<u8>,
}

pub struct Request<'a> {
    pub method: &'a str,
    /// Without its query.
    pub path: &'a str,
    pub body: &'a [u8],
}

/// Where a request's parts are among the received bytes. The body may be still to come.
struct Head {
    method: Range<usize>,
    path: Range<usize>,
    body: Range<usize>,
    is_last: bool,
    is_chunked: bool,
}

impl Connection {
    pub fn new(stream: TcpStream) -> io::Result<Connection> {
        stream.set_nodelay(true)?;
        Ok(Connection { stream, received: vec![], in_hand: 0, is_last: false, reply: vec![] })
    }

    /// `None` once the connection is to be closed.
    pub async fn next_request(&mut self) -> io::Result<Option<Request<'_>>> {
        self.received.drain(..mem::take(&mut self.in_hand));
        let head = loop {
            match parse(&self.received).ok_or(ErrorKind::InvalidData)? {
                _ if self.is_last => return Ok(None),
                Some(head) if head.is_chunked => {
                    self.is_last = true;
                    self.reply(StatusCode::LENGTH_REQUIRED, r#"{"error":"send the body's Content-Length"}"#).await?;
                    return self.wait_for_end().await.map(|()| None);
                }
                Some(head) if head.body.end <= self.received.len() => break head,
                _ if self.received.len() > MOST_REQUEST_BYTES => return Err(ErrorKind::InvalidData.into()),
                _ => self.received.reserve(READ_BYTES),
            }
            if self.stream.read_buf(&mut self.received).await? == 0 {
                return Ok(None);
            }
        };
        (self.in_hand, self.is_last) = (head.body.end, head.is_last);
        let text = |part: Range<usize>| str::from_utf8(&self.received[part]).map_err(io::Error::other);
        Ok(Some(Request { method: text(head.method)?, path: text(head.path)?, body: &self.received[head.body] }))
    }

    pub async fn reply(&mut self, status: StatusCode, json: &str) -> io::Result<()> {
        let (reason, close) =
            (status.canonical_reason().unwrap_or(""), if self.is_last { "connection: close\r\n" } else { "" });
        self.reply.clear();
        let parts = ["HTTP/1.1 ", status.as_str(), " ", reason, "\r\ncontent-type: application/json\r\n", close];
        parts.iter().for_each(|part| self.reply.extend_from_slice(part.as_bytes()));
        write!(self.reply, "content-length: {}\r\n\r\n{json}", json.len())?;
        self.stream.write_all(&self.reply).await
    }

    /// Discards whatever the caller sends until it hangs up.
    pub async fn wait_for_end(&mut self) -> io::Result<()> {
        tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await.map(drop)
    }
}

/// `None` if it is malformed, and `Some(None)` if it is not complete.
fn parse(bytes: &[u8]) -> Option<Option<Head>> {
    let (mut room, mut request) = ([MaybeUninit::uninit(); MOST_HEADERS], httparse::Request::new(&mut []));
    let httparse::Status::Complete(length) = request.parse_with_uninit_headers(bytes, &mut room).ok()? else {
        return Some(None);
    };
    let header = |name| request.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name)).map(|it| it.value);
    let body_bytes: u32 =
        header("content-length").map_or(Some(0), |digits| str::from_utf8(digits).ok()?.parse().ok())?;
    let range_of = |part: &str| {
        let start = part.as_ptr().addr() - bytes.as_ptr().addr();
        start..start + part.len()
    };
    // httparse gives the commonest methods as constants, so the method is found by its place before the path.
    let path = range_of(request.path?.split('?').next()?);
    Some(Some(Head {
        method: path.start - 1 - request.method?.len()..path.start - 1,
        path,
        body: length..length + body_bytes as usize,
        is_last: request.version != Some(1) || header("connection").is_some_and(|it| it.eq_ignore_ascii_case(b"close")),
        is_chunked: header("transfer-encoding").is_some(),
    }))
}
