//! What a search asks one shard for, and the order in which every shard answers.

use std::cmp::Reverse;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Failure, HandlerId, Labels, WallTime};

/// Finds the runs that pass all of these filters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Search {
    pub workflow: Option<HandlerId>,
    pub id: Option<String>,
    pub has_ended: Option<bool>,
    pub standing: Option<Standing>,
    /// The index is read for the first, and the others are compared with what that finds.
    pub labels: Vec<(String, String)>,
    /// The earliest time of a [`Position`].
    pub since: WallTime,
    pub after: Option<Position>,
    pub limit: u16,
    /// Whether a search for paused runs replays the evicted ones, to see if they still fit the code.
    pub checks_sleepers: bool,
}

/// A run's place in a search. The newest come first, by the time of their end or, until they have one, of their start.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// Zero if it is not known.
    pub time: Reverse<WallTime>,
    /// The workflow and the id.
    pub key: Bytes,
}

/// A run's state, without its details. A run that is running, cancelling or killing may be sleeping or stuck as well.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Standing {
    /// It has not ended, and nobody has cancelled or killed it.
    Running,
    /// It waits only for timers, signals and children.
    Sleeping,
    /// It has waited for a step or a worker for ten seconds.
    Stuck,
    /// It has been cancelled, and has not ended yet.
    Cancelling,
    /// It cannot go on until its code or its external system is mended.
    Paused,
    /// It has been killed, and its steps under way are being closed.
    Killing,
    /// Its code returned a value.
    Succeeded,
    /// Its code returned a failure, or it was killed.
    Failed,
    /// It ended by its cancellation.
    Cancelled,
}

impl Standing {
    #[doc(hidden)]
    pub const ALL: [Standing; 9] = {
        use Standing::*;
        [Running, Sleeping, Stuck, Cancelling, Paused, Killing, Succeeded, Failed, Cancelled]
    };

    /// Whether a run stays in it for good.
    pub fn has_ended(self) -> bool {
        self >= Standing::Succeeded
    }

    #[doc(hidden)]
    pub fn of_end(failure: Option<&Failure>) -> Standing {
        match failure {
            None => Standing::Succeeded,
            Some(failure) if failure.is_cancelled() => Standing::Cancelled,
            Some(_) => Standing::Failed,
        }
    }
}

impl std::fmt::Display for Standing {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

impl Position {
    pub fn new(time: WallTime, key: Bytes) -> Position {
        Position { time: Reverse(time), key }
    }

    /// The runs after it are those with this time or an earlier one. A home that has been searched from it gives later times
    /// to the runs that end afterwards, even if its clock is a little behind.
    pub fn fence(time: WallTime) -> Position {
        Position::new(time, Bytes::new())
    }

    pub fn is_fence(&self) -> bool {
        self.key.is_empty()
    }

    /// The runs after it are those with an earlier time.
    pub fn end_of(time: WallTime) -> Position {
        Position::new(time, Bytes::from_static(&[u8::MAX]))
    }
}

impl Default for Search {
    fn default() -> Search {
        let (workflow, id, has_ended, standing, labels, since, after, checks_sleepers) = Default::default();
        Search { workflow, id, has_ended, standing, labels, since, after, limit: Search::MOST, checks_sleepers }
    }
}

impl Search {
    /// The most runs on a page.
    pub const MOST: u16 = 1_000;

    pub fn unfinished() -> Search {
        Search { has_ended: Some(false), ..Search::default() }
    }

    pub fn ended() -> Search {
        Search { has_ended: Some(true), ..Search::default() }
    }

    /// `detail` says whether the run is sleeping or stuck.
    pub fn wants_standing(&self, standing: Standing, detail: Option<Standing>) -> bool {
        self.has_ended.is_none_or(|has_ended| has_ended == standing.has_ended())
            && self.standing.is_none_or(|wanted| wanted == standing || Some(wanted) == detail)
    }

    pub fn wants_any(&self, has_ended: bool) -> bool {
        self.has_ended != Some(!has_ended) && self.standing.is_none_or(|wanted| wanted.has_ended() == has_ended)
    }

    /// Applies every filter but those on the run's state.
    pub fn wants_run(&self, time: WallTime, key: &[u8], labels: &Labels) -> bool {
        self.wants_place(time, key)
            && self.labels.iter().all(|(name, value)| labels.get(name) == Some(&Labels::kept_part(value)))
    }

    pub fn wants_place(&self, time: WallTime, key: &[u8]) -> bool {
        let Some(([_, workflow @ ..], id)) = key.split_first_chunk::<5>() else { return false };
        time >= self.since
            && self.after.as_ref().is_none_or(|after| (Reverse(time), key) > (after.time, &after.key))
            && self.workflow.is_none_or(|wanted| wanted.0.to_le_bytes() == *workflow)
            && self.id.as_ref().is_none_or(|wanted| wanted.as_bytes() == id)
    }
}
