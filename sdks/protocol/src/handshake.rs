//! What a worker and a node say once for each connection. It outlives its frame, so it borrows nothing.

use std::{
    collections::BTreeMap,
    fmt,
    num::{NonZeroU32, NonZeroU64},
};

use serde::{Deserialize, Serialize};

/// A worker's first message.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hello {
    pub versions: Vec<u32>,
    pub token: String,
    pub sdk: String,
    pub worker: String,
    pub machine: Option<String>,
    pub endpoint: Option<String>,
    pub window: Window,
    /// Under load it does not sleep between requests.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub polls: bool,
}

/// Leaves out the token, which must reach no log.
impl fmt::Debug for Hello {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Hello").field("sdk", &self.sdk).field("worker", &self.worker).finish_non_exhaustive()
    }
}

/// How much the node may have open on one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Window {
    pub requests: u32,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Welcome {
    pub version: u32,
}

/// A node's thread that holds a replica of one of the worker's services.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    pub name: String,
    pub address: String,
}

/// All the code that a worker has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub build: String,
    pub services: BTreeMap<String, ServiceManifest>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServiceManifest {
    pub shards: Option<NonZeroU32>,
    pub handlers: BTreeMap<String, HandlerManifest>,
    pub effects: BTreeMap<String, EffectManifest>,
    pub workflows: BTreeMap<String, WorkflowManifest>,
    /// One with the name of a step or a workflow is on that code. Any other is a limiter, which holds for each key apart.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub limits: BTreeMap<String, Limit>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limit {
    pub concurrency: Option<NonZeroU32>,
    pub rate: Option<Rate>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rate {
    pub count: NonZeroU32,
    pub period_ms: NonZeroU64,
}

type Schema = serde_json::Map<String, serde_json::Value>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HandlerManifest {
    pub input: Schema,
    pub output: Schema,
    pub query: bool,
    pub reads_outside: bool,
    pub time_limit_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EffectManifest {
    pub input: Schema,
    pub output: Schema,
    pub kind: EffectKind,
    pub records: bool,
    pub small_results: bool,
    pub time_limit_ms: Option<u64>,
    pub attempts: Option<NonZeroU32>,
    pub deadline_ms: Option<u64>,
    pub may_repeat_after_restore: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub interruptible: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum EffectKind {
    AtMostOnce,
    Idempotent,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkflowManifest {
    pub input: Schema,
    pub output: Schema,
    pub exposed: bool,
    pub signals: BTreeMap<String, Schema>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub views: BTreeMap<String, Schema>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub questions: BTreeMap<String, QuestionManifest>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub streams: BTreeMap<String, Schema>,
    /// The field of its input by which it is serial.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub serial_by: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QuestionManifest {
    pub value: Schema,
    pub reply: Schema,
}

/// The handler by which an ingress asks whether a signal can be read, if the service has it.
pub const SIGNAL_CHECK: &str = "tidewater.check-signal";

/// Whether a service, or anything in one, may have this name.
pub fn is_name(name: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    (1..=64).contains(&name.len()) && !name.starts_with('.') && name.bytes().all(is_allowed)
}

/// The abstract Unix socket, on Linux, at which the node with this address hears workers too. `None` off loopback.
///
/// The name fills the whole field, since some runtimes pad a shorter one and others do not.
pub fn local_socket_name(address: &str) -> Option<String> {
    address.starts_with("127.").then(|| format!("\0tidewater/{address:.<97}"))
}

impl Hello {
    /// The highest that the worker shares with this crate.
    pub fn common_version(&self) -> Option<u32> {
        crate::VERSIONS.into_iter().rfind(|version| self.versions.contains(version))
    }
}
