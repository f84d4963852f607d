//! Deciding whether a step's record may ride with its chain, and adding it to the chain.
//!
//! A record is rescued without the rest of its entry, so it may ride only if the committed log has all that it needs.

use std::num::NonZeroU16;

use crate::{
    Point, RunId, Trace,
    context::{Context, Environment},
    message::{StampedRecord, Trail},
    shard::executor::Executor,
    state_machine::{Header, Item, Parts},
};

/// A larger step is flushed at once, since every later hop and three more replicas would copy it.
const LARGEST_STEP_BYTES: usize = 4 << 10;
const MOST_DEPENDENCIES: usize = 64;
/// Past this, a chain takes no more records.
const FULL_CHAIN_BYTES: usize = 16 << 10;

/// How an action is to become durable.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Saving {
    /// With the next flush that anything needs, and within moments.
    Eager,
    /// With the first entry that somebody waits for, or after a while.
    Lazy,
    /// Likewise, or by a rescue. It has this exact point.
    Stamped(Point),
}

#[derive(Default)]
pub struct Stamps {
    /// How far the log has committed.
    pub committed: u64,
    /// Nothing is stamped until this index has committed.
    paused_until: u64,
    /// The index of the last entry with a stamped record, and how many it has.
    last: (u64, u16),
}

impl Stamps {
    /// Later steps depend on a discard, an expiry or a change of the shard's keys, and their records could not say so.
    pub fn note_item(&mut self, item: &Item, index: u64) {
        let is_discard = matches!(item, Item::DiscardedByCut(_) | Item::Discarded(_));
        if (is_discard && !crate::mutant("once-3-stamp-past-a-discard"))
            || matches!(item, Item::Share(_) | Item::ExpiredRows(_))
        {
            self.paused_until = index;
        }
    }

    fn next_in(&mut self, entry: Point) -> Option<Point> {
        let before = if self.last.0 == entry.index { self.last.1 } else { 0 };
        let place = NonZeroU16::MIN.checked_add(before)?;
        self.last = (entry.index, place.get());
        Some(entry.exact(place))
    }
}

impl Executor {
    /// For the [`Trail::home_commit`] of a chain of this run.
    pub fn commit_to_tell(&self, run: RunId, env: &Environment) -> u64 {
        if env.settings.logs_once() && run.incarnation == self.incarnation { self.stamps.committed } else { 0 }
    }

    /// For a linked handler's step that has succeeded, has built on the `used` actions, and has about so many `bytes`.
    pub(in crate::shard::executor) fn saving_for(
        &mut self,
        trail: &Trail,
        (used, bytes): (&[u64], usize),
        context: &mut Context,
    ) -> Saving {
        if trail.listener == self.shard {
            return Saving::Lazy;
        }
        let is_small = bytes <= LARGEST_STEP_BYTES
            && used.len() + trail.tag.points().len() <= MOST_DEPENDENCIES
            && trail.stamped.len() < FULL_CHAIN_BYTES;
        let committed = self.stamps.committed;
        let is_committed = |&number: &u64| self.head().undecided.at(number).point.index <= committed;
        let stands_alone = self.stamps.paused_until <= committed
            && self.point().index - committed <= u16::MAX.into()
            && (used.iter().all(is_committed) || crate::mutant("once-3-stamp-on-unsaved-work"));
        if is_small && stands_alone && self.may_use(trail.listener, context) {
            return self.stamps.next_in(self.point()).map_or(Saving::Eager, Saving::Stamped);
        }
        Saving::Eager
    }

    /// Adds a copy of the action that has just been logged to a chain's `records`.
    pub(in crate::shard::executor) fn stamp(
        &self,
        records: &mut Vec<u8>,
        point: Point,
        (header, parts): (Header, Parts),
        context: &mut Context,
    ) {
        let carrier = header.origin.expect("a step has a run").listener;
        let lag = (point.entry().index - self.stamps.committed) as u16;
        // A rescued copy is in a later incarnation, so it must name this one's points too.
        let elsewhere = Point { incarnation: 0, ..point };
        StampedRecord::append(records, (point, carrier, lag), |bytes| header.append_to(elsewhere, bytes).copy(parts));
        context.trace(|| Trace::Stamped { record: point, carrier });
    }
}
