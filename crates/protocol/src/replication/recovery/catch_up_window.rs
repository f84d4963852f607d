//! How much of its log a leader sends in answer to a report.
//!
//! Reports keep coming while an answer is on its way. Were each given the same entries again, copies would fill a narrow
//! link faster than they left it.

use crate::{
    Micros, SECOND,
    context::{Context, Share},
};

/// Batches shrink until each takes about this long.
const BATCH_TIME: Micros = SECOND;
const LONGEST_PATIENCE: Micros = 16 * SECOND;
/// How many times as large as the last a batch may be.
const GROWTH: usize = 8;

/// For one boot of one replica.
#[derive(Clone, Copy, Default)]
pub struct CatchUpWindow {
    last: Option<Batch>,
}

#[derive(Clone, Copy)]
struct Batch {
    /// The index that its entries follow.
    after: u64,
    bytes: usize,
    sent: Micros,
    /// When it counts as lost.
    overdue: Micros,
}

impl CatchUpWindow {
    /// The bytes that may go now, to a replica that agrees with the log up to `after`. Zero while the last are under way.
    pub fn bytes_allowed(&mut self, after: u64, context: &Context) -> usize {
        let (now, chunk) = (context.now, context.settings.chunk_bytes);
        let (least, usual_time) = (Share::least_of(chunk), context.settings.flush + context.settings.tick());
        let (bytes, patience) = match &mut self.last {
            None => (chunk.div_ceil(GROWTH), usual_time),
            Some(last) if after > last.after => {
                let took = now - last.sent;
                let carried = (last.bytes as u64 * (BATCH_TIME + usual_time) / took.max(1)) as usize;
                (carried.min(GROWTH * last.bytes).clamp(least, 8 * chunk), (2 * took).min(2 * BATCH_TIME))
            }
            Some(last) if now < last.overdue => return 0,
            // It may only be slow, so the repeat is small, and the next comes later.
            Some(last) => {
                (last.after, last.overdue) = (after, now + (now - last.sent).min(LONGEST_PATIENCE));
                return least;
            }
        };
        self.last = Some(Batch { after, bytes, sent: now, overdue: now + patience });
        bytes
    }
}
