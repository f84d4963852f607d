//! The stored form of a history. Only a [`Line::Journal`] has values.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Labels, STUCK_AFTER, StepOutcome};
use tidewater_sdk::labels::short;

use crate::{
    Awaitable, HandlerId, Occurrence, Point, Purpose, Search, Standing, WallTime, codec,
    state_machine::{ForkOrigin, Repair, Write},
};

/// Logs and rows store it, so variants may only be appended.
#[derive(Debug, Serialize, Deserialize)]
pub enum Line<'a> {
    /// When the workflow's first run began. For that run, it also stands for a `Time`.
    Started(WallTime),
    /// Of the lines that follow, by the clock of the home's leader.
    Time(WallTime),
    Label(&'a str, &'a str),
    /// A chain, whose steps take the next positions.
    Sent(SmallVec<[HandlerId; 10]>),
    /// The chain at this position came back. `failure` is that of the step after those that succeeded.
    Returned {
        position: u32,
        succeeded: u32,
        failure: Option<(StepOutcome, Cow<'a, str>)>,
    },
    /// The step at this position is a workflow. One that cancels it names the step that waited for it.
    Child {
        position: u32,
        id: &'a str,
        purpose: Purpose,
        awaited_at: Option<u32>,
    },
    Attempts(CallAttempts),
    /// What a kill found had become of a step.
    Closed {
        position: u32,
        outcome: StepOutcome,
        reason: Option<&'a str>,
    },
    Signal {
        name: Cow<'a, str>,
        id: Cow<'a, str>,
    },
    Timer,
    Patched(Cow<'a, str>),
    Cancelled {
        by_parent: bool,
    },
    Killed,
    Continued,
    RolledBack(Rollback),
    /// An operator has given the step at this position a result or a failure.
    Settled {
        position: u32,
        is_result: bool,
    },
    Forked(ForkOrigin),
    /// The fork had a result for the chain at this position, and did not send it.
    Reused {
        position: u32,
    },
    /// The run's encoded journal, and the [`Repair`] that asked for it to be kept.
    Journal {
        #[serde(with = "serde_bytes")]
        journal: &'a [u8],
        #[serde(with = "serde_bytes")]
        last: &'a [u8],
    },
}

/// How an outside call has gone, if that is not simply one attempt with a quick answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallAttempts {
    /// Of its step.
    pub position: u32,
    /// A `resolve` counts too.
    pub attempts: u32,
    pub last_error: Option<String>,
}

impl CallAttempts {
    /// The last error of a call that this leader has inherited, and has had no trouble of its own with.
    pub(crate) const LOST: &str = "the outcome of an earlier attempt was lost in a failover, a rollback or a restore";
    /// Stands for the last error of a step whose outcome is an operator's. The real one may follow.
    pub(super) const SETTLED: &str = "\0settled\0";

    pub(crate) fn of_settled(position: u32, so_far: Option<CallAttempts>) -> CallAttempts {
        let (attempts, error) = so_far.map(|it| (it.attempts, it.last_error)).unwrap_or_default();
        CallAttempts { position, attempts, last_error: Some([Self::SETTLED, &error.unwrap_or_default()].concat()) }
    }
}

/// One time that a run's work was discarded.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rollback {
    pub attempt: u8,
    pub at: WallTime,
    /// `None` if the home heard only that some work of the attempt was discarded.
    pub lost: Option<Point>,
}

impl Line<'_> {
    pub fn append_to(&self, lines: &mut Vec<u8>) {
        codec::append(self, lines);
    }

    /// Up to the first that cannot be decoded. [`RunHistory::read`](super::RunHistory::read) reports such a line.
    pub fn all_in(lines: &[u8]) -> impl Iterator<Item = Line<'_>> {
        codec::decode_all(lines).map_while(Result::ok)
    }
}

/// Appends what a history keeps of one write of a journal, which may be nothing.
pub fn append_lines_of<B: AsRef<[u8]>>(write: &Write<B>, lines: &mut Vec<u8>) {
    let line = match write {
        Write::History(logged) => return lines.extend_from_slice(logged.as_ref()),
        Write::Chain { steps, .. } => Line::Sent(SmallVec::from_slice(steps)),
        Write::Journal { position, result } => {
            let failure = result.outcome.as_ref().err().map(|it| (StepOutcome::of_failure(it), short(it.reason())));
            if crate::mutant("history-drops-failures") && failure.is_some() {
                Line::Returned { position: *position, succeeded: result.succeeded + 1, failure: None }
            } else {
                Line::Returned { position: *position, succeeded: result.succeeded, failure }
            }
        }
        Write::Occurred(occurrence) => match &**occurrence {
            Occurrence::Signal { name, id, .. } => Line::Signal { name: short(name), id: short(id) },
            Occurrence::Granted { awaitable: Awaitable::Alarm(_), .. } => Line::Timer,
            Occurrence::Patched { name, .. } => Line::Patched(short(name)),
            Occurrence::Cancelled { by } => Line::Cancelled { by_parent: by.is_some() },
            _ => return,
        },
        Write::Inherit(_) => Line::Continued,
        Write::Repair(repair) => match &**repair {
            Repair::Settled(it) => Line::Settled { position: it.position, is_result: it.outcome.is_ok() },
            Repair::Forked(fork) => Line::Forked(fork.origin.clone()),
            Repair::Kept(_) => return,
        },
        _ => return,
    };
    line.append_to(lines);
}

/// What a search goes by.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    /// `None` for a run that began in folder format 13.
    pub started: Option<WallTime>,
    /// The time of its last action.
    pub latest: Option<WallTime>,
    pub labels: Labels,
    /// A Bloom filter of the labels that have been replaced, which a rollback may bring back.
    #[serde(skip)]
    replaced: u64,
    /// This leader has seen the run paused, which a rollback may bring back too.
    #[serde(skip)]
    was_paused: bool,
}

fn bit_of(name: &str, value: &str) -> u64 {
    1 << (xxh3_64_with_seed(value.as_bytes(), xxh3_64(name.as_bytes())) % 64)
}

impl Summary {
    pub fn of(lines: &[u8]) -> Summary {
        let mut summary = Summary::default();
        Line::all_in(lines).for_each(|line| summary.note(&line));
        summary
    }

    pub fn note(&mut self, line: &Line) {
        match *line {
            Line::Started(time) => (self.started, self.latest) = (Some(time), Some(time)),
            Line::Time(time) => self.latest = Some(time),
            Line::Label(name, value) => _ = self.set_label(name, value),
            _ => {}
        }
    }

    /// Says whether that changed anything.
    pub fn set_label(&mut self, name: &str, value: &str) -> bool {
        match self.labels.get(name) {
            Some(before) if before == value => return false,
            Some(before) => self.replaced |= bit_of(name, before),
            None => {}
        }
        self.labels.set(name, value)
    }

    pub(crate) fn note_pause(&mut self) {
        self.was_paused = true;
    }

    pub fn may_have_had_label(&self, name: &str, value: &str) -> bool {
        self.labels.get(name) == Some(value) || (self.replaced != 0 && self.replaced & bit_of(name, value) != 0)
    }

    /// Where the run stands in a search: at its end if it has one, and until then at its start.
    pub fn time(&self, has_ended: bool) -> WallTime {
        if has_ended { self.latest } else { self.started }.unwrap_or(0)
    }

    /// Whether the search may have wanted the run before that woke, went on, ended, was cancelled or killed, or replaced a label.
    pub(crate) fn may_have_matched(&self, search: &Search, key: &[u8], standing: impl Fn() -> Standing) -> bool {
        let earlier = [Standing::Running, Standing::Cancelling, Standing::Killing];
        let detail = search.standing.filter(|wanted| match wanted {
            Standing::Sleeping => true,
            Standing::Stuck => self.time(true).saturating_sub(self.time(false)) >= STUCK_AFTER,
            Standing::Paused => self.was_paused,
            _ => false,
        });
        search.wants_place(self.time(false), key)
            && search.labels.iter().all(|(name, value)| self.may_have_had_label(name, &Labels::kept_part(value)))
            && earlier.into_iter().any(|earlier| search.wants_standing(earlier, detail) && earlier <= standing())
    }
}
