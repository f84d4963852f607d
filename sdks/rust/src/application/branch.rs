//! Where among its races, joins and retries a workflow asked for something, and so who gets the result.
//!
//! A result that passes only through the runtime's own futures on its way to a join is held by that join. No code of the
//! workflow's has seen it, so it can be revoked. Any other result counts as received, and can at most be named.

use std::{
    any::type_name,
    cell::{Cell, RefCell},
    iter::successors,
    pin::Pin,
    rc::Rc,
    task::{Context, Poll},
};

use super::{Chain, Failure, compensation::Round, signal::TakenSignal};

/// The side of each race or join that some code is in, from the innermost outwards.
#[derive(Clone, Debug, Default)]
pub(crate) struct Branch(Option<Rc<Fork>>);

#[derive(Debug)]
struct Fork {
    /// Where it was last polled.
    outer: RefCell<Branch>,
    number: u64,
    sides_are: Relation,
    work: Work,
    stage: Cell<Stage>,
    /// The signals that its code has received since it last sent anything. Its output may be their only trace.
    signals: RefCell<Vec<TakenSignal>>,
}

/// Of the sides of one fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Relation {
    Rivals,
    Joined,
    /// It has one side.
    Alone,
}

/// What one side consists of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Work {
    /// It may have code of the workflow's.
    Opaque,
    /// A chain or a wait for a signal, and nothing more.
    Single,
    /// Any other future of the runtime's own.
    Nested,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Running,
    Done,
    /// Its output will never reach the code.
    Lost,
    /// It lost a race in this round, and the race has dropped all that it owned. What is still alive was only borrowed.
    Outlived(Round),
}

/// A join that holds results.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Holder {
    pub join: u64,
    /// The results came from sides that are [`Work::Nested`], which runtime version 22 counts as received.
    pub is_nested: bool,
}

impl Holder {
    /// A proxy holds each command's result as a join with that command's number would.
    pub fn of_command(number: u32) -> Holder {
        Holder { join: number.into(), is_nested: false }
    }
}

impl Work {
    /// `TypeId` cannot tell, since the types are generic and borrow.
    pub fn of<A>() -> Work {
        let mut name = type_name::<A>();
        while let Some(boxed) = name.strip_prefix(name_before_unit::<Pin<Box<()>>>()) {
            name = boxed;
        }
        let signal_wait = name_before_unit::<SignalWait<()>>();
        let own = [name_before_unit::<Chain<(), ()>>(), name_before_unit::<Own<()>>(), signal_wait];
        if type_name::<A>().starts_with(signal_wait) {
            Work::Single
        } else if own.into_iter().any(|own| name.starts_with(own)) {
            Work::Nested
        } else {
            Work::Opaque
        }
    }
}

fn name_before_unit<Generic>() -> &'static str {
    type_name::<Generic>().trim_end_matches(['(', ')', ',', ' ', '>'])
}

/// Declares a future that only gives another a name that [`Work::of`] knows.
macro_rules! named_future {
    ($(#[$documentation:meta])* $name:ident) => {
        pin_project_lite::pin_project! {
            $(#[$documentation])*
            pub(super) struct $name<F> {
                #[pin]
                pub future: F,
            }
        }

        impl<F: Future> Future for $name<F> {
            type Output = F::Output;

            fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<F::Output> {
                self.project().future.poll(context)
            }
        }
    };
}

named_future! {
    /// A future that shows its results to no code of the workflow's, except on sides that it marks as [`Work::Opaque`].
    Own
}

named_future! {
    /// That of a wait for a signal.
    SignalWait
}

impl Branch {
    /// Makes one side of a fork that begins here.
    pub(super) fn fork(&self, number: u64, sides_are: Relation, work: Work) -> Branch {
        let (stage, signals) = (Cell::new(Stage::Running), RefCell::default());
        Branch(Some(Rc::new(Fork { outer: self.clone().into(), number, sides_are, work, stage, signals })))
    }

    /// For a side that is being polled. A future that one race has borrowed may go on elsewhere.
    pub(super) fn move_into(&self, outer: &Branch) {
        self.0.iter().for_each(|fork| _ = fork.outer.replace(outer.clone()));
    }

    /// The join that a result given here reaches before any code of the workflow's.
    pub(super) fn holder(&self) -> Option<Holder> {
        let mut own = self.forks().take_while(|fork| fork.work != Work::Opaque);
        let fork = own.find(|fork| fork.sides_are == Relation::Joined)?;
        Some(Holder { join: fork.number, is_nested: fork.work == Work::Nested })
    }

    /// This side has given an `Output`.
    pub(super) fn finish<Output>(&self) {
        let Some(fork) = &self.0 else { return };
        fork.stage.set(Stage::Done);
        if [type_name::<()>(), type_name::<Result<(), Failure>>()].contains(&type_name::<Output>()) {
            // Code that takes a value and gives none has put it somewhere else.
            fork.signals.borrow_mut().retain(|signal| !signal.has_value);
        }
    }

    pub(super) fn is_done(&self) -> bool {
        self.0.as_ref().is_some_and(|fork| fork.stage.get() == Stage::Done)
    }

    pub(super) fn lose(&self) {
        self.0.iter().for_each(|fork| fork.stage.set(Stage::Lost));
    }

    /// For the loser of a race, once its future is dropped.
    pub(super) fn outlive(&self, round: Round) {
        self.0.iter().for_each(|fork| fork.stage.set(Stage::Outlived(round)));
    }

    /// The side of a race that is over, and was lost.
    pub(super) fn lost() -> Branch {
        let side = Branch::default().fork(0, Relation::Rivals, Work::Opaque);
        side.lose();
        side
    }

    pub(super) fn is_in_fork(&self) -> bool {
        self.0.is_some()
    }

    pub(super) fn is_in_join(&self) -> bool {
        self.forks().any(|fork| fork.sides_are == Relation::Joined)
    }

    /// Whether the code on the `other` branch follows from what was received here: it is on the same side of each race and
    /// join, or comes after it.
    pub(super) fn has_reached(&self, other: &Branch) -> bool {
        self.forks().all(|fork| {
            let is_over = match fork.sides_are {
                Relation::Rivals => fork.stage.get() == Stage::Done,
                Relation::Joined => fork.outer.borrow().is_done(),
                Relation::Alone => true,
            };
            is_over || other.forks().any(|shared| Rc::ptr_eq(&fork, &shared))
        })
    }

    /// Whether it is inside any side whose output will never reach the code.
    pub(super) fn has_lost(&self) -> bool {
        self.forks().any(|fork| matches!(fork.stage.get(), Stage::Lost | Stage::Outlived(_)))
    }

    /// Whether a future that was last polled here, and is still alive, was only borrowed by the loser of a race, with no
    /// compensation since. Its code then keeps its effects.
    pub(super) fn is_outlived(&self, round: Round) -> bool {
        self.forks().any(|fork| fork.stage.get() == Stage::Outlived(round))
    }

    pub(super) fn add_signals(&self, signals: impl IntoIterator<Item = TakenSignal>) {
        if let Some(fork) = &self.0 {
            fork.signals.borrow_mut().extend(signals);
        }
    }

    pub(super) fn take_signals(&self) -> Vec<TakenSignal> {
        self.0.as_ref().map(|fork| fork.signals.take()).unwrap_or_default()
    }

    /// The code here is sending a step or a child, and so has acted on its signals.
    pub(super) fn forget_signals(&self) {
        self.forks().for_each(|fork| fork.signals.borrow_mut().clear());
    }

    fn forks(&self) -> impl Iterator<Item = Rc<Fork>> {
        successors(self.0.clone(), |fork| fork.outer.borrow().0.clone())
    }
}
