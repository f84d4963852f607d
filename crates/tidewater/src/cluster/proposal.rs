//! One step of growth, as an operator's command puts it to the cluster.

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Growth, Layout, LayoutError, NodeLayout, ServicePlan};

use super::{Place, Topology};
use crate::Error;

/// It holds no layout. Each node works that out for itself, so a request cannot hand it a broken one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// Of the layout that it makes.
    #[serde(rename = "edition")]
    pub layout_version: u32,
    pub growth: Growth,
    /// For the new nodes.
    pub places: Vec<Place>,
}

/// A node that needs a place.
pub struct Newcomer<'a> {
    pub layout: &'a Layout,
    /// By its place in the layout.
    pub machine: usize,
    pub is_ingress: bool,
    /// Those of all the nodes before it.
    pub taken: &'a [Place],
}

impl Proposal {
    pub fn new(
        shape: &Topology,
        growth: Growth,
        mut place: impl FnMut(Newcomer) -> Result<Place, Error>,
    ) -> Result<Proposal, Error> {
        let (layout, mut places) = (shape.layout.grown(&growth)?, shape.places.clone());
        for node in &layout.nodes[shape.places.len()..] {
            let is_ingress = is_ingress_like(node, shape);
            places.push(place(Newcomer { layout: &layout, machine: node.machine, is_ingress, taken: &places })?);
        }
        Ok(Proposal { layout_version: layout.version, growth, places: places.split_off(shape.places.len()) })
    }

    /// The shape with these services added, for a cluster that is not running.
    pub fn with_services(
        shape: Topology,
        services: Vec<ServicePlan>,
        place: impl FnMut(Newcomer) -> Result<Place, Error>,
    ) -> Result<Topology, Error> {
        if services.is_empty() {
            return Ok(shape);
        }
        let growth = Growth { services, without: shape.layout.unused_nodes(), ..Growth::default() };
        Ok(Proposal::new(&shape, growth, place)?.apply_to(&shape)?)
    }

    pub fn apply_to(&self, shape: &Topology) -> Result<Topology, LayoutError> {
        Ok(Topology { layout: shape.layout.grown(&self.growth)?, places: [&shape.places[..], &self.places].concat() })
    }
}

/// A new node serves HTTP if the nodes of its kind do in this shape.
pub fn is_ingress_like(node: &NodeLayout, shape: &Topology) -> bool {
    let mut elders = shape.layout.nodes.iter().zip(&shape.places);
    elders.any(|(elder, place)| elder.service == node.service && place.ingress.is_some())
}
