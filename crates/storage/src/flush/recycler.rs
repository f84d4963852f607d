//! The thread that keeps segments ready ahead of the log's end, and takes trimmed ones out of it.
//!
//! A write that grows a file waits for the file system's journal, and for the writes before it. So a segment's blocks
//! exist before its first flush: it is a trimmed segment under a new name, or else a new file of zeros. All that a
//! segment needs of the folder shares one sync, which no flush waits for unless the log outruns this thread.

use std::{
    collections::VecDeque,
    fs::File,
    io,
    ops::Range,
    sync::{Arc, Condvar, Mutex},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use super::{PANICKED, Reporter, locked, segments::SegmentFolder};
use crate::{slow_syncs::SyncDelay, system::FileSystem};

/// Spare segments that were not needed for this long are removed. It spans two checkpoints, which is when logs are trimmed.
const SPARE_TIME: Duration = Duration::from_secs(10);
/// With so many trimmed segments waiting, they are noted as trimmed, and all go in the next round. At one for each sync, a
/// log that is written faster than that would grow for ever.
const LONG_BACKLOG: usize = 4;

pub struct Recycler {
    files: SegmentFolder,
    /// Never held during a system call on a file, since the host's thread takes it.
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// Segments below this one have durable names and blocks.
    ready_below: u64,
    wanted_below: u64,
    opened_below: u64,
    /// Files for the ring, from the segment that is being written on.
    opened: VecDeque<(u64, Arc<File>)>,
    current: u64,
    trimmed: VecDeque<u64>,
    /// The folder says durably that the segments below this one are trimmed.
    noted_below: Option<u64>,
    ended: Option<u64>,
    /// The fewest spare segments that there have been since the surplus was last removed.
    fewest_spares: u64,
    is_stopped: bool,
}

/// Changes to the folder that share a sync.
struct Round {
    /// At most one unless they have been noted, because a crash could keep a later removal and lose an earlier, and
    /// recovery stops at a gap.
    trimmed: Vec<u64>,
    /// The segment below which all are to be noted as trimmed.
    to_note: Option<u64>,
    ended: Option<u64>,
    surplus: Range<u64>,
    next: u64,
    is_next_wanted: bool,
    /// The others that are wanted, if a flush is waiting for `next`. Their zeros would take a sync each, so they get none.
    overdue: Range<u64>,
}

impl Recycler {
    /// The folder must have no segment from `first` on.
    pub fn new(files: SegmentFolder, first: u64) -> io::Result<Recycler> {
        // On tmpfs, zeros would take the memory of a node that may never need it.
        files.create(first, !files.is_in_memory())?;
        files.sync_names()?;
        let state = State { ready_below: first + 1, wanted_below: first, opened_below: first, ..State::default() };
        Ok(Recycler { files, state: Mutex::new(state), changed: Condvar::new() })
    }

    pub fn spawn(self: Arc<Recycler>, delay: Arc<SyncDelay>, reporter: Reporter) -> io::Result<JoinHandle<()>> {
        thread::Builder::new().name("log-recycler".into()).spawn(move || {
            delay.apply_to_this_thread();
            if let Err(error) = self.run() {
                reporter.report(Err(error));
                self.stop();
            }
        })
    }

    pub fn file_system(&self) -> FileSystem {
        self.files.file_system
    }

    /// The log has reached this segment, and wants so many ready after it. Gives its file, if that is open for the ring.
    pub fn advance(&self, segment: u64, ahead: u64) -> Option<Arc<File>> {
        let mut state = locked(&self.state);
        state.current = segment;
        if segment + ahead >= state.wanted_below {
            state.wanted_below = segment + ahead + 1;
            state.fewest_spares = state.fewest_spares.min(state.spares());
            self.changed.notify_all();
        }
        state.opened.iter().find(|(opened, _)| *opened == segment).map(|(_, file)| file.clone())
    }

    pub fn open_when_ready(&self, segment: u64) -> io::Result<File> {
        let is_awaited = |state: &mut State| segment >= state.ready_below && !state.is_stopped;
        if self.changed.wait_while(locked(&self.state), is_awaited).expect(PANICKED).is_stopped {
            return Err(io::Error::other("the log is closed"));
        }
        self.files.open_for_thread(segment)
    }

    pub fn retire(&self, trimmed: Vec<u64>) {
        if !trimmed.is_empty() {
            self.change(|state| state.trimmed.extend(trimmed));
        }
    }

    pub fn note_ended(&self, flush: u64) {
        self.change(|state| state.ended = Some(flush));
    }

    /// The thread still finishes what it has been given to retire and to note.
    pub fn stop(&self) {
        self.change(|state| state.is_stopped = true);
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut locked(&self.state));
        self.changed.notify_all();
    }

    fn run(&self) -> io::Result<()> {
        let mut surplus_due = Instant::now() + SPARE_TIME;
        while let Some(round) = self.next_round(&mut surplus_due) {
            self.files.check_in_place()?;
            self.open_ahead()?;
            self.carry_out(round)?;
        }
        Ok(())
    }

    fn next_round(&self, surplus_due: &mut Instant) -> Option<Round> {
        let mut state = locked(&self.state);
        loop {
            let had_below = state.ready_below;
            if Instant::now() >= *surplus_due {
                *surplus_due = Instant::now() + SPARE_TIME;
                state.ready_below -= state.fewest_spares;
                state.fewest_spares = state.spares();
            }
            let is_outrun = state.current >= state.ready_below && !state.is_stopped;
            let round = Round {
                trimmed: state.take_trimmed(),
                to_note: state.trimmed.back().filter(|_| state.trimmed.len() >= LONG_BACKLOG).map(|last| last + 1),
                ended: state.ended.take(),
                surplus: state.ready_below..had_below,
                next: state.ready_below,
                is_next_wanted: state.ready_below < state.wanted_below && !state.is_stopped,
                overdue: if is_outrun { state.ready_below + 1..state.wanted_below } else { 0..0 },
            };
            if round.changes_names() || (state.opened_below < state.wanted_below && !state.is_stopped) {
                return Some(round);
            } else if state.is_stopped {
                return None;
            }
            let wait = surplus_due.saturating_duration_since(Instant::now());
            state = self.changed.wait_timeout(state, wait).expect(PANICKED).0;
        }
    }

    fn carry_out(&self, round: Round) -> io::Result<()> {
        round.surplus.clone().rev().try_for_each(|segment| self.files.delete(segment))?;
        let mut next = round.next;
        for &trimmed in &round.trimmed {
            next += u64::from(self.files.recycle(trimmed, next)?);
        }
        round.to_note.map_or(Ok(()), |below| self.files.rename_trimmed(below))?;
        round.ended.map_or(Ok(()), |flush| self.files.rename_ended(flush))?;
        if round.is_next_wanted && next == round.next {
            self.files.create(next, round.overdue.is_empty())?;
            next += 1;
        }
        (next..round.overdue.end).try_for_each(|segment| self.files.create(segment, false))?;
        if round.changes_names() {
            self.files.sync_names()?;
        }
        self.change(|state| {
            state.ready_below = next.max(round.overdue.end);
            state.noted_below = round.to_note.or(state.noted_below);
        });
        Ok(())
    }

    /// Opening and closing a file can block, so the ring's are opened and closed here.
    fn open_ahead(&self) -> io::Result<()> {
        let mut state = locked(&self.state);
        let segments = state.opened_below..state.wanted_below.min(state.ready_below);
        state.opened_below = segments.end;
        let passed = state.opened.partition_point(|(segment, _)| segment + 1 < state.current);
        let passed: Vec<_> = state.opened.drain(..passed).collect();
        drop(state);
        drop(passed);
        for segment in segments {
            let file = self.files.open_for_ring(segment)?;
            locked(&self.state).opened.extend(file.map(|file| (segment, Arc::new(file))));
        }
        Ok(())
    }
}

impl State {
    fn take_trimmed(&mut self) -> Vec<u64> {
        let noted = self.trimmed.partition_point(|&segment| Some(segment) < self.noted_below);
        self.trimmed.drain(..noted.max(1).min(self.trimmed.len())).collect()
    }

    /// The segment after those wanted is no spare: before the first flush, it is the one that the log begins in.
    fn spares(&self) -> u64 {
        self.ready_below.saturating_sub(self.wanted_below + 1)
    }
}

impl Round {
    fn changes_names(&self) -> bool {
        !self.trimmed.is_empty() || self.ended.is_some() || !self.surplus.is_empty() || self.is_next_wanted
    }
}
