//! Sharing out the process's open files, so that the disk and the links always find some.
//!
//! A client's connection and an outside call each count for one, and wait for their turn. That is only a guess about an
//! outside, which may keep a pool, or leak. So each also waits while the files that are really open near the limit.

use std::{
    fs, io,
    os::fd::{AsFd, AsRawFd},
    sync::{Arc, Once},
    time::{Duration, Instant},
};

use nix::libc::{F_GETFD, fcntl};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewater_protocol::{Catalog, HandlerId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(20);

pub struct Files {
    limit: usize,
    /// For clients and calls together. Neither may take all of it.
    shared: Arc<Semaphore>,
    /// Each effect has its own part, so that a dead outside holds up no other.
    by_effect: FxHashMap<HandlerId, Arc<Semaphore>>,
    /// When the open files were last counted, and how many there were.
    counted: Mutex<Option<(Instant, usize)>>,
    /// For the few calls that go on near the limit.
    last_places: Arc<Semaphore>,
    warned: Once,
}

impl Files {
    pub fn new(limit: usize, catalog: &Catalog) -> Arc<Files> {
        let places = |count: usize| Arc::new(Semaphore::new(count.max(1)));
        let effects = catalog.effects();
        let by_effect = effects.iter().map(|&effect| (effect, places(limit / 2 / effects.len()))).collect();
        Arc::new(Files {
            limit,
            shared: places(limit / 8 * 7),
            by_effect,
            counted: Mutex::default(),
            last_places: places(limit / 64),
            warned: Once::new(),
        })
    }

    pub fn most_clients(&self) -> usize {
        self.limit / 4 * 3
    }

    /// Clients stop sooner than calls, for an idle one may stay for ever.
    pub async fn room_for_client(&self) -> OwnedSemaphorePermit {
        let place = take(&self.shared).await;
        self.wait_until_below(self.limit / 16 * 13).await;
        place
    }

    /// It comes in the end, since every call has a time limit.
    pub async fn turn_to_call(&self, effect: HandlerId) -> impl Sized + use<> {
        let own = match self.by_effect.get(&effect) {
            Some(places) => Some(take(places).await),
            None => None,
        };
        (own, take(&self.shared).await)
    }

    /// It may never come, if an outside leaks files. But they may as well be idle connections, which a call would use
    /// without opening any. So a few at a time go on for longer.
    pub async fn room_for_call(&self) -> impl Sized + use<> {
        let plenty = self.limit / 8 * 7;
        if self.are_below(plenty) {
            return None;
        }
        let last_place = async {
            let place = take(&self.last_places).await;
            self.wait_until_below(self.limit / 16 * 15).await;
            place
        };
        tokio::select! {
            biased;
            () = self.wait_until_below(plenty) => None,
            place = last_place => Some(place),
        }
    }

    /// A new file gets the lowest number that is free. If higher ones are in use, that may be a lone gap, and only a
    /// count tells. Counting is dear, so a refusal stands for a while.
    fn are_below(&self, most: usize) -> bool {
        if !io::stderr().as_fd().try_clone_to_owned().is_ok_and(|next| (next.as_raw_fd() as usize) < most) {
            return false;
        }
        let high = most.max(self.limit / 8 * 7).try_into().unwrap_or(i32::MAX);
        // SAFETY: it only asks whether a descriptor is open.
        if (high..high.saturating_add(4)).all(|number| unsafe { fcntl(number, F_GETFD) } == -1) {
            return true;
        }
        let mut counted = self.counted.lock();
        if counted.is_some_and(|(at, count)| count >= most && at.elapsed() < LOOK_AGAIN_AFTER) {
            return false;
        }
        let count = fs::read_dir("/dev/fd").map_or(0, Iterator::count);
        *counted = Some((Instant::now(), count));
        count < most
    }

    async fn wait_until_below(&self, most: usize) {
        while !self.are_below(most) {
            self.warned.call_once(|| {
                tracing::warn!(
                    limit = self.limit,
                    "open files are nearly used up, so clients and outside calls must wait; raise the hard limit, or \
                     find the outside that keeps them"
                );
            });
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
    }
}

async fn take(places: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    places.clone().acquire_owned().await.expect("it is never closed")
}
