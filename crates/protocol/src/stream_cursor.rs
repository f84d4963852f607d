//! Where one reader stands in a stream: which pages to ask for, and what to show of them.
//!
//! Tentative items come by requests of their own, and stand after all durable events. Each durable event takes the place of the
//! oldest tentative item. If it is another, all tentative items are retracted first.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::{EventWriter, ReadMode, StreamEvent, StreamPage, StreamRead};

/// A reader that is so far ahead of the durable events waits for those.
const MOST_TENTATIVE: usize = 1_024;

pub struct StreamCursor {
    stream: String,
    /// The id of the next durable event, or zero.
    next: u64,
    /// The tentative items that have been shown, with their ids.
    tentative: VecDeque<(u64, EventWriter)>,
}

/// What a reader is shown.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Shown {
    Durable {
        id: u64,
        event: StreamEvent,
    },
    /// The events up to this id have expired.
    Gap {
        id: u64,
    },
    Tentative(Bytes),
    /// All tentative items are void.
    Retract,
    End {
        has_succeeded: bool,
    },
}

impl StreamCursor {
    /// `after` is the id of the last durable event that the reader has had. No event has the id zero.
    pub fn new(stream: String, after: Option<u64>) -> StreamCursor {
        StreamCursor {
            stream,
            next: after.filter(|&id| id > 0).map_or(0, |id| id.saturating_add(1)),
            tentative: VecDeque::new(),
        }
    }

    pub fn durable_read(&self) -> StreamRead {
        StreamRead { stream: self.stream.clone(), from: self.next, mode: ReadMode::Durable }
    }

    pub fn tentative_read(&self) -> Option<StreamRead> {
        let last = self.tentative.back();
        let (from, after) = last.map_or((self.next, None), |&(id, writer)| (id + 1, Some(writer)));
        let read = StreamRead { stream: self.stream.clone(), from, mode: ReadMode::Tentative { after } };
        (self.tentative.len() < MOST_TENTATIVE).then_some(read)
    }

    /// Takes the answer to a [`durable_read`](Self::durable_read).
    pub fn take_durable(&mut self, page: StreamPage, shown: &mut Vec<Shown>) {
        if page.follows_gap {
            self.retract(shown);
            self.next = page.first;
            shown.push(Shown::Gap { id: page.first - 1 });
        }
        for (id, (event, writer)) in (page.first..).zip(page.events) {
            if self.tentative.pop_front_if(|oldest| *oldest == (id, writer)).is_none() {
                self.retract(shown);
            }
            self.next = id + 1;
            shown.push(Shown::Durable { id, event });
        }
        if let Some(has_succeeded) = page.end {
            self.retract(shown);
            shown.push(Shown::End { has_succeeded });
        }
    }

    /// Takes the answer to what [`tentative_read`](Self::tentative_read) gives now. Drop that to any earlier read.
    pub fn take_tentative(&mut self, page: StreamPage, shown: &mut Vec<Shown>) {
        if page.is_retracted {
            self.retract(shown);
        }
        for (id, (event, writer)) in (page.first..).zip(page.events) {
            let StreamEvent::Item(value) = event else { return };
            self.tentative.push_back((id, writer));
            shown.push(Shown::Tentative(value));
        }
    }

    fn retract(&mut self, shown: &mut Vec<Shown>) {
        shown.extend((!std::mem::take(&mut self.tentative).is_empty()).then_some(Shown::Retract));
    }
}
