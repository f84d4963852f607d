//! A backup that has no manifest yet. It remembers the files that it holds, so that no later try reads them again.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File, TryLockError},
    io,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use tidewater_protocol::{Capture, FileName, ShardId, codec};

use super::{
    chunks::{Chunk, SavedFile, chunks_of},
    files::{MANIFEST, Manifest, SavedShard, ShardFile},
    location::{Location, if_sound, is_unreadable},
};
use crate::{Error, cluster::private_file};

/// The files that have been read whole, after a checksum of that list.
const UNFINISHED: &str = "unfinished";
const LOCK: &str = "unfinished.lock";

/// How the base's files are taken.
#[derive(Clone, Copy)]
pub struct Sharing {
    /// By hard links, which share their damage too.
    pub may_link: bool,
    /// Unread, where they can be linked or copied within a server.
    pub is_trusted: bool,
}

pub struct Draft {
    out: Location,
    base: Option<Location>,
    sharing: Sharing,
    /// Those of the base, and those that this command or an earlier one has read, from whichever replica.
    known: Mutex<BTreeMap<(ShardId, FileName), Vec<Chunk>>>,
    /// The chunks that `out` had at first, and those that this command has put there or found sound.
    left_behind: BTreeSet<String>,
    sound: Mutex<BTreeSet<String>>,
    /// Those of each shard's latest capture.
    needed: Mutex<BTreeMap<ShardId, Vec<SavedFile>>>,
    /// Of the files that are new, and of those that the command has copied from the base.
    written_bytes: AtomicU64,
    copied_bytes: AtomicU64,
    _lock: Option<File>,
}

impl Draft {
    /// Takes up what an interrupted command has left in `out`, if anything.
    pub fn open(out: Location, base: Option<Location>, sharing: Sharing) -> Result<Draft, Error> {
        let mut known = BTreeMap::new();
        if let Some(base) = &base {
            // A base with no manifest at all is more likely a mistyped name, and is refused.
            let manifest = match Manifest::read(base) {
                damaged @ Err(Error::DamagedBackup { .. }) => if_sound(damaged)?,
                read if matches!(&read, Err(Error::File { reason, .. }) if is_unreadable(reason)) => if_sound(read)?,
                read => Some(read?),
            };
            for saved in manifest.into_iter().flat_map(|manifest| manifest.shards) {
                let files = if_sound(saved.files(base))?.unwrap_or_default();
                known.extend(files.into_iter().map(|(name, chunks)| ((saved.capture.shard, name), chunks)));
            }
        }
        let (lock, names) = (out.folder().map(|folder| lock(&out, folder)).transpose()?, out.list()?);
        check_unused(&out, &names)?;
        out.folder().map(private_file::create_folder).transpose()?;
        if names.contains(UNFINISHED)
            && let Some((checksum, notes)) = out.read(UNFINISHED)?.split_first_chunk::<{ blake3::OUT_LEN }>()
            && blake3::hash(notes) == *checksum
        {
            known.append(&mut codec::decode(notes).unwrap_or_default());
        }
        Ok(Draft {
            out,
            base,
            sharing,
            known: known.into(),
            left_behind: names,
            sound: Mutex::default(),
            needed: Mutex::default(),
            written_bytes: 0.into(),
            copied_bytes: 0.into(),
            _lock: lock,
        })
    }

    /// The file's chunks, if the draft has them all now without the cluster's help.
    pub fn reuse(&self, shard: ShardId, file: FileName) -> Result<Option<Vec<Chunk>>, Error> {
        let Some(chunks) = self.known.lock().get(&(shard, file)).cloned() else { return Ok(None) };
        for &chunk in &chunks {
            if !self.has(shard, chunk)? && !self.take_from_base(shard, chunk)? {
                return Ok(None);
            }
        }
        Ok(Some(chunks))
    }

    fn has(&self, shard: ShardId, chunk: Chunk) -> Result<bool, Error> {
        let name = chunk.name(shard);
        let is_known = self.sound.lock().contains(&name);
        let has = is_known || (self.left_behind.contains(&name) && if_sound(chunk.read(shard, &self.out))?.is_some());
        self.sound.lock().extend(has.then_some(name));
        Ok(has)
    }

    fn take_from_base(&self, shard: ShardId, chunk: Chunk) -> Result<bool, Error> {
        let (Some(base), name) = (&self.base, chunk.name(shard)) else { return Ok(false) };
        let share = || self.out.share(base, &name, self.sharing.may_link);
        if !(self.sharing.is_trusted && share()) {
            let Some(contents) = if_sound(chunk.read(shard, base))? else { return Ok(false) };
            if !share() {
                self.out.write(&name, &contents)?;
                self.copied_bytes.fetch_add(chunk.bytes, Relaxed);
            }
        }
        self.sound.lock().insert(name);
        Ok(true)
    }

    pub fn save_chunk(&self, shard: ShardId, contents: &[u8]) -> Result<Chunk, Error> {
        let chunk = Chunk::of(contents);
        if !self.has(shard, chunk)? {
            self.out.write(&chunk.name(shard), contents)?;
            self.written_bytes.fetch_add(chunk.bytes, Relaxed);
            self.sound.lock().insert(chunk.name(shard));
        }
        Ok(chunk)
    }

    pub fn note(&self, shard: ShardId, file: FileName, chunks: &[Chunk]) {
        self.known.lock().insert((shard, file), chunks.into());
    }

    /// Lets the next command go on from what has been noted, should this one be interrupted.
    pub fn save_notes(&self) -> Result<(), Error> {
        let notes = codec::encode(&*self.known.lock());
        self.out.write(UNFINISHED, &[blake3::hash(&notes).as_bytes(), &notes[..]].concat())
    }

    pub fn finish_shard(&self, capture: &Capture, file: ShardFile, files: Vec<SavedFile>) -> Result<SavedShard, Error> {
        let saved = file.write(capture.clone(), &files, &self.out)?;
        self.written_bytes.fetch_add(saved.bytes - chunks_of(&files).map(|it| it.bytes).sum::<u64>(), Relaxed);
        self.needed.lock().insert(capture.shard, files);
        Ok(saved)
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    pub fn copied_bytes(&self) -> u64 {
        self.copied_bytes.load(Relaxed)
    }

    pub fn finish(&self, manifest: &Manifest) -> Result<(), Error> {
        let mut leftovers = self.out.list()?;
        check_unused(&self.out, &leftovers)?;
        let files = self.needed.lock();
        for saved @ SavedShard { capture: Capture { shard, .. }, .. } in &manifest.shards {
            let needed = BTreeSet::from_iter(chunks_of(&files[shard]).map(|it| it.name(*shard)).chain([saved.name()]));
            if let Some(name) = needed.iter().find(|&name| !leftovers.remove(name)) {
                return Err(self.out.failed(name)(io::Error::other("it was removed while the backup was being made")));
            }
        }
        manifest.write(&self.out)?;
        if let Err(error) = leftovers.iter().try_for_each(|name| self.out.remove(name)) {
            eprintln!("warning: the backup is whole, but keeps files that it does not need: {error}");
        }
        Ok(())
    }

    /// Removes a folder, whose disk may be full. What a bucket has is kept for the next try.
    pub fn abandon(&self) {
        if let Some(folder) = self.out.folder()
            && let Ok(names) = self.out.list()
            && !names.contains(MANIFEST)
        {
            names.iter().filter(|name| is_of_a_draft(name)).for_each(|name| _ = self.out.remove(name));
            fs::remove_dir(folder).ok();
        }
    }
}

/// Changes nothing in a folder that has anything but a draft.
fn lock(out: &Location, folder: &Path) -> Result<File, Error> {
    if folder.exists() {
        check_unused(out, &out.list()?)?;
    }
    folder.parent().map_or(Ok(()), fs::create_dir_all).map_err(Error::file(folder))?;
    private_file::create_folder(folder)?;
    if folder.join(LOCK).is_symlink() {
        return Err(out.failed(LOCK)(io::Error::other("it is a link; give a new --out")));
    }
    let file = private_file::open_lock(&folder.join(LOCK))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::Error(error)) => Err(out.failed(LOCK)(error)),
        Err(TryLockError::WouldBlock) => {
            Err(Error::AlreadyRunning { what: format!("a backup to {}", folder.display()), pid: None })
        }
    }
}

fn check_unused(out: &Location, names: &BTreeSet<String>) -> Result<(), Error> {
    let problem = match names.iter().find(|name| !is_of_a_draft(name)) {
        None => return Ok(()),
        Some(_) if names.contains(MANIFEST) => "a backup exists there; give a new --out, and this as --base".into(),
        Some(name) => format!("it exists, and holds `{name}`, which is no part of a backup; give a new --out"),
    };
    Err(Error::file(&out.path)(io::Error::other(problem)))
}

/// Only such files are ever replaced or removed.
fn is_of_a_draft(name: &str) -> bool {
    if let Some(half_written) = name.strip_prefix('.').and_then(|name| name.strip_suffix(".draft")) {
        return half_written == MANIFEST || is_of_a_draft(half_written);
    }
    let stem = name.strip_suffix(".shard").or(name.strip_suffix(".rows"));
    [UNFINISHED, LOCK].contains(&name)
        || stem.is_some_and(|stem| stem.chars().all(|it| it == '-' || it.is_ascii_hexdigit()))
}

#[cfg(test)]
mod tests {
    use tidewater_simulator::Dice;

    use super::{super::bucket::S3Args, *};

    const SHARD: ShardId = ShardId(1);
    const CHUNKS_IN_A_FILE: usize = 3;

    fn folder(path: &Path) -> Location {
        Location::new(path, &S3Args::default()).unwrap()
    }

    fn contents(file: u64, chunk: usize) -> Vec<u8> {
        format!("chunk {chunk} of file {file}").into()
    }

    /// As a fetch does. `None` if it is cut short before the chunk `stop`. Also says whether the file was reused.
    fn copy(draft: &Draft, file: u64, stop: usize) -> Option<(Vec<Chunk>, bool)> {
        let name = FileName { fingerprint: file, bytes: 0, ends_run: true };
        let reused = draft.reuse(SHARD, name).unwrap();
        let save = |chunk| (chunk < stop).then(|| draft.save_chunk(SHARD, &contents(file, chunk)).unwrap());
        let chunks = reused.clone().or_else(|| (0..CHUNKS_IN_A_FILE).map(save).collect())?;
        draft.note(SHARD, name, &chunks);
        Some((chunks, reused.is_some()))
    }

    fn harm_some_files(path: &Path, dice: &mut Dice) {
        for name in folder(path).list().unwrap().into_iter().filter(|name| name != LOCK) {
            match dice.below(20) {
                0 => fs::remove_file(path.join(name)).unwrap(),
                1 => fs::write(path.join(name), "damaged").unwrap(),
                _ => {}
            }
        }
    }

    #[test]
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    fn a_draft_has_exactly_the_files_that_it_was_given_whatever_was_cut_short_lost_or_damaged_before() {
        let (mut reused, mut copied) = (0, 0);
        for seed in 0..10 {
            let (mut dice, place) = (Dice::new(seed), tempfile::tempdir().unwrap());
            let (mut out, mut base) = (place.path().join("first"), None::<(std::path::PathBuf, BTreeMap<_, _>)>);
            for attempt in 0..20 {
                let sharing = Sharing { may_link: dice.chance(0.5), is_trusted: false };
                let mut draft = Draft::open(folder(&out), None, sharing).unwrap();
                // In place of the base's manifest.
                if let Some((path, files)) = &base {
                    draft.base = Some(folder(path));
                    draft.known.lock().extend(files.clone());
                }
                let mut is_whole = true;
                for file in attempt / 4..attempt / 4 + 5 {
                    let stop = if dice.chance(0.2) { dice.below(CHUNKS_IN_A_FILE) } else { CHUNKS_IN_A_FILE };
                    let Some((chunks, is_reused)) = copy(&draft, file, stop) else {
                        is_whole = false;
                        break;
                    };
                    let read = Vec::from_iter(chunks.iter().map(|chunk| chunk.read(SHARD, &draft.out).unwrap()));
                    let given = Vec::from_iter((0..CHUNKS_IN_A_FILE).map(|chunk| contents(file, chunk)));
                    assert_eq!(read, given, "seed {seed}");
                    *(if is_reused { &mut reused } else { &mut copied }) += 1;
                }
                if dice.chance(0.7) {
                    draft.save_notes().unwrap();
                }
                harm_some_files(&out, &mut dice);
                if is_whole {
                    let next = place.path().join(attempt.to_string());
                    base = Some((std::mem::replace(&mut out, next), draft.known.lock().clone()));
                }
            }
        }
        assert!(reused > 100 && copied > 100, "{reused} files were reused, and {copied} copied");
    }
}
