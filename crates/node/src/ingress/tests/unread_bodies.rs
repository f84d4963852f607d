//! A route that has no use for its body looks for a hang-up, as it does when it gives an order.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    sync::{
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
};

use tokio::sync::Notify;

use super::*;
use crate::{
    ingress::{Door, Ingress},
    look_for_a_hang_up,
    net::socket,
    runtime::async_side::start_thread,
};

const PATIENCE: Duration = Duration::from_secs(30);

fn post(path: &str, version: &str, length: usize) -> String {
    format!("POST {path} HTTP/{version}\r\ncontent-length: {length}\r\n\r\n{}", " ".repeat(length))
}

fn door() -> Door {
    let (files, runtimes) =
        (crate::net::open_files::Files::new(1 << 20, &Default::default()), vec![start_thread("async", 0).unwrap()]);
    let credentials = Arc::new(|_: &hyper::HeaderMap| Some(0));
    Door { tls: None, direct: None, credentials, runtimes, most_connections: 8, files, memory: 1 << 30 }
}

fn goes_on(path: &str, length: usize, hangs_up: bool) -> bool {
    send(&post(path, "1.1", length), hangs_up).0
}

/// `/keep` holds on to its body, and any other route drops it. The client sends as much as the sockets take.
/// Gives whether the first route went on, and what a client that stayed has heard by the end of an answer's head.
fn send(request: &str, hangs_up: bool) -> (bool, String) {
    let listener = socket::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    client.set_nonblocking(true).unwrap();
    _ = client.write_all(request.as_bytes());

    let (aim, (began, beginnings)) = (Arc::new(Notify::new()), mpsc::channel());
    let awaited = aim.clone();
    let service = service_fn(move |request: Request<_>| {
        let (aim, (act, acts)) = (awaited.clone(), mpsc::channel());
        _ = began.send(acts);
        async move {
            let _kept = (request.uri() == "/keep").then_some(request);
            aim.notified().await;
            look_for_a_hang_up().await;
            _ = act.send(());
            Ok::<_, Infallible>(Response::new(String::new()))
        }
    });
    let _ingress = Ingress::open(listener, door(), service).unwrap();

    let acts = beginnings.recv_timeout(PATIENCE).unwrap();
    let waiting = (!hangs_up).then_some(client);
    aim.notify_one();
    let outcome = acts.recv_timeout(PATIENCE);
    assert_ne!(outcome, Err(mpsc::RecvTimeoutError::Timeout));
    let mut heard = vec![];
    if let Some(mut client) = waiting {
        client.set_nonblocking(false).unwrap();
        let mut byte = [0];
        while !heard.ends_with(b"GMT\r\n\r\n") && client.read_exact(&mut byte).is_ok() {
            heard.extend(byte);
        }
    }
    (outcome.is_ok(), String::from_utf8(heard).unwrap())
}

#[test]
fn a_hang_up_is_seen_behind_a_body_that_is_dropped_or_kept_unread() {
    for path in ["/drop", "/keep"] {
        assert!(goes_on(path, 40_000, false) && !goes_on(path, 40_000, true), "{path}");
    }
}

#[test]
fn and_behind_more_than_the_socket_takes_in() {
    assert!(!goes_on("/keep", 16 << 20, true), "the route went on");
}

#[test]
fn be_that_a_dropped_body_or_further_requests() {
    assert!(!goes_on("/drop", 16 << 20, true));
    assert!(!send(&(post("/", "1.1", 0) + &post("/", "1.1", 16 << 20)), true).0);
}

#[test]
fn a_client_that_is_still_there_is_answered_however_much_it_has_yet_to_send() {
    let pipelined = post("/", "1.1", 0) + &post("/", "1.1", 16 << 20);
    for request in [post("/keep", "1.1", 16 << 20), post("/drop", "1.1", 16 << 20), pipelined] {
        let (went_on, heard) = send(&request, false);
        assert!(went_on && heard.starts_with("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\n"), "{heard}");
    }
}

/// Until something is written to it, this client looks like one that has hung up behind its full socket.
#[test]
#[should_panic(expected = "an unasked interim response")] // Known issue: journal/bugs/hung-up-order-acts.md
fn an_order_with_a_long_pipeline_behind_it_gets_no_interim_response() {
    let (went_on, heard) = send(&(post("/", "1.1", 0) + &post("/", "1.1", 16 << 20)), false);
    assert!(went_on);
    assert!(heard.starts_with("HTTP/1.1 200 OK"), "it got an unasked interim response: {heard}");
}

#[test]
fn and_hears_nothing_else_unless_much_is_unread() {
    assert!(send(&post("/keep", "1.1", 20_000), false).1.starts_with("HTTP/1.1 200 OK\r\n"));
}

#[test]
fn http_1_0_has_no_way_to_ask_so_the_route_is_dropped() {
    assert_eq!(send(&post("/keep", "1.0", 16 << 20), false), (false, String::new()));
    assert!(send(&post("/keep", "1.0", 20_000), false).0);
}

/// The next request always comes before the answer, so the socket is never found empty. Nor is it ever nearly full.
#[test]
fn a_client_that_keeps_a_little_ahead_is_never_asked_after() {
    const COUNT: usize = 60;
    let listener = socket::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let next = post("/", "1.1", 1_000) + "\r\n";
    client.set_nodelay(true).and_then(|()| client.set_read_timeout(Some(PATIENCE))).unwrap();
    client.write_all(next.as_bytes()).unwrap();

    let (sender, sent) = (client.try_clone().unwrap(), AtomicUsize::new(1));
    let service = Arc::new(service_fn(move |_| {
        if sent.fetch_add(1, Relaxed) < COUNT {
            (&sender).write_all(next.as_bytes()).unwrap();
        }
        async {
            look_for_a_hang_up().await;
            Ok::<_, Infallible>(Response::new(String::new()))
        }
    }));
    let _ingress = Ingress::open(listener, door(), service).unwrap();

    let lines = BufReader::new(&client).lines().map(Result::unwrap);
    let statuses: Vec<_> = lines.filter(|line| line.starts_with("HTTP")).take(COUNT).collect();
    assert_eq!(statuses, ["HTTP/1.1 200 OK"; COUNT]);
}
