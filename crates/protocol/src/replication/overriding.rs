//! The operator's override, which lets a recovery election pass without a replica that does not answer.
//!
//! That replica may come back with commits that the shard has given up: see [`divergence`](super::divergence).

use super::Replica;
use crate::{Incarnation, SECOND, context::Context};

/// An override's term lies this far above all known ones, clear of any that a missing replica may have used.
pub const OVERRIDE_TERMS: Incarnation = 1 << 20;

impl Replica {
    pub(super) fn allow_override(&mut self, context: &mut Context) {
        if !self.has_leader(context) {
            self.recovery_elections.overridden_until = context.now + 5 * SECOND + context.settings.election_span();
        }
    }

    /// Whether an override lies between the end of this replica's log and a leader of this term.
    pub(super) fn has_missed_override(&self, term: Incarnation) -> bool {
        term >= self.consensus.last().term + OVERRIDE_TERMS / 2
    }
}
