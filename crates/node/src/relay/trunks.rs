//! One link between each two machines, shared by all their nodes.
//!
//! A machine's nodes divide the other machines among themselves, and each is the *porter* for its share. A message goes
//! to the porter on its own machine, over the trunk to the porter on the other, and on to its node. Only the middle hop
//! uses the network, where it shares packets with all else that passes between the two machines, in either direction.

use rustc_hash::FxHashMap;
use tidewater_protocol::{NodeId, REPLICAS};

#[derive(Default)]
pub struct Trunks {
    machine_of: Vec<usize>,
    /// For each machine. The first nodes are the coordinator's, and stay off the request path.
    porters: Vec<Vec<NodeId>>,
}

impl Trunks {
    /// Takes the name of each node's machine.
    pub fn between(machines: &[&str]) -> Trunks {
        let (mut trunks, mut numbers) = (Trunks::default(), FxHashMap::default());
        for (node, name) in machines.iter().enumerate() {
            let machine = *numbers.entry(name).or_insert(trunks.porters.len());
            trunks.porters.resize_with(numbers.len(), Vec::new);
            trunks.porters[machine].extend((node >= REPLICAS).then_some(NodeId(node as u16)));
            trunks.machine_of.push(machine);
        }
        trunks
    }

    /// The node on the machine of `near` that holds its end of the trunk to the machine of `far`, if there is one.
    pub fn porter(&self, near: NodeId, far: NodeId) -> Option<NodeId> {
        let (near, far) = (self.machine_of[usize::from(near.0)], self.machine_of[usize::from(far.0)]);
        let porters = &self.porters[near];
        (near != far && !porters.is_empty()).then(|| porters[(near + far) % porters.len()])
    }
}
