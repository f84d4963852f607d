//! The frames that wait for one peer. Any of the node's threads adds to them, and writes them to the link.
//!
//! A thread that finds another writing leaves its frames to that one, as in flat combining. So no thread waits for
//! another's system call, and busy threads share their writes. The main thread opens links, and [clears](Channel::clear)
//! a channel for as long as frames need no preface or stamp ahead of them. Without that, only the main thread writes.

use std::{net::SocketAddr, sync::Arc};

use parking_lot::{Mutex, MutexGuard};
use serde::Serialize;
use tidewater_protocol::{
    Class, Micros, codec,
    message::{BACKLOG_BYTES, MAX_MESSAGE_BYTES},
};

use super::{
    outbox::{Outbox, Pieces, empty_pieces},
    wire::Wire,
};
use crate::Counters;

/// After so many writes in a row, a thread leaves the rest for its next turn.
const MOST_WRITES_IN_A_ROW: usize = 16;

#[repr(align(128))]
pub struct Channel(Mutex<State>);

struct State {
    outbox: Outbox,
    /// Prefaces and a stamp, which go first in the next write to this `wire`.
    head: Vec<u8>,
    wire: Option<Arc<Wire>>,
    clear_until: Micros,
    /// The buffers of a write. The thread that is writing has them.
    pieces: Option<Pieces>,
    last_write: Micros,
    write_by: Micros,
    /// The [congestion](super::congestion) gap, and when it lapses.
    gap: (Micros, Micros),
    /// Messages have been dropped since the outbox was last empty, and the log has said so.
    is_backlogged: bool,
    /// All that waits is a knock, so the peer may well be switched off for good.
    is_knocked_at: bool,
    /// For the log.
    address: SocketAddr,
}

/// What is left to do after [`Channel::write`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Left {
    Nothing,
    /// The caller must write again at this time.
    Until(Micros),
    /// There is no link, or it is full, has failed or needs clearing.
    ToMainThread,
}

impl Channel {
    pub fn new(address: SocketAddr) -> Channel {
        Channel(Mutex::new(State {
            outbox: Outbox::default(),
            head: vec![],
            wire: None,
            clear_until: 0,
            pieces: Some(Pieces::default()),
            last_write: 0,
            write_by: 0,
            gap: (0, 0),
            is_backlogged: false,
            is_knocked_at: false,
            address,
        }))
    }

    /// Queues a value until something else is written, or else until the `lull` after the last write. That is worked out
    /// from the congestion gap.
    pub fn add(
        &self,
        now: Micros,
        lull: impl FnOnce(Micros) -> Micros,
        class: Class,
        value: &impl Serialize,
        counters: &mut Counters,
    ) {
        let mut state = self.0.lock();
        let (was_empty, queued, peer) = (state.outbox.is_empty(), state.outbox.bytes(class), state.address);
        state.is_knocked_at = false;
        // The log may block, so the lock is given up first.
        if queued >= BACKLOG_BYTES {
            let is_news = !std::mem::replace(&mut state.is_backlogged, true);
            drop(state);
            if is_news {
                tracing::warn!(%peer, "dropping messages, since {BACKLOG_BYTES} bytes already wait for this peer");
            }
            counters.messages_dropped += 1;
            return;
        } else if !state.outbox.add(class, value) {
            drop(state);
            let bytes = codec::size(value);
            tracing::error!(%peer, bytes, "dropped a message of over {MAX_MESSAGE_BYTES} bytes; please report this bug");
            counters.messages_dropped += 1;
            return;
        }
        state.is_backlogged &= !was_empty;
        counters.messages_sent += 1;
        counters.bytes_sent += (state.outbox.bytes(class) - queued) as u64;
        let lull = lull(if now < state.gap.1 { state.gap.0 } else { 0 });
        // Another thread's clock may be ahead of this one's, and must not put off what is to go at once.
        let deadline = if lull == 0 { 0 } else { state.last_write + lull };
        state.write_by = if was_empty { deadline } else { state.write_by.min(deadline) };
    }

    /// Writes what is due, as far as the link has room.
    pub fn write(&self, now: Micros, counters: &mut Counters) -> Left {
        let mut state = self.0.lock();
        // What a link has been given can no longer be passed, so it is given little at a time.
        for _ in 0..MOST_WRITES_IN_A_ROW {
            if state.outbox.is_empty() {
                return Left::Nothing;
            } else if now < state.write_by {
                return Left::Until(state.write_by);
            }
            // A thread that is writing will see that these frames are due, whatever its own clock says.
            state.write_by = 0;
            let Some(wire) = state.wire.clone().filter(|wire| now < state.clear_until && !wire.is_full()) else {
                return Left::ToMainThread;
            };
            let Some(mut pieces) = state.pieces.take() else { return Left::Nothing };
            state.last_write = state.last_write.max(now);
            pieces[0].append(&mut state.head);
            state.outbox.take_write(&mut pieces);
            counters.writes += 1;
            let is_sound = MutexGuard::unlocked(&mut state, || wire.write(now, pieces.each_ref().map(Vec::as_slice)));
            empty_pieces(&mut pieces);
            state.pieces = Some(pieces);
            if !is_sound {
                state.clear_until = 0;
                return Left::ToMainThread;
            }
        }
        Left::Until(now)
    }

    /// Lets any thread write to `wire` until that time, beginning with `head`.
    pub(super) fn clear(&self, wire: &Arc<Wire>, head: &[u8], until: Micros) {
        let mut state = self.0.lock();
        state.head.extend_from_slice(head);
        (state.wire, state.clear_until) = (Some(wire.clone()), until);
    }

    /// What is added from now on is not written until the channel has been cleared again.
    pub(super) fn hold(&self) {
        self.0.lock().clear_until = 0;
    }

    /// The link is no longer the one to write to.
    pub(super) fn detach(&self) {
        let mut state = self.0.lock();
        (state.wire, state.head) = (None, vec![]);
    }

    pub(super) fn drop_frames(&self) {
        self.0.lock().outbox = Outbox::default();
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.lock().outbox.is_empty()
    }

    #[cfg(test)]
    pub(super) fn bytes(&self, class: Class) -> usize {
        self.0.lock().outbox.bytes(class)
    }

    pub(super) fn last_write(&self) -> Micros {
        self.0.lock().last_write
    }

    pub(super) fn set_gap(&self, gap: Micros, until: Micros) {
        self.0.lock().gap = (gap, until);
    }

    pub(super) fn set_address(&self, address: SocketAddr) {
        self.0.lock().address = address;
    }

    pub(super) fn note_knock(&self) {
        self.0.lock().is_knocked_at = true;
    }

    pub(super) fn is_knocked_at(&self) -> bool {
        self.0.lock().is_knocked_at
    }
}
