//! Restarting a group that has too few trusted replicas to elect a leader, as after a power loss or at its founding.
//!
//! A recovery election is an election that must be unanimous. Whatever was committed is on two disks, so with one bad
//! disk it is still on a good one, and that replica votes for no log that lacks it. Likewise, some good disk knows the
//! last term that had a leader, and a recovery election's term is above every voter's.
//!
//! That holds of one moment, and grants are given at different ones. So a recovery election asks only boots that had
//! reported before it was called: otherwise two disks that were never bad together could both be bad when they answer.
//!
//! The winner admits the untrusted voters without waiting for a commit, though an earlier boot of one may have voted in
//! a later term. That vote must never count. If its candidate has granted too, it has restarted since, and a vote names
//! its candidate's boot. Any other candidate needs a second of these voters, and they [refuse it](Pledge). So a trusted
//! voter stays trusted, and a quorum of those can do without a caller that dies.
//!
//! With two bad disks nothing holds. Wherever that shows, as a [`Loss`], the shard waits for an operator.

use std::{collections::BTreeMap, ops::Range};

use super::{
    EntryId, Members, Replica, ReplicaMessage,
    consensus::AfterFlush,
    message::{Grant, RecoveryElection, Report},
    overriding::OVERRIDE_TERMS,
};
use crate::{Event, Incarnation, Loss, Micros, NodeId, SECOND, ShardId, context::Context, log::QUORUMS};

const WARNING_INTERVAL: Micros = 5 * SECOND;
/// How far a recovery election's term lies above all known ones. If too many disks are old, they may all have forgotten
/// some terms. Were one used again, nothing would tell its two logs apart, and their [`divergence`](super::divergence)
/// would go unseen.
const TERMS_SKIPPED: Range<Incarnation> = 100..1_000;
/// A shard's first term is drawn from these, and is the identity of its founding. So no two lives of a shard share an
/// entry's id or a run's, whether the second follows a restore, or folders that were emptied.
const FIRST_TERMS: Range<Incarnation> = 1 << 28..1 << 35;
/// How many election spans a trusted quorum is given to elect a leader, if its members reach each other and if not.
/// The first is enough for syncs of some seconds.
const SPANS_FOR_A_QUORUM: u64 = 64;
const SPANS_FOR_A_SPLIT_QUORUM: u64 = 4;

#[derive(Default)]
pub struct RecoveryElections {
    reports: BTreeMap<NodeId, (Report, Micros)>,
    open: Option<OpenElection>,
    /// The coordinator has never heard of a leader of this shard.
    may_found: bool,
    /// Why this replica, which has the best log, last did not stand, and when.
    objection: Option<(Loss, Micros)>,
    /// When the log was last told whom this replica waits for.
    warned: Micros,
    /// Since when some voter has said that it [reaches a quorum](Report::reaches_quorum), and the highest term all that time.
    quorum_since: Option<(Micros, Incarnation)>,
    /// The latest for each set of voters.
    pledges: Vec<Pledge>,
}

/// A replica that has granted a recovery election votes only for that election's voters, or for a log that has reached its
/// term. Such a log is newer than the election, so no earlier boot can have voted for it.
struct Pledge {
    term: Incarnation,
    voters: Vec<NodeId>,
}

struct OpenElection {
    term: Incarnation,
    span: Micros,
    closes: Micros,
    is_override: bool,
    /// Each voter, with its grant.
    voters: BTreeMap<NodeId, Option<Grant>>,
}

impl RecoveryElections {
    /// They tell of a time before the present leader, and would turn its first handover into another recovery election.
    pub fn forget_reports(&mut self) {
        self.reports.clear();
        self.quorum_since = None;
    }

    /// The commits that a report tells of hold the shard up even after its sender has gone, until an override. So does
    /// an election that waits for that sender's grant, which may stay open for longer than the order lasts.
    pub fn forget_old_reports(&mut self, context: &Context) {
        self.reports.retain(|_, (_, at)| context.now - *at < context.settings.election_span());
        let has_gone = |(voter, grant): (&NodeId, &Option<Grant>)| grant.is_none() && !self.reports.contains_key(voter);
        if let Some(open) = self.open.as_mut().filter(|open| open.voters.iter().any(has_gone)) {
            open.closes = open.closes.min(context.now);
        }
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
        self.note_quorum(&own, context);
        if !self.may_stand(&own, context) {
            return;
        }
        let Some(voters) = self.voters_to_ask(&own, context) else { return };
        let order = self.override_in_force(context);
        if let Some(loss) = self.loss_in_sight(&own, &voters, order.is_some(), context) {
            self.recovery_elections.objection = Some((loss, context.now));
            return;
        } else if order.is_none() && !self.are_still_members(&voters, context) {
            return;
        }
        let reports = voters.iter().map(|voter| &self.recovery_elections.reports[voter].0);
        let boots: Vec<u64> = reports.clone().map(|report| report.boot).collect();
        let known = own.term.max(context.fates.descriptor(self.shard).incarnation);
        let highest = reports.map(|it| it.term).chain(order.map(|it| it.highest_term)).fold(known, Incarnation::max);
        let term = match order {
            _ if highest == 0 => context.random.u64(FIRST_TERMS),
            Some(_) => highest + context.random.u64(OVERRIDE_TERMS),
            None => highest + 1 + context.random.u64(TERMS_SKIPPED),
        };
        self.rejoin.is_blank = false;
        self.consensus.vote_in(term, context.id);
        for (&voter, voter_boot) in voters.iter().zip(boots) {
            let members = own.members.clone();
            let request = RecoveryElection { boot: self.boot, voter_boot, term, last: own.last, members };
            self.consensus.once_flushed(AfterFlush::Send(voter, ReplicaMessage::RecoveryElection(request)));
        }
        // Replicas that disagree on the members may both stand, and must not keep spoiling each other's recovery
        // elections.
        let span = self.recovery_elections.next_span(context);
        let closes = context.now + context.random.u64(span..span * 3 / 2);
        let voters = voters.into_iter().map(|it| (it, None)).collect();
        let is_override = order.is_some();
        self.recovery_elections.open = Some(OpenElection { term, span, closes, is_override, voters });
    }

    /// Reports may have come by a relay, which as a rule carries no votes. Pings come straight.
    pub(super) fn reaches_quorum(&self, context: &Context) -> bool {
        let (members, elections) = (self.consensus.members(), &self.recovery_elections);
        let may_vote = |node: NodeId| {
            elections.recent_reporters(context).any(|it| it == node)
                && elections.reports[&node].0.is_trusted
                && context.health.is_reachable(node)
        };
        self.rejoin.is_trusted
            && members.voters.contains(&context.id)
            && members.is_quorum(&context.layout, |voter| voter == context.id || may_vote(voter))
    }

    fn note_quorum(&mut self, own: &Report, context: &Context) {
        let elections = &mut self.recovery_elections;
        let highest = elections.reports.values().map(|(report, _)| report.term).fold(own.term, Incarnation::max);
        let is_reached =
            own.reaches_quorum || elections.recent_reporters(context).any(|it| elections.reports[&it].0.reaches_quorum);
        // A new term shows that elections are under way, however slowly. The two kinds would only spoil each other.
        let known = elections.quorum_since.filter(|&(_, term)| term == highest);
        elections.quorum_since = is_reached.then(|| known.unwrap_or((context.now, highest)));
    }

    /// Whether the trusted voters have had their time to elect a leader.
    fn is_election_overdue(&self, context: &Context) -> bool {
        let (since, spans) = match self.recovery_elections.quorum_since {
            Some((since, _)) => (since.max(self.heard_leader), SPANS_FOR_A_QUORUM),
            None => (self.heard_leader, SPANS_FOR_A_SPLIT_QUORUM),
        };
        context.now - since > spans * context.settings.election_span()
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
        if missing.is_empty() {
            missing = self.commit_probe.awaited(&context.layout);
        }
        if missing.is_empty() { self.unsaved_grants(context) } else { missing }
    }

    /// A voter whose disk hangs goes on reporting, and shows only by this. If it is the caller, nobody has been asked.
    fn unsaved_grants(&self, context: &Context) -> Vec<NodeId> {
        let is_current =
            |open: &&OpenElection| open.term == self.consensus.term() && context.now < open.closes + open.span;
        match self.recovery_elections.open.as_ref().filter(is_current) {
            None => vec![],
            Some(_) if !self.consensus.is_flushed() => vec![context.id],
            Some(open) => open.voters.iter().filter(|(_, grant)| grant.is_none()).map(|(&voter, _)| voter).collect(),
        }
    }

    /// Why this replica does not restart its shard, whoever answers.
    pub(super) fn halted(&self, context: &Context) -> Option<Loss> {
        let RecoveryElections { reports, objection, .. } = &self.recovery_elections;
        let is_disputed = reports.values().any(|(report, _)| report.has_diverged && self.lacks_commits_of(report));
        let objection = objection.filter(|(_, at)| context.now - at < context.settings.election_span());
        objection.map(|(loss, _)| loss).or(is_disputed.then_some(Loss::HeldElsewhere))
    }

    pub(super) fn warn_if_waiting(&mut self, context: &mut Context) {
        if context.now < self.heard_leader.max(self.recovery_elections.warned) + WARNING_INTERVAL {
            return;
        }
        let event = match (self.halted(context), self.awaited(context)) {
            (Some(loss), _) => Event::Halted { shard: self.shard, loss },
            (None, nodes) if !nodes.is_empty() => Event::Waiting { shard: self.shard, nodes },
            _ => return,
        };
        self.recovery_elections.warned = context.now;
        context.report(event);
    }

    /// Anyone whom some log makes a voter may hold the best log, and then all the others wait for it.
    fn may_stand(&self, own: &Report, context: &Context) -> bool {
        let (in_force, is_voter) = (self.consensus.members(), |members: &Members| members.voters.contains(&context.id));
        let is_awaited = self.recovery_elections.reports.values().any(|(report, _)| is_voter(&report.members));
        let is_wanted = is_awaited || self.override_in_force(context).is_some();
        is_voter(&own.members) || is_voter(in_force) || (in_force.joining == Some(context.id) && is_wanted)
    }

    /// The other voters, if a recovery election is needed and this replica would win it.
    fn voters_to_ask(&self, own: &Report, context: &Context) -> Option<Vec<NodeId>> {
        let span = context.settings.election_span();
        let heard = |node: &NodeId| {
            let (report, at) = self.recovery_elections.reports.get(node)?;
            // One from before the last leader would start a recovery election that spoils the election after a
            // handover.
            (context.now - at < span && *at >= self.heard_leader && !report.has_leader).then_some((*node, report))
        };
        let others = own.members.voters.iter().filter(|&&voter| voter != context.id);
        let reports: Vec<(NodeId, &Report)> = others.filter_map(heard).collect();
        let is_voter = own.members.voters.contains(&context.id);
        let is_complete = reports.len() + usize::from(is_voter) >= QUORUMS.recovery(&own.members);
        let is_overridden = self.override_in_force(context).is_some();
        let report_of = |voter| if voter == context.id { Some(own) } else { heard(&voter).map(|(_, report)| report) };
        let is_quorum = |is_in: fn(&Report) -> bool| {
            own.members.is_quorum(&context.layout, |voter| report_of(voter).is_some_and(is_in))
        };
        if !is_complete && (!is_overridden || !is_quorum(|_| true)) {
            return None;
        }

        let trusted = reports.iter().filter(|(_, report)| report.is_trusted).count() + usize::from(own.is_trusted);
        let election_has_failed = trusted <= reports.len() && self.is_election_overdue(context);
        // Among equal logs the first member stands, so that a new shard gets the leader that its layout names.
        let turn = |node| std::cmp::Reverse(own.members.voters.iter().take_while(|&&voter| voter != node).count());
        let is_best = reports.iter().all(|(node, report)| {
            (report.last, turn(*node)) < (own.last, turn(context.id)) || (is_overridden && report.last == own.last)
        });
        let is_needed = !is_quorum(|report| report.is_trusted) || election_has_failed;
        // A voter counts until its removal has committed, and no election among the other three admits it. So it must
        // win one itself. If its log is too short for that, another winner first brings it up to date.
        let in_force = self.consensus.members().voters.iter().copied();
        let leaver = in_force.filter(|it| !own.members.voters.contains(it)).find_map(|it| Some((it, report_of(it)?)));
        let do_others_all_vote = own.members.voters.iter().all(|&it| report_of(it).is_some_and(|it| it.is_trusted));
        let stands = match leaver.filter(|(_, report)| !report.is_trusted && do_others_all_vote) {
            None => is_needed && is_best,
            Some(_) if !self.is_election_overdue(context) => false,
            Some((leaver, _)) if leaver == context.id => reports.iter().all(|(_, report)| report.last <= own.last),
            Some((_, report)) => is_best && report.last < own.last,
        };
        (stands && self.may_start(context) && !self.is_outdated(&own.members))
            .then(|| reports.into_iter().map(|(node, _)| node).collect())
    }

    /// Whether it has a log to go on from, or may found the shard.
    pub(super) fn may_start(&self, context: &Context) -> bool {
        let known = context.fates.descriptor(self.shard).incarnation;
        // For the coordinator's own shard, the commit probe vouches instead.
        self.consensus.last().index > 0
            || (self.recovery_elections.may_found && known == 0)
            || self.shard == ShardId::COORDINATOR
    }

    /// A sign that this log, the best of these voters', lacks acknowledged work. One bad disk gives none of them.
    fn loss_in_sight(&self, own: &Report, voters: &[NodeId], is_overridden: bool, context: &Context) -> Option<Loss> {
        let reports = &self.recovery_elections.reports;
        if reports.values().any(|(report, _)| self.lacks_commits_of(report)) {
            return Some(Loss::HeldElsewhere);
        } else if is_overridden {
            return None;
        }
        // An incarnation or a change of members is made known only once it has committed. Old members with two bad
        // disks among them cannot tell that the shard has moved on, but the register can.
        let known = context.fates.descriptor(self.shard);
        let has_moved_on = own.members.version < known.members.version;
        let is_behind = own.last.index > 0 && (has_moved_on || own.last.term < known.incarnation);
        if is_behind || self.commit_probe.knows_more_than(own.last) {
            return Some(Loss::LogsEndEarly);
        }
        // Empty disks are no sign at a founding, nor in a restored shard that has had no leader yet.
        let has_served = own.last.index > 0 && (known.incarnation > 0 || self.shard == ShardId::COORDINATOR);
        let present = voters.iter().map(|&voter| (voter, &reports[&voter].0)).chain([(context.id, own)]);
        let is_founded = has_served || (own.last.index > 0 && present.clone().any(|(_, it)| it.is_damaged));
        // Every voter saved a term before the first entry that followed a restore.
        let has_had_more = |blank: &Report| if blank.last.index == 0 { is_founded } else { blank.last < own.last };
        let bad = present.filter(|(_, it)| it.is_damaged || (it.is_blank && has_had_more(it)));
        let is_quorum_bad =
            |members: &Members| members.is_quorum(&context.layout, |voter| bad.clone().any(|(node, _)| node == voter));
        (is_quorum_bad(&own.members) || is_quorum_bad(self.consensus.members())).then_some(Loss::BadDisks)
    }

    pub(super) fn consider_recovery_election(&mut self, from: NodeId, recovery_election: RecoveryElection) {
        if recovery_election.voter_boot == self.boot
            && recovery_election.term > self.consensus.term()
            && recovery_election.last >= self.consensus.last()
            && !self.is_outdated(&recovery_election.members)
        {
            self.consensus.vote_in(recovery_election.term, from);
            let (voters, reached) = (recovery_election.members.voters, self.consensus.last_committed().term);
            self.recovery_elections.pledges.retain(|pledge| pledge.voters != voters && pledge.term > reached);
            self.recovery_elections.pledges.push(Pledge { term: recovery_election.term, voters });
            self.rejoin.is_blank &= recovery_election.last > self.consensus.last();
            self.remember_blank_disk();
            let RecoveryElection { boot: candidate_boot, term, .. } = recovery_election;
            let grant = Grant { candidate_boot, voter_boot: self.boot, term, last: self.consensus.last() };
            self.consensus.once_flushed(AfterFlush::Send(from, ReplicaMessage::Granted(grant)));
        }
    }

    pub(super) fn may_vote_for(&self, candidate: NodeId, last: EntryId) -> bool {
        let allows = |pledge: &Pledge| pledge.voters.contains(&candidate) || last.term >= pledge.term;
        self.recovery_elections.pledges.iter().all(allows)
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
        let OpenElection { voters, is_override, .. } =
            self.recovery_elections.open.take().expect("it was just counted");
        let is_bad = |voter| self.recovery_elections.reports.get(voter).is_none_or(|(report, _)| report.is_damaged);
        let is_any_bad = voters.keys().any(is_bad);
        self.note_voters_logs(voters.values().flatten().map(|grant| grant.last).collect(), is_any_bad);
        self.consensus.take_lead();
        self.become_trusted(grant.term, context);
        if is_override {
            (self.overriding.won, self.overriding.order) = (grant.term, None);
        }
        for (voter, boot) in voters.into_iter().filter_map(|(voter, grant)| Some((voter, grant?.voter_boot))) {
            self.rejoin.admit_voter(voter, boot, self.consensus.last(), context.now);
            self.send(voter, ReplicaMessage::AskReport, context);
        }
    }
}
