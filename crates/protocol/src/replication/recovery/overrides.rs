//! The operator's override, which lets a recovery election pass without a replica that does not answer.
//!
//! The node that the operator asks looks at every replica that is up, and orders the one with the best log to stand. So
//! former members, which cannot tell that they are, never get the order. The winner writes the override into the log.
//! A replica that comes back with commits which the shard lacks gives them up on that record alone: see
//! [`divergence`](super::divergence).

use std::ops::Range;

use crate::{
    Incarnation, Micros, NodeId, SECOND,
    context::Context,
    message::{OverrideOrder, RaftKind, RaftMessage},
    replication::consensus::Consensus,
};

/// How far an override's term lies above all known ones, to be clear of any that a missing replica may have used.
pub const OVERRIDE_TERMS: Range<Incarnation> = 1 << 20..1 << 24;
/// For how long after a replica was looked at an order to it holds. Others may have come up since.
pub(super) const ORDER_LASTS: Micros = 5 * SECOND;

#[derive(Default)]
pub struct Overrides {
    order: Option<OverrideOrder>,
    /// The term of an override that this replica won. Its log may not have the record yet.
    won: Incarnation,
    /// The term of the last override that a leader has told of.
    heard_of: Incarnation,
    /// The last candidate, and its term, that asked for an ordinary vote with a log that shows no leap from this one.
    plain_candidate: Option<(NodeId, Incarnation)>,
}

impl Overrides {
    pub(super) fn take_order(&mut self, order: OverrideOrder) {
        self.order = Some(order);
    }

    pub(super) fn drop_order(&mut self) {
        self.order = None;
    }

    pub(super) fn in_force(&self, consensus: &Consensus, context: &Context) -> Option<OverrideOrder> {
        let lasts = ORDER_LASTS + context.settings.election_span();
        let is_recent = |order: &OverrideOrder| context.now.saturating_sub(order.seen_at) < lasts;
        self.order.filter(|order| order.last == consensus.last() && is_recent(order))
    }

    pub(super) fn note_win(&mut self, term: Incarnation) {
        (self.won, self.order) = (term, None);
    }

    pub fn has_won(&self, term: Incarnation) -> bool {
        self.won == term
    }

    pub fn hear_of(&mut self, term: Incarnation) {
        self.heard_of = self.heard_of.max(term);
    }

    /// Whether an override may have come between this term and the `present` one.
    pub fn may_follow(&self, term: Incarnation, present: Incarnation) -> bool {
        present >= term + OVERRIDE_TERMS.start || self.heard_of > term
    }

    /// The term of the last override that this replica's log has come through.
    pub fn last(&self, consensus: &Consensus) -> Incarnation {
        let won = Some(self.won).filter(|&won| won == consensus.last().term);
        consensus.newest_members().overridden.max(won.unwrap_or(0))
    }

    /// Whether this replica came to lead this incarnation by an override, and no record of that has committed.
    pub fn is_unrecorded(&self, led: Incarnation, consensus: &Consensus) -> bool {
        self.won == led && consensus.members().overridden < led
    }

    /// Whether a leader has told of an override that came after the end of this replica's log.
    pub(super) fn has_missed_one(&self, consensus: &Consensus) -> bool {
        consensus.last().term < self.heard_of
    }

    /// A leap in terms only hints at an override. That is reason to take care, and never to give anything up.
    pub(super) fn may_have_missed_one(&self, leaders_term: Incarnation, consensus: &Consensus) -> bool {
        self.has_missed_one(consensus) || leaders_term >= consensus.last().term + OVERRIDE_TERMS.start
    }

    /// An override that failed leaves the leap in the terms, but in no log.
    pub fn note_candidate(&mut self, from: NodeId, request: &RaftMessage, consensus: &Consensus) {
        if request.kind == RaftKind::Vote && !self.may_have_missed_one(request.at.term, consensus) {
            self.plain_candidate = Some((from, request.term));
        }
    }

    /// Whether this leader may have come to its term by an override that this replica's log lacks.
    pub(super) fn may_have_made(&self, leader: NodeId, term: Incarnation, consensus: &Consensus) -> bool {
        let was_plainly_elected = self.plain_candidate == Some((leader, term)) && !self.has_missed_one(consensus);
        self.may_have_missed_one(term, consensus) && !was_plainly_elected
    }
}
