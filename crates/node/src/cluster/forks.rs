//! The layouts that decommissioned machines on the last release have grown by themselves.
//!
//! Such a machine heeds an [expulsion](crate::net::links::expulsion) only from a node of its own layout, or of one that
//! extends it. It gives that layout to no unknown caller on a link, so a thread asks its ingress.

use std::{
    collections::BTreeMap,
    sync::Arc,
    thread::{self, JoinHandle},
};

use tidewater_protocol::{NodeId, NodeLayout};

use crate::Topology;

/// Asks the cluster's ingresses for the shape whose layout has this digest. It may block for seconds.
pub type FetchShape = Arc<dyn Fn(u64) -> Option<Topology> + Send + Sync>;

/// By node, the last shape that it was found to have, and the search for a newer one.
#[derive(Default)]
pub(crate) struct Forks(BTreeMap<NodeId, (Option<Topology>, Option<Search>)>);

type Search = JoinHandle<Option<Topology>>;

impl Forks {
    /// Never waits. If the shape is not here yet, a later call may have it.
    pub fn shape_of(&mut self, node: NodeId, digest: u64, fetch: &FetchShape) -> Option<&Topology> {
        let (found, search) = self.0.entry(node).or_default();
        if let Some(ended) = search.take_if(|it| it.is_finished()) {
            *found = ended.join().ok().flatten();
        }
        found.take_if(|it| it.layout.digest() != digest);
        if found.is_none() && search.is_none() {
            let fetch = fetch.clone();
            *search = thread::Builder::new().name("fork-search".into()).spawn(move || fetch(digest)).ok();
        }
        found.as_ref()
    }
}

/// The next version of `fork`, with the nodes that only `own` has. `None` if it lacks none.
pub(crate) fn with_present_nodes(fork: &Topology, own: &Topology) -> Option<Topology> {
    let mut next = fork.clone();
    next.layout.ancestors.push(fork.layout.digest());
    next.layout.version += 1;
    for (id, place) in own.places.iter().enumerate().skip(fork.places.len()) {
        // Their own names may be taken, and their domains and services missing. Only the id and the place count.
        next.layout.nodes.push(NodeLayout { name: format!("present.{id}"), ..fork.layout.nodes[0].clone() });
        next.places.push(place.clone());
    }
    (next.places.len() > fork.places.len()).then_some(next)
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Growth, Layout, ServicePlan};

    use super::*;
    use crate::Place;

    fn grown(growth: Growth) -> Topology {
        let stock = ServicePlan { name: "stock".into(), shards: 1, nodes: 0, beside: None };
        let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[stock]).unwrap().grown(&growth).unwrap();
        let place = Place { machine: "a".into(), listen: ([127, 0, 0, 1], 1).into(), ingress: None, host_name: None };
        Topology { places: vec![place; layout.nodes.len()], layout }
    }

    #[test]
    fn a_fork_with_more_shards_is_extended_once_by_the_nodes_that_it_lacks() {
        let fork = grown(Growth { shards: [("stock".into(), 2)].into(), ..Growth::default() });
        let own = grown(Growth { machines: vec!["d".into(), "e".into()], ..Growth::default() });
        let next = with_present_nodes(&fork, &own).unwrap();
        assert_eq!((next.check(), next.places.len()), (Ok(()), own.places.len()));
        assert!(next.layout.extends(&fork.layout));
        assert_eq!(with_present_nodes(&next, &own), None);
    }
}
