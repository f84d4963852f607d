//! Requests that are sent again through the generated routes.

use std::{fs, path::PathBuf, time::SystemTime};

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, de::Error};
use serde_json::{Value, json};
use tidewater::{Failure, Flow, Signal, Workflow};

use crate::harness::*;

#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Wish {
    item: String,
    #[serde(default = "SystemTime::now")]
    #[schemars(skip)]
    made_at: SystemTime,
    /// Once this file exists, the type stands for a later build's, which refuses what the first one took.
    #[serde(deserialize_with = "missing")]
    upgrade: PathBuf,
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
        let url = format!("{}/v1/workflows/orders/wish/{path}?wait=false", info.ingress[0]);
        let send = || http_with_body("PUT", &url, &info.token, &body.to_string()).0;
        eventually("there is an answer", || Some(send()).filter(|status| ![0, 503].contains(status)))
    };
    assert_eq!([put("one", wish("kite")), put("one", wish("kite")), put("one", wish("drum"))], [202, 202, 409]);
    assert_eq!(put("one/signals/amend/first", wish("drum")), 200);

    fs::write(&upgrade, "").unwrap();
    assert_eq!([put("one", wish("kite")), put("one", wish("drum")), put("two", wish("kite"))], [202, 400, 400]);
    assert_eq!(put("one/signals/amend/first", wish("drum")), 200);
    assert_eq!(put("one/signals/amend/second", wish("drum")), 400);
}
