//! Part of promise 2: a stream's settled events have consecutive ids, and a page of durable events is a stretch of just those.
//!
//! Each event in such a page is also an [exposure](super::exposure), so none may leave early or be rolled back.

use rustc_hash::FxHashMap;
use tidewater_protocol::{Action, ReadMode, Request, Response, RunOrder, ShardRequest, StreamEvent, StreamRead};

use super::{demand, evidence::Evidence};

pub(super) fn durable_read_in(order: &RunOrder) -> Option<&StreamRead> {
    let RunOrder::ReadStream(read) = order else { return None };
    (!matches!(read.mode, ReadMode::Tentative { .. })).then_some(read)
}

pub(super) fn check(evidence: &Evidence) -> Result<(), String> {
    let mut streams = FxHashMap::<(&str, &str), Vec<(u64, &StreamEvent)>>::default();
    for act in evidence.settled() {
        let Some(Action::Advance { id: run, .. }) = act.action() else { continue };
        for &(stream, id, event) in &act.events {
            let events = streams.entry((run, stream)).or_default();
            demand!(
                events.last().is_none_or(|last| last.0 + 1 == id),
                "{act} gives `{stream}` the id {id} out of turn"
            );
            events.push((id, event));
        }
    }
    for exchange in &evidence.exchanges {
        let (Request::Shard(_, ShardRequest::Order { id, order, .. }), Some((moment, Response::Stream(page)))) =
            (exchange.request, exchange.answered)
        else {
            continue;
        };
        let Some(read) = durable_read_in(order).filter(|_| !page.follows_gap) else { continue };
        let all = streams.get(&(id.as_str(), read.stream.as_str())).map_or(&[][..], Vec::as_slice);
        let (due, got) = (&all[all.partition_point(|(id, _)| *id < read.from)..], (page.first..).zip(&page.events));
        // An event may be durable and not have settled yet, unless its run has ended.
        let agrees = got.zip(due).all(|((id, (event, _)), due)| (id, event) == *due);
        demand!(
            agrees && (page.end.is_none() || page.events.len() == due.len()),
            "`{id}` has {due:?} from {} on, but at {} a reader got {page:?}",
            read.from,
            evidence.when(moment)
        );
    }
    Ok(())
}
