//! A route of the application's own, which signals a run, and starts it first if there is none.

use std::time::Duration;

use axum::{
    Router,
    extract::{Path, State},
    http::HeaderMap,
    routing::put,
};
use tidewater::{
    Application, ClientError, Failure, Flow, Program, Signal, Until, Workflow,
    http::{Ingress, Problem},
};

static CART: Workflow<String, u32> = Workflow::new("shop", "cart");
static ADD: Signal<u32> = Signal::new("add");

async fn cart(flow: Flow, _: String) -> Result<u32, Failure> {
    Ok(flow.signal(&ADD).await? + flow.signal(&ADD).await?)
}

async fn add(State(it): State<Ingress>, Path((id, ms)): Path<(String, u64)>, headers: HeaderMap) -> Result<String, Problem> {
    it.token.caller(&headers)?;
    // Stands for asking another system for the price.
    tokio::time::sleep(Duration::from_millis(ms)).await;
    let delivery = match it.client.signal(&CART, &id, &ADD, "item-1", &7).await {
        Err(ClientError::NotFound) => {
            it.client.start(&CART, &id, &"ada".to_owned(), Until::Accepted).await?;
            let mut second = it.client.signal(&CART, &id, &ADD, "item-1", &7).await;
            // "The same request may be sent again."
            for _ in 0..20 {
                if matches!(second, Err(ClientError::Unavailable(_))) {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    second = it.client.signal(&CART, &id, &ADD, "item-1", &7).await;
                }
            }
            second
        }
        other => other,
    };
    Ok(format!("{:?}", delivery?))
}

fn routes(ingress: Ingress) -> Router {
    Router::new().route("/carts/{id}/{ms}", put(add)).with_state(ingress)
}

fn main() -> std::process::ExitCode {
    Program::new(Application::new().workflow(&CART, cart)).routes(routes).main()
}
