//! Messages from outside to a running workflow.

use std::marker::PhantomData;

use bytes::Bytes;

use super::{Awaitable, Failure, Flow, SignalId, Value, branch::SignalWait, flow::Exchange, inbox::UnreadSignal};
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
        let future = async move {
            if !self.is_in_worker() {
                let read = |sent: &[u8]| value::decode_stored::<V>(sent).map(drop).map_err(|error| error.to_string());
                self.exchange().inbox.note_reader(name, read);
            }
            let (_, sent) = self.receive_signal(name).await?;
            Ok(self
                .decode_sent(&sent)
                .unwrap_or_else(|error| door::pass_on(Failure::defect(format!("signal `{name}` is {error}")))))
        };
        SignalWait { future }
    }

    /// Gives the signal's value, after the number of its arrival or, in a worker, of the command that took it.
    pub(super) async fn receive_signal(&self, name: &str) -> Result<(u32, Bytes), Failure> {
        if self.is_in_worker() {
            return Box::pin(self.ask_for_signal(name)).await;
        }
        self.awaitable(Awaitable::Signal(name.into()), |inbox, _| inbox.has_to_take(name).then_some(())).await?;
        let exchange = &mut *self.exchange();
        let signal = exchange.inbox.take_signal(name).expect("it was there in this poll");
        let taken = (signal.arrival, signal.value.clone());
        exchange.hand_over_signal(signal);
        Ok(taken)
    }
}

impl Exchange {
    /// Gives a signal to whatever is polling: a join, or else the workflow's own code.
    pub(super) fn hand_over_signal(&mut self, signal: UnreadSignal) {
        if let Some(join) = self.branch.holder() {
            self.inbox.hold(join, signal);
        } else if self.branch.is_in_join() {
            self.branch.add_signals([TakenSignal::new(Source::Inbox(signal.to_id()), &signal.value)]);
        }
    }
}

/// A signal that code on a side of a join has received.
#[derive(Debug)]
pub(super) struct TakenSignal {
    pub source: Source,
    pub has_value: bool,
}

#[derive(Debug)]
pub(super) enum Source {
    Inbox(SignalId),
    /// In a worker, the command with this number.
    Command(u32),
}

impl TakenSignal {
    pub fn new(source: Source, value: &[u8]) -> TakenSignal {
        TakenSignal { source, has_value: value != b"null" }
    }
}
