//! Sends a request to one ingress after another until one answers. Each has one HTTP/2 connection, whose pings tell a
//! silent ingress from one that is rightly waiting for a workflow.

use std::{
    future::poll_fn,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    BoxError,
    body::{Body, Bytes, to_bytes},
    http::{
        HeaderValue, Method, Request, Response, Uri,
        header::{AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER},
    },
};
use futures_util::{FutureExt, StreamExt};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use serde::Deserialize;
use tokio::{
    net::TcpStream,
    sync::Mutex,
    time::{sleep, timeout},
};
use tokio_rustls::TlsConnector;

use super::{
    Balancer, HttpError,
    verdicts::{Purpose, is_from_cluster},
};
use crate::{
    Error,
    http::{ELSEWHERE_HEADER, clients_aim},
    worker::{read_cluster_json, set_up, trusting},
};

const SILENCE: Duration = Duration::from_secs(1);
/// An ingress answers within about ten seconds, even for a workflow that goes on.
const LONGEST_ANSWER: Duration = Duration::from_secs(15);
/// An ingress allows no more on one connection. A further request would wait for a stream, and that would use up its patience.
const MOST_STREAMS: usize = 8_192;
/// RFC 9113 advises a peer to allow no fewer.
const STREAMS_OF_AN_UNKNOWN_PEER: usize = 100;
const PAUSE_AFTER_A_ROUND: Duration = Duration::from_millis(250);

/// Is given each line of a success of the cluster's, as that comes.
type HearLine = Arc<dyn Fn(&[u8]) + Send + Sync>;

#[derive(Deserialize)]
struct Listed {
    ingress: Vec<String>,
    token: Option<String>,
    client_token: Option<String>,
    authority: Option<PathBuf>,
}

pub struct Ingresses {
    all: Vec<Ingress>,
    balancer: Balancer,
    authorization: HeaderValue,
}

struct Ingress {
    url: String,
    address: String,
    tls: Option<TlsConnector>,
    connections: Mutex<Vec<Arc<SendRequest<Body>>>>,
    /// How many streams its peer, which may be a proxy, has last allowed. It is zero before the first connection.
    peers_streams: Arc<AtomicUsize>,
}

impl Ingresses {
    pub fn listed_in(path: &Path, as_operator: bool) -> Result<Ingresses, Error> {
        let Listed { ingress, token, client_token, authority } = read_cluster_json(path)?;
        let wrong = |what: &str| Error::Refused(format!("{} must have {what}", path.display()));
        let tls = authority.as_deref().map(trusting).transpose()?.map(|mut config| {
            Arc::make_mut(&mut config).alpn_protocols = vec![b"h2".into()];
            TlsConnector::from(config)
        });
        let all: Vec<_> = ingress.iter().map(|url| Ingress::new(url, &tls)).collect::<Result<_, _>>().map_err(wrong)?;
        if all.is_empty() {
            return Err(wrong("one or more `ingress` URLs"));
        }
        let (field, token) = if as_operator { ("token", token) } else { ("client_token", client_token) };
        let mut authorization = token
            .and_then(|token| HeaderValue::try_from(format!("Bearer {token}")).ok())
            .ok_or_else(|| wrong(&format!("a `{field}` with no line break in it")))?;
        authorization.set_sensitive(true);
        Ok(Ingresses { balancer: Balancer::new(all.len()), all, authorization })
    }

    /// How many requests one connection may have open, at the peer that allows the fewest.
    pub fn most_streams(&self) -> usize {
        let known = self.all.iter().map(|ingress| ingress.peers_streams.load(Relaxed)).filter(|&streams| streams > 0);
        known.min().unwrap_or(STREAMS_OF_AN_UNKNOWN_PEER)
    }

    pub async fn send(
        &self,
        kind: (Method, Purpose),
        path: &str,
        body: Bytes,
        patience: Duration,
    ) -> Result<Bytes, HttpError> {
        self.stream(kind, path, body, patience, None).await
    }

    pub async fn stream(
        &self,
        (method, purpose): (Method, Purpose),
        path: &str,
        body: Bytes,
        patience: Duration,
        hear_line: Option<HearLine>,
    ) -> Result<Bytes, HttpError> {
        let (mut cause, mut tries, mut may_have_acted) = ("no answer".to_owned(), 0, false);
        let mut aim = HeaderValue::from_static(clients_aim::NO_AIM);
        let trying = async {
            let mut index = self.balancer.pick();
            loop {
                let ingress = &self.all[index];
                let request = Request::builder().method(&method).uri(format!("{}{path}", ingress.url));
                let request =
                    request.header(AUTHORIZATION, &self.authorization).header(CONTENT_TYPE, "application/json");
                let request = request.header(clients_aim::HEADER, &aim).extension(hear_line.clone());
                let request = request.body(body.clone().into()).map_err(|why| HttpError::NotSent(why.to_string()))?;
                tries += 1;
                let mut pause = if tries % self.all.len() == 0 { PAUSE_AFTER_A_ROUND } else { Duration::ZERO };
                let mut is_sent = false;
                let answer = self.try_at(index, request, purpose, &mut is_sent).await;
                let is_unfit = answer.as_ref().map_or(true, |it| !is_from_cluster(it) || sends_elsewhere(it));
                if is_unfit {
                    self.balancer.suspect(index)
                } else {
                    self.balancer.note_answer(index)
                }
                match answer {
                    Ok(response) if !is_from_cluster(&response) => {
                        cause = format!("{}: {}, and not from the cluster", ingress.url, response.status());
                        pause = retry_after(&response).unwrap_or(pause);
                    }
                    Ok(response) if response.status().is_success() => return Ok(response.into_body()),
                    Ok(response) if let Some(needed) = clients_aim::demanded_by(response.status(), response.body()) => {
                        (aim, tries) = (needed, tries - 1);
                        continue;
                    }
                    Ok(response) => {
                        let (status, rejection) = (response.status().as_u16(), rejection(&response));
                        cause = format!("{}: {rejection}", ingress.url);
                        if !matches!(status, 502..=504) {
                            let is_settled = purpose.is_settled_by(status, may_have_acted);
                            return Err(if is_settled { rejection } else { HttpError::Unavailable(cause.clone()) });
                        } else if !is_unfit || !pause.is_zero() {
                            pause = retry_after(&response).unwrap_or(pause);
                        }
                    }
                    Err(error) => cause = format!("{}: {error}", ingress.url),
                }
                may_have_acted |= is_sent;
                sleep(pause.mul_f64(1.0 + f64::from(getrandom::u32().unwrap_or(0) % 250) / 1000.0)).await;
                index = self.balancer.pick_after(index);
            }
        };
        let answer = timeout(patience, trying).await;
        answer.unwrap_or(Err(HttpError::Unavailable(cause)))
    }

    /// A change that is repeated may get a vaguer answer than its first try would have, so it waits out a short silence.
    async fn try_at(
        &self,
        index: usize,
        request: Request<Body>,
        purpose: Purpose,
        is_sent: &mut bool,
    ) -> Result<Response<Bytes>, BoxError> {
        let may_leave = matches!(purpose, Purpose::Start | Purpose::Read | Purpose::AwaitStarted);
        tokio::select! {
            biased;
            answer = timeout(LONGEST_ANSWER, self.all[index].exchange(request, is_sent)) => answer?,
            () = self.balancer.await_silence(index, |index| self.all[index].probe()), if may_leave => {
                Err("it is silent, while another ingress answers".into())
            }
        }
    }
}

impl Ingress {
    /// The error says what the cluster's file lacks.
    fn new(url: &str, tls: &Option<TlsConnector>) -> Result<Ingress, &'static str> {
        let uri: Uri = url.parse().unwrap_or_default();
        let (host, default_port, tls) = match (uri.scheme_str(), uri.host()) {
            (Some("http"), Some(host)) => (host, 80, None),
            (Some("https"), Some(host)) => (host, 443, Some(tls.clone().ok_or("an `authority`, since it uses TLS")?)),
            _ => return Err("`ingress` URLs that begin with http:// or https://"),
        };
        let address = format!("{host}:{}", uri.port_u16().unwrap_or(default_port));
        let (connections, peers_streams) = Default::default();
        Ok(Ingress { url: url.trim_end_matches('/').into(), address, tls, connections, peers_streams })
    }

    /// Dropping this resets the stream, so that the ingress stops acting on a try that has been given up.
    async fn exchange(&self, request: Request<Body>, is_sent: &mut bool) -> Result<Response<Bytes>, BoxError> {
        let connection = timeout(2 * SILENCE, self.connection()).await??;
        *is_sent = true;
        let hear_line = request.extensions().get::<Option<HearLine>>().cloned().flatten();
        let response = SendRequest::clone(&connection).send_request(request).await?.map(Body::new);
        let hear_line = hear_line.filter(|_| is_from_cluster(&response) && response.status().is_success());
        let (head, body) = response.into_parts();
        let body = match hear_line {
            Some(hear_line) => read_lines(body, hear_line).await?,
            None => to_bytes(body, usize::MAX).await?,
        };
        Ok(Response::from_parts(head, body))
    }

    /// Whether it answers anything.
    async fn probe(&self) -> bool {
        let Ok(request) = Request::get(format!("{}/healthz", self.url)).body(Body::empty()) else { return false };
        self.exchange(request, &mut false).await.is_ok()
    }

    /// A request counts against its connection for as long as it holds that.
    async fn connection(&self) -> io::Result<Arc<SendRequest<Body>>> {
        let mut kept = self.connections.lock().await;
        kept.retain(|connection| !connection.is_closed());
        if let Some(open) = kept.iter().find(|connection| Arc::strong_count(connection) < MOST_STREAMS) {
            return Ok(open.clone());
        }
        let stream = TcpStream::connect(&self.address).await?;
        // After a plain close, the kernel would go on sending the tries that have been given up.
        stream.set_zero_linger()?;
        let stream = TokioIo::new(set_up(stream, &self.address, self.tls.as_ref()).await?);
        let mut builder = Builder::new(TokioExecutor::new());
        builder.timer(TokioTimer::new()).keep_alive_interval(SILENCE).keep_alive_timeout(SILENCE);
        let (sender, mut connection) = builder.handshake(stream).await.map_err(io::Error::other)?;
        let peers_streams = self.peers_streams.clone();
        tokio::spawn(poll_fn(move |context| {
            peers_streams.store(connection.current_max_send_streams().min(MOST_STREAMS), Relaxed);
            connection.poll_unpin(context)
        }));
        let sender = Arc::new(sender);
        kept.push(sender.clone());
        Ok(sender)
    }
}

fn sends_elsewhere(response: &Response<Bytes>) -> bool {
    response.headers().contains_key(ELSEWHERE_HEADER)
}

/// Gives what follows the last whole line.
async fn read_lines(body: Body, hear_line: HearLine) -> Result<Bytes, axum::Error> {
    let (mut pieces, mut rest) = (body.into_data_stream(), vec![]);
    while let Some(piece) = pieces.next().await {
        rest.extend_from_slice(&piece?);
        if let Some(end) = rest.iter().rposition(|&byte| byte == b'\n') {
            rest[..end].split(|&byte| byte == b'\n').for_each(&*hear_line);
            rest.drain(..=end);
        }
    }
    Ok(rest.into())
}

fn retry_after(response: &Response<Bytes>) -> Option<Duration> {
    let seconds: u32 = response.headers().get(RETRY_AFTER)?.to_str().ok()?.parse().ok()?;
    Some(Duration::from_secs(seconds.into()))
}

fn rejection(response: &Response<Bytes>) -> HttpError {
    let problem: serde_json::Value = serde_json::from_slice(response.body()).unwrap_or_default();
    let detail = problem["detail"].as_str().or(response.status().canonical_reason()).unwrap_or_default().into();
    match response.status().as_u16() {
        404 => HttpError::NotFound(detail),
        409 => HttpError::Conflict(detail),
        status => HttpError::Rejected(status, detail),
    }
}
