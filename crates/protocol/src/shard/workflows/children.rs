//! Steps that are workflows.
//!
//! A child starts with its parent's tag, so its start can be discarded, which no other run's can. Until that is
//! decided, only the step that started it may know of it. Its id, not a step's dedup record, is what keeps it from
//! starting twice.

use bytes::Bytes;
use smallvec::smallvec;

use super::{Workflows, clients::is_same_input, deadlock::report_any_cycle, shortage::tell_of_shortage};
use crate::{
    Action, Failure, Outcome, RunId, ShardId, StepId,
    application::{ChildStep, KEY_BYTES, Occurrence, Purpose},
    codec,
    context::{Context, Environment},
    message::{Handoff, Hop, LeaderMessage, Trail},
    shard::{
        chain::{next_hop, origin},
        executor::Executor,
    },
    speculation::Tag,
    state_machine::{DedupRecord, Doubt, EndedRun, Head, Record, Start, Write},
};

/// Parents that are told of one child's end. Any others find it when they ask again.
const MOST_PARENTS: usize = 64;

impl Workflows {
    pub fn run_child(&mut self, chain: Box<Handoff>, executor: &mut Executor, context: &mut Context) {
        let step = codec::decode::<ChildStep>(&chain.input).ok().filter(|step| step.id.len() <= KEY_BYTES);
        let Some(ChildStep { id, input, purpose, awaited_at, parent_key }) = step else {
            let why = format!("a child's id may have {KEY_BYTES} bytes at most");
            return executor.hand_on(chain, Err(Failure::defect(why)), context);
        };
        let workflow = next_hop(&chain).handler;
        let key = Start::key(workflow, &id);
        if let Some(&delegate) = executor.head().share.delegated.get(&key) {
            return delegate_child(chain, delegate, context);
        }
        let asker = StepId { position: awaited_at.unwrap_or(chain.step().position), ..chain.step() };
        // Like any step, the one that started a child gets the same outcome whatever input a replay gives it.
        let home = self.shard;
        let refusal = |parent, started_with: &[u8], env: &Environment| {
            if parent == Some(asker) {
                return None;
            }
            match is_same_input((home, workflow), [&input, started_with], env) {
                Some(true) => None,
                Some(false) => Some(Failure::new(format!("the id `{id}` belongs to a workflow with another input"))),
                None => Some(Failure::in_doubt(format!(
                    "the id `{id}` is taken, and this build cannot tell whether by the same input"
                ))),
            }
        };
        if let Some(&run) = self.by_key.get(&key) {
            if !self.catch_up(run, executor, context) {
                let soon = executor.fresh_point(context);
                return executor.park(chain, soon.into(), context);
            }
            let start = &self.run(run).start;
            let (refusal, is_joiner) = (refusal(start.parent, &start.input, context), is_joiner(&chain, start.parent));
            if is_joiner {
                note_join(&chain, asker, &key, executor, context);
            }
            return match (self.doubt_about_start(run, executor.head()), refusal) {
                (Some(doubt), _) => executor.park(chain, doubt, context),
                (None, Some(refusal)) => self.answer_parent(run, chain, Err(refusal), executor, context),
                _ if purpose == Purpose::Cancel && is_joiner && !self.run(run).progress.phase.has_ended() => {
                    // The child is someone else's, and goes on. This answer ends the joiner's wait for it.
                    self.run(run).parents.retain(|waiting| waiting.step() != asker);
                    self.answer_parent(run, chain, Err(Failure::cancelled()), executor, context)
                }
                _ => self.serve_parent(run, chain, purpose, executor, context),
            };
        }
        let (ended, listed) = executor.past_of(&key, &mut context.store);
        // An id that is used again runs again, children and all, though theirs may not have expired yet.
        let first_run = chain.trail.kin.as_ref().map_or(chain.trail.run, |kin| kin.first_run);
        let is_of_earlier_life = |ended: &EndedRun| {
            ended.parent_key == parent_key
                && ended.parent.is_some_and(|parent| parent.run < first_run)
                && !has_joined(asker, &key, executor.head())
        };
        let is_replaced = ended.as_ref().is_some_and(is_of_earlier_life);
        if is_replaced && is_joined_by_another(asker.run, &key, executor.head()) {
            let why = format!("the id `{id}` is not free yet: a run that joined its earlier workflow has not ended");
            executor.refuse_step(chain, Failure::retryable(why), context);
        } else if let Some(ended) = ended.filter(|_| !is_replaced) {
            if is_joiner(&chain, ended.parent) {
                note_join(&chain, asker, &key, executor, context);
            }
            let outcome = match (refusal(ended.parent, &ended.input, context), purpose) {
                (Some(refusal), _) => Err(refusal),
                (None, Purpose::AwaitEnd) => ended.ending.for_parent(),
                (None, Purpose::Start | Purpose::Cancel) => Ok(Bytes::new()),
            };
            executor.hand_on(chain, outcome, context);
        } else {
            let tier = match self.admit_child(&chain.trail, purpose, context) {
                Ok(Some(tier)) => tier,
                Ok(None) => return,
                Err(failure) => return executor.refuse_step(chain, failure, context),
            };
            let mut terms = listed.unwrap_or_default();
            let doubt = Doubt::of_new_run(&terms, chain.trail.doubt);
            terms.inherit(&chain.trail.terms);
            let (parent, ancestors) =
                (Some(asker), chain.trail.kin.as_ref().map(|kin| kin.ancestors.clone()).unwrap_or_default());
            let start =
                Start { key, input, body: None, parent, parent_key, ancestors, tier, doubt, terms, is_listed: false };
            let run = self.start_run(start, Some(&chain), executor, context);
            self.serve_parent(run, chain, purpose, executor, context);
        }
    }

    /// Gives its tier, or nothing if it must wait. A child that the others wait for cannot, so it starts or fails.
    fn admit_child(&mut self, parent: &Trail, purpose: Purpose, context: &Context) -> Result<Option<u8>, Failure> {
        // A cancellation is how an operator makes room, and its input counts with its parent already.
        let by_memory = if purpose == Purpose::Cancel { 0 } else { self.room.places_taken_by_starts(context) };
        let highest = parent.tier.saturating_add(1);
        if let Some(tier) = self.child_room.admit(parent.tier, purpose, self.live.len().max(by_memory), context) {
            return Ok(Some(tier));
        }
        // A large child can fill several tiers at once, and its own child would then fit in none.
        let is_deepest =
            purpose == Purpose::AwaitEnd && self.live.len() < by_memory && !self.room.has_runs_above(parent.tier);
        let rooms = match (parent.goes_first, is_deepest) {
            (true, _) => 5,
            (false, true) => 4,
            (false, false) => return Ok(None),
        };
        // In the lowest tiers there is no long line to blame: the node has lost memory, or one value is huge.
        if by_memory < rooms * context.settings.live_runs || (is_deepest && highest <= 2) {
            return Ok(Some(highest));
        }
        let shard = &context.layout.shard(self.shard).name;
        Err(Failure::over_limit(format!(
            "{shard} has no memory for the inputs of so many children at once; hand them keys, or give its nodes more"
        )))
    }

    /// What must be decided before it is known whether this run exists, apart from this leader's own log.
    pub(super) fn doubt_about_start(&self, id: RunId, head: &Head) -> Option<Tag> {
        let number = self.live[&id].first_action?;
        let start = head.undecided.get(number)?;
        (!start.tag().points().is_empty()).then(|| start.full_tag())
    }

    fn serve_parent(
        &mut self,
        id: RunId,
        chain: Box<Handoff>,
        purpose: Purpose,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        if purpose == Purpose::Cancel && self.run(id).progress.can_be_cancelled() {
            let progress = &mut self.run(id).progress;
            progress.tag.merge(&chain.trail.tag);
            progress.unannounced = true;
            self.occur(id, Occurrence::Cancelled { by: Some(chain.step()) }, executor, context);
        }
        if purpose != Purpose::AwaitEnd {
            return self.answer_parent(id, chain, Ok(Bytes::new()), executor, context);
        }
        report_any_cycle(&chain, (id, self.live[&id].start.id()), self.shard, context);
        let is_waiting = self.shortages.line_of(id).is_some();
        if is_waiting && !chain.trail.goes_first {
            tell_of_shortage(&chain.trail, self.shard, context);
        }
        let parents = &mut self.run(id).parents;
        let was_awaited = !parents.is_empty();
        parents.retain(|earlier| earlier.step() != chain.step());
        if parents.len() < MOST_PARENTS || chain.trail.goes_first {
            parents.push(*chain);
        }
        self.inherit_precedence(id, executor, context);
        if is_waiting && !was_awaited {
            // It stands in a line for another kind of run.
            self.try_again(id, executor, context);
        }
        self.tell_parents(id, executor, context);
    }

    /// If the run has ended, its result moves on at once, like any step's.
    pub(super) fn tell_parents(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        let run = self.run(id);
        let Some(ending) = run.progress.phase.ending().filter(|_| !run.parents.is_empty()) else { return };
        let outcome = ending.for_parent();
        for chain in std::mem::take(&mut run.parents) {
            self.answer_parent(id, Box::new(chain), outcome.clone(), executor, context);
        }
    }

    fn answer_parent(
        &mut self,
        id: RunId,
        mut chain: Box<Handoff>,
        outcome: Outcome,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        chain.trail.tag.merge(&self.run(id).progress.tag);
        chain.trail.announced = false;
        executor.hand_on(chain, outcome, context);
    }
}

fn is_joiner(chain: &Handoff, started_by: Option<StepId>) -> bool {
    started_by.is_none_or(|parent| parent.run != chain.trail.run)
}

fn has_joined(step: StepId, sought: &Bytes, head: &Head) -> bool {
    matches!(head.dedup_records.get(&step), Some(DedupRecord::Joined { key, .. }) if key == sought)
}

/// That run may ask for the ending again, so no new one may take its place.
fn is_joined_by_another(own: RunId, sought: &Bytes, head: &Head) -> bool {
    let is_join = |dedup: &DedupRecord| matches!(dedup, DedupRecord::Joined { key, .. } if key == sought);
    head.dedup_records.iter().any(|(step, dedup)| step.run != own && is_join(dedup))
}

/// Keeps the child's ending until the joiner is over, since that may send its step again at any time. One that is
/// told of a conflict counts too, or a copy of its step could find the id free. The record depends on nothing: if the
/// joiner is rolled back, the ending is only kept for longer.
fn note_join(chain: &Handoff, step: StepId, key: &Bytes, executor: &mut Executor, context: &mut Context) {
    let Hop { handler, slot, .. } = next_hop(chain);
    if !has_joined(step, key, executor.head()) {
        let dedup = DedupRecord::Joined { handler, key: key.clone() };
        let writes = smallvec![Write::Remember { position: step.position, dedup }];
        let record = Record { origin: Some(origin(&chain.trail)), writes, slot, ..Record::default() };
        executor.act(record, || Action::Note, context);
    }
}

/// The step goes in the slot that the delegate never gives away, so that it is not passed back.
fn delegate_child(mut chain: Box<Handoff>, delegate: ShardId, context: &mut Context) {
    let slot = context.layout.slots(delegate, 0).anchor();
    chain.ahead.last_mut().into_iter().for_each(|hop| (hop.shard, hop.slot) = (delegate, slot));
    context.send_to_leader(delegate, LeaderMessage::Chain(chain));
}
