//! Telling the library who the members are. A [swap](Members::swap) is its joint configuration.

use raft::{
    Changer,
    eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2, ConfState},
};

use super::{Consensus, library::raft_id};
use crate::{Layout, NodeId, log::Members};

pub fn conf_state(members: &Members, layout: &Layout) -> ConfState {
    let ids = |members: Members| members.voters.into_iter().map(raft_id).collect::<Vec<_>>();
    match members.swap(layout) {
        Some((leaving, fourth)) => ConfState {
            voters: ids(without(members, leaving)),
            voters_outgoing: ids(without(members, fourth)),
            ..ConfState::default()
        },
        None => ConfState::from((ids(members.clone()), members.joining.map(raft_id))),
    }
}

fn without(members: &Members, voter: NodeId) -> Members {
    Members { voters: members.voters.iter().copied().filter(|&it| it != voter).collect(), ..members.clone() }
}

fn change(change_type: ConfChangeType, node: NodeId) -> ConfChangeSingle {
    ConfChangeSingle { change_type, node_id: raft_id(node), ..Default::default() }
}

fn changes(from: &Members, to: &Members) -> Vec<ConfChangeSingle> {
    let removed = from.all().filter(|&node| !to.includes(node)).map(|node| change(ConfChangeType::RemoveNode, node));
    let added = to.voters.iter().filter(|it| !from.voters.contains(it)).map(|&it| change(ConfChangeType::AddNode, it));
    let learners = to.joining.map(|node| change(ConfChangeType::AddLearnerNode, node));
    // In this order no change, however false, leaves the library without a voter.
    added.chain(removed).chain(learners).collect()
}

impl Consensus {
    /// The library only checks that it is empty if, and only if, it follows a joint change.
    pub(super) fn proposal(&self) -> ConfChangeV2 {
        let is_joint = !self.raw.raft.prs().conf().to_conf_state().voters_outgoing.is_empty();
        let changes = (!is_joint).then(ConfChangeSingle::default);
        ConfChangeV2 { changes: changes.into_iter().collect(), ..Default::default() }
    }

    /// The library takes one step at a time, and is shown only the last: it must commit nothing by those between.
    pub(super) fn put_in_force(&mut self, members: Members, layout: &Layout) {
        let (next, mut from, mut to) = (self.last().index, self.members.clone(), members.clone());
        let tracker = self.raw.raft.mut_prs();
        let progress: Vec<_> = tracker.iter().map(|(&id, progress)| (id, progress.clone())).collect();
        if let Some((leaving, _)) = from.swap(layout) {
            let (conf, changed) = Changer::new(tracker).leave_joint().expect("a swap is joint");
            tracker.apply_conf(conf, changed, next);
            from = without(&from, leaving);
        }
        if let Some((_, fourth)) = members.swap(layout) {
            to = without(&members, fourth);
        }
        for change in changes(&from, &to) {
            let (conf, changed) = Changer::new(tracker).simple(&[change]).expect("one voter changes at a time");
            tracker.apply_conf(conf, changed, next);
        }
        if let Some((leaving, fourth)) = members.swap(layout) {
            let swap = [change(ConfChangeType::AddNode, fourth), change(ConfChangeType::RemoveNode, leaving)];
            let (conf, changed) = Changer::new(tracker).enter_joint(false, &swap).expect("it is not joint yet");
            tracker.apply_conf(conf, changed, next);
        }
        // A member may have been taken out on the way, and put back.
        for (id, before) in progress {
            tracker.get_mut(id).into_iter().for_each(|progress| progress.clone_from(&before));
        }
        self.members = members;
        self.raw.raft.post_conf_change();
    }
}
