//! Runs the program as a real cluster, and talks to it as a user would.

use std::{
    os::unix::process::CommandExt,
    process::{Child, Command},
    thread,
    time::{Duration, Instant},
};

use nix::{
    sys::signal::{Signal, kill, killpg},
    unistd::Pid,
};
use serde_json::Value;
use tempfile::TempDir;
use tidewater::ClusterInfo;

const PROGRAM: &str = env!("CARGO_BIN_EXE_transfers");

pub struct Bank {
    up: Child,
    dir: TempDir,
    pub info: ClusterInfo,
}

#[track_caller]
pub fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(began.elapsed() < Duration::from_secs(90), "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

impl Bank {
    pub fn open(flags: &str) -> Bank {
        let (dir, mut up) = (TempDir::new().unwrap(), Command::new(PROGRAM));
        let up = up.args(["up", "--dir"]).arg(dir.path()).args(flags.split_whitespace()).process_group(0);
        // Kills must find unsaved work.
        if !flags.contains("--flush-ms") {
            up.args(["--flush-ms", "8"]);
        }
        let info = ClusterInfo::default();
        let mut bank = Bank { up: up.spawn().unwrap(), dir, info };
        bank.info = eventually("the cluster is ready", || ClusterInfo::read(bank.dir.path()).ok());
        bank
    }

    /// Kills every node that has a replica of the service. `up` starts them again.
    pub fn kill_all(&self, service: &str) {
        let (_, cluster) = self.ask("GET", "/v1/cluster", Value::Null);
        let shards = cluster["shards"].as_array().unwrap().iter();
        let shards = shards.filter(|shard| shard["name"].as_str().unwrap().starts_with(service));
        let holders: Vec<_> = shards.flat_map(|shard| shard["replicas"].as_array().unwrap()).collect();
        let nodes = ClusterInfo::read(self.dir.path()).unwrap().nodes;
        for node in nodes.iter().filter(|node| holders.iter().any(|name| **name == node.name)) {
            kill(Pid::from_raw(node.pid as i32), Signal::SIGKILL).unwrap();
        }
    }

    /// Sends the request again for as long as its outcome is unknown.
    pub fn ask(&self, method: &str, path: &str, body: Value) -> (u16, Value) {
        self.ask_with(&self.info.token, method, path, body)
    }

    pub fn ask_with(&self, token: &str, method: &str, path: &str, body: Value) -> (u16, Value) {
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent: ureq::Agent = config.timeout_global(Some(Duration::from_secs(20))).build().into();
        let body = if body.is_null() { String::new() } else { body.to_string() };
        eventually("there is an answer", || {
            let request = ureq::http::Request::builder().method(method).uri(format!("{}{path}", self.info.ingress[0]));
            let request = request.header("authorization", format!("Bearer {token}")).body(&body).unwrap();
            let mut response = agent.run(request).ok().filter(|response| response.status() != 503)?;
            let text = response.body_mut().read_to_string().ok()?;
            Some((response.status().as_u16(), serde_json::from_str(&text).unwrap()))
        })
    }

    /// What an operator's command prints for people to read.
    pub fn print(&self, command: &str) -> String {
        let output = Command::new(PROGRAM).args(command.split(' ')).arg("--dir").arg(self.dir.path()).output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    }

    /// Gives an operator's command's exit code, and what it printed with `--json`.
    pub fn operate(&self, command: &str) -> (i32, Value) {
        let mut program = Command::new(PROGRAM);
        let output = program.args(command.split(' ')).args(["--json", "--dir"]).arg(self.dir.path()).output().unwrap();
        eprint!("{}", String::from_utf8_lossy(&output.stderr));
        (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap_or_default())
    }
}

impl Drop for Bank {
    fn drop(&mut self) {
        killpg(Pid::from_raw(self.up.id() as i32), Signal::SIGTERM).ok();
        self.up.wait().ok();
    }
}
