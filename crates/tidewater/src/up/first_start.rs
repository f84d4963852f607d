//! Founders in empty folders cannot tell a first start from a loss of all that they had. The cluster file's date can,
//! and so can a note beside that file.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use nix::libc::O_NOFOLLOW;
use tidewater_protocol::ShardId;

use super::{UpArgs, say};
use crate::{
    Error,
    cluster::{ClusterFile, Folder, Plan, private_file},
};

/// For a folder with no plan yet. One such founder still catches up, so one wrong clock stops no first start.
///
/// Other machines are left alone: they may have been added just now, and found nothing without the coordinator.
pub fn rule_out_if_too_late(args: &UpArgs, plan: &Plan, folder: &Folder) -> Result<(), Error> {
    let Some(file) = args.config.as_deref() else { return Ok(()) };
    let note = note_of_growth(file, plan);
    let (why, remedy) = match ClusterFile::read(file)?.missed_first_start() {
        Some(last_day) => {
            (format!("the cluster's first start was due by {last_day}"), "move `first_start_by` in its file".into())
        }
        None if names_cluster(&note, &plan.cluster) => {
            ("this machine has seen the cluster grow".into(), format!("delete {}", note.display()))
        }
        None => return Ok(()),
    };
    for name in local_founders(plan) {
        say(format_args!(
            "this folder is new, and {why}, so {name} will only catch up. If the cluster is to begin now, {remedy}, \
             and start each machine in a new folder"
        ));
        folder.note_data(name)?;
    }
    Ok(())
}

/// A grown cluster can outlive all its founders' folders, so they note the growth elsewhere too, if they may.
pub fn note_growth(file: &Path, plan: &Plan) {
    let note = note_of_growth(file, plan);
    if plan.layout.version > 0
        && !plan.is_unconfirmed
        && local_founders(plan).next().is_some()
        && let Err(error) = add_cluster(&note, &plan.cluster)
    {
        say(format_args!("cannot note the growth ({error}); give this machine the newest file if it loses its folder"));
    }
}

fn note_of_growth(file: &Path, plan: &Plan) -> PathBuf {
    Path::new(".").join(file).with_file_name(format!("{}.grown", plan.machine.as_deref().unwrap_or_default()))
}

fn names_cluster(note: &Path, cluster: &str) -> bool {
    fs::read(note).is_ok_and(|clusters| clusters.split(|&byte| byte == b'\n').any(|it| it == cluster.as_bytes()))
}

/// Several clusters may keep their files in one folder, and their machines are all named alike. So the note is only ever
/// added to. That also needs no right to its folder, which would be a right to replace the cluster file.
fn add_cluster(note: &Path, cluster: &str) -> Result<(), Error> {
    if names_cluster(note, cluster) {
        return Ok(());
    }
    let append = || {
        let mut file = File::options().append(true).create(true).mode(0o600).custom_flags(O_NOFOLLOW).open(note)?;
        // In one write, and clear of any line that a crash has cut short.
        file.write_all(format!("\n{cluster}\n").as_bytes())?;
        file.sync_all()?;
        note.parent().map_or(Ok(()), private_file::sync_path)
    };
    append().map_err(Error::file(note))
}

fn local_founders(plan: &Plan) -> impl Iterator<Item = &str> {
    let founders = &plan.layout.shard(ShardId::COORDINATOR).founders;
    plan.local_nodes().filter(|(node, _)| founders.contains(node)).map(|(node, _)| plan.layout.node(node).name.as_str())
}

#[cfg(test)]
mod tests {
    use std::{sync::Barrier, thread};

    use super::*;

    #[test]
    fn one_clusters_growth_leaves_the_note_of_another() {
        let folder = tempfile::tempdir().unwrap();
        let note = folder.path().join("m0.grown");
        ["live", "staging", "live"].into_iter().for_each(|cluster| add_cluster(&note, cluster).unwrap());
        assert_eq!(["live", "staging", "new"].map(|cluster| names_cluster(&note, cluster)), [true, true, false]);
    }

    /// As after a power cut, when a host starts all its clusters at once.
    #[test]
    fn also_if_they_note_it_at_the_same_moment() {
        let folder = tempfile::tempdir().unwrap();
        let (note, clusters) = (folder.path().join("m0.grown"), ["a", "b", "c", "d", "e", "f", "g", "h"]);
        let together = Barrier::new(clusters.len());
        thread::scope(|scope| {
            let (note, together) = (&note, &together);
            for cluster in clusters {
                scope.spawn(move || {
                    together.wait();
                    add_cluster(note, cluster).unwrap();
                });
            }
        });
        assert_eq!(clusters.map(|cluster| names_cluster(&note, cluster)), clusters.map(|_| true));
    }

    /// The systemd unit lets a machine write that one file, and nothing else in its folder.
    #[test]
    fn a_note_is_written_in_place_and_one_that_was_cut_short_spoils_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let (note, granted) = (folder.path().join("m0.grown"), folder.path().join("granted"));
        fs::write(&granted, "stag").unwrap();
        fs::hard_link(&granted, &note).unwrap();
        add_cluster(&note, "live").unwrap();
        assert!(names_cluster(&granted, "live"));
    }

    #[test]
    fn a_link_in_the_notes_place_is_not_written_through() {
        let folder = tempfile::tempdir().unwrap();
        let (note, other) = (folder.path().join("m0.grown"), folder.path().join("other"));
        fs::write(&other, "").unwrap();
        std::os::unix::fs::symlink(&other, &note).unwrap();
        add_cluster(&note, "live").ok();
        assert_eq!(fs::read_to_string(&other).unwrap(), "");
    }
}
