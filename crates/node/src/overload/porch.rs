//! Starts that are about to be shed wait here for a moment, while their home is asked about all of them at once.
//!
//! Clients change ingress, so only the home can know who has been trying longest, and only the home knows whether it
//! has room by now. A few bytes in a batch cost it far less than a request would.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewater_protocol::{IdDigest, Response, ShardId};
use tokio::sync::oneshot;

use crate::runtime::reply;

/// How long a batch gathers.
pub const GATHERS_FOR: Duration = Duration::from_millis(20);
/// A home that takes longer over it has no room.
pub const ANSWERED_WITHIN: Duration = Duration::from_secs(1);
/// It is more than an ingress can read in that time.
const LARGEST_BATCH: usize = 8_192;

#[derive(Default)]
pub struct AdmissionBatch(Mutex<FxHashMap<Door, Batch>>);

/// Each HTTP thread asks for its own starts, so that one which is stuck or behind holds up no other's.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Door {
    pub home: ShardId,
    pub thread: usize,
}

/// Dropping it refuses them all.
#[derive(Default)]
pub struct Batch {
    pub ids: Vec<IdDigest>,
    waiters: Vec<reply::Sender<()>>,
}

impl AdmissionBatch {
    /// Gives a wait that succeeds if the home invites this start. The first of a batch must see to it that the home is
    /// asked, and is told so.
    pub fn enter(&self, door: Door, id: IdDigest) -> (oneshot::Receiver<()>, bool) {
        let ((waiter, invitation), mut batches) = (reply::channel(), self.0.lock());
        let batch = batches.entry(door).or_default();
        if batch.ids.len() < LARGEST_BATCH {
            batch.ids.push(id);
            batch.waiters.push(waiter);
        }
        (invitation, batch.ids.len() == 1)
    }

    pub fn take(&self, door: Door) -> Batch {
        self.0.lock().remove(&door).unwrap_or_default()
    }
}

impl Batch {
    pub fn hear(self, response: Response) {
        let Response::Invited(positions) = response else { return };
        let invited = (0..).zip(self.waiters).filter(|(position, _)| positions.binary_search(position).is_ok());
        invited.for_each(|(_, waiter)| waiter.send(()));
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{HandlerId, Unavailable};

    use super::*;

    const HOME: Door = Door { home: ShardId(1), thread: 0 };

    fn enter(porch: &AdmissionBatch, count: usize) -> (Vec<oneshot::Receiver<()>>, Vec<bool>) {
        (0..count).map(|number| porch.enter(HOME, IdDigest::of(HandlerId(1), &number.to_string()))).unzip()
    }

    #[test]
    fn one_question_is_asked_for_a_batch_and_only_those_whom_the_home_names_go_on() {
        let porch = AdmissionBatch::default();
        for (response, expected) in [
            (Response::Invited(vec![1, 7]), [false, true, false]),
            (Response::Unavailable(Unavailable::TimedOut), [false; 3]),
        ] {
            let (mut waits, must_ask) = enter(&porch, 3);
            assert_eq!(must_ask, [true, false, false]);
            porch.take(HOME).hear(response);
            assert_eq!(waits.iter_mut().map(|wait| wait.try_recv().is_ok()).collect::<Vec<_>>(), expected);
        }
    }

    #[test]
    fn a_flood_takes_bounded_room_and_the_rest_are_refused_at_once() {
        let porch = AdmissionBatch::default();
        let (mut waits, _) = enter(&porch, LARGEST_BATCH + 1);
        assert_eq!(waits[LARGEST_BATCH].try_recv(), Err(oneshot::error::TryRecvError::Closed));
        assert_eq!(porch.take(HOME).ids.len(), LARGEST_BATCH);
    }
}
