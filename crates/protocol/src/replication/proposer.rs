//! Appending to the log of a replica that has won an election.
//!
//! A [`Leader`] promises its actions the index of its open entry. So that entry is sealed before any other is proposed, and
//! the leader's state machine, which runs ahead of the log, is told of each.

use bytes::Bytes;

use super::consensus::Consensus;
use crate::{
    log::{EntryId, Members, Payload},
    shard::Leader,
};

pub struct Proposer<'a> {
    pub consensus: &'a mut Consensus,
    /// `None` until the winner's first entry has committed.
    leader: Option<&'a mut Leader>,
}

impl<'a> Proposer<'a> {
    pub fn new(consensus: &'a mut Consensus, leader: Option<&'a mut Leader>) -> Proposer<'a> {
        Proposer { consensus, leader }
    }

    pub fn seal(&mut self) {
        if let Some(leader) = self.leader.as_mut().filter(|leader| leader.has_open_items()) {
            let (id, items) = leader.seal();
            assert_eq!(self.consensus.propose(Payload::Items(items)), id, "something took a reserved index");
        }
    }

    pub fn append_empty_entry(&mut self) -> EntryId {
        self.seal();
        let entry = self.consensus.propose(Payload::Items(Bytes::new()));
        self.leader.iter_mut().for_each(|leader| leader.state_machine_mut().close_entry(entry));
        entry
    }

    /// Does nothing until the leader serves, or while an earlier change is uncommitted.
    pub fn change_members(&mut self, mut members: Members) {
        if self.leader.is_none() || !self.consensus.may_change_members() {
            return;
        }
        if !crate::mutant("members-take-a-reserved-index") {
            self.seal(); // The change must not take the open entry's index.
        }
        members.version = EntryId { term: self.consensus.term(), index: self.consensus.last().index + 1 };
        let entry = self.consensus.propose(Payload::Members(Box::new(members.clone())));
        let state_machine = self.leader.as_mut().expect("it was just checked").state_machine_mut();
        state_machine.head.members = members;
        state_machine.close_entry(entry);
    }
}
