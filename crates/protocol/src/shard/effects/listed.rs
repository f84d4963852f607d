//! What a restore means for a step that calls outside.

use crate::{
    Failure,
    backup::Listing,
    catalog::StepKind,
    context::Environment,
    message::Handoff,
    shard::chain::next_hop,
    state_machine::{DedupRecord, Doubt},
};

impl Handoff {
    pub(super) fn listing(&self) -> Listing<'_> {
        if self.trail.terms().is_empty() {
            return Listing::Unlisted;
        }
        self.trail.terms().look_up(self.step().position, next_hop(self).handler, &self.input)
    }

    /// Whether a lost cluster may have made the next step's call, so that this one may only ask about it.
    pub(crate) fn may_have_called(&self) -> bool {
        self.trail.doubt().is_some() || self.listing() != Listing::Unlisted
    }

    /// Marks the listed call that the next step has come to, given what its shard remembers of the step.
    pub(crate) fn meet_listed_call(&mut self, dedup: Option<&DedupRecord>) {
        if self.trail.terms().is_empty() {
            return;
        }
        let may_be_older = match dedup {
            Some(DedupRecord::Intent { caller, .. }) => !caller.is_restored,
            // It may have been tried in place since the backup, and a line with its position be one of those tries.
            Some(DedupRecord::Done { outcome: Err(failure), .. })
                if failure.is_retryable() && self.trail.doubt().is_some() =>
            {
                return;
            }
            Some(_) => self.trail.doubt().is_some(),
            None => false,
        };
        let (step, effect) = (self.step().position, next_hop(self).handler);
        self.trail.kin_mut().terms.meet(step, effect, &self.input, may_be_older);
    }

    pub(super) fn listed_key(&self) -> Option<String> {
        match self.listing() {
            Listing::Same { key } => key.map(Into::into),
            _ => None,
        }
    }

    /// A retryable refusal of a repeat may be the listed call's own, or come from a rate limiter that never saw the key. The
    /// next try may have a new key, so it may follow only if the list shows that the lost cluster tried again too.
    pub(super) fn doubt_refused_repeat(&self, failure: Failure, env: &Environment) -> Failure {
        let effect = next_hop(self).handler;
        if !(failure.is_retryable()
            && self.trail.terms().is_last_try(self.step().position, effect, &self.input)
            && env.catalog.kind_of(effect) == Some(StepKind::Idempotent)
            && env.catalog.call_limits(effect).needs_first_key)
        {
            return failure;
        }
        let doubt = Failure::in_doubt(format!(
            "`{}` was called before the restore and may have acted, but its repeat was refused: {failure}",
            env.catalog.name_of(effect)
        ));
        if failure.keeps_writes() { doubt.keeping_writes() } else { doubt }
    }

    /// An idempotent call may be repeated only under the key that it had. A key follows from the run and the input, and
    /// either may have changed, so only the list can give it.
    pub(super) fn lost_key(&self, env: &Environment) -> Option<Failure> {
        let is_lost = match self.listing() {
            Listing::Same { key } => key.is_none(),
            Listing::Unlisted => self.trail.doubt() == Doubt::BegunAgain,
            Listing::OtherTerms => false,
        };
        let effect = next_hop(self).handler;
        (is_lost && env.catalog.call_limits(effect).needs_first_key).then(|| {
            let effect = env.catalog.name_of(effect);
            Failure::in_doubt(format!("`{effect}` may have been called before the restore, and its key was not listed"))
        })
    }
}
