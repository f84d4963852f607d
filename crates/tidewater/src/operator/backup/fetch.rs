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

use tidewater_protocol::{Capture, Part, codec};

use super::{
    draft::Draft,
    files::{SavedShard, ShardFile},
    progress::{self, Every, REPORT_EVERY},
};
use crate::{Error, http::operator::backup::BACKUP, remote::Remote};

/// As many as the HTTP client keeps connections to one host.
const SHARDS_AT_ONCE: usize = 3;
/// About a chunk, so that a leader is read on while one is being written.
const PARTS_AHEAD: usize = 32;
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
            let (sender, parts) = mpsc::sync_channel(PARTS_AHEAD);
            let saved = thread::scope(|scope| {
                scope.spawn(move || self.read_parts(capture, &sender));
                self.write_parts(&capture.0, parts)
            });
            let Some(saved) = saved else { return };
            finished.send(saved).expect("the supervisor outlasts the threads");
        }
    }

    fn read_parts(&self, capture: &Ticketed, parts: &mpsc::SyncSender<Part>) {
        for number in 0.. {
            let Some(part) = self.check(self.read_part(capture, number)) else { return };
            let is_last = matches!(part, Part::End);
            if parts.send(part).is_err() || is_last {
                return;
            }
        }
    }

    fn read_part(&self, capture: &Ticketed, number: u64) -> Result<Part, Error> {
        let part = self.remote.get_bytes(&path(capture, number))?;
        self.read_bytes.fetch_add(part.len() as u64, Relaxed);
        codec::decode(&part).map_err(|error| Error::Restore(error.into()))
    }

    fn write_parts(&self, capture: &Capture, parts: mpsc::Receiver<Part>) -> Option<SavedShard> {
        let (mut file, mut rows) = (ShardFile::default(), self.draft.writer(capture.shard));
        let mut note = Every::new(REPORT_EVERY / 4);
        for part in parts {
            match part {
                Part::Head(_) | Part::Unsaved(_) => file.add(&part),
                Part::Stored(stored) => {
                    if self.check(stored.into_iter().try_for_each(|row| rows.add(row))).is_none() {
                        break;
                    }
                }
                Part::End => {
                    return self.check(rows.finish().and_then(|it| self.draft.finish_shard(capture, file, it)));
                }
            }
            if note.is_due() {
                self.draft.note(capture.shard, rows.so_far());
            }
        }
        self.draft.note(capture.shard, rows.so_far());
        None
    }
}

fn path((capture, ticket): &Ticketed, last: impl std::fmt::Display) -> String {
    format!("{BACKUP}/{}/{ticket}/{last}", capture.shard.0)
}
