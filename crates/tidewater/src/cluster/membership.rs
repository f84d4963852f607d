//! Where a node keeps what it has learnt of its cluster's layout, and of its machines' hosts.

use std::{collections::BTreeSet, fs, io, net::SocketAddr, path::Path, sync::Arc};

use tidewater_node::Membership;
use tidewater_protocol::NodeId;

use super::{Folder, Plan, Stage, Topology, boot_list, host_list::HostList, peers::Founded, private_file};
use crate::Error;

/// In a node's data folder, since its data cannot be read without the layout in which it was saved.
const SHAPE: &str = "grown-shape.json";

/// The folder's plan, brought up to the shape in which this node saved its data, if it has been put back since.
pub fn plan_for(folder: &Folder, node: &str) -> Result<Plan, Error> {
    let plan = folder.plan()?;
    match shape_in(&folder.data(node), &plan.cluster).filter(|shape| shape.layout.extends(&plan.layout)) {
        Some(shape) => folder.save_founded(&shape.keeping(&plan.places)).and_then(|()| folder.plan()),
        None => Ok(plan),
    }
}

/// The clusters that the folder's data was saved in, for a machine that has kept its data and lost its plan.
pub fn clusters_in_data(folder: &Folder) -> impl Iterator<Item = Founded> {
    fs::read_dir(folder.data("")).into_iter().flatten().flatten().filter_map(|data| cluster_in(&data.path()))
}

/// The nodes that a growth has left out, and those that this machine has saved as decommissioned.
pub fn retired_nodes(folder: &Folder, plan: &Plan) -> BTreeSet<NodeId> {
    let list_of = |node| HostList::new(folder, &plan.cluster, &plan.layout.node(node).name).read(node).ok();
    let lists = plan.local_nodes().filter_map(|(node, _)| list_of(node));
    lists.flat_map(|list| list.oustings.decommissioned).chain(plan.layout.unused_nodes()).collect()
}

fn shape_in(data: &Path, cluster: &str) -> Option<Topology> {
    cluster_in(data).filter(|saved| saved.cluster == cluster).map(|saved| saved.shape)
}

/// Nothing is lost by passing over a file that cannot be read: as a rule, the plan says the same.
fn cluster_in(data: &Path) -> Option<Founded> {
    let (cluster, shape) = serde_json::from_slice(&fs::read(data.join(SHAPE)).ok()?).ok()?;
    Some(Founded { cluster, shape, retention_hours: None, claimed_addresses: vec![] })
}

/// Only a node of a cluster file can get another host, so only that claims its own.
pub fn take_up(folder: &Folder, plan: &Plan, node: NodeId, listen: SocketAddr) -> Result<Membership, Error> {
    let name = &plan.layout.node(node).name;
    let (list, data) = (HostList::new(folder, &plan.cluster, name), folder.data(name));
    let mut tenancies = list.read(node)?;
    if plan.machine.is_some() && tenancies.claim(node, listen) {
        list.save(&tenancies)?;
    }
    tenancies.compare_with_file(&plan.places);
    let boots = boot_list::read(&data);
    let save_boots = boot_list::start_saver(data.clone(), plan.cluster.clone()).map_err(Error::file(&data))?;
    let (folder, cluster) = (folder.clone(), plan.cluster.clone());
    let save_shape = move |shape: &Topology| {
        if shape_in(&data, &cluster).is_some_and(|saved| saved.layout == shape.layout) {
            return Ok(());
        }
        private_file::replace(&data, SHAPE, &serde_json::to_vec(&(&cluster, shape)).expect("it is plain data"))
    };
    let plainly = |error: Error| io::Error::other(error.to_string());
    Ok(Membership {
        is_founded: plan.stage == Stage::Founded,
        save_shape: Arc::new(move |shape| save_shape(shape).map_err(plainly)),
        save_plan: Arc::new(move |shape| folder.save_founded(shape).map_err(plainly)),
        tenancies,
        save_tenancies: Box::new(move |tenancies| list.save(tenancies).map_err(plainly)),
        boots,
        save_boots: Box::new(save_boots),
    })
}
