//! The order of builds whose manifests differ in defaults.

use std::{collections::BTreeSet, sync::Arc};

use serde_json::json;

use crate::{Application, Handler, Layout, ManifestDigest, frames::Manifest};

static NOTE: Handler<(), ()> = Handler::new("shop", "note", |_, ()| Ok(()));

/// Each build has a field of its own.
fn manifest(build: &str, default: Option<&str>) -> Manifest {
    let mut manifest = Application::new().handler(&NOTE).manifest("", &["shop"]);
    let region = default.map_or(json!({}), |it| json!({"default": it}));
    let schema = json!({"anyOf": [{"properties": {"region": region, "size": {"default": 1}, build: {}}}]});
    manifest.services.get_mut("shop").unwrap().handlers.get_mut("note").unwrap().output =
        serde_json::from_value(schema).unwrap();
    manifest
}

fn after(manifests: &[&Manifest]) -> Layout {
    let empty = Layout::plan(&["a", "b", "c"].map(String::from), &[]).unwrap();
    manifests.iter().fold(empty, |layout, it| layout.with_manifest(it, &Arc::default(), &BTreeSet::new()).unwrap())
}

fn is_in_force(layout: &Layout, manifest: &Manifest) -> bool {
    let (stored, service) = (&layout.manifests["shop"], &manifest.services["shop"]);
    stored.current() == service && stored.is_current(ManifestDigest::of(service))
}

#[test]
fn an_old_build_with_another_default_is_known_and_stays_older_than_the_one_in_force() {
    for (first, second) in [(None, Some("eu")), (Some("eu"), None), (Some("eu"), Some("us"))] {
        let (old, new, late) = (manifest("old", first), manifest("default", first), manifest("old", second));
        let layout = after(&[&old, &new, &late]);
        assert!(layout.knows(&late) && is_in_force(&layout, &new));
        assert!(!layout.manifests["shop"].is_newer_than_current(ManifestDigest::of(&late.services["shop"])));
    }
}

#[test]
fn a_deploy_can_be_rolled_back_to_an_old_build_with_another_default() {
    let (old, new, late) = (manifest("old", None), manifest("new", None), manifest("old", Some("eu")));
    let layout = after(&[&old, &new, &late, &late]);
    assert!(is_in_force(&layout, &late));
    assert!(layout.manifests["shop"].is_newer_than_current(ManifestDigest::of(&new.services["shop"])));
}

#[test]
fn a_build_that_changes_only_a_default_is_in_force_at_once() {
    let (old, new, changed) = (manifest("old", None), manifest("new", Some("eu")), manifest("new", Some("us")));
    let layout = after(&[&old, &new, &changed]);
    assert!(is_in_force(&layout, &changed));
    assert!(!layout.manifests["shop"].is_newer_than_current(ManifestDigest::of(&new.services["shop"])));
}

#[test]
fn many_defaults_of_an_old_build_do_not_push_out_the_one_in_force() {
    let new = manifest("new", None);
    let old = Vec::from_iter((0..40).map(|it| manifest("old", Some(&it.to_string()))));
    let layout = after(&Vec::from_iter([&old[0], &new].into_iter().chain(&old[1..])));
    assert!(layout.knows(&old[39]) && is_in_force(&layout, &new));
}
