//! Checkouts that fail, and what they give back.

use futures_util::future::join_all;
use serde_json::json;

use crate::{SERVICES, harness::Cluster, histories::find_and_read_the_refusals, open_shop, order, roles};

#[tokio::test]
async fn each_refusal_names_its_reason_gives_everything_back_and_keeps_the_right_records() {
    meet_each_refusal(&open_shop(&[]).await).await;
}

pub async fn meet_each_refusal(cluster: &Cluster) {
    let api = &cluster.api;
    join_all(["flights/small", "hotels/full", "cars/full"].map(|what| api.stock(what, 1, 100))).await;
    let early_bird = json!({"traveler": "early", "seats": [7], "hotel": "full", "car": "full"});
    assert_eq!(api.checkout("early", &order(early_bird)).await["status"], "confirmed");

    let (cart, quoted) = (&["cart"][..], &["cart", "pricing", "fraud"][..]);
    let cases = [
        (json!({"flight": "nowhere"}), "unknown_flight", 2, cart),
        (json!({"flight": "small"}), "sold_out", 2, cart),
        (json!({"seats": [6, 7]}), "seat_taken", 2, cart),
        (json!({"seats": [6, 5001]}), "seat_taken", 2, cart),
        (json!({"seats": [(1_u64 << 32) + 6]}), "seat_taken", 2, cart),
        (json!({"card": "fraud-1"}), "fraud", 4, quoted),
        (json!({"points": 1001}), "not_enough_points", 5, quoted),
        (json!({"points": u64::MAX}), "not_enough_points", 5, quoted),
        (json!({"hotel": "nowhere"}), "unknown_hotel", 6, quoted),
        (json!({"hotel": "full"}), "no_room", 6, quoted),
        (json!({"car": "nowhere"}), "unknown_car", 7, quoted),
        (json!({"car": "full"}), "no_car", 7, quoted),
        (json!({"card": "decline-1"}), "declined", 8, &["cart", "pricing", "fraud", "payment"]),
    ];
    for (number, (changes, reason, step, recorded_in)) in cases.into_iter().enumerate() {
        let (id, order) = (format!("k{number}"), order(changes));
        let outcome = api.checkout(&id, &order).await;
        let shards = &outcome["shards"];
        assert_eq!(outcome, json!({"id": id, "status": "failed", "reason": reason, "shards": shards, "rollbacks": 0}));
        assert_eq!(roles(&outcome), [&["checkout"], &SERVICES[..step]].concat());

        let held = join_all(["flights/f", "flights/small", "hotels/h", "cars/d"].map(|what| api.held(what))).await;
        assert_eq!(held, [1, 0, 0, 0], "{reason}");
        assert_eq!(api.points("t").await, 1000, "{reason}");
        for service in SERVICES {
            let recorded = api.records(service).await.contains_key(&id);
            assert_eq!(recorded, recorded_in.contains(&service), "{reason} in {service}");
        }
        assert_eq!(api.checkout(&id, &order).await, outcome);
        assert_eq!(cluster.gateway_calls(&id).len(), usize::from(reason == "declined"));
    }
    assert_eq!(api.records("payment").await["k12"], json!({"amount": 52_900, "status": "declined"}));
    find_and_read_the_refusals(cluster).await;
}

#[tokio::test]
async fn rivals_for_the_last_of_something_get_exactly_what_there_is() {
    let cluster = open_shop(&[]).await;
    let api = &cluster.api;
    join_all(["flights/few", "hotels/few", "cars/few"].map(|what| api.stock(what, 7, 100))).await;

    let contests = [
        (json!({"flight": "few", "points": 0}), "sold_out", 3),
        (json!({"seats": [4998, 4999], "points": 0}), "seat_taken", 1),
        (json!({"points": 300}), "not_enough_points", 3),
        (json!({"hotel": "few", "points": 0}), "no_room", 7),
        (json!({"car": "few", "points": 0}), "no_car", 7),
    ];
    for (changes, reason, winners) in contests {
        let order = order(changes);
        let outcomes =
            join_all((0..40).map(async |rival| api.checkout(&format!("{reason}-{rival}"), &order).await)).await;
        let count = |field: &str, value: &str| outcomes.iter().filter(|outcome| outcome[field] == value).count();
        assert_eq!((count("status", "confirmed"), count("reason", reason)), (winners, 40 - winners), "{reason}");
    }
    let held = join_all(["flights/few", "flights/f", "hotels/few", "cars/few"].map(|what| api.held(what))).await;
    assert_eq!(held, [6, 2 * (1 + 3 + 7 + 7), 7, 7]);
    assert_eq!(api.points("t").await, 100);
}
