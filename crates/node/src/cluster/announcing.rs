//! Getting a connecting worker's manifest into the cluster's layout.
//!
//! A manifest that the layout lacks is proposed to the coordinator as the next version, and is then in force. One that it
//! knows needs no coordinator. Of those, the newest that any worker has is in force. So two builds that run side by side do not take
//! turns, and a deploy can be rolled back. One node may lack some workers for a while, so it asks the others before it goes back.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
    time::Duration,
};

use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;
use slab::Slab;
use tidewater_protocol::{
    Catalog, MILLISECOND, ManifestDigest, ManifestError, Micros, NodeId, Request, Response, ShardId, ShardRequest,
    Unavailable, frames::Manifest,
};
use tokio::{
    runtime,
    time::{sleep, timeout},
};

use crate::{Counters, Handle, Topology, start_error::check_file_limit};

/// A worker gives up on a node that is silent for 10 s.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(5);
/// By this age, a process has been dialled again by every worker that runs.
const ALL_HAVE_DIALLED: Micros = 1_500 * MILLISECOND;
/// How long a worker waits for its known manifest to come back into force. It then serves anyway.
const REINSTATING_TIMEOUT: Duration = Duration::from_secs(2);
/// Connections that break together are all gone after this long.
const PAUSE: Duration = Duration::from_millis(250);

/// Why a worker may not serve.
#[derive(Debug)]
pub struct NotAnnounced {
    pub why: String,
    /// Otherwise it should dial again.
    pub is_final: bool,
}

impl From<Unavailable> for NotAnnounced {
    fn from(why: Unavailable) -> NotAnnounced {
        let why = format!("a new manifest needs the cluster's coordinator, which gave no answer ({why})");
        NotAnnounced { why, is_final: false }
    }
}

/// Counts one connection's manifest as present, until it is dropped.
pub struct Announced {
    handle: Handle,
    key: usize,
    runtime: runtime::Handle,
}

impl Drop for Announced {
    fn drop(&mut self) {
        self.handle.0.announcer.connections.lock().remove(self.key);
        if !self.handle.to_reinstate().is_empty() {
            let handle = self.handle.clone();
            self.runtime.spawn(async move {
                sleep(PAUSE).await;
                handle.reinstate().await;
            });
        }
    }
}

#[derive(Default)]
pub(crate) struct Announcer {
    /// This node, and the catalog of its own build.
    pub own: OnceLock<(NodeId, Arc<Catalog>)>,
    pub code: OnceLock<Arc<tidewater_protocol::LinkedCode>>,
    connections: Mutex<Slab<Arc<Present>>>,
    /// A worker dials several times at once, and all but the first proposal would lose.
    proposing: tokio::sync::Mutex<()>,
}

struct Present {
    manifest: Manifest,
    digests: BTreeMap<String, ManifestDigest>,
}

/// A known manifest of one service, which should be in force again.
struct Reinstatement {
    service: String,
    manifest: Manifest,
    goes_back: bool,
}

impl Handle {
    /// Returns once this node's layout has the manifest's services and names, and its threads have been sent that layout.
    /// Call it inside a runtime.
    pub async fn announce(&self, manifest: &Manifest) -> Result<Announced, NotAnnounced> {
        // The seed may have just accepted this manifest, in which case the refusal is not final.
        if manifest.services.keys().any(|name| self.built_in_catalog().is_linked_service(name)) {
            _ = timeout(COORDINATOR_TIMEOUT, self.catch_up()).await;
        }
        self.catalog().with_manifest(manifest).map_err(|error| self.refusal(error))?;
        if !self.shape().layout.knows(manifest) {
            timeout(COORDINATOR_TIMEOUT, self.make_known(manifest)).await.map_err(|_| Unavailable::TimedOut)??;
        }
        let announced =
            Announced { handle: self.clone(), key: self.count(manifest), runtime: runtime::Handle::current() };
        if !self.to_reinstate().is_empty() {
            _ = timeout(REINSTATING_TIMEOUT, tokio::spawn(self.clone().reinstate())).await;
        }
        Ok(announced)
    }

    /// What the node's own build declares.
    pub fn built_in_catalog(&self) -> &Catalog {
        &self.own().1
    }

    /// The node's own catalog, with the manifests of its newest layout. Each call works it out afresh.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.own().1.with_layout(&self.shape().layout)
    }

    /// Proposes the layout's next version to the coordinator, and adopts whichever proposal has won.
    pub async fn propose(&self, next: &Topology) -> Result<(), Unavailable> {
        let request = ShardRequest::Grow { layout_version: next.layout.version, proposal: next.frozen_bytes().into() };
        self.adopt_answer_to(request).await
    }

    /// Returns once this node has every version of the layout that was agreed before the call.
    pub async fn catch_up(&self) -> Result<(), Unavailable> {
        self.adopt_answer_to(ShardRequest::LayoutAfter(self.shape().layout.version)).await
    }

    async fn adopt_answer_to(&self, request: ShardRequest) -> Result<(), Unavailable> {
        let Response::Answer(Ok(winner)) = self.ask_coordinator(request).await? else { return Ok(()) };
        self.adopt(Topology::from_frozen_bytes(&winner).map_err(|_| Unavailable::UnknownField)?).await
    }

    async fn make_known(&self, manifest: &Manifest) -> Result<(), NotAnnounced> {
        if self.founded_cluster().is_none() {
            let why = "the cluster has not begun yet; if it has a cluster file, it waits for `init`".into();
            return Err(NotAnnounced { why, is_final: false });
        }
        let _turn = self.0.announcer.proposing.lock().await;
        while !self.shape().layout.knows(manifest) {
            self.propose_manifest(manifest).await?;
        }
        Ok(())
    }

    async fn propose_manifest(&self, manifest: &Manifest) -> Result<(), NotAnnounced> {
        let adds_shards = manifest.services.keys().any(|name| self.shape().layout.service(name).is_none());
        let absent = if adds_shards { self.absent_nodes().await? } else { BTreeSet::new() };
        let (shape, (node, built_in)) = (self.shape(), self.own());
        let is_in_force = |(name, service)| {
            shape.layout.manifests.get::<String>(name).is_some_and(|it| it.is_current(ManifestDigest::of(service)))
        };
        // Another node's proposal may have arrived meanwhile.
        if manifest.services.iter().all(is_in_force) {
            return Ok(());
        }
        let layout = shape.layout.with_manifest(manifest, built_in, &absent).map_err(|error| self.refusal(error))?;
        if adds_shards && let Ok((limit, _)) = getrlimit(Resource::RLIMIT_NOFILE) {
            let refusal = |error| NotAnnounced { why: format!("with the new shards, {error}"), is_final: true };
            check_file_limit(limit as usize, *node, &layout).map_err(refusal)?;
        }
        Ok(self.propose(&Topology { layout, places: shape.places.clone() }).await?)
    }

    /// Those that are drained, or do not answer within a second.
    async fn absent_nodes(&self) -> Result<BTreeSet<NodeId>, Unavailable> {
        let Response::Drained(drained) = self.ask_coordinator(ShardRequest::Drained).await? else {
            return Err(Unavailable::TimedOut);
        };
        let nodes = self.shape().layout.node_ids().zip(self.counters().await?);
        Ok(nodes.filter(|(_, counters)| counters.is_none()).map(|(node, _)| node).chain(drained).collect())
    }

    async fn ask_coordinator(&self, request: ShardRequest) -> Result<Response, Unavailable> {
        match self.request(Request::Shard(ShardId::COORDINATOR, request)).await {
            Response::Unavailable(why) => Err(why),
            response => Ok(response),
        }
    }

    /// If a service is linked here and has manifests, nodes that leave it to workers are being rolled out.
    fn refusal(&self, error: ManifestError) -> NotAnnounced {
        let is_moving =
            matches!(&error, ManifestError::Linked(name) if self.shape().layout.manifests.contains_key(name));
        NotAnnounced { why: error.to_string(), is_final: !is_moving }
    }

    fn count(&self, manifest: &Manifest) -> usize {
        let digests = manifest.services.iter().map(|(name, it)| (name.clone(), ManifestDigest::of(it))).collect();
        let mut connections = self.0.announcer.connections.lock();
        let same = connections.iter().map(|it| it.1).find(|it| it.digests == digests);
        let present = same.cloned().unwrap_or_else(|| Arc::new(Present { manifest: manifest.clone(), digests }));
        connections.insert(present)
    }

    async fn reinstate(self) {
        sleep(Duration::from_micros(ALL_HAVE_DIALLED.saturating_sub(self.0.clock.now()))).await;
        loop {
            let turn = self.0.announcer.proposing.lock().await;
            let proposed = timeout(COORDINATOR_TIMEOUT, self.try_to_reinstate()).await;
            drop(turn);
            if matches!(proposed, Ok(Err(NotAnnounced { is_final: true, .. }))) || self.to_reinstate().is_empty() {
                return;
            }
            sleep(PAUSE).await;
        }
    }

    async fn try_to_reinstate(&self) -> Result<(), NotAnnounced> {
        if self.to_reinstate().is_empty() {
            return Ok(());
        }
        let counters = self.counters().await?;
        for Reinstatement { service, manifest, goes_back } in self.to_reinstate() {
            if !goes_back || self.sees_all_workers_of(&service, &counters) {
                self.propose_manifest(&manifest).await?;
            }
        }
        Ok(())
    }

    /// Whether another machine has answered, and no node has a worker of the service that this one lacks.
    fn sees_all_workers_of(&self, service: &str, counters: &[Option<Counters>]) -> bool {
        let workers_at = |node: &Counters| -> BTreeSet<String> {
            let workers = node.endpoints.values().flat_map(|endpoint| &endpoint.workers);
            workers.filter(|worker| worker.services.contains(service)).map(|worker| worker.id.clone()).collect()
        };
        let Some(Some(own)) = counters.get(usize::from(self.own().0.0)) else { return false };
        let (own, layout) = (workers_at(own), &self.shape().layout);
        let is_elsewhere = |node| layout.node(node).machine != layout.node(self.own().0).machine;
        layout.node_ids().zip(counters).any(|(node, counters)| counters.is_some() && is_elsewhere(node))
            && counters.iter().flatten().all(|node| workers_at(node).is_subset(&own))
    }

    /// The services whose newest worker here has another manifest than the one in force. Only a node that holds a service's
    /// first shard judges that, since every worker of the service dials it.
    fn to_reinstate(&self) -> Vec<Reinstatement> {
        let held = self.0.workers.holdings_of(self.own().0);
        let (layout, connections) = (&self.shape().layout, self.0.announcer.connections.lock());
        let outdated = layout.manifests.iter().filter_map(|(name, stored)| {
            let workers = connections.iter().filter_map(|(_, it)| Some((*it.digests.get(name)?, &it.manifest)));
            let (digest, newest) = workers.max_by_key(|&(digest, _)| stored.age_order(digest))?;
            (held.contains_key(&layout.service(name)?.shards[0]) && !stored.is_current(digest)).then(|| {
                let services = [(name.clone(), newest.services[name].clone())].into();
                let manifest = Manifest { build: newest.build.clone(), services };
                Reinstatement { service: name.clone(), manifest, goes_back: !stored.is_newer_than_current(digest) }
            })
        });
        outdated.collect()
    }

    /// The code of the node's own build.
    pub fn linked_code(&self) -> Option<&tidewater_protocol::LinkedCode> {
        self.0.announcer.code.get().map(Arc::as_ref)
    }

    fn own(&self) -> &(NodeId, Arc<Catalog>) {
        self.0.announcer.own.get().expect("the host sets it before it hands out the handle")
    }
}
