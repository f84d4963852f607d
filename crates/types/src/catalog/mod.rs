//! What an application declares, as plain data: the names, kinds and limits of its steps.
//!
//! The engine asks the catalog for facts, and a `CodeHost` to run code. So a node can route
//! and supervise a step without having its code. A thread's catalog is that of the node's own build, with the workers'
//! manifests that its [`Layout`](crate::Layout) stores.

mod kinds;
mod limits;
mod manifests;
mod schemas;
pub mod serial;
mod stored;
mod stray_nulls;

use std::time::Duration;

use bytes::Bytes;
pub use limits::Limits;
pub use manifests::ManifestError;
pub use manifests::to_milliseconds;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
pub use stored::{ManifestDigest, StoredManifests};
pub use stray_nulls::StrayNulls;

use crate::{HandlerId, Micros, SECOND, row_key::Prefix};

/// Only so that a call whose connection has silently died is not waited for without end.
const FIRST_TIME_LIMIT: Micros = 60 * SECOND;

/// Handlers, effects and workflows, and their limits. It is encoded with a list of them, in the order of their names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "Encoded", try_from = "Encoded")]
pub struct Catalog {
    declarations: FxHashMap<HandlerId, Declaration>,
    kinds: kinds::Kinds,
    has_remote: bool,
    limits: Option<std::sync::Arc<Limits>>,
    /// For the steps of services that share shards. It comes from the layout, and is not encoded.
    row_prefixes: FxHashMap<HandlerId, Prefix>,
}

type Encoded = (Vec<Declaration>, Option<std::sync::Arc<Limits>>);

/// One handler, effect or workflow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Declaration {
    pub service: String,
    pub name: String,
    pub kind: StepKind,
    /// `None` if its code is linked into the nodes.
    pub remote: Option<Remote>,
    /// The rest is for effects.
    pub call_limits: CallLimits,
    pub has_small_results: bool,
    /// The encoded answer to record if a restore's list shows a call with another input.
    pub answer_to_other_terms: Option<Bytes>,
}

/// What a node must know of code that runs in workers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Remote {
    /// `service/name`, as frames give it.
    pub name: String,
    /// A handler may answer `again`.
    pub reads_outside: bool,
    /// A step follows an effect's answer. Otherwise the answer is the output.
    pub records: bool,
    /// For one attempt of a handler, if it sets its own.
    pub time_limit: Option<Duration>,
}

impl Remote {
    fn new(service: &str, name: &str) -> Remote {
        Remote { name: format!("{service}/{name}"), reads_outside: false, records: true, time_limit: None }
    }
}

/// How a build carries out a step. Intents store it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepKind {
    Handler,
    AtMostOnce,
    Idempotent,
    Workflow,
}

/// Logs know a step only by a hash of its service and name, so no two may share one.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("`{new}` has the same id as `{known}`; rename one")]
pub struct Collision {
    new: String,
    known: String,
}

impl Declaration {
    pub fn new(service: &str, name: &str, kind: StepKind) -> Declaration {
        let (call_limits, has_small_results, answer_to_other_terms) = Default::default();
        Declaration {
            service: service.into(),
            name: name.into(),
            kind,
            remote: None,
            call_limits,
            has_small_results,
            answer_to_other_terms,
        }
    }

    fn full_name(&self) -> String {
        format!("{}/{}", self.service, self.name)
    }
}

impl Catalog {
    pub fn declare(&mut self, new: Declaration) -> Result<HandlerId, Collision> {
        let id = HandlerId::of(&new.service, &new.name);
        if let Some(known) = self.declarations.get(&id) {
            return Err(Collision { new: new.full_name(), known: known.full_name() });
        }
        self.has_remote |= new.remote.is_some();
        self.kinds.set(id, new.kind);
        self.declarations.insert(id, new);
        Ok(id)
    }

    /// Says that workers have this service's code.
    pub fn make_remote(&mut self, service: &str) {
        for declaration in self.declarations.values_mut().filter(|it| it.service == service) {
            declaration.remote.get_or_insert_with(|| Remote::new(service, &declaration.name));
            self.has_remote = true;
        }
    }

    /// What the keys of this step's rows begin with. Only a catalog [with a layout](Self::with_layout) knows.
    pub fn row_prefix(&self, id: HandlerId) -> Prefix {
        self.row_prefixes.get(&id).copied().unwrap_or_default()
    }

    /// Whether any code runs in workers.
    pub fn has_remote(&self) -> bool {
        self.has_remote
    }

    /// `None` if the step is linked, or unknown. Without remote code it makes no lookup.
    #[inline]
    pub fn remote(&self, id: HandlerId) -> Option<&Remote> {
        self.has_remote.then(|| self.declarations.get(&id))??.remote.as_ref()
    }

    #[inline]
    pub fn is_remote(&self, id: HandlerId) -> bool {
        self.remote(id).is_some()
    }

    /// A service's code is all linked or all remote.
    pub fn is_remote_service(&self, service: &str) -> bool {
        self.has_remote && self.declarations.values().any(|found| found.service == service && found.remote.is_some())
    }

    pub fn is_linked_service(&self, service: &str) -> bool {
        self.declarations.values().any(|found| found.service == service && found.remote.is_none())
    }

    /// The id of `service/name`, if the catalog has that very name.
    pub fn id_of(&self, full_name: &str) -> Option<HandlerId> {
        let (service, name) = full_name.split_once('/')?;
        self.has(service, name).then(|| HandlerId::of(service, name))
    }

    /// Whether it has this very name, and not only another with its hash.
    pub fn has(&self, service: &str, name: &str) -> bool {
        self.declarations.get(&HandlerId::of(service, name)).is_some_and(|it| it.service == service && it.name == name)
    }

    /// Such as `seat-hold/hold`.
    pub fn name_of(&self, id: HandlerId) -> String {
        self.declarations.get(&id).map_or_else(|| format!("unknown handler {:08x}", id.0), Declaration::full_name)
    }

    /// Whether any workflow has its home in this service.
    pub fn runs_workflows(&self, service: &str) -> bool {
        self.declarations.values().any(|found| found.service == service && found.kind == StepKind::Workflow)
    }

    /// In no order.
    pub fn effects(&self) -> Vec<HandlerId> {
        self.declarations.keys().copied().filter(|&id| self.is_effect(id)).collect()
    }

    pub fn names_in(&self, service: &str, is_wanted: fn(&Self, HandlerId) -> bool) -> Vec<String> {
        self.ids_in(service).filter(|&id| is_wanted(self, id)).map(|id| self.name_of(id)).collect()
    }

    /// In no order.
    pub fn ids_in(&self, service: &str) -> impl Iterator<Item = HandlerId> {
        self.declarations.iter().filter(move |(_, found)| found.service == service).map(|(&id, _)| id)
    }

    /// `None` if this build lacks the step.
    pub fn service_of(&self, id: HandlerId) -> Option<&str> {
        self.declarations.get(&id).map(|found| found.service.as_str())
    }

    /// `None` if this build lacks the step.
    #[inline]
    pub fn kind_of(&self, id: HandlerId) -> Option<StepKind> {
        self.kinds.get(id)
    }

    #[inline]
    pub fn is_effect(&self, id: HandlerId) -> bool {
        matches!(self.kind_of(id), Some(StepKind::AtMostOnce | StepKind::Idempotent))
    }

    #[inline]
    pub fn is_workflow(&self, id: HandlerId) -> bool {
        self.kind_of(id) == Some(StepKind::Workflow)
    }

    pub fn has_small_results(&self, effect: HandlerId) -> bool {
        self.declarations.get(&effect).is_some_and(|found| found.has_small_results)
    }

    pub fn call_limits(&self, effect: HandlerId) -> CallLimits {
        self.declarations.get(&effect).map(|found| found.call_limits).unwrap_or_default()
    }

    pub fn answer_to_other_terms(&self, effect: HandlerId) -> Option<Bytes> {
        self.declarations.get(&effect)?.answer_to_other_terms.clone()
    }
}

impl From<Catalog> for Encoded {
    fn from(catalog: Catalog) -> Encoded {
        let mut declarations: Vec<Declaration> = catalog.declarations.into_values().collect();
        declarations.sort_by_cached_key(Declaration::full_name);
        (declarations, catalog.limits)
    }
}

impl TryFrom<Encoded> for Catalog {
    type Error = Collision;

    fn try_from((declarations, limits): Encoded) -> Result<Catalog, Collision> {
        let mut catalog = Catalog { limits, ..Catalog::default() };
        declarations.into_iter().try_for_each(|declaration| catalog.declare(declaration).map(drop))?;
        Ok(catalog)
    }
}

/// When an effect gives up on its outside. By default it never does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CallLimits {
    pub attempts: Option<u32>,
    pub deadline: Option<Duration>,
    pub time_limit: Option<Duration>,
    /// The effect must not be called under a new key for what may have been done under another.
    pub needs_first_key: bool,
    /// A call that its run no longer waits for is told to stop, and its step ends at once.
    pub is_interruptible: bool,
}

impl CallLimits {
    /// For the next attempt, given the longest that an earlier one took.
    pub fn time_limit(self, longest_attempt: Micros) -> Duration {
        self.time_limit.unwrap_or(Duration::from_micros(FIRST_TIME_LIMIT.max(2 * longest_attempt)))
    }

    /// `since` wraps around if it is from before this process's clock began.
    pub fn time_left(self, since: Micros, now: Micros) -> Option<Duration> {
        self.deadline.map(|deadline| deadline.saturating_sub(Duration::from_micros(now.wrapping_sub(since))))
    }

    pub fn is_late(self, since: Micros, now: Micros) -> bool {
        self.deadline.is_some_and(|deadline| Duration::from_micros(now.wrapping_sub(since)) > deadline)
    }

    pub fn allows_more_than(self, attempts: u32) -> bool {
        self.attempts.is_none_or(|most| attempts < most)
    }
}
