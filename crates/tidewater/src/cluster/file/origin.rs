//! The lines of a cluster file that say how the cluster began, and that its layout cannot confirm.
//!
//! A layout does not tell its first machines and nodes from those that a growth added. So by the layout alone, a file that
//! was edited looks like one that is merely outdated. Each machine therefore keeps those lines as it first saw them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_protocol::NodeId;

use super::ClusterFile;
use crate::{Error, cluster::Topology};

#[derive(Clone, Serialize, Deserialize)]
pub struct Origin {
    machines: Vec<String>,
    nodes: BTreeMap<String, u64>,
    #[serde(default)]
    pub created_at: Option<u64>,
}

impl ClusterFile {
    pub fn origin(&self) -> Origin {
        Origin {
            machines: self.machines().iter().map(|machine| machine.name.to_string()).collect(),
            nodes: self.contents.nodes.iter().map(|(name, count)| (name.clone(), *count.get_ref())).collect(),
            created_at: self.contents.created_at,
        }
    }

    /// The origin without the machines that this file has dropped, so that an accepted removal is never judged again.
    pub fn origin_after(&self, mut origin: Origin) -> Origin {
        let listed = self.machines_after(self.sections());
        origin.machines.retain(|name| listed.iter().any(|it| it.name.get_ref() == name));
        origin
    }

    /// Fails at an edit of those lines. A machine whose nodes are all `retired` may be taken out.
    pub fn check_origin(&self, origin: &Origin, shape: &Topology, retired: &BTreeSet<NodeId>) -> Result<(), Error> {
        let (layout, listed) = (&shape.layout, self.machines_after(self.sections()));
        for (name, count) in &self.contents.nodes {
            let Some((service, &first)) = layout.service(name).zip(origin.nodes.get(name)) else { continue };
            let has = layout.node_ids().filter(|&node| layout.role(node) == name).count();
            let planned = |count: u64| (count as usize).max(service.roots).max(layout.replicas.shards);
            // The first file that this machine saw may itself have been an edited one.
            if *count.get_ref() != first && planned(*count.get_ref()) != has && planned(first) <= has {
                return self.refuse_edit(count.span(), format!("`{name}` began with {first} here"));
            }
        }
        let is_in_use = |machine: &&String| shape.nodes_on(machine).iter().any(|node| !retired.contains(node));
        match origin.machines.iter().filter(is_in_use).find(|&name| listed.iter().all(|it| it.name.get_ref() != name)) {
            Some(name) => self.refuse_edit(self.contents.machines.span(), format!("the machine `{name}` is missing")),
            None => Ok(()),
        }
    }
}
