//! A worker's loop: moves bytes between its sockets and its [`WorkerCore`], and runs the core's jobs.

use std::{
    collections::{BTreeMap, HashSet},
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use futures_util::future::{Either, select};
use tidewater_protocol::worker_core::{Closing, Progress, WorkerCore, WorkerEvent};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::{mpsc, oneshot, watch},
    task::{JoinSet, coop::unconstrained, spawn_blocking},
    time::{Interval, MissedTickBehavior, interval, sleep},
};

use super::{
    dialling::{Dialled, Dialler},
    overdue,
    polling::Polling,
};
use crate::Error;

/// How long a worker that is stopping waits for its open work. It then waits for the calls that are within their time limits.
const GRACE: Duration = Duration::from_secs(25);
/// And then so long, for their answers to be recorded.
const TIME_TO_RECORD: Duration = Duration::from_secs(5);
/// Counting ticks, and not time, spares the connections of a worker that was itself paused.
const MOST_SILENT_SECONDS: u32 = 10;
/// For so long, and to the end of an activation, replays keep the thread from its sockets.
const REPLAY_SLICE: Duration = Duration::from_millis(5);
const READ_BYTES: usize = 256 << 10;

enum News {
    Dialled(Dialled),
    Progress(Progress),
}

struct Connection {
    dialled: Dialled,
    silent_seconds: u32,
}

struct Worker {
    core: WorkerCore,
    dialler: Arc<Dialler>,
    /// `None` once the worker is stopping.
    dialling: Option<JoinSet<()>>,
    known_endpoints: HashSet<Option<String>>,
    connections: BTreeMap<u64, Connection>,
    next_number: u64,
    sender: mpsc::UnboundedSender<News>,
    news: mpsc::UnboundedReceiver<News>,
    seconds: Interval,
    buffer: Vec<u8>,
    refusal: Option<String>,
    polling: Option<Polling>,
    /// Each call holds a receiver until it has ended, or passed its time limit.
    timely_calls: watch::Sender<()>,
}

pub async fn serve(
    core: WorkerCore,
    dialler: Arc<Dialler>,
    poll: Option<Duration>,
    mut stop: oneshot::Receiver<()>,
) -> Result<(), Error> {
    let mut worker = Worker::new(core, dialler, poll.map(Polling::start));
    worker.dial(None);
    // A turn polls every socket, and tokio's budget would cut it short before it has written anything.
    unconstrained(poll_fn(|context| {
        worker.turn(context);
        if worker.refusal.is_some() { Poll::Ready(()) } else { Pin::new(&mut stop).poll(context).map(drop) }
    }))
    .await;

    worker.dialling = None;
    worker.core.drain();
    let timely_calls = worker.timely_calls.clone();
    let grace = async {
        sleep(GRACE).await;
        timely_calls.closed().await;
        sleep(TIME_TO_RECORD).await;
    };
    let drained = unconstrained(poll_fn(|context| {
        worker.turn(context);
        if worker.connections.is_empty() && worker.core.is_idle() { Poll::Ready(()) } else { Poll::Pending }
    }));
    if let Either::Right(_) = select(pin!(drained), pin!(grace)).await {
        tracing::warn!("stopping with work still open, which the nodes will take up elsewhere");
    }
    worker.refusal.map_or(Ok(()), |why| Err(Error::Refused(format!("the cluster has refused this worker: {why}"))))
}

impl Worker {
    fn new(core: WorkerCore, dialler: Arc<Dialler>, polling: Option<Polling>) -> Worker {
        let ((sender, news), mut seconds) = (mpsc::unbounded_channel(), interval(Duration::from_secs(1)));
        seconds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Worker {
            core: core.with_sliced_replays(),
            dialler,
            dialling: Some(JoinSet::new()),
            known_endpoints: HashSet::new(),
            connections: BTreeMap::new(),
            next_number: 0,
            sender,
            news,
            seconds,
            buffer: vec![0; READ_BYTES],
            refusal: None,
            polling,
            timely_calls: watch::Sender::default(),
        }
    }

    /// Does all that can be done now, but only a slice of the replays. The nodes' windows bound how much that is.
    fn turn(&mut self, context: &mut Context) {
        while let Poll::Ready(Some(news)) = self.news.poll_recv(context) {
            match news {
                News::Progress(progress) => self.core.advance(progress),
                News::Dialled(dialled) => {
                    self.next_number += 1;
                    self.core.open(self.next_number, dialled.endpoint.clone());
                    self.connections.insert(self.next_number, Connection { dialled, silent_seconds: 0 });
                }
            }
        }
        while self.seconds.poll_tick(context).is_ready() {
            self.connections.values_mut().for_each(|connection| connection.silent_seconds += 1);
        }
        let mut broken = vec![];
        for (&number, connection) in &mut self.connections {
            let has_ended =
                connection.read(context, &mut self.buffer, |bytes| self.core.receive(number, bytes)).is_ready();
            if has_ended || connection.silent_seconds > MOST_SILENT_SECONDS {
                broken.push(number);
            }
        }
        if self.core.take_has_had_request() {
            self.polling.iter_mut().for_each(Polling::note_request);
        }
        loop {
            self.core.take_output(|number, bytes| {
                let written = self.connections.get_mut(&number).map(|connection| connection.write(context, bytes));
                broken.extend(matches!(written, Some(Poll::Ready(Err(_)))).then_some(number));
            });
            let mut may_have_output = !broken.is_empty();
            for number in broken.drain(..) {
                self.connections.remove(&number);
                self.core.closed(number);
            }
            // A node's refusal can be read without the end of its stream, and the calls before it must not begin.
            let mut events = Vec::from_iter(std::iter::from_fn(|| self.core.next_event()));
            events.sort_by_key(|event| !matches!(event, WorkerEvent::Close { .. }));
            for event in events {
                may_have_output |= matches!(event, WorkerEvent::Close { .. });
                self.carry_out(event);
            }
            if !may_have_output {
                break;
            }
        }
        let slice_ends = Instant::now() + REPLAY_SLICE;
        if self.core.replay(|| Instant::now() < slice_ends) {
            context.waker().wake_by_ref();
        }
    }

    fn carry_out(&mut self, event: WorkerEvent) {
        let sender = self.sender.clone();
        let report = move |progress| _ = sender.send(News::Progress(progress));
        match event {
            // This process may have been frozen for so long that the call's run has ended, and has been undone.
            WorkerEvent::Call(job) if !self.connections.contains_key(&job.connection) => {
                report(job.unclear("its connection had closed"));
            }
            WorkerEvent::Call(job) => {
                let (timer, is_timely) = (sleep(job.time_limit), self.timely_calls.subscribe());
                let (span, heartbeat, tell) = (job.time_limit, job.heartbeats(), report.clone());
                let limit = async move {
                    timer.await;
                    while heartbeat().map(&tell).is_some() {
                        sleep(span).await;
                    }
                    drop(is_timely);
                };
                let (overdue, tell) = (job.overdue(), report.clone());
                let tell_of_items = report.clone();
                let call = overdue::until_ended(
                    limit,
                    move || tell(overdue()),
                    |timer| job.run_and_report(timer, tell_of_items),
                );
                tokio::spawn(async move { report(call.await) });
            }
            WorkerEvent::Step(job) => _ = spawn_blocking(move || job.run(report)),
            WorkerEvent::Endpoints(endpoints) => {
                endpoints.iter().for_each(|endpoint| self.dial(Some(endpoint.name.clone())));
                self.dialler.endpoints.send_replace(endpoints);
            }
            WorkerEvent::Close { connection, why } => {
                self.connections.remove(&connection);
                match why {
                    Closing::Bye => {}
                    Closing::Refused { why, is_final: true } => self.refusal = Some(why),
                    Closing::Refused { why, .. } => tracing::warn!("a node has refused this worker for now: {why}"),
                    Closing::Malformed(why) => tracing::warn!("closing a connection after a malformed frame: {why}"),
                }
            }
        }
    }

    fn dial(&mut self, endpoint: Option<String>) {
        if let Some(dialling) = &mut self.dialling
            && self.known_endpoints.insert(endpoint.clone())
        {
            let sender = self.sender.clone();
            let take = move |dialled| _ = sender.send(News::Dialled(dialled));
            dialling.spawn(self.dialler.clone().keep_connected(endpoint, take));
        }
    }
}

impl Connection {
    /// Ready only when the connection has ended.
    fn read(&mut self, context: &mut Context, buffer: &mut [u8], mut take: impl FnMut(&[u8])) -> Poll<io::Result<()>> {
        // TLS may hold bytes for which the socket had no room.
        _ = Pin::new(&mut self.dialled.stream).poll_flush(context)?;
        loop {
            let mut piece = ReadBuf::new(buffer);
            ready!(Pin::new(&mut self.dialled.stream).poll_read(context, &mut piece))?;
            if piece.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            self.silent_seconds = 0;
            take(piece.filled());
        }
    }

    /// Leaves what the socket has no room for.
    fn write(&mut self, context: &mut Context, bytes: &mut Vec<u8>) -> Poll<io::Result<()>> {
        while !bytes.is_empty() {
            match ready!(Pin::new(&mut self.dialled.stream).poll_write(context, bytes))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => drop(bytes.drain(..written)),
            }
        }
        Pin::new(&mut self.dialled.stream).poll_flush(context)
    }
}
