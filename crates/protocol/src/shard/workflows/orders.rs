//! What a client can do to a running workflow: signal it, cancel it, resume it, kill it.
//!
//! The answer waits at the barrier. If a rollback takes the order with it, the order is carried out again.

use super::Workflows;
use crate::{
    Failure, HandlerId, Response, RunId, RunOrder, ShardRequest, Unavailable,
    application::{KEY_BYTES, Occurrence},
    context::Context,
    message::ClientId,
    shard::executor::{Executor, Then},
    state_machine::{EndedRun, Ending, Start},
};

const MOST_UNREAD_SIGNALS: usize = 1_000;
const LARGEST_SIGNAL_BYTES: usize = 64 << 10;

impl Workflows {
    pub fn take_order(
        &mut self,
        client: ClientId,
        (workflow, id): (HandlerId, String),
        order: RunOrder,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        if id.len() > KEY_BYTES {
            return context.respond(client, Response::NotFound);
        }
        let key = Start::key(workflow, &id);
        let Some(run) = self.unfinished_run(&key, executor, context) else {
            return match executor.past_of(&key, &mut context.store).0 {
                Some(EndedRun { ending: Ending { outcome, rollbacks, .. }, .. }) => {
                    context.respond(client, Response::Ended { outcome, rollbacks });
                }
                None => executor.vouch(client, Response::NotFound, context),
            };
        };
        let request = ShardRequest::Order { workflow, id, order: order.clone() };
        let ending = &self.run(run).progress;
        let ending = ending.ending.is_some().then(|| ending.tag.clone());
        if let Some(doubt) = self.doubt_about_start(run, executor.head()).or(ending) {
            return executor.wait(doubt, false, Then::Ask { client, request }, context);
        }
        let response = self.carry_out(run, order, executor, context);
        let point = executor.fresh_point(context);
        let tag = self.run(run).progress.tag.clone().with(point);
        executor.wait(tag, false, Then::Respond { client, response, request: Some(request) }, context);
    }

    fn carry_out(&mut self, id: RunId, order: RunOrder, executor: &mut Executor, context: &mut Context) -> Response {
        let refuse = |why: &str| Response::Answer(Err(Failure::new(why)));
        let progress = &mut self.run(id).progress;
        match order {
            RunOrder::Signal { name, id: signal_id, value } => {
                let Some(execution) = &progress.execution else {
                    return refuse("the workflow is paused, and takes signals again once it is mended");
                };
                let bytes = name.len() + signal_id.len() + value.len();
                if execution.inbox().has_signal(&signal_id) {
                    return Response::Done;
                } else if bytes > LARGEST_SIGNAL_BYTES {
                    return refuse("a signal may have 64 KiB at most");
                } else if !execution.usage().has_room_for_line(bytes) {
                    return refuse("the workflow's journal is full");
                } else if execution.inbox().unread() >= MOST_UNREAD_SIGNALS {
                    return Response::Unavailable(Unavailable::Overloaded);
                }
                self.occur(id, Occurrence::Signal { name, id: signal_id, value }, executor, context);
            }
            RunOrder::UnreadableSignal { id } => {
                if !progress.execution.as_ref().is_some_and(|execution| execution.inbox().has_signal(&id)) {
                    return refuse("the signal cannot be read");
                }
            }
            RunOrder::Cancel if progress.can_be_cancelled() => {
                self.occur(id, Occurrence::Cancelled { by: None }, executor, context);
            }
            RunOrder::Resume if progress.paused.is_some() => {
                self.replay_runs(|run| run == id, executor, context);
                self.catch_up(id, executor, context);
                if let Some(why) = &self.run(id).progress.paused {
                    return refuse(&format!("it paused again: {why}"));
                }
            }
            RunOrder::Kill => {
                self.kill(id, executor, context);
                let Ending { outcome, rollbacks, .. } = self.run(id).progress.ending.clone().expect("it was killed");
                return Response::Ended { outcome, rollbacks };
            }
            RunOrder::Cancel | RunOrder::Resume => {}
            RunOrder::Describe => {
                let report = self.describe_run(id, executor.head(), context);
                self.slice.spend(report.journal.len(), context);
                return Response::Runs { runs: vec![report], next: None };
            }
        }
        Response::Done
    }
}
