//! Flow control for the answers to one worker's reads.
//!
//! A small `read` may ask for a large row, so the window of requests does not bound the answers. A worker takes its frames in
//! order, so its pong acknowledges every answer before that ping. While too many bytes are unacknowledged, further reads wait
//! here as the frames that they came in, which take far less memory than their answers would.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use crate::Micros;

/// One more answer may pass this.
const MOST_UNACKNOWLEDGED_BYTES: usize = 2 << 20;
/// Of frames that came while another of their step was held. The window of requests bounds the others, and to answer those would
/// free nothing: they carry their steps' writes, which are kept until the steps end.
const MOST_HELD_BYTES: usize = 16 << 20;
/// What any frame has beyond this counts too. Its step is likely to be over its limit, and then an answer does free it.
const ORDINARY_FRAME_BYTES: usize = 2 << 20;

#[derive(Default)]
pub struct HeldReads {
    unacknowledged_bytes: usize,
    /// The part of those that the open ping follows.
    pinged_bytes: usize,
    /// Each with what it adds to `held_bytes`.
    frames: VecDeque<(HeldFrame, usize)>,
    held_bytes: usize,
    /// How many frames are held, by request.
    counts: FxHashMap<u32, usize>,
    /// How many of the frames end a step of a line.
    line_ends: usize,
}

/// A `read`, or a step's final reply that must not overtake one.
pub struct HeldFrame {
    pub id: u32,
    pub body: Vec<u8>,
    pub is_read: bool,
    pub is_in_line: bool,
    pub since: Micros,
}

impl HeldFrame {
    fn size(&self) -> usize {
        size_of::<HeldFrame>() + self.body.len()
    }

    fn ends_step_of_line(&self) -> bool {
        self.is_in_line && !self.is_read
    }
}

impl HeldReads {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn has_frame_of(&self, id: u32) -> bool {
        self.counts.contains_key(&id)
    }

    /// A step's frames keep their order, and so do the steps of a line.
    pub fn must_hold(&self, id: u32, is_read: bool, is_in_line: bool) -> bool {
        match is_read {
            true => !self.is_empty() || self.is_window_full(),
            false => self.has_frame_of(id) || (is_in_line && self.line_ends > 0),
        }
    }

    pub fn hold(&mut self, frame: HeldFrame) {
        let bytes = frame.size().saturating_sub(if self.has_frame_of(frame.id) { 0 } else { ORDINARY_FRAME_BYTES });
        self.held_bytes += bytes;
        self.line_ends += usize::from(frame.ends_step_of_line());
        *self.counts.entry(frame.id).or_default() += 1;
        self.frames.push_back((frame, bytes));
    }

    /// The oldest frame, if it need wait no longer.
    pub fn release(&mut self) -> Option<HeldFrame> {
        let may_answer = !self.is_window_full() || self.held_bytes > MOST_HELD_BYTES;
        let (frame, bytes) = self.frames.pop_front_if(|(frame, _)| may_answer || !frame.is_read)?;
        self.held_bytes -= bytes;
        self.line_ends -= usize::from(frame.ends_step_of_line());
        if let Some(count @ 2..) = self.counts.remove(&frame.id) {
            self.counts.insert(frame.id, count - 1);
        }
        Some(frame)
    }

    pub fn note_answer(&mut self, bytes: usize) {
        self.unacknowledged_bytes += bytes;
    }

    pub fn note_ping(&mut self) {
        self.pinged_bytes = self.unacknowledged_bytes;
    }

    pub fn note_pong(&mut self) {
        self.unacknowledged_bytes -= std::mem::take(&mut self.pinged_bytes);
    }

    fn is_window_full(&self) -> bool {
        self.unacknowledged_bytes >= MOST_UNACKNOWLEDGED_BYTES
    }
}
