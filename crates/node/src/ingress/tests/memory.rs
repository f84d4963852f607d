//! Clients that make an ingress hold all that they can.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use super::*;

const MEMORY: usize = 64 << 20;

/// `/large` answers with a mebibyte, `/` at once, and anything else never.
struct Server {
    budget: Arc<Budget>,
    /// Each request in hand and each large answer has a clone.
    held: Arc<()>,
}

struct Large(#[expect(dead_code)] Option<Arc<()>>, Vec<u8>);

impl AsRef<[u8]> for Large {
    fn as_ref(&self) -> &[u8] {
        &self.1
    }
}

impl Server {
    fn new() -> Server {
        Server { budget: Budget::new(MEMORY), held: Arc::default() }
    }

    async fn send(&self, bytes: &[u8]) -> (DuplexStream, JoinHandle<()>) {
        self.send_with(None, bytes).await
    }

    async fn send_with(&self, token: Option<u32>, bytes: &[u8]) -> (DuplexStream, JoinHandle<()>) {
        let visit = Room::new(1).enter();
        visit.prove();
        let guest = token.map(|_| Guest::new(visit, Arc::new(move |_| token), ReadQueue::new(Handle::current())));
        let held = Arc::downgrade(&self.held);
        let service = service_fn(move |request: Request<_>| {
            let held = Weak::upgrade(&held);
            async move {
                let body = match request.uri().path() {
                    "/large" => bytes::Bytes::from_owner(Large(held, vec![0; 1 << 20])),
                    "/" => "done".into(),
                    _ => pending().await,
                };
                drop(request);
                Ok::<_, Infallible>(Response::new(http_body_util::Full::new(body)))
            }
        });
        let (mut client, server) = tokio::io::duplex(64 << 10);
        let serving = tokio::spawn(connection::serve(server, service, None, guest, self.budget.clone(), pending()));
        _ = client.write_all(bytes).await;
        sleep(Duration::from_millis(1)).await;
        (client, serving)
    }

    fn held(&self) -> usize {
        Arc::strong_count(&self.held) - 1
    }

    async fn put(&self) -> String {
        let (mut client, _) = self.send(b"PUT / HTTP/1.1\r\ncontent-length: 2\r\n\r\n{}").await;
        let mut reply = [0; 1_024];
        let length = client.read(&mut reply).await.unwrap();
        String::from_utf8_lossy(&reply[..length]).into()
    }
}

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// A new HTTP/2 connection with so many requests, whose bodies are still to come.
pub fn requests(path: &str, count: u32) -> Vec<u8> {
    let head = [&[0x83, 0x86, 0x04, path.len() as u8], path.as_bytes()].concat();
    let heads = (0..count).flat_map(|number| frame(1, 4, 2 * number + 1, &head));
    b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".iter().copied().chain(frame(4, 0, 0, &[])).chain(heads).collect()
}

#[tokio::test(start_paused = true)]
async fn past_a_quarter_of_the_memory_requests_are_refused_until_others_have_gone() {
    let (server, mut clients) = (Server::new(), vec![]);
    for _ in 0..22 {
        clients.push(server.send(&requests("/never", 100)).await);
    }
    assert!((1_500..=MEMORY / 4 / (8 << 10)).contains(&server.held()), "{} are held", server.held());
    assert!(clients.iter().all(|(_, serving)| !serving.is_finished()));
    let refusal = server.put().await;
    assert!(refusal.starts_with("HTTP/1.1 503") && refusal.contains("retry-after"), "{refusal}");
    assert!(get(&mut server.send(b"").await.0, "/").await.ends_with("done"), "a health check gets in");

    drop(clients);
    sleep(Duration::from_millis(1)).await;
    assert!(server.put().await.ends_with("done"));
}

#[tokio::test(start_paused = true)]
async fn a_token_that_has_used_up_the_budget_gets_no_other_tokens_client_refused_or_closed() {
    let (server, mut greedy) = (Server::new(), vec![]);
    let (_modest, serving_modest) = server.send_with(Some(1), &requests("/never", 20)).await;
    for _ in 0..MEMORY / 3 / (16 << 10) {
        greedy.push(server.send_with(Some(2), &requests("/never", 2)).await);
    }
    assert!(greedy.iter().any(|(_, serving)| serving.is_finished()));
    assert!(!serving_modest.is_finished(), "the largest connection was the modest client's");
    for (token, status) in [(2, "503"), (1, "200")] {
        let (mut client, _) = server.send_with(Some(token), b"PUT / HTTP/1.1\r\ncontent-length: 2\r\n\r\n{}").await;
        let mut reply = [0; 12];
        client.read_exact(&mut reply).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&reply), format!("HTTP/1.1 {status}"));
    }
}

#[tokio::test(start_paused = true)]
async fn connections_that_fill_the_quarter_by_themselves_are_still_served() {
    let (server, mut clients) = (Server::new(), vec![]);
    for _ in 0..MEMORY / 4 / (16 << 10) + 100 {
        clients.push(server.send(b"").await);
    }
    assert!(server.put().await.ends_with("done"));
    assert!(clients.iter().all(|(_, serving)| !serving.is_finished()));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_reads_no_answers_is_closed_and_a_modest_one_is_not() {
    let server = Server::new();
    let (_modest, serving_modest) = server.send(&requests("/never", 10)).await;
    let (_greedy, serving_greedy) = server.send(&requests("/large", 100)).await;
    assert!(serving_greedy.is_finished() && !serving_modest.is_finished());
    assert_eq!(server.held(), 10);
}

#[tokio::test(start_paused = true)]
async fn the_bodies_of_requests_that_are_in_already_count_as_they_come() {
    let (server, mut clients) = (Server::new(), vec![]);
    for _ in 0..10 {
        clients.push(server.send(&requests("/never", 100)).await);
    }
    let bodies: Vec<_> = (0..400).flat_map(|number| frame(0, 0, number / 4 * 2 + 1, &[0; 16_000])).collect();
    for (client, _) in &mut clients {
        _ = client.write_all(&bodies).await;
    }
    sleep(Duration::from_millis(1)).await;
    assert!(server.held() * 64_000 < MEMORY / 3, "{} bodies are held", server.held());
}

#[tokio::test(start_paused = true)]
async fn large_answers_that_are_all_ready_in_one_moment_are_not_all_kept() {
    let (budget, answers, moment) = (Budget::new(MEMORY), Arc::new(()), tokio::time::Instant::now() + TIMEOUT / 2);
    let (most_kept, mut clients) = (Arc::new(AtomicUsize::new(0)), vec![]);
    for _ in 0..10 {
        let (answers, most_kept) = (Arc::downgrade(&answers), most_kept.clone());
        let service = service_fn(move |_| {
            let (answers, most_kept) = (answers.clone(), most_kept.clone());
            async move {
                tokio::time::sleep_until(moment).await;
                most_kept.fetch_max(answers.strong_count(), Relaxed);
                let body = bytes::Bytes::from_owner(Large(answers.upgrade(), vec![0; 1 << 20]));
                Ok::<_, Infallible>(Response::new(http_body_util::Full::new(body)))
            }
        });
        let (mut client, server) = tokio::io::duplex(64 << 10);
        tokio::spawn(connection::serve(server, service, None, None, budget.clone(), pending()));
        client.write_all(&requests("/", 20)).await.unwrap();
        clients.push(client);
    }
    sleep(TIMEOUT).await;
    assert!((1..=MEMORY >> 21).contains(&most_kept.load(Relaxed)), "{most_kept:?} mebibytes were kept");
}
