//! Faults for a cluster that logs its chains once.
//!
//! A record is with its carrier alone for a few flushes, and a rescue takes no longer. Faults at random times would seldom meet
//! either, so these strike just after a record was stamped, and at the steps of the recovery that follows.

use tidewater_protocol::{MILLISECOND, Micros, SECOND, ShardId};

use super::{
    Plan, Run,
    faults::{Fault, Sequel, drain},
};
use crate::{Link, Occasion, Workload};

/// What happens to a shard that has just stamped a record.
#[derive(Clone, Copy, Debug)]
enum Ambush {
    /// Its disks save nothing more, and it loses power once the call or the reply may have left.
    PowerCut,
    /// Its leader is cut off from its followers, and goes on stamping while they replace it.
    Deposition,
    /// It loses power while its chains are held up, so that they reach the carrier about when the fence does.
    LateChains,
    /// Its leader is told to hand over, or to stop.
    Handover,
}

/// What follows for the shard or its carrier.
#[derive(Clone, Copy, Debug)]
enum Aftermath {
    None,
    CarrierFails,
    /// The carrier's disks stall, and then it loses power with the line or the fence unsaved.
    CarrierLosesWork,
    /// Whoever next carries, fences or closes dies in that turn.
    CrashInRescue(Occasion),
    /// The next leader saves nothing of its rescue, and loses power.
    RescueIsLost,
    /// Any fault of the usual menu strikes one of the two.
    Other,
}

#[derive(Default)]
pub(super) struct Ambushes {
    left: u64,
    /// One ambush plays out before the next begins.
    not_before: Micros,
    /// The shard whose next rescue is to be lost.
    doomed_rescue: Option<ShardId>,
    /// The chance that a node restarts with the setting off.
    eager_chance: f64,
}

impl<W: Workload> Run<W> {
    /// A shard stamps nothing until it has leased a carrier, so some work comes between the storm's bursts too.
    pub(super) fn plan_ambushes_of_records(&mut self, storm: Micros) {
        self.record_ambushes.left = self.dice.within(1..=10);
        self.record_ambushes.eager_chance = self.dice.pick(&[0.0, 0.0, 0.0, 0.3]);
        for _ in 0..self.dice.within(10..=60) {
            let delay = self.dice.within(0..=storm);
            self.plan(delay, Plan::SendNew);
        }
    }

    pub(super) fn end_ambushes_of_records(&mut self) {
        self.record_ambushes = Ambushes::default();
    }

    /// An operator may turn the setting on or off at any restart.
    pub(super) fn draw_log_once(&mut self) {
        if self.record_ambushes.eager_chance > 0.0 {
            let is_eager = self.dice.chance(self.record_ambushes.eager_chance);
            self.cluster.set_log_once(!is_eager);
        }
    }

    pub(super) fn ambush_record(&mut self, shard: ShardId, carrier: ShardId) {
        let Ambushes { left, not_before, .. } = self.record_ambushes;
        if left == 0 || self.cluster.now() < not_before || !self.dice.chance(0.3) {
            return;
        }
        let pause = self.fault_span();
        (self.record_ambushes.left, self.record_ambushes.not_before) = (left - 1, self.cluster.now() + pause);
        let ambushes = [Ambush::PowerCut, Ambush::PowerCut, Ambush::Deposition, Ambush::LateChains, Ambush::Handover];
        let (ambush, span) = (self.dice.pick(&ambushes), 4 * self.cluster.settings().flush + 10 * MILLISECOND);
        self.cluster.note(|_| format!("fault: {ambush:?} of {shard:?}, which has stamped a record for {carrier:?}"));
        self.send_a_few(span);

        let (members, leader) = (self.cluster.members(shard), Vec::from_iter(self.cluster.leader(shard)));
        let stall = self.dice.within(span / 4..=span);
        match ambush {
            Ambush::PowerCut => self.cut_power_after(stall, members),
            Ambush::Deposition => {
                self.separate(leader, self.cluster.followers(shard));
                self.send_a_few(SECOND / 2);
            }
            Ambush::LateChains => {
                let receivers = Vec::from_iter(self.cluster.leader(carrier));
                self.cluster.set_links(&leader, &receivers, Link::Held);
                self.mend_later(Sequel::OpenLinks(leader, receivers));
                self.cut_power_after(stall, members);
            }
            Ambush::Handover if self.dice.chance(0.5) => {
                self.send(drain(leader.clone(), true));
                self.plan(SECOND, Plan::FollowUp(Sequel::Undrain(leader)));
            }
            Ambush::Handover => {
                leader.iter().for_each(|&node| self.cluster.leave(node));
                self.mend_later(Sequel::Crash(leader));
            }
        }
        self.plan_aftermath((shard, carrier), stall);
    }

    fn plan_aftermath(&mut self, (shard, carrier): (ShardId, ShardId), stall: Micros) {
        let occasion = self.dice.pick(&Occasion::OF_A_RESCUE);
        let aftermath = self.dice.pick(&[
            Aftermath::None,
            Aftermath::CarrierFails,
            Aftermath::CarrierLosesWork,
            Aftermath::CrashInRescue(occasion),
            Aftermath::RescueIsLost,
            Aftermath::Other,
        ]);
        self.cluster.note(|_| format!("fault to follow: {aftermath:?}"));
        let delay = if self.dice.chance(0.5) { self.dice.within(0..=2 * stall) } else { stall + self.fault_span() };
        match aftermath {
            Aftermath::None => {}
            Aftermath::CarrierFails => {
                let victims =
                    self.dice.pick(&[self.cluster.members(carrier), Vec::from_iter(self.cluster.leader(carrier))]);
                self.plan(delay, Plan::FollowUp(Sequel::Crash(victims)));
            }
            Aftermath::CarrierLosesWork => self.plan(delay, Plan::StrikeAt(carrier, Fault::LoseUnsavedWork)),
            Aftermath::CrashInRescue(occasion) => self.lie_in_wait(occasion),
            Aftermath::RescueIsLost => self.record_ambushes.doomed_rescue = Some(shard),
            Aftermath::Other => {
                let (victim, fault) = (self.dice.pick(&[shard, carrier]), self.dice.pick(&Fault::MENU));
                self.plan(delay, Plan::StrikeAt(victim, fault));
            }
        }
    }

    pub(super) fn ambush_rescue(&mut self, shard: ShardId) {
        if self.record_ambushes.doomed_rescue.take_if(|doomed| *doomed == shard).is_some() {
            let stall = self.dice.magnitude(MILLISECOND..=60 * MILLISECOND);
            self.cut_power_after(stall, self.cluster.members(shard));
        }
    }

    fn send_a_few(&mut self, span: Micros) {
        for _ in 0..self.dice.within(0..=8) {
            let delay = self.dice.within(0..=span);
            self.plan(delay, Plan::SendNew);
        }
    }
}
