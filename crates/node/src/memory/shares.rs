//! What the holders of each token hold of one budget. When that is spent, a reserve is divided evenly among them, so that a
//! modest client is still served beside one that takes all it can.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;

/// By the token's id. All who have no token are one holder.
#[derive(Default)]
pub struct Shares(Mutex<BTreeMap<Option<u32>, Weak<Share>>>);

/// Its holder counts for as long as it lives.
pub struct Share {
    all: Arc<Shares>,
    pub token: Option<u32>,
    held: AtomicUsize,
}

impl Shares {
    pub fn of(self: &Arc<Self>, token: Option<u32>) -> Arc<Share> {
        let mut shares = self.0.lock();
        shares.get(&token).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = Arc::new(Share { all: self.clone(), token, held: AtomicUsize::new(0) });
            shares.insert(token, Arc::downgrade(&share));
            share
        })
    }
}

impl Share {
    pub fn held(&self) -> usize {
        self.held.load(Relaxed)
    }

    pub fn replace(&self, before: usize, now: usize) {
        if before != now {
            self.held.fetch_add(now.wrapping_sub(before), Relaxed);
        }
    }

    /// Whether, with so many more bytes, all that it holds would be within its part of the reserve.
    pub fn fits(&self, bytes: usize, reserve: usize) -> bool {
        let wanted = self.held() + bytes;
        wanted <= reserve && wanted * self.all.0.lock().len() <= reserve
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.all.0.lock().retain(|_, share| share.strong_count() > 0);
    }
}
