//! Telling operators how calls go: in the log, in counts by effect, and in the history of each call's run.
//!
//! A call that needed several attempts leaves a second dedup record, so that every later copy of its step takes the same
//! count home. One that is answered at once leaves and sends nothing.

use std::collections::BTreeMap;

use super::{Call, Effects};
use crate::{
    Event, Failure, HandlerId, Micros, SECOND, ShardId, StepId,
    application::shorten,
    context::{Context, Environment},
    history::{CallAttempts, EffectActivity, TEXT_BYTES},
    message::Handoff,
    shard::chain::next_hop,
    state_machine::{DedupRecord, Head, Write},
};

/// Added to a step's position, it gives that of its second dedup record. No run has so many steps.
const SECOND_RECORD: u32 = 1 << 31;

/// A first attempt is reported to its run's home once it has taken this long, so that the run does not count as stuck.
const SLOW: Micros = 3 * SECOND;
const WARNING_INTERVAL: Micros = 5 * SECOND;
const ERROR_SHOWN_FOR: Micros = 60 * SECOND;

const LOST: &str = CallAttempts::LOST;

/// Of one effect, since this leader began.
#[derive(Default)]
pub struct Tally {
    activity: EffectActivity,
    /// Until when its last error is shown, though no call is failing any more.
    error_shown_until: Micros,
    /// Unclear attempts since the last warning.
    unreported: u64,
    next_warning: Micros,
}

impl Call {
    pub(super) fn attempts(&self) -> CallAttempts {
        let own = self.unclear_answers.saturating_add(self.is_answered.into()).max(self.called.is_some().into());
        CallAttempts {
            position: self.chain.step().position,
            attempts: self.inherited_attempts.saturating_add(own),
            last_error: self.last_error.clone().or_else(|| (self.inherited_attempts > 0).then(|| LOST.into())),
        }
    }

    fn has_had_trouble(&self) -> bool {
        self.unclear_answers > 0 || self.inherited_attempts > 0
    }

    /// For the home of a run that has sent the step again.
    pub(super) fn news(&self, env: &Environment) -> Option<CallAttempts> {
        let is_slow = !self.is_unmade() && env.now - self.attempted >= SLOW;
        (self.has_had_trouble() || is_slow).then(|| self.attempts())
    }

    /// As the call ends. Gives the write of its second dedup record, if it needs one.
    pub(super) fn conclude_attempts(&mut self) -> Option<Write> {
        let attempts = self.has_had_trouble().then(|| self.attempts())?;
        Some(second_record_of(&mut self.chain, attempts))
    }
}

/// The chain takes the attempts home too.
pub(super) fn second_record_of(chain: &mut Handoff, attempts: CallAttempts) -> Write {
    carry(chain, attempts.clone());
    Write::Remember { position: attempts.position | SECOND_RECORD, dedup: DedupRecord::Attempts(Box::new(attempts)) }
}

fn carry(chain: &mut Handoff, attempts: CallAttempts) {
    chain.trail.kin_mut().calls.push(attempts);
}

/// For a copy of a step that has been done.
pub fn repeat_attempts(chain: &mut Handoff, head: &Head) {
    if let Some(attempts) = second_record(chain.step(), head) {
        carry(chain, attempts);
    }
}

fn second_record(step: StepId, head: &Head) -> Option<CallAttempts> {
    let second = head.dedup_records.get(&StepId { position: step.position | SECOND_RECORD, ..step })?;
    if let DedupRecord::Attempts(attempts) = second { Some(*attempts) } else { None }
}

/// The intent of a try in place replaces the record of the refusal before it, so this goes with it.
pub(super) fn keep_refusal(chain: &Handoff, head: &Head) -> Option<Write> {
    let step = Some(chain.step()).filter(|_| chain.retries_in_place())?;
    let last_error = Some(shorten(head.dedup_records.get(&step)?.finalised()?.reason().into(), TEXT_BYTES));
    let attempts = second_record(step, head).map_or(1, |earlier| earlier.attempts).saturating_add(1);
    let dedup = DedupRecord::Attempts(Box::new(CallAttempts { position: step.position, attempts, last_error }));
    Some(Write::Remember { position: step.position | SECOND_RECORD, dedup })
}

/// A step whose latest try was recalled before its call has happened all the same, if an earlier one was refused.
pub(super) fn allow_for_earlier_tries(failure: Failure, step: StepId, head: &Head) -> Failure {
    let earlier = second_record(step, head).filter(|_| failure == Failure::recalled());
    earlier.and_then(|earlier| earlier.last_error.clone()).map_or(failure, Failure::new)
}

impl Tally {
    pub(super) fn count_answer(&mut self) {
        (self.activity.answered, self.error_shown_until) = (self.activity.answered + 1, 0);
    }

    /// Gives the part of the cause that is kept.
    pub(super) fn count_unclear(&mut self, cause: String, env: &Environment) -> String {
        let cause = shorten(cause, TEXT_BYTES);
        (self.activity.unclear, self.unreported) = (self.activity.unclear + 1, self.unreported + 1);
        (self.activity.last_error, self.error_shown_until) =
            (Some((env.wall_time(), cause.clone())), env.now + ERROR_SHOWN_FOR);
        cause
    }
}

impl Effects {
    pub fn warn_of_failing_calls(&mut self, shard: ShardId, context: &mut Context) {
        for (&effect, tally) in &mut self.tallies {
            if let Some((_, why)) =
                tally.activity.last_error.as_ref().filter(|_| tally.unreported > 0 && context.now >= tally.next_warning)
            {
                tally.next_warning = context.now + WARNING_INTERVAL;
                let (effect, attempts) = (context.catalog.name_of(effect), std::mem::take(&mut tally.unreported));
                context.report(Event::CallsUnclear { shard, effect, attempts, why: why.clone() });
            }
        }
    }

    pub fn activity(&self, env: &Environment) -> BTreeMap<HandlerId, EffectActivity> {
        let mut effects: BTreeMap<_, _> =
            self.tallies.iter().map(|(&id, tally)| (id, tally.activity.clone())).collect();
        for call in self.open.values() {
            let effect = effects.entry(next_hop(&call.chain).handler).or_default();
            let was_failing = call.inherited_attempts > 1 && !call.is_answered;
            if was_failing {
                effect.last_error.get_or_insert_with(|| (env.wall_time(), LOST.into()));
            }
            (effect.open, effect.failing) =
                (effect.open + 1, effect.failing + u64::from(call.is_unclear() || was_failing));
        }
        for (id, effect) in effects.iter_mut().filter(|(_, effect)| effect.failing == 0) {
            effect.last_error.take_if(|_| env.now >= self.tallies[id].error_shown_until);
        }
        effects
    }
}
