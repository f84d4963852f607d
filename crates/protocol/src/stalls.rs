//! Why a shard does not restart by itself, and why an operator's override may not restart it either.

use serde::{Deserialize, Serialize};

use crate::{Layout, NodeId};

/// A sign that a shard's replicas lack work that was acknowledged. The shard then waits for an operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
pub enum Loss {
    #[error("a replica holds committed work that the best log lacks")]
    HeldElsewhere,
    #[error("the shard is known to have got further than any of its replicas' logs")]
    LogsEndEarly,
    #[error("two of its disks are empty, damaged or known to be old, and some work may have been on those alone")]
    BadDisks,
}

/// Why an override did nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NotOverridden {
    HasLeader,
    /// These replicas follow a leader that does not serve, or are swapping their stores.
    Changing(Vec<NodeId>),
    /// These nodes are up, and have not said what they hold.
    Unheard(Vec<NodeId>),
    /// There is no quorum without some of these voters.
    TooFew(Vec<NodeId>),
    /// These replicas have commits that the best log lacks.
    Conflict {
        best: NodeId,
        nodes: Vec<NodeId>,
    },
    /// This replica has the best log, and has stopped or is no member.
    CannotLead(NodeId),
    NothingLeft,
    /// So many machines are silent that only the coordinator can say who the members are.
    NoRegister,
    /// The coordinator may be on these silent nodes.
    MayHaveMoved(Vec<NodeId>),
    /// These replicas have entries that the best log lacks. If one has an old disk, they may have been committed.
    InDoubt {
        best: NodeId,
        nodes: Vec<NodeId>,
    },
    /// No replica of the coordinator has a log.
    WouldBeginEmpty,
    /// It is as a restore left it, and there is no coordinator.
    JustRestored,
}

impl NotOverridden {
    /// The reason, and what the operator can do about it.
    pub fn describe(&self, layout: &Layout) -> String {
        let names =
            |nodes: &[NodeId]| nodes.iter().map(|&it| layout.node(it).name.as_str()).collect::<Vec<_>>().join(", ");
        match self {
            Self::HasLeader => "it has a leader".into(),
            Self::Changing(nodes) => {
                format!("its replicas on {} follow a leader or are being rebuilt; try again shortly", names(nodes))
            }
            Self::Unheard(nodes) => format!(
                "{} did not answer, though up, and may hold more than the others; mend the network, or stop what hangs",
                names(nodes)
            ),
            Self::TooFew(nodes) => format!(
                "too few of its newest members can vote; bring back {}, on an empty folder if the disk is lost",
                names(nodes)
            ),
            Self::Conflict { best, nodes } => format!(
                "the newest log, on {}, lacks committed work that is on {}; stop the nodes whose work is to be given up",
                names(&[*best]),
                names(nodes)
            ),
            Self::CannotLead(node) => format!(
                "the newest log is on {}, which cannot lead; restart that node or, to give its work up, stop it",
                names(&[*node])
            ),
            Self::NothingLeft => "no replica that answers holds any of it; bring one back, or restore a backup".into(),
            Self::WouldBeginEmpty => "no replica that answers holds any of it, and every shard whose disks are empty \
                 would begin again with nothing; bring a disk back, or restore a backup; if the cluster has never \
                 started, or to give those shards up, add --even-in-doubt"
                .into(),
            Self::JustRestored => {
                "it has had no leader since its restore, and cannot serve without the coordinator; start that first"
                    .into()
            }
            Self::NoRegister => {
                "it may have moved to the silent machines, and only the coordinator can tell; restart that first".into()
            }
            Self::MayHaveMoved(nodes) => format!(
                "the shard may have moved to {}, and these disks be old; bring machines back until at most two \
                 are silent, on empty folders if their disks are lost",
                names(nodes)
            ),
            Self::InDoubt { best, nodes } => format!(
                "the newest log, on {}, lacks work that is on {}, and that may have been acknowledged if a disk there is \
                 an old copy; if none is, or to give that work up, add --even-in-doubt",
                names(&[*best]),
                names(nodes)
            ),
        }
    }
}
