//! Which replica calls a recovery [`election`](super::election), and when.
//!
//! Each decides for itself, from the others' reports. A wrong decision costs only time, since the grants are what makes an
//! election safe. The exception is a [`Loss`], where more disks are bad than the grants allow for.

use super::Recovery;
use crate::{
    Incarnation, Loss, NodeId, ShardId, context::Context, log::Members, message::Report,
    replication::consensus::Consensus,
};

/// How many election spans a quorum that may vote is given to elect a leader, if its members reach each other and if not.
/// The first is enough for syncs of some seconds.
const SPANS_FOR_A_QUORUM: u64 = 64;
const SPANS_FOR_A_SPLIT_QUORUM: u64 = 4;
const SPANS_FOR_A_FOURTH_VOTER: u64 = 8;

/// The recovery voters that an election among the caller and these `others` leaves out.
pub(super) fn skipped(members: &Members, others: &[NodeId], caller: NodeId) -> impl Iterator<Item = NodeId> {
    members.recovery_voters().filter(move |voter| *voter != caller && !others.contains(voter))
}

impl Recovery {
    /// Whether a recovery election may leave these voters out.
    ///
    /// A bootstrap asks every voter: they all seem empty, and the one that is silent may be the last that is not. Of four
    /// voters, the old three share two with every quorum. But once the register holds the four, one of those three may have been
    /// removed, and its disk no longer count. The fourth is given some time, since it can speak for calls.
    pub(super) fn may_skip(
        &self,
        absent: &[NodeId],
        members: &Members,
        consensus: &Consensus,
        context: &Context,
    ) -> bool {
        let has_waited = context.now - self.heard_leader > SPANS_FOR_A_FOURTH_VOTER * context.settings.election_span();
        let is_unregistered = self.shard != ShardId::COORDINATOR
            && context.fates.descriptor(self.shard).members.version < members.version;
        let is_unable = |voter| !context.health.is_reachable(voter) || context.health.has_hung_disk(voter);
        match *absent {
            [] => true,
            _ if consensus.last().index == 0 => false,
            [voter] if has_waited && is_unregistered && members.extra_voter() == Some(voter) && is_unable(voter) => {
                true
            }
            _ => absent.len() <= members.skippable(),
        }
    }

    pub fn awaits_bootstrap(&self, consensus: &Consensus) -> bool {
        consensus.last().index == 0 && !self.elections.may_bootstrap
    }

    pub fn allow_bootstrap(&mut self) {
        self.elections.may_bootstrap = true;
    }

    /// Reports may have come by a relay, which as a rule carries no votes. Pings come straight.
    pub(super) fn reaches_quorum(&self, consensus: &Consensus, context: &Context) -> bool {
        let (members, elections) = (consensus.members(), &self.elections);
        let may_vote = |node: NodeId| {
            self.recent_reporters(context).any(|it| it == node)
                && elections.reports[&node].0.may_vote
                && context.health.is_reachable(node)
        };
        self.may_vote
            && members.voters.contains(&context.id)
            && members.is_quorum(&context.layout, |voter| voter == context.id || may_vote(voter))
    }

    pub(super) fn note_quorum(&mut self, own: &Report, context: &Context) {
        let elections = &self.elections;
        let highest = elections.reports.values().map(|(report, _)| report.term).fold(own.term, Incarnation::max);
        let is_reached =
            own.reaches_quorum || self.recent_reporters(context).any(|it| elections.reports[&it].0.reaches_quorum);
        // A new term shows that elections are under way, however slowly. The two kinds would only spoil each other.
        let known = elections.quorum_since.filter(|&(_, term)| term == highest);
        self.elections.quorum_since = is_reached.then(|| known.unwrap_or((context.now, highest)));
    }

    /// Whether the voters that may vote have had their time to elect a leader.
    fn is_election_overdue(&self, context: &Context) -> bool {
        let (since, spans) = match self.elections.quorum_since {
            Some((since, _)) => (since.max(self.heard_leader), SPANS_FOR_A_QUORUM),
            None => (self.heard_leader, SPANS_FOR_A_SPLIT_QUORUM),
        };
        context.now - since > spans * context.settings.election_span()
    }

    /// Anyone whom some log makes a voter may hold the best log, and then all the others wait for it.
    pub(super) fn may_stand(&self, own: &Report, consensus: &Consensus, context: &Context) -> bool {
        let (in_force, is_voter) = (consensus.members(), |members: &Members| members.is_recovery_voter(context.id));
        let is_awaited = self.elections.reports.values().any(|(report, _)| is_voter(&report.members));
        let is_wanted = is_awaited || self.overrides.in_force(consensus, context).is_some();
        is_voter(&own.members)
            || is_voter(in_force)
            || (in_force.joining == Some(context.id) && is_wanted && !crate::mutant("learner-never-stands"))
    }

    /// The other voters, if a recovery election is needed and this replica would win it.
    pub(super) fn voters_to_ask(&self, own: &Report, consensus: &Consensus, context: &Context) -> Option<Vec<NodeId>> {
        let span = context.settings.election_span();
        let heard = |node: &NodeId| {
            let (report, at) = self.elections.reports.get(node)?;
            // A report from before the last leader would start a recovery election that spoils the election after a
            // handover.
            (context.now - at < span && *at >= self.heard_leader && !report.has_leader).then_some((*node, report))
        };
        let is_overridden = self.overrides.in_force(consensus, context).is_some();
        let asked = if is_overridden { own.members.for_override_by(context.id) } else { own.members.clone() };
        let others = asked.recovery_voters().filter(|&voter| voter != context.id);
        let is_voter = asked.is_recovery_voter(context.id);
        // A voter whose disk hangs counts as silent, if the election can do without it.
        let is_own_hung = is_voter && own.is_disk_hung;
        let unable = others.clone().filter(|voter| heard(voter).is_none_or(|(_, report)| report.is_disk_hung));
        let unable: Vec<NodeId> = unable.chain(is_own_hung.then_some(context.id)).collect();
        let skips_hung = match is_overridden {
            true => !is_own_hung && asked.is_quorum(&context.layout, |voter| !unable.contains(&voter)),
            false => self.may_skip(&unable, &asked, consensus, context),
        };
        if skips_hung && is_own_hung {
            return None;
        }
        let is_skipped = |node, report: &Report| skips_hung && report.is_disk_hung && asked.is_recovery_voter(node);
        let heard = |node: &NodeId| heard(node).filter(|&(node, report)| !is_skipped(node, report));
        let reports: Vec<(NodeId, &Report)> = others.clone().filter_map(|voter| heard(&voter)).collect();
        let silent: Vec<NodeId> = others.filter(|voter| heard(voter).is_none()).collect();
        let is_complete = self.may_skip(&silent, &asked, consensus, context)
            || (crate::mutant("recovery-election-by-majority") && silent.len() < asked.majority());
        let report_of = |voter| if voter == context.id { Some(own) } else { heard(&voter).map(|(_, report)| report) };
        if !is_complete && (!is_overridden || !asked.is_quorum(&context.layout, |voter| report_of(voter).is_some())) {
            return None;
        }

        let voting = reports.iter().filter(|(_, report)| report.may_vote).count() + usize::from(own.may_vote);
        let election_has_failed = voting <= reports.len() && self.is_election_overdue(context);
        // Among equal logs the first member stands, so that a new shard gets the leader that its layout names.
        let turn = |node| std::cmp::Reverse(own.members.voters.iter().take_while(|&&voter| voter != node).count());
        let is_best = reports.iter().all(|(node, report)| {
            (report.last, turn(*node)) < (own.last, turn(context.id)) || (is_overridden && report.last == own.last)
        });
        let may_vote = |voter| report_of(voter).is_some_and(|report| report.may_vote);
        let can_elect = |members: &Members| members.is_quorum(&context.layout, may_vote);
        // A pair stays in force until the third replica's reinstatement has committed.
        let is_pair_short = consensus.members().suspended().is_some() && !can_elect(consensus.members());
        let is_needed = !can_elect(&own.members) || is_pair_short || election_has_failed;
        // A voter counts until its removal has committed, and no election among the others admits it. So it must
        // win one itself. If its log is too short for that, another winner first brings it up to date.
        let in_force = consensus.members().voters.iter().copied();
        let leaver =
            in_force.filter(|&it| !own.members.is_recovery_voter(it)).find_map(|it| Some((it, report_of(it)?)));
        let do_others_all_vote =
            own.members.voters.iter().all(|&voter| may_vote(voter) || (is_complete && report_of(voter).is_none()));
        let stands = match leaver.filter(|(_, report)| !report.may_vote && do_others_all_vote) {
            None => is_needed && is_best,
            Some(_) if !self.is_election_overdue(context) => false,
            Some((leaver, _)) if leaver == context.id => reports.iter().all(|(_, report)| report.last <= own.last),
            Some((_, report)) => is_best && report.last < own.last,
        };
        (stands && self.may_start(consensus, context)).then(|| reports.into_iter().map(|(node, _)| node).collect())
    }

    /// Whether this replica has a log to go on from, or may bootstrap the shard.
    pub fn may_start(&self, consensus: &Consensus, context: &Context) -> bool {
        let known = context.fates.descriptor(self.shard).incarnation;
        // For the coordinator's own shard, an operator's order and the commit probe decide instead.
        consensus.last().index > 0 || (self.elections.may_bootstrap && known == 0) || self.shard == ShardId::COORDINATOR
    }

    /// A sign that this log, the best of these voters', lacks acknowledged work. One bad disk gives none of them.
    pub(super) fn loss_in_sight(
        &self,
        own: &Report,
        voters: &[NodeId],
        is_overridden: bool,
        consensus: &Consensus,
        context: &Context,
    ) -> Option<Loss> {
        let reports = &self.elections.reports;
        if reports.values().any(|(report, _)| self.lacks_commits_of(report, consensus)) {
            return Some(Loss::HeldElsewhere);
        } else if is_overridden {
            return None;
        }
        // An incarnation or a change of members is made known only once it has committed. Old members with two bad
        // disks among them cannot tell that the shard has moved on, but the register can.
        let known = context.fates.descriptor(self.shard);
        let has_moved_on = own.members.version < known.members.version;
        // Leaders tell the coordinator of their commits, which shows old disks within one incarnation too.
        let committed = context.fates.frontier(self.shard).map(|it| (it.incarnation, it.index));
        let ends_early = own.last.term < known.incarnation || Some((own.last.term, own.last.index)) < committed;
        let is_behind = own.last.index > 0 && (has_moved_on || ends_early);
        if is_behind || self.commit_probe.knows_more_than(own.last) {
            return Some(Loss::LogsEndEarly);
        }
        // Empty disks are no sign at a bootstrap, nor in a restored shard that has had no leader yet.
        let has_served = own.last.index > 0 && (known.incarnation > 0 || self.shard == ShardId::COORDINATOR);
        let present = voters.iter().map(|&voter| (voter, &reports[&voter].0)).chain([(context.id, own)]);
        let has_begun = has_served || (own.last.index > 0 && present.clone().any(|(_, it)| it.is_damaged));
        // Every voter saved a term before the first entry that followed a restore.
        let has_had_more = |empty: &Report| if empty.last.index == 0 { has_begun } else { empty.last < own.last };
        let bad = present.filter(|(_, it)| it.is_damaged || (it.is_empty && has_had_more(it)));
        // A commit may be on these disks alone.
        let unread = || bad.clone().map(|(node, _)| node).chain(skipped(&own.members, voters, context.id));
        let is_quorum_bad =
            |members: &Members| members.is_quorum(&context.layout, |voter| unread().any(|node| node == voter));
        (is_quorum_bad(&own.members) || is_quorum_bad(consensus.members())).then_some(Loss::BadDisks)
    }
}
