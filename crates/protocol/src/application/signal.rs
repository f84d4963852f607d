//! Messages from outside to a running workflow.

use std::marker::PhantomData;

use super::{Awaitable, Failure, Flow, Value};
use crate::{door, value};

/// Names a kind of message that a workflow can wait for.
pub struct Signal<V> {
    name: &'static str,
    values: PhantomData<fn(V) -> V>,
}

impl<V: Value> Signal<V> {
    /// Declares a signal. Journals refer to it by its name.
    pub const fn new(name: &'static str) -> Self {
        Signal { name, values: PhantomData }
    }

    /// The name that it was declared with.
    pub const fn name(&self) -> &'static str {
        self.name
    }
}

impl Flow {
    /// Takes the oldest signal of this kind that has not been taken, waiting for one if need be. A wait that loses a
    /// race takes none. One that this build cannot read pauses the run, since its sender has been told that it is safe.
    pub async fn signal<V: Value>(&self, signal: &Signal<V>) -> Result<V, Failure> {
        let name = signal.name;
        let sent = self.awaitable(Awaitable::Signal(name.into()), |inbox, _| inbox.take_signal(name)).await?;
        Ok(value::decode(&sent)
            .unwrap_or_else(|error| door::pass_on(Failure::defect(format!("signal `{name}` is {error}")))))
    }
}
