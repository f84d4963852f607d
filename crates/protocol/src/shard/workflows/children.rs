//! Steps that are workflows.
//!
//! A child starts with its parent's tag, so its start can be discarded, which no other run's can. Until that is
//! decided, only the step that started it may know of it. Its id, not a step's dedup record, is what keeps it from
//! starting twice.

use bytes::Bytes;
use smallvec::smallvec;

use super::{
    Workflows,
    clients::is_same_input,
    deadlock::{report_any_cycle, report_any_permit_deadlock},
    holders::ask_about_last_joiner,
    notifications::Publisher,
    serial::Unacknowledged,
    sleepers::log,
};
use crate::{
    Action, Failure, HandlerId, Outcome, RunId, ShardId, StepId,
    application::{ChildStep, KEY_BYTES, MAP_PART, Occurrence, Purpose},
    backup::Terms,
    codec,
    context::Context,
    message::{Handoff, Hop, LeaderMessage, Trail},
    schedules::TIMER,
    shard::{
        chain::{next_hop, origin},
        executor::Executor,
        refusals::report_refusal,
    },
    speculation::Tag,
    state_machine::{DedupRecord, Doubt, EndedRun, EvictedRun, Eviction, Head, Holder, Record, Start, Stored, Write},
};

/// Parents that are told of one child's end. Any others find it when they ask again.
const MOST_PARENTS: usize = 64;

/// The step that awaits or spawns a child. A cancellation speaks for the step that it cancels.
pub(super) struct Asker {
    step: StepId,
    /// The same step, by its run's original id.
    original: StepId,
    /// Of its run.
    key: Bytes,
}

impl Asker {
    pub fn new(chain: &Handoff, awaited_at: Option<u32>, key: Bytes) -> Asker {
        let position = awaited_at.unwrap_or(chain.step().position);
        Asker { step: StepId { position, ..chain.step() }, original: StepId { position, ..chain.original_step() }, key }
    }

    fn is_schedule(&self) -> bool {
        !self.key.is_empty() && Start::workflow_in(&self.key) == TIMER.id
    }

    fn as_holder(&self) -> Holder {
        Holder { run: self.original.run, key: self.key.clone() }
    }

    /// Whether a child's parent is this step's run. That has had rising ids, and no other run has had its key meanwhile.
    pub fn has_started(&self, parent: Option<StepId>, parent_key: &[u8]) -> bool {
        self.key == parent_key && parent.is_some_and(|parent| (self.original.run..=self.step.run).contains(&parent.run))
    }
}

/// What a step asks of the workflow with this key.
struct ChildRequest {
    key: Bytes,
    input: Bytes,
    purpose: Purpose,
    may_join: bool,
    asker: Asker,
}

/// How the workflow that has the id was started: by which step, of the run with which key, and with what input.
type Beginning<'a> = (Option<StepId>, &'a [u8], &'a [u8]);

fn beginning(start: &Start) -> Beginning<'_> {
    (start.parent, &start.parent_key, &start.input)
}

impl ChildRequest {
    /// Whether the workflow that has the id is someone else's, and the step has not asked to join it.
    fn is_intruding(&self, (parent, parent_key, _): Beginning, executor: &Executor, context: &mut Context) -> bool {
        let ChildRequest { key, asker, .. } = self;
        // A run that has joined already goes on waiting, whatever its code now says.
        !(self.may_join
            || asker.has_started(parent, parent_key)
            || has_joined(asker, key, executor.head())
            || executor.state_machine().holders_of(key, &mut context.store).any(|it| it == asker.as_holder()))
    }

    /// The refusal is remembered, since a copy of the step could find the id free.
    fn turn_away(&self, chain: Box<Handoff>, executor: &mut Executor, context: &mut Context) {
        if self.purpose == Purpose::Cancel {
            return executor.hand_on(chain, Ok(Bytes::new()), context);
        }
        let why = format!(
            "the id `{}` belongs to a workflow that this run did not start; leave the id out, or ask to join that workflow",
            Start::id_in(&self.key)
        );
        executor.refuse_step(chain, Failure::new(why), context);
    }

    /// For a workflow that exists. Notes the join, and gives the failure if its input is another.
    fn join(
        &self,
        chain: &Handoff,
        (parent, parent_key, input): Beginning,
        executor: &mut Executor,
        context: &mut Context,
    ) -> Option<Failure> {
        let ChildRequest { key, asker, .. } = self;
        // The ending names only the run that started it, and the record of a join goes when its run is evicted.
        if !asker.has_started(parent, parent_key) && !has_joined(asker, key, executor.head()) {
            log(Eviction::Hold { key: key.clone(), holder: asker.as_holder() }, executor, context);
        }
        // A run that has been reloaded joins its own child, since the low watermark has passed the id that started that.
        if parent.is_none_or(|parent| parent.run != asker.step.run) {
            note_join(chain, asker, key, executor, context);
        }
        // Like any step, the one that started a child gets the same outcome whatever input a replay gives it.
        if asker.has_started(parent.filter(|parent| parent.position == asker.step.position), parent_key) {
            return None;
        }
        let id = Start::id_in(key);
        if asker.is_schedule() {
            return Some(Failure::new(format!("the id `{id}` belongs to a workflow that the schedule did not start")));
        }
        match is_same_input((executor.shard(), next_hop(chain).handler), [&self.input, input], context) {
            Some(true) => None,
            Some(false) => Some(Failure::new(format!("the id `{id}` belongs to a workflow with another input"))),
            None => Some(Failure::in_doubt(format!(
                "the id `{id}` is taken, and this build cannot tell whether by the same input"
            ))),
        }
    }

    /// Whether it cancels a child that is someone else's. That goes on, and only the wait for it ends.
    fn only_stops_waiting(&self, child: &Start) -> bool {
        self.purpose == Purpose::Cancel && !self.asker.has_started(child.parent, &child.parent_key)
    }
}

impl Workflows {
    pub fn run_child(&mut self, chain: Box<Handoff>, executor: &mut Executor, context: &mut Context) {
        let step = codec::decode::<ChildStep>(&chain.input).ok().filter(|step| step.id.len() <= KEY_BYTES);
        let Some(ChildStep { id, input, purpose, awaited_at, parent_key, may_join }) = step else {
            let why = format!("a child's id may have {KEY_BYTES} bytes at most");
            return executor.hand_on(chain, Err(Failure::defect(why)), context);
        };
        let key = Start::key(next_hop(&chain).handler, &id);
        if let Some(&delegate) = executor.head().share.delegated.get(&key) {
            return delegate_child(chain, delegate, context);
        }
        let request = ChildRequest { key, input, purpose, may_join, asker: Asker::new(&chain, awaited_at, parent_key) };
        if let Some(&run) = self.by_key.get(&request.key) {
            return self.meet_live_child(run, chain, &request, executor, context);
        }
        match executor.state_machine().stored(&request.key, &mut context.store) {
            Stored::Nothing(listed) => self.start_child(chain, request, listed, executor, context),
            Stored::Evicted(child) => self.meet_evicted_child(&child, chain, &request, executor, context),
            Stored::Ended(child) => self.meet_ended_child(*child, chain, request, executor, context),
        }
    }

    fn meet_live_child(
        &mut self,
        run: RunId,
        chain: Box<Handoff>,
        request: &ChildRequest,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        if !self.catch_up(run, executor, context) {
            let soon = executor.fresh_point(context);
            return executor.park(chain, soon.into(), context);
        }
        let child = &self.live[&run];
        if request.is_intruding(beginning(&child.start), executor, context) {
            return match self.doubt_about_start(run, executor.head()) {
                Some(doubt) => executor.park(chain, doubt, context),
                None => request.turn_away(chain, executor, context),
            };
        }
        let refusal = request.join(&chain, beginning(&child.start), executor, context);
        match (self.doubt_about_start(run, executor.head()), refusal) {
            (Some(doubt), _) => executor.park(chain, doubt, context),
            (None, Some(refusal)) => self.answer_parent(run, chain, Err(refusal), executor, context),
            _ if request.only_stops_waiting(&child.start) && !child.progress.phase.has_ended() => {
                let (key, step) = (&request.key, request.asker.original);
                self.run(run).rare.parents.retain(|waiting| waiting.original_step() != step);
                Publisher::new(key, executor.head().resident.subscribers_of(key), step)
                    .forget_waiters(executor, context);
                self.pass_waiters_on(run, executor, context);
                self.answer_parent(run, chain, Err(Failure::cancelled()), executor, context)
            }
            _ => self.serve_parent(run, chain, request, executor, context),
        }
    }

    /// Only a cancellation needs the child in memory. Parents that waited for room for that could fill the shard for good.
    fn meet_evicted_child(
        &mut self,
        child: &EvictedRun,
        chain: Box<Handoff>,
        request: &ChildRequest,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        if request.is_intruding(beginning(child.start()), executor, context) {
            return request.turn_away(chain, executor, context);
        }
        let publisher = Publisher::new(&request.key, &child.subscribers, request.asker.original);
        if let Some(refusal) = request.join(&chain, beginning(child.start()), executor, context) {
            return executor.hand_on(chain, Err(refusal), context);
        }
        match request.purpose {
            Purpose::Start => executor.hand_on(chain, Ok(Bytes::new()), context),
            Purpose::Cancel if request.only_stops_waiting(child.start()) => {
                publisher.forget_waiters(executor, context);
                executor.hand_on(chain, Err(Failure::cancelled()), context);
                self.reload_for_waiters(child, executor, context);
            }
            Purpose::Cancel => {
                let Some(run) = self.reload(&request.key, executor, context) else { return };
                self.run(run).pin(context);
                self.meet_live_child(run, chain, request, executor, context);
            }
            Purpose::AwaitEnd => {
                let has_new_waiters =
                    !report_any_cycle(&chain, (child.original, child.start().id()), self.shard, context)
                        && publisher.subscribe(&chain, &request.asker.key, executor, context);
                if has_new_waiters {
                    self.reload_for_waiters(child, executor, context);
                }
            }
        }
    }

    /// Its own children must hear that its waiters have changed, or a deadlock would go unreported, or be made up.
    fn reload_for_waiters(&mut self, run: &EvictedRun, executor: &mut Executor, context: &mut Context) {
        if !run.sleep.children.is_empty() && self.has_room_to_reload(context) {
            self.reload(&run.start().key, executor, context);
        }
    }

    /// Likewise for a run in memory.
    fn pass_waiters_on(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        self.send_chains(id, |sent| std::mem::take(&mut sent.is_subscribed) && !sent.is_put_off, executor, context);
    }

    /// The `step` of a killed run waits for its child no more.
    pub fn forget_recalled_waiter(&mut self, step: &Handoff, executor: &mut Executor, context: &mut Context) {
        let (key, step) = (&Start::key(next_hop(step).handler, step.keys.first()), step.original_step());
        if let Some(&run) = self.by_key.get(key) {
            self.run(run).rare.parents.retain(|waiting| waiting.original_step() != step);
            Publisher::new(key, executor.head().resident.subscribers_of(key), step).forget_waiters(executor, context);
            self.pass_waiters_on(run, executor, context);
        } else if let Some(child) = executor.state_machine().evicted(key, &mut context.store) {
            Publisher::new(key, &child.subscribers, step).forget_waiters(executor, context);
            self.reload_for_waiters(&child, executor, context);
        }
    }

    fn meet_ended_child(
        &mut self,
        child: EndedRun,
        chain: Box<Handoff>,
        request: ChildRequest,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let ChildRequest { key, asker, purpose, .. } = &request;
        // An id that is used again runs again, children and all, though theirs may not have expired yet.
        let first_run = chain.trail.kin.as_ref().map_or(chain.trail.run, |kin| kin.first_run);
        let is_of_earlier_life = child.parent_key == asker.key
            && child.parent.is_some_and(|parent| parent.run < first_run)
            && !has_joined(asker, key, executor.head())
            && !executor.state_machine().holders_of(key, &mut context.store).any(|it| it == asker.as_holder());
        if Start::workflow_in(key) == TIMER.id && child.ending.outcome.is_err() && *purpose == Purpose::Start {
            // An operator has abandoned a schedule's timer, and the schedule's next change brings it back.
            self.start_child(chain, request, None, executor, context);
        } else if !is_of_earlier_life {
            let beginning = (child.parent, &child.parent_key[..], &child.input[..]);
            if request.is_intruding(beginning, executor, context) {
                return request.turn_away(chain, executor, context);
            }
            let outcome = match request.join(&chain, beginning, executor, context) {
                Some(refusal) => Err(refusal),
                None if *purpose == Purpose::AwaitEnd => child.ending.for_parent(),
                None => Ok(Bytes::new()),
            };
            executor.hand_on(chain, outcome, context);
        } else if self.retention.holders.contested.remove(key) == Some(true)
            || is_joined_by_another(asker, key, executor.head())
        {
            let id = Start::id_in(key);
            let why = format!("the id `{id}` is not free yet: a run that joined its earlier workflow has not ended");
            executor.refuse_step(chain, Failure::retryable(why), context);
        } else if ask_about_last_joiner(key, executor.state_machine(), context) {
            // The step's next copy finds the answer.
            self.retention.holders.contested.insert(key.clone(), false);
        } else {
            self.start_child(chain, request, child.listed.map(Terms::or_bare), executor, context);
        }
    }

    fn start_child(
        &mut self,
        chain: Box<Handoff>,
        request: ChildRequest,
        listed: Option<Terms>,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        // A run under way may still need a removed workflow of an older worker's, but a schedule brings new work.
        if request.asker.is_schedule() && is_removed(next_hop(&chain).handler, context) {
            let why = "has been removed by a deploy, so its schedule waits until it is back".into();
            return report_refusal(self.shard, &chain, why, context);
        }
        let is_paced = next_hop(&chain).handler == MAP_PART.id && request.purpose == Purpose::AwaitEnd;
        let Some(chain) = (if is_paced { self.pacing.hold_start(chain, context) } else { Some(chain) }) else { return };
        let tier = match self.admit_child(&chain.trail, request.purpose, context) {
            Ok(Some(tier)) => tier,
            // A cancellation is sent again often.
            Ok(None) if request.purpose == Purpose::Cancel => return,
            Ok(None) => return self.waiting_children.add(&chain, &request.asker.key, &request.key),
            Err(failure) => return executor.refuse_step(chain, failure, context),
        };
        self.waiting_children.remove(request.asker.original);
        let mut terms = listed.unwrap_or_default();
        let doubt = Doubt::of_new_run(&terms, chain.trail.doubt());
        terms.inherit(chain.trail.terms());
        let start = Start {
            key: request.key.clone(),
            input: request.input.clone(),
            body: None,
            parent: Some(request.asker.step),
            parent_key: request.asker.key.clone(),
            ancestors: chain.trail.kin.as_ref().map(|kin| kin.ancestors.clone()).unwrap_or_default(),
            tier,
            doubt,
            terms,
            is_listed: false,
        };
        let run = self.start_run(start, Some(&chain), executor, context);
        self.serve_parent(run, chain, &request, executor, context);
    }

    /// Gives its tier, or nothing if it must wait. A child that the others wait for cannot, so it starts or fails.
    fn admit_child(&mut self, parent: &Trail, purpose: Purpose, context: &Context) -> Result<Option<u8>, Failure> {
        // A cancellation is how an operator makes room, and its input counts with its parent already.
        let by_memory = if purpose == Purpose::Cancel { 0 } else { self.room.places_taken_by_starts(context) };
        let highest = parent.tier.saturating_add(1);
        if let Some(tier) = self.child_room.admit(parent.tier, purpose, self.live.len().max(by_memory), context) {
            return Ok(Some(tier));
        }
        // A large child can fill several tiers at once, and its own child would then fit in none.
        let is_deepest =
            purpose == Purpose::AwaitEnd && self.live.len() < by_memory && !self.room.has_runs_above(parent.tier);
        if !is_deepest {
            return Ok(None);
        }
        // In the lowest tiers there is no long line to blame: the node has lost memory, or one value is huge.
        if by_memory < 4 * context.settings.live_runs || highest <= 2 {
            return Ok(Some(highest));
        }
        let shard = &context.layout.shard(self.shard).name;
        Err(Failure::over_limit(format!(
            "{shard} has no memory for the inputs of so many children at once; hand them keys, or give its nodes more"
        )))
    }

    /// What must be decided before it is known whether this run exists, apart from this leader's own log.
    pub(super) fn doubt_about_start(&self, id: RunId, head: &Head) -> Option<Tag> {
        let number = self.live[&id].first_action?;
        let start = head.undecided.get(number)?;
        (!start.tag().points().is_empty()).then(|| start.full_tag())
    }

    fn serve_parent(
        &mut self,
        id: RunId,
        chain: Box<Handoff>,
        &ChildRequest { ref key, purpose, ref asker, .. }: &ChildRequest,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        if purpose == Purpose::Cancel && self.run(id).progress.can_be_cancelled() {
            let progress = &mut self.run(id).progress;
            progress.tag.merge(&chain.trail.tag);
            progress.unannounced = true;
            self.occur(id, Occurrence::Cancelled { by: Some(chain.step()) }, executor, context);
        }
        if purpose == Purpose::Start && self.lacks_place(id, context) {
            return self.hold_for_place(id, Unacknowledged::Spawn(chain));
        } else if purpose != Purpose::AwaitEnd {
            return self.answer_parent(id, chain, Ok(Bytes::new()), executor, context);
        }
        let child = &self.live[&id];
        let is_deadlocked = report_any_cycle(&chain, (child.original, child.start.id()), self.shard, context)
            || report_any_permit_deadlock(&chain, child, self.shard, context);
        let publisher = Publisher::new(key, executor.head().resident.subscribers_of(key), asker.original);
        if !is_deadlocked
            && !child.progress.phase.has_ended()
            && publisher.subscribe(&chain, &asker.key, executor, context)
        {
            // Its own children must hear of the new waiters before it is evicted.
            self.run(id).progress.sent.iter_mut().for_each(|sent| sent.is_subscribed = false);
        }
        let parents = &mut self.run(id).rare.parents;
        parents.retain(|earlier| earlier.original_step() != asker.original);
        if parents.len() < MOST_PARENTS {
            parents.push(*chain);
        }
        self.tell_parents(id, executor, context);
    }

    /// If the run has ended, its result moves on at once, like any step's.
    pub(super) fn tell_parents(&mut self, id: RunId, executor: &mut Executor, context: &mut Context) {
        let run = self.run(id);
        let Some(ending) = run.progress.phase.ending().filter(|_| !run.rare.parents.is_empty()) else { return };
        let outcome = ending.for_parent();
        for mut chain in std::mem::take(&mut run.rare.parents) {
            let child = self.run(id);
            let has_failed = child.progress.phase.ending().is_some_and(|ending| ending.outcome.is_err());
            if let Some(reckoning) = &child.progress.reckoning
                && child.start.parent.is_some_and(|step| step == chain.step() || step == chain.original_step())
            {
                let position = chain.trail.position;
                reckoning.report_to(&mut chain.trail.kin_mut().terms, position, has_failed);
            }
            self.answer_parent(id, Box::new(chain), outcome.clone(), executor, context);
        }
    }

    pub(super) fn answer_parent(
        &mut self,
        id: RunId,
        mut chain: Box<Handoff>,
        outcome: Outcome,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        chain.trail.tag.merge(&self.run(id).progress.tag);
        chain.trail.announced = false;
        executor.hand_on(chain, outcome, context);
    }
}

/// Whether only earlier manifests have this workflow. The catalog keeps their names.
fn is_removed(workflow: HandlerId, context: &Context) -> bool {
    let names = context.catalog.remote(workflow).and_then(|remote| remote.name.split_once('/'));
    names.is_some_and(|(service, name)| {
        context.layout.manifests.get(service).is_some_and(|stored| stored.retired().workflows.contains_key(name))
    })
}

fn has_join_record(step: StepId, sought: &Bytes, head: &Head) -> bool {
    matches!(head.dedup_records.get(&step), Some(DedupRecord::Joined { key, .. }) if key == sought)
}

/// The record of a join goes when its run is evicted, and its subscription then stands for it.
fn has_joined(asker: &Asker, sought: &Bytes, head: &Head) -> bool {
    has_join_record(asker.step, sought, head)
        || head.resident.subscribers_of(sought).iter().any(|it| it.step == asker.original)
}

/// That run may ask for the ending again, so no new one may take its place.
fn is_joined_by_another(asker: &Asker, sought: &Bytes, head: &Head) -> bool {
    head.dedup_records.joins().any(|(step, key)| step.run != asker.step.run && key == sought)
        || head.resident.subscribers_of(sought).iter().any(|it| it.step.run != asker.original.run)
}

/// Keeps the child's ending until the joiner is over, since that may send its step again at any time. One that is
/// told of a conflict counts too, or a copy of its step could find the id free. The record depends on nothing: if the
/// joiner is rolled back, the ending is only kept for longer.
fn note_join(chain: &Handoff, asker: &Asker, key: &Bytes, executor: &mut Executor, context: &mut Context) {
    let Hop { handler, slot, .. } = next_hop(chain);
    // A cancellation may be an orphan, whose run has since used the position that it cancels for a step that must not run twice.
    if !has_join_record(asker.step, key, executor.head()) && !executor.has_run(asker.step) {
        let dedup = DedupRecord::Joined { handler, key: key.clone() };
        let writes = smallvec![Write::Remember { position: asker.step.position, dedup }];
        let record = Record { origin: Some(origin(&chain.trail)), writes, slot, ..Record::default() };
        executor.act(record, || Action::Note, context);
    }
}

/// The step goes in the slot that the delegate never gives away, so that it is not passed back.
pub(super) fn delegate_child(mut chain: Box<Handoff>, delegate: ShardId, context: &mut Context) {
    let slot = context.layout.slots(delegate, 0).anchor();
    chain.ahead.last_mut().into_iter().for_each(|hop| (hop.shard, hop.slot) = (delegate, slot));
    context.send_to_leader(delegate, LeaderMessage::Chain(chain));
}
