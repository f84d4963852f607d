//! Sharing out the process's open files, so that the disk and the links always find some.
//!
//! A client's connection and an outside call each count for one, and wait for their turn. That is only a guess about an
//! outside, which may keep a pool, or leak. So each also waits while the files that are really open near the limit. Far from it,
//! one look at the descriptors serves many calls.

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
/// A look that finds under half of the files in use serves calls for this long, and for this part of the limit. So each of
/// them could leak ninety files before those that are kept back were touched.
const PLENTY_LASTS: Duration = Duration::from_millis(100);
const PLENTY_LASTS_FOR_PART: usize = 256;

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
    /// When half of the files were last found free, and how many more calls may rely on that.
    plenty: Mutex<(Instant, usize)>,
    warned: Once,
}

/// A call counts for one file, among its effect's and among all, until this is dropped.
pub struct CallPermit {
    _own: Option<OwnedSemaphorePermit>,
    _shared: OwnedSemaphorePermit,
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
            plenty: Mutex::new((Instant::now(), 0)),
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

    /// `None` if the call must wait for [`call_permit`](Self::call_permit).
    pub fn try_call_permit(&self, effect: HandlerId) -> Option<CallPermit> {
        let _own = self.by_effect.get(&effect).map(|places| places.clone().try_acquire_owned()).transpose().ok()?;
        Some(CallPermit { _own, _shared: self.shared.clone().try_acquire_owned().ok()? })
    }

    /// It comes in the end, since every call has a time limit.
    pub async fn call_permit(&self, effect: HandlerId) -> CallPermit {
        let _own = match self.by_effect.get(&effect) {
            Some(places) => Some(take(places).await),
            None => None,
        };
        CallPermit { _own, _shared: take(&self.shared).await }
    }

    /// Whether one more call may begin without [`room_for_call`](Self::room_for_call). It seldom takes a system call.
    pub fn has_plenty(&self, now: Instant) -> bool {
        let (found, calls) = &mut *self.plenty.lock();
        if *calls == 0 || now.saturating_duration_since(*found) > PLENTY_LASTS {
            let is_half_free = is_next_below(self.limit / 2) && are_unused_from(self.limit / 2);
            (*found, *calls) = (now, if is_half_free { self.limit.div_ceil(PLENTY_LASTS_FOR_PART) } else { 0 });
        }
        calls.checked_sub(1).map(|fewer| *calls = fewer).is_some()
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
        if !is_next_below(most) {
            return false;
        } else if are_unused_from(most.max(self.limit / 8 * 7)) {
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

fn is_next_below(number: usize) -> bool {
    io::stderr().as_fd().try_clone_to_owned().is_ok_and(|next| (next.as_raw_fd() as usize) < number)
}

/// Tries a few descriptors, from this number on.
fn are_unused_from(number: usize) -> bool {
    let first = number.try_into().unwrap_or(i32::MAX);
    // SAFETY: it only asks whether a descriptor is open.
    (first..first.saturating_add(4)).all(|number| unsafe { fcntl(number, F_GETFD) } == -1)
}

async fn take(places: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    places.clone().acquire_owned().await.expect("it is never closed")
}
