//! A workflow's handle on the runtime, and what its futures share.

use std::{
    cell::{RefCell, RefMut},
    collections::BTreeMap,
    future::poll_fn,
    rc::Rc,
    sync::Arc,
    task::{Context, Poll},
};

use bytes::Bytes;
use smallvec::SmallVec;

use super::{
    Chain, ChildStep, Step, Value,
    branch::{Branch, Holder},
    child::Children,
    child_twins::CancelledChildren,
    compensation::Rounds,
    debts::Debts,
    failure::encode,
    handler::no_service,
    in_worker::Commands,
    inbox::Inbox,
    ledger::Ledger,
    limits::Usage,
    patch::Patches,
    permits::Permits,
    proxy::History,
    refused_calls::RefusedCalls,
    retry::{EndlessRetry, RetryScope},
    route::{InputType, Route, Target},
    time::Draws,
    undo_inputs::UndoInputs,
    wakers::{KeptWaker, Wakers},
};
use crate::{
    CallKey, ChainResult, HandlerId, Hop, Hops, Keys, Labels, Layout, Rare, ShardId, codec, rare, value::Reader,
};

/// What a workflow does its steps through.
///
/// A workflow is replayed from its journal after a crash or a rollback. So it must await nothing but what comes from
/// here, and decide by nothing but its input and those results.
#[derive(Clone)]
pub struct Flow {
    pub(super) shared: Rc<Shared>,
    pub(super) is_shielded: bool,
    pub(super) is_accounted_for: bool,
    pub(super) may_join: bool,
}

pub(super) struct Shared {
    pub workflow: HandlerId,
    pub id: String,
    /// In a fork, the id that the code takes for its own.
    pub forked_id: std::cell::OnceCell<Box<str>>,
    /// The workflow's service, if its code is in Rust.
    pub service: std::cell::Cell<&'static str>,
    /// It means nothing in a worker.
    home: ShardId,
    /// `None` in a worker.
    layout: Option<Arc<Layout>>,
    exchange: RefCell<Exchange>,
}

#[derive(Default)]
pub(super) struct Exchange {
    pub next_position: u32,
    /// Most workflows await one thing at a time.
    pub commands: SmallVec<[(u32, Command); 1]>,
    pub results: SmallVec<[(u32, ChainResult); 1]>,
    pub wakers: Wakers,
    /// That of the code which is being polled, and how many races and joins have begun.
    pub branch: Branch,
    pub forks: u64,
    /// The innermost retry around the code which is being polled.
    pub retry: Option<Rc<RetryScope>>,
    /// Set when a chain is made a future, which is how a join tells that one of its sides is nothing but a chain.
    pub has_begun_chain: bool,
    pub rounds: Rounds,
    /// The position from which no unshielded work begins, if the run was cancelled while it was paused.
    pub cancelled_at: Option<u32>,
    /// Whether a cancellation has failed any of the code's waits or requests.
    pub has_met_cancellation: bool,
    /// Set once the code has called `continue_as`.
    pub next_input: Option<Bytes>,
    pub is_successor: bool,
    /// How many runs have come before this one by `continue_as`.
    pub generation: u64,
    /// How many children have got their ids from this run.
    pub derived_children: u32,
    pub draws: Draws,
    pub debts: Debts,
    pub inbox: Rare<Inbox>,
    pub ledger: Ledger,
    pub patches: Patches,
    pub labels: Labels,
    /// Since the home last took them.
    pub has_new_labels: bool,
    pub permits: Permits,
    pub usage: Usage,
    /// Only in a node, for a run whose code is in workers.
    pub history: Option<Box<History>>,
    /// Only in a worker.
    pub in_worker: Option<Box<Commands>>,
    pub rare: Rare<RareState>,
}

/// What a run that only awaits its chains in turn never uses.
#[derive(Default)]
pub(super) struct RareState {
    /// Of those who wait for a position to be over, and leave its result to others.
    pub watchers: BTreeMap<u32, Vec<KeptWaker>>,
    /// Of the chains that wait for a loser's undo.
    pub behind_losers: Vec<KeptWaker>,
    /// Of the children, which wait for all such undos.
    pub behind_all_losers: Vec<KeptWaker>,
    /// By the positions of their chains that are under way.
    pub endless_retries: BTreeMap<u32, EndlessRetry>,
    /// For each join, the positions of the chains and children whose results it holds.
    pub held: BTreeMap<Holder, Vec<u32>>,
    pub refused_calls: RefusedCalls,
    pub children: Children,
    pub cancelled_children: CancelledChildren,
    pub undo_inputs: UndoInputs,
    pub views: BTreeMap<String, Bytes>,
    /// How many maps have begun.
    pub maps: u32,
    /// Since the home last took them.
    pub emitted: Vec<super::Emitted>,
}

rare!(RareState);
rare!(Inbox);

/// What a workflow waits for at one position.
#[derive(Clone, Debug)]
#[doc(hidden)]
pub struct Command {
    pub hops: Hops,
    pub keys: Keys,
    /// Of the steps' handlers and keys.
    pub digest: u64,
    pub input: Bytes,
    pub(super) input_type: InputType,
    pub is_accounted_for: bool,
    pub(super) is_shielded: bool,
    /// A worker's decision has put its input in the journal already.
    pub is_decided: bool,
    /// That of the refused call which its first step tries again.
    pub earlier_key: Option<Box<CallKey>>,
}

impl Command {
    /// A command with no steps, for tests.
    pub fn of_input<Input: crate::Value>(input: &Input) -> Command {
        let (input, input_type) = (encode(input).unwrap(), InputType::Step(Reader::of::<Input>()));
        Command {
            hops: Hops::default(),
            keys: Keys::default(),
            digest: 0,
            input,
            input_type,
            is_accounted_for: false,
            is_shielded: false,
            is_decided: false,
            earlier_key: None,
        }
    }

    /// The application's own value in the input, and the type that reads it.
    pub fn value(&self) -> (Bytes, Reader) {
        match self.input_type {
            InputType::Step(reader) => (self.input.clone(), reader),
            InputType::Child(reader) => (codec::decode::<ChildStep>(&self.input).expect("it is ours").input, reader),
        }
    }

    /// If it cancels a child, the position at which that child is awaited.
    pub fn cancels(&self) -> Option<u32> {
        self.child_step()?.awaited_at
    }

    pub fn child_step(&self) -> Option<ChildStep> {
        let InputType::Child(_) = self.input_type else { return None };
        codec::decode(&self.input).ok()
    }

    /// Whether the result names the step that it would have come from.
    pub fn could_give(&self, result: &ChainResult) -> bool {
        let succeeded = result.succeeded as usize;
        let last = if result.outcome.is_ok() {
            self.hops.last().filter(|_| succeeded == self.hops.len())
        } else {
            self.hops.get(succeeded)
        };
        last.is_some_and(|hop| hop.handler == result.last)
    }
}

impl Flow {
    pub(super) fn new(workflow: HandlerId, id: &str, home: ShardId, layout: Option<Arc<Layout>>) -> Flow {
        let shared = Rc::new(Shared {
            workflow,
            id: id.into(),
            forked_id: Default::default(),
            service: Default::default(),
            home,
            layout,
            exchange: RefCell::default(),
        });
        Flow { shared, is_shielded: false, is_accounted_for: false, may_join: false }
    }

    /// The id that the client gave this workflow. In a fork it is that of the run that was forked, so that keys stay the same.
    pub fn id(&self) -> &str {
        self.shared.forked_id.get().map_or(&self.shared.id, |id| id)
    }

    /// Runs one step on the shard that owns `key`, and comes back with its result.
    pub fn call<S: Step>(&self, step: &S, key: &str, input: &S::Input) -> Chain<S::Input, S::Output> {
        self.chain(input).then(step, key)
    }

    /// Begins a chain of steps. It takes half the hops of calling each in turn.
    pub fn chain<Input: Value>(&self, input: &Input) -> Chain<Input, Input> {
        Chain::new(self.clone(), encode(input))
    }

    pub(super) fn exchange(&self) -> RefMut<'_, Exchange> {
        self.shared.exchange.borrow_mut()
    }

    pub(super) fn is_in_worker(&self) -> bool {
        self.shared.layout.is_none()
    }

    pub(super) fn has_workers(&self) -> bool {
        self.shared.layout.as_ref().is_none_or(|layout| !layout.manifests.is_empty())
    }

    fn layout(&self) -> &Layout {
        self.shared.layout.as_ref().expect("the run is in a node")
    }

    pub(super) fn target(&self, service: &str, handler: HandlerId, key: &str, input_type: InputType) -> Target {
        Target::new(self.hop((service, handler), key).0, key, input_type)
    }

    /// With the hash of the key.
    pub(super) fn hop(&self, step: (&str, HandlerId), key: &str) -> (Hop, u64) {
        self.layout().hop_of(step, key).unwrap_or_else(|| no_service(step.0))
    }

    /// The root and the slot of the run's own id.
    pub(super) fn own_address(&self) -> (ShardId, crate::Slot) {
        (self.layout().root(self.shared.home), self.layout().slot_of(self.shared.home, &self.shared.id))
    }

    pub(super) fn serves(&self, hop: Hop, service: &str) -> bool {
        self.layout().service_tagged(hop.shard, hop.service).name == service
    }

    /// Sends at once, whether or not the result is awaited, and gives the chain's position.
    pub(super) fn send(&self, route: impl Into<Route>, input: Bytes) -> u32 {
        let Route { hops, keys, digest, input_type } = route.into();
        let input_type = input_type.expect("a route that is sent has a step");
        let mut exchange = self.exchange();
        let position = exchange.next_position;
        exchange.next_position += hops.len() as u32;
        let is_accounted_for = self.is_accounted_for;
        let is_decided = exchange.history.is_some();
        exchange.commands.push((
            position,
            Command {
                hops,
                keys: keys.build(),
                digest,
                input,
                input_type,
                is_accounted_for,
                is_shielded: self.is_shielded,
                is_decided,
                earlier_key: None,
            },
        ));
        position
    }

    pub(super) fn result(&self, position: u32) -> impl Future<Output = ChainResult> + Unpin {
        poll_fn(move |context| self.poll_result(position, context))
    }

    pub(super) fn poll_result(&self, position: u32, context: &mut Context) -> Poll<ChainResult> {
        let mut exchange = self.exchange();
        if let Some(found) = exchange.results.iter().rposition(|(at, _)| *at == position) {
            return Poll::Ready(exchange.results.swap_remove(found).1);
        }
        exchange.wakers.insert(position, KeptWaker::of(context));
        Poll::Pending
    }
}
