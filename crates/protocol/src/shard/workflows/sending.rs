//! Sending a run's chains from its home. Each copy that leaves is one allocation, unless it needs [`Kin`].

use std::{cell::OnceCell, ops::RangeInclusive};

use super::{
    Run, Workflows,
    deadlock::asks_for_own_permit,
    progress::{BYTES_OF_A_UNIT, LOOKS_OF_A_UNIT},
    sent::Sent,
};
use crate::{
    Micros, RunId,
    backup::{Ancestors, Terms},
    catalog::StepKind,
    context::{Context, Environment},
    message::{Handoff, Hops, Kin, LeaderMessage, Trail},
    shard::{chain::listener, executor::Executor},
    state_machine::Head,
};

/// How often the pause before a step is sent again doubles.
const SHORT_PAUSES: u8 = 3;

impl Workflows {
    pub(super) fn send_chains(
        &mut self,
        id: RunId,
        mut wanted: impl FnMut(&mut Sent) -> bool,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        self.send_chains_at((id, 0..=u32::MAX), &mut wanted, executor, context);
    }

    /// Sends the chain at this position, if there is one and it is `wanted`.
    pub(super) fn send_chain(
        &mut self,
        (id, position): (RunId, u32),
        mut wanted: impl FnMut(&mut Sent) -> bool,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        self.send_chains_at((id, position..=position), &mut wanted, executor, context);
    }

    pub(super) fn send_chains_at(
        &mut self,
        (id, positions): (RunId, RangeInclusive<u32>),
        wanted: &mut dyn FnMut(&mut Sent) -> bool,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let (home, watermark, action_count) = (self.shard, self.plain_watermark(), executor.action_count());
        let (resend_delay, age) = (self.resending.delay(context), self.age(context));
        let (goes_first, evicts_at_once) =
            (self.shortages.is_exempt(id), self.evictions.stay(&self.shortages, context) == 0);
        let (run, waiters) = (self.live.get_mut(&id).expect("the run is live"), OnceCell::new());
        let indexes = run.progress.sent.among(positions);
        self.slice.spend(indexes.len() / LOOKS_OF_A_UNIT, context);
        for which in indexes {
            let sent = &mut *run.progress.sent[which];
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
            sent.note_copy(goes_first, resend_delay, context);
            if let Some(unsent) = run.progress.repairs.as_ref().and_then(|it| it.unsent(sent, &context.catalog)) {
                self.agenda.insert((sent.due, id));
                run.keep_from_sending((id, which), unsent, executor, context);
                continue;
            }
            sent.obstacle.take_if(|obstacle| obstacle.is_held_by_fork);
            let sent = &*run.progress.sent[which];

            let mut ahead = Hops::from_slice(&sent.command.hops[..steps]);
            ahead.reverse();
            ahead.iter_mut().for_each(|hop| *hop = context.routed(*hop));
            let (first, listener) = (ahead[steps - 1].shard, listener(&ahead, home, context));
            // A step is interrupted only once all that its run has seen is durable.
            let tag = if sent.is_marked_unwanted { &run.progress.tag } else { &sent.tag };
            let points = tag.points();
            let own = points.iter().find(|point| point.shard == home && point.incarnation == self.incarnation);
            // Notices for earlier steps are on their way to this thread, and serve every shard that it leads.
            let is_near = || listener == home || context.is_here(context.leader_of(listener), listener);
            let trail = Trail {
                tag: tag.clone(),
                home_commit: executor.commit_to_tell(id, context),
                listener,
                announced: points.len() == own.iter().len() || (!run.progress.unannounced && is_near()),
                goes_first,
                kin: run.kin_of((id, sent), evicts_at_once, (&waiters, executor.head()), context),
                attempt: run.attempt,
                sent_at: context.now as u32,
                ..Trail::new(id, sent.position, &run.start, action_count)
            };
            let (keys, input) = (sent.command.keys.clone(), sent.command.input.clone());
            self.slice.spend(steps + input.len() / BYTES_OF_A_UNIT, context);
            let mut chain = Box::new(Handoff::new(trail, (ahead, keys), input, watermark));
            chain.resends = sent.resends;
            if Some(id) <= self.stalled_through {
                self.agenda.insert((sent.due, id));
            }
            own.into_iter().for_each(|point| executor.announce(point.index, listener, context));
            executor.pass_on(first, LeaderMessage::Chain(chain), sent.resends, context);
        }
    }
}

impl Sent {
    /// As a copy leaves. Sets when the next is due.
    fn note_copy(&mut self, goes_first: bool, resend_delay: Micros, context: &mut Context) {
        self.went_first = goes_first;
        self.obstacle.take_if(|obstacle| obstacle.note_resend());
        // A child may take days, and answers unasked when it ends. Its cancellation is answered as soon as there is room.
        let is_long_child = self.resends > SHORT_PAUSES && self.is_child(context) && self.command.cancels().is_none();
        let pause = context.settings.resend_after() << self.resends.min(if is_long_child { 7 } else { SHORT_PAUSES });
        self.first_sent = if self.due == 0 { context.now } else { self.first_sent };
        self.due = context.now + resend_delay + context.random.u64(pause..pause + pause / 4);
        context.fates.prune(&mut self.tag);
    }
}

impl Run {
    /// What the chain must carry beyond its steps, which is usually nothing. The run's `waiters` are found at most once.
    fn kin_of(
        &self,
        (id, sent): (RunId, &Sent),
        evicts_at_once: bool,
        (waiters, head): (&OnceCell<Vec<RunId>>, &Head),
        env: &Environment,
    ) -> Option<Box<Kin>> {
        let (Run { start, original, progress, .. }, is_child) = (self, sent.is_child(env));
        let waiters = || waiters.get_or_init(|| self.waiters(head));
        let terms = progress.reckoning.as_ref().map(|it| it.terms_for(sent.position)).unwrap_or_default();
        let mut kin = Kin::of_plain_step(id, *original);
        if is_child {
            let kin = kin.insert(Kin::of_run(*original));
            kin.first_run = progress.lineage.map_or(*original, |lineage| lineage.first);
            (kin.ancestors, kin.waiters) = (Ancestors::of_children_of(start), waiters().clone());
            // Most children end before their step is first sent again, and are spared the subscription.
            kin.wants_to_subscribe = (sent.resends > 0 || *original != id || evicts_at_once) && !sent.is_subscribed;
        } else if asks_for_own_permit(sent, start.workflow(), env) && !waiters().is_empty() {
            kin.insert(Kin::of_run(*original)).waiters = waiters().clone();
        } else if self.retries_in_place(sent, &terms, env) {
            kin.insert(Kin::of_run(*original)).retries_in_place = true;
        }
        if sent.is_marked_unwanted && self.is_unwanted(sent, env) {
            kin.get_or_insert_with(|| Kin::of_run(*original)).is_unwanted = true;
        }
        if let Some(key) = &sent.command.earlier_key {
            kin.get_or_insert_with(|| Kin::of_run(*original)).earlier_key = Some((**key).clone());
        }
        if let Some(repairs) = &progress.repairs {
            let kin = kin.get_or_insert_with(|| Kin::of_run(*original));
            (kin.settlements, kin.is_retried) = (repairs.settlements_for(sent), repairs.is_retrying);
        }
        Kin::note_restore(&mut kin, id, start.doubt.of_chain(sent.position, is_child), terms);
        kin
    }

    /// What a restore says of a call holds for its step's id, so the next try of such a call needs another.
    fn retries_in_place(&self, sent: &Sent, terms: &Terms, env: &Environment) -> bool {
        self.progress.phase.execution().is_some_and(|it| it.retry_in_place(sent.position).is_some())
            && !sent.command.hops.iter().any(|hop| {
                let is_in_doubt =
                    self.start.doubt.of_chain(sent.position, false).is_some() || terms.holds_up(hop.handler);
                is_in_doubt && env.catalog.kind_of(hop.handler) != Some(StepKind::Handler)
            })
    }
}
