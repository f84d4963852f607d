//! Streams: items that a workflow, or a call under way, writes for its run's readers without waiting.
//!
//! This only gathers the items. The run's home numbers and stores them, and shows each once it is durable.

use std::{cell::RefCell, marker::PhantomData};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Execution, Flow, Value, Workflow, call_queue::is_in_call, flow::Exchange};
use crate::{Layout, Request, RunOrder, StreamRead, value};

thread_local! {
    /// What the call that is being polled on this thread has written.
    static EMITTED: RefCell<Vec<Emitted>> = const { RefCell::new(vec![]) };
}

/// Names a stream that each run of a workflow has, with the type of its items.
pub struct Stream<V> {
    name: &'static str,
    items: PhantomData<fn(V) -> V>,
}

impl<V: Value> Stream<V> {
    /// Declares a stream.
    pub const fn new(name: &'static str) -> Self {
        Stream { name, items: PhantomData }
    }

    /// The name that it was declared with.
    pub const fn name(&self) -> &'static str {
        self.name
    }

    fn item(&self, value: &V) -> Emitted {
        let value = value::encode(value).unwrap_or_else(|error| panic!("cannot emit to `{}`: {error}", self.name));
        Emitted { stream: self.name.into(), value }
    }
}

/// An item on its way to its stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub struct Emitted {
    pub stream: String,
    pub value: Bytes,
}

/// Writes an item to a stream of the run that this call is for, without waiting. If the call fails or is made again,
/// readers are told that its items so far are void.
///
/// It panics unless it is called by a plain step's function, or by an effect's `call` or `resolve` itself. A task or thread
/// that those spawn must hand its items back through a channel.
pub fn emit<V: Value>(stream: &Stream<V>, value: &V) {
    assert!(
        is_in_call(),
        "only a call's own future can emit to `{}`. In a workflow write `flow.emit`, and from a spawned task send the \
         item back through a channel",
        stream.name
    );
    let item = stream.item(value);
    EMITTED.with_borrow_mut(|items| items.push(item));
}

/// A host must call this after each poll of a call, on the same thread.
#[doc(hidden)]
#[inline]
pub fn take_emitted() -> Vec<Emitted> {
    EMITTED.take()
}

impl Flow {
    /// Writes an item to this run's stream, without waiting. Readers get it once all that led to it is durable. A value that
    /// cannot be encoded pauses the run.
    pub fn emit<V: Value>(&self, stream: &Stream<V>, value: &V) {
        let item = stream.item(value);
        if self.is_in_worker() {
            return self.tell_of_item(&item);
        }
        let mut exchange = self.exchange();
        // A worker's items count as part of its decisions.
        exchange.usage.add_decision(item.stream.len() + item.value.len());
        exchange.emit(item);
    }
}

impl Exchange {
    /// The action that first ran this code has logged the item, so a replay does not.
    pub(super) fn emit(&mut self, item: Emitted) {
        let is_new = !self.patches.is_replaying() || crate::mutant("a-replay-emits-again");
        if self.usage.allows_item(item.value.len()) && is_new {
            self.rare.emitted.push(item);
        }
    }
}

impl Execution {
    /// What the code has emitted since this was last called. The action that is being logged must hold it.
    #[inline]
    pub fn take_emitted(&self) -> Option<Vec<Emitted>> {
        let rare = &mut self.flow.exchange().rare;
        Some(std::mem::take(&mut rare.if_used_mut()?.emitted)).filter(|items| !items.is_empty())
    }
}

impl<Input: Value, Output: Value> Workflow<Input, Output> {
    /// The request for the next page of a stream of the workflow with this id.
    pub fn read_stream(&self, layout: &Layout, id: &str, read: StreamRead) -> Request {
        self.order(layout, id, RunOrder::ReadStream(read))
    }
}
