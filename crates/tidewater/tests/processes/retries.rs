//! Requests that are sent again through the generated routes.

use std::{collections::BTreeSet, fs, path::PathBuf, time::SystemTime};

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, de::Error};
use serde_json::{Value, json};
use tidewater::{ClusterInfo, Failure, Flow, Signal, Workflow};

use crate::harness::*;

#[derive(PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Wish {
    item: String,
    #[serde(default = "SystemTime::now")]
    #[schemars(skip)]
    made_at: SystemTime,
    /// Once this file exists, the type stands for a later build's, which refuses what the first one took.
    #[serde(deserialize_with = "missing")]
    upgrade: PathBuf,
    #[serde(default)]
    colours: BTreeSet<String>,
    #[serde(default, deserialize_with = "as_text")]
    size: String,
}

/// Takes `[2, 3]` for `"2x3"`.
fn as_text<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    let size = Value::deserialize(from)?;
    Ok(size.as_str().map_or_else(|| format!("{}x{}", size[0], size[1]), String::from))
}

fn missing<'de, D: Deserializer<'de>>(from: D) -> Result<PathBuf, D::Error> {
    let path = PathBuf::deserialize(from)?;
    if path.exists() { Err(D::Error::custom("wishes have changed")) } else { Ok(path) }
}

pub static WISH: Workflow<Wish, ()> = Workflow::new("orders", "wish");
pub static AMEND: Signal<Wish> = Signal::new("amend");

pub async fn wish(_: Flow, _: Wish) -> Result<(), Failure> {
    std::future::pending().await
}

pub fn an_unchanged_request_joins_though_its_default_is_the_time_or_the_next_build_cannot_read_it() {
    let site = Site::new();
    let ((_up, info), upgrade) = (site.up(""), site.beside("upgrade"));
    let wish = |item| json!({"item": item, "upgrade": upgrade});
    let put = |path: &str, body: Value| {
        let options = if path.contains("/signals/") { "" } else { "?wait=false" };
        let url = format!("{}/v1/workflows/orders/wish/{path}{options}", info.ingress[0]);
        let send = || http_with_body("PUT", &url, &info.token, &body.to_string()).0;
        eventually("there is an answer", || Some(send()).filter(|status| ![0, 503].contains(status)))
    };
    assert_eq!([put("one", wish("kite")), put("one", wish("kite")), put("one", wish("drum"))], [202, 202, 409]);
    assert_eq!(put("one/signals/amend/first", wish("drum")), 200);
    assert_eq!([wish("drum"), wish("kite")].map(|wish| put("one/signals/amend/first", wish)), [200, 409]);

    fs::write(&upgrade, "").unwrap();
    assert_eq!([put("one", wish("kite")), put("one", wish("drum")), put("two", wish("kite"))], [202, 400, 400]);
    assert_eq!(put("one/signals/amend/first", wish("drum")), 200);
    assert_eq!(put("one/signals/amend/second", wish("drum")), 400);
}

fn put_wish(info: &ClusterInfo, id: &str, body: &Value) -> (u16, Value) {
    let url = format!("{}/v1/workflows/orders/wish/{id}?wait=false", info.ingress[0]);
    let send = || http_with_body("PUT", &url, &info.token, &body.to_string());
    let (status, answer) = eventually("there is an answer", || Some(send()).filter(|it| ![0, 503].contains(&it.0)));
    (status, serde_json::from_str(&answer).unwrap())
}

pub fn an_order_that_the_type_turns_into_something_else_is_not_taken_for_a_default() {
    let site = Site::new();
    let (_up, info) = site.up("");
    let put = |id, colours: [&str; 2], size: Value| {
        put_wish(&info, id, &json!({"item": "rug", "upgrade": "", "colours": colours, "size": size})).0
    };
    // Another body is read anew, and is given another time.
    let (colours, reordered) = (["red", "blue"], ["blue", "red"]);
    assert_eq!([put("one", colours, json!("2x3")), put("one", reordered, json!("2x3"))], [202, 409]);
    assert_eq!([[2, 3], [2, 3], [3, 2]].map(|size| put("two", colours, json!(size))), [202, 202, 409]);
}

pub fn a_failure_that_may_have_left_work_behind_says_so() {
    let site = Site::new();
    let ((_up, info), wish) = (site.up(""), json!({"item": "kite", "upgrade": ""}));
    assert_eq!(put_wish(&info, "one", &wish).0, 202);
    site.run("workflows kill orders/wish one").ends_with(0, "");
    let (status, answer) = put_wish(&info, "one", &wish);
    assert_eq!((status, &answer["status"], &answer["in_doubt"]), (200, &json!("failed"), &json!(true)));
}

pub static ECHO: Workflow<Value, Value> = Workflow::new("orders", "echo");

pub fn a_body_keeps_every_digit_and_every_field_or_is_refused() {
    let site = Site::new();
    let (_up, info) = site.up("");
    let put = |path: &str, body: &str| {
        let url = format!("{}/v1/workflows/orders/{path}", info.ingress[0]);
        let send = || http_with_body("PUT", &url, &info.token, body);
        eventually("there is an answer", || Some(send()).filter(|it| ![0, 503].contains(&it.0)))
    };
    let says = |(status, answer): (u16, String), expected: u16, words: &str| {
        assert!(status == expected && answer.contains(words), "{status}: {answer}");
    };
    let long = "123456789012345678901234567891";
    says(put("echo/one", &format!(r#"{{"units":{long}}}"#)), 400, &format!("the integer {long} would be rounded"));
    says(put("echo/one", r#"{"units":18446744073709551615}"#), 200, r#"{"units":18446744073709551615}"#);

    let misspelt = r#"{"item": "kite", "upgrade": "", "colors": ["red"]}"#;
    says(put("wish/one?wait=false", misspelt), 400, "the field `colors` is filled");
    says(put("wish/one?wait=false", &misspelt.replace("colors", "colours")), 202, "running");
    says(put("wish/one/signals/amend/first", misspelt), 400, "the field `colors` is filled");
}

pub fn a_body_as_an_editor_saves_it_is_the_same_input() {
    let site = Site::new();
    let (_up, info) = site.up("");
    let url = format!("{}/v1/workflows/orders/echo/one", info.ingress[0]);
    for body in ["\u{feff}{\r\n  \"units\": 7\r\n}\r\n\r\n", r#"{"units":7}"#] {
        let send = || Some(http_with_body("PUT", &url, &info.token, body)).filter(|it| ![0, 503].contains(&it.0));
        let (status, answer) = eventually("there is an answer", send);
        assert!(status == 200 && answer.contains(r#""output":{"units":7}"#), "{status}: {answer}");
    }
}

pub fn an_ending_lists_its_unread_signals_over_http_and_on_the_command_line() {
    let site = Site::new();
    let ((_up, info), upgrade) = (site.up(""), site.beside("upgrade"));
    let wish = json!({"item": "kite", "upgrade": upgrade});
    assert_eq!(put_wish(&info, "one", &wish), (202, json!({"status": "running"})));
    let url = format!("{}/v1/workflows/orders/wish/one/signals/amend/first", info.ingress[0]);
    let send = || Some(http_with_body("PUT", &url, &info.token, &wish.to_string())).filter(|it| it.0 != 503);
    assert_eq!(eventually("there is an answer", send), (200, r#"{"delivery":"durable"}"#.into()));
    site.run("workflows kill orders/wish one").ends_with(0, "killed");

    let unread = json!([{"name": "amend", "id": "first"}]);
    assert_eq!(put_wish(&info, "one", &wish).1["unread_signals"], unread);
    let shown: Value = serde_json::from_str(&ask(&info, "GET", "/v1/runs/orders/wish/one")).unwrap();
    assert_eq!(shown["unread_signals"], unread);
    site.run("workflows show orders/wish one").ends_with(0, "amend");
    site.run("workflows list --ended").ends_with(0, "Unread signals: 1");
}

pub fn a_check_by_a_linked_build_names_the_run_whose_input_it_cannot_read() {
    let site = Site::new();
    let ((_up, info), upgrade) = (site.up(""), site.beside("upgrade"));
    assert_eq!(put_wish(&info, "old", &json!({"item": "kite", "upgrade": upgrade})).0, 202);
    assert_eq!(put_wish(&info, "lasting", &json!({"item": "kite", "upgrade": site.beside("never")})).0, 202);
    site.run("check").ends_with(0, "2 of 2 live runs fit");

    fs::write(&upgrade, "").unwrap();
    site.run("check").ends_with(1, "orders/wish  old");
    site.run("check").ends_with(1, "1 of 2 live runs fit");
}
