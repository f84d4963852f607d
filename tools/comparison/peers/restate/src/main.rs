//! The checkout as a Restate deployment, in two forms. The path of the request picks one.

mod checkout;

use checkout::{Order, Outcome};
use restate_sdk::prelude::*;
use std::collections::HashMap;
use std::sync::Mutex;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// One service's state for one key.
struct Counter;

#[object]
impl Counter {
    #[handler]
    async fn add(&self, context: ObjectContext<'_>, count: u64) -> Result<u64, TerminalError> {
        let total = context.get::<u64>("total").await?.unwrap_or(0) + count;
        context.set("total", total);
        Ok(total)
    }
}

/// Calls a virtual object for each step that has state.
struct Objects;

#[workflow]
impl Objects {
    #[handler]
    async fn run(&self, context: WorkflowContext<'_>, Json(order): Json<Order>) -> HandlerResult<Json<Outcome>> {
        let add =
            |service, key, count| context.object_client::<CounterClient>(format!("{service}.{key}")).add(count).call();
        checkout::run(&context, order, add).await
    }
}

/// Journals each step, and keeps no state in Restate. Seats are numbered in memory.
#[derive(Default)]
struct Bare {
    seats_held: Mutex<HashMap<String, u64>>,
}

#[workflow(journal_retention = "0s")]
impl Bare {
    #[handler]
    async fn run(&self, context: WorkflowContext<'_>, Json(order): Json<Order>) -> HandlerResult<Json<Outcome>> {
        let add = |service, key, count| context.run(move || async move { Ok(self.add_in_memory(service, key, count)) });
        checkout::run(&context, order, add).await
    }
}

impl Bare {
    fn add_in_memory(&self, service: &str, key: String, count: u64) -> u64 {
        if service != "seat-hold" {
            return count;
        }
        let mut seats_held = self.seats_held.lock().expect("no holder of this lock panics");
        *seats_held.entry(key).and_modify(|held| *held += count).or_insert(count)
    }
}

#[tokio::main]
async fn main() -> std::io::Result<()> {
    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind(([127, 0, 0, 1], 9080).into())?;
    let endpoint = Endpoint::builder().bind(Counter).bind(Objects).bind(Bare::default()).build();
    HttpServer::new(endpoint).serve(socket.listen(1024)?).await;
    Ok(())
}
