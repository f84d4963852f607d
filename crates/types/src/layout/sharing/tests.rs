use super::*;
use crate::{Growth, LayoutV1, Redundancy, ServicePlan, codec, shared_instance_number};

/// Each service, with the earlier one that has its keys.
const SERVICES: [(&str, Option<&str>); 10] = [
    ("orders", None),
    ("carts", None),
    ("seats", None),
    ("fares", Some("seats")),
    ("cards", None),
    ("points", Some("carts")),
    ("rooms", None),
    ("cars", None),
    ("bills", Some("orders")),
    ("mail", Some("orders")),
];

fn machines(numbers: std::ops::Range<usize>) -> Vec<String> {
    numbers.map(|number| format!("m{number}")).collect()
}

fn unshared(nodes: usize, instances: impl Fn(&str) -> usize) -> Layout {
    let plan = |(name, beside): (&str, Option<&str>)| ServicePlan {
        name: name.into(),
        shards: instances(name),
        nodes: 0,
        beside: beside.map(Into::into),
    };
    Layout::plan(&machines(0..nodes), &SERVICES.map(plan)).unwrap()
}

fn shared(nodes: usize, per_node: usize, instances: impl Fn(&str) -> usize) -> Layout {
    let layout = unshared(nodes, instances).with_shared_shards(per_node.try_into().unwrap(), |_| false);
    layout.check().map(|()| layout).unwrap()
}

fn unequal(service: &str) -> usize {
    match service {
        "seats" => 5,
        "carts" => 4,
        _ => 1,
    }
}

fn keys() -> impl Iterator<Item = (&'static str, String)> {
    (0..300).flat_map(|key| SERVICES.map(|(service, _)| (service, format!("key{key}"))))
}

fn instances_led(layout: &Layout) -> Vec<usize> {
    let leaders = Vec::from_iter(layout.all_instances().map(|it| layout.shard(it.shard).preferred[0]));
    layout.node_ids().map(|node| leaders.iter().filter(|&&it| it == node).count()).collect()
}

#[track_caller]
fn assert_each_key_is_in_the_shard_of_its_instance(layout: &Layout) {
    let shards = BTreeMap::from_iter(layout.all_instances().map(|it| (it.name, it.shard)));
    assert_eq!(shards.len(), layout.shard_ids().map(|shard| layout.weight_of(shard)).sum::<usize>());
    for (service, key) in keys() {
        let name = format!("{service}/{}", layout.instance_of(service, &key).unwrap());
        let (shard, (root, slot)) = (shards[&name], layout.address_of(service, &key).unwrap());
        assert_eq!((layout.shard_of(service, &key), layout.shard_named(&name)), (Some(shard), Some(shard)));
        assert_eq!((layout.root(shard), layout.slot_of(shard, &key)), (root, slot));
        assert!(layout.slots(shard, layout.parent(shard).map_or(0, |(_, depth)| depth + 1)).contains(slot));
        assert!(layout.services_in(shard).any(|it| it.name == service && it.shards.contains(&shard)));
    }
}

#[test]
fn every_node_leads_one_shared_shard_and_an_even_share_of_the_instances() {
    for nodes in [3, 12, 24, 80] {
        let layout = shared(nodes, 1, |_| 40);
        let leaders = layout.shared_shards.shards.iter().map(|&shard| layout.shard(shard).preferred[0]);
        assert!(leaders.eq(layout.node_ids()) && layout.shards.len() == nodes + 1);
        let led = instances_led(&layout);
        assert!(led.iter().max().unwrap() - led.iter().min().unwrap() <= 1, "{led:?}");
        assert_each_key_is_in_the_shard_of_its_instance(&layout);
    }
}

#[test]
fn sharing_changes_neither_the_instance_of_a_key_nor_the_nodes_of_an_instance() {
    for per_node in [1, 2, 100] {
        let (before, after) = (unshared(5, unequal), shared(5, per_node, unequal));
        let placed = |layout: &Layout| {
            Vec::from_iter(layout.all_instances().map(|it| (it.name, layout.shard(it.shard).founders.clone())))
        };
        assert_eq!(placed(&before), placed(&after));
        assert!(keys().all(|(service, key)| before.instance_of(service, &key) == after.instance_of(service, &key)));
        assert_each_key_is_in_the_shard_of_its_instance(&after);
    }
}

#[test]
fn instances_with_the_same_keys_lie_in_one_shard() {
    let layout = shared(12, 3, |_| 40);
    assert_eq!(layout.service("orders").unwrap().instances, layout.service("bills").unwrap().instances);
}

#[test]
fn a_service_that_wants_shards_of_its_own_shares_none_and_has_no_prefix() {
    let layout = unshared(3, |_| 4).with_shared_shards(NonZeroUsize::MIN, |name| name == "seats");
    for instance in layout.instances(layout.service("seats").unwrap()) {
        assert_eq!((&layout.shard(instance.shard).name, layout.weight_of(instance.shard)), (&instance.name, 1));
    }
    let prefixes = BTreeSet::from(SERVICES.map(|(name, _)| layout.row_prefix(name)));
    assert!(layout.row_prefix("seats") == Prefix::NONE && prefixes.len() == SERVICES.len());
    assert_each_key_is_in_the_shard_of_its_instance(&layout);

    let alone = unshared(3, |_| 4).with_shared_shards(NonZeroUsize::MIN, |name| name != "seats");
    assert_eq!(alone, unshared(3, |_| 4));
}

#[test]
fn a_service_grows_by_splits_of_the_shared_shards_and_no_key_changes_its_address() {
    let before = shared(3, 2, unequal);
    for wanted in 5..=23 {
        let grown = before.grown(&Growth { shards: vec![("seats".into(), wanted)], ..Growth::default() }).unwrap();
        let count = grown.instance_count(grown.service("seats").unwrap());
        assert!(grown.extends(&before) && (wanted..wanted + 2).contains(&count), "{wanted}: {count}");
        assert!(keys().all(|(service, key)| before.address_of(service, &key) == grown.address_of(service, &key)));
        assert_each_key_is_in_the_shard_of_its_instance(&grown);
    }
}

#[test]
fn twice_the_machines_and_instances_give_each_node_one_shard_again() {
    let shards = SERVICES.map(|(name, _)| (name.into(), 12)).into();
    let grown = shared(3, 1, |_| 6).grown(&Growth { machines: machines(3..6), shards, ..Growth::default() }).unwrap();
    let leaders = BTreeSet::from_iter(grown.shared_shards.shards.iter().map(|&it| grown.shard(it).preferred[0]));
    assert_eq!((leaders.len(), grown.shared_shards.shards.len()), (6, 6));
    let names = grown.instances(grown.service("cars").unwrap()).into_iter().map(|it| it.name);
    assert!(names.eq((0..12).map(|number| format!("cars/{number}"))));
    assert!(keys().all(|(service, key)| grown.instance_of(service, &key) == Some(shared_instance_number(&key, 6, 12))));
}

#[test]
fn shared_shards_split_so_that_each_new_machine_leads_one_but_not_for_a_replacement() {
    let before = shared(3, 1, |_| 6);
    for count in 4..=13 {
        let grown = before.grown(&Growth { machines: machines(3..count), ..Growth::default() }).unwrap();
        let leaders = BTreeSet::from_iter(grown.shared_shards.shards.iter().map(|&it| grown.shard(it).preferred[0]));
        assert_eq!((leaders.len(), grown.shared_shards.shards.len()), (count, count));
        assert_each_key_is_in_the_shard_of_its_instance(&grown);
    }
    let replacing = Growth { machines: machines(3..4), without: [NodeId(0)].into(), ..Growth::default() };
    assert_eq!(before.grown(&replacing).unwrap().shared_shards, before.shared_shards);
}

#[test]
fn a_service_that_is_added_later_has_shards_of_its_own_and_moves_no_shared_one() {
    let before = shared(3, 1, |_| 6);
    let services = vec![ServicePlan { name: "gifts".into(), shards: 4, nodes: 0, beside: Some("orders".into()) }];
    let grown = before.grown(&Growth { services, ..Growth::default() }).unwrap();
    assert!(grown.shards.starts_with(&before.shards) && !grown.service("gifts").unwrap().shares_shards());
}

#[test]
fn shared_shards_move_to_other_machines_with_their_keys() {
    let growth = Growth { shards: vec![("carts".into(), 7)], ..Growth::default() };
    let old = unshared(6, |_| 4).with_shared_shards(NonZeroUsize::MIN, |name| name == "seats").grown(&growth).unwrap();
    for count in [3, 4, 11] {
        let moved = old.moved_to(&machines(0..count), &Redundancy::default()).unwrap();
        assert!(keys().all(|(service, key)| old.shard_of(service, &key) == moved.shard_of(service, &key)));
        assert!(instances_led(&moved).iter().all(|&led| led > 0) && moved.nodes.len() == count);
    }
}

#[test]
fn shared_shards_survive_the_frozen_form() {
    let layout = shared(3, 2, unequal);
    let (first, mut later) = (codec::encode(&LayoutV1::from(layout.clone())), vec![]);
    layout.append_later_fields(&mut later);
    let read = Layout::from(codec::decode::<LayoutV1>(&first).unwrap()).with_later_fields(&later).unwrap();
    assert_eq!(read, layout);
}

#[test]
fn whichever_byte_is_forged_shared_shards_that_pass_the_check_are_safe_to_use() {
    let plan = |name: &str| ServicePlan { name: name.into(), shards: 2, nodes: 0, beside: None };
    let layout = Layout::plan(&machines(0..3), &[plan("a"), plan("b")]).unwrap();
    let growth = Growth { shards: vec![("a".into(), 3)], ..Growth::default() };
    let sound = codec::encode(&layout.with_shared_shards(NonZeroUsize::MIN, |_| false).grown(&growth).unwrap());
    for (at, byte) in (0..sound.len()).flat_map(|at| (0..8).map(move |byte| (at, byte))) {
        let mut forged = sound.to_vec();
        forged[at] = byte;
        let Some(layout) = codec::decode::<Layout>(&forged).ok().filter(|it| it.check().is_ok()) else { continue };
        assert!(layout.all_instances().all(|it| layout.weight_of(layout.partner(it.shard)) > 0));
        assert!(layout.services.iter().all(|it| layout.has_shard(layout.shard_of(&it.name, "key").unwrap())));
    }
}
