//! What `examples/skylark/README.md` promises, checked from outside against real processes.

mod awaited_steps;
mod bad_input;
mod checkouts;
mod client_token;
mod durability;
mod failures;
mod flaky_gateway;
#[path = "../harness/mod.rs"]
mod harness;
mod histories;
mod inventory;
mod workers;

use harness::Cluster;
use serde_json::{Value, json};

/// A cluster that sells flight `f`, hotel `h` and car `d`.
async fn open_shop(flags: &[&str]) -> Cluster {
    let cluster = Cluster::start(flags).await;
    let api = &cluster.api;
    tokio::join!(
        api.stock("flights/f", 5000, 20_000),
        api.stock("hotels/h", 5000, 9000),
        api.stock("cars/d", 5000, 4000)
    );
    cluster
}

/// An order for something from every service, but for `changes`. As it stands, it comes to 52,900 cents.
fn order(changes: Value) -> Value {
    let mut order =
        json!({"traveler": "t", "card": "c", "flight": "f", "seats": 2, "hotel": "h", "car": "d", "points": 100});
    order.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    order
}

const SERVICES: [&str; 9] =
    ["cart", "seat-hold", "pricing", "fraud", "loyalty", "hotel", "car", "payment", "confirmation"];

/// The roles in a checkout's `shards`.
fn roles(outcome: &Value) -> Vec<&str> {
    let shards = outcome["shards"].as_array().unwrap().iter();
    shards.map(|shard| shard.as_str().unwrap().split_once('/').unwrap().0).collect()
}
