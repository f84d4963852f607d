//! Founders in empty folders cannot tell a first start from a loss of all that they had. The cluster file's date can,
//! and so can a note beside that file.

use std::{
    fs,
    path::{Path, PathBuf},
};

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
    fs::read_to_string(note).is_ok_and(|clusters| clusters.lines().any(|it| it == cluster))
}

/// Several clusters may keep their files in one folder, and their machines are all named alike.
fn add_cluster(note: &Path, cluster: &str) -> Result<(), Error> {
    match note.parent().zip(note.file_name()) {
        Some((beside, name)) if !names_cluster(note, cluster) => {
            let clusters = format!("{cluster}\n{}", fs::read_to_string(note).unwrap_or_default());
            private_file::replace(beside, &name.to_string_lossy(), clusters.as_bytes())
        }
        _ => Ok(()),
    }
}

fn local_founders(plan: &Plan) -> impl Iterator<Item = &str> {
    let founders = &plan.layout.shard(ShardId::COORDINATOR).founders;
    plan.local_nodes().filter(|(node, _)| founders.contains(node)).map(|(node, _)| plan.layout.node(node).name.as_str())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_clusters_growth_leaves_the_note_of_another() {
        let folder = tempfile::tempdir().unwrap();
        let note = folder.path().join("m0.grown");
        ["live", "staging", "live"].into_iter().for_each(|cluster| add_cluster(&note, cluster).unwrap());
        assert_eq!(["live", "staging", "new"].map(|cluster| names_cluster(&note, cluster)), [true, true, false]);
    }
}
