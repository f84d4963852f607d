//! After an upgrade, a body that differs from the first is not taken for it.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use serde::{Deserialize, Deserializer, Serialize};
use tidewater_protocol::{Application, Response, Settings, Signal, StartInput, Until, Value, Workflow};
use tidewater_simulator::{
    Cluster,
    value::{self, BodyDigest},
};

use crate::stage;

#[derive(PartialEq, Serialize, Deserialize)]
struct Old {
    item: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    coupon: Option<String>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct New {
    item: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    coupon: Option<String>,
    #[serde(default)]
    is_gift: bool,
}

fn order<Input: Value>() -> Workflow<Input, ()> {
    Workflow::new("shop", "order")
}

fn build<Input: Value>() -> Application {
    Application::new().workflow(&order::<Input>(), |_, _| async { Ok(()) })
}

/// As a generated route of that build would.
fn joins<Input: Value>(cluster: &mut Cluster, id: &str, body: &str) -> bool {
    let value = value::encode(&value::decode::<Input>(body.as_bytes()).unwrap()).unwrap();
    let input = StartInput { body: BodyDigest::of(body.as_bytes()), value: Some(value) };
    let answer = cluster.insist(&order::<Input>().start_encoded(cluster.layout(), id, input, Until::Ended));
    match answer.unwrap() {
        Response::Ended { .. } => true,
        Response::Conflict => false,
        other => panic!("{body} neither joined nor was a conflict: {other:?}"),
    }
}

#[test]
fn a_new_field_does_not_hide_an_old_one_that_is_skipped_while_it_is_empty() {
    let (plain, with_coupon) = (r#"{"item": "kite"}"#, r#"{"item": "kite", "coupon": "half"}"#);
    let mut cluster = stage::start(build::<Old>(), Settings::default());
    assert!(joins::<Old>(&mut cluster, "one", plain));
    assert!(!joins::<Old>(&mut cluster, "one", with_coupon));

    cluster.deploy(build::<New>());
    stage::cut_power(&mut cluster);
    assert!(joins::<New>(&mut cluster, "one", plain));
    assert!(joins::<New>(&mut cluster, "one", r#"{"item": "kite", "coupon": null, "is_gift": false}"#));
    assert!(!joins::<New>(&mut cluster, "one", with_coupon), "an order with a coupon was told that it had succeeded");
}

#[test]
fn a_new_field_hides_no_skipped_one_in_a_start_that_has_no_body() {
    let mut cluster = stage::start(build::<Old>(), Settings::default());
    stage::Role(order(), "one").start(&mut cluster, &Old { item: "kite".into(), coupon: None });
    cluster.deploy(build::<New>());
    stage::cut_power(&mut cluster);
    let with_coupon = New { item: "kite".into(), coupon: Some("half".into()), is_gift: false };
    let answer = stage::Role(order(), "one").start(&mut cluster, &with_coupon);
    assert!(!matches!(answer, Response::Ended { .. }), "an order with a coupon was told that it had succeeded");
}

#[test]
fn a_new_field_hides_no_skipped_one_in_a_childs_input() {
    const PARENT: Workflow<(), ()> = Workflow::new("shop", "parent");
    let old = build::<Old>().workflow(&PARENT, |flow, ()| async move {
        flow.joining().child(&order(), "one", &Old { item: "kite".into(), coupon: None }).await
    });
    let mut cluster = stage::start(old, Settings::default());
    let has_succeeded = |cluster: &mut Cluster, id| {
        let answer = cluster.insist(&PARENT.start(cluster.layout(), id, &(), Until::Ended));
        matches!(answer.unwrap(), Response::Ended { outcome: Ok(_), .. })
    };
    assert!(has_succeeded(&mut cluster, "first"));

    cluster.deploy(build::<New>().workflow(&PARENT, |flow, ()| async move {
        let coupon = (flow.id() == "with-coupon").then(|| "half".into());
        flow.joining().child(&order(), "one", &New { item: "kite".into(), coupon, is_gift: false }).await
    }));
    stage::cut_power(&mut cluster);
    assert!(has_succeeded(&mut cluster, "plain"));
    assert!(!has_succeeded(&mut cluster, "with-coupon"), "an order with a coupon was told that it had succeeded");
}

#[test]
fn a_field_that_a_signal_skips_does_not_count_towards_its_size() {
    const NOTE: Signal<Old> = Signal::new("note");
    let application =
        Application::new().workflow(&order(), |flow, ()| async move { flow.signal(&NOTE).await.map(drop) });
    let mut cluster = stage::start(application, Settings::default());
    stage::Role(order(), "one").start(&mut cluster, &());
    let mut is_taken = |bytes: usize| {
        let note = Old { item: "z".repeat(bytes - "note".len() - "id".len() - r#"{"item":""}"#.len()), coupon: None };
        cluster.insist(&order::<()>().signal(cluster.layout(), "one", &NOTE, "id", &note)).unwrap() == Response::Done
    };
    assert!(!is_taken((64 << 10) + 1) && is_taken(64 << 10));
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Payment {
    amount: u32,
}

/// Pays 100, upgrades, and then sends the same id with the same sum and with another.
fn pay_again_as<Next: Value>(same: &str, other: &str) {
    let mut cluster = stage::start(build::<Payment>(), Settings::default());
    assert!(joins::<Payment>(&mut cluster, "one", r#"{"amount": 100}"#));
    cluster.deploy(build::<Next>());
    stage::cut_power(&mut cluster);
    assert!(joins::<Next>(&mut cluster, "one", same));

    let start = order::<Next>().start(cluster.layout(), "one", &value::decode(other.as_bytes()).unwrap(), Until::Ended);
    assert_eq!(cluster.insist(&start), Ok(Response::Conflict));
}

#[test]
fn a_field_that_is_read_under_its_former_name_does_not_let_any_sum_join() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Renamed {
        #[serde(alias = "amount")]
        cents: u32,
    }
    pay_again_as::<Renamed>(r#"{"cents": 100}"#, r#"{"cents": 999}"#);
}

#[test]
fn a_field_that_is_now_written_as_text_does_not_let_any_sum_join() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Decimal {
        #[serde(deserialize_with = "as_text")]
        amount: String,
    }
    fn as_text<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Sum {
            Number(u32),
            Text(String),
        }
        Sum::deserialize(from).map(|sum| match sum {
            Sum::Number(number) => number.to_string(),
            Sum::Text(text) => text,
        })
    }
    pay_again_as::<Decimal>(r#"{"amount": "100"}"#, r#"{"amount": "999"}"#);
}

#[test]
fn a_value_with_a_field_that_is_made_anew_at_each_reading_is_refused() {
    static READINGS: AtomicU32 = AtomicU32::new(0);
    fn next_reading() -> u32 {
        READINGS.fetch_add(1, Relaxed)
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Stamped {
        amount: u32,
        #[serde(skip_deserializing, default = "next_reading")]
        stamp: u32,
    }
    assert!(refusal_of::<Stamped>(r#"{"amount": 100}"#).contains("reads back as another value"));
}

/// Why a generated route would not start a run with this body.
fn refusal_of<Input: Value>(body: &str) -> String {
    value::encode_from_client(&value::decode::<Input>(body.as_bytes()).unwrap()).unwrap_err().to_string()
}

#[test]
fn a_field_that_a_client_sends_and_that_is_never_written_out_is_refused() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Order {
        #[serde(skip_serializing)]
        gift_card: Option<u32>,
    }
    assert!(refusal_of::<Order>(r#"{"gift_card": 50}"#).contains("reads back as another value"));
}

#[test]
fn a_field_that_a_client_sends_and_that_is_written_under_another_name_is_refused() {
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(rename_all(serialize = "camelCase"))]
    struct Order {
        gift_card: Option<u32>,
    }
    assert!(refusal_of::<Order>(r#"{"gift_card": 50}"#).contains("reads back as another value"));
}

#[test]
fn control_a_plain_field_that_a_client_sends_reaches_the_workflow() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Order {
        gift_card: Option<u32>,
    }
    const ECHO: Workflow<Order, Option<u32>> = Workflow::new("shop", "order");
    let application = Application::new().workflow(&ECHO, |_, order| async move { Ok(order.gift_card) });
    let mut cluster = stage::start(application, Settings::default());
    assert!(joins::<Order>(&mut cluster, "one", r#"{"gift_card": 50}"#));
    assert_eq!(stage::Role(ECHO, "one").result(&mut cluster), Ok(Some(50)));
}

#[derive(PartialEq, Serialize, Deserialize)]
struct PaymentTo {
    amount: u32,
    payee: Option<String>,
}

fn payment_to_bob_joins_one_to_nobody<First: Value>() -> bool {
    let mut cluster = stage::start(build::<First>(), Settings::default());
    assert!(joins::<First>(&mut cluster, "one", r#"{"amount": 100}"#));
    cluster.deploy(build::<PaymentTo>());
    stage::cut_power(&mut cluster);
    joins::<PaymentTo>(&mut cluster, "one", r#"{"amount": 100, "payee": "bob"}"#)
}

#[test]
fn another_body_is_a_conflict_though_it_differs_in_a_new_field() {
    assert!(!payment_to_bob_joins_one_to_nobody::<Payment>(), "a payment to Bob was told that it had succeeded");
}

#[test]
fn control_another_body_is_a_conflict_if_the_first_build_had_its_field() {
    assert!(!payment_to_bob_joins_one_to_nobody::<PaymentTo>());
}
