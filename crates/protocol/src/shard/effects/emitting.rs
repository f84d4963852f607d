//! Takes what calls emit to their runs' homes, as a sliding window with cumulative acknowledgements.
//!
//! A call never waits. But its answer is recorded only once all of its items are durable, so a step that has succeeded has lost
//! none. Any other end of a try drops what is left, since the home then tells the readers that its items are void.
//!
//! A message costs the home far more than an item does. So while the home is late with an acknowledgement, new items wait and then
//! go together, as in Nagle's algorithm. Too many streams then arrive later, in larger batches, and their backlog does not grow.

use std::collections::VecDeque;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{Effects, rooms::Rooms};
use crate::{
    Emitted, HandlerId, MILLISECOND, Micros, StepId,
    application::VALUE_BYTES,
    context::{Context, Environment},
    message::{ItemBatch, ItemsSaved, LeaderMessage, Piece, TryId},
    shard::{
        chain::next_hop,
        executor::{Executor, Then},
    },
    speculation::Tag,
};

/// Of one call, and of all of a shard's calls, that may wait to be saved.
const MOST_UNSAVED_BYTES: usize = 16 << 20;
const MOST_UNSAVED_BYTES_IN_ALL: usize = 128 << 20;
/// A message ends with the piece that passes this.
const BATCH_BYTES: usize = 64 << 10;
/// So much of one try is on its way at most, but for one message.
const WINDOW_BYTES: usize = 1 << 20;
/// An acknowledgement is late once it has taken this much longer than a commit and a round trip.
const LATE_BY: Micros = 8 * MILLISECOND;
const MOST_DOUBLINGS: u32 = 3;

/// The tries under way that have emitted.
#[derive(Default)]
pub struct Emitters {
    tries: FxHashMap<StepId, Emitter>,
    next_serial: u64,
    unsaved_bytes: usize,
}

struct Emitter {
    id: TryId,
    effect: HandlerId,
    /// The number of the first unsaved piece.
    saved: u64,
    unsaved: VecDeque<Piece>,
    unsaved_bytes: usize,
    /// How many of the unsaved pieces have been sent, and their size.
    sent: usize,
    sent_bytes: usize,
    /// When the home last took some, or when the oldest was sent.
    last_progress: Micros,
    /// Since then. Each doubles the wait for the next, or a home that is only behind would be sent ever more copies.
    resends: u32,
    /// One message at a time is timed: the number of the piece after it, and when its acknowledgement is late.
    timed: Option<(u64, Micros)>,
    has_overflowed: bool,
    answer: Option<Bytes>,
}

fn time_to_acknowledge(env: &Environment) -> Micros {
    env.settings.flush.max(env.flush_takes) + 2 * env.round_trip + LATE_BY
}

impl Emitter {
    fn new(id: TryId, effect: HandlerId) -> Emitter {
        let (saved, unsaved, unsaved_bytes, sent, sent_bytes, last_progress, resends, timed, has_overflowed, answer) =
            Default::default();
        Emitter {
            id,
            effect,
            saved,
            unsaved,
            unsaved_bytes,
            sent,
            sent_bytes,
            last_progress,
            resends,
            timed,
            has_overflowed,
            answer,
        }
    }

    /// Gives the piece's size.
    fn push(&mut self, piece: Piece) -> usize {
        let bytes = piece.size();
        self.unsaved_bytes += bytes;
        self.unsaved.push_back(piece);
        bytes
    }

    fn send(&mut self, step: StepId, context: &mut Context) {
        self.timed.take_if(|&mut (end, _)| end <= self.saved || self.sent == 0);
        if self.sent == 0 {
            self.last_progress = context.now;
        } else if self.timed.is_some_and(|(_, late_at)| late_at < context.now) {
            return;
        }
        while self.sent < self.unsaved.len() && self.sent_bytes < WINDOW_BYTES {
            let (first, end) = (self.saved + self.sent as u64, self.sent_bytes + BATCH_BYTES);
            let fitting = self.unsaved.range(self.sent..).take_while(|piece| {
                let has_room = self.sent_bytes < end;
                self.sent_bytes += if has_room { piece.size() } else { 0 };
                has_room
            });
            let pieces = Vec::from_iter(fitting.cloned());
            self.sent += pieces.len();
            self.timed.get_or_insert((self.saved + self.sent as u64, context.now + time_to_acknowledge(context)));
            let batch = ItemBatch { step, by: self.id, first, pieces };
            context.send_to_leader(step.run.home, LeaderMessage::Items(Box::new(batch)));
        }
    }
}

impl Emitters {
    pub fn is_empty(&self) -> bool {
        self.tries.is_empty()
    }

    /// The step's try is over, and has no answer to record.
    #[inline]
    pub fn end_try(&mut self, step: StepId, rooms: &mut Rooms) {
        if !self.is_empty()
            && let Some(emitter) = self.tries.remove(&step)
        {
            self.unsaved_bytes -= emitter.unsaved_bytes;
            rooms.ended_emitting(emitter.effect);
        }
    }

    /// Says whether the answer must wait for the try's items. It is then recorded once they are saved.
    #[inline]
    pub fn hold_answer(&mut self, step: StepId, answer: &Bytes, context: &mut Context) -> bool {
        if self.is_empty() || crate::mutant("an-answer-passes-its-items") {
            return false;
        }
        let Some(emitter) = self.tries.get_mut(&step) else { return false };
        emitter.answer = Some(answer.clone());
        self.unsaved_bytes += emitter.push(Piece::End);
        emitter.send(step, context);
        true
    }
}

impl Effects {
    /// Does nothing if the ticket is not that of a try under way.
    pub fn take_emitted(&mut self, ticket: u64, items: Vec<Emitted>, executor: &Executor, context: &mut Context) {
        let Some(&step) = self.tickets.get(&ticket) else { return };
        let Emitters { tries, next_serial, unsaved_bytes } = &mut self.emitters;
        let emitter = tries.entry(step).or_insert_with(|| {
            *next_serial += 1;
            let id = TryId { shard: executor.shard(), incarnation: executor.incarnation(), serial: *next_serial };
            let effect = next_hop(&self.open[&step].chain).handler;
            self.rooms.began_emitting(effect);
            Emitter::new(id, effect)
        });
        for item in items {
            if !emitter.has_overflowed {
                emitter.has_overflowed = item.value.len() > VALUE_BYTES
                    || emitter.unsaved_bytes > MOST_UNSAVED_BYTES
                    || *unsaved_bytes > MOST_UNSAVED_BYTES_IN_ALL;
                *unsaved_bytes +=
                    emitter.push(if emitter.has_overflowed { Piece::Overflow(item.stream) } else { Piece::Item(item) });
            }
        }
        emitter.send(step, context);
    }

    pub fn note_items_saved(
        &mut self,
        ItemsSaved { step, by, next }: ItemsSaved,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        let Some(emitter) = self.emitters.tries.get_mut(&step).filter(|it| it.id == by && it.saved < next) else {
            return;
        };
        let count = emitter.unsaved.len().min((next - emitter.saved) as usize);
        let bytes: usize = emitter.unsaved.drain(..count).map(|piece| piece.size()).sum();
        (emitter.saved, emitter.last_progress, emitter.resends) = (emitter.saved + count as u64, context.now, 0);
        (emitter.sent, emitter.sent_bytes) =
            (emitter.sent.saturating_sub(count), emitter.sent_bytes.saturating_sub(bytes));
        emitter.unsaved_bytes -= bytes;
        self.emitters.unsaved_bytes -= bytes;
        emitter.send(step, context);
        if let Some(answer) = emitter.answer.take_if(|_| emitter.unsaved.is_empty()) {
            self.emitters.end_try(step, &mut self.rooms);
            executor.wait(Tag::default(), true, Then::Record { step, answer }, context);
        }
    }

    pub fn resend_items(&mut self, context: &mut Context) {
        let (now, wait) = (context.now, context.settings.resend_after());
        let is_overdue = |it: &Emitter| it.sent > 0 && it.last_progress + (wait << it.resends) <= now;
        for (&step, emitter) in self.emitters.tries.iter_mut().filter(|(_, it)| is_overdue(it)) {
            (emitter.sent, emitter.sent_bytes, emitter.resends) = (0, 0, MOST_DOUBLINGS.min(emitter.resends + 1));
            context.locate(step.run.home);
            emitter.send(step, context);
        }
    }
}
