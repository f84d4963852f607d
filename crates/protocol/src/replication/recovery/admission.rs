//! The leader's side of a [`rejoin`](super::rejoin): it answers each report with entries, and says when the replica may vote.

use std::collections::BTreeMap;

use super::{Recovery, catch_up_window::CatchUpWindow};
use crate::{
    Micros, NodeId,
    context::Context,
    log::{EntryId, Members},
    message::{CatchUp, RaftKind, RaftMessage, ReplicaMessage, Report},
    replication::{
        consensus::Consensus, failover::LONGEST_COMMIT, membership::Register, proposer::Proposer, snapshot::offer,
    },
};

#[derive(Default)]
pub(super) struct Admissions(BTreeMap<NodeId, Admission>);

struct Admission {
    boot: u64,
    /// The entry that the replica must hold.
    entry: EntryId,
    appended: Micros,
    /// This very boot voted in the recovery election that made the leader, which proves as much as the entry's commit
    /// would.
    has_voted: bool,
    reported: Micros,
    window: CatchUpWindow,
}

impl Admission {
    /// Whether the replica still waits for this leader.
    fn is_current(&self, consensus: &Consensus, context: &Context) -> bool {
        self.entry.term == consensus.term() && context.now - self.reported < 4 * context.settings.tick()
    }
}

impl Admissions {
    pub fn admit_voter(&mut self, voter: NodeId, boot: u64, entry: EntryId, now: Micros) {
        let window = CatchUpWindow::default();
        self.0.insert(voter, Admission { boot, entry, appended: now, has_voted: true, reported: now, window });
    }

    /// Whether so many voters wait to be admitted that their entries can never commit. Only a recovery election helps then.
    fn block_quorum(&self, consensus: &Consensus, context: &Context) -> bool {
        let is_waiting = |voter: NodeId| {
            self.0.get(&voter).is_some_and(|it| {
                it.is_current(consensus, context) && !it.has_voted && it.entry.index > consensus.commit()
            })
        };
        let members = consensus.members();
        // A voter whose disk hangs answers heartbeats, and acknowledges nothing.
        let is_overdue = |it: &&Admission| {
            it.is_current(consensus, context)
                && it.entry.index > consensus.commit()
                && context.now - it.appended > LONGEST_COMMIT + context.settings.election_span()
        };
        let is_hung = |voter: NodeId| {
            !is_waiting(voter) && self.0.values().filter(is_overdue).any(|it| consensus.matched(voter) < it.entry.index)
        };
        // One that is heard by a relay may be able to follow another leader, and must get this one's entries first.
        let is_silent = |voter: NodeId| {
            let is_unheard = context.now - context.last_heard(voter) > context.settings.election_span();
            (context.health.is_unreachable(voter) && is_unheard) || is_hung(voter)
        };
        // A silent voter may return. That is the only hope, unless the election can do without it.
        let can_skip = members.recovery_voters().filter(|&voter| is_silent(voter)).count() <= members.skippable();
        // Raft deposes a leader whose hope is a dead voter, which lets an operator override. A hung one must not prevent that.
        let is_given_up = |voter| is_silent(voter) && (can_skip || context.health.has_hung_disk(voter));
        !members.is_quorum(&context.layout, |voter| !(is_waiting(voter) || is_given_up(voter)))
    }
}

impl Recovery {
    /// For a leader that hands over, with its whole log committed. It will answer no more reports, and its successor would
    /// need a new entry. So a replica could wait for ever, if each such entry were the last before a handover.
    pub fn admit_before_handover(&self, consensus: &Consensus, context: &mut Context) {
        for (&node, admission @ &Admission { boot, entry, .. }) in &self.admissions.0 {
            if admission.is_current(consensus, context) && entry.index <= consensus.commit() {
                let append = RaftMessage::new(RaftKind::Append, entry.term, entry);
                let catch_up = CatchUp {
                    boot,
                    append,
                    may_vote_at: Some(entry.index),
                    overridden: self.overrides.last(consensus),
                };
                context.send_to_replica(node, self.shard, ReplicaMessage::CatchUp(catch_up.into()));
            }
        }
    }

    pub fn answer_report(
        &mut self,
        from: NodeId,
        report: Report,
        mut proposer: Proposer,
        register: &Register,
        context: &mut Context,
    ) {
        let consensus = &mut *proposer.consensus;
        let term = consensus.term();
        // A suspended replica that is being replaced is sent no log. It keeps its data, since the order may be withdrawn.
        let is_being_replaced =
            consensus.members().newcomer().is_some() && consensus.members().suspended() == Some(from);
        if report.has_diverged || is_being_replaced {
            return;
        } else if !consensus.members().includes(from) {
            let descriptor = Box::new(context.fates.descriptor(self.shard).clone());
            let members = Members { overridden: self.overrides.last(consensus), ..consensus.members().clone() };
            return context.send_to_replica(from, self.shard, ReplicaMessage::Retire(members.into(), descriptor));
        } else if report.term > term && !report.may_vote {
            // The replica will follow no leader of this term. An election lifts the group above it.
            return consensus.vote_in(report.term, context.id);
        } else if report.may_vote || consensus.is_handing_over() {
            return;
        }
        let known = self.admissions.0.get(&from).filter(|it| it.boot == report.boot && it.entry.term == term);
        let (entry, appended, has_voted, mut window) = match known {
            Some(admission) => (admission.entry, admission.appended, admission.has_voted, admission.window),
            None if !register.knows_of_shard(consensus, context) => return,
            None => (proposer.append_empty_entry(), context.now, false, CatchUpWindow::default()),
        };
        let consensus = proposer.consensus;
        let append = entries_for(&report, &mut window, consensus, context);
        self.admissions
            .0
            .insert(from, Admission { boot: report.boot, entry, appended, has_voted, reported: context.now, window });
        let is_proved = has_voted || entry.index <= consensus.commit();
        consensus.pause_replication(from, is_proved);
        if self.admissions.block_quorum(consensus, context) {
            return consensus.step_down();
        }
        let overridden = self.overrides.last(consensus);
        let message = match append {
            Some(append) => ReplicaMessage::CatchUp(Box::new(CatchUp {
                boot: report.boot,
                append,
                may_vote_at: if crate::mutant("trust-before-catching-up") {
                    Some(0)
                } else {
                    is_proved.then_some(entry.index)
                },
                overridden,
            })),
            None => offer(consensus, overridden),
        };
        context.send_to_replica(from, self.shard, message);
    }
}

/// `None` if the log no longer reaches back that far.
fn entries_for(
    report: &Report,
    window: &mut CatchUpWindow,
    consensus: &Consensus,
    context: &Context,
) -> Option<RaftMessage> {
    let (log, commit) = (consensus.log(), consensus.commit());
    let agreed =
        if log.holds(report.last) { report.last } else { log.id_at(report.commit.index.min(log.last().index))? };
    let mut append = RaftMessage::new(RaftKind::Append, consensus.term(), agreed);
    // Only a moving commit index takes a replica past entries that agree to those that do not, so the limit
    // applies to committed entries alone.
    let mut bytes_left = if agreed.index < log.last().index { window.bytes_allowed(agreed.index, context) } else { 0 };
    for entry in log.entries_after(agreed.index).take(if bytes_left == 0 { 0 } else { usize::MAX }) {
        append.entries.push(entry.clone());
        bytes_left = bytes_left.saturating_sub(entry.size());
        if bytes_left == 0 && (entry.id.index <= commit || agreed == report.last || entry.id.index > report.last.index)
        {
            break;
        }
    }
    append.commit.index = commit;
    Some(append)
}
