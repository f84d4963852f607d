//! Pulling another replica's checkpoint into the store, and installing it.

use bytes::Bytes;

use super::{CHUNK_TIME, Checkpoints, chunks::Joiner, has_stalled};
use crate::{
    Incarnation, Micros, NodeId, ShardId, StoreChange,
    context::Context,
    message::{Chunk, ReplicaMessage},
};

/// No chunk is asked for while the store has so many changes to make.
const MOST_WRITES: usize = 2;

pub struct SnapshotReceiver {
    shard: ShardId,
    pulling: Option<Pulling>,
    /// The metadata of the checkpoint that the store is swapping in.
    installing: Option<Bytes>,
    /// The store has rows of a copy that has been neither installed nor dropped.
    has_staged: bool,
}

struct Pulling {
    from: NodeId,
    kind: Kind,
    transfer: u64,
    next: u64,
    /// The checkpoint that the chunks so far began with.
    index: Option<u64>,
    joiner: Joiner,
    /// When the next chunk was last asked for, and when first.
    asked: Option<Micros>,
    first_asked: Option<Micros>,
    last_took: Micros,
    /// How long to wait before asking again. Each repeat puts another copy of the chunk on the link, so it doubles this.
    patience: Micros,
    progressed: Micros,
}

enum Kind {
    /// A whole checkpoint, which was offered in this term.
    Copy { term: Incarnation, _room: Box<dyn Send> },
    /// What the checkpoint after this one adds to it.
    Increment { base: u64 },
}

impl Pulling {
    fn new(from: NodeId, kind: Kind, context: &mut Context) -> Pulling {
        Pulling {
            from,
            kind,
            transfer: context.random.u64(..),
            next: 0,
            index: None,
            joiner: Joiner::default(),
            asked: None,
            first_asked: None,
            last_took: 0,
            patience: context.settings.election_span(),
            progressed: context.now,
        }
    }

    /// `None` for a copy.
    fn base(&self) -> Option<u64> {
        if let Kind::Increment { base } = self.kind { Some(base) } else { None }
    }

    /// A checkpoint holds only what is committed, so a former leader's is as good as any.
    fn outlasts_its_leader(&self, now: Micros) -> bool {
        now - self.progressed < 2 * CHUNK_TIME
    }
}

impl SnapshotReceiver {
    pub fn new(shard: ShardId) -> SnapshotReceiver {
        SnapshotReceiver { shard, pulling: None, installing: None, has_staged: false }
    }

    pub fn is_installing(&self) -> bool {
        self.installing.is_some()
    }

    pub fn tick(&mut self, checkpoints: &mut Checkpoints, context: &mut Context) {
        let Some(pulling) = &mut self.pulling else {
            // A copy that was given up must not keep its disk space.
            if std::mem::take(&mut self.has_staged) {
                checkpoints.stage(StoreChange::BeginInstall, context);
            }
            return;
        };
        // Beginning again would not make the store any faster, so the wait for it is no stall, on either side.
        if checkpoints.unanswered() >= MOST_WRITES && context.now - pulling.progressed >= CHUNK_TIME / 2 {
            pulling.progressed = context.now;
            let message = ReplicaMessage::StillPulling { transfer: pulling.transfer };
            context.send_to_replica(pulling.from, self.shard, message);
        }
        if has_stalled(pulling.progressed, context) {
            self.pulling = None;
        } else if pulling.asked.take_if(|asked| context.now - *asked >= pulling.patience).is_some() {
            pulling.patience *= 2;
        }
        self.pull_if_ready(checkpoints, context);
    }

    pub fn accept_offer(
        &mut self,
        from: NodeId,
        term: Incarnation,
        checkpoints: &mut Checkpoints,
        context: &mut Context,
    ) {
        self.drop_increment();
        let is_free = self.pulling.as_ref().is_none_or(|it| it.from != from && !it.outlasts_its_leader(context.now));
        // A store that is slow enough to stall a transfer would be asked to begin one after another.
        if !is_free || checkpoints.unanswered() > 0 {
            return;
        }
        let Some(room) = context.store.claim_room_for_copy(self.shard) else { return };
        self.pulling = Some(Pulling::new(from, Kind::Copy { term, _room: room }, context));
        checkpoints.stage(StoreChange::BeginInstall, context);
    }

    /// Says whether it has begun to. It waits for the store to make all earlier changes.
    pub fn pull_increment(
        &mut self,
        from: NodeId,
        base: u64,
        checkpoints: &mut Checkpoints,
        context: &mut Context,
    ) -> bool {
        let is_free = self.pulling.is_none() && checkpoints.unanswered() == 0;
        if is_free {
            self.pulling = Some(Pulling::new(from, Kind::Increment { base }, context));
            checkpoints.stage(StoreChange::BeginInstall, context);
        }
        is_free
    }

    pub fn is_pulling(&self) -> bool {
        self.pulling.is_some()
    }

    pub fn is_pulling_increment(&self) -> bool {
        self.pulling.as_ref().is_some_and(|it| it.base().is_some())
    }

    pub fn drop_increment(&mut self) {
        self.pulling.take_if(|it| it.base().is_some());
    }

    /// For when the sender has saved another checkpoint, and so no longer begins to send the one before.
    pub fn drop_unanswered_increment(&mut self) {
        self.pulling.take_if(|it| it.base().is_some() && it.next == 0);
    }

    /// The store is about to take them in.
    pub fn keep_staged_rows(&mut self) {
        self.has_staged = false;
    }

    /// Gives up a copy if an override `may_follow` the term in which it was offered. The checkpoint may hold what was given
    /// up, and would replace a log that holds what has been acknowledged since.
    pub fn drop_if_overridden(&mut self, may_follow: impl Fn(Incarnation) -> bool) {
        self.pulling.take_if(|it| matches!(it.kind, Kind::Copy { term, .. } if may_follow(term)));
    }

    /// The next chunk travels while the store writes the last.
    pub fn pull_if_ready(&mut self, checkpoints: &Checkpoints, context: &mut Context) {
        self.pulling.take_if(|_| context.store.is_copy_out_of_room(self.shard));
        let is_store_ready = checkpoints.unanswered() < MOST_WRITES;
        if let Some(pulling) = self.pulling.as_mut().filter(|pulling| is_store_ready && pulling.asked.is_none()) {
            pulling.asked = Some(context.now);
            pulling.first_asked.get_or_insert(context.now);
            let Pulling { from, transfer, next: number, last_took, .. } = *pulling;
            // A first pull of the other kind would begin a whole copy.
            let message = match pulling.base().filter(|_| number == 0) {
                Some(base) => ReplicaMessage::PullIncrement { transfer, base },
                None => ReplicaMessage::Pull { transfer, number, last_took },
            };
            context.send_to_replica(from, self.shard, message);
        }
    }

    /// Stages the chunk's pieces. After the last chunk, gives the checkpoint's metadata, and the base of an increment.
    pub fn take_chunk(
        &mut self,
        from: NodeId,
        chunk: Chunk,
        checkpoints: &mut Checkpoints,
        context: &mut Context,
    ) -> Option<(Bytes, Option<u64>)> {
        let is_next = |it: &&mut Pulling| (it.from, it.transfer, it.next) == (from, chunk.transfer, chunk.number);
        let pulling = self.pulling.as_mut().filter(is_next)?;
        if *pulling.index.get_or_insert(chunk.index) != chunk.index {
            // The sender had forgotten the transfer, and a late first pull made it begin again. Its next offer starts anew.
            self.pulling = None;
            return None;
        }
        pulling.last_took = pulling.first_asked.take().map_or(0, |asked| context.now - asked);
        pulling.patience = (2 * pulling.last_took).min(2 * CHUNK_TIME).max(context.settings.election_span());
        (pulling.next, pulling.asked, pulling.progressed) = (chunk.number + 1, None, context.now);
        let ((pieces, head), base) = (pulling.joiner.add(chunk.contents), pulling.base());
        if !pieces.is_empty() {
            self.has_staged = true;
            checkpoints.stage(StoreChange::InstallPieces(pieces), context);
        }
        self.pulling.take_if(|_| head.is_some());
        self.pull_if_ready(checkpoints, context);
        Some((head?, base))
    }

    /// Has the store swap in the staged rows and this metadata.
    pub fn begin_install(&mut self, head: Bytes, checkpoints: &mut Checkpoints, context: &mut Context) {
        (self.pulling, self.installing, self.has_staged) = (None, Some(head.clone()), false);
        checkpoints.install(head, context);
    }

    pub fn finish_install(&mut self) -> Bytes {
        self.installing.take().expect("an install was asked for")
    }
}
