//! Readers of a run's streams, which fetch one page at a time by long polling.
//!
//! A page is read from rows, so a reader wakes no run that sleeps, and a slow one costs its home nothing between its requests.

use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::Workflows;
use crate::{
    EventWriter, Micros, ReadMode, Response, RunOrder, SECOND, ShardRequest, StreamEvent, StreamPage, StreamRead,
    context::Context,
    history::Summary,
    message::ClientId,
    shard::executor::{Executor, Then},
    speculation::{Fate, Tag},
    state_machine::{EventKeys, Lifetime, Start, Stored, StreamIndex},
};

/// A reader that has waited for one or two of these gets an empty page, which shows that its home is alive.
const HEARTBEAT: Micros = SECOND;
const PAGE_EVENTS: usize = 256;
/// A page ends with the event that passes this.
const PAGE_BYTES: usize = 64 << 10;

/// A run's streams, and whether it has succeeded if its end has settled.
struct Streams<'a> {
    run: Lifetime<'a>,
    index: &'a StreamIndex,
    end: Option<bool>,
}

/// The requests that wait for an event, by their runs' keys, each with when it came.
#[derive(Default)]
pub struct Readers {
    waiting: FxHashMap<Bytes, FxHashMap<ClientId, (StreamRead, Micros)>>,
    next_heartbeat: Micros,
}

fn request_for(key: &[u8], read: StreamRead) -> ShardRequest {
    ShardRequest::order(Start::workflow_in(key), Start::id_in(key).into(), RunOrder::ReadStream(read))
}

impl Readers {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// For a run that has written events.
    pub fn serve(&mut self, (run, index): (Lifetime, &StreamIndex), executor: &mut Executor, context: &mut Context) {
        let Some(readers) = self.waiting.get_mut(run.key) else { return };
        let streams = Streams { run, index, end: None };
        readers.retain(|&client, (read, _)| !streams.answer(client, read, executor, context));
    }

    /// Has the requests of this run's readers looked at again, since the run has ended or is being replayed.
    #[inline]
    pub fn reconsider(&mut self, key: &[u8], executor: &mut Executor, context: &mut Context) {
        if self.is_empty() {
            return;
        }
        for (client, (read, _)) in self.waiting.remove(key).into_iter().flatten() {
            executor.wait(Tag::default(), true, Then::Ask { client, request: request_for(key, read) }, context);
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        if self.is_empty() || context.now < self.next_heartbeat {
            return;
        }
        let now = context.now;
        self.next_heartbeat = now + HEARTBEAT;
        self.waiting.retain(|_, readers| {
            for (client, _) in readers.extract_if(|_, (_, since)| *since + HEARTBEAT <= now) {
                context.respond(client, Response::Stream(Box::default()));
            }
            !readers.is_empty()
        });
    }
}

impl Workflows {
    pub(super) fn read_stream(
        &mut self,
        (client, read): (ClientId, StreamRead),
        key: Bytes,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let (started, end) = match self.unfinished_run(&key, executor, context) {
            Some(id) => (self.live[&id].summary.started, None),
            None => match executor.state_machine().stored(&key, &mut context.store) {
                Stored::Nothing(_) => return executor.vouch(client, Response::NotFound, context),
                Stored::Evicted(run) => (run.sleep.summary.started, None),
                Stored::Ended(run) => (Summary::of(&run.history).started, Some(run.ending.outcome.is_ok())),
            },
        };
        let run = Lifetime { key: &key, started };
        let index = executor.read_kept(&StreamIndex::key(run), context).map(|(index, _)| index).unwrap_or_default();
        self.slice.spend(1, context);
        if !(Streams { run, index: &index, end }).answer(client, &read, executor, context) {
            self.readers.waiting.entry(key).or_default().entry(client).or_insert((read, context.now));
        }
    }
}

impl Streams<'_> {
    /// Says whether there was anything to tell the reader.
    fn answer(&self, client: ClientId, read: &StreamRead, executor: &mut Executor, context: &mut Context) -> bool {
        let ids = self.index.streams.get(&read.stream).cloned().unwrap_or_default();
        let events = Events { keys: EventKeys::new(self.run, &read.stream), ids, executor };
        let (mut page, tag) = match read.mode {
            ReadMode::Tentative { after } => (events.tentative_page(read.from, after, context), Tag::default()),
            ReadMode::Durable | ReadMode::DurableAtOnce => events.durable_page(read.from, context),
        };
        let is_last = page.first + page.events.len() as u64 >= events.ids.end;
        page.end = self.end.filter(|_| is_last && !matches!(read.mode, ReadMode::Tentative { .. }));
        let has_news = !page.events.is_empty() || page.follows_gap || page.end.is_some() || page.is_retracted;
        if !has_news && read.mode != ReadMode::DurableAtOnce {
            return false;
        }
        let response = Response::Stream(Box::new(page));
        if tag.points().is_empty() || crate::mutant("item-before-the-barrier") {
            context.respond(client, response);
        } else {
            let request = Some(request_for(self.run.key, read.clone()));
            executor.wait(tag, false, Then::Respond { client, response, request }, context);
        }
        true
    }
}

/// One stream, as the log has it so far.
struct Events<'a> {
    keys: EventKeys,
    ids: Range<u64>,
    executor: &'a Executor,
}

impl Events<'_> {
    /// With what it still waits for.
    fn get(&self, id: u64, context: &mut Context) -> Option<((StreamEvent, EventWriter), Tag)> {
        let (event, mut tag) =
            self.ids.contains(&id).then(|| self.executor.read_kept(&self.keys.of(id), context))??;
        let is_durable = context.fates.prune(&mut tag) == Fate::Durable;
        Some((event, if is_durable { Tag::default() } else { tag }))
    }

    /// The events from `first` on, for as long as they are wanted and there is room.
    fn page(
        &self,
        first: u64,
        mut is_wanted: impl FnMut(&StreamEvent, Tag) -> bool,
        context: &mut Context,
    ) -> StreamPage {
        let (mut page, mut bytes) = (StreamPage { first, ..StreamPage::default() }, 0);
        while bytes < PAGE_BYTES
            && page.events.len() < PAGE_EVENTS
            && let Some((event, tag)) = self.get(first + page.events.len() as u64, context)
            && is_wanted(&event.0, tag)
        {
            bytes += event.0.size();
            page.events.push(event);
        }
        page
    }

    /// Its events all wait for the same tag, so that none is held up by a later one.
    fn durable_page(&self, from: u64, context: &mut Context) -> (StreamPage, Tag) {
        let (mut first, mut awaited) = (from.max(self.ids.start), None);
        let mut read = |first, context: &mut Context| {
            self.page(first, |_, tag| *awaited.get_or_insert_with(|| tag.clone()) == tag, context)
        };
        let mut page = read(first, context);
        if page.events.is_empty() && first < self.ids.end {
            first = self.first_kept_after(first, context);
            page = read(first, context);
        }
        page.follows_gap = first > if from == 0 { self.ids.start } else { from };
        (page, awaited.unwrap_or_default())
    }

    /// Events expire in their order.
    fn first_kept_after(&self, expired: u64, context: &mut Context) -> u64 {
        let mut unknown = expired + 1..self.ids.end;
        while !unknown.is_empty() {
            let middle = unknown.start.midpoint(unknown.end);
            if self.get(middle, context).is_some() { unknown.end = middle } else { unknown.start = middle + 1 }
        }
        unknown.start
    }

    fn tentative_page(&self, from: u64, after: Option<EventWriter>, context: &mut Context) -> StreamPage {
        if after.is_some() && after != self.get(from.saturating_sub(1), context).map(|((_, writer), _)| writer) {
            return StreamPage { is_retracted: true, ..StreamPage::default() };
        }
        self.page(from.max(self.ids.start), |event, _| matches!(event, StreamEvent::Item(_)), context)
    }
}
