//! The low priority of a map: token buckets on the results that its parts receive, and on their starts.
//!
//! A part begins its next item when it gets a result, and speculation would let it do so as fast as the cluster can work. The
//! bucket leaves most of each thread, and of the workers, to other runs. Parts take no permit of [`admission`](crate::shard::admission),
//! and stand back while any client waits for one.
//!
//! Results go before starts. So no more parts are live than can use the tokens, and they do not all end together, which would stall
//! the shard while it forgets their steps. `journal/map.md` has the figures.

use std::collections::BTreeMap;

use super::Workflows;
use crate::{
    Catalog, HandlerId, Micros, StepId,
    context::Context,
    message::{Handoff, Return},
    shard::{
        executor::Executor,
        queue::{MOST_WAITING, Queue, counted_bytes, has_bytes_for},
    },
    speculation::{Fate, Point},
};

/// 4,000 linked steps a second on each shard.
const BETWEEN_ITEMS: Micros = 250;
/// An item takes so many times the tokens if its code is in a worker, and again if it is a child.
const IN_A_WORKER: Micros = 4;
const OF_A_CHILD: Micros = 2;
/// A bucket holds the tokens of so long, which is about one flush.
const BURST: Micros = 8_000;

/// Its tokens are microseconds, and have been taken up to this time.
#[derive(Default)]
struct Bucket(Micros);

impl Bucket {
    fn has_tokens(&self, now: Micros) -> bool {
        self.0 <= now
    }

    /// What is taken without tokens leaves no further debt.
    fn take(&mut self, tokens: Micros, now: Micros) {
        self.0 = self.0.clamp(now.saturating_sub(BURST), now) + tokens;
    }
}

/// What finds no room here is dropped, and its sender sends it again.
#[derive(Default)]
pub(super) struct Pacing {
    /// Each with when it came.
    results: Queue<(Box<Return>, Micros)>,
    starts: BTreeMap<StepId, Box<Handoff>>,
    bytes_of_starts: usize,
    of_items: Bucket,
    /// A start takes a token for each byte of its input.
    of_starts: Bucket,
    /// The parents take turns, so the next start is that of a later run.
    last_start: Option<StepId>,
    /// That start is on its way back to be carried out.
    is_last_start_due: bool,
    /// Its commit wakes the leader, which has no timer so fine.
    last_taken: Option<Point>,
}

impl Pacing {
    pub fn is_empty(&self) -> bool {
        self.results.is_empty() && self.starts.is_empty()
    }

    pub fn hold_result(&mut self, back: Box<Return>, context: &Context) {
        let bytes = back.result.size();
        if self.results.has_room_for(bytes, context) {
            self.results.push(bytes, (back, context.now));
        }
    }

    /// Gives the step back if its turn has come.
    pub fn hold_start(&mut self, chain: Box<Handoff>, context: &Context) -> Option<Box<Handoff>> {
        if self.last_start == Some(chain.step()) && std::mem::take(&mut self.is_last_start_due) {
            return Some(chain);
        }
        let bytes = chain.input.len();
        if self.starts.len() < MOST_WAITING && has_bytes_for(bytes, self.bytes_of_starts, context) {
            let earlier_copy = self.starts.insert(chain.step(), chain);
            self.bytes_of_starts += counted_bytes(bytes);
            self.bytes_of_starts -= earlier_copy.map_or(0, |copy| counted_bytes(copy.input.len()));
        }
        None
    }

    fn take_start(&mut self, now: Micros) -> Option<Box<Handoff>> {
        let later = self.last_start.and_then(|last| self.starts.range(StepId { position: u32::MAX, ..last }..).next());
        let step = *later.or(self.starts.first_key_value())?.0;
        let chain = self.starts.remove(&step)?;
        self.bytes_of_starts -= counted_bytes(chain.input.len());
        self.of_starts.take(chain.input.len() as Micros, now);
        (self.last_start, self.is_last_start_due) = (Some(step), true);
        Some(chain)
    }
}

/// What [`Workflows::take_paced_work`] has found.
pub enum Paced {
    /// It has been given to its part.
    Result,
    /// The leader must carry this step out as if it had just come.
    Start(Box<Handoff>),
}

impl Workflows {
    #[inline]
    pub fn has_paced_work(&self) -> bool {
        !self.pacing.is_empty()
    }

    /// One piece of work has its turn in each flush whatever the buckets say, so a map never starves.
    pub fn take_paced_work(&mut self, executor: &mut Executor, context: &mut Context) -> Option<Paced> {
        let (pacing, now) = (&mut self.pacing, context.now);
        if pacing.is_empty() {
            return None;
        }
        let has_tokens = pacing.of_items.has_tokens(now)
            && (!pacing.results.is_empty() || pacing.of_starts.has_tokens(now))
            && !self.admission.has_waiters();
        if !has_tokens && pacing.last_taken.is_some_and(|point| context.fates.of_point(point) != Fate::Durable) {
            return None;
        }
        let code = pacing.results.iter().next().map(|(back, _)| back.result.last);
        let weight = |is_so: fn(&Catalog, HandlerId) -> bool, times| {
            if code.is_some_and(|it| is_so(&context.catalog, it)) { times } else { 1 }
        };
        pacing.of_items.take(
            BETWEEN_ITEMS * weight(Catalog::is_remote, IN_A_WORKER) * weight(Catalog::is_workflow, OF_A_CHILD),
            now,
        );
        pacing.last_taken = Some(executor.fresh_point(context));
        let Some((mut back, came)) = pacing.results.pop() else { return pacing.take_start(now).map(Paced::Start) };
        // The wait here says nothing of how long chains take.
        back.trail.sent_at = back.trail.sent_at.wrapping_add((now - came) as u32);
        self.receive_result::<false>(back, executor, context);
        Some(Paced::Result)
    }
}
