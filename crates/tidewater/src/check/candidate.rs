//! A worker of the build that is being checked. The command plays a cluster of one endpoint to it, on a loopback port.

use std::{
    ffi::OsString,
    io::{self, Read, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    sync::{Arc, Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

use tidewater_protocol::{
    frames::{self, Endpoint, Frame, HEAD, LARGEST_FRAME, Manifest, REQUIRED_VERSION, ToNode, ToWorker, Welcome},
    repair::{Build, WorkerTrial},
};

use crate::Error;

/// Names the file by which a worker finds the command. Every SDK prefers it to any cluster that its program names.
pub const CHECK_VARIABLE: &str = "TIDEWATER_CHECK";

const CONNECTS_WITHIN: Duration = Duration::from_secs(60);
const REPLAYS_WITHIN: Duration = Duration::from_secs(30);
const PING_EVERY: Duration = Duration::from_millis(500);

pub struct Candidate {
    pub manifest: Manifest,
    command: Vec<OsString>,
    link: Link,
    last_id: u32,
    process: Process,
}

struct Process {
    child: Child,
    _access: tempfile::NamedTempFile,
}

/// One connection. A thread of its own pings the worker, which would otherwise take a wait for a dead node.
struct Link {
    reader: TcpStream,
    writer: Arc<Mutex<TcpStream>>,
}

/// The worker may be a child of the command's process, and a final refusal ends it too.
impl Drop for Candidate {
    fn drop(&mut self) {
        _ = self.process.child.kill();
        _ = self.link.say(0, &ToWorker::Refused { why: "the check is over".into(), is_final: true });
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

impl Candidate {
    pub fn start(command: &[OsString]) -> Result<Candidate, Error> {
        let name = command.join(" ".as_ref()).to_string_lossy().into_owned();
        let failed = |why: &dyn std::fmt::Display| Error::Refused(format!("`{name}` {why}"));
        let (mut process, links) = launch(command).map_err(|why| failed(&format!("cannot be started: {why}")))?;
        let began = Instant::now();
        loop {
            if let Ok((link, manifest)) = links.recv_timeout(Duration::from_millis(50)) {
                return Ok(Candidate { manifest, command: command.into(), link, last_id: 0, process });
            } else if let Some(status) = process.child.try_wait().map_err(Error::System)? {
                return Err(failed(&format!("ended before it served as a worker, with {status}")));
            } else if began.elapsed() > CONNECTS_WITHIN {
                return Err(failed(&format!(
                    "did not connect in a minute. It must run a worker, on this machine, and see `{CHECK_VARIABLE}`"
                )));
            }
        }
    }

    /// The inner error says why the run does not fit. Code that ends or blocks its worker does not, and another is started.
    pub fn replay(&mut self, trial: &WorkerTrial, build: Build) -> Result<Result<(), String>, Error> {
        let mut began = Instant::now();
        let replaying = (|| loop {
            self.last_id += 1;
            self.link.send(self.last_id, &trial.request)?;
            let body = loop {
                let (id, body) = self.link.receive(began + REPLAYS_WITHIN)?;
                if id == self.last_id {
                    break body;
                }
            };
            let reply = decode(&body)?;
            if matches!(reply, ToNode::Busy) {
                thread::sleep(Duration::from_millis(20));
                began = Instant::now();
                continue;
            }
            self.link.say(self.last_id, &ToWorker::Forget)?;
            return io::Result::Ok(trial.judge(reply, build));
        })();
        replaying.or_else(|why| {
            *self = Candidate::start(&self.command)?;
            let is_late = matches!(why.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut);
            Ok(Err(if is_late {
                "its replay took over 30 s".into()
            } else {
                format!("its replay ended the worker ({why})")
            }))
        })
    }
}

/// Gives each connection to the endpoint, once it is ready for work.
fn launch(command: &[OsString]) -> io::Result<(Process, mpsc::Receiver<(Link, Manifest)>)> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let (address, mut access) = (listener.local_addr()?.to_string(), tempfile::NamedTempFile::new()?);
    let token = format!("{:016x}", getrandom::u64().map_err(|why| io::Error::other(why.to_string()))?);
    // A worker reads from the ingress's scheme whether to use TLS.
    let ingress = format!("http://{address}");
    let listed =
        serde_json::json!({"ingress": [ingress], "token": "", "worker_addresses": [address], "worker_token": token});
    access.write_all(listed.to_string().as_bytes())?;
    let mut worker = Command::new(&command[0]);
    worker.args(&command[1..]).envs([CHECK_VARIABLE, "TIDEWATER_CLUSTER"].map(|name| (name, access.path())));
    let child = worker.stdin(Stdio::null()).stdout(io::stderr()).spawn()?;
    let (ready, links) = mpsc::channel();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let (address, token, ready) = (address.clone(), token.clone(), ready.clone());
            thread::spawn(move || greet(stream, &address, &token, &ready));
        }
    });
    Ok((Process { child, _access: access }, links))
}

/// Serves a seed's connection to its end, and hands an endpoint's on.
fn greet(stream: TcpStream, address: &str, token: &str, ready: &mpsc::Sender<(Link, Manifest)>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut link = Link { writer: Arc::new(Mutex::new(stream.try_clone()?)), reader: stream };
    let soon = || Instant::now() + CONNECTS_WITHIN;
    let ToNode::Hello { hello } = decode(&link.receive(soon())?.1)? else { return Ok(()) };
    let Some(version) = hello.common_version().filter(|&it| it >= REQUIRED_VERSION && hello.token == token) else {
        let why = "`check` needs its own token, and a worker with this release's SDK".into();
        return link.say(0, &ToWorker::Refused { why, is_final: true });
    };
    link.say(0, &ToWorker::Welcome { welcome: Welcome { version } })?;
    let ToNode::Manifest { manifest } = decode(&link.receive(soon())?.1)? else { return Ok(()) };
    let pinger = Link { reader: link.reader.try_clone()?, writer: link.writer.clone() };
    thread::spawn(move || {
        (0..).try_for_each(|number| pinger.say(0, &ToWorker::Ping { number }).map(|()| thread::sleep(PING_EVERY)))
    });
    if hello.endpoint.is_some() {
        return ready.send((link, manifest)).map_err(io::Error::other);
    }
    link.say(
        0,
        &ToWorker::Endpoints { endpoints: vec![Endpoint { name: "check/0".into(), address: address.into() }] },
    )?;
    loop {
        link.receive(soon())?;
    }
}

fn decode(body: &[u8]) -> io::Result<ToNode<'_>> {
    Frame { id: 0, body }.decode().map_err(io::Error::other)
}

impl Link {
    fn send(&self, id: u32, body: &[u8]) -> io::Result<()> {
        let mut frame = vec![];
        Frame { id, body }.write(&mut frame);
        self.writer.lock().expect("writing does not panic").write_all(&frame)
    }

    fn say(&self, id: u32, message: &ToWorker) -> io::Result<()> {
        self.send(id, &frames::write_body(message).map_err(io::Error::other)?)
    }

    /// The next frame's id and body.
    fn receive(&mut self, deadline: Instant) -> io::Result<(u32, Vec<u8>)> {
        let left = deadline.checked_duration_since(Instant::now()).ok_or(io::ErrorKind::TimedOut)?;
        self.reader.set_read_timeout(Some(left))?;
        let mut head = [0; HEAD];
        self.reader.read_exact(&mut head)?;
        let head = u64::from_le_bytes(head);
        let (length, id) = (head as u32 as usize, (head >> 32) as u32);
        if length > LARGEST_FRAME {
            return Err(io::Error::other("a frame is too long"));
        }
        let mut body = vec![0; length];
        self.reader.read_exact(&mut body).map(|()| (id, body))
    }
}
