//! A leader's side of a [backup](crate::backup). Nothing is logged, so after a change of leader the backup needs a new cut.

use std::{iter::Peekable, task::Poll, vec};

use bytes::Bytes;

use super::{batch::take_about, executor::Executor};
use crate::{
    BackupStep, Capture, Catalog, Failure, FilePart, FilePieces, MILLISECOND, Micros, Outcome, Part, Response, SECOND,
    ShardId, StoredFiles, codec, context::Context, message::ClientId,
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
    files: Option<Box<dyn StoredFiles>>,
    has_named_files: bool,
    reading: Option<FileReading>,
    parts_read: u64,
    /// Kept in case it is lost.
    last_part: Bytes,
}

struct FileReading {
    file: u32,
    pieces: Box<dyn FilePieces>,
    parts_read: u64,
    /// Kept in case it is lost.
    last_part: Bytes,
    next_part: FilePart,
    /// Who waits for that.
    waiter: Option<ClientId>,
}

impl FileReading {
    /// Answers the waiter, once the store has read enough.
    fn go_on(&mut self, context: &mut Context) {
        let Some(client) = self.waiter else { return };
        let part = &mut self.next_part;
        while !part.is_last && part.pieces.iter().map(Bytes::len).sum::<usize>() < context.settings.chunk_bytes {
            let Poll::Ready(piece) = self.pieces.next_piece() else { return };
            let Some(piece) = context.store.check(piece) else { return };
            part.is_last = piece.is_none();
            part.pieces.extend(piece);
        }
        (self.last_part, self.parts_read, self.waiter) = (codec::encode(part), self.parts_read + 1, None);
        part.pieces.clear();
        context.respond(client, Response::Answer(Ok(self.last_part.clone())));
    }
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

    fn read_file(&mut self, client: ClientId, file: u32, number: u64, context: &mut Context) {
        let Stage::Captured(copy) = &mut self.stage else {
            return context.respond(client, Response::Answer(Err(interrupted())));
        };
        self.lapses = context.now + LONGEST_IDLE;
        if copy.reading.as_ref().is_none_or(|reading| reading.file < file) {
            let pieces = copy.files.as_ref().and_then(|files| files.open(file as usize));
            let (parts_read, last_part, next_part, waiter) = Default::default();
            copy.reading = pieces.map(|pieces| FileReading { file, pieces, parts_read, last_part, next_part, waiter });
        }
        let outcome = match copy.reading.as_mut().filter(|reading| reading.file == file) {
            Some(reading) if number == reading.parts_read => {
                reading.waiter = Some(client);
                return reading.go_on(context);
            }
            Some(reading) if reading.parts_read.checked_sub(1) == Some(number) => Ok(reading.last_part.clone()),
            _ => Err(interrupted()),
        };
        context.respond(client, Response::Answer(outcome));
    }

    /// The store may have read more of a file.
    #[inline]
    pub fn resume(&mut self, context: &mut Context) {
        if let Stage::Captured(copy) = &mut self.stage {
            copy.reading.iter_mut().for_each(|reading| reading.go_on(context));
        }
    }

    pub fn answer(&mut self, client: ClientId, step: BackupStep, executor: &mut Executor, context: &mut Context) {
        let own = self.ticket;
        let outcome = match step {
            BackupStep::Hold { backup } => self.hold(executor.shard(), backup, context),
            BackupStep::Capture { ticket } if ticket == own => return self.answer_capture(client, executor, context),
            BackupStep::Read { ticket, number } if ticket == own => self.read(number, context),
            BackupStep::ReadFile { ticket, file, number } if ticket == own => {
                return self.read_file(client, file, number, context);
            }
            BackupStep::Release { ticket } if ticket == own => {
                self.stage = Stage::Idle;
                Ok(Bytes::new())
            }
            BackupStep::Read { .. } | BackupStep::ReadFile { .. } if self.id.is_some() => {
                Err(Failure::new(BackupStep::SUPERSEDED))
            }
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
        let (files, (has_named_files, reading, parts_read, last_part)) =
            (context.store.files(shard), Default::default());
        Box::new(StateCopy { capture, head, unsaved, files, has_named_files, reading, parts_read, last_part })
    }

    /// Small parts keep each turn, and so the shard's other work, from being held up for long.
    fn next_part(&mut self, context: &Context) -> Part {
        let limit = context.settings.chunk_bytes / 2;
        let size = |(key, value): &(Bytes, Option<Bytes>)| key.len() + value.as_ref().map_or(0, Bytes::len);
        if !self.head.is_empty() {
            return Part::Head(self.head.split_to(limit.min(self.head.len())));
        } else if self.unsaved.peek().is_some() {
            return Part::Unsaved(take_about(limit, &mut self.unsaved, size));
        } else if std::mem::replace(&mut self.has_named_files, true) {
            return Part::End;
        }
        Part::Files(self.files.iter().flat_map(|files| files.names()).collect())
    }
}

fn interrupted() -> Failure {
    Failure::new("the shard changed its leader, waited too long, or was asked for another backup")
}
