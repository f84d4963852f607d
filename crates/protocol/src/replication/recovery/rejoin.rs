//! How a restarted replica earns back its vote.
//!
//! Until then it takes no part in Raft: it sends reports, and the leader answers each with the entries that it lacks.
//! On the first report of a new boot, the leader appends an entry. No earlier boot can have acknowledged that entry
//! and this boot will not, so its commit proves that a majority still follows this leader without this replica. A replica
//! that holds the log up to that entry holds everything that it ever acknowledged, and every vote that it ever cast is
//! spent. That is why messages of earlier boots need no fencing.

use super::{CommitProbe, Recovery, divergence::contradicts};
use crate::{
    Event, Incarnation, Micros, NodeId,
    context::Context,
    log::EntryId,
    message::{CatchUp, RaftKind, RaftMessage, ReplicaMessage},
    replication::{
        consensus::{AfterFlush, Consensus},
        snapshot::Checkpoints,
    },
};

/// What the replica must do after a catch-up.
#[derive(PartialEq, Eq)]
#[must_use]
pub enum Next {
    GoOn,
    /// Preserve its data and begin empty, since an override has given up some of its commits.
    StartOver,
}

impl Recovery {
    pub fn overhear(&mut self, from: NodeId, message: &RaftMessage) {
        if message.is_from_leader() {
            self.overheard = Some(from);
        }
    }

    pub fn keep_quiet_until(&mut self, time: Micros) {
        self.quiet_until = time;
    }

    pub fn report_if_leaderless(&self, consensus: &Consensus, context: &mut Context) {
        if (!self.may_vote || !self.has_leader(consensus, context)) && context.now >= self.quiet_until {
            self.report(consensus, context);
        }
    }

    pub fn report(&self, consensus: &Consensus, context: &mut Context) {
        let report = self.own_report(consensus, context);
        let leaders = self.overheard.into_iter().chain([context.leader_of(self.shard)]);
        // An old disk names old members. The present ones make themselves known by their own reports.
        let askers = self.recent_reporters(context);
        let mut peers: Vec<NodeId> = report.members.replicas().chain(leaders).chain(askers).collect();
        if report.has_diverged {
            peers.extend(context.fates.descriptor(self.shard).members.replicas());
        }
        peers.sort_unstable();
        peers.dedup();
        peers.retain(|&peer| peer != context.id);
        for peer in peers {
            context.send_to_replica(peer, self.shard, ReplicaMessage::Report(report.clone().into()));
        }
    }

    pub fn report_to(&self, peer: NodeId, consensus: &Consensus, context: &mut Context) {
        context.send_to_replica(peer, self.shard, ReplicaMessage::Report(self.own_report(consensus, context).into()));
    }

    pub fn catch_up(
        &mut self,
        from: NodeId,
        catch_up: CatchUp,
        consensus: &mut Consensus,
        checkpoints: &mut Checkpoints,
        context: &mut Context,
    ) -> Next {
        if self.may_vote || catch_up.boot != self.boot || catch_up.append.kind != RaftKind::Append {
            return Next::GoOn;
        }
        if !contradicts(&catch_up.append, consensus) {
            if self.preserve_what_is_overwritten(&catch_up.append, consensus, checkpoints, context) {
                self.append(from, catch_up, consensus, context);
            }
        } else if self.overrides.has_missed_one(consensus) {
            return Next::StartOver;
        } else if catch_up.may_vote_at.is_some() {
            // Until then, the sender could be a deposed leader whose successor this disk has forgotten.
            self.stop_diverged(from, consensus, context);
        }
        Next::GoOn
    }

    fn append(&mut self, leader: NodeId, catch_up: CatchUp, consensus: &mut Consensus, context: &Context) {
        self.remember_empty_disk(consensus);
        let before = (consensus.last(), consensus.commit());
        let Some(agreed) = consensus.append_silently(leader, catch_up.append, context.now) else { return };
        (self.heard_leader, self.helped) = (context.now, Some(context.now));
        if catch_up.may_vote_at.is_some_and(|index| index <= agreed) {
            consensus.set_damaged(false);
            consensus.once_flushed(AfterFlush::RegainVote { term: consensus.term() });
        } else if before != (consensus.last(), consensus.commit()) {
            consensus.once_flushed(AfterFlush::Report);
        } else {
            return;
        }
        self.quiet_until = context.now + context.settings.flush + context.settings.tick();
    }

    /// Follows a leader that offers a snapshot in place of entries.
    pub fn follow_offer(&mut self, leader: NodeId, term: Incarnation, consensus: &mut Consensus, now: Micros) {
        self.remember_empty_disk(consensus);
        consensus.follow_silently(leader, term, now);
        (self.heard_leader, self.helped) = (now, Some(now));
    }

    pub fn regain_vote(&mut self, term: Incarnation, consensus: &mut Consensus, context: &mut Context) {
        if term != consensus.term() || self.may_vote {
            return;
        }
        (self.may_vote, self.is_empty) = (true, false);
        self.overrides.drop_order();
        // Until a winner's disk has lost its mark, a restart would count it among the bad ones again.
        match consensus.is_damaged() {
            true => consensus.once_flushed(AfterFlush::TellOfVote),
            false => context.report(Event::Trusted { shard: self.shard }),
        }
        consensus.set_damaged(false);
        self.acknowledgements.begin_at(EntryId { term, index: consensus.last().index });
        consensus.forgo_vote();
        self.elections.forget_reports();
        self.commit_probe = CommitProbe::default();
        consensus.acknowledge_log();
    }
}
