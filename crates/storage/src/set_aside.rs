//! What a verdict has taken out of use, and that may be the only copy. Nothing reads it, and only an operator removes it.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use arc_swap::ArcSwapOption;
use serde::{Deserialize, Serialize};

use crate::system::{create_subfolder, sync_folder, unless_missing};

const DRAFT: &str = "draft";
const REMIND_EVERY: Duration = Duration::from_secs(600);

/// How much a node has set aside, and where.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetAside {
    pub folder: String,
    pub items: u64,
    pub bytes: u64,
}

pub struct SetAsideFolder {
    path: PathBuf,
    measured: ArcSwapOption<SetAside>,
    /// Held while the folder is changed or measured, since all of the store's threads do both.
    turn: Mutex<()>,
    next_reminder: Mutex<Instant>,
}

impl SetAsideFolder {
    pub fn at(path: PathBuf) -> SetAsideFolder {
        SetAsideFolder {
            path,
            measured: Default::default(),
            turn: Mutex::default(),
            next_reminder: Instant::now().into(),
        }
    }

    /// For copies and links. An item appears whole, so one that failed for lack of room is not left to take more.
    pub fn keep(&self, what: &str, why: &str, fill: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        let _turn = locked(&self.turn);
        let draft = self.path.join(DRAFT);
        create_subfolder(&self.path)?;
        unless_missing(fs::remove_dir_all(&draft))?;
        create_subfolder(&draft)?;
        fill(&draft).inspect_err(|_| _ = fs::remove_dir_all(&draft))?;
        sync_folder(&draft)?;
        self.move_in(&draft, what, why)
    }

    pub fn newest(&self, what: &str) -> Option<PathBuf> {
        let is_such = |(number, path): &(u64, PathBuf)| *path == self.place_of(*number, what);
        self.items().ok()?.into_iter().filter(is_such).max().map(|(_, path)| path)
    }

    fn place_of(&self, number: u64, what: &str) -> PathBuf {
        self.path.join(format!("{number:03}-{what}"))
    }

    /// Moves a folder here.
    pub fn take(&self, folder: &Path, what: &str, why: &str) -> io::Result<()> {
        let _turn = locked(&self.turn);
        self.move_in(folder, what, why)
    }

    fn move_in(&self, folder: &Path, what: &str, why: &str) -> io::Result<()> {
        create_subfolder(&self.path)?;
        let number = self.items()?.into_iter().map(|(number, _)| number).max().map_or(1, |last| last + 1);
        let place = self.place_of(number, what);
        fs::rename(folder, &place)?;
        sync_folder(&self.path)?;
        folder.parent().map_or(Ok(()), sync_folder)?;
        tracing::error!(place = %place.display(), "{why}. Its files are kept: see \"What is set aside\" in docs/operating/runbook.md");
        // The log has said it too.
        let _ = fs::write(place.join("why"), format!("{why}\n"));
        self.add_up();
        Ok(())
    }

    /// As last measured. It touches no file.
    pub fn summary(&self) -> Option<SetAside> {
        self.measured.load_full().map(Arc::unwrap_or_clone)
    }

    /// Logs a warning if something is set aside, unless it has done so lately.
    pub fn remind(&self) {
        let mut next_reminder = locked(&self.next_reminder);
        if let Some(SetAside { folder, items, bytes }) = self.summary().filter(|_| Instant::now() >= *next_reminder) {
            *next_reminder = Instant::now() + REMIND_EVERY;
            tracing::warn!(folder, items, bytes, "data is set aside, and takes room until an operator removes it");
        }
    }

    pub fn measure(&self) {
        let _turn = locked(&self.turn);
        self.add_up();
    }

    fn add_up(&self) {
        let items = self.items().unwrap_or_default();
        let bytes = items.iter().map(|(_, path)| size_of(path)).sum();
        let summary = SetAside { folder: self.path.display().to_string(), items: items.len() as u64, bytes };
        self.measured.store((summary.items > 0).then(|| Arc::new(summary)));
    }

    fn items(&self) -> io::Result<Vec<(u64, PathBuf)>> {
        let number = |entry: &fs::DirEntry| entry.file_name().to_str()?.split_once('-')?.0.parse().ok();
        Ok(fs::read_dir(&self.path)?.flatten().filter_map(|entry| Some((number(&entry)?, entry.path()))).collect())
    }
}

/// A panic leaves nothing half changed in memory, and is reported by its own thread.
fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn size_of(path: &Path) -> u64 {
    match fs::symlink_metadata(path) {
        Ok(found) if found.is_dir() => {
            fs::read_dir(path).into_iter().flatten().flatten().map(|it| size_of(&it.path())).sum()
        }
        found => found.map_or(0, |found| found.len()),
    }
}
