//! Turning a history's lines into steps and events. An ingress does that, so that no shard's thread has to.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{CallAttempts, Line};
use crate::{Failure, HandlerId, Point, Purpose, WallTime, codec, state_machine::ForkOrigin};

/// All that is kept of what one run did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunHistory {
    pub input: Bytes,
    /// Only if it has succeeded.
    pub output: Option<Bytes>,
    pub(crate) lines: Bytes,
}

/// What became of a step. Histories store it, so variants may only be appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StepOutcome {
    /// Its chain has been sent and is not back, so it may or may not have run yet.
    UnderWay,
    /// It has run and succeeded.
    Succeeded,
    /// It has failed, and did nothing but what its failure asked to keep.
    Failed,
    /// Its work may or may not have happened.
    InDoubt,
    /// An earlier step of its chain failed, or its run was killed first.
    NotRun,
    /// It is a child that went on when its parent was killed.
    LeftRunning,
}

impl StepOutcome {
    pub(super) fn of_failure(failure: &Failure) -> StepOutcome {
        if failure.is_in_doubt() || failure.is_killed() { StepOutcome::InDoubt } else { StepOutcome::Failed }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StepRecord {
    pub handler: HandlerId,
    pub outcome: StepOutcome,
    pub attempts: u32,
    pub error: Option<String>,
    pub last_call_error: Option<String>,
    pub child: Option<(String, Purpose)>,
    /// The position of its chain's first step.
    pub chain: u32,
    pub sent: Option<WallTime>,
    pub returned: Option<WallTime>,
    /// Its outcome is an operator's.
    pub is_settled: bool,
    /// The run is a fork, and has taken the outcome over or been given it.
    pub is_reused: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RunEvent {
    Signal { name: String, id: String },
    Timer,
    Patched(String),
    Cancelled { by_parent: bool },
    Killed,
    Continued,
    RolledBack { lost: Option<Point> },
    Settled { position: u32, is_result: bool },
    Forked(ForkOrigin),
}

/// In the order in which they were journaled.
type Events = Vec<(Option<WallTime>, RunEvent)>;

impl StepRecord {
    fn new(handler: HandlerId, chain: u32, sent: Option<WallTime>) -> StepRecord {
        let (outcome, (attempts, error, last_call_error, child, returned)) =
            (StepOutcome::UnderWay, Default::default());
        StepRecord {
            handler,
            outcome,
            attempts,
            error,
            last_call_error,
            child,
            chain,
            sent,
            returned,
            is_settled: false,
            is_reused: false,
        }
    }

    fn end(&mut self, outcome: StepOutcome, error: Option<&str>, time: Option<WallTime>) {
        (self.outcome, self.error, self.returned) = (outcome, error.map(String::from), time);
        self.attempts = self.attempts.max((outcome != StepOutcome::NotRun).into());
    }
}

fn chain_at(steps: &mut [StepRecord], first: u32) -> impl Iterator<Item = &mut StepRecord> {
    steps.iter_mut().skip(first as usize).take_while(move |step| step.chain == first)
}

impl RunHistory {
    /// The steps, by their positions, and the events.
    pub fn read(&self) -> Result<(Vec<StepRecord>, Events), codec::DecodeError> {
        let (mut steps, mut events, mut time) = (Vec::<StepRecord>::new(), vec![], None);
        // A child's line comes ahead of its chain's.
        let mut children = BTreeMap::new();
        for line in codec::decode_all(&self.lines) {
            match line? {
                Line::Started(now) | Line::Time(now) => time = Some(now),
                Line::Label(..) | Line::Journal { .. } => {}
                Line::Reused { position } => chain_at(&mut steps, position).for_each(|step| step.is_reused = true),
                Line::Settled { position, is_result } => events.push((time, RunEvent::Settled { position, is_result })),
                Line::Forked(origin) => events.push((time, RunEvent::Forked(origin))),
                Line::Child { position, id, purpose, awaited_at } => {
                    children.insert(position, (id, purpose, awaited_at));
                }
                Line::Sent(handlers) => {
                    let first = steps.len() as u32;
                    let child = children.get(&first).map(|&(id, purpose, _)| (String::from(id), purpose));
                    let step = |handler| StepRecord { child: child.clone(), ..StepRecord::new(handler, first, time) };
                    steps.extend(handlers.into_iter().map(step));
                }
                Line::Returned { position, succeeded, failure } => {
                    let failure = failure.as_ref().map(|(outcome, reason)| (*outcome, Some(&**reason)));
                    let outcomes = std::iter::repeat_n((StepOutcome::Succeeded, None), succeeded as usize)
                        .chain(failure)
                        .chain(std::iter::repeat((StepOutcome::NotRun, None)));
                    chain_at(&mut steps, position).zip(outcomes).for_each(|(step, (it, why))| step.end(it, why, time));
                    // The wait for a child that was only joined ends with its cancellation, and has no line of its own.
                    if let (Some((outcome, why)), Some(&(.., Some(wait)))) = (failure, children.get(&position)) {
                        let open = chain_at(&mut steps, wait).filter(|step| step.outcome == StepOutcome::UnderWay);
                        open.for_each(|step| step.end(outcome, why, time));
                    }
                }
                Line::Attempts(call) => note_attempts(&mut steps, call),
                Line::Closed { position, outcome, reason } => {
                    steps.get_mut(position as usize).into_iter().for_each(|step| step.end(outcome, reason, time));
                }
                Line::Signal { name, id } => events.push((time, RunEvent::Signal { name: name.into(), id: id.into() })),
                Line::Timer => events.push((time, RunEvent::Timer)),
                Line::Cancelled { by_parent } => events.push((time, RunEvent::Cancelled { by_parent })),
                Line::Patched(name) => events.push((time, RunEvent::Patched(name.into()))),
                Line::Killed => events.push((time, RunEvent::Killed)),
                Line::Continued => events.push((time, RunEvent::Continued)),
                Line::RolledBack(it) => events.push((Some(it.at), RunEvent::RolledBack { lost: it.lost })),
            }
        }
        Ok((steps, events))
    }
}

/// A call is made only once the steps before it in its chain have succeeded and are durable.
fn note_attempts(steps: &mut [StepRecord], CallAttempts { position, attempts, last_error }: CallAttempts) {
    let Some(step) = steps.get_mut(position as usize) else { return };
    let before_settlement = last_error.as_ref().and_then(|it| it.strip_prefix(CallAttempts::SETTLED)).map(String::from);
    step.is_settled = before_settlement.is_some();
    step.attempts = attempts;
    step.last_call_error = before_settlement.map_or(last_error, |error| Some(error).filter(|it| !it.is_empty()));
    let earlier = step.chain as usize..position as usize;
    let open = steps[earlier].iter_mut().filter(|step| step.outcome == StepOutcome::UnderWay);
    open.for_each(|step| step.end(StepOutcome::Succeeded, None, None));
}
