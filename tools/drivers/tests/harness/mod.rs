//! Real clusters for tests: one process a node, started by the real `skylark up`.
#![allow(dead_code, unused_imports, reason = "each test program uses a part of this")]

mod api;

use std::{
    io::{BufRead, BufReader},
    path::Path,
    process::{Child, Command, Stdio},
    sync::{
        LazyLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

pub use api::{Api, Reply};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::Value;
use skylark::gateway::fake::{Call, CallKind, read_log};
use tempfile::TempDir;
use tidewater::ClusterInfo;
use tokio::sync::{Semaphore, SemaphorePermit};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_skylark");
/// The time that a cluster has to finish everything once its faults are mended.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// One cluster is enough for two cores, and a larger host runs one for every eight.
static TURN: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(std::thread::available_parallelism().map_or(1, |cores| (cores.get() / 8).clamp(1, 4)))
});

/// Waits until the other tests in this program leave room for a cluster.
pub async fn take_turn() -> SemaphorePermit<'static> {
    TURN.acquire().await.unwrap()
}

/// Asks until `check` gives something, and fails the test if that takes too long.
pub async fn eventually<T>(what: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = check().await {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Dropping it stops every process. The folder is removed too, unless the test failed.
pub struct Cluster {
    pub api: Api,
    up: Up,
    folder: TempDir,
    _turn: SemaphorePermit<'static>,
}

impl Cluster {
    /// Runs `skylark up` with these flags, and waits until it takes checkouts.
    pub async fn start(flags: &[&str]) -> Cluster {
        let turn = take_turn().await;
        let mut folder = TempDir::with_prefix("skylark-").unwrap();
        folder.disable_cleanup(true);
        println!("the cluster's files are in {}", folder.path().display());
        let up = Up::start(folder.path(), flags).await;
        Cluster { api: Api::new(&ClusterInfo::read(folder.path()).unwrap()), up, folder, _turn: turn }
    }

    pub fn dir(&self) -> &Path {
        self.folder.path()
    }

    /// `cluster.json` as it is now.
    pub fn info(&self) -> ClusterInfo {
        ClusterInfo::read(self.dir()).unwrap()
    }

    /// Sends `up` SIGTERM, and waits for it to end.
    pub fn stop(&mut self) {
        self.up.stop();
    }

    /// Runs `up` again on the same folder.
    pub async fn resume(&mut self, flags: &[&str]) {
        self.stop();
        self.up = Up::start(self.dir(), flags).await;
        self.api = Api::new(&self.info());
    }

    /// Runs `up` on another folder in this cluster's place.
    pub async fn start_instead(&mut self, dir: &Path) -> Api {
        self.stop();
        self.up = Up::start(dir, &[]).await;
        Api::new(&ClusterInfo::read(dir).unwrap())
    }

    /// Resumes with these flags, and gives what `up` says before it starts its nodes.
    pub fn greeting_on_resuming(&mut self, flags: &[&str]) -> String {
        self.stop();
        let mut command = Command::new(PROGRAM);
        self.up =
            Up(command.arg("up").arg("--dir").arg(self.dir()).args(flags).stderr(Stdio::piped()).spawn().unwrap());
        let lines = BufReader::new(self.up.0.stderr.take().unwrap()).lines().map(Result::unwrap);
        lines.take_while(|line| !line.starts_with("starting")).collect()
    }

    /// Every call that the fake gateway has logged for this checkout.
    pub fn gateway_calls(&self, checkout: &str) -> Vec<Call> {
        let mut calls = vec![];
        let log = self.published("gateway_log");
        read_log(log.as_ref(), |call| calls.extend((call.checkout == checkout).then_some(call))).unwrap();
        calls
    }

    /// How many of those calls are charges.
    pub fn charges(&self, checkout: &str) -> usize {
        self.gateway_calls(checkout).iter().filter(|call| call.kind == CallKind::Charge).count()
    }

    pub async fn set_gateway_faults(&self, rules: Value) {
        let request = reqwest::Client::builder().no_proxy().build().unwrap().put(self.published("gateway") + "/faults");
        request.json(&rules).send().await.unwrap().error_for_status().unwrap();
    }

    fn published(&self, field: &str) -> String {
        self.info().extra[field].as_str().unwrap().into()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.folder.disable_cleanup(std::thread::panicking());
    }
}

/// A running `skylark up`.
struct Up(Child);

impl Up {
    async fn start(dir: &Path, flags: &[&str]) -> Up {
        let ready = dir.join(ClusterInfo::FILE_NAME);
        assert!(!ready.exists(), "a cluster that has stopped must not look ready");
        let mut command = Command::new(PROGRAM);
        command.arg("up").arg("--dir").arg(dir).args(flags).stdout(Stdio::null());
        // A cluster that is stopped holds no ports, so each begins its search elsewhere.
        static STARTED: AtomicU32 = AtomicU32::new(0);
        command.env("XDG_STATE_HOME", "/dev/null");
        command.env("TIDEWATER_PORT_BLOCK", (std::process::id() + 3 * STARTED.fetch_add(1, Relaxed)).to_string());
        let mut up = Up(command.spawn().unwrap());
        eventually("the cluster takes checkouts", async || {
            assert_eq!(up.0.try_wait().unwrap(), None, "`up` ended");
            ready.exists().then_some(())
        })
        .await;
        up
    }

    fn stop(&mut self) {
        if self.0.try_wait().unwrap().is_none() {
            kill(Pid::from_raw(self.0.id() as i32), Signal::SIGTERM).unwrap();
            self.0.wait().unwrap();
        }
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        self.stop();
    }
}
