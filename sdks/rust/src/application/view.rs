//! State that a running workflow shows to clients.
//!
//! The code publishes it, and the run's home keeps the latest. So a read needs no worker. A replay publishes the same again,
//! which rolls a view back with its run and costs linked code no line of the journal.

use std::marker::PhantomData;

use bytes::Bytes;

use super::{Flow, Value};
use crate::value;

/// Names a value that a workflow publishes, and that clients can read while it runs.
pub struct View<V> {
    name: &'static str,
    values: PhantomData<fn(V) -> V>,
}

impl<V: Value> View<V> {
    /// Declares a view.
    pub const fn new(name: &'static str) -> Self {
        View { name, values: PhantomData }
    }

    /// The name that it was declared with.
    pub const fn name(&self) -> &'static str {
        self.name
    }
}

impl Flow {
    /// Shows this value to the clients that read the view, in place of any earlier one. They see it only once all that led
    /// to it is durable. A value that cannot be encoded pauses the run.
    pub fn publish<V: Value>(&self, view: &View<V>, value: &V) {
        let value = value::encode(value).unwrap_or_else(|error| panic!("cannot publish `{}`: {error}", view.name));
        if self.is_in_worker() { self.tell_of_view(view.name, &value) } else { self.set_view(view.name, value) }
    }

    pub(super) fn set_view(&self, name: &str, value: Bytes) {
        self.exchange().rare.views.insert(name.into(), value);
    }
}
