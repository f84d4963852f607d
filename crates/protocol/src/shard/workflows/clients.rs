//! Clients that start a workflow, or ask how it stands. Each answer is a settled fact, or waits at the barrier.

use bytes::Bytes;

use super::{Clients, Workflows, large_endings::stored_for, progress::Progress, trials::Trials};
use crate::{
    HandlerId, Micros, Response, RunId, ShardId, ShardRequest, StartInput, Unavailable, Until,
    application::{KEY_BYTES, proxy::Names},
    backup::Terms,
    code_host::Site,
    context::{Context, Environment},
    message::ClientId,
    schedules::CHANGE_SCHEDULE,
    shard::{
        admission::{Decision, Route, Waiter},
        executor::{Executor, Then},
    },
    speculation::Tag,
    state_machine::{Doubt, EndedRun, Start, Stored},
    value::BodyDigest,
};

/// Of clients that wait for one run.
const CROWD: usize = 64;

fn request_about((workflow, id): (HandlerId, &str), input: Option<StartInput>, until: Until) -> ShardRequest {
    match input {
        Some(input) => ShardRequest::Start { workflow, id: id.into(), input, until },
        None => ShardRequest::Look { workflow, id: id.into(), until },
    }
}

impl Start {
    /// `listed` is what a restore has listed for its id.
    pub(super) fn by_client(key: Bytes, input: Bytes, body: Option<BodyDigest>, listed: Option<Terms>) -> Start {
        Start {
            key,
            input,
            body,
            parent: None,
            parent_key: Bytes::new(),
            ancestors: Default::default(),
            tier: 0,
            doubt: listed.as_ref().map_or(Doubt::None, |terms| Doubt::of_new_run(terms, Doubt::None)),
            terms: listed.unwrap_or_default(),
            is_listed: false,
        }
    }
}

impl Workflows {
    /// Answers about the workflow with this id. But if there is none and the client brings an `input`, gives back
    /// what [`start_for`](Self::start_for) would start.
    #[must_use]
    pub fn answer_about(
        &mut self,
        client: ClientId,
        (workflow, id): (HandlerId, &str),
        input: Option<StartInput>,
        until: Until,
        executor: &mut Executor,
        context: &mut Context,
    ) -> Option<Start> {
        if id.len() > KEY_BYTES {
            context.respond(client, Response::NotFound);
            return None;
        }
        let key = Start::key(workflow, id);
        if let Some(run) = self.unfinished_run(&key, executor, context) {
            self.answer_about_run(client, run, input, until, executor, context);
            return None;
        }
        let request = || request_about((workflow, id), input.clone(), until);
        let read = |context: &mut Context| executor.stored_unless_cold(&key, client, request, context);
        match (stored_for(client, &key, read, context)?, input) {
            (Stored::Evicted(run), input) => {
                if is_joining(client, (self.shard, run.start()), input, executor, context)
                    && must_wait(client, (until, true), executor, context)
                {
                    add_waiter(self.evictions.clients_of(key), client, context.now, context.settings.request_timeout());
                }
            }
            (Stored::Ended(run), input) => {
                let EndedRun { input: first, body, ending, .. } = *run;
                let response = match is_retry((self.shard, workflow), input, &first, body, context) {
                    Some(true) => ending.into_response(),
                    Some(false) if self.retention.keeps_for_long(ending.ended_at, context) => Response::Conflict,
                    Some(false) => Response::PassingConflict,
                    None => Response::Unavailable(Unavailable::UnreadableInput),
                };
                context.respond(client, response);
            }
            (Stored::Nothing(listed), Some(StartInput { value: Some(input), body })) => {
                return Some(Start::by_client(key, input, body, listed));
            }
            (Stored::Nothing(_), _) => executor.vouch_for_read(client, Response::NotFound, context),
        }
        None
    }

    /// Starts the workflow now, has the request wait, or refuses it.
    pub fn start_for(
        &mut self,
        client: ClientId,
        start: Start,
        until: Until,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        // A schedule goes on starting runs, so it must be possible to pause it.
        if context.are_disks_short && start.workflow() != CHANGE_SCHEDULE.id {
            return context.respond(client, Response::Unavailable(Unavailable::DisksFull));
        }
        let (mut needs_trial, since) = (false, context.now);
        let hops = || {
            if !context.catalog.is_remote(start.workflow()) {
                return Progress::try_out(self.shard, &start, context).hops(context).collect();
            }
            let known = self.trials.hops_of(&start);
            needs_trial = known.is_none();
            known.unwrap_or_default()
        };
        let waiter = |start: Start, route| {
            let (workflow, id, bytes) = (start.workflow(), start.id().into(), start.input.len());
            let input = StartInput { value: Some(start.input), body: start.body };
            Waiter { client, request: ShardRequest::Start { workflow, id, input, until }, bytes, route, since }
        };
        match self.admission.decide(start.workflow(), self.places_taken(context), hops, context) {
            Decision::Start if needs_trial && let Some(ticket) = Trials::send(self.shard, &start, context) => {
                self.trials.wait(ticket, start.key.clone(), waiter(start, Route::default()));
            }
            Decision::Start => {
                let tried = self.trials.hops_of(&start);
                let run = self.start_run(start, None, executor, context);
                match (self.live.get_mut(&run).and_then(|run| run.place.as_mut()), tried) {
                    // Were its lanes entered only at its first decision, one free place would let in a whole line of starts.
                    (Some(place), Some(hops)) => self.admission.places.change_route(place, hops.into_iter(), context),
                    (Some(_), None) => {}
                    (None, _) => self.admission.note_idle_start(),
                }
                self.join(client, run, until, executor, context);
            }
            Decision::Wait(shard, route) => self.admission.wait(shard, waiter(start, route), context),
            Decision::Refuse(why) => context.respond(client, Response::Unavailable(why)),
        }
    }

    fn answer_about_run(
        &mut self,
        client: ClientId,
        run: RunId,
        input: Option<StartInput>,
        until: Until,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let start = &self.live[&run].start;
        let (workflow, id) = (start.workflow(), start.id());
        if let Some(doubt) = self.doubt_about_start(run, executor.head()).or_else(|| self.doubt_about_end(run, until)) {
            let request = request_about((workflow, id), input, until);
            return executor.wait(doubt, false, Then::Ask { client, request }, context);
        }
        if is_joining(client, (self.shard, start), input, executor, context) {
            self.join(client, run, until, executor, context);
        }
    }

    /// An earlier leader may have reported an end that this one has yet to settle, so it must not say "running".
    fn doubt_about_end(&self, run: RunId, until: Until) -> Option<Tag> {
        let progress = &self.live[&run].progress;
        (until == Until::Accepted && progress.phase.has_ended()).then(|| progress.tag.clone())
    }

    fn join(&mut self, client: ClientId, run: RunId, until: Until, executor: &mut Executor, context: &mut Context) {
        if until == Until::Accepted && self.is_serial(run, context) && !self.live[&run].progress.phase.has_ended() {
            return self.acknowledge(run, client, executor, context);
        }
        let is_unsettled = |start| executor.head().undecided.contains(start);
        let is_start_settled = until == Until::Accepted && !self.live[&run].first_action.is_some_and(is_unsettled);
        if must_wait(client, (until, is_start_settled), executor, context) {
            add_waiter(&mut self.run(run).clients, client, context.now, context.settings.request_timeout());
        }
    }
}

/// Whether the client may join the run with this start. If not, it is told why.
fn is_joining(
    client: ClientId,
    (home, start): (ShardId, &Start),
    input: Option<StartInput>,
    executor: &mut Executor,
    context: &mut Context,
) -> bool {
    match is_retry((home, start.workflow()), input, &start.input, start.body, context) {
        Some(true) => return true,
        Some(false) => executor.vouch(client, Response::Conflict, context),
        None => context.respond(client, Response::Unavailable(Unavailable::UnreadableInput)),
    }
    false
}

/// Whether the client waits for the end of a run that it has joined. If not, it is told that the run goes on.
fn must_wait(
    client: ClientId,
    (until, is_start_settled): (Until, bool),
    executor: &mut Executor,
    context: &mut Context,
) -> bool {
    match until {
        Until::Accepted if is_start_settled => executor.vouch_for_read(client, Response::Running, context),
        Until::Accepted => executor.vouch(client, Response::Running, context),
        Until::Ended => {}
    }
    until == Until::Ended
}

/// To go through a crowd at each arrival would take the whole thread. A client that is answered twice hears once.
fn add_waiter(clients: &mut Clients, client: ClientId, now: Micros, timeout: Micros) {
    if clients.len() < CROWD || clients.len().is_power_of_two() {
        clients.retain(|(other, since)| *other != client && now - *since < timeout);
    }
    clients.push((client, now));
}

/// Whether `sent` may be the request that started a run with this input, from this body. `None` if this build cannot
/// tell. A client that only looks sends nothing that could differ.
fn is_retry(
    (home, workflow): (ShardId, HandlerId),
    sent: Option<StartInput>,
    input: &[u8],
    body: Option<BodyDigest>,
    context: &Context,
) -> Option<bool> {
    let Some(sent) = sent else { return Some(true) };
    if sent.body.is_some() && sent.body == body {
        return Some(true);
    }
    sent.value.map_or(Some(false), |value| is_same_input((home, workflow), [&value, input], context))
}

/// `None` if this build cannot tell.
pub(super) fn is_same_input(workflow: Site, [left, right]: [&[u8]; 2], env: &Environment) -> Option<bool> {
    if env.catalog.is_remote(workflow.1) {
        return Some(Names { catalog: &env.catalog, layout: &env.layout }.is_same_start(workflow.1, left, right));
    }
    env.code.is_same_input(workflow, [left, right], env)
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::{NodeId, SECOND, ThreadId};

    /// It takes some hundredths of a second, and took a quarter of an hour.
    #[test]
    fn a_crowd_can_wait_for_one_run_and_those_that_have_given_up_are_forgotten() {
        let (mut clients, began) = (Clients::new(), Instant::now());
        for ticket in 0..3_000_000 {
            let client = ClientId { node: NodeId(0), thread: ThreadId::MAIN, boot: 0, ticket };
            add_waiter(&mut clients, client, 10 * ticket, 2 * SECOND);
            assert!(ticket % 1_000 > 0 || began.elapsed() < Duration::from_secs(30), "only {ticket} have got in");
        }
        assert!((200_000..400_000).contains(&clients.len()));
    }
}
