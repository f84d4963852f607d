//! Which of each node's threads hold which replicas, and which workers are connected to this node's.
//!
//! Only a node itself knows how its shards are dealt to threads. So a node that is some worker's seed asks the others.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

use parking_lot::Mutex;
use slab::Slab;
use tidewater_protocol::{Layout, NodeId, ShardId, ThreadId, WorkerInfo, frames::Endpoint};
use tokio::{runtime, sync::watch};

use crate::{ConnectedWorker, EndpointCounters, Handle, Topology, runtime::async_side::start_thread};

/// One node's replicas, each with its thread.
pub type Holdings = BTreeMap<ShardId, ThreadId>;

pub struct Directory {
    /// A node that is down keeps its entry, so that workers find it as soon as it is back.
    holdings: watch::Sender<BTreeMap<NodeId, Holdings>>,
    /// The main thread has something to tell or ask the other nodes.
    has_changed: AtomicBool,
    last_news: Mutex<Instant>,
    connected: Mutex<Slab<(ThreadId, Arc<WorkerInfo>)>>,
    /// It is started for the first worker.
    runtime: Mutex<Option<runtime::Handle>>,
}

/// Lists a connection in the directory, until it is dropped.
pub struct Listing(Handle, usize);

impl Default for Directory {
    fn default() -> Directory {
        let (holdings, has_changed, connected, runtime) = Default::default();
        Directory { holdings, has_changed, last_news: Mutex::new(Instant::now()), connected, runtime }
    }
}

impl Directory {
    pub(super) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> io::Result<()> {
        let mut runtime = self.runtime.lock();
        let started = runtime.take().map_or_else(|| start_thread("workers", 0), Ok)?;
        runtime.insert(started).spawn(task);
        Ok(())
    }

    pub fn set_own(&self, node: NodeId, thread: ThreadId, shards: &[ShardId]) {
        self.holdings.send_modify(|all| {
            let own = all.entry(node).or_default();
            own.retain(|_, holder| *holder != thread);
            own.extend(shards.iter().map(|&shard| (shard, thread)));
        });
        self.has_changed.store(true, Relaxed);
    }

    pub fn learn(&self, node: NodeId, holdings: Holdings, is_from_another_machine: bool) {
        self.holdings.send_if_modified(|all| all.insert(node, holdings).as_ref() != all.get(&node));
        if is_from_another_machine {
            *self.last_news.lock() = Instant::now();
        }
    }

    pub fn holdings_of(&self, node: NodeId) -> Holdings {
        self.holdings.borrow().get(&node).cloned().unwrap_or_default()
    }

    pub fn take_has_changed(&self) -> bool {
        self.has_changed.load(Relaxed) && self.has_changed.swap(false, Relaxed)
    }

    pub fn is_seed(&self) -> bool {
        self.holdings.receiver_count() > 0
    }

    pub(super) fn watch(&self) -> watch::Receiver<impl Sized + use<>> {
        let receiver = self.holdings.subscribe();
        self.has_changed.store(true, Relaxed);
        receiver
    }

    /// When another machine last said what it holds.
    pub(super) fn last_news(&self) -> Instant {
        *self.last_news.lock()
    }

    pub(super) fn endpoints_for(&self, services: &BTreeSet<String>, shape: &Topology) -> Vec<Endpoint> {
        let (layout, mut threads) = (&shape.layout, BTreeSet::new());
        for (&node, holdings) in self.holdings.borrow().iter().filter(|(node, _)| layout.has_node(**node)) {
            let wanted = services_in(holdings, layout).filter(|(service, _)| services.contains(*service));
            threads.extend(wanted.map(|(_, thread)| (node, thread)));
        }
        let endpoint = |(node, thread): (NodeId, ThreadId)| Endpoint {
            name: endpoint_name(layout, node, thread),
            address: shape.places[usize::from(node.0)].link_authority(),
        };
        threads.into_iter().map(endpoint).collect()
    }

    /// This node's endpoints by name, with those of their services that need a worker.
    pub fn report(
        &self,
        node: NodeId,
        layout: &Layout,
        is_remote: impl Fn(&str) -> bool,
    ) -> BTreeMap<String, EndpointCounters> {
        let mut report = BTreeMap::<_, EndpointCounters>::new();
        for (service, thread) in services_in(&self.holdings_of(node), layout).filter(|(it, _)| is_remote(it)) {
            report.entry(endpoint_name(layout, node, thread)).or_default().services.insert(service.clone());
        }
        for (_, (thread, worker)) in self.connected.lock().iter() {
            let WorkerInfo { id, sdk, build, services, .. } = &**worker;
            let worker = ConnectedWorker {
                services: services.clone(),
                build: build.to_string(),
                id: id.clone(),
                sdk: sdk.clone(),
            };
            report.entry(endpoint_name(layout, node, *thread)).or_default().workers.insert(worker);
        }
        report
    }
}

impl Listing {
    pub(super) fn new(handle: &Handle, thread: ThreadId, worker: &Arc<WorkerInfo>) -> Listing {
        Listing(handle.clone(), handle.0.workers.connected.lock().insert((thread, worker.clone())))
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.0.0.workers.connected.lock().remove(self.1);
    }
}

fn services_in<'a>(holdings: &'a Holdings, layout: &'a Layout) -> impl Iterator<Item = (&'a String, ThreadId)> {
    let known = holdings.iter().filter(|(shard, _)| layout.has_shard(**shard));
    known.flat_map(|(&shard, &thread)| layout.services_in(shard).map(move |service| (&service.name, thread)))
}

pub(super) fn endpoint_name(layout: &Layout, node: NodeId, thread: ThreadId) -> String {
    format!("{}/{}", layout.node(node).name, thread.0)
}
