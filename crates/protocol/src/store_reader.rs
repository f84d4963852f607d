//! The way to a thread's settled rows. With the time and the layout, it is all that a state machine is given.

use bytes::Bytes;

use crate::{
    RowBlocks, RowQuery, ShardCopy, ShardId, Store, StoreError, StoreView, StoredFiles, codec::DecodeError, visit,
};

/// Reads the store, and keeps its failures for the thread to find. Until it has, it logs and sends nothing.
///
/// So a failed read can pass as "absent" and spare every caller an error path: nothing that follows from it is seen.
pub struct StoreReader {
    store: Box<dyn Store>,
    failures: Vec<StoreError>,
    /// Large caches that have been let go, to be freed away from this thread.
    garbage: Vec<Box<dyn Send>>,
    /// While a handler runs: the rows for which it has had to wait.
    cold_keys: Option<Vec<Bytes>>,
}

impl StoreReader {
    pub fn new(store: Box<dyn Store>) -> StoreReader {
        StoreReader { store, failures: vec![], garbage: vec![], cold_keys: None }
    }

    pub fn get(&mut self, shard: ShardId, key: &[u8]) -> Option<Bytes> {
        let _reading = visit::read_the_store();
        let warm = self.cold_keys.as_mut().and_then(|cold_keys| {
            let read = self.store.try_get(shard, key);
            cold_keys.extend(read.is_none().then(|| Bytes::copy_from_slice(key)));
            read
        });
        let read = warm.unwrap_or_else(|| self.store.get(shard, key));
        self.check(read).flatten()
    }

    /// Lists the reads that wait for the disk, until [`take_cold_keys`](Self::take_cold_keys).
    pub fn list_cold_keys(&mut self) {
        self.cold_keys = Some(vec![]);
    }

    pub fn take_cold_keys(&mut self) -> Vec<Bytes> {
        self.cold_keys.take().unwrap_or_default()
    }

    /// `None` if the row is cold.
    pub fn try_get(&mut self, shard: ShardId, key: &[u8]) -> Option<Option<Bytes>> {
        let _reading = visit::read_the_store();
        self.store.try_get(shard, key).map(|read| self.check(read).flatten())
    }

    pub fn view(&mut self, shard: ShardId, first: &[u8]) -> StoreView {
        let view = self.store.view(shard, first);
        self.check(view).unwrap_or_else(|| StoreView { head: None, entries: Box::new(std::iter::empty()) })
    }

    pub fn read_ahead(&mut self, shard: ShardId, query: RowQuery) -> Option<Box<dyn RowBlocks>> {
        let blocks = self.store.read_ahead(shard, query);
        self.check(blocks).flatten()
    }

    pub fn files(&mut self, shard: ShardId) -> Option<Box<dyn StoredFiles>> {
        let files = self.store.files(shard);
        self.check(files).flatten()
    }

    pub fn begin_copy(&mut self, shard: ShardId) -> Option<Box<dyn ShardCopy>> {
        let copy = self.store.begin_copy(shard);
        self.check(copy).flatten()
    }

    pub fn begin_increment(&mut self, shard: ShardId) -> Option<Box<dyn ShardCopy>> {
        let increment = self.store.begin_increment(shard);
        self.check(increment).flatten()
    }

    pub fn is_unchecked(&self, shard: ShardId) -> bool {
        self.store.is_unchecked(shard)
    }

    pub fn claim_room_for_copy(&self, shard: ShardId) -> Option<Box<dyn Send>> {
        self.store.claim_room_for_copy(shard)
    }

    pub fn is_copy_out_of_room(&self, shard: ShardId) -> bool {
        self.store.is_copy_out_of_room(shard)
    }

    pub fn check<T>(&mut self, result: Result<T, impl Into<StoreError>>) -> Option<T> {
        result.map_err(|error| self.fail(error.into())).ok()
    }

    /// For what came through a shard's log, and so has been believed and never checked.
    pub fn decoded<T>(&mut self, shard: ShardId, result: Result<T, DecodeError>) -> Option<T> {
        result.map_err(|error| self.reject(shard, format!("a row cannot be decoded: {error}"))).ok()
    }

    /// Has the shard's replica stopped, unless an earlier failure may be the cause.
    #[cold]
    pub fn reject(&mut self, shard: ShardId, reason: String) {
        self.fail(StoreError::Senseless { shard, reason });
    }

    pub fn has_rejected(&self, shard: ShardId) -> bool {
        self.rejection_of(shard).is_some()
    }

    pub fn rejection_of(&self, sought: ShardId) -> Option<&str> {
        self.failures.iter().find_map(|failure| match failure {
            StoreError::Senseless { shard, reason } if *shard == sought => Some(reason.as_str()),
            _ => None,
        })
    }

    #[cold]
    pub fn fail(&mut self, error: StoreError) {
        if self.failures.iter().all(|known| known.shard().is_some() && known.shard() != error.shard()) {
            self.failures.push(error);
        }
    }

    pub fn has_failed(&self) -> bool {
        !self.failures.is_empty()
    }

    pub fn first_failure(&self) -> Option<StoreError> {
        self.failures.first().cloned()
    }

    pub fn forget_failure_of(&mut self, shard: ShardId) {
        self.failures.retain(|failure| failure.shard() != Some(shard));
    }

    pub fn take_failures(&mut self) -> Vec<StoreError> {
        std::mem::take(&mut self.failures)
    }

    pub fn evict(&mut self, cache: impl Send + 'static) {
        self.garbage.push(Box::new(cache));
    }

    #[inline]
    pub fn has_garbage(&self) -> bool {
        !self.garbage.is_empty()
    }

    pub fn take_garbage(&mut self) -> impl Iterator<Item = Box<dyn Send>> {
        self.garbage.drain(..)
    }
}

impl From<DecodeError> for StoreError {
    fn from(error: DecodeError) -> StoreError {
        StoreError::Failed(format!("saved bytes cannot be decoded: {error}"))
    }
}
