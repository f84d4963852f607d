//! A route that has no use for its body looks for a hang-up, as it does when it gives an order.

use std::{io::Write, net::TcpStream, sync::mpsc};

use tokio::sync::Notify;

use super::*;
use crate::{
    async_side::start_thread,
    ingress::{Door, Ingress},
    look_for_a_hang_up, socket,
};

const PATIENCE: Duration = Duration::from_secs(30);

/// `/keep` holds on to its body, and any other route drops it. The client sends as much as the sockets take.
fn goes_on(path: &str, length: usize, hangs_up: bool) -> bool {
    let listener = socket::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let request = format!("POST {path} HTTP/1.1\r\ncontent-length: {length}\r\n\r\n{}", " ".repeat(length));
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
    let (files, runtimes) =
        (crate::files::Files::new(1 << 20, &Default::default()), vec![start_thread("async", 0).unwrap()]);
    let credentials = Arc::new(|_: &hyper::HeaderMap| true);
    let door = Door { tls: None, credentials, runtimes, most_connections: 8, files, memory: 1 << 30 };
    let _ingress = Ingress::open(listener, door, service).unwrap();

    let acts = beginnings.recv_timeout(PATIENCE).unwrap();
    let _waiting = (!hangs_up).then_some(client);
    aim.notify_one();
    let outcome = acts.recv_timeout(PATIENCE);
    assert_ne!(outcome, Err(mpsc::RecvTimeoutError::Timeout));
    outcome.is_ok()
}

#[test]
fn a_hang_up_is_seen_behind_a_body_that_is_dropped_or_kept_unread() {
    for path in ["/drop", "/keep"] {
        assert!(goes_on(path, 40_000, false) && !goes_on(path, 40_000, true), "{path}");
    }
}

#[test]
#[should_panic(expected = "the route went on")] // Known issue: journal/bug-hung-up-order-acts.md
fn and_behind_more_than_the_socket_takes_in() {
    assert!(!goes_on("/keep", 16 << 20, true), "the route went on");
}
