//! Which services a seed leaves to workers, and what befalls those workers.

use tidewater_protocol::{Application, MILLISECOND, Micros, SECOND};

use super::{Plan, Run};
use crate::{Dice, WorkerId, WorkerPlan, Workload};

#[derive(Clone, Copy)]
pub(super) enum WorkerFault {
    Kill,
    KillAll,
    Pause,
    HoldReplies,
    Disconnect,
    /// A deploy: another starts, and this one drains.
    Replace,
    /// These two end a fault.
    Resume(WorkerId),
    Restart,
}

const MENU: [WorkerFault; 6] = {
    use WorkerFault::*;
    [Kill, KillAll, Pause, HoldReplies, Disconnect, Replace]
};

/// Half of all seeds have no linked code. In the rest, chains pass between both kinds.
pub(super) fn draw_worker_plan(dice: &mut Dice, application: &Application) -> WorkerPlan {
    let (share, surely) = (dice.pick(&[0.5, 1.0]), dice.pick(application.services()));
    let services = application.services().iter().copied().filter(|&service| service == surely || dice.chance(share));
    let services: Vec<_> = services.collect();
    WorkerPlan {
        count: dice.pick(&[1, 2, 2, 3]),
        latency: dice.magnitude(20..=20 * MILLISECOND),
        window: dice.pick(&[2, 8, 256, 256]),
        ..WorkerPlan::of(&services)
    }
}

impl<W: Workload> Run<W> {
    /// For a burst of requests that begins after this delay. Nothing happens here without workers, not even a throw of the dice.
    pub(super) fn plan_worker_fault(&mut self, delay: Micros, burst_span: Micros) {
        if self.has_workers && self.dice.chance(0.5) {
            let (delay, fault) = (delay + self.dice.within(0..=2 * burst_span), self.dice.pick(&MENU));
            self.plan(delay, Plan::StrikeWorker(fault));
        }
    }

    pub(super) fn strike_worker(&mut self, fault: WorkerFault) {
        let workers = self.cluster.workers();
        // A node closes a connection that has been silent for 10 s.
        let span = if self.dice.chance(0.05) { 12 * SECOND } else { self.fault_span() };
        let sequel = match (fault, (!workers.is_empty()).then(|| self.dice.pick(&workers))) {
            (WorkerFault::Resume(worker), _) => return self.cluster.resume_worker(worker),
            (WorkerFault::Restart, _) | (_, None) => {
                self.draw_build();
                return self.cluster.start_missing_workers();
            }
            (WorkerFault::Disconnect, Some(victim)) => return self.cluster.disconnect_worker(victim),
            (WorkerFault::Replace, Some(victim)) => {
                self.cluster.drain_worker(victim);
                return self.strike_worker(WorkerFault::Restart);
            }
            (WorkerFault::Kill, Some(victim)) => {
                self.cluster.kill_worker(victim);
                WorkerFault::Restart
            }
            (WorkerFault::KillAll, _) => {
                workers.into_iter().for_each(|worker| self.cluster.kill_worker(worker));
                WorkerFault::Restart
            }
            (WorkerFault::Pause, Some(victim)) => {
                self.cluster.pause_worker(victim);
                WorkerFault::Resume(victim)
            }
            (WorkerFault::HoldReplies, Some(victim)) => {
                self.cluster.hold_replies(victim);
                WorkerFault::Resume(victim)
            }
        };
        self.plan(span, Plan::StrikeWorker(sequel));
    }
}
