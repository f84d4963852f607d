//! What a parent sends its child beside the moving slots' rows, once those slots are quiet.

use std::collections::{BTreeSet, VecDeque};

use crate::{
    Slots, StepId,
    context::Context,
    shard::{effects::Effects, executor::Executor, workflows::Workflows},
    speculation::{Fate, Fates, Tag},
    state_machine::{Head, Piece, Start},
};

fn steps_on(slots: Slots, head: &Head) -> impl Iterator<Item = Tag> {
    let actions = head.undecided.values();
    actions.filter(move |it| slots.contains(it.view().slot)).map(|it| it.full_tag())
}

pub fn undecided_on(slots: Slots, head: &Head, fates: &Fates) -> Tag {
    let mut all = Tag::default();
    steps_on(slots, head).for_each(|tag| all.merge(&fates.summary(tag)));
    all
}

pub fn is_quiet(slots: Slots, head: &Head, effects: &Effects, fates: &Fates) -> bool {
    !effects.any_on(slots) && steps_on(slots, head).all(|tag| fates.of(&tag) != Fate::Undecided)
}

/// Dedup records do not know their slots, so all are sent but those that are `left_out`. The child forgets the other
/// slots' with their runs.
pub fn last_pieces(
    moving: Slots,
    left_out: &BTreeSet<StepId>,
    workflows: &Workflows,
    executor: &Executor,
    context: &Context,
) -> VecDeque<Piece> {
    let mut pieces = VecDeque::new();
    let head = executor.head();
    pieces.push_back(Piece::Age { age: workflows.age(context), given_retention: head.aging.given_retention });
    pieces.extend((!head.resident.lifetimes.is_empty()).then(|| Piece::Lifetimes(head.resident.lifetimes.clone())));
    let evicted = head.resident.index.evicted.iter().filter(|((_, slot), _)| moving.contains(*slot));
    pieces.push_back(Piece::Evicted(evicted.map(|(&place, &count)| (place, count)).collect()));
    pieces.extend(head.watermarks.values().cloned().map(Piece::LowWatermark));
    let dedup_records = head.dedup_records.iter().filter(|(step, _)| !left_out.contains(step));
    pieces.extend(dedup_records.map(|(step, dedup)| Piece::DedupRecord(step, dedup)));
    pieces.extend(head.never_called.iter().copied().map(Piece::NeverCalled));
    pieces.extend(head.discarded.iter().map(|(&run, &attempts)| Piece::Discarded(run, attempts)));

    // A run's identity names its home, so one that is in memory stays. One that is evicted, or whose end has settled, is a row.
    let is_unsettled = |action: u64| head.undecided.contains(action);
    let running =
        workflows.live().filter(|run| !run.progress.phase.has_ended() || run.progress.newest.is_some_and(is_unsettled));
    let running: BTreeSet<_> = running.map(|run| &run.start.key).collect();
    let delegated = running
        .iter()
        .map(|&key| (key, executor.shard()))
        .chain(head.share.delegated.iter().map(|(key, &shard)| (key, shard)));
    let moves = |key: &[u8]| moving.contains(context.layout.slot_of(executor.shard(), Start::id_in(key)));
    pieces.extend(delegated.filter(|(key, _)| moves(key)).map(|(key, shard)| Piece::Delegated(key.clone(), shard)));
    for (key, subscribers) in head.resident.subscribers.iter().filter(|(key, _)| moves(key) && !running.contains(key)) {
        pieces.extend(subscribers.iter().map(|subscriber| Piece::Subscriber(key.clone(), subscriber.clone())));
    }
    pieces
}
