//! The settled store, in memory. A change first becomes visible, and only later safe from a crash.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Bound,
    rc::Rc,
};

use bytes::Bytes;
use tidewater_protocol::{
    BlockPacker, BlocksOfView, ChangedRows, RowBlocks, RowQuery, ShardCopy, ShardId, Store, StoreChange, StoreError,
    StoreView, StoredFiles,
};

use super::shard_copy::{ColdBlocks, Feeds, MemoryFiles, copy_of_increment, row_in};
use crate::Dice;

/// As in the real store, deleted rows stay in view for a while.
type Rows = BTreeMap<Bytes, Option<Bytes>>;

type PageCache = BTreeSet<(ShardId, Bytes)>;

/// So few that a row is sometimes cold again by the time that it is read.
const CACHED_ROWS: usize = 16;

#[derive(Clone, Default)]
struct Contents {
    head: Option<Bytes>,
    rows: Rc<Rows>,
    is_damaged: bool,
    /// The log that came back with them, if they were once set aside.
    log: Option<Bytes>,
}

#[derive(Clone, Default)]
struct ShardStore {
    visible: Contents,
    saved: Contents,
    staged: Rows,
    waiting: VecDeque<StoreChange>,
    feeds: Feeds,
    /// What the last checkpoint has changed.
    increment: Option<Rows>,
}

/// A handle: the node reads through one clone while the simulator writes through another.
#[derive(Clone, Default)]
pub(crate) struct MemoryStore {
    shards: Rc<RefCell<BTreeMap<ShardId, ShardStore>>>,
    set_aside: Rc<RefCell<Vec<(ShardId, Contents)>>>,
    /// How many single rows each shard has asked for.
    pub lookups: Rc<RefCell<BTreeMap<ShardId, usize>>>,
    /// Likewise to be fetched.
    pub fetches: Rc<RefCell<BTreeMap<ShardId, usize>>>,
    /// If there is one, all other rows are cold.
    page_cache: Rc<RefCell<Option<PageCache>>>,
    /// How many rows a shard's copy has room for, if not for all.
    pub room_for_copies: Rc<Cell<Option<usize>>>,
    pub fails_reads: Rc<Cell<bool>>,
    /// Since the last crash. A follower hears of it only when it next needs its state machine.
    pub has_failed_a_read: Rc<Cell<bool>>,
}

impl MemoryStore {
    pub fn make_rows_cold(&self) {
        self.page_cache.replace(Some(PageCache::new()));
    }

    pub fn fetch(&self, shard: ShardId, key: Bytes) {
        *self.fetches.borrow_mut().entry(shard).or_default() += 1;
        if let Some(cache) = &mut *self.page_cache.borrow_mut() {
            if cache.len() == CACHED_ROWS {
                cache.clear();
            }
            cache.insert((shard, key));
        }
    }

    pub fn enqueue(&self, shard: ShardId, change: StoreChange) {
        self.shards.borrow_mut().entry(shard).or_default().waiting.push_back(change);
    }

    pub fn staged_rows(&self, shard: ShardId) -> usize {
        self.shards.borrow().get(&shard).map_or(0, |store| store.staged.len())
    }

    /// Shows the oldest waiting change to reads.
    pub fn apply(&self, shard: ShardId) {
        let mut shards = self.shards.borrow_mut();
        let store = shards.get_mut(&shard).expect("a change was enqueued");
        match store.waiting.pop_front().expect("a change was enqueued") {
            StoreChange::Checkpoint { rows: changed, head } => {
                store.add_checkpoint(&changed, head);
            }
            StoreChange::FinishIncrement { head } => {
                let changed = std::mem::take(&mut store.staged).into_iter().collect();
                store.add_checkpoint(&changed, head);
            }
            StoreChange::SetAside { log, .. } => {
                self.set_aside.borrow_mut().push((shard, Contents { log: Some(log), ..store.visible.clone() }));
            }
            StoreChange::BeginInstall => store.staged.clear(),
            StoreChange::InstallRows(rows) => {
                for (key, value) in rows {
                    assert!(store.staged.last_key_value().is_none_or(|(last, _)| *last < key), "staged keys ascend");
                    store.staged.insert(key, Some(value));
                }
            }
            StoreChange::InstallPieces(pieces) => store.staged.extend(pieces.iter().map(|piece| row_in(piece))),
            StoreChange::FinishInstall { head } => {
                let rows = Rc::new(std::mem::take(&mut store.staged));
                (store.feeds, store.increment) = (Feeds::default(), None);
                store.visible = Contents { head: Some(head), rows, ..Contents::default() };
            }
        }
    }

    /// At once, for a store that no node is using.
    pub fn make(&self, shard: ShardId, change: StoreChange) {
        self.enqueue(shard, change);
        self.apply(shard);
        self.sync(shard);
    }

    pub fn sync(&self, shard: ShardId) {
        let mut shards = self.shards.borrow_mut();
        let store = shards.get_mut(&shard).expect("a change was applied");
        store.saved = store.visible.clone();
    }

    /// Each shard keeps or loses, as a whole, the change that was visible but not yet synced.
    pub fn crash(&self, dice: &mut Dice) {
        self.has_failed_a_read.set(false);
        for store in self.shards.borrow_mut().values_mut() {
            let left = if dice.chance(0.5) { store.visible.clone() } else { store.saved.clone() };
            *store = ShardStore { visible: left.clone(), saved: left, ..ShardStore::default() };
        }
    }

    /// An independent store with what this one has synced.
    pub fn copy(&self) -> MemoryStore {
        let synced =
            |saved: &Contents| ShardStore { visible: saved.clone(), saved: saved.clone(), ..Default::default() };
        let shards = self.shards.borrow().iter().map(|(shard, store)| (*shard, synced(&store.saved))).collect();
        MemoryStore { shards: Rc::new(RefCell::new(shards)), ..MemoryStore::default() }
    }

    pub fn heads(&self) -> Vec<(ShardId, Bytes)> {
        self.shards.borrow().iter().filter_map(|(shard, store)| Some((*shard, store.saved.head.clone()?))).collect()
    }

    pub fn logs_put_back(&self) -> Vec<(ShardId, Bytes)> {
        self.shards.borrow().iter().filter_map(|(shard, store)| Some((*shard, store.saved.log.clone()?))).collect()
    }

    pub fn times_set_aside(&self, shard: ShardId) -> usize {
        self.set_aside.borrow().iter().filter(|(of, _)| *of == shard).count()
    }

    /// Puts back what was first set aside of this shard. Any damage to it has passed.
    pub fn put_back(&self, shard: ShardId) {
        let set_aside = self.set_aside.borrow();
        let (_, kept) = set_aside.iter().find(|(of, _)| *of == shard).expect("something was set aside");
        let saved = Contents { is_damaged: false, ..kept.clone() };
        self.shards.borrow_mut().insert(shard, ShardStore { visible: saved.clone(), saved, ..ShardStore::default() });
    }

    pub fn lose(&self, shard: ShardId) {
        self.shards.borrow_mut().remove(&shard);
    }

    /// Says whether there was anything to damage.
    pub fn damage(&self, shard: ShardId) -> bool {
        let mut shards = self.shards.borrow_mut();
        let store = shards.get_mut(&shard).filter(|store| store.saved.rows.values().any(Option::is_some));
        store.map(|store| (store.visible.is_damaged, store.saved.is_damaged) = (true, true)).is_some()
    }

    pub fn is_damaged(&self, shard: ShardId) -> bool {
        self.shards.borrow().get(&shard).is_some_and(|store| store.visible.is_damaged || store.saved.is_damaged)
    }

    fn check_health(&self, shard: ShardId) -> Result<(), StoreError> {
        if self.fails_reads.get() {
            self.has_failed_a_read.set(true);
            Err(StoreError::Failed("a simulated read error".into()))
        } else if self.shards.borrow().get(&shard).is_some_and(|store| store.visible.is_damaged) {
            Err(StoreError::Damaged { shard, reason: "a simulated bad checksum".into() })
        } else {
            Ok(())
        }
    }
}

impl ShardStore {
    fn add_checkpoint(&mut self, changed: &ChangedRows, head: Bytes) {
        self.increment = Some(change(Rc::make_mut(&mut self.visible.rows), changed));
        self.feeds.tell(changed, &head);
        (self.visible.head, self.visible.log) = (Some(head), None);
    }
}

/// Gives the changes that were made. As in the real store, they leave out the deletion of a row that was never saved.
fn change(rows: &mut Rows, changed: &ChangedRows) -> Rows {
    let mut changed_last = BTreeMap::new();
    changed_last.extend(changed.iter());
    let made = changed_last.iter().filter(|&(&key, value)| value.is_some() || rows.contains_key(key));
    let made: Rows =
        made.map(|(key, value)| (Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice))).collect();
    rows.extend(made.iter().map(|(key, value)| (key.clone(), value.clone())));
    let has_deleted = changed_last.values().any(Option::is_none);
    if has_deleted && 4 * rows.values().flatten().count() < rows.len() {
        rows.retain(|_, value| value.is_some());
    }
    made
}

impl Store for MemoryStore {
    fn is_copy_out_of_room(&self, shard: ShardId) -> bool {
        self.room_for_copies.get().is_some_and(|room| self.staged_rows(shard) > room)
    }

    fn get(&self, shard: ShardId, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.check_health(shard)?;
        *self.lookups.borrow_mut().entry(shard).or_default() += 1;
        Ok(self.shards.borrow().get(&shard).and_then(|store| store.visible.rows.get(key)?.clone()))
    }

    fn try_get(&self, shard: ShardId, key: &[u8]) -> Option<Result<Option<Bytes>, StoreError>> {
        let is_cached = |cache: &PageCache| cache.contains(&(shard, Bytes::copy_from_slice(key)));
        self.page_cache.borrow().as_ref().is_none_or(is_cached).then(|| self.get(shard, key))
    }

    fn view(&self, shard: ShardId, first: &[u8]) -> Result<StoreView, StoreError> {
        self.check_health(shard)?;
        let Contents { head, rows, .. } =
            self.shards.borrow().get(&shard).map(|store| store.visible.clone()).unwrap_or_default();
        let mut from = Bound::Included(Bytes::copy_from_slice(first));
        let entries = std::iter::from_fn(move || {
            let (key, value) = rows.range((from.clone(), Bound::Unbounded)).next()?;
            from = Bound::Excluded(key.clone());
            Some(Ok((key.clone(), value.clone())))
        });
        Ok(StoreView { head, entries: Box::new(entries) })
    }

    fn read_ahead(&self, shard: ShardId, query: RowQuery) -> Result<Option<Box<dyn RowBlocks>>, StoreError> {
        let blocks = BlocksOfView(self.view(shard, query.start())?, BlockPacker::new(query));
        let is_cold = self.page_cache.borrow().is_some();
        Ok(Some(if is_cold { Box::new(ColdBlocks { blocks, looks: 0 }) } else { Box::new(blocks) }))
    }

    fn files(&self, shard: ShardId) -> Result<Option<Box<dyn StoredFiles>>, StoreError> {
        self.check_health(shard)?;
        let is_cold = self.page_cache.borrow().is_some();
        Ok(self.shards.borrow().get(&shard).map(|it| Box::new(MemoryFiles::of(&it.visible.rows, is_cold)) as _))
    }

    fn begin_copy(&self, shard: ShardId) -> Result<Option<Box<dyn ShardCopy>>, StoreError> {
        self.check_health(shard)?;
        let (mut shards, store) = (self.shards.borrow_mut(), self.clone());
        let Some(ShardStore { visible, feeds, .. }) = shards.get_mut(&shard) else { return Ok(None) };
        let check_health = Box::new(move || store.check_health(shard));
        let is_cold = self.page_cache.borrow().is_some();
        Ok(visible.head.clone().map(|head| feeds.begin_copy(&visible.rows, head, is_cold, check_health)))
    }

    fn begin_increment(&self, shard: ShardId) -> Result<Option<Box<dyn ShardCopy>>, StoreError> {
        self.check_health(shard)?;
        let (shards, is_cold) = (self.shards.borrow(), self.page_cache.borrow().is_some());
        let copy = |store: &ShardStore| {
            Some(copy_of_increment(store.increment.as_ref()?, store.visible.head.clone()?, is_cold))
        };
        Ok(shards.get(&shard).and_then(copy))
    }

    /// As if the reading after a start were quick, but never got to any damage.
    fn is_unchecked(&self, shard: ShardId) -> bool {
        self.is_damaged(shard)
    }
}
