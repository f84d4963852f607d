//! What takes a worker time: its outside calls, and the handlers that are declared slow.

use std::future::pending;

use tidewater_protocol::{
    MILLISECOND, Micros, NodeId,
    worker_core::{CallJob, StepJob},
};

use super::{ForWorker, WorkerId};
use crate::{
    Cluster,
    cluster::{CallUnderWay, Due, outside::answer_at_once},
};

/// How long a supervisor takes to replace a worker that a handler has killed.
const RESTART_AFTER: Micros = 100 * MILLISECOND;

/// What a slow handler does each time that it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    /// It comes to its next read, or to its end, after so long.
    Takes(Micros),
    /// It never returns. Its worker goes on with other requests.
    Hangs,
    /// It ends its worker's process, which a supervisor then replaces.
    KillsWorker,
}

impl Cluster {
    pub(super) fn begin_slow_step(&mut self, id: WorkerId, job: StepJob) {
        match (self.workers.plan.conduct)(job.input()) {
            Conduct::Takes(time) => self.tell_worker(id, time, ForWorker::Step(job)),
            Conduct::Hangs => {}
            Conduct::KillsWorker => {
                // What the worker has written by now still arrives.
                self.agenda.add(self.now, Due::WorkerDeath(id));
                self.agenda.add(self.now + RESTART_AFTER, Due::WorkerRestart);
            }
        }
    }

    pub(super) fn begin_workers_call(&mut self, id: WorkerId, job: CallJob, call: CallUnderWay) {
        let (node, call) = (call.from, ForWorker::Call(Box::new((job, call))));
        if self.host(node).held_calls.is_some() {
            return self.workers.held_calls.push((node, id, call));
        }
        let delay = self.dice.within(1..=self.conditions.outside_time);
        self.tell_worker(id, delay, call);
    }

    pub(in crate::cluster) fn release_workers_calls(&mut self, of: NodeId) {
        let released: Vec<_> = self.workers.held_calls.extract_if(.., |(node, ..)| *node == of).collect();
        released.into_iter().for_each(|(_, id, call)| self.tell_worker(id, 0, call));
    }

    pub(super) fn make_workers_call(&mut self, id: WorkerId, job: CallJob, call: CallUnderWay) {
        let (unclear, dropped_after) = (job.unclear("no answer came"), call.dropped_at().saturating_sub(self.now));
        let (delay, progress) = if self.dice.chance(self.conditions.outside_trouble) {
            let timeout = self.draw_timeout_of_call();
            self.lose_or_delay(call);
            (timeout, unclear)
        } else {
            self.note_arrival(&call);
            let answered = answer_at_once(job.run(pending::<()>()));
            let delay = self.outside_done_at() - self.now + self.dice.within(1..=self.conditions.outside_time);
            if delay <= dropped_after { (delay, answered) } else { (dropped_after, unclear) }
        };
        self.tell_worker(id, delay, ForWorker::Progress(progress));
    }
}
