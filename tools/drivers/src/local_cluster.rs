//! A cluster on this host that a driver starts, harms and removes.

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    fs::{self, File},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use http::{Request, header};
use http_body_util::Full;
use hyper_util::rt::TokioIo;
use rustix::process::Signal;
use skylark::gateway::fake::FaultRule;
use tempfile::TempDir;
use tidewater::{ClusterInfo, NodeInfo};

use super::{
    client::{Client, PATIENCE},
    contract::ClusterView,
    process::{self, Guarded},
    target::Target,
};

const POLL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, clap::Args)]
pub struct Scratch {
    /// Where clusters keep their files [default: /dev/shm if it has 4 GB free, or else the temporary folder]
    #[arg(long = "scratch", value_name = "DIR")]
    parent: Option<PathBuf>,
}

impl Scratch {
    /// Dozens of nodes use up one real disk's syncs, and the flush delay stands in for a disk anyway.
    pub fn path(&self) -> PathBuf {
        let has_room = rustix::fs::statvfs("/dev/shm").is_ok_and(|space| space.f_bavail * space.f_frsize > 4 << 30);
        self.parent.clone().unwrap_or_else(|| if has_room { "/dev/shm".into() } else { std::env::temp_dir() })
    }
}

/// The flush, in milliseconds, under which a shard that takes `rate` checkouts a second has about fifteen of them
/// unsaved. The chance that a crash finds none is then under one in a million.
pub fn flush_that_loses_work(rate: f64) -> u64 {
    (15_000.0 / rate).ceil().clamp(8.0, 1000.0) as u64
}

/// Dropping it stops every process and removes the folder.
pub struct LocalCluster {
    pub target: Target,
    pub client: Client,
    /// The nodes that should be running.
    pids: BTreeMap<String, u32>,
    /// What `up` had in its environment, for the nodes that are restarted.
    variables: Vec<(String, String)>,
    cores: Option<String>,
    // In the order in which they must go.
    restarted: BTreeMap<String, Guarded>,
    _up: Guarded,
    folder: TempDir,
}

impl LocalCluster {
    /// Runs `skylark up` with these further arguments, and waits until every shard is caught up.
    pub async fn start(scratch: &Path, arguments: &[impl AsRef<OsStr>]) -> Result<LocalCluster> {
        LocalCluster::start_with(scratch, arguments, &[]).await
    }

    /// The same, with more variables in the environment.
    pub async fn start_with(
        scratch: &Path,
        arguments: &[impl AsRef<OsStr>],
        variables: &[(&str, &str)],
    ) -> Result<LocalCluster> {
        let folder = tempfile::Builder::new().prefix("skylark-").tempdir_in(scratch);
        let folder = folder.with_context(|| format!("cannot make a folder in {}", scratch.display()))?;
        let (dir, log) = (folder.path().join("cluster"), folder.path().join("up.log"));
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["up", "--no-restart", "--dir"]).arg(&dir).args(arguments).envs(variables.iter().copied());
        let mut up = Guarded::new(spawn(command, &log)?, Signal::TERM);

        let deadline = Instant::now() + PATIENCE;
        while !dir.join(ClusterInfo::FILE_NAME).exists() {
            if up.has_exited() || Instant::now() > deadline {
                bail!("the cluster did not start:\n{}", fs::read_to_string(&log)?);
            }
            tokio::time::sleep(POLL).await;
        }
        let target = Target::attach(&dir, None)?;
        let client = Client::new(&target.cluster)?;
        let pids = target.cluster.nodes.iter().map(|node| (node.name.clone(), node.pid)).collect();
        let variables = variables.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        let (cores, restarted) = (process::cores_of(std::process::id()), BTreeMap::new());
        let cluster = LocalCluster { target, client, pids, variables, cores, restarted, _up: up, folder };
        ensure!(cluster.client.await_view(ClusterView::is_healthy).await, "the new cluster never became whole");
        Ok(cluster)
    }

    /// For a driver's own files. It goes with the cluster.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub fn logs(&self) -> PathBuf {
        self.target.dir.join("logs")
    }

    pub fn nodes(&self) -> &[NodeInfo] {
        &self.target.cluster.nodes
    }

    /// Of the nodes that should be running.
    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.pids.values().copied()
    }

    pub fn node(&self, name: &str) -> &NodeInfo {
        self.nodes().iter().find(|node| node.name == name).expect("the name came from this cluster")
    }

    /// The leader first. It waits for the shard to have one.
    pub async fn replicas(&self, shard: &str) -> Result<Vec<String>> {
        let led = |view: &ClusterView| view.shard(shard).filter(|shard| shard.leader.is_some()).cloned();
        let found = self.client.find_in_view(led).await.with_context(|| format!("{shard} has no leader"))?;
        let mut replicas = found.replicas;
        replicas.sort_by_key(|replica| Some(replica) != found.leader.as_ref());
        Ok(replicas)
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        self.pids.get(name).into_iter().for_each(|&pid| process::signal(pid, signal));
    }

    /// `kill -9`, all in the same instant.
    pub async fn kill(&mut self, names: &[String]) {
        let pids: Vec<_> = names.iter().filter_map(|name| self.pids.remove(name)).collect();
        pids.iter().for_each(|&pid| process::signal(pid, Signal::KILL));
        self.restarted.retain(|name, _| !names.contains(name));
        while pids.iter().any(|&pid| process::is_alive(pid)) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    pub fn restart(&mut self, names: &[String]) -> Result<()> {
        for name in names {
            let words = [&self.confinement()[..], &self.node(name).command].concat();
            let mut command = Command::new(&words[0]);
            command.args(&words[1..]).envs(self.variables.iter().cloned());
            let child = spawn(command, &self.logs().join(format!("{name}.log")))?;
            self.pids.insert(name.clone(), child.id());
            self.restarted.insert(name.clone(), Guarded::new(child, Signal::KILL));
        }
        Ok(())
    }

    /// What to put before a node's command, if this process has since moved to other cores than `up` has.
    fn confinement(&self) -> Vec<String> {
        let cores = process::cores_of(std::process::id());
        let others = self.cores.iter().filter(|&it| Some(it) != cores.as_ref());
        others.flat_map(|list| ["taskset", "--cpu-list", list].map(String::from)).collect()
    }

    /// An empty list mends the gateway.
    pub async fn set_gateway_faults(&self, rules: &[FaultRule]) -> Result<()> {
        let url = self.target.cluster.extra.get("gateway").and_then(|url| url.as_str()?.strip_prefix("http://"));
        let address = url.context("cluster.json names no gateway")?;
        let socket = tokio::net::TcpStream::connect(address).await?;
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(socket)).await?;
        tokio::spawn(connection);
        let body = Full::new(Bytes::from(serde_json::to_vec(rules)?));
        let response = sender.send_request(Request::put("/faults").header(header::HOST, address).body(body)?).await?;
        ensure!(response.status().is_success(), "the gateway refused its faults with {}", response.status());
        Ok(())
    }

    /// The nodes that have died without being killed, since this was last asked.
    pub fn take_exits(&mut self) -> Vec<String> {
        self.pids.extract_if(.., |_, pid| !process::is_alive(*pid)).map(|(name, _)| name).collect()
    }
}

impl Drop for LocalCluster {
    /// Nothing here is worth an orderly stop, and a paused node would not make one.
    fn drop(&mut self) {
        self.take_exits();
        self.pids.values().for_each(|&pid| process::signal(pid, Signal::KILL));
        // A node that is slow to die could still make a file, and the folder would not go.
        let deadline = Instant::now() + PATIENCE;
        self.restarted.clear();
        while self.pids.values().any(|&pid| process::is_alive(pid)) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

/// In a process group of its own, so that Ctrl-C reaches only the driver, which then tidies up in order.
fn spawn(mut command: Command, log: &Path) -> Result<Child> {
    let log = File::options().create(true).append(true).open(log)?;
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
    process::end_with_this_process(&mut command);
    command.spawn().with_context(|| format!("cannot run {:?}", command.get_program()))
}
