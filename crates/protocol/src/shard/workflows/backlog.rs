//! The runs that must be replayed: all of them in a new leader, and the rewound ones after a rollback.
//!
//! That can be seconds of work, so it is done a slice at a time, and the shard serves meanwhile. A run that some
//! message or client is about goes ahead of the others. One long journal takes many slices, and what is about its run
//! waits for the last.

use std::collections::BTreeMap;

use super::{Run, Workflows, phase::Phase, progress::Progress};
use crate::{
    RunId, ShardRequest,
    application::KEY_BYTES,
    context::Context,
    shard::executor::Executor,
    speculation::Tag,
    state_machine::{Head, SavedRun, Start, Write},
};

/// One write of a run, with the number and tag of its action if that is undecided.
pub type Line = (Write, Option<(u64, Tag)>);

pub fn journal_of(head: &Head, id: RunId) -> Vec<Line> {
    journal(head, id, &undecided_actions(head, |run| run == id).remove(&id).unwrap_or_default())
}

/// The numbers of those that advance each run.
fn undecided_actions(head: &Head, wanted: impl Fn(RunId) -> bool) -> BTreeMap<RunId, Vec<u64>> {
    let mut actions = BTreeMap::<RunId, Vec<u64>>::new();
    for (number, action) in head.undecided.iter() {
        if let Some(origin) = action.view().origin.filter(|it| wanted(it.run) && action.record().advances_run()) {
            actions.entry(origin.run).or_default().push(number);
        }
    }
    actions
}

/// Those of the `actions` that have settled since they were listed are in the saved part.
fn journal(head: &Head, id: RunId, actions: &[u64]) -> Vec<Line> {
    head.runs.get(&id).iter().flat_map(settled_lines).chain(undecided_lines(head, actions)).collect()
}

pub fn settled_lines(run: &SavedRun) -> impl Iterator<Item = Line> {
    let first = [Write::Start(Box::new(run.start.clone())), Write::Asked(run.step_digest)];
    first.into_iter().chain(run.journal()).map(|write| (write, None))
}

fn undecided_lines(head: &Head, actions: &[u64]) -> impl DoubleEndedIterator<Item = Line> {
    let undecided = actions.iter().filter_map(|&number| Some((number, head.undecided.get(number)?)));
    undecided.flat_map(|(number, action)| {
        action.record().writes.into_iter().map(move |write| (write, Some((number, action.full_tag()))))
    })
}

impl Workflows {
    /// Replays as many of these runs as this turn has room for, and leaves the rest in the backlog.
    pub(super) fn replay_runs(
        &mut self,
        wanted: impl Fn(RunId) -> bool,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let head = executor.head();
        let mut runs = undecided_actions(head, &wanted);
        head.runs.ids().into_iter().filter(|&id| wanted(id)).for_each(|id| _ = runs.entry(id).or_default());
        // Every run must be listed before any sends a chain, because chains carry the low watermark.
        runs.iter().for_each(|(&id, actions)| self.list(id, actions, head, context));
        for (id, actions) in runs {
            // An end can settle at any time, and takes the journal with it.
            let has_ended = matches!(undecided_lines(executor.head(), &actions).next_back(), Some((Write::End(_), _)));
            self.run(id).progress.phase = Phase::Unloaded(actions);
            self.backlog.insert(id);
            if has_ended || self.has_time(context) {
                _ = self.catch_up(id, executor, context);
            }
        }
    }

    /// Makes the run live, with nothing loaded.
    pub(super) fn list(&mut self, id: RunId, actions: &[u64], head: &Head, context: &Context) {
        let (start, first_action) = match (head.runs.start_of(id), undecided_lines(head, actions).next()) {
            (Some(start), _) => (start, None),
            (None, Some((Write::Start(start), _))) => (*start, Some(actions[0])),
            _ => unreachable!("a start settles first"),
        };
        self.by_key.insert(start.key.clone(), id);
        let run = self.live.get_or_insert_with(id, || {
            self.room.enter(start.input.len(), start.tier);
            let run = Run::new(start, head.original_of(id), context.now);
            self.evictions.note(id, &run);
            run
        });
        self.room.gather(&mut run.gathered, head.runs.journal_bytes_of(id));
        run.note_discarded(*head.discarded.get(&id).unwrap_or(&0));
        (run.first_action, run.attempt) = (first_action, run.attempt.saturating_add(1));
        run.progress = Progress::default();
        self.set_alarm(id, context);
    }

    /// Must come before any use of a run's progress, and says whether that is ready. The run gets a slice of its own,
    /// so that a short replay is never put off for what others have spent.
    #[must_use]
    pub(super) fn catch_up(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) -> bool {
        if !self.backlog.remove(&id) {
            return true;
        }
        let replay = match std::mem::take(&mut self.run(id).progress.phase) {
            Phase::Unloaded(actions) => self.begin_replay(id, journal(executor.head(), id, &actions), context),
            Phase::Loading(replay) => replay,
            _ => unreachable!("a run that is loaded is not in the backlog"),
        };
        let Some(rest) = self.replay(id, replay, executor, context) else { return true };
        self.run(id).progress.phase = Phase::Loading(rest);
        self.backlog.insert(id);
        false
    }

    /// Says whether the run that a request is about, if there is one, is ready for it.
    pub fn catch_up_for(&mut self, request: &ShardRequest, executor: &mut Executor, context: &mut Context) -> bool {
        let subject = request.subject().filter(|(_, id)| !self.backlog.is_empty() && id.len() <= KEY_BYTES);
        let run = subject.and_then(|(workflow, id)| self.by_key.get(&Start::key(workflow, id)).copied());
        run.is_none_or(|run| self.catch_up(run, executor, context))
    }

    /// Says whether there was one. The newest is the likeliest to have a client waiting.
    pub fn replay_one(&mut self, executor: &mut Executor, context: &mut Context) -> bool {
        let newest = self.backlog.last().copied();
        newest.inspect(|&id| _ = self.catch_up(id, executor, context)).is_some()
    }
}
