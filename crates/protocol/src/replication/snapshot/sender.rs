//! Serving the chunks of this replica's last checkpoint to those that pull them.
//!
//! A pull waits until the store has read ahead, and until the shard has committed something since the last chunk. So a copy
//! never blocks its thread on the disk, and whatever slows commits down slows the copy down with them.

use std::collections::BTreeMap;

use super::{CHUNK_TIME, chunks::Splitter, has_stalled};
use crate::{
    Event, Incarnation, Micros, NodeId, ShardCopy, ShardId,
    context::{Context, Share},
    log::EntryId,
    message::{Chunk, ReplicaMessage},
    replication::consensus::Consensus,
    state_machine::Head,
};

pub struct SnapshotSender {
    shard: ShardId,
    sending: BTreeMap<NodeId, Sending>,
}

struct Sending {
    splitter: Splitter,
    /// Its receiver has all of the log, and needs nothing kept for it.
    is_increment: bool,
    /// Of the checkpoint that the copy has moved on to.
    index: u64,
    /// How large the copy was when it began.
    first_bytes: u64,
    transfer: u64,
    /// That of the checkpoint with which it began, which every chunk names.
    first_index: u64,
    /// Given up with the last chunk.
    share: Option<Share>,
    /// Kept in case it is lost.
    last_chunk: Option<Chunk>,
    /// The bytes that the next chunk is allowed, if it has been asked for.
    wanted: Option<usize>,
    /// The commit index that must be passed before the next chunk. A tick ends the wait, since commits may need the copy.
    sent_at_commit: Option<u64>,
    /// The bytes that the last chunk was allowed.
    size: usize,
    progressed: Micros,
}

impl Sending {
    fn new(copy: Box<dyn ShardCopy>, transfer: u64, context: &mut Context) -> Option<Sending> {
        let (EntryId { index, .. }, _) = Head::peek(&copy.head()).ok()?;
        let size = Share::least_of(context.settings.chunk_bytes);
        Some(Sending {
            first_bytes: copy.unsent_bytes(),
            splitter: Splitter::new(copy),
            is_increment: false,
            index,
            transfer,
            first_index: index,
            share: Some(context.transfers.join()),
            last_chunk: None,
            wanted: Some(size),
            sent_at_commit: None,
            size,
            progressed: context.now,
        })
    }

    /// For the next chunk, which has just been asked for. `None` after the last.
    fn next_size(&self, took: Micros, context: &Context) -> Option<usize> {
        let most = context.settings.chunk_bytes;
        let carried = (self.size as u64 * (CHUNK_TIME + context.settings.flush) / took.max(1)) as usize;
        Some(self.share.as_ref()?.of(most).min(carried).max(Share::least_of(most)))
    }

    fn next_number(&self) -> u64 {
        self.last_chunk.as_ref().map_or(0, |last| last.number + 1)
    }

    fn awaits_a_commit(&self, consensus: &Consensus) -> bool {
        let commit = consensus.commit();
        consensus.is_leader() && commit < consensus.last().index && self.sent_at_commit == Some(commit)
    }

    /// The chunk that has been asked for, if it may go now. It `yields` to commits that can do without the copy.
    fn make_chunk(&mut self, yields: bool, consensus: &Consensus, context: &mut Context) -> Option<Chunk> {
        let size = self.wanted?;
        if (yields && self.awaits_a_commit(consensus)) || !self.splitter.is_ready() {
            return None;
        }
        self.wanted = None;
        let contents = context.store.check(self.splitter.next(size))?;
        self.share.take_if(|_| contents.is_last());
        (self.size, self.progressed, self.sent_at_commit) = (size, context.now, Some(consensus.commit()));
        let chunk = Chunk { transfer: self.transfer, index: self.first_index, number: self.next_number(), contents };
        Some(self.last_chunk.insert(chunk).clone())
    }
}

/// What a leader sends a replica that needs more than its log has.
pub fn offer(consensus: &Consensus, overridden: Incarnation) -> ReplicaMessage {
    ReplicaMessage::Offer { term: consensus.term(), base: consensus.log().base().index, overridden }
}

/// A leader's live followers that need more than its log has.
pub(super) fn awaiting_copies<'a>(
    consensus: &'a Consensus,
    context: &Context,
) -> impl Iterator<Item = NodeId> + use<'a> {
    let lately = context.now.saturating_sub(context.settings.election_span());
    consensus.members().all().filter(move |&follower| {
        consensus.is_leader() && consensus.needs_snapshot(follower) && consensus.has_answered_since(follower, lately)
    })
}

impl SnapshotSender {
    pub fn new(shard: ShardId) -> SnapshotSender {
        SnapshotSender { shard, sending: BTreeMap::new() }
    }

    pub(super) fn oldest_being_sent(&self) -> u64 {
        self.sending
            .values()
            .filter(|sending| !sending.is_increment)
            .map(|sending| sending.index)
            .min()
            .unwrap_or(u64::MAX)
    }

    pub(super) fn is_sending_to(&self, node: NodeId) -> bool {
        self.sending.get(&node).is_some_and(|sending| !sending.is_increment)
    }

    pub fn keep_sending(&mut self, to: NodeId, transfer: u64, now: Micros) {
        if let Some(sending) = self.sending.get_mut(&to).filter(|it| it.transfer == transfer) {
            sending.progressed = now;
        }
    }

    /// `overridden` gives the term of the shard's last override.
    pub fn tick(&mut self, consensus: &Consensus, overridden: impl Fn() -> Incarnation, context: &mut Context) {
        self.sending.retain(|_, sending| !has_stalled(sending.progressed, context));
        self.sending.values_mut().for_each(|sending| sending.sent_at_commit = None);
        self.serve_waiting(consensus, context);
        for follower in awaiting_copies(consensus, context).filter(|_| !crate::mutant("never-offer")) {
            context.send_to_replica(follower, self.shard, offer(consensus, overridden()));
        }
    }

    /// A pull for a new chunk is only noted, for [`serve_waiting`](Self::serve_waiting).
    pub fn take_pull(&mut self, from: NodeId, transfer: u64, number: u64, last_took: Micros, context: &mut Context) {
        match self.sending.get_mut(&from).filter(|it| it.transfer == transfer) {
            Some(sending) if sending.wanted.is_some() => {}
            Some(sending) => {
                sending.wanted = sending.next_size(last_took, context).filter(|_| number == sending.next_number());
                if let (None, Some(last)) = (sending.wanted, &sending.last_chunk) {
                    context.send_to_replica(from, self.shard, ReplicaMessage::Chunk(last.clone()));
                }
            }
            None if number == 0 => {
                let copy = context.store.begin_copy(self.shard);
                self.sending.extend(copy.and_then(|copy| Some((from, Sending::new(copy, transfer, context)?))));
            }
            None => {}
        }
    }

    /// The first pull of an increment. The store gives only that of its last checkpoint, which must be the one at `index`.
    pub fn take_increment_pull(&mut self, (from, transfer): (NodeId, u64), index: u64, context: &mut Context) {
        match self.sending.get(&from) {
            Some(sending) if sending.transfer == transfer => self.take_pull(from, transfer, 0, 0, context),
            Some(sending) if !sending.is_increment => {}
            _ => {
                let sending =
                    context.store.begin_increment(self.shard).and_then(|it| Sending::new(it, transfer, context));
                let sending = sending.filter(|sending| sending.index == index);
                self.sending.extend(sending.map(|sending| (from, Sending { is_increment: true, ..sending })));
            }
        }
    }

    #[inline]
    pub fn serve_waiting(&mut self, consensus: &Consensus, context: &mut Context) {
        if self.sending.is_empty() {
            return;
        }
        // A voter that has restarted answers nothing until a commit admits it.
        let answers =
            |voter| consensus.has_answered_since(voter, 0) || crate::mutant("copy-yields-to-a-restarted-voter");
        let can_save = |voter| {
            voter == context.id
                || (answers(voter) && !self.is_sending_to(voter) && !context.health.is_unreachable(voter))
        };
        let yields = consensus.members().is_quorum(&context.layout, can_save);
        for (&to, sending) in &mut self.sending {
            if let Some(chunk) = sending.make_chunk(yields, consensus, context) {
                context.send_to_replica(to, self.shard, ReplicaMessage::Chunk(chunk));
            }
        }
    }

    /// Moves the copies that are under way on to a checkpoint that has just been saved, so that the log can go.
    pub fn move_on(&mut self, context: &mut Context) {
        let most_growth = context.settings.retained_log_bytes.max(64 * context.settings.chunk_bytes) as u64;
        self.sending.retain(|&to, sending| {
            let Some(copy) = sending.splitter.copy.as_mut().filter(|_| !sending.is_increment) else { return true };
            if copy.unsent_bytes() > sending.first_bytes + most_growth {
                context.report(Event::SnapshotOutrun { shard: self.shard, to });
                return false;
            }
            let head = context.store.check(copy.move_on()).and_then(|()| Head::peek(&copy.head()).ok());
            head.map(|(last, _)| sending.index = last.index).is_some()
        });
    }
}
