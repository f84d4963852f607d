//! A temporary folder with a cluster's files in it, the processes that run from it, and its archive.

use std::{
    fs::{self, File},
    net::UdpSocket,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use nix::{
    sys::signal::{Signal, kill, killpg},
    unistd::Pid,
};
use serde_json::Value;
use tempfile::TempDir;
use tidewater::ClusterInfo;

use crate::{
    Runs, eventually,
    outside::{self, Outside},
};

const CLUSTER_FILE: &str = "cluster.toml";

/// A cluster on one host is in `cluster/`. One with a cluster file has `cluster.toml`, and `m0/`, `m1/` and so on.
pub struct Site {
    program: PathBuf,
    folder: TempDir,
    /// Holds this site's loopback addresses against other sites.
    lease: UdpSocket,
}

impl Site {
    pub fn new(program: impl Into<PathBuf>) -> Site {
        // A dropped site's nodes may still hold their ports, so the next site begins its search elsewhere.
        static SITES: AtomicUsize = AtomicUsize::new(0);
        let first = std::process::id() as usize + 101 * SITES.fetch_add(1, Relaxed);
        let mut leases = (first..first + 10_000).map(|at| format!("127.{}.{}.1:1999", 100 + at % 100, at / 100 % 256));
        let lease = leases.find_map(|address| UdpSocket::bind(address).ok()).expect("a loopback network is free");
        Site { program: program.into(), folder: TempDir::with_prefix("old-folder-").unwrap(), lease }
    }

    /// Unpacks an archive such as `6f4629af/killed`. Its cluster keeps its ports and moves to a loopback network of its
    /// own, so that any number of copies can run side by side. Nothing that a node has saved is touched.
    pub fn unpack(program: impl Into<PathBuf>, archive: &str) -> Site {
        let site = Site::new(program);
        let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("releases/{archive}.tar.xz"));
        site.tar(&["--extract", "--no-same-owner"], &archive);
        let plans = site.folders().into_iter().map(|folder| format!("{folder}/plan.json"));
        for path in plans.chain([CLUSTER_FILE.into()]).map(|name| site.path(&name)).filter(|path| path.exists()) {
            fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"127.0.0.", &site.network())).unwrap();
        }
        site
    }

    fn network(&self) -> String {
        format!("\"{}", self.lease.local_addr().unwrap().ip().to_string().strip_suffix('1').unwrap())
    }

    /// Leaves out what names this host or its processes, and the certificates, which loopback does without.
    pub fn pack(&self, archive: &Path) {
        let left_out = ["logs", "run", "*.pid", "*.out", ClusterInfo::FILE_NAME, "gateway.url", "*.certificates"];
        let left_out = left_out.map(|name| format!("--exclude={name}"));
        let flags = ["--create", "--sort=name", "--owner=0", "--group=0", "--numeric-owner"];
        let flags: Vec<_> = flags.into_iter().chain(left_out.iter().map(String::as_str)).chain(["."]).collect();
        self.tar(&flags, archive);
    }

    fn tar(&self, flags: &[&str], archive: &Path) {
        let mut tar = Command::new("tar");
        // The replicas' files are much alike, and only a large dictionary sees that.
        tar.env("XZ_OPT", "-9").arg("--xz").arg("--file").arg(archive).arg("--directory").arg(self.folder.path());
        assert!(tar.args(flags).status().unwrap().success(), "`tar` has failed on {}", archive.display());
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn outside(&self) -> Outside {
        Outside(self.path("outside"))
    }

    pub fn runs(&self) -> Runs {
        serde_json::from_slice(&fs::read(self.path("runs.json")).unwrap()).unwrap()
    }

    pub fn save_runs(&self, runs: &Runs) {
        fs::write(self.path("runs.json"), serde_json::to_vec(runs).unwrap()).unwrap();
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(words.split_whitespace()).current_dir(self.folder.path()).stdin(Stdio::null());
        command.env(outside::VARIABLE, self.outside().0);
        command
    }

    /// Runs a command of the program's in the site's folder, and demands that it succeeds.
    #[track_caller]
    pub fn run(&self, words: &str) {
        let output = self.command(words).output().unwrap();
        assert!(output.status.success(), "`{words}` has failed: {}", String::from_utf8_lossy(&output.stderr));
    }

    /// The folders that `up` is given.
    fn folders(&self) -> Vec<String> {
        match fs::read_to_string(self.path(CLUSTER_FILE)) {
            Ok(file) => (0..file.matches("host = ").count()).map(|number| format!("m{number}")).collect(),
            Err(_) => vec!["cluster".into()],
        }
    }

    /// Runs `up` for each machine, and waits until the cluster takes requests.
    pub fn up(&self, flags: &str) -> Cluster {
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent = config.timeout_global(Some(Duration::from_secs(20))).build().into();
        let mut cluster = Cluster { ups: vec![], info: ClusterInfo::default(), agent, turn: AtomicUsize::new(0) };
        let folders = self.folders();
        let needs_init = self.path(CLUSTER_FILE).exists() && !self.path("m0").exists();
        folders.iter().for_each(|folder| self.add(&mut cluster, folder, flags));
        if needs_init {
            self.run("init --dir m0");
        }
        for (folder, up) in folders.iter().zip(&mut cluster.ups) {
            cluster.info = eventually("the cluster takes requests", || {
                let said = || fs::read_to_string(self.path(&format!("{folder}.out"))).unwrap();
                assert!(up.try_wait().unwrap().is_none(), "`up` has ended: {}", said());
                ClusterInfo::read(&self.path(folder)).ok()
            });
        }
        cluster
    }

    /// Runs `up` for one more machine, and does not wait.
    pub fn add(&self, cluster: &mut Cluster, folder: &str, flags: &str) {
        let has_file = self.path(CLUSTER_FILE).exists();
        let machine = if has_file { format!("--config {CLUSTER_FILE} --machine {folder}") } else { String::new() };
        let output = File::create(self.path(&format!("{folder}.out"))).unwrap();
        let mut up = self.command(&format!("up --dir {folder} {machine} {flags}"));
        up.process_group(0).stdout(output.try_clone().unwrap()).stderr(output);
        cluster.ups.push(up.spawn().unwrap());
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            eprintln!("the cluster's files are kept in {}", self.folder.path().display());
        }
    }
}

/// A running cluster. Dropping it kills all its processes at once.
pub struct Cluster {
    ups: Vec<Child>,
    info: ClusterInfo,
    agent: ureq::Agent,
    turn: AtomicUsize,
}

impl Cluster {
    pub fn info(&self) -> &ClusterInfo {
        &self.info
    }

    /// Sends a request to the next ingress. `None` means that its outcome is unknown.
    pub fn try_send(&self, method: &str, path: &str, body: &Value) -> Option<(u16, String)> {
        let ingress = &self.info.ingress[self.turn.fetch_add(1, Relaxed) % self.info.ingress.len()];
        self.try_url(method, &format!("{ingress}{path}"), body).filter(|&(status, _)| status != 503)
    }

    pub fn try_url(&self, method: &str, url: &str, body: &Value) -> Option<(u16, String)> {
        let request = ureq::http::Request::builder().method(method).uri(url).header("content-type", "application/json");
        let request = request.header("authorization", format!("Bearer {}", self.info.token));
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let mut response = self.agent.run(request.body(body).unwrap()).ok()?;
        Some((response.status().as_u16(), response.body_mut().read_to_string().ok()?))
    }

    /// Sends a request until it has a final answer.
    #[track_caller]
    pub fn send(&self, method: &str, path: &str, body: &Value) -> (u16, String) {
        eventually(&format!("{method} {path} is answered"), || self.try_send(method, path, body))
    }

    /// Like `send`, for a request that must succeed.
    #[track_caller]
    pub fn json(&self, method: &str, path: &str, body: &Value) -> Value {
        let (status, text) = self.send(method, path, body);
        assert!([200, 202].contains(&status), "{method} {path} got {status}: {text}");
        serde_json::from_str(&text).unwrap_or_default()
    }

    #[track_caller]
    pub fn get(&self, path: &str) -> Value {
        self.json("GET", path, &Value::Null)
    }

    /// Polls a workflow's or a checkout's path until it has ended.
    #[track_caller]
    pub fn outcome(&self, path: &str) -> Value {
        eventually(&format!("{path} ends"), || Some(self.get(path)).filter(|reply| reply["status"] != "running"))
    }

    /// Stops the cluster as an operator would.
    pub fn stop(mut self) {
        self.ups.iter().for_each(|up| kill(pid(up), Signal::SIGTERM).unwrap());
        self.ups.drain(..).for_each(|mut up| assert!(up.wait().unwrap().success()));
    }

    /// Kills every process, as a power cut would.
    pub fn kill(&self) {
        self.ups.iter().for_each(|up| _ = killpg(pid(up), Signal::SIGKILL));
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill();
        self.ups.iter_mut().for_each(|up| _ = up.wait());
    }
}

fn pid(child: &Child) -> Pid {
    Pid::from_raw(child.id() as i32)
}
