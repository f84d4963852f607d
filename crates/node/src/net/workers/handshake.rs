//! From a worker's `hello` until its connection is a seed's, or a shard thread's.

use std::{io, net::IpAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use tidewater_protocol::{
    NodeId, ThreadId, WorkerInfo,
    frames::{Frame, HEAD, Hello, LARGEST_HELLO, LARGEST_MANIFEST, REQUIRED_VERSION, ToNode, ToWorker, Welcome},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use super::{
    directory::{Listing, endpoint_name},
    pipe::Pipe,
    seed,
    sockets::Accepted,
    token::{Grant, WorkerKey},
};
use crate::{
    Handle, NotAnnounced, Tls,
    net::{
        links::session::Session,
        open_files::Files,
        preauth::{SLICE_BYTES, Visit},
    },
    runtime::mailbox::Envelope,
};

/// Less than a worker waits for a silent node. A manifest with a new service needs the coordinator.
const MANIFEST_TIME: Duration = Duration::from_secs(8);
/// Closing a socket with unread bytes resets it, and the worker might then never read why.
const LINGER: Duration = Duration::from_millis(500);
/// Of a worker's id, SDK and build, which every connection and report keeps.
const LONGEST_LABEL: usize = 128;

/// Lets the tests write journals with the SDKs of earlier releases. Never turn it on for real work: such a worker lacks
/// the safe defaults, and closes its connection at a message that it does not know (`journal/one-stop.md`).
fn takes_old_workers() -> bool {
    std::env::var_os("TIDEWATER_TEST_OLD_WORKERS").is_some()
}

/// What the handshake needs of its node.
pub struct WorkerPort {
    pub node: NodeId,
    pub handle: Handle,
    pub key: WorkerKey,
    pub tls: Option<Tls>,
    pub files: Arc<Files>,
}

/// Why a connection ends. A worker that is refused finally stops, and any other dials again.
pub struct Refusal {
    pub why: String,
    pub is_final: bool,
}

impl Refusal {
    fn finally(why: impl Into<String>) -> Refusal {
        Refusal { why: why.into(), is_final: true }
    }
}

impl<Cause: ToString> From<Cause> for Refusal {
    fn from(cause: Cause) -> Refusal {
        Refusal { why: cause.to_string(), is_final: false }
    }
}

/// A connection on an async thread.
pub(super) struct Conversation {
    stream: TcpStream,
    from: IpAddr,
    pipe: Pipe,
}

impl WorkerPort {
    /// Runs in the pre-auth pool, up to the check of the token. `first` is what has been read already.
    pub async fn greet(
        self: Arc<Self>,
        (stream, from): (TcpStream, IpAddr),
        (first, uses_tls): (&[u8], bool),
        visit: &Visit,
    ) -> Result<(), Refusal> {
        let session = match (uses_tls, &self.tls) {
            (true, None) => return Err(Refusal::finally("the worker uses TLS, and this cluster has none")),
            (true, Some(tls)) => Some(Box::new(Session::with_worker(tls))),
            (false, _) => None,
        };
        let mut conversation = Conversation { stream, from, pipe: Pipe { session, ..Pipe::default() } };
        let greeted = self.read_hello(&mut conversation, first).await;
        let (hello, grant) = conversation.unless_refused(greeted).await?;
        visit.prove();

        // Parsing manifests here would hold up the links' handshakes, which failover waits for.
        let (stream, pipe) = (conversation.stream.into_std()?, conversation.pipe);
        self.handle.clone().0.workers.spawn(async move {
            if let Ok(stream) = TcpStream::from_std(stream) {
                let served = self.serve(Conversation { stream, from, pipe }, &hello, grant).await;
                if let Err(Refusal { why, is_final: true }) = served {
                    tracing::warn!(worker = ?hello.worker, "refused a worker: {why:?}");
                }
            }
        })?;
        Ok(())
    }

    async fn read_hello(&self, conversation: &mut Conversation, first: &[u8]) -> Result<(Hello, Grant), Refusal> {
        conversation.pipe.take_in(first)?;
        let frame = conversation.next_frame(LARGEST_HELLO).await?;
        let ToNode::Hello { hello } = decode(&frame)? else { return Err("the first message must be `hello`".into()) };
        if self.tls.is_some() && conversation.pipe.session.is_none() {
            return Err(Refusal::finally("this cluster uses TLS; give the worker the cluster's `authority`"));
        }
        if !hello.common_version().is_some_and(|it| it >= REQUIRED_VERSION || takes_old_workers()) {
            return Err(Refusal::finally(format!(
                "this node needs version {REQUIRED_VERSION} of the worker protocol; give the worker the SDK of the \
                 node's release, {}",
                env!("CARGO_PKG_VERSION")
            )));
        }
        let wrong = || Refusal::finally("the token is not a worker token of this cluster; `worker-token` makes one");
        let grant = self.key.check(&hello.token).ok_or_else(wrong)?;
        Ok((*hello, grant))
    }

    async fn serve(&self, mut conversation: Conversation, hello: &Hello, grant: Grant) -> Result<(), Refusal> {
        let admitted = timeout(MANIFEST_TIME, self.admit(&mut conversation, hello, grant)).await;
        let admitted = admitted.unwrap_or_else(|_| Err("the manifest was not sent and accepted in time".into()));
        let (worker, thread, held) = conversation.unless_refused(admitted).await?;
        let Some(thread) = thread else {
            let served = seed::serve(&mut conversation, &self.handle, &worker).await;
            return conversation.unless_refused(served).await;
        };
        let (stream, pipe) = (conversation.stream.into_std()?, conversation.pipe);
        let held = Box::new((held, Listing::new(&self.handle, thread, &worker)));
        let accepted = Box::new(Accepted { stream, pipe, worker, held });
        self.handle.0.mailboxes.of(thread).post_to_any_boot(Envelope::Worker(accepted));
        Ok(())
    }

    /// Gives the endpoint's thread unless the connection is for a seed, and what must be held while it is open.
    async fn admit(
        &self,
        conversation: &mut Conversation,
        hello: &Hello,
        grant: Grant,
    ) -> Result<(Arc<WorkerInfo>, Option<ThreadId>, impl Send + use<>), Refusal> {
        let file = self.files.room_for_client().await;
        let version = hello.common_version().expect("the hello was checked");
        conversation.say(&ToWorker::Welcome { welcome: Welcome { version } }).await?;
        let frame = conversation.next_frame(LARGEST_MANIFEST).await?;
        let ToNode::Manifest { manifest } = decode(&frame)? else {
            return Err("the second message must be `manifest`".into());
        };
        if let Some(service) = manifest.services.keys().find(|service| !grant.covers(service)) {
            return Err(Refusal::finally(format!("the token does not cover the service `{service}`")));
        }
        if [&hello.worker, &hello.sdk, &manifest.build].iter().any(|label| label.len() > LONGEST_LABEL) {
            return Err(Refusal::finally(format!("`worker`, `sdk` and `build` may have {LONGEST_LABEL} bytes each")));
        }
        let announced = self.handle.announce(&manifest).await;
        let announced = announced.map_err(|NotAnnounced { why, is_final }| Refusal { why, is_final })?;

        let shape = self.handle.shape();
        let thread_named = |name: &String| {
            let mut threads = self.handle.0.router.threads();
            let found = threads.find(|&thread| endpoint_name(&shape.layout, self.node, thread) == *name);
            found.ok_or_else(|| format!("this node has no endpoint `{name}`"))
        };
        let thread = hello.endpoint.as_ref().map(thread_named).transpose()?;
        let place = &shape.places[usize::from(self.node.0)];
        let is_local = match &hello.machine {
            Some(machine) => *machine == place.machine,
            None => conversation.from == place.listen.ip(),
        };
        Ok((Arc::new(WorkerInfo::new(hello, &manifest, is_local)), thread, (file, announced)))
    }
}

impl Conversation {
    /// Nothing is lost if the future is dropped.
    pub async fn next_frame(&mut self, longest: usize) -> Result<Bytes, Refusal> {
        let mut slice = vec![0; SLICE_BYTES];
        loop {
            if let Some(frame) = self.pipe.take_frames(1, longest).map_err(Refusal::finally)? {
                return Ok(frame);
            }
            self.stream.write_all_buf(&mut self.pipe.unsent).await?;
            let count @ 1.. = self.stream.read(&mut slice).await? else { return Err("the worker closed it".into()) };
            self.pipe.take_in(&slice[..count])?;
            tokio::task::yield_now().await;
        }
    }

    pub async fn say(&mut self, message: &ToWorker<'_>) -> io::Result<()> {
        self.pipe.say(message);
        self.stream.write_all_buf(&mut self.pipe.unsent).await
    }

    /// Tells the worker of a refusal, and passes the result on.
    async fn unless_refused<T>(&mut self, result: Result<T, Refusal>) -> Result<T, Refusal> {
        let refusal = match result {
            Ok(value) => return Ok(value),
            Err(refusal) => refusal,
        };
        self.end_with(&ToWorker::Refused { why: refusal.why.as_str().into(), is_final: refusal.is_final }).await;
        Err(refusal)
    }

    pub async fn end_with(&mut self, message: &ToWorker<'_>) {
        let ending = async {
            self.say(message).await?;
            self.stream.shutdown().await?;
            tokio::io::copy(&mut (&mut self.stream).take(4 * SLICE_BYTES as u64), &mut tokio::io::sink()).await
        };
        _ = timeout(LINGER, ending).await;
    }
}

/// Every message before a connection carries work has id 0.
pub(super) fn decode(frame: &[u8]) -> Result<ToNode<'_>, Refusal> {
    match Frame::split(frame, frame.len() - HEAD)? {
        Some((frame @ Frame { id: 0, .. }, _)) => Ok(frame.decode()?),
        _ => Err("no request is open".into()),
    }
}
