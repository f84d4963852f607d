//! A thread's part in its node's [`health`](crate::health). The main thread has the detector, and tells the others.

use std::sync::Arc;

use super::{ShardThread, distance::Distance};
use crate::{
    Event, Input, MILLISECOND, Message, Micros, NodeId, Output, ThreadId,
    context::Context,
    health::{Detector, Health, Ping, Pong},
};

pub struct Pinger {
    detector: Detector,
    /// The versions of the layout and of the shards' descriptors from which the peers were last worked out.
    peers_as_of: Option<(usize, u64)>,
    distance: Distance,
}

impl Pinger {
    pub fn for_main_thread(context: &Context) -> Option<Pinger> {
        let detector = Detector::new(context.boot, &context.settings, context.now);
        (context.thread == ThreadId::MAIN).then_some(Pinger {
            detector,
            peers_as_of: None,
            distance: Distance::default(),
        })
    }

    pub fn link_lost(&mut self, peer: NodeId, now: Micros) {
        self.detector.link_lost(peer, now);
    }

    fn find_peers(&mut self, context: &Context) {
        let versions = (context.layout.version as usize, context.fates.version());
        if self.peers_as_of.replace(versions) != Some(versions) {
            let groups = context.layout.shard_ids().map(|shard| &context.fates.descriptor(shard).members);
            let own = groups.filter(|members| members.includes(context.id));
            let peers = own.flat_map(|members| members.all()).filter(|&node| node != context.id);
            let is_distant = |node| context.layout.zone_of(node) != context.layout.zone_of(context.id);
            self.detector.watch(peers.collect(), is_distant);
        }
    }
}

impl ShardThread {
    pub(super) fn next_pings(&self) -> Micros {
        self.pinger.as_ref().map_or(Micros::MAX, |pinger| pinger.detector.next_round())
    }

    #[inline(never)]
    pub(super) fn ping_if_due(&mut self) {
        let context = &mut self.context;
        let Some(pinger) = self.pinger.as_mut().filter(|it| context.now >= it.detector.next_round()) else { return };
        pinger.find_peers(context);
        let own_flush = self.log.queue().latency(context.now);
        let in_flight = self.log.queue().in_flight();
        for (peer, ping) in pinger.detector.round((own_flush, in_flight), context.is_busy(), context.now) {
            context.send(peer, Message::Ping(Ping { verdicts: context.quarantine.digest(), ..ping }));
        }
        let health = pinger.detector.health();
        if health != *context.health {
            let health = Arc::new(health);
            for (node, ailment) in health.changes_since(&context.health) {
                context.report(Event::PeerHealth { node, ailment });
            }
            for thread in context.router.threads().skip(1) {
                context.emit(Output::Local { thread, input: Input::Health(health.clone()) });
            }
            self.take_health(health);
        }
    }

    pub(super) fn take_health(&mut self, health: Arc<Health>) {
        self.context.set_health(health);
        self.replicas.for_each(|replica| replica.mind_health(&self.context));
    }

    /// The answer vouches for every thread, but waits for none: they may be busy.
    pub(super) fn take_ping(&mut self, from: NodeId, ping: Ping) {
        let context = &mut self.context;
        self.pinger.iter_mut().for_each(|pinger| pinger.detector.take_ping(from, ping, context.now));
        if ![0, ping.verdicts].contains(&context.quarantine.digest()) {
            context.send(from, Message::Verdicts(context.quarantine.verdicts(context.now)));
        }
        let mut others = self.pulses.iter().skip(1);
        if others.all(|pulse| pulse.stalled_for(context.now) < context.settings.election_timeout) {
            let flush = self.log.queue().latency(context.now);
            let pong = Pong {
                memory_mebibytes: (context.memory >> 20).try_into().unwrap_or(u32::MAX),
                retention: context.settings.retention,
                is_retention_given: context.settings.is_retention_given,
                boot: ping.boot,
                sent: ping.sent,
                flush,
                is_behind: self.pulses.iter().any(|pulse| pulse.is_behind()),
                has_blocked_call: self.pulses[0].has_blocked_call(),
                is_stopping: context.is_leaving,
            };
            context.send(from, Message::Pong(pong));
        }
    }

    pub(super) fn take_pong(&mut self, from: NodeId, pong: Pong) {
        let now = self.context.now;
        self.pinger.iter_mut().for_each(|pinger| pinger.detector.take_pong(from, pong, now));
        if pong.boot == self.context.boot {
            self.take_round_trip(from, now.saturating_sub(pong.sent));
        }
    }

    pub(super) fn take_round_trip(&mut self, node: NodeId, took: Micros) {
        let context = &mut self.context;
        let Some(Pinger { distance, .. }) = &mut self.pinger else { return };
        distance.add(node, took, context.is_busy());
        let round_trip = distance.mean_round_trip();
        // The other threads are not woken for a small change.
        if round_trip.abs_diff(context.round_trip) > context.round_trip / 4 + 2 * MILLISECOND {
            context.set_round_trip(round_trip);
            for thread in context.router.threads().skip(1) {
                context.emit(Output::Local { thread, input: Input::RoundTrip(round_trip) });
            }
        }
    }
}
