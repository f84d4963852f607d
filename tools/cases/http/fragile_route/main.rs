//! Two routes of the application's own, of which one overflows its stack.

use std::hint::black_box;

use axum::{Router, routing::get};
use tidewater::{Application, Failure, Flow, Program, Workflow, http::Ingress};

static IDLE: Workflow<(), ()> = Workflow::new("shop", "idle");

async fn idle(_: Flow, (): ()) -> Result<(), Failure> {
    Ok(())
}

fn depth() -> u64 {
    let frame = black_box([0u8; 4096]);
    if black_box(true) { depth() + u64::from(black_box(frame)[0]) } else { 0 }
}

fn routes(_: Ingress) -> Router {
    Router::new().route("/v1/reports/{id}", get(async || depth().to_string())).route("/v1/orders/{id}", get(async || "an order"))
}

fn main() -> std::process::ExitCode {
    Program::new(Application::new().workflow(&IDLE, idle)).routes(routes).main()
}
