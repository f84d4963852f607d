//! Bearer tokens: the operator's, one that all clients may share, and those that the operator has made.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use axum::http::{HeaderMap, StatusCode, header};
use constant_time_eq::constant_time_eq;
use tidewater_node::{Handle, wall_time};
use tidewater_protocol::{ClientToken, Layout};
use tokio::{sync::Mutex, time::timeout};

use super::{Problem, cluster_clock::ClusterClock};
use crate::{Client, cluster::random_hex};

/// A connection that has shown no valid token is not kept for long.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(1);

/// Stands for the operator's token, which is in no layout.
pub(super) const OPERATORS_ID: u32 = u32::MAX;

/// Who has sent a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    /// Has a client's token.
    Client,
    /// May also do all that a client may.
    Operator,
}

impl Caller {
    /// Refuses a caller that has only a client's token.
    pub fn demand_operator(self) -> Result<(), Problem> {
        match self {
            Caller::Operator => Ok(()),
            Caller::Client => Err(Problem::new(StatusCode::FORBIDDEN, "this needs the operator's token")),
        }
    }
}

/// The cluster's tokens. It has no `Debug`, so that they cannot end up in a log.
#[derive(Clone)]
pub struct Token {
    operator: Arc<str>,
    client: Arc<str>,
    /// Its layout has the other tokens.
    node: Arc<OnceLock<Handle>>,
    /// When the coordinator was last asked for newer tokens, and answered.
    caught_up: Arc<Mutex<Option<Instant>>>,
    /// Judges the end of an overlap that has passed by this node's clock.
    clock: Arc<ClusterClock>,
}

impl Token {
    /// Accepts these two tokens.
    pub fn new(operator: &str, client: &str) -> Token {
        let (node, caught_up, clock) = Default::default();
        Token { operator: operator.into(), client: client.into(), node, caught_up, clock }
    }

    pub(crate) fn follow(&self, node: &Handle) {
        self.node.get_or_init(|| node.clone());
    }

    /// Whether the request's token may be one that this node has not heard of.
    pub(crate) fn is_ahead(&self, headers: &HeaderMap) -> bool {
        let numbered = bearer_in(headers).and_then(id_in).zip(self.node.get());
        numbered.is_some_and(|(id, node)| may_have_missed(node, id))
    }

    /// The id of the request's token, if that is valid.
    pub(crate) fn id_of(&self, headers: &HeaderMap) -> Option<u32> {
        Some(match self.any_caller(headers).ok()? {
            Caller::Operator => OPERATORS_ID,
            Caller::Client => bearer_in(headers).and_then(id_in).unwrap_or(ClientToken::SHARED),
        })
    }

    /// Asks the coordinator for such a token, and removes it from the request if there is none. Anyone can send one, so the
    /// requests that wait together share one question.
    pub(crate) async fn learn_or_void(&self, headers: &mut HeaderMap) {
        let arrived = Some(Instant::now());
        let catching_up = async {
            let mut caught_up = self.caught_up.lock().await;
            if *caught_up < arrived {
                let asked = Instant::now();
                self.node.get()?.catch_up().await.ok()?;
                *caught_up = Some(asked);
            }
            Some(())
        };
        if timeout(COORDINATOR_TIMEOUT, catching_up).await == Ok(Some(())) && self.is_ahead(headers) {
            headers.remove(header::AUTHORIZATION);
        }
    }

    /// Whether the request's token has expired by this node's clock, and has not been revoked for all clocks.
    pub(crate) fn seems_expired(&self, headers: &HeaderMap) -> bool {
        let Some((token, node)) = bearer_in(headers).zip(self.node.get()) else { return false };
        let seems_so =
            |it: &ClientToken| it.expires.is_some_and(|end| end != ClientToken::REVOKED && end <= wall_time());
        let layout = &node.shape().layout;
        layout.client_tokens.get(&id_in(token).unwrap_or(ClientToken::SHARED)).is_some_and(seems_so)
            && self.stored(token, Some(layout)).is_ok()
    }

    /// Asks the other machines for the time, since this one's clock may be ahead.
    pub(crate) async fn compare_clocks(&self) {
        if let Some(node) = self.node.get() {
            self.clock.refresh(&Client::new(node.clone())).await;
        }
    }

    /// This node's clock alone ends no overlap.
    fn has_expired(&self, token: &ClientToken) -> Result<bool, Problem> {
        let Some(end) = token.expires.filter(|&end| end <= wall_time()) else { return Ok(false) };
        if end == ClientToken::REVOKED {
            return Ok(true);
        }
        let why = "this token has expired by this node's clock, which too few other machines confirm; try again";
        self.clock.has_reached(end).ok_or_else(|| Problem::new(StatusCode::SERVICE_UNAVAILABLE, why))
    }

    /// Demands the operator's token. A client's gets 403.
    pub fn check(&self, headers: &HeaderMap) -> Result<(), Problem> {
        self.caller(headers)?.demand_operator()
    }

    /// Demands any token as `Authorization: Bearer TOKEN`. One that is limited to some workflows gets 403.
    pub fn caller(&self, headers: &HeaderMap) -> Result<Caller, Problem> {
        self.caller_if(headers, |_| false)
    }

    /// Like [`caller`](Self::caller), but also accepts a limited token if it names this workflow or query.
    pub fn caller_of(&self, headers: &HeaderMap, service: &str, name: &str) -> Result<Caller, Problem> {
        self.caller_if(headers, |allowed| allowed.split_once('/') == Some((service, name)))
    }

    /// Whether the valid token with this id may start the workflow, with no need to ask another node for the time.
    pub(crate) fn surely_allows(&self, id: u32, service: &str, name: &str) -> bool {
        let allows = |ClientToken { workflows, expires, .. }: &ClientToken| {
            expires.is_none_or(|end| end != ClientToken::REVOKED && end > wall_time())
                && (workflows.is_empty() || workflows.iter().any(|it| it.split_once('/') == Some((service, name))))
        };
        let is_allowed =
            |node: &Handle| node.shape().layout.client_tokens.get(&id).map_or(id == ClientToken::SHARED, allows);
        id == OPERATORS_ID || self.node.get().is_some_and(is_allowed)
    }

    /// A secret that all of the cluster's nodes share.
    pub(super) fn derive_key(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, self.operator.as_bytes())
    }

    /// Accepts every valid token, whatever it is limited to.
    pub(crate) fn any_caller(&self, headers: &HeaderMap) -> Result<Caller, Problem> {
        self.caller_if(headers, |_| true)
    }

    /// Compares in constant time.
    fn caller_if(&self, headers: &HeaderMap, will_do: impl Fn(&str) -> bool) -> Result<Caller, Problem> {
        let token = bearer_in(headers).ok_or_else(invalid)?;
        if constant_time_eq(token, self.operator.as_bytes()) {
            return Ok(Caller::Operator);
        }
        if self.is_ahead(headers) {
            let why = "this node has not heard of this token, and cannot ask the coordinator; try again";
            return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why));
        }
        let shape = self.node.get().map(Handle::shape);
        let layout = shape.as_ref().map(|shape| &shape.layout);
        match self.stored(token, layout)?.zip(layout) {
            Some((stored, _)) if self.has_expired(stored)? => Err(invalid()),
            Some((ClientToken { workflows, .. }, _))
                if !workflows.is_empty() && !workflows.iter().any(|it| will_do(it)) =>
            {
                let names = Vec::from_iter(workflows.iter().map(String::as_str)).join(", ");
                Err(Problem::new(StatusCode::FORBIDDEN, format!("this token is limited to {names}")))
            }
            _ => Ok(Caller::Client),
        }
    }

    /// `None` for the shared token, unless that has been revoked.
    fn stored<'a>(&self, token: &[u8], layout: Option<&'a Layout>) -> Result<Option<&'a ClientToken>, Problem> {
        if constant_time_eq(token, self.client.as_bytes()) {
            return Ok(layout.and_then(|layout| layout.client_tokens.get(&ClientToken::SHARED)));
        }
        let (layout, id) = layout.zip(id_in(token)).ok_or_else(invalid)?;
        let is_it =
            |stored: &&ClientToken| constant_time_eq(stored.digest.as_bytes(), blake3::hash(token).to_hex().as_bytes());
        layout.client_tokens.get(&id).filter(is_it).map(Some).ok_or_else(invalid)
    }
}

/// A draft's version counts the growths in its cluster file, and so says nothing of the cluster's tokens.
fn may_have_missed(node: &Handle, id: u32) -> bool {
    let (is_draft, layout) = (node.founded_cluster().is_none(), &node.shape().layout);
    id > layout.version || is_draft && !layout.client_tokens.contains_key(&id)
}

/// A token with this id, and its digest.
pub(super) fn generate(id: u32) -> (String, String) {
    let token = format!("tw{id}_{}", random_hex::<16>());
    let digest = blake3::hash(token.as_bytes()).to_string();
    (token, digest)
}

fn bearer_in(headers: &HeaderMap) -> Option<&[u8]> {
    const SCHEME: &[u8] = b"Bearer ";
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.as_bytes().split_at_checked(SCHEME.len())?;
    scheme.eq_ignore_ascii_case(SCHEME).then_some(token)
}

fn id_in(token: &[u8]) -> Option<u32> {
    str::from_utf8(token).ok()?.strip_prefix("tw")?.split_once('_')?.0.parse().ok()
}

fn invalid() -> Problem {
    Problem::new(StatusCode::UNAUTHORIZED, "send a valid token as `Authorization: Bearer TOKEN`")
}
