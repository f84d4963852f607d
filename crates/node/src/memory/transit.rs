//! The large requests and answers that are on their way between a node's routes and the shards.
//!
//! The ingress's budget sees neither. A request stays until it is answered or times out, though its client has hung up.
//! And a few bytes can ask for a mebibyte, which shards give faster than a route can take it.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use tidewater_protocol::{Outcome, Request, Response, RunOrder, ShardRequest, StartInput};

use super::shares::{Share, Shares};

/// These are bounded by their number, so that large ones cannot crowd them out.
const SMALL_BYTES: usize = 1 << 10;
/// The ingress counts a body twice, so this is as much as clients that wait can have sent.
const REQUESTS_PART_OF_MEMORY: usize = 8;
const ANSWERS_PART_OF_MEMORY: usize = 16;
/// Beyond its bound, a direction has this part of it again for the tokens that hold little.
const RESERVE_PART: usize = 4;

/// One direction.
pub struct Transit {
    most: usize,
    held: AtomicUsize,
    shares: Arc<Shares>,
}

/// Counts for as long as it lives.
#[derive(Default)]
pub struct Load(Option<(Arc<Transit>, Arc<Share>, usize)>);

impl Transit {
    pub fn of_requests(memory: usize) -> Arc<Transit> {
        Arc::new(Transit { most: memory / REQUESTS_PART_OF_MEMORY, held: AtomicUsize::new(0), shares: Arc::default() })
    }

    pub fn of_answers(memory: usize) -> Arc<Transit> {
        Arc::new(Transit { most: memory / ANSWERS_PART_OF_MEMORY, held: AtomicUsize::new(0), shares: Arc::default() })
    }

    pub fn take_request(self: &Arc<Self>, request: &Request, token: Option<u32>) -> Option<Load> {
        self.take(
            token,
            match request {
                Request::Shard(
                    _,
                    ShardRequest::Start { input: StartInput { value: Some(value), .. }, .. }
                    | ShardRequest::Query { input: value, .. },
                ) => value.len(),
                Request::Shard(_, ShardRequest::Order { order, .. }) => match &**order {
                    RunOrder::Signal { value, .. } | RunOrder::CheckSignal { value, .. } => value.len(),
                    RunOrder::SignalWithStart { input, value, .. } => input.len() + value.len(),
                    _ => 0,
                },
                _ => 0,
            },
        )
    }

    pub fn take_answer(self: &Arc<Self>, response: &Response, token: Option<u32>) -> Option<Load> {
        let size =
            |outcome: &Outcome| outcome.as_ref().map_or_else(|failure| failure.reason().len(), |value| value.len());
        self.take(
            token,
            match response {
                Response::Ended { outcome, leftovers, .. } => {
                    size(outcome) + leftovers.as_ref().map_or(0, |it| it.size())
                }
                Response::Answer(outcome) => size(outcome),
                Response::SignalIdTaken(value) | Response::Answered(tidewater_protocol::Answer::Replied(value)) => {
                    value.len()
                }
                Response::Stream(page) => page.size(),
                Response::Page { rows, .. } => rows.iter().map(|(name, row)| name.size() + row.len()).sum(),
                _ => 0,
            },
        )
    }

    /// Any size fits while there is room at all.
    fn take(self: &Arc<Self>, token: Option<u32>, bytes: usize) -> Option<Load> {
        if bytes <= SMALL_BYTES {
            return Some(Load::default());
        }
        let share = self.shares.of(token);
        let fits = |held| held <= self.most || share.fits(bytes, self.most / RESERVE_PART);
        self.held.fetch_update(Relaxed, Relaxed, |held| fits(held).then_some(held + bytes)).ok()?;
        share.replace(0, bytes);
        Some(Load(Some((self.clone(), share, bytes))))
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        if let Some((transit, share, bytes)) = &self.0 {
            transit.held.fetch_sub(*bytes, Relaxed);
            share.replace(*bytes, 0);
        }
    }
}
