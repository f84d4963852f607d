//! The futures of a run's open commands. Each is polled only when it has been woken, since a run may have thousands.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    pin::Pin,
    rc::Rc,
    sync::{Arc, Mutex},
    task::{Context, Poll, Wake, Waker},
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use futures_util::TryFutureExt;

use super::decision::{Steps, Wait};
use crate::{
    Awaitable, Flow, Hop, Outcome, Permit, Purpose,
    application::{
        Relation,
        branch::{self, Branch, Own},
        route::{InputType, Route, Target},
    },
    value::Reader,
};

const NULL: Bytes = Bytes::from_static(b"null");

type Work = Pin<Box<dyn Future<Output = Outcome>>>;
type Queue = Arc<Mutex<VecDeque<u32>>>;

#[derive(Default)]
pub(super) struct Waits {
    open: BTreeMap<u32, Open>,
    woken: Queue,
    /// The results that no activation has had yet, in the order of their coming.
    pub arrived: VecDeque<Arrived>,
    /// For each `acquire` that has not been dropped.
    permits: BTreeMap<u32, Rc<RefCell<Option<Permit>>>>,
}

/// The result of one command.
pub(super) struct Arrived {
    pub number: u32,
    pub outcome: Outcome,
    /// How many signals had come before it, and whether a cancellation had.
    pub after_signals: u32,
    pub is_after_cancellation: bool,
}

struct Open {
    work: Work,
    side: Branch,
    waker: Waker,
    is_step_or_child: bool,
}

struct Enqueue(u32, Queue);

impl Wake for Enqueue {
    fn wake(self: Arc<Self>) {
        self.1.lock().expect("nothing panics while holding the lock").push_back(self.0);
    }
}

impl Waits {
    /// Each command is the bare side of a join that has its number. So its result is held, and does not count as received.
    pub fn begin(&mut self, number: u32, wait: &Wait, flow: &Flow) {
        let side = Branch::default().fork(number.into(), Relation::Joined, branch::Work::Single);
        let waker = Arc::new(Enqueue(number, self.woken.clone())).into();
        let work = work_of(wait, flow.clone(), || self.permits.entry(number).or_default().clone());
        let is_step_or_child = matches!(wait, Wait::Chain(_) | Wait::Child { .. } | Wait::Map { .. });
        self.open.insert(number, Open { work, side, waker, is_step_or_child });
        self.poll(number, flow);
    }

    pub fn poll_woken(&mut self, flow: &Flow) {
        let next = |queue: &Queue| queue.lock().expect("nothing panics while holding the lock").pop_front();
        while let Some(number) = next(&self.woken) {
            self.poll(number, flow);
        }
    }

    fn poll(&mut self, number: u32, flow: &Flow) {
        let Some(Open { work, side, waker, .. }) = self.open.get_mut(&number) else { return };
        if let Poll::Ready(outcome) = flow.within(side, || work.as_mut().poll(&mut Context::from_waker(waker))) {
            self.open.remove(&number);
            let inbox = &flow.exchange().inbox;
            let (after_signals, is_after_cancellation) = (inbox.arrivals, inbox.is_cancelled);
            self.arrived.push_back(Arrived { number, outcome, after_signals, is_after_cancellation });
        }
    }

    /// If the command is a chain that is still open, [`end`](Self::end) leaves its effects standing.
    pub fn keep_effects(&self, number: u32, flow: &Flow) {
        self.open.get(&number).into_iter().for_each(|open| open.side.outlive(flow.round()));
    }

    pub fn holds_permit(&self, number: u32) -> bool {
        self.permits.get(&number).is_some_and(|place| place.borrow().is_some())
    }

    pub fn is_open_step_or_child(&self, number: u32) -> bool {
        self.open.get(&number).is_some_and(|open| open.is_step_or_child)
    }

    /// Drops the command's future, or its result, or its permit.
    pub fn end(&mut self, number: u32) {
        self.permits.remove(&number);
        if self.open.remove(&number).is_none() {
            self.arrived.retain(|other| other.number != number);
        }
    }
}

/// The node has no type for a worker's values.
pub(super) fn target(hop: Hop, key: &str, input_type: fn(Reader) -> InputType) -> Target {
    Target::new(hop, key, input_type(Reader::of::<serde_json::Value>()))
}

fn work_of(wait: &Wait, flow: Flow, place_for_permit: impl FnOnce() -> Rc<RefCell<Option<Permit>>>) -> Work {
    match wait {
        Wait::Chain(steps) => match steps.retry() {
            None => Box::pin(run_chain(steps, flow)),
            Some(retry) => {
                let steps = steps.clone();
                Box::pin(async move { flow.retry(retry, || Own { future: run_chain(&steps, flow.clone()) }).await })
            }
        },
        &Wait::Sleep { until_ms } => {
            let time = UNIX_EPOCH + Duration::from_millis(until_ms);
            Box::pin(async move { flow.sleep_until(time).await.map(|()| NULL) })
        }
        // Only a cancellation ends this future. The proxy takes the signal for it, as it builds an activation.
        Wait::Signal(name) => {
            let awaitable = Awaitable::Signal(name.clone());
            Box::pin(async move { flow.awaitable(awaitable, |_, _| None).await })
        }
        Wait::Child { hop, id, input, purpose } => {
            let (child, id, input, purpose) = (target(*hop, id, InputType::Child), id.clone(), input.clone(), *purpose);
            Box::pin(async move {
                let (_, output) = flow.run_child(flow.round(), || child, &id, || Ok(input), purpose).await?;
                Ok(if purpose == Purpose::Start { NULL } else { output })
            })
        }
        Wait::Map { service, batch, settings, .. } => {
            let (built, number, service, batch, settings) =
                (flow.round(), flow.next_map(), service.clone(), batch.clone(), *settings);
            Box::pin(async move {
                flow.run_map((built, number, &service), (&batch, settings), Reader::of::<serde_json::Value>()).await
            })
        }
        Wait::Acquire { limiter, key } => {
            let (limiter, key, place) = (limiter.clone(), key.clone(), place_for_permit());
            Box::pin(async move {
                place.replace(Some(flow.acquire_by_name(&limiter, &key).await?));
                Ok(NULL)
            })
        }
        Wait::Compensate => Box::pin(async move { flow.compensate().await.map(|()| NULL) }),
    }
}

fn run_chain(steps: &Steps, flow: Flow) -> impl Future<Output = Outcome> + use<> {
    let (mut route, mut undos) = (Route::default(), Vec::with_capacity(steps.undos.len()));
    let mut named = steps.undos.iter().peekable();
    for (number, (&hop, key)) in steps.hops.iter().zip(steps.keys.iter()).enumerate() {
        let mut step = target(hop, key, InputType::Step);
        route.push(&step);
        if let Some(&(_, undo)) = named.next_if(|(undone, _)| *undone as usize == number) {
            step.hop.handler = undo;
            undos.push((number, step));
        }
    }
    let built = flow.round();
    flow.run_chain(built, Ok(steps.input.clone()), route, undos).map_ok(|(_, output)| output)
}
