//! Appending to a run's streams: what its code emits, what its calls emit, and the aborts of the tries that fail.
//!
//! The code's items are rows of the action that ran the code. A call's items get an action of their own, which runs no code and
//! adds nothing to the journal. Both kinds are actions of the run, so they settle in order, and a rollback takes a suffix.

use std::ops::Range;

use super::{Run, Workflows, phase::Phase};
use crate::{
    Action, Cause, Emitted, EventWriter, Occurrence, RunId, StreamEvent, Trace,
    context::Context,
    message::{ChainResult, ItemBatch, ItemsSaved, LeaderMessage, Piece, TryId},
    shard::executor::{Executor, Then},
    speculation::Tag,
    state_machine::{EmittingTry, EventKeys, Header, Lifetime, PartWriter, StreamIndex, Write, encode_kept},
};

/// A stream's first id is the shard's age in seconds, times this. So ids go on rising even after all of its rows have expired.
const IDS_OF_A_SECOND: u64 = 1 << 20;

/// What one action adds to a run's streams.
pub(super) struct Appended {
    index: StreamIndex,
    events: Vec<(String, u64, StreamEvent)>,
    /// The shard's age in seconds.
    stamp: u32,
}

impl Appended {
    fn to(run: Lifetime, stamp: u32, executor: &Executor, context: &mut Context) -> Appended {
        let index = executor.read_kept(&StreamIndex::key(run), context).map(|(index, _)| index);
        Appended { index: index.unwrap_or_default(), events: vec![], stamp }
    }

    fn ids_of(&mut self, stream: &str) -> &mut Range<u64> {
        let first = 1 + u64::from(self.stamp) * IDS_OF_A_SECOND;
        self.index.streams.entry(stream.into()).or_insert(first..first)
    }

    fn push(&mut self, stream: String, event: StreamEvent) {
        let ids = self.ids_of(&stream);
        let id = ids.end;
        ids.end += 1;
        self.events.push((stream, id, event));
    }

    fn abort(&mut self, failed: &mut EmittingTry) {
        for (stream, first) in std::mem::take(&mut failed.firsts) {
            self.push(stream, StreamEvent::Abort { first });
        }
    }

    /// Says whether any step of the chain had emitted.
    fn close_tries(&mut self, position: u32, result: &ChainResult) -> bool {
        let failing = position + result.succeeded;
        let steps = position..failing + u32::from(result.outcome.is_err());
        let closed = Vec::from_iter(self.index.tries.extract_if(steps, |_, _| true));
        let has_any = !closed.is_empty();
        for (step, mut closed) in closed {
            let stands = closed.is_whole && step < failing;
            if !stands && !crate::mutant("a-failed-try-is-not-aborted") {
                self.abort(&mut closed);
            }
        }
        has_any
    }

    /// Gives the number of the try's next piece. A batch that leaves a gap is dropped, and comes again.
    fn take_batch(&mut self, ItemBatch { step, by, first, pieces }: ItemBatch) -> u64 {
        let new_try = |id: TryId| EmittingTry { id, pieces: 0, is_whole: false, firsts: Default::default() };
        let mut own = self.index.tries.remove(&step.position).unwrap_or_else(|| new_try(by));
        if own.id < by {
            self.abort(&mut std::mem::replace(&mut own, new_try(by)));
        }
        let taken = own.pieces.checked_sub(first).filter(|_| own.id == by).unwrap_or(u64::MAX);
        let taken = if crate::mutant("a-resent-item-is-taken-again") && taken < u64::MAX { 0 } else { taken };
        for piece in pieces.into_iter().skip(taken as usize) {
            if let Piece::Item(Emitted { stream, .. }) | Piece::Overflow(stream) = &piece
                && !own.firsts.contains_key(stream)
            {
                own.firsts.insert(stream.clone(), self.ids_of(stream).end);
            }
            match piece {
                Piece::Item(Emitted { stream, value }) => self.push(stream, StreamEvent::Item(value)),
                Piece::Overflow(_) => self.abort(&mut own),
                Piece::End => own.is_whole = true,
            }
            own.pieces += 1;
        }
        let next = if own.id == by { own.pieces } else { u64::MAX };
        self.index.tries.insert(step.position, own);
        next
    }

    /// For the action that is about to be logged.
    fn write(&self, run: Lifetime, executor: &Executor, parts: &mut PartWriter) {
        let writer = EventWriter { incarnation: executor.incarnation(), action: executor.head().next_number };
        for same in self.events.chunk_by(|left, right| left.0 == right.0) {
            let keys = EventKeys::new(run, &same[0].0);
            for (_, id, event) in same {
                parts.set(&keys.of(*id), false, Some(&encode_kept(self.stamp, &(event, writer))));
            }
        }
        parts.set(&StreamIndex::key(run), false, Some(&encode_kept(self.stamp, &self.index)));
    }
}

impl Run {
    /// Adds to an action of the code: the aborts of the tries that its `cause` has ended, and then what it has `emitted`.
    #[cold]
    pub(super) fn write_streams(
        &self,
        (cause, emitted): (Option<&Write>, Vec<Emitted>),
        (stamp, parts): (u32, &mut PartWriter),
        executor: &Executor,
        context: &mut Context,
    ) -> Option<Box<Appended>> {
        let mut appended = Appended::to(self.lifetime(), stamp, executor, context);
        let has_closed =
            matches!(cause, Some(Write::Journal { position, result }) if appended.close_tries(*position, result));
        (has_closed || !emitted.is_empty()).then_some(())?;
        emitted.into_iter().for_each(|item| appended.push(item.stream, StreamEvent::Item(item.value)));
        appended.write(self.lifetime(), executor, parts);
        Some(Box::new(appended))
    }
}

impl Workflows {
    /// Logs what a call has emitted, and tells its shard once that is durable.
    pub fn take_items(&mut self, batch: ItemBatch, executor: &mut Executor, context: &mut Context) {
        let ItemBatch { step, by, .. } = batch;
        if !self.catch_up(step.run, executor, context) {
            return;
        }
        let progress = self.live.get(&step.run).map(|run| &run.progress);
        let next = match progress {
            // Until it is mended, it does not know which of its steps are under way.
            Some(progress) if matches!(progress.phase, Phase::Paused(_)) => return,
            Some(progress) if progress.is_under_way(step.position) => {
                let Some(next) = self.log_items(batch, executor, context) else { return };
                next
            }
            _ => u64::MAX,
        };
        let tag = self.live.get(&step.run).map_or_else(Tag::default, |run| run.progress.tag.clone());
        let (tag, saved) = (tag.with(executor.fresh_point(context)), ItemsSaved { step, by, next });
        executor.wait(
            tag,
            false,
            Then::Report { to: by.shard, message: LeaderMessage::ItemsSaved(Box::new(saved)) },
            context,
        );
    }

    /// Gives the number of the try's next piece. `None` if the run has just paused.
    fn log_items(&mut self, batch: ItemBatch, executor: &mut Executor, context: &mut Context) -> Option<u64> {
        let (id, position) = (batch.step.run, batch.step.position);
        if !self.run(id).progress.has_emitting_calls {
            self.occur(id, Occurrence::CallEmitted, executor, context);
            self.run(id).progress.is_under_way(position).then_some(())?;
        }
        let mut appended = Appended::to(self.live[&id].lifetime(), self.retention.stamp(context), executor, context);
        let state = |appended: &Appended| appended.index.tries.get(&position).map(|it| (it.id, it.pieces));
        let (before, next) = (state(&appended), appended.take_batch(batch));
        if state(&appended) == before {
            return Some(next);
        }
        self.begin_action(id, executor, context);
        let origin = Some(self.own_origin(id));
        let (run, mut parts) = (self.live.get_mut(&id).expect("the run is live"), self.parts.writer());
        // This only overwrites the digest with itself, and so makes the action one that a replay of the run finds.
        parts.write(&Write::Asked(run.progress.journaled_digest));
        appended.write(run.lifetime(), executor, &mut parts);
        let header = Header { tag: &run.progress.tag, after: run.progress.newest.as_slice(), origin, slot: 0 };
        let (cause, sent, children) = (Cause::Items, vec![], vec![]);
        let traced = || Action::Advance { run: id, id: run.start.id().into(), cause, sent, children, ending: None };
        run.progress.newest = Some(executor.act_in_place(header, |all| all.copy(self.parts.parts()), traced, context));
        self.parts.clear();
        self.announce_events(id, appended, executor, context);
        Some(next)
    }

    /// For the events of the action that has just been logged.
    #[cold]
    pub(super) fn announce_events(
        &mut self,
        id: RunId,
        appended: Appended,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        self.retention.new_kept_rows += appended.events.len() as u64;
        self.slice.spend(appended.events.len(), context);
        for (stream, id, event) in appended.events {
            context.trace(|| Trace::Streamed { stream, id, event });
        }
        self.readers.serve((self.live[&id].lifetime(), &appended.index), executor, context);
    }
}
