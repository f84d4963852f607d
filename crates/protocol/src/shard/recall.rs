//! Closing one step of a killed run, on the shard that it was sent to, and saying whether it happened.
//!
//! The dedup record is the fence. A step that has none gets a refusal, which any late copy of its chain then meets. One
//! with an intent is closed by [`effects`](super::effects). The home is answered only from a settled outcome, which is
//! final, so the answer needs no tag and any later leader gives the same.
//!
//! Each step is recalled by itself, and not along its chain, so that a stopped shard delays no fence further on.

use smallvec::smallvec;

use super::{
    chain::{next_hop, origin},
    effects::Effects,
    executor::{Executor, Then},
    split::Split,
    workflows::Workflows,
};
use crate::{
    Action, Envelope, Failure, ShardId,
    context::Context,
    message::{Finding, Hop, LeaderMessage, Recall, Recalled},
    state_machine::{DedupRecord, Record, Start, Write},
};

/// The home repeats a recall until it is answered, so one that cannot be answered yet may be dropped.
pub fn close_step(
    mut recall: Recall,
    (split, workflows): (&Split, &mut Workflows),
    effects: &mut Effects,
    executor: &mut Executor,
    context: &mut Context,
) {
    let (step, Hop { handler, slot, .. }) = (recall.chain.step(), next_hop(&recall.chain));
    effects.recall_open_call(step, executor, context);
    if executor.head().is_over(step.run) || split.has_unsaved_release(executor, &context.fates) {
        return;
    }
    let (shard, depth) = (executor.shard(), executor.head().share.depth);
    let heirs: Vec<ShardId> = match recall.has_key {
        true => context.layout.heir(shard, depth, slot).into_iter().collect(),
        false => context.layout.children(shard, depth).collect(),
    };
    let finding = if recall.has_key && !heirs.is_empty() {
        Finding::NotDone
    } else if !split.is_open_for(slot) {
        return;
    } else if !recall.has_key && split.open_slots() != executor.state_machine().slots(&context.layout) {
        // The step may be among those that are moving, and a fence that is made now would not go with it.
        return;
    } else if let Some(undecided) = executor.doubt_about_step(step) {
        return executor.wait(undecided, false, Then::Recall(recall), context);
    } else {
        match executor.head().dedup_records.get(&step) {
            Some(record) if let Some(refusal) = record.finalised() => return fence(recall, refusal, executor, context),
            Some(DedupRecord::Done { outcome, .. }) => Finding::of(&outcome),
            Some(DedupRecord::Intent { .. }) if crate::mutant("kill-trusts-an-open-call") && recall.has_key => {
                Finding::InDoubt("it was called".into())
            }
            Some(DedupRecord::Intent { handler: begun, kind, input, digest, caller }) => {
                // Only a build that has the effect as it began can close its call.
                if (begun, Some(kind)) == (handler, context.catalog.kind_of(handler)) {
                    (recall.chain.is_recalled, recall.chain.lacks_key) = (true, !recall.has_key);
                    effects.take_over_call(recall.chain, (input, digest), (kind, caller), executor, context);
                }
                return;
            }
            Some(DedupRecord::Joined { .. } | DedupRecord::Attempts(_) | DedupRecord::Calling { .. }) | None => {
                if !crate::mutant("kill-forgets-the-fence") {
                    return fence(recall, Failure::recalled(), executor, context);
                }
                Finding::NotDone
            }
        }
    };
    // A child leaves no dedup record when it starts, so the fence says only that it cannot start from now on.
    let is_child = recall.has_key && heirs.is_empty() && context.catalog.is_workflow(handler);
    let finding = match finding {
        Finding::NotDone if is_child => workflows.find_recalled_child(&recall.chain, executor, context),
        Finding::NotDone if handler == Envelope::STEP && may_be_delegated(&recall, executor) => {
            Some(Finding::InDoubt("its receiver may have stayed behind in a split".into()))
        }
        finding => Some(finding),
    };
    let Some(finding) = finding else { return };
    if finding == Finding::ChildRunning {
        workflows.forget_recalled_waiter(&recall.chain, executor, context);
    }
    let discarded = *executor.head().discarded.get(&step.run).unwrap_or(&0);
    let answer = Recalled { step, by: shard, finding, ask_also: heirs, discarded };
    context.send_to_leader(step.run.home, LeaderMessage::Recalled(Box::new(answer)));
}

/// A message to such a run is carried out, and remembered, on another shard than the one that owns its key.
fn may_be_delegated(Recall { chain, has_key }: &Recall, executor: &Executor) -> bool {
    *has_key && executor.head().share.delegated.keys().any(|key| Start::try_id_in(key) == Some(chain.keys.first()))
}

/// The kill is durable, so the refusal depends on nothing. The recall is looked at again once that is saved.
fn fence(recall: Recall, refusal: Failure, executor: &mut Executor, context: &mut Context) {
    let (chain, point) = (&recall.chain, executor.point());
    let Hop { handler, slot, .. } = next_hop(chain);
    let dedup = DedupRecord::Done { handler, outcome: Err(refusal) };
    let writes = smallvec![Write::Remember { position: chain.step().position, dedup }];
    let record = Record { origin: Some(origin(&chain.trail)), writes, slot, ..Record::default() };
    executor.act(record, || Action::Note, context);
    executor.wait(point.into(), true, Then::Recall(recall), context);
}
