//! The runs that must be replayed: all of them in a new leader, and the rewound ones after a rollback.
//!
//! That can be seconds of work, so it is done a slice at a time, and the shard serves meanwhile. A run that some
//! message or client is about goes ahead of the others. One long journal takes many slices, and what is about its run
//! waits for the last.

use super::{
    Run, Workflows,
    journal::{Line, journal, undecided_actions, undecided_lines},
    killed::Killing,
    phase::Phase,
    progress::Progress,
    replay::{Replay, inheritance_in, unknown_step_in},
};
use crate::{
    RunId, ShardRequest,
    application::KEY_BYTES,
    codec,
    context::Context,
    shard::executor::Executor,
    state_machine::{Ending, Head, Kill, Start, Write},
};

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
        run.rare.if_used_mut().into_iter().for_each(|rare| rare.replay = None);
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
            Phase::Loading => self.run(id).rare.replay.take().expect("a run that is loading has its replay"),
            _ => unreachable!("a run that is loaded is not in the backlog"),
        };
        let key = &self.live[&id].start.key;
        self.askers.reconsider(key, executor, context);
        self.readers.reconsider(key, executor, context);
        let Some(rest) = self.replay(id, replay, executor, context) else { return true };
        let run = self.run(id);
        (run.progress.phase, run.rare.replay) = (Phase::Loading, Some(rest));
        self.backlog.insert(id);
        false
    }

    /// Says whether the run that a request is about, if there is one, is ready for it.
    pub fn catch_up_for(&mut self, request: &ShardRequest, executor: &mut Executor, context: &mut Context) -> bool {
        let subject = request.subject().filter(|(_, id)| !self.backlog.is_empty() && id.len() <= KEY_BYTES);
        let run = subject.and_then(|(workflow, id)| self.by_key.get(&Start::key(workflow, id)).copied());
        run.is_none_or(|run| self.catch_up(run, executor, context))
    }

    #[inline]
    pub fn has_runs_to_replay(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Says whether there was one. The newest is the likeliest to have a client waiting.
    pub fn replay_one(&mut self, executor: &mut Executor, context: &mut Context) -> bool {
        let newest = self.backlog.last().copied();
        newest.inspect(|&id| _ = self.catch_up(id, executor, context)).is_some()
    }

    fn begin_replay(&mut self, id: RunId, journal: Vec<Line>, context: &mut Context) -> Box<Replay> {
        self.run(id).recall_history(&journal);
        let lines = || journal.iter().map(|(write, _)| write);
        let inheritance = inheritance_in(&journal);
        match lines().find_map(|it| if let Write::Killed(kill) = it { Some(Kill::clone(kill)) } else { None }) {
            // A killed run's code may be what brings nodes down, and its journal has all that is needed.
            Some(kill) => {
                let (phase, lineage) = (Phase::Killing(Killing::new(kill)), inheritance.map(|it| it.lineage));
                self.run(id).progress = Progress { phase, lineage, ..Progress::default() };
            }
            None => self.begin(id, inheritance, context),
        }
        Box::new(Replay::new(journal, std::mem::take(&mut self.run(id).progress)))
    }

    /// Goes on for about a slice, and gives the replay back unless that was enough.
    fn replay(
        &mut self,
        id: RunId,
        mut replay: Box<Replay>,
        executor: &mut Executor,
        context: &mut Context,
    ) -> Option<Box<Replay>> {
        std::mem::swap(&mut self.run(id).progress, &mut replay.progress);
        let (has_ended, mut units) = (replay.has_ended, 0);
        // A run that has ended runs no code, and its end can settle at any time.
        while (has_ended || units < context.settings.slice_units)
            && let Some((write, undecided)) = replay.lines.next()
        {
            let Run { start, progress, .. } = self.run(id);
            if let Some((number, tag)) = undecided {
                (progress.newest, progress.tag, progress.unannounced) = (Some(number), tag, true);
            }
            if let Write::Leftovers(appendix) = write {
                replay.appendix = appendix;
            } else if let Write::End(ending) = write {
                let ending =
                    codec::decode::<Ending>(&ending).and_then(|it| it.completed(&start.input, &replay.appendix));
                context.store.decoded(executor.shard(), ending).into_iter().for_each(|it| progress.end(it));
            } else if !has_ended && let Some(why) = unknown_step_in(&write, progress, &context.catalog) {
                self.pause(id, why, context);
                self.activations.paused.insert(id);
            } else if !has_ended && let Err(why) = replay.feed(write, progress, &context.catalog) {
                self.pause(id, why, context);
            }
            units += 1 + self.run(id).progress.take_fresh_work();
        }
        self.slice.spend(units, context);
        if replay.lines.len() > 0 {
            std::mem::swap(&mut self.run(id).progress, &mut replay.progress);
            return Some(replay);
        }
        let progress = &self.run(id).progress;
        if !has_ended && progress.phase.running().is_some() && progress.journaled_digest.lines_not_run > 0 {
            // Mended code has got past a pause. What it asks for is journaled before any of that is sent.
            let origin = self.own_origin(id);
            self.advance(origin, None, executor, context);
        } else {
            self.carry_on(id, executor, context);
        }
        None
    }
}
