//! Promise 6: the actions discarded are those that used lost work, no more and no fewer.

use rustc_hash::{FxHashMap, FxHashSet};
use tidewater_protocol::{Action, Failure, Request, Response, RunId, ShardRequest};

use super::{
    demand,
    evidence::{Act, Evidence, Verdict},
};
use crate::Moment;

pub(super) fn check(evidence: &Evidence) -> Result<(), String> {
    for act in &evidence.acts {
        if act.was(Verdict::Discarded) {
            demand!(act.lineage.has_suspect_source(&evidence.acts), "{act} was discarded, but used no lost work");
        } else if act.was(Verdict::Settled) {
            demand!(act.lineage.doomed_source(&evidence.acts).is_none(), "{act} used lost work, but was kept");
        }
    }
    check_counts(evidence)?;
    check_reports(evidence)
}

/// A recovery's report may miss lost actions that left no trace, but must not count any twice.
fn check_reports(evidence: &Evidence) -> Result<(), String> {
    for exchange in &evidence.exchanges {
        let Some((_, Response::Recoveries(reports))) = exchange.answered else { continue };
        for report in reports {
            let of_it = |act: &&Act| (act.point.shard, act.point.incarnation) == (report.shard, report.incarnation);
            let lost = evidence.acts.iter().filter(of_it).filter(|act| act.is_lost && act.action().is_some()).count();
            demand!(report.actions_lost <= lost as u64, "{lost} actions were lost, but the report is {report:?}");
        }
    }
    Ok(())
}

/// A workflow's count of rollbacks is zero if none of its work was undone, and is not if a step was discarded and
/// done again.
fn check_counts(evidence: &Evidence) -> Result<(), String> {
    let (mut runs, mut ends) = (FxHashMap::<RunId, Vec<&Act>>::default(), FxHashMap::default());
    for act in &evidence.acts {
        act.run().into_iter().for_each(|run| runs.entry(run).or_default().push(act));
        if let (Some(Action::Advance { run, id, ending: Some(outcome), .. }), true) =
            (act.action(), act.was(Verdict::Settled))
        {
            // A kill does not wait for the steps under way, so it cannot count what becomes of them afterwards.
            let counted_until = if outcome.as_ref().is_err_and(Failure::is_killed) { act.moment } else { Moment::MAX };
            ends.insert(id, (run, act.point.incarnation, counted_until));
        }
    }
    for exchange in &evidence.exchanges {
        if let Request::Shard(_, ShardRequest::Start { id, .. } | ShardRequest::Look { id, .. }) = exchange.request
            && let Some((_, Response::Ended { rollbacks, .. })) = exchange.answered
            && let Some((run, last_incarnation, counted_until)) = ends.remove(id)
        {
            let undone = undone_in(&runs[run], evidence);
            demand!(*rollbacks as usize <= undone, "{id} counts {rollbacks} rollbacks, but lost {undone} actions");
            if *rollbacks == 0 && last_incarnation == run.incarnation {
                let redone = runs[run].iter().find(|act| was_redone(act, &runs[run], counted_until));
                redone.map_or(Ok(()), |act| Err(format!("{id} counts no rollback, though {act} was done again")))?;
            }
        }
    }
    Ok(())
}

/// A parent is also set back when the result of a child is undone on its way.
fn undone_in(run: &[&Act], evidence: &Evidence) -> usize {
    let children: FxHashSet<&String> = (run.iter().filter_map(|act| act.action()))
        .flat_map(|action| if let Action::Advance { children, .. } = action { &children[..] } else { &[] })
        .map(|(.., child)| &child.id)
        .collect();
    let is_of_a_child = |act: &&Act| matches!(act.action(), Some(Action::Advance { id, .. }) if children.contains(id));
    let of_children = evidence.acts.iter().take_while(|_| !children.is_empty()).filter(is_of_a_child);
    run.iter().copied().chain(of_children).filter(|act| !act.was(Verdict::Settled)).count()
}

fn was_redone(act: &Act, run: &[&Act], before: Moment) -> bool {
    let step_of = |act: &Act| match act.action()? {
        Action::Step { step, .. } => Some((act.root, *step)),
        _ => None,
    };
    let is_redo = |other: &&Act| other.moment < before && other.was(Verdict::Settled) && step_of(other) == step_of(act);
    act.is_durable && act.was(Verdict::Discarded) && step_of(act).is_some() && run.iter().any(is_redo)
}
