//! Serving the chunks of this replica's last checkpoint to those that pull them.

use std::collections::BTreeMap;

use super::{CHUNK_TIME, chunks::Splitter, has_stalled};
use crate::{
    Event, Incarnation, Micros, NodeId, ShardId,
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
    /// Of the checkpoint that the copy has moved on to.
    index: u64,
    /// How large the copy was when it began.
    first_bytes: u64,
    /// Given up with the last chunk.
    share: Option<Share>,
    /// Kept in case it is lost.
    last_chunk: Chunk,
    /// The bytes that the last chunk was allowed.
    size: usize,
    progressed: Micros,
}

impl Sending {
    /// For the next chunk, which has just been asked for. `None` after the last.
    fn next_size(&self, took: Micros, context: &Context) -> Option<usize> {
        let most = context.settings.chunk_bytes;
        let carried = (self.size as u64 * (CHUNK_TIME + context.settings.flush) / took.max(1)) as usize;
        Some(self.share.as_ref()?.of(most).min(carried).max(Share::least_of(most)))
    }
}

/// What a leader sends a replica that needs more than its log has.
pub fn offer(consensus: &Consensus, overridden: Incarnation) -> ReplicaMessage {
    ReplicaMessage::Offer { term: consensus.term(), base: consensus.log().base().index, overridden }
}

impl SnapshotSender {
    pub fn new(shard: ShardId) -> SnapshotSender {
        SnapshotSender { shard, sending: BTreeMap::new() }
    }

    pub(super) fn oldest_being_sent(&self) -> u64 {
        self.sending.values().map(|sending| sending.index).min().unwrap_or(u64::MAX)
    }

    pub(super) fn is_sending_to(&self, node: NodeId) -> bool {
        self.sending.contains_key(&node)
    }

    pub fn keep_sending(&mut self, to: NodeId, transfer: u64, now: Micros) {
        if let Some(sending) = self.sending.get_mut(&to).filter(|it| it.last_chunk.transfer == transfer) {
            sending.progressed = now;
        }
    }

    /// `overridden` gives the term of the shard's last override.
    pub fn tick(&mut self, consensus: &Consensus, overridden: impl Fn() -> Incarnation, context: &mut Context) {
        self.sending.retain(|_, sending| !has_stalled(sending.progressed, context));
        if consensus.is_leader() {
            let lately = context.now.saturating_sub(context.settings.election_span());
            for follower in consensus.members().all() {
                if consensus.needs_snapshot(follower)
                    && consensus.has_answered_since(follower, lately)
                    && !crate::mutant("never-offer")
                {
                    context.send_to_replica(follower, self.shard, offer(consensus, overridden()));
                }
            }
        }
    }

    pub fn serve_pull(&mut self, from: NodeId, transfer: u64, number: u64, last_took: Micros, context: &mut Context) {
        let is_known = self.sending.get(&from).is_some_and(|it| it.last_chunk.transfer == transfer);
        if !is_known && number == 0 {
            let Some(copy) = context.store.begin_copy(self.shard) else { return };
            let Ok((EntryId { index, .. }, _)) = Head::peek(&copy.head()) else { return };
            let (first_bytes, mut splitter) = (copy.unsent_bytes(), Splitter::new(copy));
            let size = Share::least_of(context.settings.chunk_bytes);
            let Some(contents) = context.store.check(splitter.next(size)) else { return };
            let last_chunk = Chunk { transfer, index, number, contents };
            let share = Some(context.transfers.join());
            let sending = Sending { splitter, index, first_bytes, share, last_chunk, size, progressed: context.now };
            self.sending.insert(from, sending);
        }
        let Some(sending) = self.sending.get_mut(&from).filter(|it| it.last_chunk.transfer == transfer) else {
            return;
        };
        if number == sending.last_chunk.number + 1
            && let Some(size) = sending.next_size(last_took, context)
            && let Some(contents) = context.store.check(sending.splitter.next(size))
        {
            (sending.last_chunk.number, sending.last_chunk.contents) = (number, contents);
            (sending.size, sending.progressed) = (size, context.now);
        }
        sending.share.take_if(|_| sending.last_chunk.contents.is_last());
        let chunk = ReplicaMessage::Chunk(sending.last_chunk.clone());
        context.send_to_replica(from, self.shard, chunk);
    }

    /// Moves the copies that are under way on to a checkpoint that has just been saved, so that the log can go.
    pub fn move_on(&mut self, context: &mut Context) {
        let most_growth = context.settings.retained_log_bytes.max(64 * context.settings.chunk_bytes) as u64;
        self.sending.retain(|&to, sending| {
            let Some(copy) = &mut sending.splitter.copy else { return true };
            if copy.unsent_bytes() > sending.first_bytes + most_growth {
                context.report(Event::SnapshotOutrun { shard: self.shard, to });
                return false;
            }
            let head = context.store.check(copy.move_on()).and_then(|()| Head::peek(&copy.head()).ok());
            head.map(|(last, _)| sending.index = last.index).is_some()
        });
    }
}
