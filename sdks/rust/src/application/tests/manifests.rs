use std::{collections::BTreeSet, num::NonZeroU32, sync::Arc};

use crate::{
    Application, Catalog, Handler, Layout, ManifestError, NodeId, ServicePlan, Workflow, codec, frames::Manifest,
};

static HOLD: Handler<(), ()> = Handler::new("stock", "hold", |_, ()| Ok(()));
static FREE: Handler<(), ()> = Handler::new("stock", "free", |_, ()| Ok(()));
static HOLD_AS_A_WORKFLOW: Workflow<(), ()> = Workflow::new("stock", "hold");

fn empty(machines: usize) -> Layout {
    Layout::plan(&Vec::from_iter((0..machines).map(|number| format!("m{number}"))), &[]).unwrap()
}

fn manifest_of(handler: &Handler<(), ()>) -> Manifest {
    Application::new().handler(handler).manifest("a-build", &["stock"])
}

fn with(layout: &Layout, manifest: &Manifest) -> Result<Layout, ManifestError> {
    layout.with_manifest(manifest, &Arc::default(), &BTreeSet::new())
}

#[test]
fn a_second_manifest_moves_no_shard_and_leaves_the_first_known_with_its_names_and_kinds() {
    let first = with(&empty(3), &manifest_of(&HOLD)).unwrap();
    assert_eq!(first.service("stock").unwrap().shards.len(), 3);
    assert_eq!([&HOLD, &FREE].map(|it| first.knows(&manifest_of(it))), [true, false]);

    let second = with(&first, &manifest_of(&FREE)).unwrap();
    assert!(second.extends(&first) && second.shards == first.shards && second.knows(&manifest_of(&HOLD)));
    let catalog = Arc::<Catalog>::default().with_layout(&second);
    assert!(catalog.is_remote(HOLD.id()) && catalog.is_remote(FREE.id()));
    let changed = Application::new().workflow(&HOLD_AS_A_WORKFLOW, |_, ()| async { Ok(()) });
    assert!(matches!(with(&second, &changed.manifest("", &["stock"])), Err(ManifestError::OtherKind { .. })));
}

#[test]
fn two_manifests_for_one_version_give_layouts_that_disagree_and_each_is_stored_whole() {
    let [one, other] = [&HOLD, &FREE].map(|it| with(&empty(3), &manifest_of(it)).unwrap());
    assert!(one.digest() != other.digest() && !one.agrees_with(&other));
    assert_eq!(codec::decode::<Layout>(&codec::encode(&one)).unwrap(), one);
    assert_eq!(serde_json::from_value::<Layout>(serde_json::to_value(&one).unwrap()).unwrap(), one);
}

#[test]
fn a_build_that_links_a_service_again_ignores_its_stored_manifests() {
    let layout = with(&empty(3), &manifest_of(&HOLD)).unwrap();
    let linked = Application::new().handler(&FREE);
    assert_eq!(linked.catalog().with_layout(&layout), *linked.catalog());
}

#[test]
fn a_new_service_is_founded_without_an_absent_node_if_another_can_stand_in() {
    let (gone, mut manifest) = (NodeId(1), manifest_of(&HOLD));
    manifest.services.get_mut("stock").unwrap().shards = NonZeroU32::new(8);
    for (machines, is_needed) in [(3, true), (4, false), (7, false)] {
        let layout = empty(machines).with_manifest(&manifest, &Arc::default(), &[gone].into()).unwrap();
        assert_eq!(layout.shards[1..].iter().any(|shard| shard.founders.contains(&gone)), is_needed);
        assert!(layout.shards[1..].iter().any(|shard| shard.preferred.contains(&gone)) && layout.check().is_ok());
    }
}

#[test]
fn a_manifest_that_the_cluster_has_no_room_for_is_refused() {
    let (mut wide, mut long) = (manifest_of(&HOLD), manifest_of(&HOLD));
    wide.services.get_mut("stock").unwrap().shards = NonZeroU32::new(257);
    assert!(matches!(with(&empty(3), &wide), Err(ManifestError::TooManyShards { most: 256, .. })));
    let hold = long.services.get_mut("stock").unwrap().handlers.get_mut("hold").unwrap();
    hold.input.insert("description".into(), "x".repeat(4 << 20).into());
    assert!(matches!(with(&empty(3), &long), Err(ManifestError::TooLarge { .. })));

    let own_nodes = ServicePlan { name: "shop".into(), shards: 1, nodes: 3, beside: None };
    let dedicated = Layout::plan(&empty(3).machines, &[own_nodes]).unwrap();
    assert_eq!(with(&dedicated, &manifest_of(&HOLD)), Err(ManifestError::NoSharedNodes("stock".into())));
}
