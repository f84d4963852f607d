//! Requests and flags that must be refused.

use std::process::Command;

use reqwest::Method;
use serde_json::json;

use crate::{
    harness::{Api, PROGRAM, Reply},
    open_shop, order,
};

#[tokio::test]
async fn a_bad_request_gets_a_problem_and_changes_nothing() {
    let cluster = open_shop(&[]).await;
    for api in [&cluster.api, &Api::http2(&cluster.info())] {
        refuses_strangers(api).await;
        refuses_unknown_routes(api).await;
        refuses_bad_orders(api).await;
        refuses_bad_bodies(api).await;
        refuses_bad_stock(api).await;
    }
    let api = &cluster.api;
    api.get("/v1/checkouts/k").await.assert_problem(404);
    api.get("/v1/flights/new").await.assert_problem(404);
    assert!(api.records("cart").await.is_empty());

    // The longest id and the largest body are still good, and so is a byte order mark.
    let mut body = format!("\u{feff}{}", order(json!({})));
    body.extend(std::iter::repeat_n(' ', (64 << 10) - body.len()));
    let request = api.request(Method::PUT, &format!("/v1/checkouts/{}", "aZ0._-xy".repeat(8))).body(body);
    assert_eq!(Reply::to(request).await.json(200)["status"], "confirmed");
}

async fn refuses_strangers(api: &Api) {
    for path in ["/v1/checkouts/k", "/v1/flights/f", "/v1/travelers/t", "/v1/records/cart", "/v1/cluster", "/v1/x"] {
        Reply::to(api.without_token(Method::GET, path)).await.assert_problem(401);
        Reply::to(api.without_token(Method::GET, path).bearer_auth("guess")).await.assert_problem(401);
    }
    Reply::to(api.without_token(Method::PUT, "/v1/checkouts/k").json(&order(json!({})))).await.assert_problem(401);
}

async fn refuses_unknown_routes(api: &Api) {
    for path in ["/x", "/v1/x", "/v1/checkouts", "/v1/checkouts/k/x", "/v1/records/checkout", "/v1/records/coordinator"]
    {
        api.get(path).await.assert_problem(404);
    }
    for path in ["/v1/checkouts/k", "/v1/flights/f", "/v1/travelers/t", "/v1/records/cart", "/v1/cluster"] {
        Reply::to(api.request(Method::DELETE, path)).await.assert_problem(405);
    }
    for id in ["", "a%20b", "a%2Fb", "a:b", "%00", "%FF", "%C3%A9", &"x".repeat(65)] {
        api.put(&format!("/v1/checkouts/{id}"), &order(json!({}))).await.assert_problem(400);
        api.get(&format!("/v1/flights/{id}")).await.assert_problem(400);
    }
}

async fn refuses_bad_orders(api: &Api) {
    let seats =
        json!([0, 10, 257, -1, 1.5, "2", null, true, [], [0], [-1], [3, 4, 3], ["1"], [1, 2, 3, 4, 5, 6, 7, 8, 9, 10]]);
    let points = json!([-1, 0.5, "1", [1]]);
    let ids = json!(["", "a b", "a/b", "é", "x".repeat(65), 7]);
    let mut cases = vec![("seats", &seats), ("points", &points)];
    cases.extend(["traveler", "card", "flight", "hotel", "car"].map(|field| (field, &ids)));
    for (field, values) in cases {
        for value in values.as_array().unwrap() {
            api.put("/v1/checkouts/k", &order(json!({field: value}))).await.assert_problem(400);
        }
    }
    for field in ["traveler", "card", "flight", "seats"] {
        let mut order = order(json!({}));
        order.as_object_mut().unwrap().remove(field);
        api.put("/v1/checkouts/k", &order).await.assert_problem(400);
    }
}

async fn refuses_bad_bodies(api: &Api) {
    let put = async |body: Vec<u8>| Reply::to(api.request(Method::PUT, "/v1/checkouts/k").body(body)).await;
    let good = order(json!({})).to_string();
    let as_array = r#"["t", "c", "f", 2, "h", "d", 100]"#;
    let deep = format!(r#"{{"seats": {}"#, "[".repeat(60_000));
    for body in ["", "null", "{", as_array, &good[..good.len() - 1], &format!("{good}{good}"), &deep] {
        put(body.into()).await.assert_problem(400);
    }
    put([b"{\"note\": \"\xff\",", &good.as_bytes()[1..]].concat()).await.assert_problem(400);
    for length in [(64 << 10) + 1, 2 << 20] {
        put((good.clone() + &" ".repeat(length - good.len())).into()).await.assert_problem(413);
    }
}

async fn refuses_bad_stock(api: &Api) {
    let numbers = [(0, 1), (-1, 1), (100_000_001, 1), (1 << 32 | 1, 1), (1, -1), (1, i64::MAX)];
    let bodies = numbers.map(|(capacity, price): (i64, i64)| json!({"capacity": capacity, "price": price}));
    for body in bodies.into_iter().chain([json!({"capacity": 1}), json!({"price": 1}), json!([1, 1])]) {
        api.put("/v1/flights/new", &body).await.assert_problem(400);
    }
}

#[test]
fn up_names_a_bad_flag_and_makes_no_cluster() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path().join("cluster");
    for (flags, mention) in [
        (["--flush-ms", "1001"], "flush-ms"),
        (["--flush-depth", "0"], "flush-depth"),
        (["--shards", "0"], "shards"),
        (["--shards", "luggage=2"], "luggage"),
        (["--machines", "2"], "machines"),
        (["--gateway", "localhost"], "http://"),
        (["--colour", "blue"], "colour"),
    ] {
        let output = Command::new(PROGRAM).arg("up").arg("--dir").arg(&dir).args(flags).output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && complaint.contains(mention), "{flags:?}: {complaint}");
        assert!(!dir.exists(), "{flags:?}");
    }
}
