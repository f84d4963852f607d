//! Looks at other processes and signals them.

use std::{
    ffi::OsStr,
    fs,
    os::unix::ffi::OsStrExt,
    path::Path,
    process::{Child, Command},
};

use rustix::process::{Pid, Signal, kill_process, test_kill_process};

/// A child that is signalled and waited for when this is dropped.
pub struct Guarded {
    pub child: Child,
    farewell: Signal,
}

impl Guarded {
    pub fn new(child: Child, farewell: Signal) -> Guarded {
        Guarded { child, farewell }
    }

    pub fn has_exited(&mut self) -> bool {
        !matches!(self.child.try_wait(), Ok(None))
    }
}

impl Drop for Guarded {
    fn drop(&mut self) {
        if !self.has_exited() {
            signal(self.child.id(), self.farewell);
            self.child.wait().ok();
        }
    }
}

/// On Linux, has the child sent SIGTERM even if this process is killed outright. Spawn it from the main thread.
pub fn end_with_this_process(command: &mut Command) {
    #[cfg(target_os = "linux")]
    // SAFETY: the hook makes one system call, and neither allocates nor locks.
    unsafe {
        let hook = || Ok(rustix::process::set_parent_process_death_signal(Some(Signal::TERM))?);
        std::os::unix::process::CommandExt::pre_exec(command, hook);
    }
}

/// Runs a system tool to its end.
pub fn run_tool(command: &mut Command) -> anyhow::Result<()> {
    let output =
        command.output().map_err(|error| anyhow::anyhow!("cannot run {:?}: {error}", command.get_program()))?;
    anyhow::ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

/// Does nothing to a process that is gone.
pub fn signal(pid: u32, signal: Signal) {
    if let Some(pid) = Pid::from_raw(pid as i32) {
        kill_process(pid, signal).ok();
    }
}

/// False once the process has let go of its files and sockets, whether or not its parent has noticed.
pub fn is_alive(pid: u32) -> bool {
    // The first thread of a killed process is a zombie while the others may still be on their way out.
    let is_zombie =
        status_field(pid, "State:").as_deref() == Some("Z") && status_field(pid, "Threads:").as_deref() == Some("1");
    !is_zombie && Pid::from_raw(pid as i32).is_some_and(|pid| test_kill_process(pid).is_ok())
}

/// User and system time, of all its threads.
pub fn cpu_seconds(pid: u32) -> Option<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: u64 = times.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}

/// One of the memory sizes in `/proc/PID/status`.
pub fn megabytes(pid: u32, field: &str) -> Option<u64> {
    Some(status_field(pid, field)?.parse::<u64>().ok()? / 1024)
}

/// Since this host started, for all its cores together. Zero where the system does not say.
pub fn stolen_seconds() -> f64 {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let ticks = stat.split_whitespace().nth(8).and_then(|ticks| ticks.parse::<f64>().ok());
    ticks.unwrap_or(0.0) / rustix::param::clock_ticks_per_second() as f64
}

/// Whether the process was given all of this command's arguments.
pub fn runs(pid: u32, command: &[String]) -> bool {
    let given = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    command.iter().skip(1).all(|word| given.split(|&byte| byte == 0).any(|argument| argument == word.as_bytes()))
}

fn has_argument(pid: u32, wanted: &OsStr) -> bool {
    let arguments = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    arguments.split(|&byte| byte == 0 || byte == b'=').any(|argument| argument == wanted.as_bytes())
}

/// A process that has this path among its arguments.
pub fn find_by_argument(path: &Path) -> Option<u32> {
    let mut pids = fs::read_dir("/proc").ok()?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    pids.find(|&pid| has_argument(pid, path.as_os_str()))
}

pub fn status_field(pid: u32, field: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Some(status.lines().find_map(|line| line.strip_prefix(field))?.split_whitespace().next()?.into())
}

/// The cores that the process may use, as `taskset` takes them.
pub fn cores_of(pid: u32) -> Option<String> {
    status_field(pid, "Cpus_allowed_list:")
}
