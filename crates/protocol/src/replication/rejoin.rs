//! How a restarted replica earns back its vote.
//!
//! Until then it takes no part in Raft: it sends reports, and the leader answers each with the entries that it lacks.
//! On the first report of a new boot, the leader appends an entry. No earlier boot can have acknowledged that entry
//! and this boot will not, so its commit proves that all the other voters still follow this leader. A replica that
//! holds the log up to that entry holds everything that it ever acknowledged, and every vote that it ever cast is
//! spent. That is why messages of earlier boots need no fencing.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{
    EntryId, Members, Payload, Replica, ReplicaMessage,
    consensus::AfterFlush,
    message::{CatchUp, RaftKind, RaftMessage, Report},
    portions::CatchUpWindow,
    witness::Acknowledged,
};
use crate::{Event, Incarnation, Micros, NodeId, context::Context};

#[derive(Default)]
pub struct Rejoin {
    pub is_trusted: bool,
    pub has_diverged: bool,
    /// See [`Report::is_blank`].
    pub is_blank: bool,
    pub acknowledged: Acknowledged,
    /// A leader that this replica's own log may not name.
    overheard: Option<NodeId>,
    /// Set while a catch-up is being flushed, after which a report goes out anyway.
    quiet_until: Micros,
    /// When a leader last answered this untrusted replica.
    helped: Option<Micros>,
    /// The leader's side.
    admissions: BTreeMap<NodeId, Admitted>,
}

struct Admitted {
    boot: u64,
    /// The entry that the replica must hold.
    entry: EntryId,
    /// This very boot voted in the recovery election that made the leader, which proves as much as the entry's commit
    /// would.
    has_voted: bool,
    reported: Micros,
    portions: CatchUpWindow,
}

impl Rejoin {
    pub fn new(is_blank: bool) -> Rejoin {
        Rejoin { is_blank, ..Rejoin::default() }
    }

    pub fn lose_trust(&mut self) {
        (self.is_trusted, self.helped) = (false, None);
    }

    pub fn note_leader(&mut self, leader: NodeId) {
        self.overheard = Some(leader);
    }

    pub fn overhear(&mut self, from: NodeId, message: &RaftMessage) {
        if message.is_from_leader() {
            self.overheard = Some(from);
        }
    }

    pub fn admit_voter(&mut self, voter: NodeId, boot: u64, entry: EntryId, now: Micros) {
        self.admissions.insert(
            voter,
            Admitted { boot, entry, has_voted: true, reported: now, portions: CatchUpWindow::default() },
        );
    }

    pub fn keep_quiet_until(&mut self, time: Micros) {
        self.quiet_until = time;
    }

    pub fn note_help(&mut self, now: Micros) {
        self.helped = Some(now);
    }
}

impl Replica {
    pub(super) fn has_leader(&self, context: &Context) -> bool {
        let is_recent = |time: Micros| context.now - time < context.settings.election_span();
        match self.rejoin.is_trusted {
            true => self.consensus.is_leader() || (self.follows().is_some() && is_recent(self.heard_leader)),
            false => self.rejoin.helped.is_some_and(is_recent),
        }
    }

    pub(super) fn report_if_leaderless(&mut self, context: &mut Context) {
        if (!self.rejoin.is_trusted || !self.has_leader(context)) && context.now >= self.rejoin.quiet_until {
            self.report(context);
        }
    }

    pub(super) fn own_report(&self, context: &Context) -> Report {
        Report {
            boot: self.boot,
            is_trusted: self.rejoin.is_trusted,
            is_damaged: self.consensus.is_damaged(),
            has_leader: self.has_leader(context),
            reaches_quorum: self.reaches_quorum(context),
            is_blank: self.rejoin.is_blank,
            has_diverged: self.rejoin.has_diverged,
            term: self.consensus.term(),
            last: self.consensus.last(),
            commit: self.consensus.last_committed(),
            founding: self.consensus.lineage().founding(),
            members: self.consensus.newest_members(),
        }
    }

    pub(super) fn report(&mut self, context: &mut Context) {
        let report = self.own_report(context);
        let leaders = self.rejoin.overheard.into_iter().chain([context.leader_of(self.shard)]);
        // An old disk names old members. The present ones make themselves known by their own reports.
        let askers = self.recovery_elections.recent_reporters(context);
        let mut peers: Vec<NodeId> = report.members.voters.iter().copied().chain(leaders).chain(askers).collect();
        if report.has_diverged {
            peers.extend(&context.fates.descriptor(self.shard).members.voters);
        }
        peers.sort_unstable();
        peers.dedup();
        peers.retain(|&peer| peer != context.id);
        peers.into_iter().for_each(|peer| self.send(peer, ReplicaMessage::Report(report.clone()), context));
    }

    /// The leader's answer to a report.
    pub(super) fn help_rejoin(&mut self, from: NodeId, report: Report, context: &mut Context) {
        let term = self.consensus.term();
        if report.has_diverged {
            return;
        } else if !self.consensus.members().includes(from) {
            let descriptor = Box::new(context.fates.descriptor(self.shard).clone());
            let members = Members { overridden: self.last_override(), ..self.consensus.members().clone() };
            return self.send(from, ReplicaMessage::Retire(members, descriptor), context);
        } else if report.term > term && !report.is_trusted {
            // It will follow no leader of this term. An election lifts the group above it.
            return self.consensus.vote_in(report.term, context.id);
        } else if report.is_trusted || self.consensus.is_handing_over() {
            return;
        }
        let known = self.rejoin.admissions.get(&from).filter(|it| it.boot == report.boot && it.entry.term == term);
        let (entry, has_voted, mut portions) = match known {
            Some(admission) => (admission.entry, admission.has_voted, admission.portions),
            None if !self.is_registered(context) => return,
            None => (self.append_empty_entry(), false, CatchUpWindow::default()),
        };
        let append = self.entries_for(&report, &mut portions, context);
        let admission = Admitted { boot: report.boot, entry, has_voted, reported: context.now, portions };
        self.rejoin.admissions.insert(from, admission);
        let is_proved = has_voted || entry.index <= self.consensus.commit();
        self.consensus.set_aside(from, is_proved);
        if self.lacks_quorum(context) {
            return self.consensus.step_down();
        }
        let message = match append {
            Some(append) => ReplicaMessage::CatchUp(CatchUp {
                boot: report.boot,
                append,
                trusted_at: is_proved.then_some(entry.index),
                overridden: self.last_override(),
            }),
            None => self.offer(),
        };
        self.send(from, message, context);
    }

    pub(super) fn append_empty_entry(&mut self) -> EntryId {
        self.seal();
        let entry = self.consensus.propose(Payload::Items(Bytes::new()));
        self.leading.iter_mut().for_each(|leader| leader.state_machine_mut().close_entry(entry));
        entry
    }

    /// So many voters wait to be admitted that their entries can never commit. Only a recovery election helps then.
    fn lacks_quorum(&self, context: &Context) -> bool {
        let members = self.consensus.members();
        let is_waiting = |voter: NodeId| {
            self.rejoin.admissions.get(&voter).is_some_and(|it| {
                let is_current =
                    it.entry.term == self.consensus.term() && context.now - it.reported < 4 * context.settings.tick();
                is_current && !it.has_voted && it.entry.index > self.consensus.commit()
            })
        };
        !members.is_quorum(&context.layout, |voter| !is_waiting(voter))
    }

    /// `None` if the log no longer reaches back that far.
    fn entries_for(&self, report: &Report, portions: &mut CatchUpWindow, context: &Context) -> Option<RaftMessage> {
        let (log, commit) = (self.consensus.log(), self.consensus.commit());
        let agreed =
            if log.holds(report.last) { report.last } else { log.id_at(report.commit.index.min(log.last().index))? };
        let mut append = RaftMessage::new(RaftKind::Append, self.consensus.term(), agreed);
        // Only a moving commit index takes a replica past entries that agree to those that do not, so the limit
        // applies to committed entries alone.
        let mut room = if agreed.index < log.last().index { portions.room(agreed.index, context) } else { 0 };
        for entry in log.entries_after(agreed.index).take(if room == 0 { 0 } else { usize::MAX }) {
            append.entries.push(entry.clone());
            room = room.saturating_sub(entry.size());
            if room == 0 && (entry.id.index <= commit || agreed == report.last || entry.id.index > report.last.index) {
                break;
            }
        }
        append.commit.index = commit;
        Some(append)
    }

    pub(super) fn catch_up(&mut self, from: NodeId, catch_up: CatchUp, context: &mut Context) {
        if self.rejoin.is_trusted || catch_up.boot != self.boot || catch_up.append.kind != RaftKind::Append {
            return;
        } else if self.is_contradicted_by(&catch_up.append) {
            if self.has_missed_override() {
                self.start_over(context);
            } else if catch_up.trusted_at.is_some() {
                // Until then, this could be a deposed leader whose successor the disk has forgotten.
                self.stop_diverged(from, context);
            }
            return;
        } else if !self.keep_what_is_overwritten(&catch_up.append, context) {
            return;
        }
        self.remember_blank_disk();
        let before = (self.consensus.last(), self.consensus.commit());
        let Some(agreed) = self.consensus.append_silently(from, catch_up.append, context.now) else { return };
        self.heard_leader = context.now;
        self.rejoin.note_help(context.now);
        if catch_up.trusted_at.is_some_and(|index| index <= agreed) {
            self.consensus.set_damaged(false);
            self.consensus.once_flushed(AfterFlush::Trust { term: self.consensus.term() });
        } else if before != (self.consensus.last(), self.consensus.commit()) {
            self.consensus.once_flushed(AfterFlush::Report);
        } else {
            return;
        }
        self.rejoin.quiet_until = context.now + context.settings.flush + context.settings.tick();
    }

    pub(super) fn become_trusted(&mut self, term: Incarnation, context: &mut Context) {
        if term == self.consensus.term() && !self.rejoin.is_trusted && !self.is_dormant() {
            (self.rejoin.is_trusted, self.rejoin.is_blank) = (true, false);
            self.overriding.order = None;
            // Until a winner's disk has lost its mark, a restart would count it among the bad ones again.
            match self.consensus.is_damaged() {
                true => self.consensus.once_flushed(AfterFlush::TellOfTrust),
                false => context.report(Event::Trusted { shard: self.shard }),
            }
            self.consensus.set_damaged(false);
            self.rejoin.acknowledged.vouch_from(term, self.consensus.last().index);
            self.consensus.forgo_vote();
            self.recovery_elections.forget_reports();
            self.commit_probe = Default::default();
            self.acknowledge_log();
        }
    }

    /// Tells the leader how far the log is sure to agree with its own, which saves it from probing.
    pub(super) fn acknowledge_log(&mut self) {
        let (term, last) = (self.consensus.term(), self.consensus.last());
        if let Some(leader) = self.follows() {
            let index = if last.term == term { last.index } else { self.consensus.commit() };
            let acknowledgement = RaftMessage::new(RaftKind::AppendResponse, term, EntryId { term: 0, index });
            self.consensus.once_flushed(AfterFlush::Send(leader, ReplicaMessage::Raft(acknowledgement)));
        }
    }
}
