//! How a Rust workflow asks for a map, linked or in a worker.

use std::time::Duration;

use super::{Batch, MapSettings, Part};
use crate::{
    Effect, Failure, Flow, Handler, HandlerId, Outcome, Retry, Step, Value, Workflow,
    application::{branch::Own, compensation::Round, failure::encode},
    catalog::to_milliseconds,
    frames,
    value::Reader,
};

/// How [`Flow::map`] runs its items.
#[derive(Clone, Copy, Debug)]
pub struct MapOptions {
    concurrency: u32,
    retry: Option<Retry>,
}

impl MapOptions {
    /// At most this many items at once, from 1 to 1,000.
    pub const fn concurrency(concurrency: u32) -> MapOptions {
        MapOptions { concurrency, retry: None }
    }

    /// Tries each item's step again as in [`Flow::retry`]. For a plain step it replaces the step's own rule. A workflow takes none.
    pub const fn with_retry(self, retry: Retry) -> MapOptions {
        MapOptions { retry: Some(retry), ..self }
    }
}

/// An item of a map that has failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FailedItem {
    /// Its place among the items, from 0.
    pub index: usize,
    /// That of its last try.
    pub failure: Failure,
}

/// What a map needs to know of a step or a workflow.
#[doc(hidden)]
pub struct Mapped {
    pub(in crate::application) names: [&'static str; 2],
    pub(in crate::application) is_child: bool,
    pub(in crate::application) retry: Option<Retry>,
    pub(in crate::application) deadline: Option<Duration>,
}

/// A [`PlainStep`](crate::PlainStep) or a [`Workflow`].
#[diagnostic::on_unimplemented(note = "a handler or an effect needs a key for each item, so use `flow.map_by_key`")]
pub trait Mappable {
    /// What it is given.
    type Item: Value;

    #[doc(hidden)]
    fn mapped(&self) -> Mapped;
}

impl<Input: Value, Output: Value> Mappable for Workflow<Input, Output> {
    type Item = Input;

    fn mapped(&self) -> Mapped {
        Mapped { names: [self.service, self.name], is_child: true, retry: None, deadline: None }
    }
}

/// A [`Handler`] or an [`Effect`], here or in another program.
#[diagnostic::on_unimplemented(note = "a plain step or a workflow takes no key, so use `flow.map`")]
pub trait Keyed: Step {}

impl<Input: Value, Output: Value> Keyed for Handler<Input, Output> {}
impl<Input: Value, Answer: Value, Output: Value> Keyed for Effect<Input, Answer, Output> {}

impl Flow {
    /// Runs a plain step or a child workflow once for each item, at a low priority, and gives the items that have failed, in order.
    ///
    /// An item's failure stops no other. The map itself fails only if it is cancelled, killed or too large. Outputs are dropped.
    pub fn map<M: Mappable>(
        &self,
        step: &M,
        items: &[M::Item],
        options: MapOptions,
    ) -> impl Future<Output = Result<Vec<FailedItem>, Failure>> {
        Own { future: self.map_items(self.round(), step.mapped(), (items, vec![]), options) }
    }

    /// Like [`map`](Self::map), for a handler or an effect. `key` gives the key that an item's step is sent to.
    pub fn map_by_key<S: Keyed>(
        &self,
        step: &S,
        items: &[S::Input],
        key: impl FnMut(&S::Input) -> String,
        options: MapOptions,
    ) -> impl Future<Output = Result<Vec<FailedItem>, Failure>> {
        let mapped =
            Mapped { names: [step.address().0, step.name_in_service()], is_child: false, retry: None, deadline: None };
        Own { future: self.map_items(self.round(), mapped, (items, items.iter().map(key).collect()), options) }
    }

    async fn map_items<Item: Value>(
        &self,
        built: Round,
        Mapped { names, is_child, retry, deadline }: Mapped,
        (items, keys): (&[Item], Vec<String>),
        options: MapOptions,
    ) -> Result<Vec<FailedItem>, Failure> {
        let step = names.join("/");
        assert!(!is_child || options.retry.is_none(), "a map cannot retry the workflow `{step}`; retry inside that");
        let batch = Batch { step, is_child, items: items.iter().map(encode).collect::<Result<_, _>>()?, keys };
        let (retry, deadline_ms) = (options.retry.or(retry).map(Retry::to_frame), deadline.map(to_milliseconds));
        let settings = MapSettings { concurrency: options.concurrency, retry, deadline_ms };
        let result = if self.is_in_worker() {
            self.ask_for_map(built, (&batch, settings)).await?
        } else {
            self.map_linked::<Item>(built, &batch, settings).await?
        };
        let groups: Vec<(frames::Failure, Vec<usize>)> = serde_json::from_slice(&result).expect("a node wrote it");
        let mut failed = vec![];
        for (frame, indexes) in groups {
            let failure = Failure::from(frame);
            failed.extend(indexes.into_iter().map(|index| FailedItem { index, failure: failure.clone() }));
        }
        failed.sort_by_key(|item| item.index);
        Ok(failed)
    }

    /// The settings decide when each part is asked for, so they are journaled, as they are in a worker's decision.
    async fn map_linked<Item: Value>(&self, built: Round, batch: &Batch, settings: MapSettings) -> Outcome {
        let number = self.next_map();
        let write = || serde_json::to_string(&settings).expect("it is plain data");
        let first = self.exchange().heed(HandlerId::of(super::BUILT_IN_SERVICE, &format!("map {number}")), write);
        let settings = serde_json::from_str(&first).expect("it was written here");
        self.run_map((built, number, self.shared.service.get()), (batch, settings), Reader::of::<Part<Item>>()).await
    }
}
