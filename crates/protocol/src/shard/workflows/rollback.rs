//! What a rollback means for workflows: their homes hear of each orphan, replay what is left, and send the rest again.

use std::collections::BTreeSet;

use super::{Run, Workflows};
use crate::{
    Point, RunId, ShardId,
    context::Context,
    history::Rollback,
    message::{LeaderMessage, Trail},
    shard::{chain::origin, executor::Executor},
    speculation::Tag,
    state_machine::{Origin, Record, Write},
};

impl Run {
    /// Takes the bits of the attempts that a shard has discarded work of. Its reports of them may have been lost.
    pub(super) fn note_discarded(&mut self, attempts: u64) {
        self.discarded |= attempts & !self.rare.discarded_again;
    }
}

impl Workflows {
    /// These shards have new leaders, and so new cuts.
    pub fn learn_cuts(&mut self, shards: &[ShardId], executor: &mut Executor, context: &mut Context) {
        let rewound = self.sweep(executor, context);
        self.send_again_through(shards, &rewound, executor, context);
    }

    /// Decides what can be decided, replays those of this shard's own runs that this rewound, and gives them.
    pub fn sweep(&mut self, executor: &mut Executor, context: &mut Context) -> BTreeSet<RunId> {
        let rewound = self.decide(executor, context);
        if !rewound.is_empty() {
            // A result that made the code harm its workers may be among what was lost.
            rewound.iter().filter(|run| self.live.contains_key(run)).for_each(|&run| self.pardon(run, context));
            self.replay_runs(|run| rewound.contains(&run), executor, context);
        }
        rewound
    }

    /// Gives the runs that must now be replayed.
    pub(super) fn decide(&mut self, executor: &mut Executor, context: &mut Context) -> BTreeSet<RunId> {
        let (mut rewound, mut unborn) = (BTreeSet::new(), vec![]);
        let on_discard = |record: &Record, lost, context: &mut Context| {
            if let Some(origin) = record.origin {
                rewound.extend(record.advances_run().then_some(origin.run));
                unborn.extend(matches!(record.writes.first(), Some(Write::Start(_))).then_some(origin.run));
                self.report_orphan(origin, &record.tag, lost, 1, context);
            }
        };
        executor.decide(on_discard, context);
        // Only a child has a start that can be discarded. Its parent, if it still wants it, starts another.
        unborn.into_iter().for_each(|run| drop(self.remove_run(run, context)));
        rewound
    }

    /// A refused chain would otherwise leave its workflow waiting for its timer.
    pub fn refuse_orphan(&mut self, trail: &Trail, lost: Point, context: &mut Context) {
        self.report_orphan(origin(trail), &trail.tag, lost, 0, context);
    }

    /// Tells the workflow, which holds the inputs that a rollback loses, and counts the loss for the recovery's report.
    fn report_orphan(&mut self, origin: Origin, tag: &Tag, lost: Point, actions: u64, context: &mut Context) {
        let reporter = (self.shard, self.incarnation);
        context.tallies.after(origin.previous, lost, reporter).discarded += actions;
        for &point in tag.points().iter().filter(|&&point| context.fates.of_point(point).is_lost()) {
            context.tallies.note_loss(point.entry(), reporter);
        }
        if origin.run.home == self.shard {
            self.count_rollback(origin.run, origin.attempt, lost, context);
        }
        let rewind = LeaderMessage::Rewind { run: origin.run, attempt: origin.attempt, lost };
        context.send_to_leader(origin.run.home, rewind);
    }

    pub fn rewind(&mut self, id: RunId, attempt: u8, lost: Point, executor: &mut Executor, context: &mut Context) {
        self.count_rollback(id, attempt, lost, context);
        if let Some(run) = self.live.get_mut(&id).filter(|run| run.attempt == attempt && attempt < u8::MAX) {
            run.attempt += 1;
            self.send_chains(id, |_| true, executor, context);
        }
    }

    /// One cut counts once, though copies of a chain from several attempts may each come back as its orphan.
    fn count_rollback(&mut self, id: RunId, attempt: u8, lost: Point, context: &mut Context) {
        let (Some(run), bit) = (self.live.get_mut(&id), Origin::attempt_bit(attempt)) else { return };
        let is_same_cut = |known: &Rollback| known.lost.is_some_and(|known| known.shares_incarnation_with(&lost));
        if let Some(place) = run.rare.losses.iter().position(is_same_cut) {
            // A cut that has shared its attempt with an earlier cut has not counted yet.
            let has_counted =
                run.rare.losses[..place].iter().all(|earlier| earlier.attempt != run.rare.losses[place].attempt);
            run.rare.discarded_again |= if has_counted { bit } else { 0 };
            return;
        }
        run.rare.losses.push(Rollback { attempt, at: context.wall_time(), lost: Some(lost) });
        if run.discarded & bit == 0 {
            run.discarded |= bit;
            context.tallies.of(lost, (self.shard, self.incarnation)).rewound += 1;
        }
    }
}
