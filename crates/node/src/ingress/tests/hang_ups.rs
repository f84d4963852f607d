//! A route that looks for a hang-up goes on only if there is none, whatever else its client has sent.

use std::{
    io::Write,
    net::{Shutdown, TcpStream},
    sync::mpsc,
    time::Instant,
};

use super::{
    strangers::{frame, preface},
    *,
};
use crate::{
    ingress::{Door, Ingress},
    look_for_a_hang_up,
    net::{preauth::PreauthPool, socket},
};

const ORDER: &str = "POST / HTTP/1.1\r\n\r\n";

/// All is sent before the ingress opens, as to a machine that is frozen.
fn goes_on(sent: &[u8], hangs_up: bool) -> bool {
    goes_on_before(sent, hangs_up, None)
}

/// The client then sends `flood` over and over, faster than the connection's thread reads.
fn goes_on_before(sent: &[u8], hangs_up: bool, flood: Option<Vec<u8>>) -> bool {
    let (listener, home) = (socket::listen(([127, 0, 0, 1], 0).into()).unwrap(), PreauthPool::start("home").unwrap());
    // As a socket grows to be in use. A new one holds no more than one turn reads.
    socket2::SockRef::from(&listener).set_recv_buffer_size(2 << 20).unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    client.write_all(sent).unwrap();
    let patience = Instant::now() + Duration::from_secs(60);
    while socket::unacknowledged(&client).is_ok_and(|bytes| bytes > 0) {
        assert!(Instant::now() < patience, "the socket did not take it all in");
        std::thread::sleep(Duration::from_millis(1));
    }
    if hangs_up {
        client.shutdown(Shutdown::Write).unwrap();
    }
    if let Some(flood) = flood {
        let mut client = client.try_clone().unwrap();
        client.write_all(&flood).unwrap();
        std::thread::spawn(move || while client.write_all(&flood).is_ok() {});
        home.runtime().spawn(std::future::poll_fn(|context| {
            std::thread::sleep(Duration::from_millis(2));
            context.waker().wake_by_ref();
            std::task::Poll::<()>::Pending
        }));
    }
    let (went_on, news) = mpsc::channel();
    let went_on = Arc::new(parking_lot::Mutex::new(Some(went_on)));
    let service = service_fn(move |_| {
        let went_on = went_on.lock().take();
        if went_on.is_none() {
            // A further request holds the connection up, as a crowded machine would.
            std::thread::sleep(Duration::from_millis(50));
        }
        async move {
            if let Some(went_on) = went_on {
                look_for_a_hang_up().await;
                went_on.send(()).unwrap();
            }
            Ok::<_, Infallible>(Response::new(String::new()))
        }
    });
    let (files, runtimes) =
        (crate::net::open_files::Files::new(1 << 20, &Default::default()), vec![home.runtime().clone()]);
    let door = Door {
        tls: None,
        direct: None,
        credentials: Arc::new(|_| Some(0)),
        runtimes,
        most_connections: 8,
        files,
        memory: 1 << 30,
    };
    let _ingress = Ingress::open(listener, door, service).unwrap();
    // A flood ends the look by its bytes, which the slowed thread takes about a minute to read.
    match news.recv_timeout(Duration::from_secs(600)) {
        Err(mpsc::RecvTimeoutError::Timeout) => panic!("the route neither went on nor was dropped"),
        news => news.is_ok(),
    }
}

#[test]
fn a_hang_up_is_seen_behind_an_empty_line_or_a_further_request() {
    for behind in ["", "\r\n", "GET / HTTP/1.1\r\n\r\n"] {
        let sent = format!("{ORDER}{behind}");
        assert!(goes_on(sent.as_bytes(), false));
        assert!(!goes_on(sent.as_bytes(), true), "it was missed behind {behind:?}");
    }
}

#[test]
fn and_behind_a_body_that_the_route_does_not_read() {
    let sent = format!("POST / HTTP/1.1\r\ncontent-length: 30000\r\n\r\n{}", " ".repeat(30_000));
    assert!(goes_on(sent.as_bytes(), false));
    assert!(!goes_on(sent.as_bytes(), true));
}

fn an_order_and_other_frames(count: usize) -> Vec<u8> {
    let (order, other) = (frame(1, 5, 1, b"\x83\x86\x84"), frame(1, 5, 3, b"\x82\x86\x84"));
    [preface(1 << 16), order, other, frame(99, 0, 0, &[0; 1_000]).repeat(count)].concat()
}

#[test]
fn and_a_reset_behind_other_frames() {
    let sent = an_order_and_other_frames(30);
    assert!(goes_on(&sent, false));
    assert!(!goes_on(&sent, true));
    assert!(!goes_on(&[sent, frame(3, 0, 1, &[0, 0, 0, 8])].concat(), false));
}

#[test]
fn and_behind_more_of_them_than_one_turn_reads() {
    assert!(!goes_on(&[an_order_and_other_frames(160), frame(3, 0, 1, &[0, 0, 0, 8])].concat(), false));
}

#[test]
fn a_connection_that_never_catches_up_holds_no_route_for_ever() {
    let sent = [preface(1 << 16), frame(1, 5, 1, b"\x83\x86\x84")].concat();
    let flood = frame(99, 0, 0, &[0; 16_000]).repeat(16);
    assert!(goes_on_before(&sent, false, Some(flood)));
}
