//! One reader's stream, as Server-Sent Events.
//!
//! The next page is asked for only when the connection has taken the last. So a slow reader holds one page here, and nothing
//! at the run's home.

use std::{future::pending, io::Write};

use bytes::Bytes;
use futures_util::{FutureExt, future::BoxFuture};
use tidewater_node::on_behalf_of;
use tidewater_protocol::{
    HandlerId, ReadMode, Request, Response, RunOrder, ShardId, ShardRequest, Shown, StreamCursor, StreamEvent,
    StreamPage, StreamRead,
};

use crate::{
    Client, ClientError,
    http::{Token, stream_token::Grant, token::OPERATORS_ID},
};

/// That of the event `end`.
pub const END_ID: &str = "end";
/// Has a browser reconnect after half a second.
const RETRY: &[u8] = b"retry: 500\n\n";
/// A comment, which keeps proxies from closing a quiet connection.
const HEARTBEAT: &[u8] = b":\n\n";

/// A run whose streams may be read.
pub struct Source {
    pub client: Client,
    pub tokens: Token,
    pub grant: Grant,
    pub home: ShardId,
    pub workflow: HandlerId,
    /// Its service, its workflow and its id.
    pub run: (String, String, String),
}

type PageRead = BoxFuture<'static, Result<StreamPage, ClientError>>;

impl Source {
    pub fn read(&self, read: StreamRead) -> PageRead {
        let request = ShardRequest::order(self.workflow, self.run.2.clone(), RunOrder::ReadStream(read));
        let (client, request) = (self.client.clone(), Request::Shard(self.home, request));
        let reading = async move {
            match client.ask(request).await? {
                Response::Stream(page) => Ok(*page),
                Response::NotFound => Err(ClientError::NotFound),
                _ => Err(ClientError::Mismatch),
            }
        };
        // A body is polled outside its route's scope.
        on_behalf_of(Some(self.grant.issuer).filter(|&id| id != OPERATORS_ID), reading).boxed()
    }

    fn may_go_on(&self) -> bool {
        let (service, name, id) = &self.run;
        self.grant.holds((service, name, id), &self.tokens) && !self.client.node().is_leaving()
    }
}

pub struct EventSource {
    source: Source,
    cursor: StreamCursor,
    is_tentative: bool,
    is_over: bool,
    /// The reads under way.
    durable: Option<PageRead>,
    tentative: Option<(StreamRead, PageRead)>,
}

impl EventSource {
    /// Also gives the first piece of the body.
    ///
    /// A browser gives up on any error status. So if the cluster is unavailable, the body only ends, and the browser reconnects.
    pub async fn open(
        source: Source,
        cursor: StreamCursor,
        (is_tentative, is_resumed): (bool, bool),
    ) -> Result<(EventSource, Bytes), ClientError> {
        let first = source.read(StreamRead { mode: ReadMode::DurableAtOnce, ..cursor.durable_read() }).await;
        let mut events = EventSource { source, cursor, is_tentative, is_over: false, durable: None, tentative: None };
        // Which tentative items the last connection has shown is not known.
        let mut shown = Vec::from_iter((is_tentative && is_resumed).then_some(Shown::Retract));
        match first {
            Ok(page) => events.cursor.take_durable(page, &mut shown),
            Err(ClientError::Unavailable(_)) => events.is_over = true,
            Err(error) => return Err(error),
        }
        let mut piece = RETRY.to_vec();
        // So that a browser which reconnects before any durable event is known to have been here.
        piece.extend(if is_resumed { &b""[..] } else { b"id: 0\n\n" });
        events.write(shown, &mut piece);
        Ok((events, piece.into()))
    }

    /// `None` ends the body.
    pub async fn next_piece(&mut self) -> Option<Bytes> {
        let mut shown = vec![];
        while !self.is_over && self.source.may_go_on() {
            let wanted = self.is_tentative.then(|| self.cursor.tentative_read()).flatten();
            if self.tentative.as_ref().map(|(read, _)| read) != wanted.as_ref() {
                self.tentative = wanted.map(|read| (read.clone(), self.source.read(read)));
            }
            let durable = self.durable.get_or_insert_with(|| self.source.read(self.cursor.durable_read()));
            let tentative = async {
                match &mut self.tentative {
                    Some((_, reading)) => reading.await,
                    None => pending().await,
                }
            };
            let (page, is_durable) = tokio::select! {
                biased;
                page = durable => (page.ok()?, true),
                page = tentative => (page.ok()?, false),
            };
            if is_durable {
                self.durable = None;
                self.cursor.take_durable(page, &mut shown);
            } else {
                self.tentative = None;
                self.cursor.take_tentative(page, &mut shown);
            }
            if is_durable || !shown.is_empty() {
                let mut piece = if shown.is_empty() { HEARTBEAT.to_vec() } else { vec![] };
                self.write(shown, &mut piece);
                return Some(piece.into());
            }
        }
        None
    }

    fn write(&mut self, shown: Vec<Shown>, piece: &mut Vec<u8>) {
        // In JSON, a line break can only be white space.
        let data = |value: Bytes| String::from_utf8_lossy(&value).replace(['\n', '\r'], " ");
        for shown in shown {
            self.is_over |= matches!(shown, Shown::End { .. });
            let written = match shown {
                Shown::Durable { id, event: StreamEvent::Item(value) } => {
                    write!(piece, "id: {id}\ndata: {}", data(value))
                }
                Shown::Durable { id, event: StreamEvent::Abort { first } } => {
                    write!(piece, "event: abort\nid: {id}\ndata: {{\"first\":\"{first}\"}}")
                }
                Shown::Gap { id } => write!(piece, "event: gap\nid: {id}\ndata: null"),
                Shown::Tentative(value) => write!(piece, "event: tentative\ndata: {}", data(value)),
                Shown::Retract => write!(piece, "event: retract\ndata: null"),
                Shown::End { has_succeeded } => {
                    write!(piece, "event: end\nid: {END_ID}\ndata: {{\"succeeded\":{has_succeeded}}}")
                }
            };
            written.expect("a vector takes any bytes");
            piece.extend(b"\n\n");
        }
    }
}
