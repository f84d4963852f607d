//! What the cluster needs to know of the HTTP request that a route is answering: its token, and its age.
//!
//! It is task-local, so that an application's routes need not pass it on. A task that a route spawns has none.

use std::{cell::Cell, time::Instant};

use super::line::Line;

tokio::task_local! {
    static REQUESTER: Requester;
}

struct Requester {
    token: Option<u32>,
    routed: Instant,
    refused: Cell<Option<Instant>>,
}

/// Runs a route. Shards refuse what it asks of them once they know that the client's token with this id is revoked.
pub fn on_behalf_of<Route: Future>(token: Option<u32>, route: Route) -> impl Future<Output = Route::Output> {
    REQUESTER.scope(Requester { token, routed: Instant::now(), refused: Cell::new(None) }, route)
}

pub fn token() -> Option<u32> {
    REQUESTER.try_with(|requester| requester.token).ok()?
}

/// A route that has heard a refusal may give its order again, and that is a new try.
pub fn note_refusal() {
    _ = REQUESTER.try_with(|requester| requester.refused.set(Some(Instant::now())));
}

/// After a look for a hang-up, a time by which this try had begun. A process that was frozen routes a request long after
/// its machine has got it.
pub fn start_of_try() -> Option<Instant> {
    let arrived = Line::of_this_route().and_then(|line| line.last_arrival());
    let start =
        |it: &Requester| it.refused.get().unwrap_or(arrived.map_or(it.routed, |arrived| arrived.min(it.routed)));
    REQUESTER.try_with(start).ok()
}
