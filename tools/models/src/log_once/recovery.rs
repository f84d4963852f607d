//! What a shard's new leader does before it serves: it fences its carriers, gathers their records, and closes.

use super::{
    group::{Entry, Summary, last_of},
    plan::{Flaw, Plan},
    sets::{Id, Set, bit, each, has, only},
    state::State,
};

impl State {
    /// An election, and the new leader's first commit. Once it serves, it leases again the carriers that the last one had.
    pub fn crash(&mut self, plan: &Plan, at: usize) {
        let old = self.groups[at];
        self.groups[at] = old.without_unsaved();
        self.crashes += 1;
        if has(plan.tagged_groups, at) {
            let group = &mut self.groups[at];
            group.incarnation += 1;
            group.is_recovering = group.all.lease != 0;
            if !group.is_recovering {
                group.push(Entry::Begin(group.incarnation));
                group.commit_next();
                group.push(Entry::Lease(group.last_lease()));
            }
            if !old.is_recovering {
                self.deposed = Some((at, old));
            }
        }
    }

    pub fn fence_of(&self, shard: usize) -> Entry {
        Entry::Fence(shard as u8, self.groups[shard].incarnation)
    }

    /// The records in a carrier's answer to a fence, if it can answer yet. With `drops`, it has kept as few as it may.
    pub fn answer(&self, plan: &Plan, shard: usize, carrier: usize, drops: bool) -> Option<Set> {
        let group = &self.groups[carrier];
        let visible = if plan.has(Flaw::AnswersBeforeCommit) { group.entries() } else { group.committed() };
        let counts = |entry: &Entry| match *entry {
            Entry::Fence(of, _) if plan.has(Flaw::TakesOldAnswer) => of as usize == shard,
            entry => entry == self.fence_of(shard),
        };
        let mut before_fence = Summary::default();
        visible[..visible.iter().position(counts)?].iter().for_each(|&entry| before_fence.apply(entry));

        let is_done = |id: Id| self.is_orphan(id) || plan.has(Flaw::DropsAfterCall) && has(self.exposed, id);
        let lines = each(before_fence.lines).filter(|&id| !(drops && is_done(id)));
        let carried = lines.fold(0, |set, id| set | self.records[id].carried) & plan.places[shard];
        // The new leader's first commit took an index too.
        let is_passed =
            |id: Id| plan.has(Flaw::DropsByIndexAlone) && self.records[id].position <= self.groups[shard].commit;
        let droppable = self.fates.durable.exact | self.fates.lost.exact | self.handed | only(carried, is_passed);
        Some(if drops { carried & !droppable } else { carried })
    }

    pub fn take_answer(&mut self, plan: &Plan, shard: usize, carrier: usize, records: Set) {
        self.groups[shard].answered |= bit(carrier);
        self.groups[shard].gathered |= records;
        if plan.has(Flaw::DropsAfterAnswer) {
            self.handed |= records;
        }
    }

    pub fn close(&mut self, plan: &Plan, at: usize) {
        let group = &mut self.groups[at];
        let oldest = match plan.scenario.flaw {
            Some(Flaw::LastIncarnationOnly) => group.incarnation - 1,
            Some(Flaw::RescuesTwice) => 0,
            _ => group.all.closed,
        };
        let before = *group;
        let has_ended = |id: Id| each(plan.siblings(id) & self.exposed).any(|it| plan.actions[it].is_last);
        for id in each(group.gathered & !group.all.steps) {
            if self.records[id].incarnation >= oldest && !(plan.has(Flaw::SkipsEndedRuns) && has_ended(id)) {
                // A record does not name the steps that had settled when it ran, and their verdicts may have been lost.
                if has(plan.writes, id) && !plan.has(Flaw::RescueIgnoresLostVerdicts) {
                    self.records[id].after |= last_of(before.entries(), before.all.undecided() & plan.writes);
                }
                group.push(Entry::Rescued(id as u8));
            }
        }
        group.push(Entry::Close(group.incarnation));
        group.push(Entry::Lease(group.last_lease()));
        (group.is_recovering, group.answered, group.gathered) = (false, 0, 0);
    }
}
