//! Restarting a group in which too few replicas may vote to elect a leader, as after a power loss or at its bootstrap.
//!
//! A recovery election asks all of three voters, or at least four of five, and must be unanimous. Whatever was committed
//! is on two of their disks, so with one bad disk it is still on a good one, and that replica votes for no log that lacks
//! it. Likewise, some good disk knows the last term that had a leader, and a recovery election's term is above every voter's.
//!
//! That holds of one moment, and grants are given at different ones. So a recovery election asks only boots that had
//! reported before it was called: otherwise two disks that were never bad together could both be bad when they answer.
//!
//! The winner admits the restarted voters without waiting for a commit, though an earlier boot of one may have voted in
//! a later term. That vote must never count. If its candidate has granted too, it has restarted since, and a vote names
//! its candidate's boot. Any other candidate needs a second of these voters, and they [refuse it](Pledge), which is why
//! the caller says beforehand whom it skips. So a replica that may vote keeps that right when it grants, and a quorum of those can do without a caller that dies.
//!
//! With two bad disks nothing holds. Wherever that shows, as a [`Loss`], the shard waits for an operator.

use std::{collections::BTreeMap, ops::Range};

use super::{Recovery, candidacy::skipped, overrides::OVERRIDE_TERMS};
use crate::{
    Incarnation, Loss, Micros, NodeId, ShardId,
    context::Context,
    log::EntryId,
    message::{Grant, OverrideOrder, RaftMessage, RecoveryElection, ReplicaMessage, Report},
    replication::{
        consensus::{AfterFlush, Consensus},
        membership::Membership,
    },
};

/// How far a recovery election's term lies above all known ones. If too many disks are old, they may all have forgotten
/// some terms. Were one used again, nothing would tell its two logs apart, and their [`divergence`](super::divergence)
/// would go unseen.
pub const TERMS_SKIPPED: Range<Incarnation> = 100..1_000;
/// A shard's first term is drawn from these, and is the identity of its bootstrap. So no two lives of a shard share an
/// entry's id or a run's, whether the second follows a restore, or folders that were emptied.
const FIRST_TERMS: Range<Incarnation> = 1 << 28..1 << 35;
/// In election timeouts, before the random half that is added.
const MOST_SPANS_OPEN: Micros = 128;

#[derive(Default)]
pub(super) struct Elections {
    /// The last from each replica, and when it came.
    pub reports: BTreeMap<NodeId, (Report, Micros)>,
    open: Option<OpenElection>,
    /// The term of the last one that this replica won, and when its voters will have had time to save its first entry.
    won: Option<(Incarnation, Micros)>,
    /// The coordinator has never heard of a leader of this shard.
    pub may_bootstrap: bool,
    /// Why this replica, which has the best log, last did not stand, and when.
    pub objection: Option<(Loss, Micros)>,
    /// When the log was last told whom this replica waits for.
    pub warned: Micros,
    /// Since when some voter has said that it [reaches a quorum](Report::reaches_quorum), and the highest term all that time.
    pub quorum_since: Option<(Micros, Incarnation)>,
    /// The latest for each set of voters.
    pledges: Vec<Pledge>,
}

/// A replica that has granted a recovery election votes only for those whom it asked, or for a log that has reached its
/// term. Such a log is newer than the election, so no earlier boot can have voted for it.
struct Pledge {
    term: Incarnation,
    voters: Vec<NodeId>,
}

struct OpenElection {
    term: Incarnation,
    called: Micros,
    span: Micros,
    closes: Micros,
    is_override: bool,
    /// Each voter, with its grant.
    voters: BTreeMap<NodeId, Option<Grant>>,
}

impl Elections {
    /// The reports tell of a time before the present leader, and would turn its first handover into another recovery election.
    pub fn forget_reports(&mut self) {
        self.reports.clear();
        self.quorum_since = None;
    }

    /// The commits that a report tells of hold the shard up even after its sender has gone, until an override. So does
    /// an election that waits for that sender's grant, which may stay open for longer than the order lasts.
    fn forget_old_reports(&mut self, context: &Context) {
        self.reports.retain(|_, (_, at)| context.now - *at < context.settings.election_span());
        let has_gone = |(voter, grant): (&NodeId, &Option<Grant>)| grant.is_none() && !self.reports.contains_key(voter);
        if let Some(open) = self.open.as_mut().filter(|open| open.voters.iter().any(has_gone)) {
            open.closes = open.closes.min(context.now);
        }
    }

    /// For a voter that has restarted, since only the boot that was asked can grant.
    fn close_if_it_awaits(&mut self, voter: NodeId, now: Micros) {
        if let Some(open) = self.open.as_mut().filter(|open| open.voters.get(&voter).is_some_and(Option::is_none)) {
            open.closes = open.closes.min(now);
        }
    }

    /// A new recovery election voids the grants that are on their way, so each of a series stays open longer than the
    /// last. A grant may wait for two syncs, of up to the 20 s after which a disk counts as hung.
    fn next_span(&self, context: &Context) -> Micros {
        let least = context.settings.election_span();
        let just_failed = self.open.as_ref().filter(|last| context.now < last.closes + least);
        just_failed.map_or(least, |last| (2 * last.span).min(MOST_SPANS_OPEN * least))
    }

    /// A winner that cannot commit soon steps down. Its voters still regain their votes as they save its entry, and one of them
    /// may reach a quorum. Another recovery election before then would void that.
    fn awaits_its_voters(&self, consensus: &Consensus, now: Micros) -> bool {
        self.won.is_some_and(|(term, until)| now < until && consensus.last_committed().term < term)
    }

    /// A voter whose disk hangs goes on reporting, and shows only by this. If it is the caller, nobody has been asked.
    pub fn unsaved_grants(&self, consensus: &Consensus, context: &Context) -> Vec<NodeId> {
        let is_current = |open: &&OpenElection| open.term == consensus.term() && context.now < open.closes + open.span;
        match self.open.as_ref().filter(is_current) {
            None => vec![],
            Some(_) if !consensus.is_flushed() => vec![context.id],
            Some(open) => open.voters.iter().filter(|(_, grant)| grant.is_none()).map(|(&voter, _)| voter).collect(),
        }
    }
}

impl Recovery {
    /// The replicas whose reports reach this one.
    pub fn recent_reporters(&self, context: &Context) -> impl Iterator<Item = NodeId> {
        let is_recent = |at: Micros| context.now - at < context.settings.election_span();
        self.elections.reports.iter().filter(move |(_, (_, at))| is_recent(*at)).map(|(&node, _)| node)
    }

    pub fn take_report(&mut self, from: NodeId, report: Report, consensus: &Consensus, context: &mut Context) {
        let boot = report.boot;
        let previous = self.elections.reports.insert(from, (report, context.now));
        if previous.as_ref().is_some_and(|(previous, _)| previous.boot != boot) {
            self.elections.close_if_it_awaits(from, context.now);
        }
        if previous.is_none_or(|(previous, _)| previous.boot != boot) && !self.has_leader(consensus, context) {
            self.report_to(from, consensus, context);
        }
    }

    /// Says whether the order is for this boot, and there is still no leader.
    pub fn take_override(&mut self, order: OverrideOrder, consensus: &mut Consensus, context: &Context) -> bool {
        if order.boot != self.boot || self.has_leader(consensus, context) {
            return false;
        }
        self.overrides.take_order(order);
        // A disk hears of commits late. It would otherwise need a quorum of members that have since been changed.
        if consensus.holds(order.committed) {
            consensus.commit_to(order.committed.index);
        }
        self.elections.forget_old_reports(context);
        true
    }

    pub fn call_election_if_due(
        &mut self,
        consensus: &mut Consensus,
        membership: &mut Membership,
        context: &mut Context,
    ) {
        let is_open = self.elections.open.as_ref().is_some_and(|open| context.now < open.closes);
        if is_open || self.has_leader(consensus, context) {
            return;
        }
        let own = self.own_report(consensus, context);
        self.note_quorum(&own, context);
        if !self.may_stand(&own, consensus, context) || membership.has_outlived(&own.members) {
            return;
        }
        let Some(voters) = self.voters_to_ask(&own, consensus, context) else { return };
        let order = self.overrides.in_force(consensus, context);
        if let Some(loss) = self.loss_in_sight(&own, &voters, order.is_some(), consensus, context) {
            self.elections.objection = Some((loss, context.now));
        } else if order.is_some()
            || ((crate::mutant("recovery-election-without-the-register")
                || self.are_still_members(&voters, consensus, membership, context))
                && !self.elections.awaits_its_voters(consensus, context.now)
                && !self.lacks_init(&voters, consensus, context))
        {
            self.call_election(own, voters, order, consensus, context);
        }
    }

    /// Says whether someone other than this replica and these `others` has confirmed that they are the members, and asks if not.
    fn are_still_members(
        &mut self,
        others: &[NodeId],
        consensus: &Consensus,
        membership: &mut Membership,
        context: &mut Context,
    ) -> bool {
        let boot_ids =
            others.iter().map(|voter| self.elections.reports[voter].0.boot).fold(self.boot, u64::wrapping_add);
        if self.shard != ShardId::COORDINATOR {
            return membership.register_mut().has_been_read(boot_ids, context);
        }
        self.commit_probe.allows(boot_ids, consensus, context)
    }

    fn call_election(
        &mut self,
        own: Report,
        voters: Vec<NodeId>,
        order: Option<OverrideOrder>,
        consensus: &mut Consensus,
        context: &mut Context,
    ) {
        let reports = voters.iter().map(|voter| &self.elections.reports[voter].0);
        let boots: Vec<u64> = reports.clone().map(|report| report.boot).collect();
        let known = own.term.max(context.fates.descriptor(self.shard).incarnation);
        let highest = reports.map(|it| it.term).chain(order.map(|it| it.highest_term)).fold(known, Incarnation::max);
        let term = match order {
            _ if highest == 0 => context.random.u64(FIRST_TERMS),
            Some(_) => highest + context.random.u64(OVERRIDE_TERMS),
            None => highest + 1 + context.random.u64(TERMS_SKIPPED),
        };
        self.is_empty = false;
        consensus.vote_in(term, context.id);
        // An override's term leaps over any in which a missing replica can have stood, so it needs no pledge against one.
        let skipped = skipped(&own.members, &voters, context.id).next().filter(|_| order.is_none());
        for (&voter, voter_boot) in voters.iter().zip(boots) {
            let members = own.members.clone();
            let request = RecoveryElection { boot: self.boot, voter_boot, term, last: own.last, members, skipped };
            consensus.once_flushed(AfterFlush::Send(voter, ReplicaMessage::RecoveryElection(request.into()).into()));
        }
        // Replicas that disagree on the members may both stand, and must not keep spoiling each other's recovery
        // elections.
        let span = self.elections.next_span(context);
        let closes = context.now + context.random.u64(span..span * 3 / 2);
        let voters = voters.into_iter().map(|it| (it, None)).collect();
        let is_override = order.is_some();
        self.elections.open = Some(OpenElection { term, called: context.now, span, closes, is_override, voters });
    }

    pub fn consider_election(
        &mut self,
        from: NodeId,
        election: RecoveryElection,
        consensus: &mut Consensus,
        membership: &Membership,
    ) {
        let RecoveryElection { boot: candidate_boot, voter_boot, term, last, members, skipped } = election;
        if voter_boot != self.boot
            || term <= consensus.term()
            || last < consensus.last()
            || membership.has_outlived(&members)
        {
            return;
        }
        consensus.vote_in(term, from);
        let voters = Vec::from_iter(members.recovery_voters().filter(|&voter| Some(voter) != skipped));
        let reached = consensus.last_committed().term;
        self.elections.pledges.retain(|pledge| pledge.voters != voters && pledge.term > reached);
        self.elections.pledges.push(Pledge { term, voters });
        self.is_empty &= last > consensus.last();
        self.remember_empty_disk(consensus);
        let grant = Grant { candidate_boot, voter_boot, term, last: consensus.last() };
        consensus.once_flushed(AfterFlush::Send(from, ReplicaMessage::Granted(grant).into()));
    }

    pub fn may_vote_for(&self, candidate: NodeId, last: EntryId) -> bool {
        let allows = |pledge: &Pledge| pledge.voters.contains(&candidate) || last.term >= pledge.term;
        self.elections.pledges.iter().all(allows) || crate::mutant("grant-pledges-nothing")
    }

    /// Whether refusing this request would tell its sender the term of a recovery election that still waits for this
    /// replica's disk. A voter that already has that term cannot grant it.
    pub fn would_leak_term(&self, request: &RaftMessage, consensus: &Consensus) -> bool {
        let is_calling = self.elections.open.as_ref().is_some_and(|open| open.term == consensus.term());
        is_calling && !consensus.is_flushed() && request.term < consensus.term()
    }

    pub fn count_grant(&mut self, from: NodeId, grant: Grant, consensus: &mut Consensus, context: &mut Context) {
        let is_ours = grant.candidate_boot == self.boot && grant.term == consensus.term();
        let Some(open) = self.elections.open.as_mut().filter(|open| is_ours && open.term == grant.term) else {
            return;
        };
        open.voters.entry(from).and_modify(|granted| *granted = Some(grant.clone()));
        if open.voters.values().any(Option::is_none) || !consensus.is_flushed() {
            return;
        }
        let OpenElection { voters, is_override, called, span, .. } =
            self.elections.open.take().expect("it was just counted");
        // No election stays open for longer, so such a time was a pause or a jump of the clock, and says nothing of disks.
        let longest = MOST_SPANS_OPEN * 3 / 2 * context.settings.election_span();
        let took = Some(context.now - called).filter(|&took| took <= longest).unwrap_or(span);
        // The slowest grant took one sync of the slowest disk, and the entry may have to wait behind another.
        self.elections.won = Some((grant.term, context.now + 2 * took));
        let is_bad = |voter| self.elections.reports.get(voter).is_none_or(|(report, _)| report.is_damaged);
        let is_any_bad = voters.keys().any(is_bad);
        let ends = voters.values().flatten().map(|grant| grant.last).collect();
        let is_present = |node| node == context.id || voters.contains_key(&node);
        let members = consensus.newest_members();
        let absent = members.recovery_voters().filter(|&voter| !is_present(voter)).count();
        let is_complete = members.is_recovery_voter(context.id) && absent <= members.skippable();
        if is_override {
            consensus.force_quorum(is_present, &context.layout);
        }
        self.acknowledgements.note_voters_logs(ends, is_complete, is_any_bad, consensus);
        consensus.take_lead(context);
        self.regain_vote(grant.term, consensus, context);
        if is_override {
            self.overrides.note_win(grant.term);
        }
        for (voter, boot) in voters.into_iter().filter_map(|(voter, grant)| Some((voter, grant?.voter_boot))) {
            self.admissions.admit_voter(voter, boot, consensus.last(), context.now);
            context.send_to_replica(voter, self.shard, ReplicaMessage::AskReport);
        }
    }
}
