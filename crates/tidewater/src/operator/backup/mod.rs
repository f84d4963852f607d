//! The `backup` and `restore` commands. `docs/operating/backup.md` says what they promise.

mod bucket;
mod chunks;
mod draft;
mod fetch;
mod files;
mod lines;
mod lists;
mod location;
mod new_stores;
mod old_formats;
mod progress;
mod restore;

use std::{
    path::PathBuf,
    thread,
    time::{Duration, Instant, SystemTime},
};

pub use restore::RestoreArgs;
use serde::de::IgnoredAny;
use tidewater_protocol::BackupStep;

use self::{
    bucket::S3Args,
    draft::{Draft, Sharing},
    fetch::Fetch,
    files::Manifest,
    location::Location,
};
use super::{Remote, Target};
use crate::{
    Error,
    http::operator::{
        backup::{BACKUP, Captured},
        reshaping::SHAPE,
    },
    printable::printable,
};

/// Between cuts. It doubles, since each cut holds every shard up, and a rolling restart may spoil many.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// Of those that are made and then lost. It ends a backup whose reads always fail.
const MOST_CUTS: usize = 100;

#[derive(Clone, Debug, clap::Args)]
pub struct BackupArgs {
    /// A new folder, or s3://BUCKET/NAME. If it holds a backup that was interrupted, that is taken up
    #[arg(long)]
    out: PathBuf,
    /// An earlier backup. Its files are copied, and only those that it lacks are read from the cluster
    #[arg(long)]
    base: Option<PathBuf>,
    /// Take the base's files by hard links. That saves disk space, but damage to one file then spoils both backups
    #[arg(long, requires = "base")]
    hard_links: bool,
    /// Do not read the base's files where they are linked, or copied within a bucket. Then the time depends only on what is
    /// new, but damage in the base goes unnoticed
    // Off by default, since a backup would keep damage that a check mends. Turn it on for frequent backups between checked
    // ones. See `journal/backup-by-files.md`.
    #[arg(long, requires = "base")]
    trust_base: bool,
    /// Give up, and exit with 3, if no cut can be made for this long, as when a shard has no leader
    #[arg(long, default_value_t = 120)]
    patience_s: u64,
    #[command(flatten)]
    s3: S3Args,
    #[command(flatten)]
    target: Target,
}

impl BackupArgs {
    pub fn run(self) -> Result<(), Error> {
        let remote = self.target.remote()?;
        let base = self.base.as_ref().map(|base| Location::new(base, &self.s3)).transpose()?;
        let sharing = Sharing { may_link: self.hard_links, is_trusted: self.trust_base };
        let draft = Draft::open(Location::new(&self.out, &self.s3)?, base, sharing)?;
        let made = self.copy(&remote, &draft).and_then(|manifest| draft.finish(&manifest).map(|()| manifest));
        let Manifest { began_micros, shards, .. } = made.inspect_err(|_| draft.abandon())?;

        let (bytes, written) = (shards.iter().map(|shard| shard.bytes).sum::<u64>(), draft.written_bytes());
        let (shards, out, copied) = (shards.len(), self.out.display(), draft.copied_bytes());
        let report = serde_json::json!({"began_micros": began_micros, "shards": shards, "bytes": bytes,
            "written_bytes": written, "copied_bytes": copied});
        let from_base = if copied > 0 { format!(", and copied {copied} from the base") } else { String::new() };
        self.target.print(&report, |_| {
            format!("Saved {shards} shards, {bytes} bytes, in {out}. Wrote {written} bytes{from_base}.")
        });
        Ok(())
    }

    /// A capture lives only in its leader's memory, and fits only the others of its cut. So if one is lost, all shards are
    /// cut again. The files that have been read are kept.
    fn copy(&self, remote: &Remote, draft: &Draft) -> Result<Manifest, Error> {
        // A cluster that does not answer at all is more likely stopped than restarting, so it is not waited for.
        remote.get::<IgnoredAny>(SHAPE)?;
        let (mut pause, mut waiting_since) = (FIRST_PAUSE, Instant::now());
        let (mut cuts, mut was_superseded) = (0, false);
        loop {
            let began_micros = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
            let tried = remote.post(BACKUP).and_then(|Captured { shape, captures }| {
                let shards = Fetch::run(remote, draft, &captures);
                (cuts, waiting_since) = (cuts + 1, Instant::now());
                Ok(Manifest { began_micros, shape, shards: shards? })
            });
            let obstacle = match tried {
                Err(Error::Refused(why) | Error::Unreachable(why)) => why,
                ended => return ended,
            };
            // Once may be this command's own request for a cut, which a paused ingress has carried out late.
            if obstacle.ends_with(BackupStep::SUPERSEDED) && std::mem::replace(&mut was_superseded, true) {
                return Err(Error::Refused(obstacle));
            }
            if waiting_since.elapsed().as_secs() >= self.patience_s || cuts == MOST_CUTS {
                return Err(Error::Stalled(obstacle));
            }
            draft.save_notes()?;
            // The obstacle may be only this ingress's, and this picks another if so.
            _ = remote.cluster_report();
            eprintln!("trying again: {}", printable(&obstacle));
            thread::sleep(pause);
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }
}
