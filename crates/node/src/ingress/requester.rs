//! What the cluster needs to know of the HTTP request that a route is answering: its token, its age, and its client's aim.
//!
//! It is task-local, so that an application's routes need not pass it on. A task that a route spawns has none.

use std::{
    cell::{Cell, RefCell},
    time::Instant,
};

use tidewater_protocol::{Aim, codec};

use super::line::Line;

tokio::task_local! {
    static REQUESTER: Requester;
    static AIMS: Aims;
}

struct Aims {
    sent: String,
    needed: RefCell<Option<String>>,
}

/// Runs a route whose order may act only with the aim that its client has sent. Also gives the aim that it needs, if that is another.
pub async fn with_clients_aim<Route: Future>(sent: String, route: Route) -> (Route::Output, Option<String>) {
    let running = async { (route.await, AIMS.with(|aims| aims.needed.take())) };
    AIMS.scope(Aims { sent, needed: RefCell::default() }, running).await
}

/// The aim that the route's client has sent, if that is one.
pub fn clients_aim() -> Option<Aim> {
    let decode = |Aims { sent, .. }: &Aims| {
        let bytes = (0..sent.len()).step_by(2).map(|at| u8::from_str_radix(sent.get(at..at + 2)?, 16).ok());
        codec::decode(&bytes.collect::<Option<Vec<u8>>>()?).ok()
    };
    AIMS.try_with(decode).ok()?
}

/// Says no if the client must send this aim itself, and has not.
pub fn may_use(aim: Aim) -> bool {
    may_use_encoded(|| codec::encode(&aim))
}

/// Like `may_use`, for a change that is not an order to a run. Only a client that sends aims costs the encoding.
pub fn may_use_encoded<Encoded: AsRef<[u8]>>(aim: impl FnOnce() -> Encoded) -> bool {
    let has_sent = |aims: &Aims| {
        let text: String = aim().as_ref().iter().map(|byte| format!("{byte:02x}")).collect();
        let has_sent = text == aims.sent;
        aims.needed.replace((!has_sent).then_some(text));
        has_sent
    };
    AIMS.try_with(has_sent).unwrap_or(true)
}

/// Whether the route's order has done nothing, since its client has yet to send the aim.
pub fn lacks_clients_aim() -> bool {
    AIMS.try_with(|aims| aims.needed.borrow().is_some()).unwrap_or(false)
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
