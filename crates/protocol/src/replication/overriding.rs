//! The operator's override, which lets a recovery election pass without a replica that does not answer.
//!
//! The node that the operator asks looks at every replica that is up, and orders the one with the best log to stand. So
//! former members, which cannot tell that they are, never get the order. The winner writes the override into the log.
//! A replica that comes back with commits which the shard lacks gives them up on that record alone: see
//! [`divergence`](super::divergence).

use std::ops::Range;

use super::{OverrideOrder, RaftKind, RaftMessage, Replica};
use crate::{Incarnation, Micros, NodeId, SECOND, context::Context, log::EntryId};

/// How far an override's term lies above all known ones, to be clear of any that a missing replica may have used.
pub const OVERRIDE_TERMS: Range<Incarnation> = 1 << 20..1 << 24;
/// For how long after a replica was looked at an order to it holds. Others may have come up since.
const ORDER_LASTS: Micros = 5 * SECOND;

#[derive(Default)]
pub struct Overriding {
    pub order: Option<OverrideOrder>,
    /// The term of an override that this replica won. Its log may not have the record yet.
    pub won: Incarnation,
    /// The term of the last override that a leader has told of.
    pub heard_of: Incarnation,
    /// The end of the log that was last set aside, for a leader to overwrite.
    pub set_aside_up_to: Option<EntryId>,
    /// The last candidate, and its term, that asked for an ordinary vote with a log that shows no leap from this one.
    pub plain_candidate: Option<(NodeId, Incarnation)>,
}

impl Replica {
    pub(super) fn take_override(&mut self, order: OverrideOrder, context: &mut Context) {
        if order.boot == self.boot && !self.has_leader(context) {
            self.overriding.order = Some(order);
            // A disk hears of commits late. It would otherwise need a quorum of members that have since been changed.
            if self.consensus.holds(order.committed) {
                self.consensus.commit_to(order.committed.index);
            }
            self.recovery_elections.forget_old_reports(context);
            self.call_recovery_election_if_due(context);
        }
    }

    pub(super) fn override_in_force(&self, context: &Context) -> Option<OverrideOrder> {
        let lasts = ORDER_LASTS + context.settings.election_span();
        let is_recent = |order: &OverrideOrder| context.now.saturating_sub(order.seen_at) < lasts;
        self.overriding.order.filter(|order| order.last == self.consensus.last() && is_recent(order))
    }

    /// The term of the last override that this replica's log has come through.
    pub(super) fn last_override(&self) -> Incarnation {
        let won = Some(self.overriding.won).filter(|&won| won == self.consensus.last().term);
        self.consensus.newest_members().overridden.max(won.unwrap_or(0))
    }

    pub(super) fn has_override_to_record(&self) -> bool {
        self.overriding.won == self.led && self.consensus.members().overridden < self.led
    }

    /// A leap in terms only hints at one. That is reason to take care, and never to give anything up.
    pub(super) fn may_have_missed_override(&self, leaders_term: Incarnation) -> bool {
        self.has_missed_override() || leaders_term >= self.consensus.last().term + OVERRIDE_TERMS.start
    }

    /// An override that failed leaves the leap in the terms, but in no log.
    pub(super) fn note_candidate(&mut self, from: NodeId, request: &RaftMessage) {
        if request.kind == RaftKind::Vote && !self.may_have_missed_override(request.at.term) {
            self.overriding.plain_candidate = Some((from, request.term));
        }
    }

    /// Whether a leader has told of an override that came after the end of this replica's log.
    pub(super) fn has_missed_override(&self) -> bool {
        self.consensus.last().term < self.overriding.heard_of
    }
}
