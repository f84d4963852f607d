//! Which part of the shard takes a step, a client's request, or a wait that has ended.

use bytes::Bytes;

use super::Leader;
use crate::{
    Envelope, HandlerId, Response, ShardRequest, StartInput, Until,
    application::{Conditions, QUEUE_STEP},
    catalog::StepKind,
    codec,
    context::Context,
    message::{ClientId, Handoff, LeaderMessage},
    schedules::ScheduleClock,
    shard::{
        chain::{next_hop, trail_of, without_tag},
        effects::repeat_attempts,
        executor::Then,
        recall::close_step,
        refusals::report_limited_step,
    },
    speculation::Fate,
    state_machine::DedupRecord,
};

impl Leader {
    pub(super) fn work_on(&mut self, mut work: LeaderMessage, context: &mut Context) {
        if let Some(trail) = trail_of(&mut work) {
            context.tallies.hear(trail.previous, trail.action_count);
            trail.commits().for_each(|point| context.fates.learn_durable(point));
        }
        match work {
            LeaderMessage::Chain(chain) => self.run_step(chain, context),
            LeaderMessage::Return(back) => self.workflows.take_result(back, &mut self.executor, context),
            LeaderMessage::StepOver(step) => self.workflows.release_permit_of(step, &mut self.executor, context),
            LeaderMessage::Items(batch) => self.workflows.take_items(*batch, &mut self.executor, context),
            LeaderMessage::ItemsSaved(saved) => self.effects.note_items_saved(*saved, &mut self.executor, context),
            LeaderMessage::Request { client, request } => self.answer(client, request, context),
            LeaderMessage::Delegated { client, request } => self.answer_here(client, request, context),
            LeaderMessage::Subscription(message) => {
                self.workflows.take_subscription(*message, self.split.open_slots(), &mut self.executor, context)
            }
            _ => {}
        }
    }

    /// Carries out the chain's next step, and those that follow it on this shard for as long as there is room.
    pub(super) fn run_step(&mut self, mut chain: Box<Handoff>, context: &mut Context) {
        while let Some(to_run) = self.route_step(chain, context) {
            let given = self.given_to(&to_run, context);
            let Some(next) = self.executor.run_handler(to_run, &given, context) else { return };
            if !self.takes_work(context) || context.store.has_failed() {
                return context.send_to_leader(self.executor.shard(), LeaderMessage::Chain(next));
            }
            chain = next;
            chain.arrived = context.now;
            context.tallies.hear(chain.trail.previous, chain.trail.action_count);
        }
    }

    /// Sees to it that a step is carried out at most once. Gives the chain back if a plain handler must now run.
    fn route_step(&mut self, mut chain: Box<Handoff>, context: &mut Context) -> Option<Box<Handoff>> {
        let Leader { executor, workflows, effects, watermarks, split, .. } = self;
        let (step, handler) = (chain.step(), next_hop(&chain).handler);
        if let Fate::Lost(lost) = context.fates.prune(&mut chain.trail.tag) {
            match chain.done {
                // The workflow itself is the orphan. A rewind would only have it send the same again: it needs the cut.
                0 => context.tell_descriptor(context.leader_of(step.run.home), lost.shard),
                _ => workflows.refuse_orphan(&chain.trail, lost, context),
            }
            return None;
        }
        if !split.is_open_for(next_hop(&chain).slot) {
            split.divert_step(chain, executor, context);
            return None;
        }
        context.watermarks.note(chain.watermark);
        watermarks.note_step_of(step.run);
        if executor.head().is_over(step.run) {
            return None;
        }
        chain.trail.discarded |= executor.head().discarded.get(&step.run).unwrap_or(&0);
        chain.trail.kin.iter().for_each(|kin| executor.timeline.note_original(step.run, kin.original));

        if let Some(doubt) = executor.doubt_about_step(step) {
            executor.park(chain, doubt, context);
            return None;
        }
        // The record of a join answers nothing, and may be an orphan's.
        let dedup = executor.head().dedup_records.get(&step).filter(|it| !matches!(it, DedupRecord::Joined { .. }));
        let dedup = match dedup.as_ref().and_then(DedupRecord::finalised) {
            Some(refusal) if !chain.retries_in_place() => {
                executor.refuse_step(chain, refusal, context);
                return None;
            }
            Some(_) => None,
            None => dedup,
        };
        chain.meet_listed_call(dedup.as_ref());
        if chain.trail.kin.is_some() && !matches!(dedup, Some(DedupRecord::Done { .. })) {
            chain = effects.repair(chain, executor, context)?;
        }
        match (dedup, context.catalog.kind_of(handler)) {
            (Some(DedupRecord::Done { handler: remembered, outcome }), _) if remembered == handler => {
                if outcome.is_ok() {
                    report_limited_step(&chain, context);
                }
                repeat_attempts(&mut chain, executor.head());
                executor.hand_on(chain, outcome, context);
            }
            (Some(DedupRecord::Intent { handler: remembered, kind: began, input, digest, caller }), Some(kind))
                if (remembered, began) == (handler, kind) =>
            {
                effects.take_over_call(chain, (input, digest), (kind, caller), executor, context);
            }
            (Some(_), _) | (None, None) if crate::mutant("fail-an-unknown-step") => {
                executor.hand_on(chain, Err(crate::Failure::defect("unknown")), context)
            }
            (Some(_), _) | (None, None) => executor.report_missing_step(&chain, context),
            (None, Some(_)) if split.holds_back(next_hop(&chain)) => split.divert_step(chain, executor, context),
            (None, Some(StepKind::Workflow)) => {
                workflows.run_child(chain, executor, context);
            }
            (None, Some(kind @ (StepKind::AtMostOnce | StepKind::Idempotent))) => {
                effects.intend(chain, kind, executor, context);
            }
            (None, Some(StepKind::Handler)) if handler == Envelope::STEP => {
                workflows.take_message(chain, executor, context)
            }
            (None, Some(StepKind::Handler)) => return Some(chain),
        }
        None
    }

    /// What a built-in handler is given beside its input.
    fn given_to(&self, chain: &Handoff, context: &Context) -> Bytes {
        let (handler, workflows) = (next_hop(chain).handler, &self.workflows);
        let given = (handler == QUEUE_STEP).then(|| {
            let limit = context.catalog.limit_of_queue(chain.keys.first());
            let waiters = chain.trail.kin.as_ref().map(|kin| kin.waiters.clone()).unwrap_or_default();
            codec::encode(&Conditions { limit, now: workflows.age(context), waiters })
        });
        let given = given.or_else(|| {
            ScheduleClock::STEPS.contains(&handler).then(|| {
                let (now, restored_at) = (context.wall_time(), context.unbegun_at.or(context.settings.restored_at));

                codec::encode(&ScheduleClock { now, age: workflows.age(context), restored_at })
            })
        });
        given.unwrap_or_default()
    }

    pub(super) fn answer(&mut self, client: ClientId, request: ShardRequest, context: &mut Context) {
        if let Some(request) = self.split.admit(client, request, &self.executor, context) {
            self.answer_here(client, request, context);
        }
    }

    fn answer_here(&mut self, client: ClientId, request: ShardRequest, context: &mut Context) {
        let Leader { executor, workflows, split, .. } = self;
        if !workflows.catch_up_for(&request, executor, context) {
            return executor.ask_again_soon(client, request, context);
        }
        match request {
            ShardRequest::Start { workflow, id, input, until } => {
                self.answer_about(client, (workflow, &id), Some(input), until, context);
            }
            ShardRequest::Look { workflow, id, until } => {
                self.answer_about(client, (workflow, &id), None, until, context)
            }
            ShardRequest::Order { workflow, id, order, aim } => {
                workflows.take_order(client, (workflow, id), (*order, aim), executor, context)
            }
            ShardRequest::Timeline(of) => context.respond(client, executor.timeline.answer(of, context)),
            ShardRequest::List(search) => workflows.search(client, search, split.open_slots(), executor, context),
            ShardRequest::Query { handler, ref key, slot, ref input } => {
                executor.query(client, (handler, key, slot), input, request.clone(), context)
            }
            ShardRequest::Scan(scan) => executor.begin_scan(client, scan, context),
            ShardRequest::Recoveries
            | ShardRequest::Incidents
            | ShardRequest::Drain { .. }
            | ShardRequest::AimedDrain { .. }
            | ShardRequest::Drained
            | ShardRequest::Decommission { .. }
            | ShardRequest::Backup(_)
            | ShardRequest::Activity
            | ShardRequest::LayoutAfter(_)
            | ShardRequest::Grow { .. } => context.respond(client, Response::NotFound),
        }
    }

    /// With an `input`, starts the workflow unless it exists or admission refuses it.
    fn answer_about(
        &mut self,
        client: ClientId,
        subject: (HandlerId, &str),
        input: Option<StartInput>,
        until: Until,
        context: &mut Context,
    ) {
        let Leader { executor, workflows, .. } = self;
        if let Some(start) = workflows.answer_about(client, subject, input, until, executor, context) {
            workflows.start_for(client, start, until, executor, context);
        }
    }

    /// What has waited for a flush has left the processor's cache. Waits end together, so their misses can overlap.
    pub(super) fn prefetch_for(&self, then: &Then) {
        match then {
            Then::Call { step, intent } => {
                self.effects.prefetch_call(*step);
                self.executor.head().undecided.prefetch(*intent);
            }
            Then::Finish { run, end } => {
                self.workflows.prefetch_run(*run);
                self.executor.head().undecided.prefetch(*end);
            }
            _ => {}
        }
    }

    pub(super) fn pass_barrier(&mut self, then: Then, is_durable: bool, context: &mut Context) {
        let Leader { executor, workflows, effects, split, .. } = self;
        match (then, is_durable) {
            // One notice can release any number of these, and each may log a large value or run a workflow's code.
            (then @ (Then::Step(_) | Then::Record { .. } | Then::Ask { .. } | Then::Continue(_)), _)
                if executor.is_entry_full() || !workflows.has_time(context) =>
            {
                let point = executor.fresh_point(context);
                executor.wait(point.into(), true, then, context);
            }
            (Then::Step(chain), _) => self.run_step(chain, context),
            (Then::Record { step, answer }, _) => effects.record_answer(step, answer, executor, context),
            (Then::PassOn { to, message }, true) => context.send_to_leader(to, without_tag(message)),
            (Then::Report { to, message }, true) => context.send_to_leader(to, message),
            (Then::Call { step, intent }, _) => effects.make_call(step, intent, is_durable, executor, context),
            (Then::Continue(run), _) => workflows.start_successor(run, executor, context),
            (Then::Finish { run, end }, true) => workflows.finish(run, end, executor, context),
            (Then::Evicted(run), true) => workflows.finish_eviction(run, context),
            (Then::BeginRecalls(run), true) => workflows.begin_recalls(run, executor, context),
            (Then::Forfeit(request), true) => {
                // Nobody awaits the answer.
                let client = ClientId { node: context.id, thread: context.thread, boot: !context.boot, ticket: 0 };
                self.pass_barrier(Then::Ask { client, request: *request }, true, context);
            }
            (Then::Recall(recall), _) => close_step(recall, (split, workflows), effects, executor, context),
            (Then::Respond { client, response, .. }, true) => context.respond(client, response),
            (Then::Respond { client, response: response @ Response::Answered(_), .. }, false)
                if crate::mutant("answer-outlives-its-rollback") =>
            {
                context.respond(client, response)
            }
            (Then::Respond { client, response: response @ Response::Stream(_), .. }, false)
                if crate::mutant("item-outlives-its-rollback") =>
            {
                context.respond(client, response)
            }
            (Then::Respond { client, request: Some(request), .. }, false) => {
                self.pass_barrier(Then::Ask { client, request }, false, context);
            }
            (Then::Ask { client, request }, _) => self.answer(client, request, context),
            (Then::Scan { client, scan }, true)
                if crate::mutant("scan-names-an-unsaved-child")
                    || !split.has_unsaved_release(executor, &context.fates) =>
            {
                executor.answer_scan(client, &scan, context);
            }
            (Then::Scan { client, scan }, _) => {
                self.answer(client, ShardRequest::Scan(scan), context);
            }
            (Then::Send { to, message }, true) => context.send(to, message),
            // The rollback that the same cut caused has dealt with the rest.
            (_, false) => {}
        }
    }
}
