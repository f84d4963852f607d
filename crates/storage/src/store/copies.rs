//! Room for the copies of shards that replicas are sent. A copy lies beside the old rows until it is whole.
//!
//! Nobody says beforehand how large it will be. So copies take turns by their shards' old sizes, and one that is about to
//! fill the disk is given up, and waits until there is more room than it had.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewater_protocol::ShardId;

use crate::space::{Room, Space};

/// A shard that did not fit may have shrunk by then.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Copies {
    /// The latest reading. The shards' threads take none, since a sick file system may be slow to answer.
    space: Mutex<Space>,
    /// How large each copy was when it ran out of room, and when that was.
    given_up: Mutex<FxHashMap<ShardId, (u64, Instant)>>,
    /// Each copy under way holds a clone.
    under_way: Arc<()>,
}

impl Copies {
    pub fn note_space(&self, space: Space) {
        *self.space.lock() = space;
    }

    pub fn claim(&self, shard: ShardId, old_bytes: u64) -> Option<Box<dyn Send>> {
        let (space, mut given_up) = (*self.space.lock(), self.given_up.lock());
        let reached = given_up.get(&shard).filter(|(_, at)| at.elapsed() < TRY_AGAIN_AFTER).map_or(0, |it| it.0);
        let room = Room::claim(space, old_bytes.max(2 * reached));
        // The size is a guess, so a copy that is alone may try with less.
        let may_try = Arc::strong_count(&self.under_way) == 1 && space.usable_bytes() >= reached + reached / 8;
        (room.is_some() || may_try).then(|| {
            given_up.remove(&shard);
            let room = room.or_else(|| Room::claim(space, space.usable_bytes() / 2));
            Box::new((room, self.under_way.clone())) as Box<dyn Send>
        })
    }

    /// A copy that is far smaller than what is free goes on, so that small shards catch up on a disk that others have filled.
    pub fn note_growth(&self, shard: ShardId, bytes: impl FnOnce() -> u64) {
        let space = *self.space.lock();
        if let Some(bytes) = (space.usable_bytes() == 0).then(bytes).filter(|&bytes| bytes > space.free_bytes / 4)
            && self.given_up.lock().insert(shard, (bytes, Instant::now())).is_none()
        {
            tracing::warn!(
                shard = shard.0,
                bytes,
                "a replica waits for disk space, since the copy of its shard does not fit"
            );
        }
    }

    pub fn is_out_of_room(&self, shard: ShardId) -> bool {
        self.given_up.lock().contains_key(&shard)
    }

    pub fn note_installed(&self, shard: ShardId) {
        self.given_up.lock().remove(&shard);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So large that the other tests' merges make no difference.
    const UNIT: u64 = 1 << 32;

    fn with_free(copies: &Copies, units: u64) {
        copies.note_space(Space { size_bytes: 100 * UNIT, free_bytes: units * UNIT, reserve_bytes: 4 * UNIT });
    }

    #[test]
    fn a_copy_that_may_not_fit_goes_alone() {
        let copies = Copies::default();
        with_free(&copies, 1);
        let first = copies.claim(ShardId(1), UNIT).unwrap();
        assert!(copies.claim(ShardId(2), UNIT).is_none());
        drop(first);
        assert!(copies.claim(ShardId(2), UNIT).is_some());
    }

    #[test]
    fn a_large_copy_that_has_run_out_of_room_is_not_begun_again_at_once_and_a_small_one_goes_on() {
        let copies = Copies::default();
        with_free(&copies, 1);
        copies.note_growth(ShardId(1), || 8 * UNIT);
        copies.note_growth(ShardId(2), || 1_000);
        assert_eq!([1, 2].map(|shard| copies.is_out_of_room(ShardId(shard))), [true, false]);
        with_free(&copies, 9);
        assert!(copies.claim(ShardId(1), 0).is_none());
    }
}
