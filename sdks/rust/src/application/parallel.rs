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

use super::{Failure, Flow, Relation, branch::Branch, losers::Join, signal::is_signal_wait};
use crate::door::{self, Guarded};

impl Flow {
    /// Runs both at once, and waits for both.
    pub async fn join<A: IntoFuture, B: IntoFuture>(&self, left: A, right: B) -> (A::Output, B::Output) {
        let (side, join) = (self.fork(Relation::Joined), Join(self, self.exchange().forks));
        let both = pin!(future::join(joined(self, side(), left), joined(self, side(), right)));
        self.begin_wait().await;
        let (left, right) = both.await;
        join.hand_over();
        (hand_back(left), hand_back(right))
    }

    /// Runs all at once, and gives their results in the same order.
    pub async fn join_all<A: IntoFuture>(&self, all: impl IntoIterator<Item = A>) -> Vec<A::Output> {
        let (side, join) = (self.fork(Relation::Joined), Join(self, self.exchange().forks));
        // `future::join_all` polls every member of a short list for each result, and so all of a nest of short lists.
        let branches: FuturesOrdered<_> = all.into_iter().map(|work| joined(self, side(), work)).collect();
        self.begin_wait().await;
        let results: Vec<_> = branches.collect().await;
        join.hand_over();
        results.into_iter().map(hand_back).collect()
    }

    /// Runs both at once, until one is done. A losing timer is withdrawn, and a losing child is cancelled. A losing
    /// chain cannot be called back: it runs to its end, and then its own undos run. A result that the loser's code had
    /// received already is not undone unless the run fails.
    pub async fn race<A: IntoFuture, B: IntoFuture>(&self, left: A, right: B) -> Either<A::Output, B::Output> {
        let (mut left, mut right) = (pin!(branch(left)), pin!(branch(right)));
        self.begin_wait().await;
        let side = self.fork(Relation::Rivals);
        let (on_left, on_right) = (side(), side());
        let winner = poll_fn(|context| {
            if let Poll::Ready(winner) = self.within(&on_left, || left.as_mut().poll(context)) {
                return Poll::Ready(Either::Left(winner));
            }
            self.within(&on_right, || right.as_mut().poll(context)).map(Either::Right)
        });
        let (winner, loser) = match winner.await {
            Either::Left(winner) => (Either::Left(hand_back(winner)), on_right),
            Either::Right(winner) => (Either::Right(hand_back(winner)), on_left),
        };
        loser.lose();
        self.exchange().in_worker.iter_mut().for_each(|commands| commands.end_race(loser.number()));
        winner
    }

    fn fork(&self, sides_are: Relation) -> impl Fn() -> Branch + use<> {
        let mut exchange = self.exchange();
        exchange.forks += 1;
        exchange.branch.fork(exchange.forks, sides_are)
    }

    pub(super) fn within<T>(&self, side: &Branch, poll: impl FnOnce() -> T) -> T {
        let outer = std::mem::replace(&mut self.exchange().branch, side.clone());
        let polled = poll();
        self.exchange().branch = outer;
        polled
    }

    /// Races `work` against a timer, and gives `None` if the timer wins.
    pub async fn timeout<T>(
        &self,
        span: Duration,
        work: impl IntoFuture<Output = Result<T, Failure>>,
    ) -> Result<Option<T>, Failure> {
        match self.race(work, self.sleep(span)).await {
            Either::Left(result) => result.map(Some),
            Either::Right(slept) => slept.map(|()| None),
        }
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

impl<F: Future> Future for OnSide<'_, F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<F::Output> {
        let this = self.project();
        this.flow.within(this.side, || this.work.poll(context))
    }
}

fn joined<A: IntoFuture>(flow: &Flow, side: Branch, work: A) -> impl Future<Output = Guarded<A::Output>> {
    flow.exchange().has_begun_chain = false;
    let work = branch(work);
    if flow.exchange().has_begun_chain || is_signal_wait::<A>() {
        side.mark_as_bare();
    }
    OnSide { flow, side, work }
}

fn hand_back<T>(result: Guarded<T>) -> T {
    result.consume(|result| result).unwrap_or_else(door::pass_on)
}
