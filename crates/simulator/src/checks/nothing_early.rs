//! Promise 5: a reply or an outside call waits until all that it rests on is on a quorum of disks.

use bytes::Bytes;
use rustc_hash::FxHashSet;
use tidewater_protocol::{Event, Failure, Trace, Transcript, Use};

use super::{
    demand,
    evidence::{Act, Evidence},
    lineage::saved_at,
};
use crate::Observation;

pub(super) fn check(evidence: &Evidence) -> Result<(), String> {
    for exposure in &evidence.exposures {
        let Some(&last) = exposure.source.last() else { continue };
        demand!(
            saved_at(&exposure.source, &evidence.acts).is_some_and(|saved| saved < exposure.moment),
            "{}, or what it used, was unsaved when it showed at {}, in {}",
            evidence.acts[last],
            evidence.when(exposure.moment),
            evidence.history[exposure.moment].observation
        );
    }
    check_unlogged_reads(evidence)?;
    check_points(evidence)
}

/// A leader logs none of the uses of a handler that has passed a limit in a worker, so that failure has no lineage. What the
/// handler truly read must then be saved before a step is logged, or a query answered.
fn check_unlogged_reads(evidence: &Evidence) -> Result<(), String> {
    let is_saved = |(row, used): &(Bytes, Use), moment| {
        let Use::Get(value @ Some(_)) = used else { return true };
        let write = (row.clone(), Use::Set(value.clone()));
        let has_written = |act: &&Act| act.transcript().is_some_and(|it| it.keeps_writes() && it.uses.contains(&write));
        let mut writers = evidence.acts.iter().filter(has_written).peekable();
        writers.peek().is_none() || writers.any(|writer| writer.lineage.saved_at.is_some_and(|saved| saved < moment))
    };
    for (id, act) in evidence.acts.iter().enumerate() {
        let is_cut_short =
            |it: &&Transcript| it.uses.is_empty() && it.outcome.as_ref().is_err_and(Failure::is_over_limit);
        let Some(logged) = act.transcript().filter(is_cut_short) else { continue };
        let answered = || evidence.exposures.iter().find(|it| it.source.last() == Some(&id)).map(|it| it.moment);
        let Some(moment) = act.action().map(|_| act.moment).or_else(answered) else { continue };
        let runs = evidence.history.iter().take(act.moment).filter_map(|sighting| match &sighting.observation {
            Observation::HandlerRan(run) if run.transcript.input == logged.input => Some(&run.transcript),
            _ => None,
        });
        let mut runs = runs.peekable();
        demand!(
            runs.peek().is_none() || runs.any(|run| run.uses.iter().all(|used| is_saved(used, moment))),
            "{act} passed a limit for an unsaved row, and that counted at {}",
            evidence.when(moment)
        );
    }
    Ok(())
}

/// A point stands for its action only if that very entry holds the action, and was on the disks when it committed.
fn check_points(evidence: &Evidence) -> Result<(), String> {
    let durable = evidence.acts.iter().filter(|act| act.is_durable && !act.is_rescued && act.action().is_some());
    let acted: FxHashSet<_> = durable.map(|act| (act.point.shard, act.point.index)).collect();
    for (moment, sighting) in evidence.history.iter().enumerate() {
        if let Observation::Reported(Event::MembersChanged { shard, index, .. }) = sighting.observation {
            demand!(
                !acted.contains(&(shard, index)),
                "a change of members took an action's index, {index} of {shard:?}"
            );
        }
        if let Observation::Reported(Event::Trace(Trace::Committed(point))) = sighting.observation {
            let is_saved = evidence.logs.saved_at(point).is_some_and(|saved| saved < moment);
            demand!(is_saved, "{point:?} was committed at {}, before it was on two disks", evidence.when(moment));
        }
    }
    Ok(())
}
