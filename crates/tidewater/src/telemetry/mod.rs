//! What a node tells the tools around it: logs, the latency of its answers, and traces.

mod collector;
mod logs;
mod sampling;
mod spans;
mod tracer;

use std::time::Instant;

use futures_util::FutureExt;
pub use logs::start_logging;
use tidewater_node::Answers;
pub use tracer::Tracer;

pub use self::sampling::TraceHeaders;
use crate::http::Response;

tokio::task_local! {
    /// It reaches `Client::start` this way so that an application's routes need not pass it on.
    static CALLER: Option<TraceHeaders>;
}

/// Wraps each request to the application's routes. It is on the hot path.
pub fn observe(
    caller: Option<TraceHeaders>,
    answering: impl Future<Output = Response>,
) -> impl Future<Output = Response> {
    let began = Instant::now();
    on_call_from(caller, answering)
        .inspect(move |response| Answers::record(response.status().as_u16(), began.elapsed()))
}

/// The workflows that `route` starts join the caller's trace.
pub fn on_call_from<F: Future>(caller: Option<TraceHeaders>, route: F) -> impl Future<Output = F::Output> {
    CALLER.scope(caller, route)
}
