//! A signal that first starts its workflow, unless that exists. The start and the signal are in one log entry.

use bytes::Bytes;

use super::{Workflows, orders::LARGEST_SIGNAL_BYTES, progress::Progress};
use crate::{
    Failure, Response, RunOrder, Unavailable,
    context::Context,
    shard::{admission::Decision, executor::Executor},
    state_machine::{Start, Stored},
};

impl Workflows {
    /// Leaves the `signal` to be taken like any other, which finds it there already if this has started the run. An error is
    /// the answer to the client.
    pub(super) fn start_for_signal(
        &mut self,
        key: &Bytes,
        (input, signal): (Bytes, &RunOrder),
        executor: &mut Executor,
        context: &mut Context,
    ) -> Result<(), Response> {
        if matches!(signal, RunOrder::Signal { name, id, value, .. } if name.len() + id.len() + value.len() > LARGEST_SIGNAL_BYTES)
        {
            return Err(Response::Answer(Err(Failure::new("a signal may have 64 KiB at most"))));
        } else if self.by_key.contains_key(key) {
            return Ok(());
        }
        let Stored::Nothing(listed) = executor.state_machine().stored(key, &mut context.store) else { return Ok(()) };
        if context.are_disks_short {
            return Err(Response::Unavailable(Unavailable::DisksFull));
        }
        let start = Start::by_client(key.clone(), input, None, listed);
        let hops = || Progress::try_out(self.shard, &start, context).hops(context).collect();
        match self.admission.decide(start.workflow(), self.places_taken(context), hops, context) {
            Decision::Start => {}
            Decision::Wait(..) => return Err(Response::Unavailable(Unavailable::SlowShard)),
            Decision::Refuse(why) => return Err(Response::Unavailable(why)),
        }
        let run = self.start_run(start, None, executor, context);
        if !self.run(run).progress.phase.has_ended() {
            self.carry_out(run, signal.clone(), executor, context);
        }
        Ok(())
    }
}
