//! A signal that first starts its workflow, unless that exists. The start and the signal are in one log entry.

use bytes::Bytes;

use super::{Workflows, orders::LARGEST_SIGNAL_BYTES, progress::Progress};
use crate::{
    Aim, Failure, Response, RunOrder, ShardRequest, Unavailable,
    context::Context,
    message::ClientId,
    shard::{
        admission::{Decision, Waiter},
        executor::Executor,
    },
    state_machine::{Start, Stored},
};

impl Workflows {
    /// Gives back the plain signal if its id has a run, and that has yet to be told. Otherwise this answers the client.
    pub(super) fn start_for_signal(
        &mut self,
        client: ClientId,
        key: &Bytes,
        (order, aim): (RunOrder, Option<Aim>),
        executor: &mut Executor,
        context: &mut Context,
    ) -> Option<RunOrder> {
        let RunOrder::SignalWithStart { input, name, id, value, body } = order.clone() else { return Some(order) };
        let bytes = name.len() + id.len() + value.len();
        let signal = RunOrder::Signal { name, id, value, body };
        if bytes > LARGEST_SIGNAL_BYTES {
            context.respond(client, Response::Answer(Err(Failure::new("a signal may have 64 KiB at most"))));
            return None;
        } else if self.by_key.contains_key(key) {
            return Some(signal);
        }
        let Stored::Nothing(listed) = executor.state_machine().stored(key, &mut context.store) else {
            return Some(signal);
        };
        let target = self.aim_for(key, &signal, None, context);
        if context.are_disks_short {
            context.respond(client, Response::Unavailable(Unavailable::DisksFull));
            return None;
        } else if aim != Some(target) {
            context.respond(client, self.offer_aim(target, key, &signal, context));
            return None;
        }
        let start = Start::by_client(key.clone(), input, None, listed);
        let request =
            ShardRequest::Order { workflow: start.workflow(), id: start.id().into(), order: Box::new(order), aim };
        let hops = || Progress::try_out(self.shard, &start, context).hops(context).collect();
        match self.admission.decide(start.workflow(), self.places_taken(context), hops, context) {
            Decision::Start => {
                let run = self.start_run(start, None, executor, context);
                if self.run(run).progress.phase.has_ended() {
                    return Some(signal);
                }
                let response = self.carry_out(run, signal, executor, context);
                self.respond_once_durable(run, client, (request, response), executor, context);
            }
            Decision::Wait(shard, route) => {
                let waiter = Waiter { client, request, bytes: bytes + start.input.len(), route, since: context.now };
                self.admission.wait(shard, waiter, context);
            }
            Decision::Refuse(why) => context.respond(client, Response::Unavailable(why)),
        }
        None
    }
}
