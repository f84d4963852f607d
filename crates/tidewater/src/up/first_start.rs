//! Founders in empty folders cannot tell a first start from a loss of all that they had. The cluster file's date can.

use tidewater_protocol::ShardId;

use super::{UpArgs, say};
use crate::{
    Error,
    cluster::{ClusterFile, Folder, Plan},
};

/// For a folder with no plan yet. One such founder still catches up, so one wrong clock stops no first start.
///
/// Other machines are left alone: they may have been added just now, and found nothing without the coordinator.
pub fn rule_out_if_too_late(args: &UpArgs, plan: &Plan, folder: &Folder) -> Result<(), Error> {
    let file = args.config.as_deref().map(ClusterFile::read).transpose()?;
    let Some(last_day) = file.and_then(|file| file.missed_first_start()) else { return Ok(()) };
    let founders = &plan.layout.shard(ShardId::COORDINATOR).founders;
    for (node, _) in plan.local_nodes().filter(|(node, _)| founders.contains(node)) {
        let name = &plan.layout.node(node).name;
        say(format_args!(
            "this folder is new, and the cluster's first start was due by {last_day}, so {name} will only catch up. If \
             the cluster has never started, move `first_start_by` in its file, and start each machine in a new folder"
        ));
        folder.note_data(name)?;
    }
    Ok(())
}
