//! Finds a host that counts as two failure domains, and so may hold a majority of a shard.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use tidewater_node::resolve;
use tidewater_protocol::NodeId;

use super::{Place, Plan, Topology};

/// Takes pairs of a host and its domain, and describes the first conflict. Loopback is for trials, and may be shared.
pub fn conflict(hosts: impl IntoIterator<Item = (String, String)>) -> Option<String> {
    let mut domains = BTreeMap::new();
    hosts.into_iter().find_map(|(host, domain)| {
        let first = domains.entry(one_spelling(&host)).or_insert_with(|| domain.clone());
        (*first != domain && !resolve(&host).is_some_and(|address| address.is_loopback())).then(|| {
            format!("the host `{host}` is in two failure domains, `{first}` and `{domain}`, so it may hold two replicas of a shard")
        })
    })
}

fn one_spelling(host: &str) -> String {
    host.parse().map_or_else(|_| host.trim_end_matches('.').to_ascii_lowercase(), |address: IpAddr| address.to_string())
}

/// Describes the first conflict on the host of a node that `is_new`. Nodes that are unused or `retired` do not count.
pub fn new_conflict(
    Topology { layout, places }: &Topology,
    is_new: impl Fn(NodeId) -> bool,
    retired: &[NodeId],
    host_of: fn(&Place) -> String,
) -> Option<String> {
    let unused = layout.unused_nodes();
    let in_use = || layout.node_ids().zip(places).filter(|(node, _)| !unused.contains(node) && !retired.contains(node));
    let hosts = BTreeSet::from_iter(in_use().filter(|&(node, _)| is_new(node)).map(|(_, place)| host_of(place)));
    let pairs = in_use().map(|(node, place)| (host_of(place), layout.machines[layout.node(node).machine].clone()));
    conflict(pairs.filter(|(host, _)| hosts.contains(host)))
}

/// A node's places have the addresses that their names had at its start, which may have been one placeholder.
pub fn objection_to_init(shape: &Topology) -> Option<String> {
    let conflict = new_conflict(shape, |_| true, &[], written)?;
    Some(format!("nothing was changed: {conflict}; mend the cluster file, and start `up` again on every machine"))
}

/// The host as the cluster file has it.
pub fn written(place: &Place) -> String {
    place.host().to_str().to_ascii_lowercase()
}

/// The host's address, if it is known.
pub fn resolved(place: &Place) -> String {
    if place.listen.ip().is_unspecified() { written(place) } else { place.listen.ip().to_string() }
}

/// About the nodes in use. Two names that resolve to one address count as one host.
pub fn warning(plan: &Plan) -> Option<String> {
    let (layout, unused) = (&plan.layout, plan.layout.unused_nodes());
    let places = layout.node_ids().zip(&plan.places);
    let known = places.filter(|(node, place)| !unused.contains(node) && !place.listen.ip().is_unspecified());
    let domain = |node| layout.machines[layout.node(node).machine].clone();
    let conflict = conflict(known.map(|(node, place)| (place.listen.ip().to_string(), domain(node))))?;
    Some(format!("warning: {conflict}; give one of its machines a new host"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shared_host_counts_only_against_its_own_nodes_and_not_once_one_is_retired() {
        let layout = tidewater_protocol::Layout::plan(&["a", "b", "c"].map(String::from), &[]).unwrap();
        let place = |last| Place {
            machine: String::new(),
            listen: ([192, 0, 2, last], 1).into(),
            ingress: None,
            host_name: None,
        };
        let shape = Topology { layout, places: [1, 1, 3].map(place).into() };
        let conflicts = |new, retired| new_conflict(&shape, |it| it == NodeId(new), retired, written).is_some();
        assert!(conflicts(1, &[]) && objection_to_init(&shape).is_some());
        assert!(!conflicts(2, &[]) && !conflicts(1, &[NodeId(0)]));
    }

    #[test]
    fn two_spellings_of_a_host_are_one_host() {
        assert_eq!(one_spelling("A.example."), one_spelling("a.example"));
        assert!(conflict([("fd00::1", "m0"), ("fd00:0::1", "m1")].map(|it| (it.0.into(), it.1.into()))).is_some());
    }

    #[test]
    fn a_host_may_be_repeated_only_in_one_domain_or_on_loopback() {
        let conflicts = |host: &str, domains: [&str; 2]| conflict(domains.map(|it| (host.into(), it.into()))).is_some();
        assert!(conflicts("192.0.2.1", ["m0", "m1"]));
        assert!(!conflicts("192.0.2.1", ["rack", "rack"]));
        assert!(!conflicts("127.0.0.1", ["m0", "m1"]));
    }
}
