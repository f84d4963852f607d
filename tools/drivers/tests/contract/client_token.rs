//! What the client token can and cannot reach.

use reqwest::Method;
use serde_json::json;
use tidewater::ClusterInfo;

use crate::{
    harness::{Api, Reply},
    open_shop, order,
};

#[tokio::test]
async fn a_client_checks_out_but_reaches_nothing_of_the_operators() {
    let cluster = open_shop(&[]).await;
    let client = Api::new(&ClusterInfo { token: cluster.info().client_token, ..cluster.info() });

    assert_eq!(client.checkout("k", &order(json!({}))).await["status"], "confirmed");
    assert_eq!(client.outcome("k").await["status"], "confirmed");
    assert_eq!((client.held("flights/f").await, client.points("t").await), (json!(2), json!(900)));

    for path in ["records/cart", "cluster", "cluster/shape", "counters", "recoveries", "runs", "shards/x"] {
        client.get(&format!("/v1/{path}")).await.assert_problem(403);
    }
    for path in ["/metrics", "/v1/recoveries/graph", "/v1/stages", "/v1/timelines", "/v1/trouble"] {
        client.get(path).await.assert_problem(403);
    }
    for path in ["cluster/rebalance", "machines/m0/drain", "shards/cart/0/override", "runs/checkout/checkout/k/cancel"]
    {
        Reply::to(client.request(Method::POST, &format!("/v1/{path}"))).await.assert_problem(403);
    }
    client.put("/v1/runs/checkout/checkout/k/signals/go/1", &json!(true)).await.assert_problem(403);
    for path in ["/v1/flights/f", "/v1/hotels/h", "/v1/cars/d"] {
        client.put(path, &json!({"capacity": 5000, "price": 1})).await.assert_problem(403);
        assert_ne!(client.get(path).await.json(200)["price"], 1);
    }
}
