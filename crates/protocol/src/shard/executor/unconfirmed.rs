//! Reads that wait for proof that this leader had not been replaced when it made them. This is Raft's ReadIndex.
//!
//! The proof is a quorum's answer to a round of messages that began after the read, which needs no disk. The commit of an
//! entry that was sealed after the read proves as much. So a round is never sent twice: a read that it has left waiting asks
//! for such an entry, and Raft does the rest.

use std::collections::VecDeque;

use super::{Executor, Then};
use crate::{
    Micros, Point, Trace,
    context::{Context, Environment},
    speculation::Tag,
    state_machine::Item,
};

#[derive(Default)]
pub struct UnconfirmedReads {
    /// Oldest first.
    reads: VecDeque<Read>,
    /// The number of the last round that has begun.
    round: u64,
    /// The last entry that changes what a read sees, other than by an action.
    last_change: u64,
}

struct Read {
    /// Either of these confirms it.
    round: u64,
    index: u64,
    since: Micros,
    tag: Tag,
    then: Then,
}

impl UnconfirmedReads {
    /// For a leader whose log is committed up to this `index`.
    pub fn new(index: u64) -> UnconfirmedReads {
        UnconfirmedReads { last_change: index, ..UnconfirmedReads::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    /// A read has the tags of the actions that it saw, and an action settles only once it is durable.
    #[inline]
    pub fn note_item(&mut self, item: &Item, index: u64) {
        let is_unseen = matches!(item, Item::Settled { .. } | Item::LowWatermark(_))
            || matches!(item, Item::Aged { expired, .. } if expired.is_empty());
        self.last_change = if is_unseen { self.last_change } else { index };
    }
}

impl Executor {
    /// The point by which all that has been logged so far is durable.
    pub(super) fn point_of_log(&self) -> Point {
        Point { index: self.point().index - u64::from(self.open.is_empty()), ..self.point() }
    }

    /// What a read depends on in this log, beside the undecided actions that it saw.
    pub(super) fn point_of_reads(&self, env: &Environment) -> Point {
        // Where chains are logged once, an action may settle before this log has it.
        match env.settings.logs_once() {
            true => self.point_of_log(),
            false => Point { index: self.unconfirmed.last_change, ..self.point() },
        }
    }

    /// For a read that has written nothing, and has seen the undecided actions of this `tag` and no others.
    pub fn wait_after_read(&mut self, tag: Tag, then: Then, context: &mut Context) {
        self.confirm_and_wait(tag.with(self.point_of_reads(context)), then, context);
    }

    pub(super) fn confirm_and_wait(&mut self, tag: Tag, then: Then, context: &mut Context) {
        let open = self.point();
        if tag.points().iter().any(|point| point.entry() == open) {
            self.open.hurry(context.now);
            self.wait(tag, false, then, context);
        } else {
            let round = self.unconfirmed.round + 1;
            context.trace(|| Trace::Read { open, round });
            self.unconfirmed.reads.push_back(Read { round, index: open.index, since: context.now, tag, then });
            if crate::mutant("read-without-a-point") {
                self.confirm_reads((round, 0), context);
            }
        }
    }

    /// Begins the round that reads are waiting for, if there is one, and gives its number.
    #[inline]
    pub fn begin_round(&mut self) -> Option<u64> {
        self.wants_round().then(|| {
            self.unconfirmed.round += 1;
            self.unconfirmed.round
        })
    }

    #[inline]
    pub fn wants_round(&self) -> bool {
        self.unconfirmed.reads.back().is_some_and(|read| read.round > self.unconfirmed.round)
    }

    /// A quorum has answered this `round`, or the log has committed up to this `index`.
    #[inline]
    pub fn confirm_reads(&mut self, (round, index): (u64, u64), context: &mut Context) {
        let round = if round > 0 && crate::mutant("an-earlier-round-confirms-a-read") { u64::MAX } else { round };
        while let Some(read) = self.unconfirmed.reads.pop_front_if(|read| read.round <= round || read.index <= index) {
            let open = Point { index: read.index, ..self.point() };
            context.trace(|| Trace::ReadConfirmed { open, round: read.round });
            self.wait(read.tag, false, read.then, context);
        }
    }

    pub(super) fn tend_unconfirmed_reads(&mut self, env: &Environment) {
        let (open, reads) = (self.point().index, &mut self.unconfirmed.reads);
        // Their clients have given up by now.
        while reads.pop_front_if(|read| env.now - read.since > env.settings.request_timeout()).is_some() {}
        let first_without_entry = reads.get(reads.partition_point(|read| read.index < open));
        if first_without_entry.is_some_and(|read| env.now - read.since > env.settings.tick() + 2 * env.round_trip) {
            self.open.hurry(env.now);
        }
    }
}
