//! Checkouts that are confirmed.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use reqwest::{Method, Version};
use serde_json::{Value, json};

use crate::{
    SERVICES,
    harness::{Api, Reply},
    open_shop, order, roles,
};

#[tokio::test]
async fn a_checkout_leaves_its_mark_in_all_nine_services_and_charges_once() {
    let cluster = open_shop(&[]).await;
    let api = &cluster.api;
    api.get("/v1/checkouts/k").await.assert_problem(404);

    let outcome = api.checkout("k", &order(json!({"seats": [15, 14]}))).await;
    let (booking, shards) = (&outcome["booking"], &outcome["shards"]);
    let expected = json!({"id": "k", "status": "confirmed", "seats": [14, 15], "amount": 52_900,
        "booking": booking, "shards": shards, "rollbacks": 0});
    assert_eq!(outcome, expected);
    assert_eq!(roles(&outcome), [&["checkout"][..], &SERVICES].concat());
    assert_eq!(api.get("/v1/checkouts/k").await.json(200), outcome);

    let records = [
        json!({"traveler": "t"}),
        json!({"flight": "f", "seats": [14, 15]}),
        json!({"fare": 40_000}),
        json!({"card": "c"}),
        json!({"traveler": "t", "points": 100}),
        json!({"hotel": "h"}),
        json!({"car": "d"}),
        json!({"amount": 52_900, "status": "approved"}),
        json!({"booking": booking.as_str().unwrap()}),
    ];
    for (service, record) in SERVICES.into_iter().zip(records) {
        assert_eq!(api.records(service).await, BTreeMap::from([("k".into(), record)]), "{service}");
    }
    assert_eq!([api.held("flights/f").await, api.held("hotels/h").await, api.held("cars/d").await], [2, 1, 1]);
    assert_eq!([api.points("t").await, api.points("stranger").await], [900, 1000]);

    let charges: Vec<Value> = cluster.gateway_calls("k").iter().map(|call| json!(call.body)).collect();
    assert_eq!(charges, [json!({"checkout": "k", "card": "c", "amount": 52_900, "flight": "f", "seats": [14, 15]})]);
}

#[tokio::test]
async fn extras_may_be_left_out_and_amounts_stay_exact_at_both_ends() {
    let cluster = open_shop(&[]).await;
    let api = &cluster.api;

    let bare = api.checkout("bare", &json!({"traveler": "t", "card": "c", "flight": "f", "seats": 1})).await;
    assert_eq!((&bare["amount"], roles(&bare).len()), (&json!(20_000), 10));
    for service in ["loyalty", "hotel", "car"] {
        assert!(api.records(service).await.is_empty(), "{service}");
    }

    api.stock("flights/cheap", 9, 10).await;
    let free = api.checkout("free", &order(json!({"flight": "cheap", "hotel": null, "car": null}))).await;
    assert_eq!((&free["amount"], cluster.gateway_calls("free").len()), (&json!(0), 1));

    let dearest = 10_u64.pow(18);
    join_all(["flights/x", "hotels/x", "cars/x"].map(|what| api.stock(what, 100_000_000, dearest))).await;
    let seats: Vec<u32> = (99_999_992..=100_000_000).collect();
    let dear = api.checkout("dear", &order(json!({"flight": "x", "hotel": "x", "car": "x", "seats": seats}))).await;
    assert_eq!((&dear["amount"], &dear["seats"]), (&json!(11 * dearest - 100), &json!(seats)));
}

#[tokio::test]
async fn an_id_joins_its_checkout_if_the_body_means_the_same_and_conflicts_otherwise() {
    let cluster = open_shop(&[]).await;
    let api = &cluster.api;
    let first = json!({"traveler": "t", "card": "c", "flight": "f", "seats": [3, 4]});

    let outcomes = join_all((0..12).map(|_| api.checkout("k", &first))).await;
    assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0] && outcome["status"] == "confirmed"));

    let reworded = r#" { "seats": [4, 3], "points": 0, "hotel": null, "flight": "\u0066", "card": "c",
        "traveler": "t", "note": {"window": true} } "#;
    assert_eq!(Reply::to(api.request(Method::PUT, "/v1/checkouts/%6B").body(reworded)).await.json(200), outcomes[0]);
    assert_eq!(api.begin_checkout("k", &first).await.json(200), outcomes[0]);

    for (field, value) in [("seats", json!(2)), ("card", json!("c2")), ("points", json!(1)), ("car", json!("d"))] {
        let mut other = first.clone();
        other[field] = value;
        api.put("/v1/checkouts/k", &other).await.assert_problem(409);
    }
    assert_eq!((api.held("flights/f").await, cluster.gateway_calls("k").len()), (json!(2), 1));
}

#[tokio::test]
async fn a_crowd_on_http2_gets_distinct_seats_and_codes_from_many_shards() {
    let cluster = open_shop(&["--shards", "3"]).await;
    let api = &Api::http2(&cluster.info());
    assert_eq!(api.get("/v1/flights/f").await.version, Version::HTTP_2);

    let outcomes = join_all((0..2400).map(async |number| {
        let order = order(json!({"traveler": format!("t{number}"), "card": format!("c{number}"), "hotel": null}));
        api.checkout(&format!("k{number}"), &order).await
    }))
    .await;

    let distinct = |field: &str| -> BTreeSet<String> {
        let each = |value: &Value| value.as_array().cloned().unwrap_or_else(|| vec![value.clone()]);
        outcomes.iter().flat_map(|outcome| each(&outcome[field])).map(|value| value.to_string()).collect()
    };
    assert_eq!((distinct("seats").len(), distinct("booking").len()), (4800, 2400));
    // One flight and one car reach one shard each of three roles. The other seven spread, the unasked hotel included.
    assert_eq!(distinct("shards").len(), 3 + 7 * 3);
    assert_eq!(api.held("flights/f").await, 4800);
    for service in SERVICES {
        assert_eq!(api.records(service).await.len(), if service == "hotel" { 0 } else { 2400 }, "{service}");
    }
}
