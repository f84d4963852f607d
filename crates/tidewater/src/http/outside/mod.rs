//! An HTTP/1.1 client for outside calls, which sends a request once at most.
//!
//! A general client decides for itself when a request may be sent again, and a charge cannot leave that to anyone. This one
//! never retries, pipelines or follows a redirect. It has no task for a connection: a call is one write and one read.

mod connection;
mod pool;
mod reader;
#[cfg(test)]
mod tests;
mod url;

use std::{
    fmt::Display,
    net::IpAddr,
    path::Path,
    time::{Duration, Instant},
};

use axum::http::HeaderName;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{sleep, timeout},
};

use self::{
    connection::{Connection, Dialer},
    pool::Pool,
    reader::Reader,
};
pub use self::{reader::OutsideResponse, url::BaseUrl};
use crate::{Unclear, queued};
pub use axum::http::Method;

/// This also bounds the connections, since a call makes one only when none is idle. It is about half of the ports that
/// one address has for them, and enough for 30,000 calls a second that take half a second each.
const MOST_CALLS: usize = 16_384;
/// How long a call may wait for its turn and for a connection.
const START_TIME: Duration = Duration::from_secs(20);
const RECONNECT_AFTER: Duration = Duration::from_millis(100);
const ANSWER_TIME: Duration = Duration::from_secs(30);
const ANSWER_BYTES: usize = 2 << 20;
/// Enough for a usual request, and then for its answer.
const BUFFER_BYTES: usize = 1 << 10;

/// Calls one external system over keep-alive connections. It suits both an [`Outside`](crate::Outside) and an
/// [`Idempotent`](crate::Idempotent).
///
/// A request waits for up to 20 s for a connection, as [`queued`], so a server that restarts fails no call that it never saw.
/// Once a byte may have left, any failure is [`struct@Unclear`].
///
/// ```
/// use tidewater::{Unclear, http::OutsideClient};
///
/// async fn charge(bank: &OutsideClient, cents: u64) -> Result<String, Unclear> {
///     bank.post("/charges").header("x-shop", "7").send_json(&cents).await?.json()
/// }
/// let bank = OutsideClient::new("the bank", "https://bank.example/v1".parse().unwrap());
/// ```
pub struct OutsideClient {
    name: &'static str,
    url: BaseUrl,
    most_answer_bytes: usize,
    permits: Semaphore,
    dialer: Dialer,
    idle: Pool,
}

/// A request of an [`OutsideClient`] that has not been sent yet.
#[must_use]
pub struct OutsideRequest<'a> {
    client: &'a OutsideClient,
    /// The head so far.
    bytes: Vec<u8>,
    method: Method,
    answer_time: Duration,
    /// The part of the head, if any, that HTTP does not allow.
    invalid_part: Option<&'static str>,
}

impl OutsideClient {
    /// `name` is what errors call the system, such as `the bank`. Over HTTPS it trusts the authorities of this machine.
    pub fn new(name: &'static str, url: BaseUrl) -> OutsideClient {
        let (permits, dialer) = (Semaphore::new(MOST_CALLS), Dialer::new(&url, None));
        OutsideClient { name, url, most_answer_bytes: ANSWER_BYTES, permits, dialer, idle: Pool::default() }
    }

    /// Trusts only the authorities in this PEM file.
    pub fn trusting(self, authorities: &Path) -> OutsideClient {
        let dialer = Dialer::new(&self.url, Some(authorities)).with_source(self.dialer.source());
        OutsideClient { dialer, ..self }
    }

    /// Connects from this address, if both it and the server's are loopback addresses. That tells apart machines which share a host.
    pub fn with_source(self, source: Option<IpAddr>) -> OutsideClient {
        OutsideClient { dialer: self.dialer.with_source(source), ..self }
    }

    /// A longer answer is [`struct@Unclear`]. The default is 2 MiB.
    pub fn with_answer_limit(self, bytes: usize) -> OutsideClient {
        OutsideClient { most_answer_bytes: bytes, ..self }
    }

    /// Begins a `GET`.
    pub fn get(&self, target: &str) -> OutsideRequest<'_> {
        self.request(Method::GET, target)
    }

    /// Begins a `POST`.
    pub fn post(&self, target: &str) -> OutsideRequest<'_> {
        self.request(Method::POST, target)
    }

    /// `target` is a path with any query, already percent-encoded. It goes under the path of the client's URL.
    pub fn request(&self, method: Method, target: &str) -> OutsideRequest<'_> {
        let mut bytes = Vec::with_capacity(BUFFER_BYTES);
        let parts =
            [method.as_str(), " ", self.url.path(), target, " HTTP/1.1\r\nhost: ", self.url.authority(), "\r\n"];
        parts.iter().for_each(|part| bytes.extend_from_slice(part.as_bytes()));
        let is_valid = target.starts_with('/') && target.bytes().all(|byte| byte.is_ascii_graphic());
        let invalid_part = (!is_valid).then_some("path");
        OutsideRequest { client: self, bytes, method, answer_time: ANSWER_TIME, invalid_part }
    }

    /// The slow way to a connection, for when none is idle or too many calls are open.
    async fn wait_for_connection(&self) -> Result<(SemaphorePermit<'_>, Box<Connection>), Unclear> {
        let mut cause = "too many calls are open".to_owned();
        let connecting = async {
            let permit = queued(self.permits.acquire()).await.expect("it is never closed");
            cause = "it took none".into();
            cause = match self.dialer.dial_unless(|| self.idle.take()).await {
                Ok(connection) => return (permit, connection),
                Err(error) => error.to_string(),
            };
            let insist = async {
                loop {
                    sleep(RECONNECT_AFTER).await;
                    if let Ok(connection) = self.dialer.dial_unless(|| self.idle.take()).await {
                        return connection;
                    }
                }
            };
            (permit, queued(insist).await)
        };
        let connected = timeout(START_TIME, connecting).await;
        connected.map_err(|_| self.broken(format_args!("{cause}, for {START_TIME:?}")))
    }

    fn broken(&self, error: impl Display) -> Unclear {
        Unclear::because(format_args!("the connection to {} failed: {error}", self.name))
    }
}

impl<'a> OutsideRequest<'a> {
    /// Adds a header. The client writes `Host` and `Content-Length` itself.
    pub fn header(mut self, name: &str, value: &str) -> Self {
        let is_own = |name: &HeaderName| matches!(name.as_str(), "host" | "content-length" | "transfer-encoding");
        let is_valid = name.parse().is_ok_and(|name| !is_own(&name)) && !value.bytes().any(|it| it.is_ascii_control());
        self.invalid_part = self.invalid_part.or((!is_valid).then_some("header"));
        [name, ": ", value, "\r\n"].iter().for_each(|part| self.bytes.extend_from_slice(part.as_bytes()));
        self
    }

    /// How long the whole answer may take, from when the request leaves. The default is 30 s.
    pub fn within(self, answer_time: Duration) -> Self {
        OutsideRequest { answer_time, ..self }
    }

    /// Sends the request with this value as its body.
    pub fn send_json<T: Serialize>(
        mut self,
        body: &T,
    ) -> impl Future<Output = Result<OutsideResponse, Unclear>> + Send + use<'a, T> {
        self.bytes.extend_from_slice(b"content-type: application/json\r\n");
        // The body is written where it will stay, and the rest of the head is then moved in before it.
        let head = self.bytes.len();
        if serde_json::to_writer(&mut self.bytes, body).is_err() {
            self.invalid_part = Some("body");
        }
        let body = self.bytes.len() - head;
        self.end_head(body);
        self.bytes[head..].rotate_left(body);
        self.exchange()
    }

    /// Sends the request with these bytes as its body. An answer of any status is `Ok`.
    pub fn send(mut self, body: &[u8]) -> impl Future<Output = Result<OutsideResponse, Unclear>> + Send + use<'a> {
        self.end_head(body.len());
        self.bytes.extend_from_slice(body);
        self.exchange()
    }

    fn end_head(&mut self, body_bytes: usize) {
        // Some servers refuse a POST without a length, and some a GET with one.
        if body_bytes > 0 || !self.method.is_safe() {
            let mut digits = itoa::Buffer::new();
            ["content-length: ", digits.format(body_bytes), "\r\n"]
                .iter()
                .for_each(|part| self.bytes.extend_from_slice(part.as_bytes()));
        }
        self.bytes.extend_from_slice(b"\r\n");
    }

    async fn exchange(mut self) -> Result<OutsideResponse, Unclear> {
        let (client, name) = (self.client, self.client.name);
        if let Some(part) = self.invalid_part {
            return Err(Unclear::because(format_args!("a request to {name} has an invalid {part}, and was not sent")));
        }
        let (_permit, mut connection) =
            match client.permits.try_acquire().ok().and_then(|it| Some((it, client.idle.take()?))) {
                Some(ready) => ready,
                // Boxed, so that a call's future does not carry the room for it.
                None => Box::pin(client.wait_for_connection()).await?,
            };
        let mut reader = Reader::new(self.method == Method::HEAD, client.most_answer_bytes);
        let deadline = Instant::now().checked_add(self.answer_time);
        match connection.exchange(&mut self.bytes, &mut reader, deadline).await {
            Some(Ok(())) if reader.is_reusable() => client.idle.put(connection),
            Some(Ok(())) => {}
            Some(Err(error)) => return Err(client.broken(error)),
            None => return Err(Unclear::because(format_args!("{name} gave no answer in {:?}", self.answer_time))),
        }
        Ok(reader.finish(name, self.bytes))
    }
}

impl OutsideResponse {
    /// The body of a 2xx as a value. Any other status is [`struct@Unclear`], so look at [`status`](Self::status) first for those that are answers.
    pub fn json<T: DeserializeOwned>(&self) -> Result<T, Unclear> {
        let (name, status) = (self.sender(), self.status());
        if !status.is_success() {
            return Err(Unclear::because(format_args!("{name} answered {status}")));
        }
        serde_json::from_slice(self.body())
            .map_err(|why| Unclear::because(format_args!("the answer of {name} is malformed: {why}")))
    }
}
