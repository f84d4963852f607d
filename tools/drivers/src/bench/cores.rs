//! Which processes may use which of this host's cores. It needs Linux, and `taskset`.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use crate::process::{self, Guarded, run_tool};

/// The cores of a benchmark, divided so that an overloaded cluster takes nothing from those who measure it.
pub struct Partition {
    cluster: Vec<usize>,
    drivers: Vec<usize>,
}

impl Partition {
    pub fn new(for_cluster: usize) -> Result<Partition> {
        let mut cluster = allowed(std::process::id())?;
        ensure!(for_cluster < cluster.len(), "--cluster-cores must leave one of the {} cores", cluster.len());
        Ok(Partition { drivers: cluster.split_off(for_cluster), cluster })
    }

    /// What this process starts from now on sees only the cluster's cores, and sizes itself by them.
    pub fn join_cluster(&self) -> Result<()> {
        confine(std::process::id(), &self.cluster)
    }

    pub fn make_driver(&self, pid: u32) -> Result<()> {
        confine(pid, &self.drivers)
    }
}

/// Busy loops that share one core with their victims, until this is dropped.
pub struct Hogs {
    /// With the cores that each had before.
    victims: Vec<(u32, Vec<usize>)>,
    loops: Vec<Guarded>,
}

impl Hogs {
    /// Enough of them to leave a seat-hold shard short of what it needs when the cluster takes `rate`.
    pub fn starve(pids: Vec<u32>, rate: f64) -> Result<Hogs> {
        let victims = pids.into_iter().map(|pid| Ok((pid, allowed_to_any_thread(pid)?))).collect::<Result<_>>()?;
        let mut hogs = Hogs { victims, loops: vec![] };
        let core = *allowed(std::process::id())?.last().expect("this process runs somewhere");
        hogs.victims.iter().try_for_each(|(pid, _)| confine(*pid, &[core]))?;
        for _ in 0..(400_000.0 / rate).clamp(4.0, 200.0) as usize {
            let mut command = Command::new("taskset");
            command.args(["--cpu-list", &core.to_string(), "sh", "-c", "while :; do :; done"]);
            process::end_with_this_process(&mut command);
            hogs.loops.push(Guarded::new(command.spawn()?, Signal::KILL));
        }
        Ok(hogs)
    }
}

impl Drop for Hogs {
    fn drop(&mut self) {
        self.victims.iter().for_each(|(pid, cores)| drop(confine(*pid, cores)));
    }
}

fn allowed(pid: u32) -> Result<Vec<usize>> {
    let list = process::cores_of(pid).context("only Linux tells a process's cores")?;
    let mut cores = vec![];
    for span in list.split(',') {
        let (first, last) = span.split_once('-').unwrap_or((span, span));
        cores.extend(first.parse::<usize>()?..=last.parse()?);
    }
    Ok(cores)
}

/// A busy node divides its cores among its threads.
fn allowed_to_any_thread(pid: u32) -> Result<Vec<usize>> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
    let cores = threads.filter_map(|thread| allowed(thread.file_name().to_str()?.parse().ok()?).ok());
    Ok(std::collections::BTreeSet::from_iter(cores.flatten()).into_iter().collect())
}

/// All of the process's threads.
fn confine(pid: u32, cores: &[usize]) -> Result<()> {
    let list: Vec<String> = cores.iter().map(usize::to_string).collect();
    run_tool(Command::new("taskset").args(["--all-tasks", "--cpu-list", "--pid", &list.join(","), &pid.to_string()]))
}
