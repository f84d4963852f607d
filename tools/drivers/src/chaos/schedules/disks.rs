//! Schedules that harm data folders.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    process::Command,
    slice,
    time::Duration,
};

use anyhow::{Context, Result};

use super::{HOT, Sandbox, SmallDisk, Stage};
use crate::process::run_tool;

/// The one thing that the schedules know of a data folder's insides.
const LOG_FOLDER: &str = "flush-log";
const GARBLED_BYTES: usize = 48;

/// Harms one machine's folders while the others carry on. Then does it again when it matters most: the harmed machine
/// and one that is behind come back as a majority, and must wait for the only one that knows what was acknowledged.
pub async fn restart_with(stage: &mut Stage, harmed: &str, harm: impl Fn(&Path) -> Result<()>) -> Result<()> {
    let harm_all = |stage: &Stage, victims: &[String]| {
        stage.trial.note(format!("{harmed} the data folders of {victims:?}"));
        victims.iter().try_for_each(|name| harm(&stage.cluster.node(name).data).context(format!("cannot harm {name}")))
    };
    let victims = stage.leaders_machine(HOT).await?;
    stage.kill(&victims).await;
    harm_all(stage, &victims)?;
    stage.restart(&victims)?;
    stage.expect_recovery().await;

    let replicas = stage.cluster.replicas(HOT).await?;
    let [victims, behind, knowing] = [0, 1, 2].map(|replica| stage.machine_of(&replicas[replica]));
    stage.kill(&behind).await;
    tokio::join!(stage.trial.expect_service(), stage.wait(1.0));
    stage.kill(&[&victims[..], &knowing].concat()).await;
    harm_all(stage, &victims)?;
    stage.restart(&[victims, behind].concat())?;
    // Time enough for them to elect a leader, if they wrongly would.
    stage.wait(3.0).await;
    stage.restart(&knowing)
}

pub async fn restart_with_old_copies(stage: &mut Stage) -> Result<()> {
    let (everyone, copies) = (stage.nodes(|_| true), stage.cluster.folder().join("copies"));
    let copy_of = |data: &Path| copies.join(data.file_name().unwrap_or_default());
    stage.kill(&everyone).await;
    stage.cluster.nodes().iter().try_for_each(|node| copy(&node.data, &copy_of(&node.data)))?;
    stage.restart(&everyone)?;
    stage.expect_recovery().await;
    stage.wait(2.0).await;
    restart_with(stage, "put an old copy in", |data| empty(data).and_then(|()| copy(&copy_of(data), data))).await
}

pub fn empty(data: &Path) -> Result<()> {
    fs::remove_dir_all(data)?;
    Ok(fs::create_dir(data)?)
}

pub fn garble_tail(data: &Path) -> Result<()> {
    garble(data, |written| written.saturating_sub(GARBLED_BYTES))
}

pub fn garble_middle(data: &Path) -> Result<()> {
    garble(data, |written| written / 2)
}

pub async fn fill(stage: &mut Stage, sandbox: &Sandbox) -> Result<Vec<SmallDisk>> {
    // Any of the three may be leading by the end, so each in turn moves to a disk that can be filled.
    let mut disks = BTreeMap::new();
    for replica in stage.cluster.replicas(HOT).await? {
        stage.kill(slice::from_ref(&replica)).await;
        let disk = sandbox.mount_small_disk(&stage.cluster.node(&replica).data)?;
        stage.restart(slice::from_ref(&replica))?;
        stage.expect_recovery().await;
        disks.insert(replica, disk);
    }
    let victim = stage.leader(HOT).await?;
    let disk = disks.get(&victim).context("the shard has moved")?;
    stage.trial.note(format!("filling the disk of {victim}"));
    let carries_on = async {
        stage.expect_new_leader(HOT, &victim).await;
        tokio::join!(stage.trial.expect_service(), stage.wait(3.0));
    };
    tokio::select! {
        error = keep_full(disk) => return Err(error),
        () = carries_on => disk.make_room()?,
    }
    stage.trial.note("the disk has room again");
    Ok(disks.into_values().collect())
}

/// A node frees room as it trims its log.
async fn keep_full(disk: &SmallDisk) -> anyhow::Error {
    loop {
        match disk.fill() {
            Ok(()) => tokio::time::sleep(Duration::from_millis(10)).await,
            Err(error) => return error,
        }
    }
}

/// Flips bytes in the log file that has most written to it. Log files are zeroed ahead of their use.
fn garble(data: &Path, position: impl Fn(usize) -> usize) -> Result<()> {
    let mut files = vec![];
    for entry in fs::read_dir(data.join(LOG_FOLDER))? {
        let path = entry?.path();
        let bytes = fs::read(&path)?;
        files.extend(bytes.iter().rposition(|&byte| byte != 0).map(|last| (last + 1, path, bytes)));
    }
    let (written, path, bytes) = files.into_iter().max_by_key(|file| file.0).context("its log is empty")?;
    let start = position(written);
    let garbled: Vec<u8> = bytes[start..].iter().take(GARBLED_BYTES).map(|byte| !byte).collect();
    Ok(File::options().write(true).open(path)?.write_all_at(&garbled, start as u64)?)
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    run_tool(Command::new("cp").arg("-R").arg(from.join(".")).arg(to))
}
