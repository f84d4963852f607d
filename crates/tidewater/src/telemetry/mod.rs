//! What a node tells the tools around it: logs, the latency of its answers, and traces.

mod collector;
mod logs;
mod sampling;
mod spans;
mod tracer;

use std::time::Instant;

pub use logs::start_logging;
use tidewater_node::Answers;
pub use tracer::Tracer;

use self::sampling::TraceHeaders;
use crate::http::{Request, Response};

tokio::task_local! {
    /// It reaches `Client::start` this way so that an application's routes need not pass it on.
    static CALLER: Option<TraceHeaders>;
}

/// Wraps each request to the application's routes. It is on the hot path.
pub async fn observe<F: Future<Output = Response>>(
    request: Request,
    is_traced: bool,
    answer: impl FnOnce(Request) -> F,
) -> Response {
    let began = Instant::now();
    let caller = if is_traced { TraceHeaders::of(request.headers()) } else { None };
    let response = CALLER.scope(caller, answer(request)).await;
    Answers::record(response.status().as_u16(), began.elapsed());
    response
}
