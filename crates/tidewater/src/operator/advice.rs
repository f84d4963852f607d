//! What `up`, `status` and `init` tell an operator whose cluster has not begun.

use crate::{
    cluster::{Folder, Plan, Stage, restored},
    http::reports::ClusterReport,
};

/// `None` unless the cluster waits for `init`, or for a `restore` that has missed some machine.
pub fn on_start(plan: &Plan, folder: &Folder, report: &ClusterReport) -> Option<String> {
    let coordinator = report.shards.first()?;
    match coordinator.incarnation {
        0 if plan.stage == Stage::Founded && plan.machine.is_some() => None,
        0 => coordinator.halted.is_none().then(|| not_founded(plan, folder)),
        _ => restored::advice(plan, report),
    }
}

pub fn not_founded(plan: &Plan, folder: &Folder) -> String {
    let init = format!("run `init --dir {}`", folder.path().display());
    match plan.stage {
        Stage::Restored => format!("the restored cluster has not begun; once every machine is restored and up, {init}"),
        _ => format!(
            "no cluster has been found. If this one is new, {init}, once and on one machine. If it has served \
             before, do not: start its other machines, and check that each has its own folder mounted"
        ),
    }
}
