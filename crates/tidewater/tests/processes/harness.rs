//! Starts the shop's processes, talks to them, and leaves none behind.

use std::{
    fs::{self, File},
    net::{TcpListener, TcpStream},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use nix::{
    sys::signal::{Signal, kill, killpg},
    unistd::Pid,
};
use tempfile::TempDir;
use tidewater::{ClusterInfo, NodeInfo, http::reports::ClusterReport};

/// When this is set, the test program is the shop.
pub const AS_SHOP: &str = "TIDEWATER_TEST_AS_SHOP";

/// Most tests harm one service's shard, so each instance gets its own. With this set to nothing, services share shards.
pub const OWN_SHARDS: &str = "TIDEWATER_OWN_SHARDS";

/// The server with no application in it.
pub const SERVER: &str = env!("CARGO_BIN_EXE_tidewater");

#[track_caller]
pub fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(began.elapsed() < Duration::from_secs(60), "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// What the attribute of that name does, which these tests cannot have.
pub fn should_panic(expected: &str, test: fn()) {
    let panic = std::panic::catch_unwind(test).expect_err("the test has passed, so take its mark off");
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    assert!(message.is_some_and(|it| it.contains(expected)), "it has failed in another way");
}

pub fn signal(pid: u32, signal: Signal) {
    kill(Pid::from_raw(pid as i32), signal).unwrap();
}

pub fn listens(node: &NodeInfo) -> bool {
    TcpStream::connect(node.listen).is_ok()
}

/// The first of 32. They are below those that `up` picks, and differ between tests and programs that run at once.
pub fn free_ports() -> u16 {
    // None is tried twice, since another test's ports look free for as long as its machines are stopped.
    static TRIED: AtomicUsize = AtomicUsize::new(0);
    let next = || 2_000 + 32 * ((std::process::id() as usize * 53 + TRIED.fetch_add(1, Relaxed)) % 250) as u16;
    let mut firsts = std::iter::repeat_with(next).take(250);
    firsts.find(|&first| (first..first + 32).all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok())).unwrap()
}

/// Where `up` begins to look for ports. Each cluster has its own, since one that is stopped holds none.
fn port_block() -> usize {
    static GIVEN: AtomicUsize = AtomicUsize::new(0);
    std::process::id() as usize * 53 + 3 * GIVEN.fetch_add(1, Relaxed)
}

/// A process in a group of its own, all of which is killed when this is dropped.
pub struct Process {
    child: Child,
    output: tempfile::NamedTempFile,
}

impl Process {
    pub fn start(command: &[String]) -> Process {
        Process::start_with_ports(command, port_block())
    }

    fn start_with_ports(command: &[String], port_block: usize) -> Process {
        let output = tempfile::NamedTempFile::new().unwrap();
        let append = || File::options().append(true).open(output.path()).unwrap();
        let mut process = Command::new(&command[0]);
        process
            .args(&command[1..])
            .env(AS_SHOP, "1")
            .env("TIDEWATER_PORT_BLOCK", port_block.to_string())
            .env(OWN_SHARDS, std::env::var_os(OWN_SHARDS).unwrap_or("all".into()))
            .env("XDG_STATE_HOME", "/dev/null")
            .process_group(0);
        Process { child: process.stdin(Stdio::null()).stdout(append()).stderr(append()).spawn().unwrap(), output }
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn output(&self) -> String {
        fs::read_to_string(self.output.path()).unwrap()
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    #[track_caller]
    pub fn wait(&mut self) -> ExitStatus {
        eventually("the process ends", || self.child.try_wait().unwrap())
    }

    #[track_caller]
    pub fn ends_with(mut self, code: i32, words: &str) {
        let (status, output) = (self.wait(), self.output());
        assert!(status.code() == Some(code) && output.contains(words), "expected `{words}`; got {status}: {output}");
    }

    #[track_caller]
    pub fn stop(mut self, with: Signal) {
        signal(self.pid(), with);
        assert!(self.wait().success(), "{}", self.output());
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        killpg(Pid::from_raw(self.pid() as i32), Signal::SIGKILL).ok();
        self.child.wait().ok();
    }
}

pub fn shop<'a>(arguments: impl IntoIterator<Item = &'a str>) -> Process {
    Process::start(&Vec::from_iter([this_program()].into_iter().chain(arguments.into_iter().map(String::from))))
}

pub fn this_program() -> String {
    std::env::current_exe().unwrap().display().to_string()
}

/// A cluster's folder.
pub struct Site {
    folder: TempDir,
    port_block: usize,
    program: Vec<String>,
}

impl Site {
    pub fn new() -> Site {
        Site { folder: TempDir::new().unwrap(), port_block: port_block(), program: vec![this_program()] }
    }

    /// Its commands begin with these words, and are not the shop's.
    pub fn with_program(self, words: impl IntoIterator<Item = impl Into<String>>) -> Site {
        Site { program: words.into_iter().map(Into::into).collect(), ..self }
    }

    fn command(&self, command: &str) -> Vec<String> {
        let words = self.program.iter().cloned().chain(command.split_whitespace().map(String::from));
        words.chain(["--dir".into(), self.dir().display().to_string()]).collect()
    }

    pub fn dir(&self) -> PathBuf {
        self.folder.path().join("cluster")
    }

    pub fn beside(&self, name: &str) -> String {
        self.folder.path().join(name).display().to_string()
    }

    /// Runs a command of the shop's on this folder.
    pub fn run(&self, command: &str) -> Process {
        let command = self.command(command);
        Process::start_with_ports(&command, self.port_block)
    }

    /// Likewise, as the other build of the shop that this environment variable selects.
    pub fn run_as(&self, build: &str, command: &str) -> Process {
        let command = self.command(command);
        Process::start_with_ports(&[vec!["env".into(), format!("{build}=1")], command].concat(), self.port_block)
    }

    pub fn up(&self, flags: &str) -> (Process, ClusterInfo) {
        let mut up = self.run(&format!("up {flags}"));
        let info = self.ready(&mut up);
        (up, info)
    }

    /// Begins the cluster that this machine's `up` has been started for.
    #[track_caller]
    pub fn init(&self) {
        self.run("init").ends_with(0, "The cluster is founded");
    }

    pub fn ready(&self, up: &mut Process) -> ClusterInfo {
        eventually("the cluster is ready", || {
            assert!(!up.has_ended(), "{}", up.output());
            up.output().contains("ready:").then(|| self.info())
        })
    }

    pub fn info(&self) -> ClusterInfo {
        ClusterInfo::read(&self.dir()).unwrap()
    }

    pub fn log(&self, node: &str) -> String {
        fs::read_to_string(self.dir().join(format!("logs/{node}.log"))).unwrap()
    }

    /// The logs of all nodes, once they have these words. A node writes each line some time after its event.
    #[track_caller]
    pub fn logs_with(&self, info: &ClusterInfo, words: &str) -> String {
        let logs = || info.nodes.iter().map(|node| self.log(&node.name)).collect::<String>();
        eventually(&format!("a log says `{words}`"), || Some(logs()).filter(|logs| logs.contains(words)))
    }

    #[track_caller]
    pub fn wait_for_status(&self, code: i32) {
        eventually("`status` agrees", || (self.run("status").wait().code() == Some(code)).then_some(()));
    }
}

pub fn node<'a>(info: &'a ClusterInfo, name: &str) -> &'a NodeInfo {
    info.nodes.iter().find(|node| node.name == name).unwrap()
}

/// The nodes that hold a shard, with its leader first. It waits for there to be one.
pub fn replicas<'a>(info: &'a ClusterInfo, shard: &str) -> Vec<&'a NodeInfo> {
    let mut found = eventually("the shard has a leader", || {
        let ClusterReport { shards, .. } = serde_json::from_str(&ask(info, "GET", "/v1/cluster")).unwrap();
        shards.into_iter().find(|it| it.name == shard && it.leader.is_some())
    });
    found.replicas.sort_by_key(|name| Some(name) != found.leader.as_ref());
    found.replicas.iter().map(|name| node(info, name)).collect()
}

pub fn leader<'a>(info: &'a ClusterInfo, shard: &str) -> &'a NodeInfo {
    replicas(info, shard)[0]
}

pub fn is_private(path: &Path) -> bool {
    std::os::unix::fs::PermissionsExt::mode(&fs::metadata(path).unwrap().permissions()) & 0o077 == 0
}

/// Status 0 stands for no answer.
pub fn http(method: &str, url: &str, token: &str) -> (u16, String) {
    http_with_body(method, url, token, "")
}

pub fn http_with_body(method: &str, url: &str, token: &str, body: &str) -> (u16, String) {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    let agent: ureq::Agent = config.timeout_global(Some(Duration::from_secs(20))).build().into();
    let request = ureq::http::Request::builder().method(method).uri(url);
    match agent.run(request.header("authorization", format!("Bearer {token}")).body(body).unwrap()) {
        Ok(mut response) => (response.status().as_u16(), response.body_mut().read_to_string().unwrap()),
        Err(error) => (0, error.to_string()),
    }
}

/// Asks one ingress after another, from the first, for as long as the outcome is unknown.
#[track_caller]
pub fn ask(info: &ClusterInfo, method: &str, path: &str) -> String {
    let mut ingresses = info.ingress.iter().cycle();
    let mut send = || Some(http(method, &format!("{}{path}", ingresses.next()?), &info.token));
    let (status, body) = eventually("there is an answer", || send().filter(|(status, _)| ![0, 503].contains(status)));
    assert_eq!(status, 200, "{body}");
    body
}
