//! The two things that are asked of a model.

use std::{fmt::Debug, hash::Hash, thread};

use stateright::{Checker, HasDiscoveries, Model};

/// More would crowd out the tests that run alongside.
const MOST_THREADS: usize = 6;

/// Visits every state. Panics if a promise breaks, or if a state that should occur never does.
pub fn verify<M>(model: M)
where
    M: Model<State: Hash + Clone + PartialEq + Debug + Send + Sync, Action: Debug + Clone + PartialEq>,
    M: Debug + Send + Sync + 'static,
{
    let checker = search(model, HasDiscoveries::AnyFailures);
    println!("{:?}: {} states", checker.model(), checker.unique_state_count());
    checker.assert_properties();
}

/// A short execution that breaks this promise. Panics if there is none.
pub fn refute<M>(model: M, promise: &'static str) -> Vec<M::Action>
where
    M: Model<State: Hash + Clone + PartialEq + Send + Sync, Action: Debug + Clone + PartialEq>,
    M: Debug + Send + Sync + 'static,
{
    let checker = search(model, HasDiscoveries::AnyOf([promise].into()));
    let steps = checker.discovery(promise).unwrap_or_else(|| panic!("\"{promise}\" still holds")).into_actions();
    println!("{:?} breaks \"{promise}\" after {} states: {steps:?}", checker.model(), checker.unique_state_count());
    steps
}

fn search<M>(model: M, until: HasDiscoveries) -> impl Checker<M>
where
    M: Model<State: Hash + Clone + PartialEq + Send + Sync, Action: Clone + PartialEq> + Send + Sync + 'static,
{
    let threads = thread::available_parallelism().map_or(1, |cores| cores.get().min(MOST_THREADS));
    model.checker().threads(threads).finish_when(until).spawn_bfs().join()
}
