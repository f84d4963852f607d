//! The payment step's calls to the gateway. A request that may have left is never sent again.

use std::{net::IpAddr, time::Duration};

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{
    Method, Request, Response, StatusCode, Uri,
    body::Incoming,
    header::{CONTENT_LENGTH, CONTENT_TYPE, HOST, HeaderValue},
};
use tidewater::{Outside, Unclear, queued};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout_at},
};

use super::{
    Charge, ChargeReply, ChargeStatus, GatewayUrl,
    connections::{Connection, Connections},
};

/// This also bounds the connections, since a call makes one only when none is idle. It is about half of the ports that
/// one address has for them, and enough for 30,000 charges a second that take half a second each.
const MOST_CALLS: usize = 16_384;
/// How long a call may wait for its turn and for a connection.
const START_TIME: Duration = Duration::from_secs(20);
const RECONNECT_AFTER: Duration = Duration::from_millis(100);
const CHARGE_TIME: Duration = Duration::from_secs(10);
/// Longer, so that a gateway too slow for a charge's answer still gets through in the end.
const RESOLVE_TIME: Duration = Duration::from_secs(30);
const ANSWER_BYTES: usize = 64 << 10;

pub struct GatewayClient {
    url: GatewayUrl,
    host: HeaderValue,
    charges: Uri,
    turns: Semaphore,
    connections: Connections,
}

impl Outside<Charge, ChargeStatus> for GatewayClient {
    async fn call(&self, charge: Charge) -> Result<ChargeStatus, Unclear> {
        let body = serde_json::to_vec(&charge).expect("a charge is valid JSON");
        match self.post(self.charges.clone(), body.into(), CHARGE_TIME).await? {
            (StatusCode::CONFLICT, _) => Ok(ChargeStatus::Closed),
            answer => status_in(answer),
        }
    }

    async fn resolve(&self, charge: Charge) -> Result<ChargeStatus, Unclear> {
        status_in(self.post(self.resolving(&charge), Bytes::new(), RESOLVE_TIME).await?)
    }

    /// If the gateway says that it took another charge, the checkout fails as if none had arrived. One that does not
    /// compare is believed, or every traveler who sends the same order again would have paid for nothing.
    async fn resolve_after_restore(&self, charge: Charge) -> Result<ChargeStatus, Unclear> {
        let body = serde_json::to_vec(&charge).expect("a charge is valid JSON");
        let ChargeReply { status, same } =
            reply_in(self.post(self.resolving(&charge), body.into(), RESOLVE_TIME).await?)?;
        Ok(if same == Some(false) { ChargeStatus::Closed } else { status })
    }
}

impl GatewayClient {
    /// `source` is the address of this node's machine.
    pub fn new(url: GatewayUrl, source: Option<IpAddr>) -> GatewayClient {
        GatewayClient {
            host: url.host_header(),
            charges: url.target("/charges"),
            turns: Semaphore::new(MOST_CALLS),
            connections: Connections::new(url.clone(), source),
            url,
        }
    }

    fn resolving(&self, charge: &Charge) -> Uri {
        self.url.target(&format!("/charges/{}/resolve", path_segment(&charge.checkout)))
    }

    /// Keeps trying only while not a byte of the request has been written, so a gateway that restarts fails no checkout
    /// that it never saw.
    async fn post(&self, target: Uri, body: Bytes, answer_time: Duration) -> Result<(StatusCode, Bytes), Unclear> {
        let start_by = Instant::now() + START_TIME;
        let _turn = timeout_at(start_by, queued(self.turns.acquire()))
            .await
            .map_err(|_| late("had no room for the call", START_TIME))?;
        let mut request = self.request(target, body);
        while Instant::now() < start_by {
            let mut connection = self.connection(start_by).await?;
            let answer_by = Instant::now() + answer_time;
            let silent = |_| late("gave no answer", answer_time);
            match timeout_at(answer_by, connection.try_send_request(request)).await.map_err(silent)? {
                Ok(response) => {
                    let answer = timeout_at(answer_by, read(response)).await.map_err(silent)??;
                    self.connections.put_back(connection);
                    return Ok(answer);
                }
                // hyper gives a request back only if it never began to write it.
                Err(mut error) => request = error.take_message().ok_or_else(|| broken(error.into_error()))?,
            }
        }
        Err(late("kept no connection open", START_TIME))
    }

    async fn connection(&self, start_by: Instant) -> Result<Connection, Unclear> {
        let insist = async {
            loop {
                sleep(RECONNECT_AFTER).await;
                if let Ok(connection) = self.connections.take().await {
                    return connection;
                }
            }
        };
        match timeout_at(start_by, self.connections.take()).await.map_err(|_| late("took no connection", START_TIME))? {
            Ok(connection) => Ok(connection),
            Err(error) => timeout_at(start_by, queued(insist)).await.map_err(|_| broken(error)),
        }
    }

    fn request(&self, target: Uri, body: Bytes) -> Request<Full<Bytes>> {
        let length = body.len();
        let mut request = Request::new(Full::new(body));
        *request.method_mut() = Method::POST;
        *request.uri_mut() = target;
        let headers = request.headers_mut();
        headers.insert(HOST, self.host.clone());
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        // hyper leaves this out when the body is empty, and some servers refuse a POST without it.
        headers.insert(CONTENT_LENGTH, length.into());
        request
    }
}

/// An id needs no escaping, unless a server would take it for a step through its folders.
fn path_segment(id: &str) -> &str {
    match id {
        "." => "%2E",
        ".." => "%2E%2E",
        _ => id,
    }
}

async fn read(response: Response<Incoming>) -> Result<(StatusCode, Bytes), Unclear> {
    let status = response.status();
    let body = Limited::new(response.into_body(), ANSWER_BYTES).collect().await.map_err(broken)?;
    Ok((status, body.to_bytes()))
}

fn status_in(answer: (StatusCode, Bytes)) -> Result<ChargeStatus, Unclear> {
    reply_in(answer).map(|reply| reply.status)
}

fn reply_in((status, body): (StatusCode, Bytes)) -> Result<ChargeReply, Unclear> {
    if !status.is_success() {
        return Err(Unclear::because(format_args!("the gateway answered {status}")));
    }
    serde_json::from_slice(&body)
        .map_err(|why| Unclear::because(format_args!("the gateway's answer is malformed: {why}")))
}

fn late(what: &str, limit: Duration) -> Unclear {
    Unclear::because(format_args!("the gateway {what} in {limit:?}"))
}

fn broken(error: impl std::fmt::Display) -> Unclear {
    Unclear::because(format_args!("the connection to the gateway failed: {error}"))
}
