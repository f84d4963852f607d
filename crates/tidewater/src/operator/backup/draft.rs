//! A backup that has no manifest yet. It remembers the rows that it holds, so that no later try writes them again.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File, TryLockError},
    io,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use tidewater_protocol::{Capture, ShardId, codec};

use super::{
    files::{MANIFEST, Manifest, SavedShard, ShardFile},
    layers::{Chunk, ChunkStore, Entry, LayerWriter, Layers},
    location::{Location, if_sound, is_unreadable},
};
use crate::{Error, cluster::private_file};

/// Each shard's layers so far. It needs no checksum, since any layers will do to build on.
const UNFINISHED: &str = "unfinished";
const LOCK: &str = "unfinished.lock";

pub struct Draft {
    out: Location,
    base: Option<Location>,
    /// Whether files may be shared with the base, and so their damage too.
    may_link: bool,
    layers: Mutex<BTreeMap<ShardId, Layers>>,
    /// The files that `out` has.
    names: Mutex<BTreeSet<String>>,
    /// Of the files that are new, and of those that the command has copied from the base.
    written_bytes: AtomicU64,
    copied_bytes: AtomicU64,
    _lock: Option<File>,
}

impl Draft {
    /// Takes up what an interrupted command has left in `out`, if anything.
    pub fn open(out: Location, base: Option<Location>, may_link: bool) -> Result<Draft, Error> {
        let mut layers = BTreeMap::new();
        if let Some(base) = &base {
            // A base with no manifest at all is more likely a mistyped name, and is refused.
            let manifest = match Manifest::read(base) {
                damaged @ Err(Error::DamagedBackup { .. }) => if_sound(damaged)?,
                read if matches!(&read, Err(Error::File { reason, .. }) if is_unreadable(reason)) => if_sound(read)?,
                read => Some(read?),
            };
            for saved in manifest.into_iter().flat_map(|manifest| manifest.shards) {
                layers.insert(saved.capture.shard, if_sound(saved.layers(base))?.unwrap_or_default());
            }
        }
        let (lock, names) = (out.folder().map(|folder| lock(&out, folder)).transpose()?, out.list()?);
        check_unused(&out, &names)?;
        out.folder().map(private_file::create_folder).transpose()?;
        if names.contains(UNFINISHED) {
            layers.append(&mut codec::decode(&out.read(UNFINISHED)?).unwrap_or_default());
        }
        Ok(Draft {
            out,
            base,
            may_link,
            layers: layers.into(),
            names: names.into(),
            written_bytes: 0.into(),
            copied_bytes: 0.into(),
            _lock: lock,
        })
    }

    pub fn writer(&self, shard: ShardId) -> LayerWriter<impl ChunkStore> {
        LayerWriter::new(self.layers.lock().entry(shard).or_default(), Chunks { draft: self, shard })
    }

    pub fn note(&self, shard: ShardId, layers: Layers) {
        self.layers.lock().insert(shard, layers);
    }

    /// Lets the next command go on from what has been noted, should this one be interrupted.
    pub fn save_notes(&self) -> Result<(), Error> {
        let notes = codec::encode(&*self.layers.lock());
        self.out.write(UNFINISHED, &notes)
    }

    pub fn finish_shard(&self, capture: &Capture, file: ShardFile, layers: Layers) -> Result<SavedShard, Error> {
        let saved = file.write(capture.clone(), &layers, &self.out)?;
        self.written_bytes.fetch_add(saved.bytes - layers.file_bytes(), Relaxed);
        self.note(capture.shard, layers);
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
        let layers = self.layers.lock();
        for saved @ SavedShard { capture: Capture { shard, .. }, .. } in &manifest.shards {
            let needed = BTreeSet::from_iter(layers[shard].chunks().map(|it| it.name(*shard)).chain([saved.name()]));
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

struct Chunks<'a> {
    draft: &'a Draft,
    shard: ShardId,
}

impl ChunkStore for Chunks<'_> {
    /// A chunk of the base joins the draft here, so none joins without having been checked.
    fn load(&self, chunk: Chunk) -> Result<Option<Vec<Entry>>, Error> {
        let (Draft { out, base, names, .. }, name) = (self.draft, chunk.name(self.shard));
        let base = base.as_ref().filter(|_| !names.lock().contains(&name));
        let Some((file, entries)) = if_sound(chunk.read(self.shard, base.unwrap_or(out)))? else { return Ok(None) };
        if let Some(base) = base {
            if !out.share(base, &name, self.draft.may_link) {
                out.write(&name, &file)?;
                self.draft.copied_bytes.fetch_add(file.len() as u64, Relaxed);
            }
            names.lock().insert(name);
        }
        Ok(Some(entries))
    }

    fn save(&self, chunk: Chunk, file: &[u8]) -> Result<(), Error> {
        let name = chunk.name(self.shard);
        self.draft.out.write(&name, file)?;
        self.draft.written_bytes.fetch_add(file.len() as u64, Relaxed);
        self.draft.names.lock().insert(name);
        Ok(())
    }
}
