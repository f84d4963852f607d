//! Reads, on the caller's thread. They take no lock that the store's threads hold.

use std::{
    io::ErrorKind,
    sync::{Arc, mpsc::Sender},
    task::Poll,
};

use arc_swap::ArcSwap;
use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use tidewater_protocol::{
    Input, RowBlock, RowBlocks, RowQuery, ShardCopy, ShardId, Store, StoreError, StoreView, StoredFiles,
};

use super::{
    copies::Copies, export::Export, files::HeldFiles, read_ahead::ReadAhead, snapshot::Snapshot, table::Probe,
};
use crate::{
    Wake,
    error::{DiskError, Fault},
};

const BLOCKS_AHEAD: usize = 8;

/// What the protocol must hear, or the failure that has ended the store.
pub type Outcome = Result<Input, DiskError>;

#[derive(Clone)]
pub struct Reader {
    /// The latest durable snapshot of every shard.
    pub published: Arc<ArcSwap<FxHashMap<ShardId, Arc<Snapshot>>>>,
    /// The shards whose tables are from before the start, and have not been found sound.
    pub unchecked: Arc<ArcSwap<FxHashSet<ShardId>>>,
    pub copies: Arc<Copies>,
    outcomes: Sender<Outcome>,
    wake: Wake,
}

impl Reader {
    pub fn new(outcomes: Sender<Outcome>, wake: Wake) -> Reader {
        Reader { published: Arc::default(), unchecked: Arc::default(), copies: Arc::default(), outcomes, wake }
    }

    pub fn answer(&self, outcome: Outcome) {
        let _ = self.outcomes.send(outcome);
        (self.wake)();
    }

    /// For a thread that reads ahead.
    pub fn on_ready(&self, shard: ShardId) -> impl Fn() + Send + use<> {
        let reader = self.clone();
        move || reader.answer(Ok(Input::CopyRead { shard }))
    }

    /// A disk that refuses a read fails the whole store. Damage is left to the shard's replica.
    pub fn report(&self, shard: ShardId, fault: Fault) -> StoreError {
        match fault {
            Fault::Damage(reason) => StoreError::Damaged { shard, reason },
            Fault::Disk(error) => {
                let failure = StoreError::Failed(error.to_string());
                self.answer(Err(DiskError::Store(Arc::new(error))));
                failure
            }
        }
    }
}

impl Reader {
    fn copy(&self, shard: ShardId, export: impl FnOnce(&Snapshot) -> Option<Export>) -> Option<Box<dyn ShardCopy>> {
        let export = export(self.published.load().get(&shard)?)?;
        Some(Box::new(OutgoingCopy { shard, export, reader: self.clone() }))
    }
}

impl Store for Reader {
    fn get(&self, shard: ShardId, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let published = self.published.load();
        published.get(&shard).map_or(Ok(None), |snapshot| snapshot.get(key)).map_err(|fault| self.report(shard, fault))
    }

    fn try_get(&self, shard: ShardId, key: &[u8]) -> Option<Result<Option<Bytes>, StoreError>> {
        let published = self.published.load();
        match published.get(&shard).map_or(Ok(None), |snapshot| snapshot.find(Probe::new(key).without_waiting())) {
            Err(Fault::Disk(error)) if error.kind() == ErrorKind::WouldBlock => None,
            read => Some(read.map_err(|fault| self.report(shard, fault))),
        }
    }

    fn view(&self, shard: ShardId, first: &[u8]) -> Result<StoreView, StoreError> {
        let snapshot = self.published.load().get(&shard).cloned().unwrap_or_default();
        let entries = snapshot.entries_from(first).map_err(|fault| self.report(shard, fault))?;
        let reader = self.clone();
        let entries = Box::new(entries.map(move |entry| entry.map_err(|fault| reader.report(shard, fault))));
        Ok(StoreView { head: snapshot.head.clone(), entries })
    }

    fn read_ahead(&self, shard: ShardId, query: RowQuery) -> Result<Option<Box<dyn RowBlocks>>, StoreError> {
        let snapshot = self.published.load().get(&shard).cloned().unwrap_or_default();
        let blocks = ReadAhead::start(BLOCKS_AHEAD, move || snapshot.row_blocks(query), self.on_ready(shard)).ok();
        Ok(blocks.map(|blocks| Box::new(BlocksAhead { shard, blocks, reader: self.clone() }) as _))
    }

    fn files(&self, shard: ShardId) -> Result<Option<Box<dyn StoredFiles>>, StoreError> {
        Ok(self.published.load().get(&shard).map(|it| Box::new(HeldFiles::new(shard, it, self.clone())) as _))
    }

    fn begin_copy(&self, shard: ShardId) -> Result<Option<Box<dyn ShardCopy>>, StoreError> {
        Ok(self.copy(shard, |snapshot| Export::of(snapshot, self.on_ready(shard))))
    }

    fn begin_increment(&self, shard: ShardId) -> Result<Option<Box<dyn ShardCopy>>, StoreError> {
        Ok(self.copy(shard, |snapshot| Export::of_increment(snapshot, self.on_ready(shard))))
    }

    fn claim_room_for_copy(&self, shard: ShardId) -> Option<Box<dyn Send>> {
        self.copies.claim(shard, self.published.load().get(&shard).map_or(0, |snapshot| snapshot.bytes()))
    }

    fn is_copy_out_of_room(&self, shard: ShardId) -> bool {
        self.copies.is_out_of_room(shard)
    }

    fn is_unchecked(&self, shard: ShardId) -> bool {
        self.unchecked.load().contains(&shard)
    }
}

struct BlocksAhead {
    shard: ShardId,
    blocks: ReadAhead<RowBlock>,
    reader: Reader,
}

impl RowBlocks for BlocksAhead {
    fn next_block(&mut self) -> Poll<Result<RowBlock, StoreError>> {
        self.blocks.poll().map_err(|fault| self.reader.report(self.shard, fault))
    }
}

struct OutgoingCopy {
    shard: ShardId,
    export: Export,
    reader: Reader,
}

impl ShardCopy for OutgoingCopy {
    fn is_ready(&mut self) -> bool {
        self.export.is_ready()
    }

    fn next_piece(&mut self) -> Result<Option<Bytes>, StoreError> {
        self.export.next_piece().map_err(|fault| self.reader.report(self.shard, fault))
    }

    fn move_on(&mut self) -> Result<(), StoreError> {
        self.export.move_on();
        Ok(())
    }

    fn head(&self) -> Bytes {
        self.export.head.clone()
    }

    fn unsent_bytes(&self) -> u64 {
        self.export.unsent_bytes
    }
}
