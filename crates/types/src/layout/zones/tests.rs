//! Plans and growths with zones, and with five replicas.

use super::*;
use crate::{Growth, ServicePlan};

fn domains(numbers: std::ops::Range<usize>) -> Vec<String> {
    numbers.map(|number| format!("m{number}")).collect()
}

/// Each letter is the zone of one machine, counted from `first`.
fn zones(first: usize, letters: &str) -> BTreeMap<String, String> {
    domains(first..first + letters.len()).into_iter().zip(letters.chars().map(String::from)).collect()
}

fn services(shards: usize, nodes: usize) -> [ServicePlan; 3] {
    ["orders", "stock", "mail"].map(|name| ServicePlan { name: name.into(), shards, nodes, beside: None })
}

/// With shared nodes and with dedicated ones, with few shards and with many.
fn plans(letters: &str, replicas: usize, leader_zone: Option<&str>) -> [Layout; 4] {
    let redundancy = Redundancy {
        replicas: ReplicaCounts { shards: replicas, coordinator: replicas },
        zones: zones(0, letters),
        leader_zone: leader_zone.map(Into::into),
    };
    let plan = |(shards, nodes)| Layout::plan_with(&domains(0..letters.len()), &services(shards, nodes), &redundancy);
    [(1, 0), (8, 0), (1, 3), (5, 5)].map(plan).map(Result::unwrap)
}

#[track_caller]
fn assert_survives_any_zone(layout: &Layout) {
    for shard in &layout.shards {
        let domains = BTreeSet::from_iter(shard.preferred.iter().map(|&node| layout.node(node).machine));
        assert_eq!((layout.vital_zone(&shard.preferred), domains.len()), (None, shard.preferred.len()), "{layout:?}");
    }
}

#[track_caller]
fn assert_leaders_are_even_in_their_zone(layout: &Layout) {
    let led = |domain| layout.shards.iter().filter(|it| layout.node(it.preferred[0]).machine == domain).count();
    let leading =
        (0..layout.machines.len()).filter(|&it| layout.leader_zone.iter().all(|zone| *zone == layout.zones[it]));
    let counts = Vec::from_iter(leading.map(led));
    assert_eq!(counts.iter().sum::<usize>(), layout.shards.len(), "{layout:?}");
    assert!(counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 1, "{counts:?} in {layout:?}");
}

#[test]
fn a_plan_survives_any_zone_however_the_machines_are_listed() {
    for letters in ["abcab", "abcabc", "aaabbbccc", "abcabcab", "aaaaabbc", "abcdabcd", "abcde", "cbbbbbbaa"] {
        for (replicas, leader_zone) in [(3, None), (5, None), (3, Some("b")), (5, Some("c"))] {
            for layout in plans(letters, replicas, leader_zone) {
                assert_survives_any_zone(&layout);
                assert_leaders_are_even_in_their_zone(&layout);
            }
        }
    }
}

#[test]
fn equal_zones_make_disjoint_copysets() {
    for leader_zone in [None, Some("b")] {
        let layout = &plans("aaabbbccc", 3, leader_zone)[1];
        let copysets = BTreeSet::from_iter(layout.shards.iter().map(|it| BTreeSet::from_iter(&it.preferred)));
        assert_eq!((copysets.len(), BTreeSet::from_iter(copysets.iter().flatten()).len()), (3, 9));
    }
}

#[test]
fn with_more_zones_than_replicas_every_shard_still_fails_over_to_the_same_zone() {
    for layout in plans("abcdeabcde", 3, Some("d")) {
        for shard in &layout.shards {
            let next = shard.preferred[1..].iter().min_by_key(|&&node| layout.leader_rank(node)).unwrap();
            assert_eq!(layout.zone_of(*next), "a");
        }
    }
}

#[test]
fn two_zones_cannot_survive_until_a_third_is_added() {
    for (replicas, leader_zone) in [(3, None), (5, Some("a"))] {
        for layout in plans("ababab", replicas, leader_zone) {
            assert!(layout.shards.iter().all(|shard| layout.vital_zone(&shard.preferred).is_some()));
            let growth = Growth { machines: domains(6..8), zones: zones(6, "cc"), ..Growth::default() };
            assert_survives_any_zone(&layout.grown(&growth).unwrap());
        }
    }
}

#[test]
fn every_kind_of_growth_keeps_the_spread_and_the_leader_zone() {
    for mut layout in [3, 5].into_iter().flat_map(|replicas| plans("abcabc", replicas, Some("a"))) {
        let late = ServicePlan { name: "late".into(), shards: 4, nodes: 0, beside: None };
        for growth in [
            Growth { machines: domains(6..8), zones: zones(6, "aa"), ..Growth::default() },
            Growth { shards: vec![("stock".into(), 11)], services: vec![late], ..Growth::default() },
            Growth { machines: domains(8..11), zones: zones(8, "bcb"), ..Growth::default() },
            Growth { leader_zone: Some("b".into()), ..Growth::default() },
        ] {
            layout = layout.grown(&growth).unwrap();
            assert_survives_any_zone(&layout);
            assert_leaders_are_even_in_their_zone(&layout);
        }
        let without = BTreeSet::from_iter(layout.node_ids().filter(|&node| layout.node(node).machine == 1));
        let smaller = layout.grown(&Growth { without: without.clone(), ..Growth::default() }).unwrap();
        assert_survives_any_zone(&smaller);
        assert!(smaller.unused_nodes().is_superset(&without));
        assert!(smaller.shards.iter().all(|shard| smaller.zone_of(shard.preferred[0]) == "b"));
    }
}

#[test]
fn leaders_spread_over_all_zones_when_the_leader_zone_is_given_up() {
    for layout in plans("abcabc", 3, Some("a")) {
        let grown = layout.grown(&Growth { leader_zone: Some(String::new()), ..Growth::default() }).unwrap();
        assert_eq!(grown.leader_zone, None);
        assert_survives_any_zone(&grown);
        assert_leaders_are_even_in_their_zone(&grown);
    }
}

#[test]
fn a_cluster_without_zones_can_be_given_them_once() {
    for nodes in [0, 6] {
        let before = Layout::plan(&domains(0..9), &services(6, nodes)).unwrap();
        let with = |layout: &Layout, letters| layout.grown(&Growth { zones: zones(0, letters), ..Growth::default() });
        let grown = with(&before, "aaabbbccc").unwrap();
        assert!(grown.extends(&before));
        assert_survives_any_zone(&grown);
        assert_eq!(with(&before, "aaabbbcc"), Err(LayoutError::NoZone("m8".into())));
        assert_eq!(with(&grown, "b"), Err(LayoutError::OtherZone { domain: "m0".into(), zone: "a".into() }));
    }
}

#[test]
fn the_coordinator_can_have_five_replicas_beside_shards_of_three() {
    let redundancy = Redundancy { replicas: ReplicaCounts { shards: 3, coordinator: 5 }, ..Redundancy::default() };
    for nodes in [0, 3] {
        let plan = |machines| Layout::plan_with(&domains(0..machines), &services(1, nodes), &redundancy);
        let grown = plan(5).unwrap().grown(&Growth { machines: domains(5..7), ..Growth::default() }).unwrap();
        assert!(grown.shards.iter().map(|shard| shard.preferred.len()).eq([5, 3, 3, 3]));
        assert_eq!(plan(4), Err(LayoutError::TooFewForReplicas { replicas: 5, domains: 4 }));
    }
}

#[test]
fn zones_and_replica_counts_survive_the_frozen_form() {
    let ([layout, ..], mut later) = (plans("abcab", 5, Some("b")), vec![]);
    layout.append_later_fields(&mut later);
    assert_eq!(Layout::from(crate::LayoutV1::from(layout.clone())).with_later_fields(&later).unwrap(), layout);
}

#[test]
fn only_a_cluster_that_began_in_three_zones_counts_them_as_the_coordinators_domains_and_it_must_keep_three() {
    let third = Growth { machines: domains(4..5), zones: zones(4, "c"), ..Growth::default() };
    assert!(!plans("abab", 3, None)[0].grown(&third).unwrap().is_coordinator_zoned);
    for layout in plans("abcabc", 3, None) {
        assert_eq!(layout.most_replicas_on(ShardId::COORDINATOR, layout.node_ids()), 3);
        let without = layout.node_ids().filter(|&node| layout.zone_of(node) == "c").collect();
        let growth = Growth { without, ..Growth::default() };
        assert_eq!(layout.grown(&growth), Err(LayoutError::TooFewZones));
        assert_survives_any_zone(
            &layout.grown(&Growth { machines: domains(6..7), zones: zones(6, "d"), ..growth }).unwrap(),
        );
    }
}

#[test]
fn a_coordinator_of_five_that_began_in_three_zones_never_has_more_than_two_replicas_in_one() {
    for layout in plans("abcabcabc", 5, None) {
        let in_zone = |zone| BTreeSet::from_iter(layout.node_ids().filter(|&node| layout.zone_of(node) == zone));
        assert_eq!(layout.most_replicas_on(ShardId::COORDINATOR, in_zone("a").into_iter()), 2);
        assert_eq!(layout.grown(&Growth { without: in_zone("c"), ..Growth::default() }), Err(LayoutError::TooFewZones));
    }
}
