//! Replaying a copy of a journal outside any shard, to learn what the run asked for and whether some build fits it.

use std::{collections::BTreeSet, sync::Arc};

use super::{
    phase::Phase,
    progress::Progress,
    repairs::Repairs,
    replay::{Replay, inheritance_in},
};
use crate::{
    Awaitable, Catalog, Layout, LinkedCode, Occurrence, ShardId,
    application::{Command, Execution},
    message::ChainResult,
    state_machine::{Start, Write},
    visit::Errand,
};

/// The code that a journal is replayed on. A run whose code is in workers needs none, since its journal has their decisions.
#[derive(Clone, Copy)]
pub struct Build<'a> {
    pub code: &'a LinkedCode,
    pub catalog: &'a Catalog,
    pub layout: &'a Arc<Layout>,
}

/// A run, as far as its journal fits the code.
#[derive(Default)]
pub struct Reread {
    progress: Progress,
    /// By their positions.
    pub chains: Vec<AskedChain>,
    /// The positions of the undos.
    pub undos: BTreeSet<u32>,
    /// Each with how many steps had been asked for when it came.
    pub signals: Vec<(u32, Occurrence)>,
    pub draws: Vec<u64>,
    pub misfit: Option<String>,
}

pub struct AskedChain {
    pub position: u32,
    pub command: Command,
    /// With how many steps had been asked for when it came.
    pub result: Option<(u32, ChainResult)>,
}

impl Reread {
    /// The journal's first line is its `start`.
    pub fn new(home: ShardId, start: &Start, writes: Vec<Write>, build: Build) -> Reread {
        let journal: Vec<_> = writes.into_iter().map(|write| (write, None)).collect();
        let (mut reread, mut progress) = (Reread::default(), Progress::default());
        let errand = Errand::new(home, start.workflow(), &[&start.key, &start.input]);
        let code = |input: &bytes::Bytes| match build.catalog.is_remote(errand.code) {
            true => Ok(Execution::of_proxy(errand, start.id(), input.clone(), build.layout)),
            false => build.code.execution(errand, start.id(), input.clone(), build.layout).ok_or(()),
        };
        if progress.begin_with(start, inheritance_in(&journal), code).is_err() {
            return Reread { misfit: Some("this build has no such workflow".into()), ..reread };
        }
        let mut replay = Replay::new(journal, progress);
        reread.progress = std::mem::take(&mut replay.progress);
        while let Some((write, _)) = replay.lines.next().filter(|_| reread.misfit.is_none()) {
            reread.note_line(&write);
            reread.misfit = replay.feed(write, &mut reread.progress, build.catalog).err();
            reread.note_chains();
        }
        reread
    }

    /// Also for a last result, which is not given to the code.
    pub fn note_line(&mut self, write: &Write) {
        let asked = self.asked();
        match write {
            Write::Journal { position, result } => {
                let found = self.chains.binary_search_by_key(position, |chain| chain.position);
                found.into_iter().for_each(|index| self.chains[index].result = Some((asked, result.clone())));
            }
            Write::Occurred(occurrence) => match **occurrence {
                Occurrence::Signal { .. } => self.signals.push((asked, (**occurrence).clone())),
                Occurrence::Granted { awaitable: Awaitable::Random, value, .. } => self.draws.push(value),
                _ => {}
            },
            _ => {}
        }
    }

    fn asked(&self) -> u32 {
        self.chains.last().map_or(0, |chain| chain.position + chain.command.hops.len() as u32)
    }

    fn note_chains(&mut self) {
        let sent = &self.progress.sent;
        let fresh = &sent[sent.among(self.asked()..=u32::MAX)];
        if !fresh.is_empty() {
            self.undos.extend(self.progress.phase.execution().into_iter().flat_map(Execution::open_undos));
        }
        let asked =
            fresh.iter().map(|it| AskedChain { position: it.position, command: it.command.clone(), result: None });
        self.chains.extend(asked);
    }

    pub fn execution(&self) -> Option<&Execution> {
        if let Phase::Running(running) = &self.progress.phase { Some(&running.execution) } else { None }
    }

    pub(crate) fn repairs(&self) -> Option<&Repairs> {
        self.progress.repairs.as_deref()
    }
}
