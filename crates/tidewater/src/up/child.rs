//! One process that `up` looks after: a node, or a companion such as a worker.

use std::{
    fs::{self, File},
    os::unix::fs::OpenOptionsExt,
    os::unix::process::{CommandExt, ExitStatusExt},
    process::{self, Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

use nix::{
    sys::signal::{SigHandler, Signal, kill, signal},
    unistd::Pid,
};

use crate::{
    Error,
    cluster::{Folder, PidFile},
};

const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const LONGEST_BACKOFF: Duration = Duration::from_secs(5);

/// Where the children's output goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Logs {
    Files,
    StandardError,
}

pub struct Child {
    pub name: String,
    pub command: Vec<String>,
    /// Of its latest start.
    pub pid: u32,
    pub start_at: Option<Instant>,
    is_companion: bool,
    shares_addresses: bool,
    process: Option<process::Child>,
    started: Instant,
    backoff: Duration,
}

impl Child {
    pub fn node(name: String, command: Vec<String>) -> Child {
        let (pid, start_at, is_companion, shares_addresses, process, backoff) = Default::default();
        Child {
            name,
            command,
            pid,
            start_at,
            is_companion,
            shares_addresses,
            process,
            started: Instant::now(),
            backoff,
        }
    }

    pub fn sharing_addresses(self, shares_addresses: bool) -> Child {
        Child { shares_addresses, ..self }
    }

    pub fn companion(name: String, command: Vec<String>) -> Child {
        Child { is_companion: true, ..Child::node(name, command) }
    }

    pub fn start(&mut self, folder: &Folder, logs: Logs) -> Result<(), Error> {
        (self.start_at, self.started) = (None, Instant::now());
        folder.keep_up("logs")?;
        folder.keep_up("run")?;
        let path = folder.log(&self.name);
        let log = || File::options().append(true).create(true).mode(0o600).open(&path).map_err(Error::file(&path));
        // A node locks its own pid file. A companion knows nothing of them, so it holds its lock as standard input.
        let claim = || PidFile::claim(&folder.pid_file(&self.name), &self.name, FIRST_BACKOFF);
        let pid_file = self.is_companion.then(claim).transpose()?;
        let stdin = pid_file.as_ref().map(PidFile::share).transpose()?.map_or(Stdio::null(), Stdio::from);

        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]).stdin(stdin);
        if logs == Logs::Files {
            command.stdout(log()?).stderr(log()?);
        }
        if self.is_companion {
            // Ctrl-C reaches the whole group, and the nodes may be calling it until they have stopped.
            let ignore = || {
                // SAFETY: it installs no handler.
                unsafe { signal(Signal::SIGINT, SigHandler::SigIgn) }.map(drop).map_err(Into::into)
            };
            // SAFETY: `signal` may be called between a fork and an exec.
            unsafe { command.pre_exec(ignore) };
        }
        if self.shares_addresses {
            super::shared_addresses::give_to(&mut command);
        }
        let process = command.spawn().map_err(Error::file(self.command[0].as_ref()))?;
        pid_file.inspect(|file| file.sign(process.id()));
        (self.pid, self.process) = (process.id(), Some(process));
        Ok(())
    }

    /// Says how the process ended, the first time that it is found to have.
    pub fn reap(&mut self) -> Option<ExitStatus> {
        let status = self.process.as_mut()?.try_wait().ok()??;
        self.process = None;
        Some(status)
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// A process that keeps failing by itself waits longer each time. One that was killed does not.
    pub fn schedule_restart(&mut self, ended: Option<ExitStatus>) {
        let was_killed = ended.and_then(|status| status.signal()) == Some(Signal::SIGKILL as i32);
        let is_fresh_trouble = was_killed || self.started.elapsed() > 2 * LONGEST_BACKOFF;
        self.backoff = if is_fresh_trouble { FIRST_BACKOFF } else { 2 * self.backoff };
        self.backoff = self.backoff.clamp(FIRST_BACKOFF, LONGEST_BACKOFF);
        self.start_at = Some(Instant::now() + self.backoff);
    }

    /// Only an unreaped process is signalled, so its pid cannot have passed to another.
    pub fn signal(&self, signal: Signal) {
        if self.is_running() {
            kill(Pid::from_raw(self.pid as i32), signal).ok();
        }
    }

    pub fn failure(&self, folder: &Folder, logs: Logs, status: ExitStatus) -> Error {
        if logs == Logs::StandardError {
            return Error::Refused(format!("{} could not start ({status}); its own words are above", self.name));
        }
        let log = folder.log(&self.name);
        let text = fs::read_to_string(&log).unwrap_or_default();
        let last_error = text.lines().rev().take(10).find_map(|line| line.strip_prefix("error: "));
        Error::ChildFailed {
            name: self.name.clone(),
            last_words: last_error.map_or(status.to_string(), Into::into),
            log,
        }
    }
}

/// Ends this folder's processes that no `up` looks after: those started by hand, or left by an `up` that was killed.
pub fn stop_strays(folder: &Folder) -> Result<(), Error> {
    let files = folder.pid_files();
    let mut killed = vec![];
    for entry in fs::read_dir(&files).map_err(Error::file(&files))? {
        let path = entry.map_err(Error::file(&files))?.path();
        let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        match PidFile::claim(&path, &name, Duration::ZERO) {
            Err(Error::AlreadyRunning { pid: Some(pid @ 2..=0x7fff_ffff), .. }) => {
                super::say(format_args!("stopping {name} (process {pid}), which is still running from before"));
                kill(Pid::from_raw(pid as i32), Signal::SIGKILL).ok();
                killed.push((path, name));
            }
            claimed => drop(claimed?),
        }
    }
    killed.iter().try_for_each(|(path, name)| PidFile::claim(path, name, LONGEST_BACKOFF).map(drop))
}
