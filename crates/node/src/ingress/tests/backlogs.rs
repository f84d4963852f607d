//! The memory budget holds though the thread that serves requests is far behind their arrival.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures_util::FutureExt;
use tokio::task::unconstrained;

use super::*;

const MEMORY: usize = 64 << 20;
const REQUESTS_OF_A_CONNECTION: usize = 1_000;
/// Those that fill a third of the memory, and one turn of a connection.
const MOST_OPEN: usize = MEMORY / 3 / (8 << 10) + REQUESTS_OF_A_CONNECTION;

/// Thirty clients have sent their requests, and no connection has run yet. `peak` counts the most that are ever open.
async fn backlog(peak: &Arc<AtomicUsize>) -> Vec<(DuplexStream, impl Future<Output = ()> + Unpin + use<>)> {
    let (budget, mut connections) = (Budget::new(MEMORY), vec![]);
    for _ in 0..30 {
        let (counted, peak) = (budget.clone(), peak.clone());
        let credentials = Arc::new(move |_: &_| {
            peak.fetch_max(counted.open_requests(), Relaxed);
            Some(1)
        });
        let guest = Guest::new(Room::new(1).enter(), credentials, ReadQueue::new(Handle::current()));
        let service = service_fn(|_| pending::<Result<Response<String>, Infallible>>());
        let (mut client, server) = tokio::io::duplex(64 << 10);
        client.write_all(&memory::requests("/", REQUESTS_OF_A_CONNECTION as u32)).await.unwrap();
        let serving = connection::serve(server, service, None, Some(guest), budget.clone(), pending());
        connections.push((client, Box::pin(unconstrained(serving))));
    }
    connections
}

#[tokio::test(start_paused = true)]
async fn requests_count_from_the_turn_in_which_their_connection_shows_its_token() {
    let peak = Arc::default();
    let mut connections = backlog(&peak).await;
    connections.iter_mut().for_each(|(_, serving)| _ = serving.now_or_never());
    assert!((REQUESTS_OF_A_CONNECTION..=MOST_OPEN).contains(&peak.load(Relaxed)), "{peak:?} were open");
}

#[tokio::test(start_paused = true)]
async fn requests_wait_in_their_sockets_until_closed_connections_have_let_go() {
    let (peak, mut clients) = (Arc::default(), vec![]);
    for (client, serving) in backlog(&peak).await {
        clients.push((client, tokio::spawn(serving)));
    }
    sleep(Duration::from_millis(500)).await;
    assert!((REQUESTS_OF_A_CONNECTION..=MOST_OPEN).contains(&peak.load(Relaxed)), "{peak:?} were open");
    let left = clients.iter().filter(|(_, serving)| !serving.is_finished()).count();
    assert!(left * REQUESTS_OF_A_CONNECTION <= MOST_OPEN, "{left} connections are open, so some were never read");
}
