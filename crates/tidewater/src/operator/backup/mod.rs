//! The `backup` and `restore` commands. `docs/backup.md` says what they promise.

mod files;
mod lines;
mod lists;
mod restore;

use std::{
    fs::{self, DirBuilder},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

pub use restore::RestoreArgs;
use tidewater_protocol::{Capture, Part, codec};

use self::files::{Manifest, SavedShard, ShardWriter};
use super::{Remote, Target};
use crate::{
    Error,
    http::operator::backup::{BACKUP, Captured},
};

#[derive(Clone, Debug, clap::Args)]
pub struct BackupArgs {
    /// The folder to make. It must not exist
    #[arg(long)]
    out: PathBuf,
    #[command(flatten)]
    target: Target,
}

impl BackupArgs {
    pub fn run(self) -> Result<(), Error> {
        let remote = self.target.remote()?;
        self.out.parent().map_or(Ok(()), fs::create_dir_all).map_err(Error::file(&self.out))?;
        DirBuilder::new().mode(0o700).create(&self.out).map_err(Error::file(&self.out))?;
        let manifest = back_up(&remote, &self.out).inspect_err(|_| _ = fs::remove_dir_all(&self.out))?;
        let (shards, bytes) = (manifest.shards.len(), manifest.shards.iter().map(|shard| shard.bytes).sum::<u64>());
        let report = serde_json::json!({"began_micros": manifest.began_micros, "shards": shards, "bytes": bytes});
        self.target.print(&report, |_| format!("Saved {shards} shards, {bytes} bytes, in {}.", self.out.display()));
        Ok(())
    }
}

fn back_up(remote: &Remote, folder: &Path) -> Result<Manifest, Error> {
    let began_micros = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    let Captured { shape, captures } = remote.post(BACKUP)?;
    let shards = fetch(remote, &captures, folder);
    // A leader that misses this drops its capture by itself, a little later.
    let release = |(capture, ticket): &(Capture, u64)| format!("{BACKUP}/{}/{ticket}/release", capture.shard.0);
    captures.iter().try_for_each(|capture| remote.post::<()>(&release(capture))).ok();
    let manifest = Manifest { began_micros, shape, shards: shards? };
    manifest.write(folder).map(|()| manifest)
}

/// The shards take turns, so that none is left idle for long enough to drop its capture.
fn fetch(remote: &Remote, captures: &[(Capture, u64)], folder: &Path) -> Result<Vec<SavedShard>, Error> {
    let open = |(capture, ticket): &(Capture, u64)| Ok((ShardWriter::create(folder, capture.clone())?, *ticket));
    let (mut unfinished, mut saved) = (captures.iter().map(open).collect::<Result<Vec<_>, Error>>()?, vec![]);
    let mut number = 0;
    while !unfinished.is_empty() {
        for (mut writer, ticket) in std::mem::take(&mut unfinished) {
            let part = remote.get_bytes(&format!("{BACKUP}/{}/{ticket}/{number}", writer.shard().0))?;
            writer.add(&part)?;
            if part == codec::encode(&Part::End) {
                saved.push(writer.finish()?);
            } else {
                unfinished.push((writer, ticket));
            }
        }
        number += 1;
    }
    Ok(saved)
}
