//! Restarting a group that has too few trusted replicas to elect a leader, as after a power loss or at its founding.
//!
//! A recovery election is an election that must be unanimous. Whatever was committed is on two disks, so with one bad
//! disk it is still on a good one, and that replica votes for no log that lacks it. Likewise, some good disk knows the
//! last term that had a leader, and a recovery election's term is above every voter's.
//!
//! That holds of one moment, and grants are given at different ones. So a recovery election asks only boots that had
//! reported before it was called: otherwise two disks that were never bad together could both be bad when they answer.

use std::{collections::BTreeMap, ops::Range};

use super::{
    Members, Replica, ReplicaMessage,
    consensus::AfterFlush,
    damage::has_too_many_bad_disks,
    message::{Grant, RecoveryElection, Report},
    overriding::OVERRIDE_TERMS,
};
use crate::{Event, Incarnation, Micros, NodeId, SECOND, ShardId, context::Context};

const WARNING_INTERVAL: Micros = 5 * SECOND;
/// How far a recovery election's term lies above all known ones. If too many disks are old, they may all have forgotten
/// some terms. Were one used again, nothing would tell its two logs apart, and their [`divergence`](super::divergence)
/// would go unseen.
const TERMS_SKIPPED: Range<Incarnation> = 100..1_000;

#[derive(Default)]
pub struct RecoveryElections {
    reports: BTreeMap<NodeId, (Report, Micros)>,
    open: Option<OpenElection>,
    /// The coordinator has never heard of a leader of this shard.
    may_found: bool,
    pub overridden_until: Micros,
    /// When the log was last told whom this replica waits for.
    warned: Micros,
}

struct OpenElection {
    term: Incarnation,
    span: Micros,
    closes: Micros,
    /// Each voter, with its grant.
    voters: BTreeMap<NodeId, Option<Grant>>,
}

impl RecoveryElections {
    /// They tell of a time before the present leader, and would turn its first handover into another recovery election.
    pub fn forget_reports(&mut self) {
        self.reports.clear();
    }

    /// A new recovery election voids the grants that are on their way, so each of a series stays open longer than the
    /// last, up to what syncs of ten seconds need.
    fn next_span(&self, context: &Context) -> Micros {
        let least = context.settings.election_span();
        let just_failed = self.open.as_ref().filter(|last| context.now < last.closes + least);
        just_failed.map_or(least, |last| (2 * last.span).min(64 * least))
    }

    pub fn recent_reporters(&self, context: &Context) -> impl Iterator<Item = NodeId> {
        let recent = self.reports.iter().filter(|(_, (_, at))| context.now - at < context.settings.election_span());
        recent.map(|(&node, _)| node)
    }
}

impl Replica {
    pub(super) fn take_report(&mut self, from: NodeId, report: Report, context: &mut Context) {
        let previous = self.recovery_elections.reports.insert(from, (report.clone(), context.now));
        if previous.is_none_or(|(previous, _)| previous.boot != report.boot) && !self.has_leader(context) {
            self.send(from, ReplicaMessage::Report(self.own_report(context)), context);
        }
        self.call_recovery_election_if_due(context);
    }

    pub fn waits_to_be_founded(&self) -> bool {
        self.consensus.last().index == 0 && !self.recovery_elections.may_found && !self.is_dormant()
    }

    pub fn allow_founding(&mut self, context: &mut Context) {
        self.recovery_elections.may_found = true;
        self.call_recovery_election_if_due(context);
    }

    pub(super) fn call_recovery_election_if_due(&mut self, context: &mut Context) {
        let is_open = self.recovery_elections.open.as_ref().is_some_and(|open| context.now < open.closes);
        if is_open || self.is_dormant() || self.has_leader(context) {
            return;
        }
        let own = self.own_report(context);
        if !self.may_stand(&own, context) {
            return;
        }
        let Some((term, voters)) = self.recovery_election_to_call(&own, context) else { return };
        let boots: Vec<u64> = voters.iter().map(|voter| self.recovery_elections.reports[voter].0.boot).collect();
        if context.now >= self.recovery_elections.overridden_until && !self.are_still_members(&voters, context) {
            return;
        }
        let term = if own.last.index == 0 { term } else { term + context.random.u64(TERMS_SKIPPED) };
        self.consensus.vote_in(term, context.id);
        for (&voter, voter_boot) in voters.iter().zip(boots) {
            let recovery_election =
                RecoveryElection { boot: self.boot, voter_boot, term, last: own.last, members: own.members.clone() };
            self.consensus.once_flushed(AfterFlush::Send(voter, ReplicaMessage::RecoveryElection(recovery_election)));
        }
        // Replicas that disagree on the members may both stand, and must not keep spoiling each other's recovery
        // elections.
        let span = self.recovery_elections.next_span(context);
        let closes = context.now + context.random.u64(span..span * 3 / 2);
        let voters = voters.into_iter().map(|it| (it, None)).collect();
        self.recovery_elections.open = Some(OpenElection { term, span, closes, voters });
    }

    /// Says whether someone other than this replica and these `others` has vouched for them, and asks if not.
    fn are_still_members(&mut self, others: &[NodeId], context: &mut Context) -> bool {
        let boot_ids =
            others.iter().map(|voter| self.recovery_elections.reports[voter].0.boot).fold(self.boot, u64::wrapping_add);
        if self.shard != ShardId::COORDINATOR {
            return self.consult_register(boot_ids, context);
        }
        self.commit_probe.allows(boot_ids, &self.consensus, context)
    }

    /// The nodes without which this replica, if it has no leader, sees no way to one.
    pub(super) fn awaited(&self, context: &Context) -> Vec<NodeId> {
        if self.has_leader(context) {
            return vec![];
        }
        let mut missing = self.consensus.newest_members().voters;
        missing.retain(|&voter| {
            voter != context.id && self.recovery_elections.recent_reporters(context).all(|it| it != voter)
        });
        if missing.is_empty() { self.commit_probe.awaited(&context.layout) } else { missing }
    }

    pub(super) fn warn_if_waiting(&mut self, context: &mut Context) {
        if context.now >= self.heard_leader.max(self.recovery_elections.warned) + WARNING_INTERVAL
            && let nodes = self.awaited(context)
            && !nodes.is_empty()
        {
            self.recovery_elections.warned = context.now;
            context.report(Event::Waiting { shard: self.shard, nodes });
        }
    }

    /// Anyone whom some log makes a voter may hold the best log, and then all the others wait for it.
    fn may_stand(&self, own: &Report, context: &Context) -> bool {
        let (in_force, is_voter) = (self.consensus.members(), |members: &Members| members.voters.contains(&context.id));
        let is_awaited = self.recovery_elections.reports.values().any(|(report, _)| is_voter(&report.members));
        is_voter(&own.members) || is_voter(in_force) || (in_force.joining == Some(context.id) && is_awaited)
    }

    /// The least term and the other voters, if a recovery election is needed and this replica would win it.
    fn recovery_election_to_call(&self, own: &Report, context: &Context) -> Option<(Incarnation, Vec<NodeId>)> {
        let span = context.settings.election_span();
        let heard = |node: &NodeId| {
            let (report, at) = self.recovery_elections.reports.get(node)?;
            // One from before the last leader would start a recovery election that spoils the election after a
            // handover.
            (context.now - at < span && *at >= self.heard_leader && !report.has_leader).then_some((*node, report))
        };
        let others = own.members.voters.iter().filter(|&&voter| voter != context.id);
        let reports: Vec<(NodeId, &Report)> = others.clone().filter_map(heard).collect();
        let is_complete = reports.len() == others.count();
        if !is_complete
            && (context.now >= self.recovery_elections.overridden_until || reports.len() + 1 < own.members.quorum())
        {
            return None;
        }

        let trusted = reports.iter().filter(|(_, report)| report.is_trusted).count() + usize::from(own.is_trusted);
        let election_has_failed = trusted <= reports.len() && context.now - self.heard_leader > 4 * span;
        // Among equal logs the first member stands, so that a new shard gets the leader that its layout names.
        let turn = |node| std::cmp::Reverse(own.members.voters.iter().take_while(|&&voter| voter != node).count());
        let is_best = reports.iter().all(|(node, report)| (report.last, turn(*node)) < (own.last, turn(context.id)));
        let known = context.fates.descriptor(self.shard).incarnation;
        // For the coordinator's own shard, the commit probe vouches instead.
        let may_start = own.last.index > 0
            || (self.recovery_elections.may_found && known == 0)
            || self.shard == ShardId::COORDINATOR;
        if !(trusted < own.members.quorum() || election_has_failed)
            || !is_best
            || !may_start
            || self.is_outdated(&own.members)
        {
            return None;
        }
        // Old members with two bad disks among them cannot tell that the shard has moved on. The register can.
        let has_moved_on =
            own.last.index > 0 && own.members.version < context.fates.descriptor(self.shard).members.version;
        if has_moved_on && context.now >= self.recovery_elections.overridden_until {
            return None;
        }
        let voters = reports.iter().map(|(_, report)| *report).chain([own]);
        if has_too_many_bad_disks(voters, own.members.quorum())
            && context.now >= self.recovery_elections.overridden_until
        {
            return None;
        }
        let highest = reports.iter().map(|(_, report)| report.term).fold(own.term.max(known), Incarnation::max);
        Some((
            highest + if is_complete { 1 } else { OVERRIDE_TERMS },
            reports.into_iter().map(|(node, _)| node).collect(),
        ))
    }

    pub(super) fn consider_recovery_election(&mut self, from: NodeId, recovery_election: RecoveryElection) {
        if recovery_election.voter_boot == self.boot
            && recovery_election.term > self.consensus.term()
            && recovery_election.last >= self.consensus.last()
            && !self.is_outdated(&recovery_election.members)
        {
            self.consensus.vote_in(recovery_election.term, from);
            // The winner admits its voters without waiting for a commit. That is sound only if none of them votes again
            // before it holds the winner's first entry, and so refuses every candidate of an earlier boot.
            self.rejoin.is_trusted = false;
            let RecoveryElection { boot: candidate_boot, term, .. } = recovery_election;
            let grant = Grant { candidate_boot, voter_boot: self.boot, term, last: self.consensus.last() };
            self.consensus.once_flushed(AfterFlush::Send(from, ReplicaMessage::Granted(grant)));
        }
    }

    pub(super) fn count_grant(&mut self, from: NodeId, grant: Grant, context: &mut Context) {
        let is_ours = grant.candidate_boot == self.boot && grant.term == self.consensus.term();
        let Some(open) = self.recovery_elections.open.as_mut().filter(|open| is_ours && open.term == grant.term) else {
            return;
        };
        open.voters.entry(from).and_modify(|granted| *granted = Some(grant.clone()));
        if open.voters.values().any(Option::is_none) || !self.consensus.is_flushed() {
            return;
        }
        let voters = self.recovery_elections.open.take().expect("it was just counted").voters;
        self.note_voters_logs(voters.values().flatten().map(|grant| grant.last).collect());
        self.consensus.take_lead();
        self.become_trusted(grant.term, context);
        self.recovery_elections.overridden_until = 0;
        for (voter, boot) in voters.into_iter().filter_map(|(voter, grant)| Some((voter, grant?.voter_boot))) {
            self.rejoin.admit_voter(voter, boot, self.consensus.last(), context.now);
            self.send(voter, ReplicaMessage::AskReport, context);
        }
    }
}
