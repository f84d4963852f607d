//! Repairing runs. `docs/operating/repair.md` has the rules as an operator sees them.
//!
//! - A *defect* in a step is a refusal: nothing is logged, and the home keeps sending the step.
//! - A *settlement* is journaled at the home, and travels with the step's chain. The step's dedup record decides between it and
//!   the step's own outcome.
//! - A *fork* is a new run of the code from its beginning. Its home answers the chains that an earlier run has results for.
//!
//! A home only hands out copies of journals. Whoever has one replays it, to read its `values`, to plan a `fork`, or for a
//! `trial` of a new build. So no shard's thread does that work.

mod fork;
mod trial;
mod tries;
mod values;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::{
    fork::{ForkPlan, ForkRequest},
    trial::{Trial, WorkerTrial},
    tries::RefusedTry,
    values::StepValues,
};
use crate::{
    Failure, Response, ShardId, codec,
    history::{Line, RunHistory},
    shard::Reread,
    state_machine::{EndedRun, LastLine, Repair, Start, Write},
};
pub use crate::{shard::Build, state_machine::ForkOrigin};

/// A longer journal would hold up the link that carries it.
const LONGEST_COPY_BYTES: usize = 8 << 20;

const NOT_KEPT: &str = "its steps' values were not kept. They are kept for a run that has not succeeded, or for every run under \
                        `up --keep-values`, if they have at most 1 MiB and the run ended under this release";

/// A copy of a run's journal, which answers [`RunOrder::Journal`](crate::RunOrder::Journal).
#[derive(Serialize, Deserialize)]
pub struct RunJournal {
    home: ShardId,
    /// The first is the start.
    writes: Vec<Write>,
    /// If the run has ended.
    end: Option<(LastLine, RunHistory)>,
}

impl RunJournal {
    pub(crate) fn of_live(home: ShardId, writes: Vec<Write>) -> RunJournal {
        RunJournal { home, writes, end: None }
    }

    pub(crate) fn of_ended(home: ShardId, start: Start, run: EndedRun) -> Result<RunJournal, &'static str> {
        let kept = |line| if let Line::Journal { journal, last } = line { Some((journal, last)) } else { None };
        let (journal, last) = Line::all_in(&run.history).find_map(kept).ok_or(NOT_KEPT)?;
        let Ok(Repair::Kept(last)) = codec::decode(last) else { return Err(NOT_KEPT) };
        let first = [Write::Start(Box::new(start)), Write::Asked(last.step_digest)];
        let writes = first.into_iter().map(Ok).chain(codec::decode_all(journal)).collect::<Result<_, _>>();
        let mut lines = vec![];
        Line::all_in(&run.history)
            .filter(|it| !matches!(it, Line::Journal { .. }))
            .for_each(|it| it.append_to(&mut lines));
        let history = RunHistory { input: run.input, output: None, lines: lines.into() };
        Ok(RunJournal { home, writes: writes.map_err(|_| NOT_KEPT)?, end: Some((last, history)) })
    }

    pub(crate) fn into_response(self) -> Response {
        let too_long = || Failure::new(format!("its journal has over {} MiB", LONGEST_COPY_BYTES >> 20));
        Response::Answer(Some(codec::encode(&self)).filter(|it| it.len() <= LONGEST_COPY_BYTES).ok_or_else(too_long))
    }

    /// From the bytes of an answer. `None` if they are not a journal of this release.
    pub fn decode(answer: &Bytes) -> Option<RunJournal> {
        codec::decode::<RunJournal>(answer).ok().filter(|it| matches!(it.writes.first(), Some(Write::Start(_))))
    }

    fn start(&self) -> &Start {
        let Some(Write::Start(start)) = self.writes.first() else { unreachable!("a journal begins with its start") };
        start
    }

    fn reread(&self, build: Build) -> Reread {
        let mut reread = Reread::new(self.home, self.start(), self.writes.clone(), build);
        if let Some((LastLine { result, step_digest, .. }, _)) = &self.end {
            // Mended code may ask for more than the run ever sent, or end where that did.
            reread.chains.retain(|chain| chain.position < step_digest.steps);
            reread.misfit.take_if(|_| step_digest.steps == 0);
            result
                .clone()
                .into_iter()
                .for_each(|(position, result)| reread.note_line(&Write::Journal { position, result }));
        }
        reread
    }
}
