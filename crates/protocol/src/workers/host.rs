//! A worker's connection, as the host and the protocol pass it between them. The host does the handshake.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    HandlerId, MILLISECOND, Micros, SECOND, ThreadId,
    frames::{Hello, LARGEST_FRAME, Manifest, VERSION_WITH_PAUSES, Window},
};

const DEFAULT_TIME_LIMIT: Micros = 30 * SECOND;
/// The node keeps each open request in memory, so a worker cannot ask for more.
const LARGEST_WINDOW: Window = Window { requests: 4096, bytes: LARGEST_FRAME as u64 };

/// The host uses no number twice in one boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    pub thread: ThreadId,
    pub number: u64,
}

#[derive(Debug)]
pub enum WorkerEvent {
    /// The worker has shown its token, and the catalog has its manifest.
    Connected(Arc<WorkerInfo>),
    /// Whole frames.
    Received(Bytes),
    Closed,
}

#[derive(Debug, Hash)]
pub enum WorkerAction {
    /// Whole frames. The host writes all of them in order, or closes the connection.
    Send(Vec<u8>),
    /// The protocol has forgotten the connection, and ignores its further events.
    Close { why: String },
}

/// What a worker has said of itself.
#[derive(Debug)]
pub struct WorkerInfo {
    /// The same on all of one process's connections.
    pub id: String,
    pub sdk: String,
    pub build: Arc<str>,
    pub services: BTreeSet<String>,
    /// Whether the worker runs on this node's machine.
    pub is_local: bool,
    pub polls: bool,
    pub(super) can_pause: bool,
    pub(super) window: Window,
    /// All the worker's code. An effect's limit is for the step that records its answer.
    pub(super) time_limits: FxHashMap<HandlerId, Micros>,
    pub(super) effects_without_record: FxHashSet<HandlerId>,
}

impl WorkerInfo {
    pub fn new(hello: &Hello, manifest: &Manifest, is_local: bool) -> WorkerInfo {
        let (mut time_limits, mut effects_without_record) = (FxHashMap::default(), FxHashSet::default());
        for (service, code) in &manifest.services {
            let without_record = code.effects.iter().filter(|(_, effect)| !effect.records);
            effects_without_record.extend(without_record.map(|(name, _)| HandlerId::of(service, name)));
            let handlers = code.handlers.iter().map(|(name, handler)| (name, handler.time_limit_ms));
            let others = code.effects.keys().chain(code.workflows.keys()).map(|name| (name, None));
            for (name, limit) in handlers.chain(others) {
                let limit = limit.map_or(DEFAULT_TIME_LIMIT, |limit| limit.saturating_mul(MILLISECOND));
                time_limits.insert(HandlerId::of(service, name), limit);
            }
        }
        let Window { requests, bytes } = hello.window;
        WorkerInfo {
            id: hello.worker.clone(),
            sdk: hello.sdk.clone(),
            build: manifest.build.as_str().into(),
            services: manifest.services.keys().cloned().collect(),
            is_local,
            polls: hello.polls,
            can_pause: hello.common_version() >= Some(VERSION_WITH_PAUSES),
            window: Window {
                requests: requests.clamp(1, LARGEST_WINDOW.requests),
                bytes: bytes.min(LARGEST_WINDOW.bytes),
            },
            time_limits,
            effects_without_record,
        }
    }
}
