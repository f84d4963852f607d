//! A leader's side of a [backup](crate::backup). Nothing is logged, so after a change of leader the backup needs a new cut.

use std::{iter::Peekable, vec};

use bytes::Bytes;

use super::{batch::take_about, executor::Executor};
use crate::{
    BackupStep, Capture, Catalog, Failure, MILLISECOND, Micros, Outcome, Part, Response, SECOND, ShardId, StoreView,
    codec, context::Context, message::ClientId,
};

/// A capture pins files of the store, so one that nobody reads is dropped.
const LONGEST_IDLE: Micros = 60 * SECOND;

#[derive(Default)]
pub struct Backup {
    /// The last backup that asked for a hold, and its ticket. Asking again must not renew a hold that has lapsed.
    id: Option<u64>,
    ticket: u64,
    stage: Stage,
    lapses: Micros,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Holding,
    Captured(Box<StateCopy>),
}

/// The state machine as it was, less what has been read.
struct StateCopy {
    capture: Capture,
    head: Bytes,
    unsaved: Peekable<vec::IntoIter<(Bytes, Option<Bytes>)>>,
    stored: StoreView,
    parts_read: u64,
    /// Kept in case it is lost.
    last_part: Bytes,
}

impl Backup {
    pub fn is_holding(&self) -> bool {
        matches!(self.stage, Stage::Holding)
    }

    /// Time only frees the shard. Whether a backup is consistent never depends on it.
    pub fn tick(&mut self, now: Micros) {
        if now >= self.lapses {
            self.stage = Stage::Idle;
        }
    }

    fn hold(&mut self, shard: ShardId, id: u64, context: &mut Context) -> Outcome {
        if self.id != Some(id) {
            let lapses = context.now + 500 * MILLISECOND;
            *self = Backup { id: Some(id), ticket: context.new_ticket(shard), stage: Stage::Holding, lapses };
        }
        Ok(codec::encode(&self.ticket))
    }

    fn read(&mut self, number: u64, context: &mut Context) -> Outcome {
        let Stage::Captured(copy) = &mut self.stage else { return Err(interrupted()) };
        self.lapses = context.now + LONGEST_IDLE;
        if number == copy.parts_read {
            (copy.last_part, copy.parts_read) = (codec::encode(&copy.next_part(context)), number + 1);
        }
        if copy.parts_read.checked_sub(1) == Some(number) { Ok(copy.last_part.clone()) } else { Err(interrupted()) }
    }

    pub fn answer(&mut self, client: ClientId, step: BackupStep, executor: &mut Executor, context: &mut Context) {
        let own = self.ticket;
        let outcome = match step {
            BackupStep::Hold { backup } => self.hold(executor.shard(), backup, context),
            BackupStep::Capture { ticket } if ticket == own => return self.answer_capture(client, executor, context),
            BackupStep::Read { ticket, number } if ticket == own => self.read(number, context),
            BackupStep::Release { ticket } if ticket == own => {
                self.stage = Stage::Idle;
                Ok(Bytes::new())
            }
            BackupStep::Read { .. } if self.id.is_some() => Err(Failure::new(BackupStep::SUPERSEDED)),
            _ => Err(interrupted()),
        };
        context.respond(client, Response::Answer(outcome));
    }

    /// Vouching proves that all of the copy is durable, and that no later leader had acted when it was made.
    fn answer_capture(&mut self, client: ClientId, executor: &mut Executor, context: &mut Context) {
        if self.is_holding() {
            self.stage = Stage::Captured(StateCopy::of(executor, context));
            self.lapses = context.now + LONGEST_IDLE;
        }
        match &self.stage {
            Stage::Captured(copy) => {
                executor.vouch(client, Response::Answer(Ok(codec::encode(&copy.capture))), context)
            }
            _ => context.respond(client, Response::Answer(Err(interrupted()))),
        }
    }
}

impl StateCopy {
    fn of(executor: &mut Executor, context: &mut Context) -> Box<StateCopy> {
        let (shard, head) = (executor.shard(), executor.encode_head());
        let names = |is_wanted| {
            context.layout.services_in(shard).flat_map(|it| context.catalog.names_in(&it.name, is_wanted)).collect()
        };
        let capture = Capture {
            shard,
            incarnation: executor.incarnation(),
            depth: executor.head().share.depth,
            layout_version: context.layout.version,
            retention: executor.head().aging.retention(&context.settings),
            workflows: names(Catalog::is_workflow),
            effects: names(Catalog::is_effect),
        };
        let unsaved = executor.state_machine().rows.copy_unsaved().into_iter().peekable();
        let stored = context.store.view(shard, &[]);
        Box::new(StateCopy { capture, head, unsaved, stored, parts_read: 0, last_part: Bytes::new() })
    }

    /// Small parts keep each turn, and so the shard's other work, from being held up for long.
    fn next_part(&mut self, context: &mut Context) -> Part {
        let limit = context.settings.chunk_bytes / 8;
        let size = |(key, value): &(Bytes, Option<Bytes>)| key.len() + value.as_ref().map_or(0, Bytes::len);
        if !self.head.is_empty() {
            return Part::Head(self.head.split_to(limit.min(self.head.len())));
        } else if self.unsaved.peek().is_some() {
            return Part::Unsaved(take_about(limit, &mut self.unsaved, size));
        }
        let stored = take_about(limit, self.stored.entries.by_ref().map_while(|it| context.store.check(it)), size);
        if stored.is_empty() {
            return Part::End;
        }
        Part::Stored(stored.into_iter().filter_map(|(key, value)| Some((key, value?))).collect())
    }
}

fn interrupted() -> Failure {
    Failure::new("the shard changed its leader, waited too long, or was asked for another backup")
}
