//! An HTTP client for a cluster's ingresses. It never retries unless asked to.

mod address;
mod connections;
mod https;
mod keep_alive;

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use h2::RecvStream;
use http::{
    HeaderValue, Method, Request, Response, StatusCode, Uri, header,
    uri::{PathAndQuery, Scheme},
};
use serde::de::DeserializeOwned;
use tidewater::ClusterInfo;

use self::{
    address::Address,
    connections::{Connections, Lease},
    https::Https,
    keep_alive::KeepAlive,
};
use super::contract::{ClusterView, Role};

/// How long a cluster has to end what it was asked, once it is whole.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Longer than an ingress takes to give up and answer 503.
pub const TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Debug)]
pub struct Call {
    method: Method,
    path: PathAndQuery,
    body: Bytes,
    /// One more header, as a name and a value.
    extra: Option<(&'static str, &'static str)>,
    timeout: Duration,
}

impl Call {
    pub fn get(path: impl Into<String>) -> Call {
        let path = path.into().try_into().expect("paths are made of ids");
        Call { method: Method::GET, path, body: Bytes::new(), extra: None, timeout: TIMEOUT }
    }

    pub fn put(path: impl Into<String>, body: impl Into<Bytes>) -> Call {
        Call { method: Method::PUT, body: body.into(), ..Call::get(path) }
    }

    pub fn respond_async(self) -> Call {
        Call { extra: Some(("prefer", "respond-async")), ..self }
    }

    /// As part of a trace that the caller has sampled.
    pub fn traced(self) -> Call {
        Call { extra: Some(("traceparent", "00-7a1de000000000000000000000000001-7a1de00000000001-01")), ..self }
    }

    pub fn within(self, timeout: Duration) -> Call {
        Call { timeout, ..self }
    }
}

#[derive(Clone, Debug)]
pub struct Answer {
    pub status: StatusCode,
    pub retry_after: Option<Duration>,
    /// A refusal by this ingress alone, which is booting, cut off or just woken.
    pub sends_elsewhere: bool,
    pub body: Vec<u8>,
}

impl Answer {
    fn new<B>(response: &Response<B>, body: Vec<u8>) -> Answer {
        let seconds = response.headers().get(header::RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        let sends_elsewhere = response.headers().contains_key(tidewater::http::ELSEWHERE_HEADER);
        Answer { status: response.status(), retry_after: seconds.map(Duration::from_secs), sends_elsewhere, body }
    }

    pub fn is_retryable(&self) -> bool {
        self.status == StatusCode::SERVICE_UNAVAILABLE && self.retry_after.is_some()
    }

    pub fn json<T: DeserializeOwned>(&self) -> Result<T> {
        let text = || String::from_utf8_lossy(&self.body);
        ensure!(self.status.is_success(), "the answer was {}: {}", self.status, text());
        // Checked whole, UTF-8 costs far less than string by string.
        let parse = || anyhow::Ok(serde_json::from_str(str::from_utf8(&self.body)?)?);
        parse().with_context(|| format!("the answer does not fit the contract: {}", text()))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum NoAnswer {
    #[error("cannot connect: {0}")]
    Connect(#[from] std::io::Error),
    #[error("the connection broke: {0}")]
    Broken(#[from] h2::Error),
    #[error("the connection broke: {0}")]
    BrokenHttp1(#[from] hyper::Error),
    #[error("no answer came in time")]
    TimedOut,
    #[error("too many requests are waiting for this ingress")]
    TooManyWaiting,
}

impl NoAnswer {
    /// Whether the ingress is closed or closing, and so has surely not seen the request.
    pub fn was_turned_away(&self) -> bool {
        match self {
            NoAnswer::Connect(error) => error.kind() == std::io::ErrorKind::ConnectionRefused,
            NoAnswer::Broken(error) => error.is_go_away() && error.is_remote(),
            NoAnswer::BrokenHttp1(_) | NoAnswer::TimedOut | NoAnswer::TooManyWaiting => false,
        }
    }
}

/// Its connections belong to the runtime that first uses them, so a thread that must not wait has its own client.
pub struct Client {
    ingresses: Vec<Ingress>,
    speaks_http1: bool,
    authorization: HeaderValue,
    next_ingress: AtomicUsize,
}

struct Ingress {
    address: Address,
    http2: Connections,
    http1: KeepAlive,
}

impl Client {
    pub fn new(cluster: &ClusterInfo) -> Result<Client> {
        let https = cluster.authority.as_deref().map(Https::trusting).transpose()?;
        let scheme = if https.is_some() { "https://" } else { "http://" };
        let connect = |url: &String| {
            let authority = url.strip_prefix(scheme).and_then(|rest| rest.parse().ok());
            let authority = authority.with_context(|| format!("ingress `{url}` is not like {scheme}HOST:PORT"))?;
            let address = Address { authority, https: https.clone() };
            Ok(Ingress { address, http2: Connections::default(), http1: KeepAlive::default() })
        };
        ensure!(!cluster.ingress.is_empty(), "cluster.json lists no ingress");
        Ok(Client {
            ingresses: cluster.ingress.iter().map(connect).collect::<Result<_>>()?,
            speaks_http1: false,
            authorization: format!("Bearer {}", cluster.token).parse().context("the token is not a header value")?,
            next_ingress: AtomicUsize::new(0),
        })
    }

    /// Streamed answers still come over HTTP/2.
    pub fn speaking_http1(self, speaks_http1: bool) -> Client {
        Client { speaks_http1, ..self }
    }

    pub fn ingresses(&self) -> usize {
        self.ingresses.len()
    }

    /// Each ingress in turn.
    pub fn any_ingress(&self) -> usize {
        self.next_ingress.fetch_add(1, Ordering::Relaxed) % self.ingresses.len()
    }

    pub async fn send(&self, ingress: usize, call: Call) -> Result<Answer, NoAnswer> {
        let timeout = call.timeout;
        let exchange = async {
            if self.speaks_http1 {
                // Boxed, so that requests over HTTP/2 do not carry the room for it.
                return Box::pin(self.send_over_http1(ingress, call)).await;
            }
            let (mut answer, mut body) = self.open(ingress, call).await?;
            while let Some(chunk) = body.chunk().await? {
                answer.body.extend_from_slice(&chunk);
            }
            Ok(answer)
        };
        tokio::time::timeout(timeout, exchange).await.unwrap_or(Err(NoAnswer::TimedOut))
    }

    /// Sends a call that is safe to repeat, to one ingress after another, until the answer is not a retryable error.
    pub async fn insist(&self, call: Call) -> Result<Answer> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let why = match self.send(self.any_ingress(), call.clone()).await {
                Ok(answer) if !answer.is_retryable() => return Ok(answer),
                Ok(answer) => String::from_utf8_lossy(&answer.body).into_owned(),
                Err(error) => error.to_string(),
            };
            if Instant::now() > deadline {
                bail!("{} {} went unanswered for {PATIENCE:?}; is the cluster up? Last: {why}", call.method, call.path);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    pub async fn fetch<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.insist(Call::get(path)).await?.json().with_context(|| format!("GET {path}"))
    }

    /// Hands over each line of a streamed answer as it comes.
    pub async fn lines(&self, path: &str, mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let opening = self.open(self.any_ingress(), Call::get(path));
        let (answer, mut body) = tokio::time::timeout(PATIENCE, opening).await??;
        ensure!(answer.status.is_success(), "the answer was {}", answer.status);
        let mut unread = vec![];
        while let Some(chunk) = tokio::time::timeout(PATIENCE, body.chunk()).await?? {
            unread.extend_from_slice(&chunk);
            let whole_lines = unread.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
            unread[..whole_lines].split_inclusive(|&byte| byte == b'\n').try_for_each(&mut take)?;
            unread.drain(..whole_lines);
        }
        if unread.is_empty() { Ok(()) } else { take(&unread) }
    }

    pub async fn view(&self) -> Result<ClusterView> {
        self.fetch("/v1/cluster").await
    }

    /// For comparing with later ones. A shard shows no incarnation when none of its replicas answers in time.
    pub async fn first_view(&self) -> Result<ClusterView> {
        let is_whole = |view: &ClusterView| view.shards.iter().all(|shard| shard.incarnation > 0);
        for _ in 0..3 {
            if let Some(view) = self.glance().await.filter(is_whole) {
                return Ok(view);
            }
        }
        self.view().await
    }

    /// Whether the cluster came to look like this in the time that it is allowed.
    pub async fn await_view(&self, wanted: impl Fn(&ClusterView) -> bool) -> bool {
        self.find_in_view(|view| wanted(view).then_some(())).await.is_some()
    }

    pub async fn find_in_view<T>(&self, find: impl Fn(&ClusterView) -> Option<T>) -> Option<T> {
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            if let Some(found) = self.glance().await.as_ref().and_then(&find) {
                return Some(found);
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        None
    }

    /// One brief try at one ingress.
    pub async fn glance(&self) -> Option<ClusterView> {
        self.glance_at(self.any_ingress()).await
    }

    /// The ingress opens a link to every node, so whoever asks often should keep to one.
    pub async fn glance_at(&self, ingress: usize) -> Option<ClusterView> {
        let call = Call::get("/v1/cluster").within(Duration::from_secs(2));
        self.send(ingress, call).await.ok()?.json().ok()
    }

    /// The shards that each role began with, from which any later ones were split.
    pub async fn shard_counts(&self) -> Result<BTreeMap<Role, usize>> {
        let mut counts = BTreeMap::new();
        let roots = self.view().await?.shards.into_iter().filter(|shard| shard.split_from.is_none());
        for (role, _) in roots.filter_map(|shard| Role::of_shard(&shard.name)) {
            *counts.entry(role).or_default() += 1;
        }
        ensure!(counts.len() == Role::ALL.len(), "this cluster does not run Skylark's ten roles");
        Ok(counts)
    }

    async fn open(&self, ingress: usize, call: Call) -> Result<(Answer, Body), NoAnswer> {
        let Ingress { address, http2, .. } = &self.ingresses[ingress];
        let mut uri = http::uri::Parts::default();
        uri.scheme = Some(if address.https.is_some() { Scheme::HTTPS } else { Scheme::HTTP });
        (uri.authority, uri.path_and_query) = (Some(address.authority.clone()), Some(call.path.clone()));
        let request = self.head(&call, uri.try_into().expect("it has every part"));
        let (response, lease) = http2.send(address, request, call.body).await?;
        Ok((Answer::new(&response, vec![]), Body { stream: response.into_body(), _lease: lease }))
    }

    async fn send_over_http1(&self, ingress: usize, call: Call) -> Result<Answer, NoAnswer> {
        let Ingress { address, http1, .. } = &self.ingresses[ingress];
        let mut request = self.head(&call, call.path.clone().into());
        request.headers_mut().insert(header::HOST, address.authority.as_str().parse().expect("it was part of a URL"));
        let response = http1.send(address, request.map(|()| call.body.into())).await?;
        Ok(Answer::new(&response, response.body().to_vec()))
    }

    fn head(&self, call: &Call, uri: Uri) -> Request<()> {
        let mut request = Request::new(());
        (*request.method_mut(), *request.uri_mut()) = (call.method.clone(), uri);
        let headers = request.headers_mut();
        headers.insert(header::AUTHORIZATION, self.authorization.clone());
        if !call.body.is_empty() {
            headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
        }
        call.extra.into_iter().for_each(|(name, value)| drop(headers.insert(name, HeaderValue::from_static(value))));
        request
    }
}

struct Body {
    stream: RecvStream,
    _lease: Lease,
}

impl Body {
    async fn chunk(&mut self) -> Result<Option<Bytes>, NoAnswer> {
        let Some(chunk) = self.stream.data().await.transpose()? else { return Ok(None) };
        self.stream.flow_control().release_capacity(chunk.len())?;
        Ok(Some(chunk))
    }
}
