//! Dealing out the frames of one read to the threads that they are for, without decoding them.

use serde::de::DeserializeOwned;
use tidewater_protocol::{NodeId, ThreadId};

use super::{Broken, Heard, frame};

/// A larger frame is decoded at once, since a copy would double the memory that it takes.
const LARGEST_SORTED_FRAME: usize = 32 << 10;
/// A batch takes no more frames once it has this many bytes, so that memory is freed as a backlog is worked off.
const FULL_BATCH_BYTES: usize = 16 << 10;

/// Gives the thread that is to decode a frame with this content, unless that is for the reading thread to do.
pub type Sort = Box<dyn Fn(&[u8]) -> Option<ThreadId> + Send>;

/// Whole frames from one peer.
#[derive(Debug, PartialEq)]
pub struct Frames {
    pub from: NodeId,
    bytes: Vec<u8>,
    taken_bytes: usize,
    count: usize,
}

impl Frames {
    /// How many have not been taken.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Decodes the next one in place. After one that cannot be read, there are no more.
    pub fn take<T: DeserializeOwned>(&mut self) -> Option<T> {
        let mut rest = &self.bytes[self.taken_bytes..];
        let value = frame::take(&mut rest).ok().flatten();
        (self.taken_bytes, self.count) = match value {
            Some(_) => (self.bytes.len() - rest.len(), self.count - 1),
            None => (self.bytes.len(), 0),
        };
        value
    }
}

/// Takes the whole frames off the front of `bytes`, adds them to `heard`, and counts them.
///
/// No frame passes another that is decoded here, since that may be a preface, a stamp or gossip.
pub fn sort_frames<T: DeserializeOwned>(
    from: NodeId,
    bytes: &mut &[u8],
    sort: Option<&Sort>,
    heard: &mut Vec<Heard<T>>,
    count: &mut u64,
) -> Result<(), Broken> {
    let mut open_from = heard.len();
    while let Some(whole) = frame::split_off(bytes)? {
        let content = frame::content_of(whole);
        *count += 1;
        let Some(thread) = sort.and_then(|sort| sort(content)).filter(|_| whole.len() <= LARGEST_SORTED_FRAME) else {
            heard.push(Heard::From(from, frame::decode(content)?));
            open_from = heard.len();
            continue;
        };
        let last = heard[open_from..].iter_mut().rev().find_map(|heard| match heard {
            Heard::For(owner, frames) if *owner == thread => Some(frames),
            _ => None,
        });
        match last.filter(|frames| frames.bytes.len() < FULL_BATCH_BYTES) {
            Some(frames) => {
                frames.bytes.extend_from_slice(whole);
                frames.count += 1;
            }
            None => {
                let mut copy = Vec::with_capacity((whole.len() + bytes.len()).min(whole.len() + FULL_BATCH_BYTES));
                copy.extend_from_slice(whole);
                heard.push(Heard::For(thread, Frames { from, bytes: copy, taken_bytes: 0, count: 1 }));
            }
        }
    }
    Ok(())
}
