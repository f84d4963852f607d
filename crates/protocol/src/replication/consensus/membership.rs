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
        Some((leaving, newcomer)) => ConfState {
            voters: ids(without(members, leaving)),
            voters_outgoing: ids(without(members, newcomer)),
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
    fn is_joint(&self) -> bool {
        !self.raw.raft.prs().conf().to_conf_state().voters_outgoing.is_empty()
    }

    /// The library only checks that it is empty if, and only if, it follows a joint change.
    pub(super) fn proposal(&self) -> ConfChangeV2 {
        let changes = (!self.is_joint()).then(ConfChangeSingle::default);
        ConfChangeV2 { changes: changes.into_iter().collect(), ..Default::default() }
    }

    /// Those of the last committed change. They are in force, unless a quorum is [forced](Self::force_quorum).
    pub fn committed_members(&self) -> &Members {
        self.displaced.as_ref().unwrap_or(&self.members)
    }

    pub(super) fn commit_change(&mut self, members: Members, layout: &Layout) {
        if self.displaced.is_some() && members.version.term < self.term() {
            self.members.version = members.version;
            self.displaced = Some(members);
        } else {
            self.displaced = None;
            self.put_in_force(members, layout);
        }
    }

    /// For the winner of an override that has a majority only with the suspended replica, and so could commit nothing.
    /// That replica stands in for one missing voter until a change of this term has committed, so that two who took part
    /// hold the change.
    pub fn force_quorum(&mut self, is_present: impl Fn(NodeId) -> bool, layout: &Layout) {
        let newest = self.newest_members();
        let is_stuck = |members: &Members| members.suspended().is_some() && !members.is_quorum(layout, &is_present);
        let missing = newest.replicas().find(|&node| !is_present(node));
        if let Some(missing) = missing
            && (is_stuck(&newest) || is_stuck(&self.members))
            && newest.reinstated().is_quorum(layout, &is_present)
            && newest.replicas().any(|replica| raft_id(replica) == self.raw.raft.id)
        {
            let voters = newest.replicas().filter(|&replica| replica != missing).collect();
            let committed = self.members.clone();
            let forced =
                Members { voters, joining: Some(missing), leaving: None, version: committed.version, ..newest };
            self.put_in_force(forced, layout);
            self.displaced = Some(committed);
        }
    }

    /// The best log may be that of a replica whose return to the members is not known to have committed. Nobody else can
    /// win a recovery election, and the library panics if it does not know its leader. A learner counts in no quorum.
    pub(super) fn join_as_learner_if_absent(&mut self, own: NodeId, layout: &Layout) {
        if self.raw.raft.prs().get(raft_id(own)).is_none() {
            self.reconfigure(self.members.clone(), Some(own), layout);
        }
    }

    pub fn is_quorum_forced(&self) -> bool {
        self.displaced.is_some()
    }

    pub fn unforce_unless_leading(&mut self, layout: &Layout) {
        if !self.is_leader()
            && let Some(committed) = self.displaced.take()
        {
            self.put_in_force(committed, layout);
        }
    }

    fn put_in_force(&mut self, members: Members, layout: &Layout) {
        self.reconfigure(members, None, layout);
    }

    /// The library takes one step at a time, and is shown only the last: it must commit nothing by those between.
    fn reconfigure(&mut self, members: Members, extra_learner: Option<NodeId>, layout: &Layout) {
        let (next, mut from, mut to) = (self.last().index, self.members.clone(), members.clone());
        let was_joint = self.is_joint();
        let tracker = self.raw.raft.mut_prs();
        let progress: Vec<_> = tracker.iter().map(|(&id, progress)| (id, progress.clone())).collect();
        // The end of an upgrade may have made a swap of members that were put in force as none.
        if let Some(leaving) = from.leaving.filter(|_| was_joint) {
            let (conf, changed) = Changer::new(tracker).leave_joint().expect("a swap is joint");
            tracker.apply_conf(conf, changed, next);
            from = without(&from, leaving);
        }
        if let Some((_, newcomer)) = members.swap(layout) {
            to = without(&members, newcomer);
        }
        let extra = extra_learner.map(|node| change(ConfChangeType::AddLearnerNode, node));
        for change in changes(&from, &to).into_iter().chain(extra) {
            let (conf, changed) = Changer::new(tracker).simple(&[change]).expect("one voter changes at a time");
            tracker.apply_conf(conf, changed, next);
        }
        if let Some((leaving, newcomer)) = members.swap(layout) {
            let swap = [change(ConfChangeType::AddNode, newcomer), change(ConfChangeType::RemoveNode, leaving)];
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
