//! Raft's snapshots: saving the state machine as a [`checkpoint`], and copying one to a replica whose log is too far behind.
//!
//! The leader only offers a copy. The [`receiver`] pulls it from the [`sender`] in [`chunks`], and so sets the pace.

mod checkpoint;
mod chunks;
mod receiver;
mod sender;

pub use self::{
    checkpoint::{Checkpoints, Stored},
    receiver::SnapshotReceiver,
    sender::{SnapshotSender, offer},
};
use crate::{Micros, SECOND, context::Context};

/// A transfer that makes no progress for this long is given up, on either side.
const STALL: Micros = 5 * SECOND;
/// On a narrow link chunks shrink until each takes about this long, so that it arrives well before that.
const CHUNK_TIME: Micros = STALL / 5;

fn has_stalled(progressed: Micros, context: &Context) -> bool {
    context.now - progressed >= STALL + 4 * context.settings.flush
}
