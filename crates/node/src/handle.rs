//! The way into a running node, from any thread.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures_util::FutureExt;
use parking_lot::Mutex;
use tidewater_protocol::{
    Layout, NodeId, Offence, Quarantine, Request, Response, Router, RunOrder, ShardId, ShardRequest, ThreadId,
    Unavailable,
    application::question_in_signal,
    visit::{Doorway, Errand},
};
use tokio::sync::oneshot;

use crate::{
    Counters, Topology,
    cluster::{announcing::Announcer, topology::Shapes},
    ingress::requester,
    memory::transit::Transit,
    metrics::refusals::Refusals,
    net::workers::directory::Directory,
    overload,
    runtime::{
        async_side::{Reply, look_for_a_hang_up},
        clock::Clock,
        mailbox::{Envelope, ForMain, Mailbox, Mailboxes},
        reply,
    },
    watchdog::route_post::RoutePost,
};

/// About as long as the thread itself would have let a request wait.
const PATIENCE_WITH_A_STALL: Duration = Duration::from_secs(5);

/// An order needs a new aim whenever its run is replayed just before it arrives.
const MOST_AIMS: usize = 3;
const AGE_MARGIN: Duration = Duration::from_micros(RunOrder::AGE_MARGIN);

#[derive(Clone)]
pub struct Handle(pub(crate) Arc<Shared>);

/// What all of a process's threads share. It outlasts the boots of the node.
pub(crate) struct Shared {
    pub router: Arc<Router>,
    pub mailboxes: Mailboxes,
    pub shapes: Shapes,
    pub announcer: Announcer,
    pub refusals: Refusals,
    requests: Arc<Transit>,
    pub clock: Clock,
    /// The ingress needs it before the first boot, or a client's retry could bring the node down again.
    pub quarantine: Arc<Quarantine>,
    /// Of the threads that have run the application's routes.
    pub route_posts: Mutex<Vec<RoutePost>>,
    pub founded_cluster: OnceLock<String>,
    pub decommissioned: Mutex<BTreeSet<NodeId>>,
    pub claimed_addresses: Mutex<Vec<(NodeId, SocketAddr)>>,
    pub workers: Directory,
    node: NodeId,
    pub is_leaving: AtomicBool,
    /// Set as the node leaves: requests that are so old time out.
    last_patience: OnceLock<Duration>,
}

impl Handle {
    pub(crate) fn new(
        node: NodeId,
        shape: Topology,
        threads: usize,
        memory: usize,
        runs_workflows: impl Fn(&str) -> bool,
    ) -> Handle {
        Handle::with_router(node, Router::new(&shape.layout, node, threads, runs_workflows), shape, memory)
    }

    pub(crate) fn with_router(node: NodeId, router: Router, shape: Topology, memory: usize) -> Handle {
        let router = Arc::new(router);
        let mailboxes = Mailboxes::new(router.threads().len());
        let (refusals, quarantine, route_posts) = Default::default();
        Handle(Arc::new(Shared {
            router,
            mailboxes,
            shapes: Shapes::new(shape),
            announcer: Announcer::default(),
            refusals,
            requests: Transit::of_requests(memory),
            clock: Clock::start(),
            quarantine,
            route_posts,
            decommissioned: Mutex::default(),
            claimed_addresses: Mutex::default(),
            founded_cluster: OnceLock::new(),
            workers: Directory::default(),
            node,
            is_leaving: AtomicBool::new(false),
            last_patience: OnceLock::new(),
        }))
    }

    /// Answers in bounded time.
    pub async fn request(&self, request: Request) -> Response {
        let request = match request {
            Request::Shard(ShardId::COORDINATOR, request) => {
                Request::Shard(ShardId::COORDINATOR, request.with_need_of_aim())
            }
            request => request,
        };
        if matches!(request, Request::Shard(_, ShardRequest::Order { .. } | ShardRequest::AimedDrain { .. })) {
            return self.counted(Box::pin(self.give_order(request)).await);
        }
        self.counted(self.pass_on(request).await)
    }

    /// It is aimed here, in the future that is dropped when its client hangs up. Without an aim it can never act.
    async fn give_order(&self, mut order: Request) -> Response {
        let began = Instant::now();
        // A look for a hang-up shows that the client still waited after the aim was made. So does an aim that the client has
        // sent itself, and a question is thus spared the look and a trip to its home.
        if let Some(aim) = requester::clients_aim().filter(|_| is_question(&order)) {
            order = order.aimed(aim);
        }
        for _ in 0..=MOST_AIMS {
            let (aim, since_refusal) = match self.pass_on(order.clone()).await {
                Response::TakeAim(aim) => (aim, None),
                Response::TakeAimAfterRefusal { aim, since } => (aim, Some(Duration::from_micros(since))),
                refusal @ (Response::NotFound | Response::Answer(Err(_))) => return told_to_the_route(refusal),
                response => return response,
            };
            if !requester::may_use(aim) {
                return Response::TakeAim(aim);
            }
            let aimed = Instant::now();
            look_for_a_hang_up().await;
            let arrived = requester::start_of_try().map_or(began, |it| it.min(began));
            if since_refusal.is_some_and(|since| aimed - arrived > since + AGE_MARGIN) {
                break;
            }
            if let Request::Shard(_, ShardRequest::Order { order, .. }) = &mut order
                && let RunOrder::Supersede { age, .. } = &mut **order
            {
                *age = arrived.elapsed().as_micros() as u64;
            }
            order = order.aimed(aim);
        }
        told_to_the_route(Response::Unavailable(Unavailable::TimedOut))
    }

    fn counted(&self, response: Response) -> Response {
        overload::count(&response);
        if let Response::Unavailable(why) = response {
            self.0.refusals.count(why, Instant::now());
        }
        response
    }

    /// It sends at once, so that the future does not carry the request.
    fn pass_on(&self, request: Request) -> impl Future<Output = Response> {
        let token = requester::token();
        let waiting = self.0.requests.take_request(&request, token).ok_or(Unavailable::Overloaded).and_then(|load| {
            let ((reply, response), thread) = (Reply::new(load, token), self.thread_for(&request));
            let request = match (request, token) {
                (Request::Shard(shard, request), Some(token)) => Request::WithToken { token, shard, request },
                (request, _) => request,
            };
            Ok((self.post(thread, Envelope::Request(request, reply))?, response))
        });
        self.wait(waiting).map(|answer| answer.map_or_else(Response::Unavailable, |(response, _)| response))
    }

    /// Gives the mailbox that took it, which is the main thread's if that thread is stalled.
    fn post(&self, thread: ThreadId, envelope: Envelope) -> Result<&Mailbox, Unavailable> {
        let mailboxes = [thread, ThreadId::MAIN].map(|thread| self.0.mailboxes.of(thread));
        let mailbox = mailboxes.into_iter().find(|it| !it.progress.is_stalled.load(Relaxed));
        let mailbox = mailbox.ok_or(Unavailable::NodeDown)?;
        mailbox.ask(envelope).map(|()| mailbox)
    }

    /// The main thread passes on requests for other nodes, since no slow code holds it up, for as long as it has the time.
    fn thread_for(&self, request: &Request) -> ThreadId {
        match request {
            Request::Shard(shard, _) if self.0.mailboxes.needs_main_thread_relief() => self.0.router.thread_of(*shard),
            _ => self.0.router.thread_for(request),
        }
    }

    /// It uses no timer, since an application's own threads may have none.
    async fn wait<T>(&self, posted: Result<(&Mailbox, oneshot::Receiver<T>), Unavailable>) -> Result<T, Unavailable> {
        let ((mailbox, mut answer), asked) = (posted?, Instant::now());
        loop {
            tokio::select! {
                biased;
                answer = &mut answer => return answer.map_err(|_| Unavailable::NodeDown),
                () = mailbox.progress.stall.notified() => {
                    if asked.elapsed() >= *self.0.last_patience.get().unwrap_or(&PATIENCE_WITH_A_STALL) {
                        return Err(Unavailable::TimedOut);
                    }
                }
            }
        }
    }

    /// Has the requests that have been open for so long time out, so that their routes can answer before the process ends.
    pub(crate) fn end_waits(&self, older_than: Duration) {
        self.0.last_patience.get_or_init(|| older_than);
        self.0.router.threads().for_each(|thread| self.0.mailboxes.of(thread).progress.stall.notify_waiters());
    }

    /// Every node's counters in the layout's order, with `None` for a node that does not answer within a second.
    pub async fn counters(&self) -> Result<Vec<Option<Counters>>, Unavailable> {
        self.ask(ForMain::CounterPoll).await
    }

    /// What the application's code did on this errand, if that has lately cost some node its process.
    pub fn offence_on(&self, errand: Errand) -> Option<Offence> {
        let Shared { quarantine, clock, .. } = &*self.0;
        quarantine.refusal_of(errand, clock.now()).map(|ruling| ruling.offence)
    }

    /// Has the watchdog hold this errand to account for whatever the thread does, until the result is dropped.
    pub fn visit(&self, errand: Errand) -> impl Sized + use<> {
        if Doorway::of_this_thread().is_none() {
            self.0.route_posts.lock().push(RoutePost::of_this_thread());
        }
        errand.visit()
    }

    /// This node's place in the layout.
    pub fn id(&self) -> NodeId {
        self.0.node
    }

    /// Whether the node has been told to stop or restart.
    pub fn is_leaving(&self) -> bool {
        self.0.is_leaving.load(Relaxed)
    }

    /// The newest that this node knows.
    pub fn shape(&self) -> Arc<Topology> {
        self.0.shapes.newest()
    }

    /// The services, shards and nodes of the newest layout. It lacks manifests and tokens, and its version ignores them.
    pub fn placement(&self) -> &Layout {
        self.0.shapes.placement()
    }

    /// The cluster's id, once this node knows that it has been founded. Until then its shape is only a draft.
    pub fn founded_cluster(&self) -> Option<&str> {
        self.0.founded_cluster.get().map(String::as_str)
    }

    /// The nodes that this node knows to be decommissioned.
    pub fn decommissioned(&self) -> BTreeSet<NodeId> {
        self.0.decommissioned.lock().clone()
    }

    /// Where each node last ran, as far as this one has heard. The cluster file may say otherwise.
    pub fn claimed_addresses(&self) -> Vec<(NodeId, SocketAddr)> {
        self.0.claimed_addresses.lock().clone()
    }

    /// Makes a shape that the coordinator has agreed to this node's, and through it every node's.
    pub(crate) async fn adopt(&self, shape: Topology) -> Result<(), Unavailable> {
        self.ask(|reply| ForMain::Adopt(Box::new(shape), reply)).await
    }

    /// Tells the node of each other machine that these places give another host than it knows. Between boots that is lost.
    pub fn take_new_hosts(&self, places: &[crate::Place]) {
        let shape = self.shape();
        let own = &shape.places[usize::from(self.id().0)].machine;
        let pairs = shape.layout.node_ids().zip(shape.places.iter().zip(places));
        let moved = pairs.filter(|(_, (known, place))| place.machine != *own && place.host() != known.host());
        let moved = Vec::from_iter(moved.map(|(node, (_, place))| (node, place.clone())));
        if !moved.is_empty() {
            self.0.mailboxes.of(ThreadId::MAIN).post_to_any_boot(Envelope::ForMain(ForMain::NewHosts(moved)));
        }
    }

    /// Orders each of these nodes to restart, if its process is still the one with that `started_micros`.
    pub async fn restart(&self, nodes: Vec<(NodeId, u64)>) -> Result<(), Unavailable> {
        self.ask(|reply| ForMain::Restart(nodes, reply)).await
    }

    async fn ask<T>(&self, envelope: impl FnOnce(reply::Sender<T>) -> ForMain) -> Result<T, Unavailable> {
        let (reply, answer) = reply::channel();
        let posted = self.post(ThreadId::MAIN, Envelope::ForMain(envelope(reply)));
        self.wait(posted.map(|mailbox| (mailbox, answer))).await
    }
}

fn is_question(order: &Request) -> bool {
    let Request::Shard(_, request) = order else { return false };
    matches!(request.run_order(), Some(RunOrder::Signal { name, .. }) if question_in_signal(name).is_some())
}

fn told_to_the_route(refusal: Response) -> Response {
    requester::note_refusal();
    refusal
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Question, ServicePlan, Until, Workflow};

    use super::*;
    use crate::runtime::{async_side::start_thread, mailbox::Mail};

    const MEMORY: usize = 64 << 20;

    static BUY: Workflow<(), ()> = Workflow::new("shop", "buy");
    static FILE: Workflow<String, ()> = Workflow::new("shop", "file");

    fn ingress() -> Handle {
        let shop = ServicePlan { name: "shop".into(), shards: 1, nodes: 1, beside: None };
        let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[shop]).unwrap();
        Handle::new(NodeId(0), Topology { layout, places: vec![] }, 1, MEMORY, |_| true)
    }

    async fn next_request(handle: &Handle) -> (ShardRequest, Reply) {
        let mut mail = Mail::default();
        while mail.is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
            assert!(handle.0.mailboxes.of(ThreadId::MAIN).collect(1, [], &mut mail));
        }
        let Some(Envelope::Request(Request::Shard(_, request), reply)) = mail.next(|| true) else { unreachable!() };
        (request, reply)
    }

    #[tokio::test(start_paused = true)]
    async fn an_order_is_aimed_only_while_its_client_waits() {
        let handle = ingress();
        handle.0.mailboxes.open_for(Some(1));
        let aim = tidewater_protocol::codec::decode(&[0; 32]).unwrap();
        let cancel = || handle.request(BUY.cancel(&handle.shape().layout, "id"));
        let home = async {
            next_request(&handle).await.1.send(Response::TakeAim(aim));
            let (ShardRequest::Order { aim: taken, .. }, reply) = next_request(&handle).await else { unreachable!() };
            assert_eq!(taken, Some(aim));
            reply.send(Response::Done);
        };
        assert_eq!(tokio::join!(cancel(), home).0, Response::Done);

        let patience = Duration::from_secs(1);
        assert!(tokio::time::timeout(patience, cancel()).await.is_err());
        next_request(&handle).await.1.send(Response::TakeAim(aim));
        assert!(tokio::time::timeout(patience, next_request(&handle)).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_question_goes_to_its_home_with_its_clients_aim_and_never_with_another() {
        let handle = ingress();
        handle.0.mailboxes.open_for(Some(1));
        let [sent, newer] = [0, 1].map(|byte| tidewater_protocol::codec::decode(&[byte; 32]).unwrap());
        let question = BUY.ask(&handle.shape().layout, "id", &Question::<(), ()>::new("when"), "1", &());
        let asking = requester::with_clients_aim("000000".into(), handle.request(question));
        let home = async {
            let (ShardRequest::Order { aim, .. }, reply) = next_request(&handle).await else { unreachable!() };
            assert_eq!(aim, Some(sent));
            reply.send(Response::TakeAim(newer));
        };
        assert_eq!(tokio::join!(asking, home).0, (Response::TakeAim(newer), Some("010101".into())));
    }

    #[test]
    fn nor_if_the_aim_comes_before_its_thread_has_heard_of_the_hang_up() {
        let (handle, (told, heard)) = (ingress(), std::sync::mpsc::channel());
        handle.0.mailboxes.open_for(Some(1));
        start_thread("async", 0).unwrap().spawn(async move {
            let take_mail = || {
                let mut mail = Mail::default();
                assert!(handle.0.mailboxes.of(ThreadId::MAIN).collect(1, [], &mut mail));
                mail.next(|| true)
            };
            let mut order = Box::pin(handle.request(BUY.cancel(&handle.shape().layout, "id")));
            assert!((&mut order).now_or_never().is_none());
            let Some(Envelope::Request(_, reply)) = take_mail() else { unreachable!() };
            reply.send(Response::TakeAim(tidewater_protocol::codec::decode(&[0; 32]).unwrap()));
            let (connection, _) = tokio::net::UnixStream::pair().unwrap();
            tokio::select! {
                biased;
                _ = connection.readable() => {}
                _ = order => {}
            }
            told.send(take_mail().is_none())
        });
        assert_eq!(heard.recv_timeout(Duration::from_secs(10)), Ok(true));
    }

    #[test]
    fn a_node_that_leaves_ends_long_waits_but_not_a_request_that_has_just_been_sent() {
        for (older_than, ending) in
            [(Duration::ZERO, Some(Response::Unavailable(Unavailable::TimedOut))), (Duration::MAX, None)]
        {
            let handle = ingress();
            handle.0.mailboxes.open_for(Some(1));
            let mut look = Box::pin(handle.request(BUY.look(handle.placement(), "id", Until::Accepted)));
            assert_eq!((&mut look).now_or_never(), None);
            handle.end_waits(older_than);
            assert_eq!(look.now_or_never(), ending);
        }
    }

    #[test]
    fn large_requests_count_until_they_are_answered_though_their_clients_have_hung_up() {
        let handle = ingress();
        handle.0.mailboxes.open_for(Some(1));
        let send_and_hang_up = |bytes| {
            let start = FILE.start(&handle.shape().layout, "id", &"z".repeat(bytes), Until::Ended);
            handle.request(start).now_or_never()
        };
        let taken = (0..200).take_while(|_| send_and_hang_up(64 << 10).is_none()).count();
        assert_eq!(taken, MEMORY / 8 / (64 << 10));
        assert_eq!(send_and_hang_up(64 << 10), Some(Response::Unavailable(Unavailable::Overloaded)));
        assert_eq!(send_and_hang_up(100), None, "a small one still gets in");
        let other_token = requester::on_behalf_of(Some(1), async { send_and_hang_up(64 << 10) });
        assert_eq!(other_token.now_or_never(), Some(None), "and so does another token's");

        assert!(handle.0.mailboxes.of(ThreadId::MAIN).collect(1, [], &mut Mail::default()));
        assert_eq!(send_and_hang_up(64 << 10), None);
    }
}
