//! Which requests go to direct routes, and that the others reach the service unharmed.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use http_body_util::BodyExt;

use super::{
    memory::{frame, requests},
    *,
};
use crate::ingress::{DirectRoutes, Incoming, WholeAnswer};

const MEMORY: usize = 64 << 20;
const DATA: u8 = 0;
const RESET: u8 = 3;
const END_STREAM: u8 = 1;

/// `/direct` answers at once, `/slow` after ten times the watchdog's timeout, and `/large` with a mebibyte. All else is declined.
#[derive(Default)]
struct Routes {
    offers: AtomicUsize,
}

impl DirectRoutes for Routes {
    fn begin(self: Arc<Self>, request: &Request<Bytes>) -> Option<(u32, WholeAnswer)> {
        self.offers.fetch_add(1, Relaxed);
        let echo = format!("<direct {}>", String::from_utf8_lossy(request.body()));
        let (wait, body) = match request.uri().path() {
            "/direct" => (Duration::ZERO, echo),
            "/slow" => (10 * TIMEOUT, echo),
            "/large" => (Duration::ZERO, "z".repeat(1 << 20)),
            _ => return None,
        };
        let answer = async move {
            let _open = self;
            sleep(wait).await;
            Response::new(body.into())
        };
        Some((0, Box::pin(answer)))
    }
}

struct Server {
    routes: Arc<Routes>,
    budget: Arc<Budget>,
    client: DuplexStream,
    serving: JoinHandle<()>,
}

impl Server {
    /// The service echoes a body, but at `/unread` it does not read it.
    fn new(guest: Option<Arc<Guest>>) -> Server {
        let service = service_fn(async |request: Request<Incoming>| {
            let is_read = request.uri() != "/unread";
            let body = if is_read { request.collect().await.unwrap().to_bytes() } else { Bytes::new() };
            Ok::<_, Infallible>(Response::new(format!("<service {}>", String::from_utf8_lossy(&body))))
        });
        let (routes, budget, (client, server)) =
            (Arc::<Routes>::default(), Budget::new(MEMORY), tokio::io::duplex(1 << 19));
        let serving = connection::serve(server, service, Some(routes.clone()), guest, budget.clone(), pending());
        Server { routes, budget, client, serving: tokio::spawn(serving) }
    }

    /// A connection of HTTP/1.1 that hyper has passed on.
    async fn passed_on() -> Server {
        let mut server = Server::new(None);
        assert_eq!(server.exchange(put("/direct", "1")).await, ["service 1"]);
        assert_eq!(server.exchange(put("/direct", "2")).await, ["direct 2"]);
        server
    }

    async fn send(&mut self, bytes: impl AsRef<[u8]>) {
        _ = self.client.write_all(bytes.as_ref()).await;
        sleep(Duration::from_millis(5)).await;
    }

    async fn receive(&mut self) -> String {
        let mut bytes = vec![];
        while let Ok(Ok(1..)) = timeout(Duration::from_millis(5), self.client.read_buf(&mut bytes)).await {}
        String::from_utf8_lossy(&bytes).into()
    }

    /// Gives the bodies of the answers that come at once.
    async fn exchange(&mut self, bytes: impl AsRef<[u8]>) -> Vec<String> {
        self.send(bytes).await;
        let text = self.receive().await;
        let bodies = text.split('<').filter_map(|rest| Some(rest.split_once('>')?.0.to_owned()));
        bodies.filter(|body| body.starts_with("direct") || body.starts_with("service")).collect()
    }

    fn open_routes(&self) -> usize {
        Arc::strong_count(&self.routes) - 1 - usize::from(!self.serving.is_finished())
    }
}

fn put(path: &str, body: &str) -> String {
    format!("PUT {path} HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

/// A new HTTP/2 connection with so many whole requests.
fn whole_requests(path: &str, count: u32) -> Vec<u8> {
    let opening = requests(path, 0);
    let head = requests(path, 1).split_off(opening.len() + frame(0, 0, 0, &[]).len());
    let whole = |stream| [frame(1, 4, stream, &head), frame(DATA, END_STREAM, stream, b"7")].concat();
    opening.into_iter().chain((0..count).flat_map(|number| whole(2 * number + 1))).collect()
}

#[tokio::test(start_paused = true)]
async fn requests_of_http1_are_answered_in_order_wherever_their_bytes_are_cut() {
    let chunked = "PUT /direct HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n1\r\nd\r\n0\r\n\r\n";
    let get = "GET /direct HTTP/1.1\r\n\r\n";
    let sent =
        [&put("/direct", "a"), &put("/other", "b"), &put("/direct", "c"), chunked, get, &put("/direct", "e")].concat();
    for cut in 0..sent.len() {
        let mut server = Server::passed_on().await;
        let answers = [server.exchange(&sent[..cut]).await, server.exchange(&sent[cut..]).await].concat();
        let bodies = Vec::from_iter(answers.iter().map(|answer| answer.split_once(' ').unwrap().1));
        assert_eq!(bodies, ["a", "b", "c", "d", "", "e"], "cut at {cut}");
        assert_eq!(server.budget.open_requests(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_body_that_its_route_left_unread_is_never_taken_for_a_request() {
    let inner = put("/direct", "smuggled");
    let sent = put("/unread", &inner);
    for cut in 0..sent.len() {
        let mut server = Server::passed_on().await;
        let answers = [server.exchange(&sent[..cut]).await, server.exchange(&sent[cut..]).await].concat();
        assert_eq!(answers, ["service "], "cut at {cut}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_whose_framing_is_in_any_doubt_is_not_offered() {
    let doubts = ["content-length: 1", "content-length: +1", "transfer-encoding: chunked", "expect: 100-continue"];
    for header in doubts.into_iter().chain(["connection: close", "upgrade: h2c"]) {
        let mut server = Server::passed_on().await;
        server.send(put("/direct", "3").replace("\r\n\r\n", &format!("\r\n{header}\r\n\r\n"))).await;
        assert_eq!(server.routes.offers.load(Relaxed), 1, "{header}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_direct_routes_never_serve_is_seldom_passed_on() {
    let mut server = Server::new(None);
    for _ in 0..300 {
        assert_eq!(server.exchange(put("/other", "1")).await, ["service 1"]);
    }
    assert!((1..=10).contains(&server.routes.offers.load(Relaxed)));
}

#[tokio::test(start_paused = true)]
async fn a_slow_direct_route_answers_a_client_that_has_half_closed() {
    let mut server = Server::passed_on().await;
    server.send(put("/slow", "3")).await;
    server.client.shutdown().await.unwrap();
    let mut answer = String::new();
    server.client.read_to_string(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.1 200 OK\r\ncontent-length: 10\r\ndate: ") && answer.ends_with("<direct 3>"));
}

#[tokio::test(start_paused = true)]
async fn a_client_of_direct_routes_that_is_silent_or_stops_reading_is_dropped() {
    for last in [String::new(), put("/large", "")] {
        let mut server = Server::passed_on().await;
        server.send(last).await;
        timeout(3 * TIMEOUT, server.serving).await.unwrap().unwrap();
        assert_eq!(server.budget.open_requests(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_http2_is_direct_only_if_its_body_has_come_in_one_frame() {
    assert_eq!(Server::new(None).exchange(whole_requests("/direct", 2)).await, ["direct 7"; 2]);
    assert_eq!(Server::new(None).exchange(whole_requests("/other", 1)).await, ["service 7"]);
    let mut server = Server::new(None);
    server.send([requests("/direct", 1), frame(DATA, 0, 1, b"be")].concat()).await;
    assert_eq!(server.exchange(frame(DATA, END_STREAM, 1, b"gun")).await, ["service begun"]);
}

#[tokio::test(start_paused = true)]
async fn a_reset_drops_its_direct_route_and_leaves_the_other_streams_waiting() {
    let mut server = Server::new(None);
    server.send(whole_requests("/slow", 3)).await;
    server.send(frame(RESET, 0, 3, &8u32.to_be_bytes())).await;
    assert_eq!((server.open_routes(), server.budget.open_requests()), (2, 2));
    sleep(10 * TIMEOUT).await;
    assert_eq!(server.exchange("").await, ["direct 7"; 2]);
    assert_eq!((server.open_routes(), server.budget.open_requests()), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn direct_requests_past_a_quarter_of_the_memory_are_refused() {
    let mut server = Server::new(None);
    for piece in whole_requests("/slow", 3_000).chunks(1_000) {
        server.send(piece).await;
    }
    assert!((1_500..=MEMORY / 4 / (8 << 10) + 40).contains(&server.open_routes()), "{}", server.open_routes());
    assert!(server.receive().await.contains("no memory for more open requests"));
    drop(server.client);
    server.serving.await.unwrap();
    assert_eq!(server.budget.open_requests(), 0);
}

#[tokio::test(start_paused = true)]
async fn large_direct_answers_that_are_not_read_close_their_connection() {
    let mut server = Server::new(None);
    server.send(whole_requests("/large", 100)).await;
    assert!(server.serving.is_finished());
}

#[tokio::test(start_paused = true)]
async fn an_unauthenticated_connection_is_offered_to_no_direct_route() {
    for sent in [whole_requests("/direct", 3), put("/direct", "7").repeat(3).into_bytes()] {
        let guest = Guest::new(Room::new(1).enter(), Arc::new(|_| None), ReadQueue::new(Handle::current()));
        let mut server = Server::new(Some(guest));
        assert_eq!(server.exchange(sent).await, ["service 7"; 3]);
    }
}
