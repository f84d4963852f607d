//! Counting the rare things in a history.

use rustc_hash::{FxHashMap, FxHashSet};
use tidewater_protocol::{
    Action, Awaitable, Cause, Event, Occurrence, OutsideKind, Point, Response, ShardId, SplitStage, Trace,
};

use super::{
    carrying::Carriage,
    evidence::{Act, Evidence, Verdict},
    true_kills::{DID_NOT_HAPPEN, FAILED, HAPPENED, MAY_STILL_HAPPEN, ending_of_a_kill, verdicts_in},
};
use crate::{Coverage, Moment, Observation};

pub(super) fn tally(evidence: &Evidence) -> Coverage {
    let mut coverage = Coverage::default();
    evidence.acts.iter().filter(|act| act.run().is_some()).for_each(|act| tally_act(act, evidence, &mut coverage));
    let (mut has_served, mut released, mut split) = (FxHashSet::default(), FxHashSet::default(), FxHashSet::default());
    for sighting in evidence.history.iter() {
        coverage.mark(match &sighting.observation {
            Observation::Crashed => "crash",
            Observation::CalledOutside(call) if call.kind == OutsideKind::Call => "outside call",
            Observation::CalledOutside(_) => "outside resolve",
            Observation::Answered { response: Response::Unavailable(_), .. } => "retryable error",
            Observation::Answered { response: Response::Conflict, .. } => "conflict",
            Observation::Answered { response: Response::Ended { outcome: Err(failure), .. }, .. } => match failure {
                _ if failure.is_over_limit() => "run over a limit",
                _ if failure.is_killed() => "run killed",
                _ if failure.is_in_doubt() => "effect gave up",
                _ => continue,
            },
            Observation::Reported(Event::Leading { shard, .. }) if !has_served.insert(*shard) => "failover",
            Observation::Reported(Event::IncrementTaken { .. }) => "increment taken",
            Observation::Reported(Event::SnapshotInstalled { .. }) => "snapshot installed",
            Observation::Reported(Event::MembersChanged { voters, suspended: None, .. }) if voters.len() % 2 == 0 => {
                "replica added"
            }
            Observation::Reported(Event::Trace(Trace::Fenced { .. })) => "fence",
            Observation::Reported(Event::Retired { .. }) => "replica retired",
            Observation::Reported(Event::RolledBack { .. }) => "rollback",
            Observation::Reported(Event::Trace(Trace::Reloaded { run, original })) if run.home != original.home => {
                "evicted run moved"
            }
            Observation::Reported(Event::Trace(Trace::Reloaded { .. })) => "run reloaded",
            Observation::Reported(Event::Split { child, stage }) => match stage {
                SplitStage::StartedOver => "split started over",
                SplitStage::Resumed => "split resumed",
                SplitStage::Thawed => "split thawed",
                SplitStage::Released if !released.insert(*child) => "split released again",
                SplitStage::Serving if !split.insert(*child) => "split served again",
                SplitStage::Serving => "split",
                _ => continue,
            },
            _ => continue,
        });
    }
    tally_rescues(evidence, &mut coverage);
    coverage
}

fn tally_rescues(evidence: &Evidence, coverage: &mut Coverage) {
    let is_call = |moment: Moment| matches!(evidence.history[moment].observation, Observation::CalledOutside(_));
    let shown = evidence.exposures.iter().flat_map(|it| it.source.iter().map(|&act| (&evidence.acts[act], it.moment)));
    let shown: FxHashMap<Point, Moment> = shown.rev().map(|(act, moment)| (act.point, moment)).collect();
    let mut rescuers = FxHashSet::default();
    for act in evidence.acts.iter().filter(|act| act.carriage.carrier.is_some()) {
        let Carriage { lines, copies, rescue, .. } = &act.carriage;
        coverage.mark("record stamped");
        coverage.add("record carried", lines.len().min(1));
        coverage.add("stamped record lost", act.is_lost.into());
        coverage.add("rescue lost", copies.len() - rescue.iter().len());
        let Some(rescue) = rescue.filter(|_| act.is_rescued) else { continue };
        coverage.mark("record rescued");
        coverage.add("rescued record discarded", act.was(Verdict::Discarded).into());
        let rescued_at = evidence.logs.committed_at(rescue);
        for line in lines {
            rescuers.insert((line.shard, act.point.shard));
            let has_failed_over = evidence.logs.succeeded_at(*line).is_some_and(|it| Some(it) < rescued_at);
            coverage.add("record rescued from a carrier's next leader", has_failed_over.into());
            if let Some(&moment) = shown.get(line).filter(|&&moment| Some(moment) < rescued_at) {
                coverage.mark(if is_call(moment) {
                    "record rescued after its call"
                } else {
                    "record rescued after its reply"
                });
            }
        }
    }
    let are_mutual = |&(one, other): &(ShardId, ShardId)| one < other && rescuers.contains(&(other, one));
    coverage.add("rescues by mutual carriers", rescuers.iter().filter(|it| are_mutual(it)).count());
}

fn tally_act(act: &Act, evidence: &Evidence, coverage: &mut Coverage) {
    coverage.mark("action");
    coverage.add("step tried in place", act.is_provisional.into());
    for verdict in ending_of_a_kill(act).into_iter().flat_map(|reason| verdicts_in(reason).into_values()) {
        coverage.mark(match verdict {
            HAPPENED | FAILED => "killed run's step had run",
            DID_NOT_HAPPEN => "killed run's step had not run",
            MAY_STILL_HAPPEN => "killed run's step left open",
            _ => "killed run's step in doubt",
        });
    }
    coverage.add(
        "kill with steps to recall",
        usize::from(matches!(act.action(), Some(Action::Advance { cause: Cause::Kill, .. }))),
    );
    if let Some(Action::Advance { cause, .. }) = act.action()
        && (act.is_lost || act.was(Verdict::Discarded))
    {
        coverage.mark(match cause {
            Cause::Adoption { .. } if !act.is_lost => "child's start discarded",
            Cause::Succession { .. } => "successor's start lost",
            Cause::Occurrence(Occurrence::Granted { awaitable: Awaitable::Alarm(_), .. }) => "timer undone",
            Cause::Occurrence(Occurrence::Granted { .. }) => "time or randomness undone",
            Cause::Occurrence(Occurrence::Signal { .. }) => "signal undone",
            Cause::Occurrence(Occurrence::Cancelled { .. }) => "cancellation undone",
            Cause::Kill => "kill undone",
            _ => "other workflow action undone",
        });
    }
    coverage.add("item undone", if act.is_lost || act.was(Verdict::Discarded) { act.events.len() } else { 0 });
    coverage.add("answer undone", if act.is_lost || act.was(Verdict::Discarded) { act.answers.len() } else { 0 });
    if act.is_lost {
        coverage.mark("action lost");
    } else if act.was(Verdict::Discarded) {
        coverage.mark("action discarded");
        let doomed_source = act.lineage.doomed_source(&evidence.acts);
        coverage.add(
            "action discarded for another run's loss",
            doomed_source.iter().filter(|it| it.run() != act.run()).count(),
        );
        coverage.add(
            "action discarded beyond a rescue",
            usize::from(doomed_source.is_none() && act.lineage.is_beyond_rescue),
        );
        coverage.add("action discarded again after a failover", usize::from(act.rulings.len() > 1));
        // Its sources could not be told apart from ones that lasted, or it lost out to a contender.
        coverage.add("action discarded on a possible dependency", usize::from(doomed_source.is_none()));
    }
}
