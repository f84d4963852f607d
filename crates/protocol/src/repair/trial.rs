//! Trying a build on a copy of a live run's journal. Nothing that the code asks for is sent.

use super::{Build, RunJournal};
use crate::{
    Failure, MILLISECOND, WallTime,
    application::proxy::{History, Names, Terms},
    frames::{self, ToNode},
    state_machine::Write,
};

pub enum Trial {
    /// The code is linked, or the run has nothing to replay. An error says why the code does not fit.
    Judged(Result<(), String>),
    NeedsWorker(Box<WorkerTrial>),
}

/// A replay that a worker must do.
pub struct WorkerTrial {
    history: History,
    /// The body of the `start` to send it.
    pub request: Vec<u8>,
}

impl RunJournal {
    pub fn trial(&self, build: Build, now: WallTime) -> Trial {
        // A run that has ended or was killed runs no more code.
        if self.end.is_some() || self.writes.iter().any(|write| matches!(write, Write::Killed(_))) {
            return Trial::Judged(Ok(()));
        }
        let (reread, start) = (self.reread(build), self.start());
        let remote = build.catalog.remote(start.workflow()).zip(reread.execution()).filter(|_| reread.misfit.is_none());
        let Some((remote, execution)) = remote else { return Trial::Judged(reread.misfit.map_or(Ok(()), Err)) };
        let (time_ms, keeps_old_rules) = (now.max(execution.latest_time()) / MILLISECOND, execution.keeps_old_rules());
        let Some(history) = execution.history().and_then(|history| history.for_trial()) else {
            return Trial::Judged(Ok(()));
        };
        let terms = Terms { time_ms, seed: Default::default(), is_start: true };
        match history.request(&remote.name, start.id(), terms, keeps_old_rules).and_then(|it| frames::write_body(&it)) {
            Ok(request) => Trial::NeedsWorker(Box::new(WorkerTrial { history, request })),
            Err(why) => Trial::Judged(Err(format!("no worker can be sent its history: {why}"))),
        }
    }
}

impl WorkerTrial {
    /// Takes the worker's final reply. An error says why its code does not fit.
    pub fn judge(&self, reply: ToNode, build: Build) -> Result<(), String> {
        match reply {
            ToNode::Decision { commands } => {
                self.history.check_trial(commands, Names { catalog: build.catalog, layout: build.layout })
            }
            ToNode::Unfit { why } => Err(why.0.into()),
            ToNode::Failed { failure, .. } => Err(Failure::from(failure).to_string()),
            _ => Err("its worker gave no decision".into()),
        }
    }
}
