//! One thread's way to the [channels](super::channel) of all peers.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use parking_lot::Mutex;
use serde::Serialize;
use tidewater_protocol::{Class, Micros, NodeId};
use tidewater_storage::Wake;

use super::channel::{Channel, Left};
use crate::Counters;

/// What the main thread's links share with every [`Outlet`].
pub struct Channels {
    /// By node. It only grows.
    pub(super) all: Mutex<Vec<Arc<Channel>>>,
    /// The peers whose frames have been left to the main thread.
    left: Mutex<Vec<NodeId>>,
    has_left: AtomicBool,
    wake: Wake,
}

impl Channels {
    pub(super) fn new(wake: Wake) -> Channels {
        Channels { all: Mutex::default(), left: Mutex::default(), has_left: AtomicBool::new(false), wake }
    }

    pub(super) fn take_left(&self, peers: &mut Vec<NodeId>) {
        if self.has_left.load(SeqCst) && self.has_left.swap(false, SeqCst) {
            self.left.lock().drain(..).for_each(|peer| add_once(peers, peer));
        }
    }
}

pub struct Outlet {
    shared: Arc<Channels>,
    /// The main thread serves its links later in the same turn, so it need not wake itself.
    is_of_main_thread: bool,
    /// A copy of the shared list, each with whether it is in `to_write`.
    channels: Vec<(Arc<Channel>, bool)>,
    /// The peers for which this thread has added frames, the longest waiting first.
    to_write: Vec<NodeId>,
}

impl Outlet {
    pub fn new(shared: Arc<Channels>, is_of_main_thread: bool) -> Outlet {
        Outlet { shared, is_of_main_thread, channels: vec![], to_write: vec![] }
    }

    /// As [`Channel::add`]. A value for a node that the links do not know is dropped.
    pub fn add(
        &mut self,
        now: Micros,
        to: NodeId,
        lull: impl FnOnce(Micros) -> Micros,
        (class, value): (Class, &impl Serialize),
        counters: &mut Counters,
    ) {
        let known = self.channels.len();
        if usize::from(to.0) >= known {
            self.channels.extend(self.shared.all.lock()[known..].iter().map(|channel| (channel.clone(), false)));
        }
        let Some((channel, is_listed)) = self.channels.get_mut(usize::from(to.0)) else { return };
        channel.add(now, lull, class, value, counters);
        if !std::mem::replace(is_listed, true) {
            self.to_write.push(to);
        }
    }

    /// Writes what is due, and says when to call it again at the latest.
    pub fn write(&mut self, now: Micros, counters: &mut Counters) -> Micros {
        let (mut due, mut has_left) = (Micros::MAX, false);
        self.to_write.retain(|&peer| {
            let (channel, is_listed) = &mut self.channels[usize::from(peer.0)];
            match channel.write(now, counters) {
                Left::Until(time) => due = due.min(time),
                Left::Nothing => *is_listed = false,
                Left::ToMainThread => {
                    add_once(&mut self.shared.left.lock(), peer);
                    (*is_listed, has_left) = (false, true);
                }
            }
            *is_listed
        });
        if has_left {
            self.shared.has_left.store(true, SeqCst);
            if !self.is_of_main_thread {
                (self.shared.wake)();
            }
        }
        due
    }
}

pub(super) fn add_once(peers: &mut Vec<NodeId>, peer: NodeId) {
    if !peers.contains(&peer) {
        peers.push(peer);
    }
}
