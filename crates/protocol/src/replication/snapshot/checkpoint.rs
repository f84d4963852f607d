//! Saving the state machine to the store, so that the log before it can go.
//!
//! The store answers changes in order, so all of a replica's changes go through here.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;

use super::{SnapshotSender, sender::awaiting_copies};
use crate::{
    ChangedRows, Micros, Output, ShardId, StoreChange, codec,
    context::Context,
    door,
    log::EntryId,
    message::Increment,
    replication::consensus::Consensus,
    state_machine::{Head, StateMachine},
};

/// Far more than one healthy replica is behind another, so that the next leader can bring both up to date from its log.
const SLACK_ENTRIES: u64 = 256;

pub struct Checkpoints {
    shard: ShardId,
    /// The checkpoint metadata last given to the store. With the store's rows and the frozen ones, it is a state machine to go back
    /// to.
    given: Bytes,
    given_index: u64,
    /// How many bytes had been logged when the last one was made.
    logged: usize,
    /// A leader's state machine runs ahead, so its checkpoint waits here until the log has caught up.
    uncommitted: Option<(EntryId, Arc<ChangedRows>, Bytes)>,
    /// Changes that the store has not answered, oldest first.
    unanswered: VecDeque<Stored>,
    /// The indexes of the last two checkpoints on disk.
    saved: [u64; 2],
    due: Micros,
    /// Whether the last one had a good part of the work that brings one forward.
    was_last_large: bool,
    /// The index of an increment that the store has been given, and has yet to save.
    increment: Option<u64>,
}

/// A change that the store has been asked to make.
pub enum Stored {
    /// With how many bytes had been logged by then.
    Checkpoint {
        index: u64,
        logged: usize,
    },
    Staging,
    Install,
}

impl Checkpoints {
    pub fn new(shard: ShardId, encoded: Bytes, head: &Head, context: &mut Context) -> Checkpoints {
        let index = head.last.index;
        let due = Self::next_due(context);
        Checkpoints {
            shard,
            given: encoded,
            given_index: index,
            logged: 0,
            uncommitted: None,
            unanswered: VecDeque::new(),
            saved: [index; 2],
            due,
            was_last_large: false,
            increment: None,
        }
    }

    /// Spread out, so that a shard's replicas, and a host's nodes, do not all save at once.
    fn next_due(context: &mut Context) -> Micros {
        let interval = context.settings.checkpoint_interval;
        context.now + context.random.u64(interval / 2..=interval)
    }

    /// Makes the next one due, unless one is under way.
    pub fn hurry(&mut self) {
        if self.uncommitted.is_none() && self.unanswered.is_empty() {
            self.due = 0;
        }
    }

    pub fn saved_index(&self) -> u64 {
        self.saved[1]
    }

    /// That of the last checkpoint that the store has been given.
    pub fn given_index(&self) -> u64 {
        self.given_index
    }

    pub fn was_last_large(&self) -> bool {
        self.was_last_large
    }

    /// What the last checkpoint on disk has added, if this replica has seen it saved.
    pub fn last_increment(&self) -> Option<Increment> {
        let [base, index] = self.saved;
        (base < index).then_some(Increment { base, index })
    }

    /// Has the store save the staged rows and this `head` as the next checkpoint.
    pub fn add_increment(&mut self, head: Bytes, index: u64, consensus: &Consensus, context: &mut Context) {
        let logged = consensus.log().appended_bytes();
        (self.given, self.given_index, self.increment) = (head.clone(), index, Some(index));
        (self.due, self.logged) = (Checkpoints::next_due(context), logged);
        self.ask(Stored::Checkpoint { index, logged }, StoreChange::FinishIncrement { head }, context);
    }

    pub fn is_adding_increment(&self) -> bool {
        self.increment.is_some()
    }

    /// The bytes that have been logged since the store was given a checkpoint, if there is one that it has yet to save.
    pub fn backlog(&self, consensus: &Consensus) -> Option<usize> {
        self.unanswered.iter().find_map(|change| match change {
            Stored::Checkpoint { logged, .. } => Some(consensus.log().appended_bytes().saturating_sub(*logged)),
            Stored::Staging | Stored::Install => None,
        })
    }

    pub fn unanswered(&self) -> usize {
        self.unanswered.len()
    }

    /// The last few changes never went to the store, and the answers to the others no longer say that they are saved.
    pub fn disregard_unanswered(&mut self, withdrawn: usize) {
        self.unanswered = (withdrawn..self.unanswered.len()).map(|_| Stored::Staging).collect();
    }

    fn ask(&mut self, asked: Stored, change: StoreChange, context: &mut Context) {
        self.unanswered.push_back(asked);
        context.emit(Output::Store { shard: self.shard, change });
    }

    /// For a change that leaves the replica's own rows as they are.
    pub fn stage(&mut self, change: StoreChange, context: &mut Context) {
        self.ask(Stored::Staging, change, context);
    }

    pub(super) fn install(&mut self, head: Bytes, context: &mut Context) {
        self.ask(Stored::Install, StoreChange::FinishInstall { head }, context);
    }

    /// Has the store preserve the last checkpoint and the log after it, for an operator to inspect.
    pub fn preserve(&mut self, why: &str, consensus: &Consensus, context: &mut Context) {
        let written = || (consensus.last().index > 0).then(|| consensus.written_after(self.saved_index()));
        let Some(log) = consensus.stranded_log().or_else(written) else { return };
        let why = format!("{}: {why}", context.layout.shard(self.shard).name);
        self.stage(StoreChange::SetAside { why, log: codec::encode(&log) }, context);
    }

    /// The state machine must be between two entries.
    pub fn begin_if_due(&mut self, state_machine: &mut StateMachine, consensus: &Consensus, context: &mut Context) {
        // A log can be long though it changes few rows. But saving large metadata for each short stretch would cost more.
        let logged = consensus.log().appended_bytes();
        let most = (context.most_log_bytes / 2).max(self.given.len() / 2);
        let is_log_long = logged.saturating_sub(self.logged) > most;
        let changes = state_machine.rows.changes();
        if (is_log_long || changes >= context.checkpoint_rows() || context.now >= self.due)
            && state_machine.head.last.index > self.given_index
            && !state_machine.rows.is_frozen()
            && !context.store.has_failed()
        {
            // A follower keeps parts of entries unread, so this may be the first look at one that makes no sense.
            let head = match door::enter(|| codec::encode(&state_machine.head)) {
                Ok(head) => head,
                Err(panic) => return context.store.reject(self.shard, format!("its checkpoint {}", panic.reason())),
            };
            self.uncommitted = Some((state_machine.head.last, state_machine.rows.freeze(&mut context.store), head));
            (self.due, self.logged) = (Checkpoints::next_due(context), logged);
            self.was_last_large = is_log_long || changes >= context.checkpoint_rows().div_ceil(4);
        }
    }

    pub fn save_once_committed(&mut self, consensus: &Consensus, context: &mut Context) {
        // A checkpoint deletes the file of a log that was put back.
        let may_save = |last| consensus.has_committed(last) && !consensus.is_only_in_put_back();
        let committed = self.uncommitted.take_if(|(last, ..)| may_save(*last));
        if let Some((EntryId { index, .. }, rows, head)) = committed {
            (self.given, self.given_index) = (head.clone(), index);
            let asked = Stored::Checkpoint { index, logged: consensus.log().appended_bytes() };
            self.ask(asked, StoreChange::Checkpoint { rows, head }, context);
        }
    }

    /// The store has made the oldest change that it was asked for.
    pub fn take_answer(&mut self) -> Option<Stored> {
        let stored = self.unanswered.pop_front()?;
        if let Stored::Checkpoint { index, .. } = stored {
            self.saved = [self.saved[1], index];
            self.increment.take_if(|increment| *increment == index);
        }
        Some(stored)
    }

    /// A deposed leader drops all that it held speculatively. The committed log then brings the state machine up again.
    pub fn rewind(&mut self, state_machine: &mut StateMachine, context: &mut Context) {
        let head = codec::decode(&self.given).expect("it was decoded or encoded before");
        if self.uncommitted.take().is_some() {
            context.dispose(state_machine.rows.thaw());
        }
        if !crate::mutant("deposed-leader-keeps-its-work") {
            context.dispose(state_machine.rows.forget_changes());
        }
        context.dispose(std::mem::replace(&mut state_machine.head, head));
    }

    /// Keeps some slack behind the last checkpoint, and more for a follower that lags, so that few need a snapshot.
    pub fn trim_log(&self, consensus: &mut Consensus, sender: &SnapshotSender, context: &mut Context) {
        let [before, last] = self.saved;
        let log = consensus.log();
        let entry_bytes = log.bytes() / (log.last().index - log.base().index).max(1) as usize;
        let slack = SLACK_ENTRIES.min((context.most_log_bytes / entry_bytes.max(1)) as u64);
        let mut index = before.max(last.saturating_sub(slack));
        let (bytes, budget) = (log.bytes(), context.settings.retained_log_bytes.min(context.most_log_bytes));
        if consensus.is_leader() && bytes < budget {
            let followers = consensus.members().all().filter(|&member| member != context.id);
            let followers = followers.filter(|&follower| !sender.is_sending_to(follower));
            index = followers.map(|follower| consensus.matched(follower)).fold(index, u64::min);
        }
        if bytes / 4 < budget {
            index = index.min(sender.oldest_being_sent());
            // A former leader may be sending the copy, which then ends at that one's last checkpoint.
            if awaiting_copies(consensus, context).any(|follower| !sender.is_sending_to(follower)) {
                index = index.min(before);
            }
        }
        consensus.trim_log(index, context);
    }
}
