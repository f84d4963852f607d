//! The wakers that a workflow's code has left with the runtime.

use std::{
    collections::BTreeMap,
    task::{Context, Waker},
};

use super::Failure;
use crate::door::Guarded;

/// A workflow's own combinators may poll with wakers of their own.
pub(super) struct KeptWaker(Guarded<Waker>);

impl KeptWaker {
    pub fn of(context: &Context) -> KeptWaker {
        KeptWaker(Guarded::new(context.waker().clone()))
    }

    pub fn will_wake(&self, context: &Context) -> bool {
        self.0.with(|waker| waker.will_wake(context.waker())) == Ok(true)
    }

    pub fn wake(self) -> Result<(), Failure> {
        self.0.consume(Waker::wake)
    }
}

/// By the position that each waits for. Most workflows await one thing at a time, and that takes no allocation.
#[derive(Default)]
pub(super) struct Wakers {
    /// Set only while there are no others.
    only: Option<(u32, KeptWaker)>,
    several: BTreeMap<u32, KeptWaker>,
}

impl Wakers {
    pub fn insert(&mut self, position: u32, waker: KeptWaker) {
        match self.only.take() {
            Some(other) if other.0 != position => self.several.extend([other, (position, waker)]),
            _ if self.several.is_empty() => self.only = Some((position, waker)),
            _ => _ = self.several.insert(position, waker),
        }
    }

    pub fn remove(&mut self, position: u32) -> Option<KeptWaker> {
        self.only.take_if(|only| only.0 == position).map(|only| only.1).or_else(|| self.several.remove(&position))
    }

    /// In the order of their positions.
    pub fn take_all(&mut self) -> impl Iterator<Item = KeptWaker> + use<> {
        self.only.take().into_iter().chain(std::mem::take(&mut self.several)).map(|(_, waker)| waker)
    }
}
