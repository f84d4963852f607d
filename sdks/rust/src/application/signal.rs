//! Messages from outside to a running workflow.

use std::{
    any::type_name,
    marker::PhantomData,
    pin::Pin,
    task::{Context, Poll},
};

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
    pub fn signal<V: Value>(&self, signal: &Signal<V>) -> impl Future<Output = Result<V, Failure>> {
        let name = signal.name;
        let wait = async move {
            let join = self.exchange().branch.join_of_bare_side();
            let sent = if self.is_in_worker() {
                Box::pin(self.ask_for_signal(name)).await?
            } else {
                let read = |sent: &[u8]| value::decode::<V>(sent).map(drop).map_err(|error| error.to_string());
                self.exchange().inbox.note_reader(name, read);
                self.awaitable(Awaitable::Signal(name.into()), |inbox, _| inbox.take_signal(name, join)).await?
            };
            Ok(value::decode(&sent)
                .unwrap_or_else(|error| door::pass_on(Failure::defect(format!("signal `{name}` is {error}")))))
        };
        SignalWait { wait }
    }
}

pin_project_lite::pin_project! {
    /// Gives the future of [`Flow::signal`] a name.
    struct SignalWait<F> {
        #[pin]
        wait: F,
    }
}

impl<F: Future> Future for SignalWait<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<F::Output> {
        self.project().wait.poll(context)
    }
}

/// Whether `Work` is a wait for a signal and nothing more. `TypeId` cannot tell, since the type is generic and borrows.
pub(super) fn is_signal_wait<Work>() -> bool {
    type_name::<Work>().starts_with(type_name::<SignalWait<()>>().trim_end_matches("()>"))
}
