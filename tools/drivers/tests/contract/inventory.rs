//! Flights, hotels and cars.

use futures_util::future::join_all;
use reqwest::Method;
use serde_json::json;

use crate::{
    harness::{Cluster, Reply, eventually},
    order,
};

#[tokio::test]
async fn a_price_may_change_and_change_back_but_a_capacity_may_not() {
    let cluster = Cluster::start(&[]).await;
    let api = &cluster.api;
    for what in ["flights/f", "hotels/h", "cars/d"] {
        let path = format!("/v1/{what}");
        api.get(&path).await.assert_problem(404);
        for price in [500, 0, 500, 700] {
            api.stock(what, 10, price).await;
            assert_eq!(api.get(&path).await.json(200), json!({"capacity": 10, "price": price, "held": 0}));
        }
        api.put(&path, &json!({"capacity": 11, "price": 1})).await.assert_problem(409);
        assert_eq!(api.get(&path).await.json(200), json!({"capacity": 10, "price": 700, "held": 0}));
    }
    assert_eq!(api.checkout("k", &order(json!({}))).await["amount"], 4 * 700 - 100);
}

#[tokio::test]
async fn racing_first_puts_have_one_winner_whose_price_is_the_only_one_charged() {
    let cluster = Cluster::start(&[]).await;
    let api = &cluster.api;
    for flight in (0..10).map(|number| format!("f{number}")) {
        let path = format!("/v1/flights/{flight}");
        let puts = (1..=4).map(async |rival| api.put(&path, &json!({"capacity": 50 + rival, "price": rival})).await);
        let order = json!({"traveler": "t", "card": "c", "flight": flight, "seats": 1});
        let mut attempt = 0;
        let first_sale = eventually("the flight is on sale", async || {
            attempt += 1;
            let outcome = api.checkout(&format!("{flight}-{attempt}"), &order).await;
            (outcome["reason"] != "unknown_flight").then_some(outcome)
        });
        let (puts, sale) = tokio::join!(join_all(puts), first_sale);

        let price = sale["amount"].as_u64().unwrap();
        for (rival, put) in (1..).zip(puts) {
            assert_eq!(put.status, if rival == price { 200 } else { 409 });
        }
        assert_eq!(api.get(&path).await.json(200), json!({"capacity": 50 + price, "price": price, "held": 1}));
    }
}

#[tokio::test]
async fn a_late_try_with_the_key_of_a_confirmed_change_does_not_undo_a_later_price() {
    let cluster = Cluster::start(&[]).await;
    let api = &cluster.api;
    for what in ["flights/x", "hotels/x", "cars/x"] {
        let path = format!("/v1/{what}");
        let put = |key: &str, price: u64| {
            let request = api.request(Method::PUT, &path).header("idempotency-key", key);
            Reply::to(request.json(&json!({"capacity": 10, "price": price})))
        };
        for (key, price) in [("opening", 50), ("sale", 100), ("season", 900), ("sale", 100), ("opening", 50)] {
            put(key, price).await.json(200);
        }
        put("sale", 101).await.assert_problem(409);
        assert_eq!(api.get(&path).await.json(200)["price"], 900);
    }
}
