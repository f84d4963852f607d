//! The entry with which a shard's new leader rescues the records that its carriers have returned, and closes the earlier incarnations.
//!
//! Both are in one entry, so a later leader finds all of a rescue or none.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::CarryingChange;
use crate::{
    Point, StepId, codec,
    message::StampedRecord,
    state_machine::{Change, Item, Part, RowWrite, StateMachine, Undecided},
};

/// Something whose writes must settle in the order in which they were made.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Target<'a> {
    Row(&'a [u8]),
    Item(&'a [u8], u32),
    DedupRecord(StepId),
}

fn targets_of(action: Undecided<'_>) -> Vec<Target<'_>> {
    let (view, mut targets) = (action.view(), vec![]);
    for part in view.parts {
        match (part, view.origin) {
            (Part::Row(RowWrite { key, change: Change::Set(_), .. }), _) => targets.push(Target::Row(key)),
            (Part::Row(RowWrite { key, change: Change::Mark { items, .. }, .. }), _) => {
                targets.extend(items.decode().into_iter().map(|item| Target::Item(key, item)));
            }
            (Part::DedupRecord { position, .. }, Some(origin)) => {
                targets.push(Target::DedupRecord(StepId { run: origin.run, position }));
            }
            _ => {}
        }
    }
    targets
}

impl StateMachine {
    /// The items of the entry at `point`, which follows all that has been applied. Also gives the exact points of the records that it
    /// rescues, in order. It panics if one of those is malformed.
    pub fn closing_entry(&self, point: Point, answers: &[Bytes]) -> (Bytes, Vec<Point>) {
        let gathered = answers.iter().flat_map(|records| StampedRecord::all_in(records));
        let mut lacking = Vec::from_iter(gathered.filter(|record| self.must_rescue(record)));
        lacking.sort_by_key(|record| record.point);
        lacking.dedup_by_key(|record| record.point);

        let last_writers = self.last_writers();
        let mut items = vec![];
        for stamped in &lacking {
            let action = Undecided { point, since: 0, bytes: stamped.action };
            let mut record = action.record();
            // A record does not name the actions that had settled when it ran, and their verdicts may have been lost.
            if !crate::mutant("once-3-rescue-ignores-lost-verdicts") {
                record.after.extend(targets_of(action).iter().filter_map(|target| last_writers.get(target).copied()));
            }
            if crate::mutant("once-8-rescue-without-the-tag") {
                record.tag = Default::default();
            }
            record.after.sort_unstable();
            record.after.dedup();
            codec::append(&Item::Action(&record.encode(point)), &mut items);
        }
        let rescued = lacking.iter().map(|record| record.point).collect();
        codec::append(&Item::Carrying(CarryingChange::Close { rescued }), &mut items);
        (items.into(), lacking.iter().map(|record| record.point).collect())
    }

    /// Only an override can have lost what a record built on. That record is lost with it.
    fn must_rescue(&self, record: &StampedRecord) -> bool {
        let StampedRecord { point, committed, .. } = *record;
        let cut = self.head.cuts.iter().rfind(|&&(ended, _)| ended == point.incarnation);
        point.shard == self.shard
            && (point.incarnation >= self.head.carrying.closed || crate::mutant("once-8-rescue-twice"))
            && !(crate::mutant("once-8-rescue-only-the-last-incarnation") && cut != self.head.cuts.last())
            && cut.is_some_and(|&(_, cut)| (committed.index..point.entry().index).contains(&cut))
    }

    /// The newest undecided action that wrote each target.
    fn last_writers(&self) -> BTreeMap<Target<'_>, u64> {
        let mut writers = BTreeMap::new();
        for (number, action) in self.head.undecided.iter() {
            writers.extend(targets_of(action).into_iter().map(|target| (target, number)));
        }
        writers
    }
}
