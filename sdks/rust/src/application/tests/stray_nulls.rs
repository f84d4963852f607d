//! Which nulls of an input a worker is told that no build has.

use std::{collections::BTreeSet, sync::Arc};

use serde_json::{Value, json};

use crate::{Application, Handler, Layout, StrayNulls, codec, frames::Hints};

static STORE: Handler<(), ()> = Handler::new("shop", "store", |_, ()| Ok(()));

/// Deploys builds whose input has these fields, one after another.
fn after(builds: &[&[&str]]) -> Layout {
    let empty = Layout::plan(&["a", "b", "c"].map(String::from), &[]).unwrap();
    let layout = builds.iter().fold(empty, |layout, fields| {
        let mut manifest = Application::new().handler(&STORE).manifest("", &["shop"]);
        let properties = Value::from_iter(fields.iter().map(|&name| (name, json!({}))));
        manifest.services.get_mut("shop").unwrap().handlers.get_mut("store").unwrap().input =
            serde_json::from_value(json!({"items": {"properties": properties}})).unwrap();
        layout.with_manifest(&manifest, &Arc::default(), &BTreeSet::new()).unwrap()
    });
    codec::decode(&codec::encode(&layout)).unwrap()
}

fn hints(layout: &Layout, inputs: &[&str]) -> Value {
    let strays = StrayNulls::in_inputs(inputs.iter().map(|it| it.as_bytes()), layout);
    serde_json::to_value(strays.added_to(Hints::default())).unwrap()
}

const INPUT: &str = r#"[{"id": 1, "fee": null, "error": null}]"#;

#[test]
fn a_null_that_no_build_has_is_stray() {
    assert_eq!(hints(&after(&[&["id"]]), &[INPUT]), json!({"rows": {".stray-nulls": [["error", "fee"]]}}));
}

#[test]
fn a_null_of_a_newer_build_is_not_stray_even_after_a_rollback() {
    let (old, new, next): (&[&str], &[&str], &[&str]) = (&["id"], &["id", "fee"], &["id", "note"]);
    for builds in [&[old, new][..], &[old, new, old], &[old, new, old, next]] {
        assert_eq!(hints(&after(builds), &[INPUT]), json!({"rows": {".stray-nulls": [["error"]]}}));
    }
}

#[test]
fn a_null_is_not_stray_if_some_object_that_no_schema_describes_has_it() {
    let layout = after(&[&["id", "fee"]]);
    for other in [r#"{"name": "ada", "error": null}"#, r#"{"error": null}"#] {
        assert_eq!(hints(&layout, &[INPUT, other]), json!({}));
    }
}
