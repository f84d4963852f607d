//! A tiny cluster, run for a moment, so that seeds are real messages and records in today's encoding.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use tidewater_protocol::{
    Application, Applier, Boot, Catalog, Event, Failure, Flow, Handler, Input, Layout, MILLISECOND, Message, Micros,
    Node, NodeId, Output, Recovered, Request, Response, Router, SECOND, ServicePlan, Settings, ShardId, ShardStatus,
    ShardThread, Store, StoreChange, StoreError, StoreView, Table, Until, WorkerAction, Workflow,
};

const STEP: Micros = 5 * MILLISECOND;

static NOTES: Table<String> = Table::new("notes");
static NOTE: Handler<String, ()> = Handler::new("desk", "note", |state, text| {
    state.put(&NOTES, &text, &text);
    Ok(())
});
pub static ERRAND: Workflow<String, ()> = Workflow::new("desk", "errand");

pub static LAYOUT: LazyLock<Arc<Layout>> = LazyLock::new(|| {
    let desk = ServicePlan { name: "desk".into(), shards: 2, nodes: 3, beside: None };
    Arc::new(Layout::plan(&["a", "b", "c"].map(String::from), &[desk]).expect("the layout is sound"))
});

async fn errand(flow: Flow, text: String) -> Result<(), Failure> {
    flow.call(&NOTE, &text, &text).await
}

static APPLICATION: LazyLock<Arc<Application>> =
    LazyLock::new(|| Arc::new(Application::new().workflow(&ERRAND, errand).handler(&NOTE)));

#[derive(Default)]
pub struct Specimens {
    pub messages: Vec<Message>,
    pub flushes: Vec<Vec<u8>>,
    pub heads: Vec<Bytes>,
    /// The replicas that have stopped, and why.
    pub stops: Vec<(NodeId, String)>,
    /// How often a replica has dropped what it held.
    pub wipes: usize,
    pub for_workers: Vec<(NodeId, WorkerAction)>,
    /// The answer to the last inspection.
    pub status: Vec<ShardStatus>,
}

/// A node of the service, which holds a replica of shard 1.
pub fn worker() -> NodeId {
    LAYOUT.shard(ShardId(1)).founders[0]
}

pub fn boot(id: NodeId, recovered: Recovered) -> Result<(Node, ShardThread), StoreError> {
    boot_with(APPLICATION.catalog(), id, recovered)
}

fn boot_with(catalog: &Arc<Catalog>, id: NodeId, recovered: Recovered) -> Result<(Node, ShardThread), StoreError> {
    let (layout, store) = (LAYOUT.clone(), Box::new(EmptyStore));
    let (catalog, code) = (catalog.clone(), APPLICATION.code().clone());
    let settings = Settings { checkpoint_interval: SECOND, ..Settings::default() };
    let router = Arc::new(Router::new(&layout, id, 1, |_| false));
    let (node, mut parts) = Node::recover(
        Boot { id, layout, router, catalog, code, settings, cores: 1.0, memory: 1 << 30, seed: id.0.into() },
        recovered,
    )?;
    Ok((node, ShardThread::start(0, parts.remove(0), store)?))
}

pub fn collect() -> Specimens {
    let mut cluster = TinyCluster::start();
    (0..1_000).for_each(|_| cluster.step());
    cluster.specimens
}

pub struct TinyCluster {
    nodes: Vec<(Node, ShardThread)>,
    /// For the next step.
    pub inputs: Vec<(NodeId, Input)>,
    pub ended_workflows: usize,
    pub starts_workflows: bool,
    pub specimens: Specimens,
    now: Micros,
}

impl TinyCluster {
    pub fn start() -> TinyCluster {
        TinyCluster::with_catalog(APPLICATION.catalog())
    }

    pub fn with_catalog(catalog: &Arc<Catalog>) -> TinyCluster {
        let nodes =
            LAYOUT.node_ids().map(|id| boot_with(catalog, id, Recovered::default()).expect("it is new")).collect();
        TinyCluster {
            nodes,
            inputs: vec![(worker(), Input::Request { ticket: u64::MAX - 1, request: Request::Init })],
            ended_workflows: 0,
            starts_workflows: true,
            specimens: Specimens::default(),
            now: 0,
        }
    }

    /// Every message and flush takes one step, and a workflow starts in every fifth.
    pub fn step(&mut self) {
        let (now, mut outputs) = (self.now, vec![]);
        self.now += STEP;
        if self.starts_workflows && now % (5 * STEP) == 0 {
            let request = ERRAND.start(&LAYOUT, &format!("id{now}"), &format!("text{}", now / STEP % 3), Until::Ended);
            self.inputs.push((worker(), Input::Request { ticket: now, request }));
        }
        for (to, input) in self.inputs.drain(..) {
            let (node, thread) = &mut self.nodes[usize::from(to.0)];
            node.route(now, input, |_, input| thread.handle(now, input));
        }
        for (id, (_, thread)) in LAYOUT.node_ids().zip(&mut self.nodes) {
            thread.poll(now, &mut outputs).expect("the node goes on");
            let is_ending = |it: &&Output| matches!(it, Output::Respond { response: Response::Ended { .. }, .. });
            self.ended_workflows += outputs.iter().filter(is_ending).count();
            for output in outputs.drain(..) {
                // The tests that forge entries look for them one by one.
                if let Output::Send { to, message: Message::RaftBatch(batch) } = output {
                    let parts = batch.messages().map(|message| Output::Send { to, message });
                    self.inputs.extend(parts.filter_map(|part| self.specimens.carry_out(id, part)));
                    self.specimens.messages.push(Message::RaftBatch(batch));
                } else {
                    self.inputs.extend(self.specimens.carry_out(id, output));
                }
            }
        }
    }
}

impl Specimens {
    /// Checkpoints go unanswered, so that nodes keep their rows in memory and need no store.
    fn carry_out(&mut self, from: NodeId, output: Output) -> Option<(NodeId, Input)> {
        match output {
            Output::Send { to, message } => {
                self.messages.push(message.clone());
                return Some((to, Input::Message { from, message }));
            }
            Output::Flush { number, bytes } => {
                self.flushes.push(bytes);
                return Some((from, Input::Flushed { number }));
            }
            Output::Store { change: StoreChange::Checkpoint { head, .. }, .. } => self.heads.push(head),
            Output::Store { change: StoreChange::SetAside { .. } | StoreChange::BeginInstall, .. } => self.wipes += 1,
            Output::Worker { action, .. } => self.for_workers.push((from, action)),
            Output::Apply(batch) => Applier::new(Box::new(EmptyStore)).apply(batch),
            Output::Event(Event::Stopped { reason, .. }) => self.stops.push((from, reason)),
            Output::Respond { response: Response::Cluster(shards), .. } => self.status = shards,
            _ => {}
        }
        None
    }
}

#[cfg(test)]
thread_local! {
    /// It stands for a bug in the code that reads the next row.
    pub static NEXT_READ_PANICS: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

struct EmptyStore;

impl Store for EmptyStore {
    fn get(&self, _: ShardId, _: &[u8]) -> Result<Option<Bytes>, StoreError> {
        #[cfg(test)]
        assert!(!NEXT_READ_PANICS.take(), "a bug");
        Ok(None)
    }

    fn view(&self, _: ShardId, _: &[u8]) -> Result<StoreView, StoreError> {
        Ok(StoreView { head: None, entries: Box::new(std::iter::empty()) })
    }
}
