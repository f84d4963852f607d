//! Reading one cut's captures from their leaders into a [`Draft`].

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use tidewater_protocol::{Capture, FilePart, Part, codec};

use super::{
    chunks::{CHUNK_BYTES, Chunk},
    draft::Draft,
    files::{SavedShard, ShardFile},
    progress::{self, Every, REPORT_EVERY},
};
use crate::{Error, http::operator::backup::BACKUP, remote::Remote};

/// As many as the HTTP client keeps connections to one host.
const SHARDS_AT_ONCE: usize = 3;
/// About a chunk, so that a leader is read on while one is being written.
const PARTS_AHEAD: usize = 3;
/// A leader drops a capture that has not been read for a minute.
const RENEW_EVERY: Duration = Duration::from_secs(15);

/// With the ticket under which to read it.
type Ticketed = (Capture, u64);

pub struct Fetch<'a> {
    remote: &'a Remote,
    draft: &'a Draft,
    captures: &'a [Ticketed],
    begun: AtomicUsize,
    read_bytes: AtomicU64,
    /// The first, which stops every thread.
    failure: OnceLock<Error>,
}

impl<'a> Fetch<'a> {
    pub fn run(remote: &'a Remote, draft: &'a Draft, captures: &'a [Ticketed]) -> Result<Vec<SavedShard>, Error> {
        let fetch = Fetch { remote, draft, captures, begun: 0.into(), read_bytes: 0.into(), failure: OnceLock::new() };
        let mut saved = thread::scope(|scope| {
            let (finished, results) = mpsc::channel();
            for (fetch, finished) in vec![(&fetch, finished); SHARDS_AT_ONCE] {
                scope.spawn(move || fetch.copy_shards(&finished));
            }
            fetch.supervise(&results)
        });
        // A leader that misses this drops its capture by itself, a little later.
        for capture in captures {
            if let Err(Error::Unreachable(_)) = remote.post::<()>(&path(capture, "release")) {
                break;
            }
        }
        saved.sort_by_key(|saved| saved.capture.shard);
        fetch.failure.into_inner().map_or(Ok(saved), Err)
    }

    fn supervise(&self, results: &mpsc::Receiver<SavedShard>) -> Vec<SavedShard> {
        let (mut saved, mut report, mut renewal) = (vec![], Every::new(REPORT_EVERY), Every::new(RENEW_EVERY));
        loop {
            match results.recv_timeout(REPORT_EVERY / 4) {
                Ok(shard) => saved.push(shard),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return saved,
            }
            if report.is_due() {
                self.check(self.draft.save_notes());
                let read =
                    progress::describe("copying", saved.len(), self.captures.len(), self.read_bytes.load(Relaxed));
                eprintln!("{read}, {} MB written", self.draft.written_bytes() / 1_000_000);
            }
            if renewal.is_due() {
                // Asking for the first part renews a capture and moves no reader on, even where it is refused as past.
                let unsaved = self.captures.iter().filter(|(it, _)| saved.iter().all(|done| done.capture != *it));
                let unsaved = unsaved.take_while(|_| self.failure.get().is_none());
                unsaved.for_each(|capture| _ = self.remote.get_bytes(&path(capture, 0)));
            }
        }
    }

    /// `None` once any thread has failed.
    fn check<T>(&self, result: Result<T, Error>) -> Option<T> {
        result.map_err(|error| _ = self.failure.set(error)).ok().filter(|_| self.failure.get().is_none())
    }

    fn copy_shards(&self, finished: &mpsc::Sender<SavedShard>) {
        while let Some(capture) = self.captures.get(self.begun.fetch_add(1, Relaxed)) {
            let Some(saved) = self.copy_shard(capture) else { return };
            finished.send(saved).expect("the supervisor outlasts the threads");
        }
    }

    fn read<Answer: DeserializeOwned>(&self, path: &str) -> Option<Answer> {
        let answer = self.check(self.remote.get_bytes(path))?;
        self.read_bytes.fetch_add(answer.len() as u64, Relaxed);
        self.check(codec::decode(&answer).map_err(|error| Error::Restore(error.into())))
    }

    fn copy_shard(&self, capture: &Ticketed) -> Option<SavedShard> {
        let (shard, mut own_file, mut names, mut files) = (capture.0.shard, ShardFile::default(), vec![], vec![]);
        for number in 0.. {
            match self.read(&path(capture, number))? {
                Part::End => break,
                Part::Files(named) => {
                    names.clone_from(&named);
                    own_file.add(&Part::Files(named));
                }
                part => own_file.add(&part),
            }
        }
        for (file, name) in names.into_iter().enumerate() {
            let chunks = self.check(self.draft.reuse(shard, name))?.or_else(|| self.copy_file(capture, file))?;
            self.draft.note(shard, name, &chunks);
            files.push((name, chunks));
        }
        self.check(self.draft.finish_shard(&capture.0, own_file, files))
    }

    fn copy_file(&self, capture: &Ticketed, file: usize) -> Option<Vec<Chunk>> {
        let (sender, parts) = mpsc::sync_channel(PARTS_AHEAD);
        thread::scope(|scope| {
            scope.spawn(move || self.read_file(capture, file, &sender));
            self.write_file(&capture.0, parts)
        })
    }

    fn read_file(&self, capture: &Ticketed, file: usize, parts: &mpsc::SyncSender<FilePart>) {
        for number in 0.. {
            let Some(part) = self.read::<FilePart>(&path(capture, format!("files/{file}/{number}"))) else { return };
            let is_last = part.is_last;
            if parts.send(part).is_err() || is_last {
                return;
            }
        }
    }

    fn write_file(&self, capture: &Capture, parts: mpsc::Receiver<FilePart>) -> Option<Vec<Chunk>> {
        let (mut chunks, mut unwritten) = (vec![], vec![]);
        for FilePart { pieces, is_last } in parts {
            unwritten.extend(pieces);
            if is_last || unwritten.iter().map(Bytes::len).sum::<usize>() >= CHUNK_BYTES {
                let contents = codec::encode(&std::mem::take(&mut unwritten));
                chunks.push(self.check(self.draft.save_chunk(capture.shard, &contents))?);
            }
            if is_last {
                return Some(chunks);
            }
        }
        None
    }
}

fn path((capture, ticket): &Ticketed, last: impl std::fmt::Display) -> String {
    format!("{BACKUP}/{}/{ticket}/{last}", capture.shard.0)
}
