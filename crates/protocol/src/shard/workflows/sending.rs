//! Sending a workflow's chains, and sending them again: after a silence, a change of leader, or a rollback.

use std::{collections::BTreeSet, ops::Bound};

use super::{
    Run, Workflows,
    deadlock::asks_for_own_permit,
    progress::{BYTES_OF_A_UNIT, LOOKS_OF_A_UNIT, Sent},
};
use crate::{
    MILLISECOND, Micros, RunId, ShardId,
    backup::Ancestors,
    catalog::StepKind,
    context::{Context, Environment},
    message::{Handoff, Hops, Kin, LeaderMessage, Trail},
    resend_budget::ResendBudget,
    shard::{chain::listener, executor::Executor},
};

/// A chain that took longer was held up by an outage, which says nothing about the next.
const LONGEST_COUNTED: Micros = 1_500 * MILLISECOND;
/// How often the pause before a step is sent again doubles.
const SHORT_PAUSES: u8 = 3;

/// How soon, and how many, chains are sent again after a silence.
#[derive(Default)]
pub struct Resending {
    budget: ResendBudget,
    /// The longest that a chain has been away lately. It fades in a few seconds.
    slowest: Micros,
}

impl Resending {
    pub fn chain_returned(&mut self, chain: &Sent, sent_at: u32, now: Micros) {
        self.budget.answered(sent_at != chain.first_sent as u32);
        self.slowest = self.slowest.max(Micros::from((now as u32).wrapping_sub(sent_at)).min(LONGEST_COUNTED));
    }

    /// How much longer than the settings say to wait, which allows for a tenth of their time already.
    fn delay(&self, env: &Environment) -> Micros {
        2 * self.slowest.saturating_sub(env.settings.resend_after() / 10)
    }

    fn tick(&mut self) {
        self.budget.tick();
        self.slowest -= self.slowest / 48;
    }
}

impl Workflows {
    pub(super) fn send_chains(
        &mut self,
        id: RunId,
        mut wanted: impl FnMut(&mut Sent) -> bool,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let (home, watermark, incarnation) = (self.shard, self.plain_watermark(), self.incarnation);
        let (action_count, resend_delay) = (executor.action_count(), self.resending.delay(context));
        let under_way = self.run(id).progress.sent.len();
        self.slice.spend(under_way / LOOKS_OF_A_UNIT, context);
        let (is_exempt, stay) = (self.shortages.is_exempt(id), self.evictions.stay(&self.shortages, context));
        let (waiters, age) = (self.run(id).waiters(executor.head()), self.age(context));
        for which in 0..under_way {
            let &mut Run { ref start, original, attempt, ref mut progress, .. } = self.run(id);
            let sent = &mut progress.sent[which];
            if !wanted(sent) {
                continue;
            }
            // The wait for memory says nothing of how the shards answer.
            sent.due = if std::mem::take(&mut sent.is_put_off) { 0 } else { sent.due };
            let steps = match sent.next_part(age, context) {
                Ok(steps) => steps,
                Err(rest) => {
                    (sent.due, sent.resends) = (context.now + rest, 0);
                    self.agenda.insert((context.now + rest, id));
                    continue;
                }
            };
            sent.went_first = is_exempt;
            sent.obstacle.take_if(|obstacle| obstacle.note_resend());
            // A child may take days, and answers unasked when it ends. Its cancellation is answered as soon as there is room.
            let is_long_child =
                sent.resends > SHORT_PAUSES && sent.is_child(context) && sent.command.cancels().is_none();
            let pause =
                context.settings.resend_after() << sent.resends.min(if is_long_child { 7 } else { SHORT_PAUSES });
            sent.first_sent = if sent.due == 0 { context.now } else { sent.first_sent };
            sent.due = context.now + resend_delay + context.random.u64(pause..pause + pause / 4);
            context.fates.prune(&mut sent.tag);

            let ahead: Hops = sent.command.hops[..steps].iter().rev().map(|&hop| context.routed(hop)).collect();
            let listener = listener(&ahead, home, context);
            let own = sent.tag.points().iter().find(|point| point.shard == home && point.incarnation == incarnation);
            let own = own.map(|point| point.index);
            // Notices for earlier steps are on their way to this thread, and serve every shard that it leads.
            let is_near = listener == home || context.is_here(context.leader_of(listener), listener);
            let announced = sent.tag.points().len() == own.iter().len() || (is_near && !progress.unannounced);
            let (position, tag) = (sent.position, sent.tag.clone());
            let is_child = sent.is_child(context);
            let terms = progress.reckoning.as_ref().map(|it| it.terms_for(position)).unwrap_or_default();
            let mut kin = if is_child {
                // Most children end before their step is first sent again, and are spared the subscription.
                let is_long = sent.resends > 0 || original != id || stay == 0;
                Some(Box::new(Kin {
                    first_run: progress.lineage.map_or(original, |lineage| lineage.first),
                    ancestors: Ancestors::of_children_of(start),
                    waiters: waiters.clone(),
                    wants_to_subscribe: is_long && !sent.is_subscribed,
                    ..*Kin::of_run(original)
                }))
            } else if !waiters.is_empty() && asks_for_own_permit(sent, start.workflow(), context) {
                Some(Box::new(Kin { waiters: waiters.clone(), ..*Kin::of_run(original) }))
            } else if progress.phase.execution().is_some_and(|it| it.retry_in_place(position).is_some())
                // What a restore says of a call holds for its step's id, so the next try needs another.
                && !sent.command.hops.iter().any(|hop| {
                    let is_in_doubt = start.doubt.of_chain(position, false).is_some() || terms.holds_up(hop.handler);
                    is_in_doubt && context.catalog.kind_of(hop.handler) != Some(StepKind::Handler)
                })
            {
                Some(Box::new(Kin { retries_in_place: true, ..*Kin::of_run(original) }))
            } else {
                Kin::of_plain_step(id, original)
            };
            if let Some(key) = &sent.command.earlier_key {
                kin.get_or_insert_with(|| Kin::of_run(original)).earlier_key = Some((**key).clone());
            }
            let mut trail = Trail {
                tag,
                listener,
                announced,
                goes_first: sent.went_first,
                kin,
                attempt,
                sent_at: context.now as u32,
                ..Trail::new(id, position, start, action_count)
            };
            trail.note_restore(start.doubt.of_chain(position, is_child), terms);
            let (first, input, resends) = (ahead[ahead.len() - 1].shard, sent.command.input.clone(), sent.resends);
            let (due, keys) = (sent.due, sent.command.keys.clone());
            self.slice.spend(ahead.len() + input.len() / BYTES_OF_A_UNIT, context);
            let chain = Handoff { resends, ..Handoff::new(trail, (ahead, keys), input, watermark) };
            if Some(id) <= self.stalled_through {
                self.agenda.insert((due, id));
            }
            own.into_iter().for_each(|index| executor.announce(index, listener, context));
            executor.pass_on(first, LeaderMessage::Chain(Box::new(chain)), resends, context);
        }
    }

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
            let overdue =
                run.progress.sent.iter().find(|sent| sent.due <= now && !sent.is_child(context) && !sent.is_resting());
            if let Some((chain, place)) = overdue.zip(run.place.as_mut()) {
                self.admission.strand(place, chain.first_sent, now);
                let hops = chain.command.hops.iter().map(|&hop| context.routed(hop));
                self.admission.miss_outsides(hops, chain.first_sent, context);
            }
            if overdue.is_none_or(|chain| self.resending.budget.spend(chain.first_sent, chain.due, now)) {
                self.send_chains(id, count_resend, executor, context);
            } else {
                let pause = context.settings.resend_after();
                self.agenda.insert((now + context.random.u64(pause..2 * pause), id));
            }
        }
    }

    /// A chain that came back on speculation is never overdue, though one of its shards has stopped since.
    pub(super) fn strand_waiting_ends(&mut self, env: &Environment) {
        if self.admission.is_sweep_due(env) {
            let ended = self.live.values_mut().filter(|run| run.progress.phase.has_ended());
            for place in ended.filter_map(|run| run.place.as_mut()) {
                self.admission.strand_end_if_overdue(place, env);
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
