//! How a cluster begins: the order of `init`, and the probe of every node that precedes the coordinator's first election.
//!
//! Any node may boot with its volume or without, at any time. The first three are the coordinator's founders, and the
//! first of those calls the election, which is one step here. [`founding`](crate::founding) has the other shards.

use stateright::{Model, Property};

use crate::search;

pub const ONLY_ON_ORDER: &str =
    "no second cluster begins, unless `init` was run again and every volume was away after that";

const NODES: usize = 5;
const FOUNDERS: usize = 3;

#[derive(Clone, Copy, Debug)]
pub struct Init {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Empty founders need no order.
    FoundsUnasked,
    /// The order survives restarts, as a flag in a unit file would.
    OrderIsKept,
    /// Only the founders are asked.
    ProbeSkipsOthers,
    /// Answers that were given before the order count for it.
    OldAnswersCount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Boot {
        node: usize,
        has_volume: bool,
    },
    Order,
    Lapse,
    Answer(usize),
    Found,
    /// The node hears of the coordinator, and saves that.
    Learn(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    is_volume_away: bool,
    volume_knows: bool,
    /// The caller has its answer, that it knows of no cluster.
    has_answered: bool,
    // No node can see the rest.
    was_ignorant_since_order: bool,
}

impl Node {
    fn knows_of_cluster(self) -> bool {
        self.volume_knows && !self.is_volume_away
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cluster {
    nodes: [Node; NODES],
    has_order: bool,
    // No node can see the rest.
    foundings: u8,
    was_ordered_since_founding: bool,
    has_begun_again_unasked: bool,
}

impl Init {
    pub fn verify(self) {
        search::verify(self);
    }

    pub fn refute(flaw: Flaw) -> Vec<Step> {
        search::refute(Init { flaw: Some(flaw) }, ONLY_ON_ORDER)
    }
}

impl Model for Init {
    type State = Cluster;
    type Action = Step;

    fn init_states(&self) -> Vec<Cluster> {
        vec![Cluster::default()]
    }

    fn actions(&self, cluster: &Cluster, steps: &mut Vec<Step>) {
        if cluster.foundings > 1 {
            return;
        }
        steps.extend([Step::Order, Step::Lapse]);
        for (id, node) in cluster.nodes.iter().enumerate() {
            steps.extend([true, false].map(|has_volume| Step::Boot { node: id, has_volume }));
            steps.extend((!node.knows_of_cluster()).then_some(Step::Answer(id)));
            steps.extend((cluster.foundings > 0 && !node.is_volume_away).then_some(Step::Learn(id)));
        }
        let asked = if self.flaw == Some(Flaw::ProbeSkipsOthers) { FOUNDERS } else { NODES };
        let is_ordered = cluster.has_order || self.flaw == Some(Flaw::FoundsUnasked);
        let are_founders_empty = cluster.nodes[..FOUNDERS].iter().all(|node| !node.knows_of_cluster());
        if is_ordered && are_founders_empty && cluster.nodes[..asked].iter().all(|node| node.has_answered) {
            steps.push(Step::Found);
        }
    }

    fn next_state(&self, before: &Cluster, step: Step) -> Option<Cluster> {
        let mut cluster = before.clone();
        let forget_answers = |cluster: &mut Cluster| cluster.nodes.iter_mut().for_each(|it| it.has_answered = false);
        match step {
            Step::Boot { node, has_volume } => {
                cluster.nodes[node].is_volume_away = !has_volume;
                if node < FOUNDERS {
                    cluster.has_order &= self.flaw == Some(Flaw::OrderIsKept);
                    forget_answers(&mut cluster);
                }
            }
            // A repeated order only keeps the first from lapsing.
            Step::Order if before.has_order => cluster.was_ordered_since_founding = true,
            Step::Order => {
                (cluster.has_order, cluster.was_ordered_since_founding) = (true, true);
                cluster.nodes.iter_mut().for_each(|node| node.was_ignorant_since_order = false);
                if self.flaw != Some(Flaw::OldAnswersCount) {
                    forget_answers(&mut cluster);
                }
            }
            Step::Lapse => cluster.has_order = false,
            Step::Answer(node) => cluster.nodes[node].has_answered = true,
            Step::Found => {
                let is_meant =
                    before.was_ordered_since_founding && before.nodes.iter().all(|it| it.was_ignorant_since_order);
                cluster.has_begun_again_unasked = before.foundings > 0 && !is_meant;
                (cluster.foundings, cluster.was_ordered_since_founding) = (before.foundings + 1, false);
                // Whatever disk a founder runs on is its volume from now on.
                for founder in &mut cluster.nodes[..FOUNDERS] {
                    (founder.is_volume_away, founder.volume_knows) = (false, true);
                }
            }
            Step::Learn(node) => cluster.nodes[node].volume_knows = true,
        }
        cluster.nodes.iter_mut().for_each(|node| node.was_ignorant_since_order |= !node.knows_of_cluster());
        (cluster != *before).then_some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONLY_ON_ORDER, |_, cluster: &Cluster| !cluster.has_begun_again_unasked),
            Property::sometimes("an emptied cluster is begun again on purpose", |_, it: &Cluster| it.foundings > 1),
        ]
    }
}
