//! Sending a workflow's chains again: after a silence, a change of leader, or a rollback.

use std::{collections::BTreeSet, ops::Bound};

use super::{Run, Workflows, sent::Sent};
use crate::{RunId, ShardId, context::Context, shard::executor::Executor};

impl Workflows {
    /// A step whose outcome is unknown is never given up.
    pub(super) fn send_overdue_chains(&mut self, executor: &mut Executor, context: &mut Context) {
        let now = context.now;
        self.resending.tick();
        self.note_stalled_runs(context);
        let count_resend = |sent: &mut Sent| {
            sent.resends = sent.resends.saturating_add(u8::from(sent.due <= now));
            sent.due <= now
        };
        let mut seen = BTreeSet::new();
        while self.has_time(context)
            && let Some(&(due, id)) = self.agenda.first().filter(|(due, _)| *due <= now)
        {
            self.agenda.remove(&(due, id));
            self.slice.spend(1, context);
            if !self.live.contains_key(&id) || !seen.insert(id) {
                continue;
            }
            // Children are not counted: a shard that had no room for one relies on being asked again.
            let run = self.live.get_mut(&id).expect("the run is live");
            let overdue = run.progress.sent.iter().find(|sent| {
                sent.due <= now && !sent.is_child(context) && !sent.is_resting() && !sent.is_held_by_fork()
            });
            if let Some((chain, place)) = overdue.zip(run.place.as_mut()) {
                self.admission.places.note_overdue(place, chain.first_sent, now);
            }
            if overdue.is_none_or(|chain| self.resending.budget.spend(chain.first_sent, chain.due, now)) {
                self.send_chains(id, count_resend, executor, context);
            } else {
                let pause = context.settings.resend_after();
                self.agenda.insert((now + context.random.u64(pause..2 * pause), id));
            }
        }
    }

    fn note_stalled_runs(&mut self, context: &Context) {
        let Workflows { incarnation, live, stalled_through, agenda, resending, .. } = self;
        let overdue_after = context.settings.resend_after() + resending.delay(context);
        let is_stalled =
            |id: &RunId, run: &Run| id.incarnation < *incarnation || context.now - run.since >= overdue_after;
        let unnoted = (stalled_through.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        for (&id, run) in live.range(unnoted).take_while(|(id, run)| is_stalled(id, run)) {
            *stalled_through = Some(id);
            agenda.extend(run.progress.sent.iter().map(|sent| (sent.due, id)));
        }
    }

    /// Whatever was on its way through these shards may have died with their old leaders.
    pub(super) fn send_again_through(
        &mut self,
        shards: &[ShardId],
        sent: &BTreeSet<RunId>,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        // Hops name roots, and a chain may be anywhere in its root's family.
        let shards: Vec<ShardId> = shards.iter().map(|&shard| context.layout.root(shard)).collect();
        let passes = |sent: &Sent| sent.command.hops.iter().any(|hop| shards.contains(&hop.shard));
        let touched = self
            .live
            .iter()
            .filter(|(id, run)| !sent.contains(id) && run.progress.sent.iter().any(|sent| passes(sent)));
        for id in touched.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.run(id).attempt = self.run(id).attempt.saturating_add(1);
            self.run(id).has_met_cut = true;
            if self.has_time(context) {
                self.send_chains(id, |sent| passes(sent), executor, context);
            } else {
                let passing = self.run(id).progress.sent.iter_mut().filter(|sent| passes(sent));
                passing.for_each(|sent| sent.due = context.now);
                self.agenda.insert((context.now, id));
            }
        }
    }
}
