//! A Raft group, as its leader's log with a committed prefix.

use super::{
    plan::GROUPS,
    sets::{Set, bit, has},
};

const MOST_ENTRIES: usize = 28;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum Entry {
    #[default]
    Empty,
    Step(u8),
    Line(u8),
    Rescued(u8),
    Settle(u8),
    Discard(u8),
    /// The carriers that may be used from here on.
    Lease(u8),
    /// Refuses this shard's records from before this incarnation.
    Fence(u8, u8),
    /// Ends every incarnation before this one, and empties the lease. It commits together with the rescues before it.
    Close(u8),
    /// The first entry of an incarnation that found the lease empty, and so needs no close.
    Begin(u8),
}

/// What some entries amount to.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Summary {
    pub steps: Set,
    pub lines: Set,
    pub rescued: Set,
    pub settled: Set,
    pub discarded: Set,
    pub lease: Set,
    /// The incarnations before this one have been cut.
    pub ended: u8,
    /// No record from before this incarnation is rescued any more.
    pub closed: u8,
    pub fences: [u8; GROUPS],
}

impl Summary {
    pub fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Empty => {}
            Entry::Step(id) => self.steps |= bit(id.into()),
            Entry::Line(id) => self.lines |= bit(id.into()),
            Entry::Rescued(id) => self.rescued |= bit(id.into()),
            Entry::Settle(id) => self.settled |= bit(id.into()),
            Entry::Discard(id) => self.discarded |= bit(id.into()),
            Entry::Lease(carriers) => self.lease = carriers.into(),
            Entry::Fence(shard, below) => self.fences[shard as usize] = below,
            Entry::Close(below) => (self.ended, self.closed, self.lease) = (below, below, 0),
            Entry::Begin(below) => self.ended = below,
        }
    }

    pub fn logged(&self) -> Set {
        self.steps | self.rescued
    }

    pub fn live(&self) -> Set {
        self.logged() & !self.discarded
    }

    pub fn undecided(&self) -> Set {
        self.live() & !self.settled
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Group {
    log: [Entry; MOST_ENTRIES],
    pub length: u8,
    pub commit: u8,
    /// Of the whole log.
    pub all: Summary,
    /// Of the committed prefix.
    pub saved: Summary,
    pub incarnation: u8,
    pub is_recovering: bool,
    /// The carriers that have answered a recovering leader.
    pub answered: Set,
    /// The records in their answers.
    pub gathered: Set,
}

impl Group {
    pub fn entries(&self) -> &[Entry] {
        &self.log[..self.length as usize]
    }

    pub fn committed(&self) -> &[Entry] {
        &self.log[..self.commit as usize]
    }

    pub fn unsaved(&self) -> &[Entry] {
        &self.log[self.commit as usize..self.length as usize]
    }

    pub fn push(&mut self, entry: Entry) {
        self.log[self.length as usize] = entry;
        self.length += 1;
        self.all.apply(entry);
    }

    pub fn commit_next(&mut self) {
        let entry = self.log[self.commit as usize];
        self.saved.apply(entry);
        self.commit += 1;
        if matches!(entry, Entry::Rescued(_)) {
            self.commit_next();
        }
    }

    /// The carriers that it last chose, whether or not a close has ended that lease since.
    pub fn last_lease(&self) -> u8 {
        let lease = |entry: &Entry| if let Entry::Lease(carriers) = *entry { Some(carriers) } else { None };
        self.entries().iter().rev().find_map(lease).unwrap_or(0)
    }

    /// The group under its next leader. Entries that outlive their leader are those committed just before.
    pub fn without_unsaved(&self) -> Group {
        Group { length: self.commit, all: self.saved, is_recovering: false, answered: 0, gathered: 0, ..*self }
    }
}

/// The last of these steps in the entries, or none.
pub fn last_of(entries: &[Entry], steps: Set) -> Set {
    let step = |entry: &Entry| match *entry {
        Entry::Step(id) | Entry::Rescued(id) if has(steps, id.into()) => Some(bit(id.into())),
        _ => None,
    };
    entries.iter().rev().find_map(step).unwrap_or(0)
}
