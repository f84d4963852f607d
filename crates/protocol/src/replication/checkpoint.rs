//! Saving the state machine to the store, so that the log before it can go.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;

use super::{EntryId, Follower, Replica};
use crate::{ChangedRows, Micros, Output, StoreChange, codec, context::Context, state_machine::Head};

/// Far more than one healthy replica is behind another, so that the next leader can bring both up to date from its log.
const SLACK_ENTRIES: u64 = 256;

pub struct Checkpoints {
    /// The head last given to the store. With the store's rows and the frozen ones, it is a state machine to go back
    /// to.
    given: Bytes,
    given_index: u64,
    /// How many bytes had been logged when the last one was made.
    logged: usize,
    /// A leader's state machine runs ahead, so its checkpoint waits here until the log has caught up.
    uncommitted: Option<(EntryId, Arc<ChangedRows>, Bytes)>,
    /// Changes that the store has not answered, oldest first.
    unanswered: VecDeque<Asked>,
    /// The indexes of the last two checkpoints on disk.
    saved: [u64; 2],
    due: Micros,
}

pub enum Asked {
    /// With how many bytes had been logged by then.
    Checkpoint {
        index: u64,
        rows: Arc<ChangedRows>,
        logged: usize,
    },
    Staging,
    Install,
}

impl Checkpoints {
    pub fn new(encoded: Bytes, head: &Head, context: &mut Context) -> Checkpoints {
        let index = head.last.index;
        let due = Self::next_due(context);
        Checkpoints {
            given: encoded,
            given_index: index,
            logged: 0,
            uncommitted: None,
            unanswered: VecDeque::new(),
            saved: [index; 2],
            due,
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

    /// How many bytes had been logged when the checkpoint that is being saved was given to the store.
    pub fn waiting_since(&self) -> Option<usize> {
        self.unanswered
            .iter()
            .find_map(|it| if let Asked::Checkpoint { logged, .. } = it { Some(*logged) } else { None })
    }

    pub fn unanswered(&self) -> usize {
        self.unanswered.len()
    }

    /// The last few changes never went to the store, and the answers to the others no longer say that they are saved.
    pub fn disregard_unanswered(&mut self, withdrawn: usize) {
        self.unanswered = (withdrawn..self.unanswered.len()).map(|_| Asked::Staging).collect();
    }
}

impl Replica {
    pub(super) fn ask_store(&mut self, asked: Asked, change: StoreChange, context: &mut Context) {
        self.checkpoints.unanswered.push_back(asked);
        context.emit(Output::Store { shard: self.shard, change });
    }

    pub(super) fn checkpoint_if_due(&mut self, context: &mut Context) {
        let (due, given_index) = (self.checkpoints.due, self.checkpoints.given_index);
        let is_between_entries = self.leading.as_ref().is_none_or(|leader| !leader.has_open_items());
        // A log can be long though it changes few rows. But saving a large head for each short stretch would cost more.
        let logged = self.consensus.log().appended_bytes();
        let most = (context.most_log_bytes / 2).max(self.checkpoints.given.len() / 2);
        let is_log_long = logged.saturating_sub(self.checkpoints.logged) > most;
        let state_machine = self.state_machine(context);
        let is_due =
            context.now >= due || is_log_long || state_machine.rows.changes() >= context.settings.checkpoint_rows;
        if is_due
            && is_between_entries
            && state_machine.head.last.index > given_index
            && !state_machine.rows.is_frozen()
            && !context.store.has_failed()
        {
            self.checkpoints.uncommitted = Some((
                state_machine.head.last,
                state_machine.rows.freeze(&mut context.store),
                codec::encode(&state_machine.head),
            ));
            (self.checkpoints.due, self.checkpoints.logged) = (Checkpoints::next_due(context), logged);
        }
    }

    pub(super) fn save_checkpoint_once_committed(&mut self, context: &mut Context) {
        let committed = self.checkpoints.uncommitted.take_if(|(last, ..)| self.consensus.has_committed(*last));
        if let Some((EntryId { index, .. }, rows, head)) = committed {
            (self.checkpoints.given, self.checkpoints.given_index) = (head.clone(), index);
            let logged = self.consensus.log().appended_bytes();
            let asked = Asked::Checkpoint { index, rows: rows.clone(), logged };
            self.ask_store(asked, StoreChange::Checkpoint { rows, head }, context);
        }
    }

    pub fn stored(&mut self, context: &mut Context) {
        match self.checkpoints.unanswered.pop_front() {
            Some(Asked::Checkpoint { index, rows, .. }) => {
                self.amend_snapshots(index, &rows, context);
                self.checkpoints.saved = [self.checkpoints.saved[1], index];
                let saved = self.state_machine(context).rows.thaw();
                context.dispose(saved);
            }
            Some(Asked::Staging) => self.pull_if_ready(context),
            Some(Asked::Install) => self.finish_install(context),
            None => {}
        }
    }

    /// A deposed leader drops all that it held speculatively. The committed log then brings the state machine up again.
    pub(super) fn return_to_checkpoint(&mut self, context: &mut Context) {
        let head = codec::decode(&self.checkpoints.given).expect("it was decoded or encoded before");
        let mut state_machine = self.following.take().expect("it has just been deposed").into_state_machine(context);
        if self.checkpoints.uncommitted.take().is_some() {
            context.dispose(state_machine.rows.thaw());
        }
        context.dispose(state_machine.rows.forget_changes());
        context.dispose(std::mem::replace(&mut state_machine.head, head));
        self.following = Some(Follower::new(state_machine));
    }

    pub fn log_bytes(&self) -> usize {
        self.consensus.log().bytes()
    }

    /// Keeps some slack behind the last checkpoint, and more for a follower that lags, so that few need a snapshot.
    pub(super) fn trim_memory_log(&mut self, context: &mut Context) {
        let [before, last] = self.checkpoints.saved;
        let log = self.consensus.log();
        let entry_bytes = log.bytes() / (log.last().index - log.base().index).max(1) as usize;
        let slack = SLACK_ENTRIES.min((context.most_log_bytes / entry_bytes.max(1)) as u64);
        let mut index = before.max(last.saturating_sub(slack));
        let (bytes, budget) = (self.log_bytes(), context.settings.retained_log_bytes.min(context.most_log_bytes));
        if self.consensus.is_leader() && bytes < budget {
            let followers = self.consensus.members().all().filter(|&member| member != context.id);
            let followers = followers.filter(|&follower| !self.snapshots.is_sending_to(follower));
            index = followers.map(|follower| self.consensus.matched(follower)).fold(index, u64::min);
        }
        if bytes / 4 < budget {
            index = index.min(self.snapshots.oldest_being_sent());
        }
        self.consensus.trim_log(index, context);
    }
}
