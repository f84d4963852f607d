//! A client that half-closes is answered, and one that has left frees what it held.

use std::future::poll_fn;

use crate::Incoming;
use http_body_util::BodyExt;
use tokio::time::Instant;

use super::*;
use crate::ingress::half_close::{GRACE, note_body_pending};

const LARGE_BYTES: usize = 100_000;

/// Gives all that the client reads, pausing before each read, and how long the connection lasted.
async fn half_close_after(request: &str, pause: Duration) -> (String, Duration) {
    let service = service_fn(async |request: Request<Incoming>| {
        let (head, body) = request.into_parts();
        let mut reading = std::pin::pin!(body.collect());
        let read = poll_fn(|context| {
            let poll = reading.as_mut().poll(context);
            poll.is_pending().then(note_body_pending);
            poll
        });
        let answer = match (read.await, head.uri.path()) {
            (Err(_), _) => "cut short".into(),
            (_, "/never") => pending().await,
            (_, "/large") => "z".repeat(LARGE_BYTES),
            _ => {
                sleep(GRACE / 2).await;
                "done".to_owned()
            }
        };
        Ok::<_, Infallible>(Response::new(answer))
    });
    let guest = Guest::new(Room::new(1).enter(), Arc::new(|_| Some(0)), ReadQueue::new(Handle::current()));
    let ((mut client, server), line) = (tokio::io::duplex(1_024), guest.line.clone());
    client.write_all(request.as_bytes()).await.unwrap();
    client.shutdown().await.unwrap();
    let serving = tokio::spawn(line.carry(connection::serve(
        server,
        service,
        None,
        Some(guest),
        Budget::new(1 << 30),
        pending(),
    )));
    let (began, mut heard) = (Instant::now(), vec![]);
    while client.read_buf(&mut heard).await.unwrap() > 0 {
        sleep(pause).await;
    }
    serving.await.unwrap();
    (String::from_utf8(heard).unwrap(), began.elapsed())
}

#[tokio::test(start_paused = true)]
async fn every_request_before_a_half_close_is_answered_and_the_connection_then_ends() {
    let sized = "PUT / HTTP/1.1\r\ncontent-length: 2\r\n\r\n{}";
    let chunked = "PUT / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n";
    for (request, count) in [("GET / HTTP/1.0\r\n\r\n", 1), (sized, 1), (chunked, 1), (sized, 3)] {
        let (heard, lasted) = half_close_after(&request.repeat(count), Duration::ZERO).await;
        assert_eq!((heard.matches("done").count(), lasted), (count, GRACE / 2 * count as u32), "{request}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_that_has_half_closed_gets_all_of_a_large_answer() {
    let (heard, _) = half_close_after("GET /large HTTP/1.1\r\n\r\n", GRACE / 2).await;
    assert_eq!(heard.matches('z').count(), LARGE_BYTES);
}

#[tokio::test(start_paused = true)]
async fn a_route_that_never_answers_is_dropped_after_its_client_has_closed() {
    assert_eq!(half_close_after("GET /never HTTP/1.1\r\n\r\n", Duration::ZERO).await, (String::new(), GRACE));
}

#[tokio::test(start_paused = true)]
async fn a_body_that_a_close_cuts_short_fails_at_once() {
    let (heard, lasted) = half_close_after("PUT / HTTP/1.1\r\ncontent-length: 9\r\n\r\n{", Duration::ZERO).await;
    assert!(heard.ends_with("cut short") && lasted.is_zero(), "{heard} after {lasted:?}");
}
