//! Doing several things at once.
//!
//! Results reach the code one at a time, in the journal's order, so a replay picks the same winner of every race.

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    task::{Context, Poll},
    time::Duration,
};

pub use futures_util::future::Either;
use futures_util::{FutureExt, StreamExt, future, stream::FuturesOrdered};

use super::{
    Failure, Flow, Relation,
    branch::{Branch, Own, Work},
    losers::Join,
};
use crate::door::{self, Guarded};

impl Flow {
    /// Runs both at once, and waits for both.
    pub fn join<A: IntoFuture, B: IntoFuture>(
        &self,
        left: A,
        right: B,
    ) -> impl Future<Output = (A::Output, B::Output)> {
        let future = async move {
            let mut join = Join::begin(self);
            let both = pin!(future::join(joined(&mut join, left), joined(&mut join, right)));
            self.begin_wait().await;
            let (left, right) = join.run(both).await;
            join.hand_over();
            (hand_back(left), hand_back(right))
        };
        Own { future }
    }

    /// Runs all at once, and gives their results in the same order.
    pub fn join_all<A: IntoFuture>(&self, all: impl IntoIterator<Item = A>) -> impl Future<Output = Vec<A::Output>> {
        let future = async move {
            let mut join = Join::begin(self);
            // `future::join_all` polls every member of a short list for each result, and so all of a nest of short lists.
            let branches: FuturesOrdered<_> = all.into_iter().map(|work| joined(&mut join, work)).collect();
            self.begin_wait().await;
            let results: Vec<_> = join.run(branches.collect()).await;
            join.hand_over();
            results.into_iter().map(hand_back).collect()
        };
        Own { future }
    }

    /// Runs both at once, until one is done. A losing timer is withdrawn, and a losing child is cancelled. A losing
    /// chain cannot be called back: it runs to its end, and then its own undos run. A result that the loser's code had
    /// received already is not undone unless the run fails.
    pub fn race<A: IntoFuture, B: IntoFuture>(
        &self,
        left: A,
        right: B,
    ) -> impl Future<Output = Either<A::Output, B::Output>> {
        let future = async move {
            let (winner, loser) = {
                let (mut left, mut right) = (pin!(branch(left)), pin!(branch(right)));
                self.begin_wait().await;
                let number = self.next_fork();
                let side = |work| self.exchange().branch.fork(number, Relation::Rivals, work);
                let (on_left, on_right) = (side(Work::of::<A>()), side(Work::of::<B>()));
                let winner = poll_fn(|context| {
                    if let Poll::Ready(winner) = self.within(&on_left, || left.as_mut().poll(context)) {
                        return Poll::Ready(Either::Left(winner));
                    }
                    self.within(&on_right, || right.as_mut().poll(context)).map(Either::Right)
                });
                let (winner, loser) = match winner.await {
                    Either::Left(winner) => (Either::Left(self.leave(&on_left, hand_back(winner))), on_right),
                    Either::Right(winner) => (Either::Right(self.leave(&on_right, hand_back(winner))), on_left),
                };
                loser.lose();
                self.exchange().in_worker.iter_mut().for_each(|commands| commands.tell_of_losses(number));
                (winner, loser)
            };
            loser.outlive(self.round());
            winner
        };
        Own { future }
    }

    /// The number of a race or a join that begins now.
    pub(super) fn next_fork(&self) -> u64 {
        let mut exchange = self.exchange();
        exchange.forks += 1;
        exchange.forks
    }

    /// Brings the output of a side that is done to the branch around it.
    pub(super) fn leave<T>(&self, side: &Branch, output: T) -> T {
        side.finish::<T>();
        self.exchange().branch.add_signals(side.take_signals());
        output
    }

    pub(super) fn within<T>(&self, side: &Branch, poll: impl FnOnce() -> T) -> T {
        let outer = std::mem::replace(&mut self.exchange().branch, side.clone());
        side.move_into(&outer);
        let polled = poll();
        self.exchange().branch = outer;
        polled
    }

    /// Races `work` against a timer, and gives `None` if the timer wins.
    pub fn timeout<T>(
        &self,
        span: Duration,
        work: impl IntoFuture<Output = Result<T, Failure>>,
    ) -> impl Future<Output = Result<Option<T>, Failure>> {
        let future = self.race(work, self.sleep(span)).map(|winner| match winner {
            Either::Left(result) => result.map(Some),
            Either::Right(slept) => slept.map(|()| None),
        });
        Own { future }
    }
}

/// Branches are often alike. If each held something that panics when dropped, dropping them together would abort.
fn branch<A: IntoFuture>(work: A) -> impl Future<Output = Guarded<A::Output>> {
    Guarded::new(work.into_future()).map(|ending| Guarded::new(ending.unwrap_or_else(door::pass_on)))
}

pin_project_lite::pin_project! {
    /// An `async` block would hold its work twice, and so double in size with each level of joins.
    struct OnSide<'a, F> {
        flow: &'a Flow,
        side: Branch,
        #[pin]
        work: F,
    }
}

impl<T, F: Future<Output = Guarded<T>>> Future for OnSide<'_, F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<F::Output> {
        let this = self.project();
        let polled = this.flow.within(this.side, || this.work.poll(context));
        if polled.is_ready() {
            this.side.finish::<T>();
        }
        polled
    }
}

fn joined<'a, A: IntoFuture>(join: &mut Join<'a>, work: A) -> impl Future<Output = Guarded<A::Output>> + use<'a, A> {
    let flow = join.flow;
    flow.exchange().has_begun_chain = false;
    let work = branch(work);
    let kind = if flow.exchange().has_begun_chain { Work::Single } else { Work::of::<A>() };
    OnSide { flow, side: join.add_side(kind), work }
}

fn hand_back<T>(result: Guarded<T>) -> T {
    result.consume(|result| result).unwrap_or_else(door::pass_on)
}
