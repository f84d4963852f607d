//! How many large endings a thread reads for its clients.
//!
//! A few bytes ask for a copy of one, and one turn can bring any number of such requests, as when they are all sent again.
//! Past the limit they are refused, which is quick, so that a crowd leaves no backlog. Small endings are never refused.

use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::{MILLISECOND, Micros, Response, Unavailable, context::Context, message::ClientId, state_machine::Stored};

const SMALL_BYTES: usize = 4 << 10;
const MOST_BYTES: usize = 64 << 20;
const PERIOD: Micros = 250 * MILLISECOND;

/// Those that have been read in this period.
#[derive(Default)]
pub struct LargeEndings {
    until: Micros,
    bytes: usize,
    keys: FxHashSet<u64>,
}

/// What is kept of the id. `None` if the client has been told to try again, or `read` has put its request off.
pub(super) fn stored_for(
    client: ClientId,
    key: &[u8],
    read: impl FnOnce(&mut Context) -> Option<Stored>,
    context: &mut Context,
) -> Option<Stored> {
    if context.now >= context.large_endings.until {
        context.large_endings = LargeEndings { until: context.now + PERIOD, ..LargeEndings::default() };
    }
    let has_room = context.large_endings.bytes < MOST_BYTES;
    if has_room || !context.large_endings.keys.contains(&xxh3_64(key)) {
        let stored = read(context)?;
        let bytes = match &stored {
            Stored::Nothing(_) => 0,
            Stored::Evicted(run) => run.start().input.len(),
            Stored::Ended(run) => run.size(),
        };
        if bytes > SMALL_BYTES {
            context.large_endings.bytes += bytes;
            context.large_endings.keys.insert(xxh3_64(key));
        }
        if has_room || bytes <= SMALL_BYTES {
            return Some(stored);
        }
    }
    context.respond(client, Response::Unavailable(Unavailable::Overloaded));
    None
}
