//! Slow clients, on connections in memory and in virtual time.

mod backlogs;
mod direct;
mod half_closes;
mod hang_ups;
mod memory;
mod spare_slots;
mod strangers;
mod unread_bodies;

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

use hyper::{Request, Response, service::service_fn};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream},
    runtime::Handle,
    task::JoinHandle,
    time::{sleep, timeout},
};

use super::{budget::Budget, connection, guest::Guest, read_queue::ReadQueue, watchdog::TIMEOUT};
use crate::net::preauth::Room;

/// `/slow` takes ten times the watchdog's timeout, and `/large` answers with more than the connection holds.
fn connect() -> (DuplexStream, JoinHandle<()>) {
    let service = service_fn(async |request: Request<_>| {
        if request.uri() == "/slow" {
            sleep(10 * TIMEOUT).await;
        }
        Ok::<_, Infallible>(Response::new("done".repeat(if request.uri() == "/large" { 10_000 } else { 1 })))
    });
    let (client, server) = tokio::io::duplex(1_024);
    (client, tokio::spawn(connection::serve(server, service, None, None, Budget::new(1 << 30), pending())))
}

async fn get(client: &mut DuplexStream, path: &str) -> String {
    client.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).await.unwrap();
    let mut reply = [0; 1_024];
    let length = client.read(&mut reply).await.unwrap();
    String::from_utf8_lossy(&reply[..length]).into()
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_silent_or_stops_reading_is_dropped() {
    let openings = ["", "PRI * HTTP", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "GET /large HTTP/1.1\r\n\r\n"];
    for opening in openings {
        let (mut client, serving) = connect();
        client.write_all(opening.as_bytes()).await.unwrap();
        timeout(3 * TIMEOUT, serving).await.expect(opening).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_dribbles_its_headers_is_dropped() {
    let (mut client, _) = connect();
    client.write_all(b"GET / HTTP/1.1\r\nslow: ").await.unwrap();
    let dribble = async {
        while client.write_all(b"z").await.is_ok() {
            sleep(Duration::from_secs(1)).await;
        }
    };
    timeout(2 * TIMEOUT, dribble).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn pings_keep_a_clients_connection_open_but_not_a_strangers() {
    for is_proved in [false, true] {
        let guest = Guest::new(
            Room::new(1).enter(),
            Arc::new(move |_| is_proved.then_some(0)),
            ReadQueue::new(Handle::current()),
        );
        let service = service_fn(async |_| Ok::<_, Infallible>(Response::new(String::new())));
        let (mut client, server) = tokio::io::duplex(1 << 20);
        let serving =
            tokio::spawn(connection::serve(server, service, None, Some(guest), Budget::new(1 << 30), pending()));
        client.write_all(&memory::requests("/", 1)).await.unwrap();
        for _ in 0..13 {
            _ = client.write_all(&memory::frame(6, 0, 0, &[0; 8])).await;
            sleep(TIMEOUT / 6).await;
        }
        assert_eq!(serving.is_finished(), !is_proved);
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_poll_and_an_occasional_client_are_left_alone() {
    let (mut client, _) = connect();
    assert!(get(&mut client, "/slow").await.ends_with("done"));
    for _ in 0..10 {
        sleep(TIMEOUT - Duration::from_secs(1)).await;
        assert!(get(&mut client, "/").await.ends_with("done"));
    }
}

#[tokio::test(start_paused = true)]
async fn endless_headers_are_refused() {
    let (mut client, _) = connect();
    let head = format!("GET / HTTP/1.1\r\nlong: {}\r\n\r\n", "z".repeat(1 << 20));
    assert!(client.write_all(head.as_bytes()).await.is_err());
}
