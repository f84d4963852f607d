//! Where a node keeps what it has learnt of its cluster's layout, and of its machines' hosts.

use std::{fs, io, net::SocketAddr, path::Path};

use tidewater_node::{Generations, Membership};
use tidewater_protocol::{NodeId, codec};

use super::{Folder, Plan, Stage, Topology, peers::Founded, private_file};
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

fn shape_in(data: &Path, cluster: &str) -> Option<Topology> {
    cluster_in(data).filter(|saved| saved.cluster == cluster).map(|saved| saved.shape)
}

/// Nothing is lost by passing over a file that cannot be read: as a rule, the plan says the same.
fn cluster_in(data: &Path) -> Option<Founded> {
    let (cluster, shape) = serde_json::from_slice(&fs::read(data.join(SHAPE)).ok()?).ok()?;
    Some(Founded { cluster, shape })
}

/// Only a node of a cluster file can get another host, so only that claims its own.
pub fn take_up(folder: &Folder, plan: &Plan, node: NodeId, listen: SocketAddr) -> Result<Membership, Error> {
    let (name, own) = (plan.layout.node(node).name.clone(), folder.clone());
    let (path, data) = (folder.path().join("hosts").join(&name), folder.data(&name));
    let mut tenancies = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Generations::default(),
        read => unseal(&read.map_err(Error::file(&path))?).unwrap_or_else(|| {
            tracing::error!(file = %path.display(), "the list of hosts is damaged, and is learnt anew. Check the disk");
            Generations::default()
        }),
    };
    let save_tenancies = move |tenancies: &Generations| {
        let json = serde_json::to_vec_pretty(&(checksum(tenancies), tenancies)).expect("it is plain data");
        private_file::replace(&own.keep_up("hosts")?, &name, &json)
    };
    if plan.machine.is_some() && tenancies.claim(node, listen) {
        save_tenancies(&tenancies)?;
    }
    let (folder, cluster) = (folder.clone(), plan.cluster.clone());
    let save_shape = move |shape: &Topology| {
        folder.save_founded(shape)?;
        if shape_in(&data, &cluster).is_some_and(|saved| saved.layout == shape.layout) {
            return Ok(());
        }
        private_file::replace(&data, SHAPE, &serde_json::to_vec(&(&cluster, shape)).expect("it is plain data"))
    };
    let plainly = |error: Error| io::Error::other(error.to_string());
    Ok(Membership {
        is_founded: plan.stage == Stage::Founded,
        save_shape: Box::new(move |shape| save_shape(shape).map_err(plainly)),
        tenancies,
        save_tenancies: Box::new(move |tenancies| save_tenancies(tenancies).map_err(plainly)),
    })
}

/// Claims spread, and the latest wins. So one that rot had made up would oust a sound machine everywhere.
fn unseal(json: &[u8]) -> Option<Generations> {
    let (found, tenancies): (String, Generations) = serde_json::from_slice(json).ok()?;
    (found == checksum(&tenancies)).then_some(tenancies)
}

fn checksum(tenancies: &Generations) -> String {
    blake3::hash(&codec::encode(tenancies)).to_hex().to_string()
}
