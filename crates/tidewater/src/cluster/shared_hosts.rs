//! Finds a host that counts as two failure domains, and so may hold a majority of a shard.

use std::collections::BTreeMap;

use tidewater_node::resolve;

use super::Plan;

/// Takes pairs of a host and its domain, and describes the first conflict. Loopback is for trials, and may be shared.
pub fn conflict(hosts: impl IntoIterator<Item = (String, String)>) -> Option<String> {
    let mut domains = BTreeMap::new();
    hosts.into_iter().find_map(|(host, domain)| {
        let first = domains.entry(host.to_ascii_lowercase()).or_insert_with(|| domain.clone());
        (*first != domain && !resolve(&host).is_some_and(|address| address.is_loopback())).then(|| {
            format!("the host `{host}` is in two failure domains, `{first}` and `{domain}`, so it may hold two replicas of a shard")
        })
    })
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
    fn a_host_may_be_repeated_only_in_one_domain_or_on_loopback() {
        let conflicts = |host: &str, domains: [&str; 2]| conflict(domains.map(|it| (host.into(), it.into()))).is_some();
        assert!(conflicts("192.0.2.1", ["m0", "m1"]));
        assert!(!conflicts("192.0.2.1", ["rack", "rack"]));
        assert!(!conflicts("127.0.0.1", ["m0", "m1"]));
    }
}
