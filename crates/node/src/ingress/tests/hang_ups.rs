//! A route that looks for a hang-up goes on only if there is none, whatever else its client has sent.

use std::{
    io::Write,
    net::{Shutdown, TcpStream},
    sync::mpsc,
};

use super::{
    strangers::{frame, preface},
    *,
};
use crate::{
    ingress::{Door, Ingress},
    lobby::Lobby,
    look_for_a_hang_up, socket,
};

const ORDER: &str = "POST / HTTP/1.1\r\n\r\n";

/// All is sent before the ingress opens, as to a machine that is frozen.
fn goes_on(sent: &[u8], hangs_up: bool) -> bool {
    let (listener, home) = (socket::listen(([127, 0, 0, 1], 0).into()).unwrap(), Lobby::start("home").unwrap());
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    client.write_all(sent).unwrap();
    if hangs_up {
        client.shutdown(Shutdown::Write).unwrap();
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
    let (files, runtimes) = (crate::files::Files::new(1 << 20, &Default::default()), vec![home.runtime().clone()]);
    let door =
        Door { tls: None, credentials: Arc::new(|_| true), runtimes, most_connections: 8, files, memory: 1 << 30 };
    let _ingress = Ingress::open(listener, door, service).unwrap();
    match news.recv_timeout(Duration::from_secs(60)) {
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

#[test]
fn and_a_reset_behind_other_frames() {
    let (order, reset) = (frame(1, 5, 1, b"\x83\x86\x84"), frame(3, 0, 1, &[0, 0, 0, 8]));
    let sent =
        [preface(1 << 16), order, frame(1, 5, 3, b"\x82\x86\x84"), frame(99, 0, 0, &[0; 1_000]).repeat(30)].concat();
    assert!(goes_on(&sent, false));
    assert!(!goes_on(&sent, true));
    assert!(!goes_on(&[sent, reset].concat(), false));
}
