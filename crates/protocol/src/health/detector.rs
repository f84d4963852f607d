//! Pinging the peers, and judging each against the others. What all of them do alike is nobody's fault.
//!
//! A peer is slow if its answers are late now, and over the last minute have lost several times as much as the other
//! peers'. Among quiet machines that takes a fraction of a second. Among crowded ones it takes a difference that lasts.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use smallvec::SmallVec;

use super::{
    Health, HealthFault, Ping, Pong,
    own_disk::OwnDisk,
    peer::{Peer, fade},
    view::PeerHealth,
};
use crate::{Micros, NodeId, SECOND, Settings};

/// Waking up is what an idle node's time goes on, and nobody waits for its shards. So it sends one ping in this many
/// intervals, however many peers it has.
const IDLE_SLOWDOWN: u64 = 5;

/// On a crowded host or a bad network, patience grows to this many times the longest harmless wait, up to a limit.
const MARGIN: u64 = 3;
const MOST_STRETCH: u64 = 15;
/// Where answers are often late, the next delay may be far longer than any so far. So this part of the other peers'
/// lateness is added.
const PART_OF_LATENESS: u64 = 4;

/// How many times the others' lateness makes a peer slow. Half as much keeps it so.
const MUCH_WORSE: u64 = 4;

/// A stall of this node's own that is longer says nothing about the usual ways of its host.
const LONGEST_STALL: Micros = SECOND / 2;

/// Two followers are a quorum, so a slow disk delays nobody at first, and a passing stall is not worth a handover.
const DISK_PATIENCE: Micros = SECOND;

/// The slowest sync that a shard waits for.
const HUNG_AFTER: Micros = 20 * SECOND;
/// The usual back-off of elections is too short for a disk that is so slow.
pub const VERY_SLOW_FLUSH: Micros = 5 * SECOND;

/// How many times as long a busy node waits for the answer of a peer that still sends, and so is neither dead nor paused.
const BUSY_STRETCH: u64 = 5;

pub struct Detector {
    boot: u64,
    interval: Micros,
    least_patience: Micros,
    peers: BTreeMap<NodeId, Peer>,
    last_round: Micros,
    next_round: Micros,
    /// The longest that this node has lately been kept from running.
    own_stall: Micros,
    own_disk: OwnDisk,
    has_work: bool,
    is_busy: bool,
}

impl Detector {
    pub fn new(boot: u64, settings: &Settings, now: Micros) -> Detector {
        let (interval, least_patience) = (settings.ping_interval(), settings.least_silence());
        Detector {
            boot,
            interval,
            least_patience,
            peers: BTreeMap::new(),
            last_round: now,
            next_round: now,
            own_stall: 0,
            own_disk: OwnDisk::default(),
            has_work: false,
            is_busy: false,
        }
    }

    /// A peer `is_distant` if it is in another zone.
    pub fn watch(&mut self, nodes: BTreeSet<NodeId>, is_distant: impl Fn(NodeId) -> bool) {
        self.peers.retain(|node, _| nodes.contains(node));
        nodes.into_iter().for_each(|node| self.peers.entry(node).or_default().is_distant = is_distant(node));
    }

    pub fn next_round(&self) -> Micros {
        self.next_round
    }

    /// Judges the peers, and gives the pings to send. `own_flush` is as in a [`Pong`], and `in_flight` has the flushes' numbers.
    ///
    /// A node that `is_busy` finds nobody slow. Its peers are probably as busy, and it could not take over their work.
    /// If one of them does hold up the cluster, this node will soon have time.
    pub fn round(
        &mut self,
        (own_flush, in_flight): (Micros, Range<u64>),
        is_busy: bool,
        now: Micros,
    ) -> Vec<(NodeId, Ping)> {
        // Time for which this node did not run is not counted against its peers, whose answers may be waiting to be read.
        let stall = now.saturating_sub(self.next_round);
        let time = now - self.last_round - stall;
        self.own_stall = fade(self.own_stall, time).max(if stall < LONGEST_STALL { stall } else { 0 });
        (self.has_work, self.is_busy) = (own_flush > 0, is_busy);
        // What an unwell node sees is its own doing, and no reason to be more patient with others.
        if self.peers.values().filter(|peer| peer.complaint.is_some()).count() > self.peers.len() / 2 {
            self.own_stall = 0;
            self.peers.values_mut().for_each(|peer| (peer.longest, peer.lateness) = (0, 0));
        }
        // Slow code can hold a flush back for one round, and the news of its end for another.
        let own_wait = self.own_disk.waited(in_flight, time).saturating_sub(2 * self.interval);
        for peer in self.peers.values_mut() {
            peer.pass(time);
            if peer.flush > 0 && own_wait > 4 * peer.flush + self.interval {
                peer.own_disk_lost = (peer.own_disk_lost + time).min(DISK_PATIENCE * 3 / 2);
            }
            if is_busy && peer.ailment.is_none_or(|it| it == HealthFault::Recovering) {
                (peer.answers_lost, peer.last_late_answer) = (0, 0);
            }
            if own_flush > 0 && peer.flush > 4 * own_flush + self.interval && !peer.is_unreachable() {
                peer.disk_lost = (peer.disk_lost + time).min(DISK_PATIENCE * 9 / 8);
            }
        }
        let verdicts = self.peers.iter().map(|(&node, peer)| (self.judge(node, peer, now), self.usual_lateness(node)));
        let verdicts: Vec<_> = verdicts.collect();
        let is_any_reachable = verdicts.iter().any(|(verdict, _)| !verdict.is_some_and(HealthFault::is_unreachable));
        for (peer, (verdict, usual_lateness)) in self.peers.values_mut().zip(verdicts) {
            peer.diagnose(verdict, is_any_reachable, usual_lateness, now);
        }
        let unwell = self.peers.values().filter(|peer| peer.ailment.is_some()).count();

        let (mut pings, idle_interval) = (vec![], self.idle_interval());
        for (&node, peer) in &mut self.peers {
            peer.single_out_among(unwell);
            let is_urgent = (self.has_work || peer.is_awaited()) && !peer.is_unreachable();
            if is_urgent || now >= peer.next_ping {
                peer.next_ping = now + idle_interval;
                pings.push((node, peer.ping(self.boot, now)));
            }
        }
        (self.last_round, self.next_round) = (now, now + self.interval);
        self.rest_if_idle();
        pings
    }

    pub fn take_ping(&mut self, from: NodeId, ping: Ping, now: Micros) {
        if let Some(peer) = self.peers.get_mut(&from) {
            (peer.pinged_us, peer.complaint, peer.singles_us_out) = (Some(now), ping.complaint, ping.singles_out);
            peer.clock.take_ping(ping, now);
            // It may be back, and be elected before the next slow ping would show that.
            if peer.ailment == Some(HealthFault::Silent) {
                (peer.next_ping, self.next_round) = (now, self.next_round.min(now));
            }
        }
    }

    pub fn take_pong(&mut self, from: NodeId, pong: Pong, now: Micros) {
        let others = self.well_peers_besides(from).map(|other| other.round_trip).min();
        let (usual, limit) = (2 * others.unwrap_or(0), self.slowness_limit(from));
        let Some(peer) = self.peers.get_mut(&from).filter(|_| pong.boot == self.boot) else { return };
        peer.memory = Some((pong.memory_mebibytes as usize) << 20);
        (peer.retention, peer.is_retention_given) = (Some(pong.retention), pong.is_retention_given);
        if let Some(wait) = peer.take_pong(pong, self.interval, now) {
            let usual = usual.max(2 * peer.distance());
            // Less than an interval is what a few long turns and an uneven network add.
            if wait > usual + self.interval {
                let lost = (wait - usual).min(limit * 2 / 3);
                peer.answers_lost = (peer.answers_lost + lost).min(limit * 9 / 8);
                (peer.lateness, peer.last_late_answer) = (peer.lateness + lost, now);
            }
        }
        self.rest_if_idle();
    }

    /// A killed process closes its sockets, so there is no need to wait for its silence.
    pub fn link_lost(&mut self, node: NodeId, now: Micros) {
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| !peer.is_unreachable()) {
            peer.lose_link(now);
            self.next_round = self.next_round.min(now);
        }
    }

    pub fn health(&self) -> Health {
        let known = self.peers.iter().filter(|(_, peer)| peer.answered.is_some() || peer.ailment.is_some());
        let health = |peer: &Peer| PeerHealth {
            ailment: peer.ailment,
            unreachable_since: peer.unreachable_since,
            has_quicker_disk: peer.own_disk_lost >= DISK_PATIENCE,
            has_lagging_disk: (self.least_patience..VERY_SLOW_FLUSH).contains(&peer.flush) && !peer.is_unreachable(),
            has_very_slow_disk: (VERY_SLOW_FLUSH..=HUNG_AFTER).contains(&peer.flush) && !peer.is_unreachable(),
            has_hung_disk: peer.flush > HUNG_AFTER && !peer.is_unreachable(),
            memory: peer.memory,
            retention: peer.retention,
            is_retention_given: peer.is_retention_given,
            pace: peer.clock.pace(self.last_round),
            complaint: peer.grievance().filter(|_| !peer.is_unreachable()),
        };
        Health(known.map(|(&node, peer)| (node, health(peer))).collect())
    }

    fn judge(&self, node: NodeId, peer: &Peer, now: Micros) -> Option<HealthFault> {
        let usual_lateness = self.usual_lateness(node);
        let hiccup = self.usual_hiccup(node).max(peer.longest).max(peer.last_round_trip);
        let still_sends = peer.still_sends(now.saturating_sub(2 * self.idle_interval()), self.least_patience / 2);
        let least = if self.is_busy && still_sends { BUSY_STRETCH * self.least_patience } else { 0 };
        let patience = self.patience(MARGIN * hiccup + usual_lateness.unwrap_or(0) / PART_OF_LATENESS).max(least);
        if peer.silence >= patience || (peer.is_unreachable() && peer.answered < Some(self.last_round)) {
            return Some(if still_sends { HealthFault::Unanswering } else { HealthFault::Silent });
        }
        // Slowness is relative to a peer that is fit to lead. So at most one node of three is shunned at a time, and
        // overload, which follows the leaders wherever they go, cannot drive them all onto one.
        let is_worse = |times| usual_lateness.is_some_and(|usual| peer.lateness >= times * usual);
        let answers_slowly = (peer.answers_lost >= self.slowness_limit(node) && is_worse(MUCH_WORSE))
            || (peer.is_still_late(now) && is_worse(MUCH_WORSE / 2));
        let has_slow_disk = peer.disk_lost >= DISK_PATIENCE
            && self.well_peers_besides(node).any(|other| MUCH_WORSE * other.disk_lost <= peer.disk_lost);
        answers_slowly
            .then_some(HealthFault::SlowAnswers)
            .or(has_slow_disk.then_some(HealthFault::SlowDisk))
            .or(peer.is_stopping.then_some(HealthFault::Stopping))
            .or((peer.has_blocked_call && self.well_peers_besides(node).next().is_some())
                .then_some(HealthFault::BlockedCall))
    }

    fn idle_interval(&self) -> Micros {
        IDLE_SLOWDOWN * self.interval * self.peers.len().max(1) as u64
    }

    /// With nothing to do and every answer in, the node can sleep until the next pings.
    fn rest_if_idle(&mut self) {
        if !self.has_work && self.peers.values().all(|peer| !peer.is_awaited() || peer.is_unreachable()) {
            let latest = self.last_round + self.idle_interval();
            self.next_round = self.peers.values().map(|peer| peer.next_ping).fold(latest, Micros::min);
        }
    }

    fn well_peers_besides(&self, node: NodeId) -> impl Iterator<Item = &Peer> {
        let is_well = |peer: &Peer| peer.ailment.is_none() && peer.answered.is_some();
        self.peers.iter().filter(move |(other, peer)| **other != node && is_well(peer)).map(|(_, peer)| peer)
    }

    /// The longest wait that well nodes other than this one have lately caused.
    fn usual_hiccup(&self, node: NodeId) -> Micros {
        self.well_peers_besides(node).map(|peer| peer.longest).fold(self.own_stall, Micros::max)
    }

    /// The median [lateness](Peer::lateness) of the well peers other than this one.
    fn usual_lateness(&self, node: NodeId) -> Option<Micros> {
        let mut all: SmallVec<[Micros; 8]> = self.well_peers_besides(node).map(|peer| peer.lateness).collect();
        all.sort_unstable();
        all.get(all.len().checked_sub(1)? / 2).copied()
    }

    fn patience(&self, wanted: Micros) -> Micros {
        wanted.clamp(self.least_patience, MOST_STRETCH * self.least_patience)
    }

    /// How much time a peer's answers must have lost for it to be called slow.
    fn slowness_limit(&self, node: NodeId) -> Micros {
        self.patience(MARGIN * self.usual_hiccup(node))
    }
}
