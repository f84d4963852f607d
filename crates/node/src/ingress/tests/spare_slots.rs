//! Connections that have had many requests at once, and have none now.

use super::*;

const MEMORY: usize = 64 << 20;
const BURST: u32 = 400;
/// Measured on a real node.
const BYTES_LEFT_BY_A_STREAM: usize = 600;

async fn burst(budget: &Arc<Budget>) -> (DuplexStream, JoinHandle<()>) {
    let service = service_fn(|_| pending::<Result<Response<String>, Infallible>>());
    let (mut client, server) = tokio::io::duplex(1 << 20);
    let serving = tokio::spawn(connection::serve(server, service, None, None, budget.clone(), pending()));
    let resets = (0..BURST).flat_map(|number| memory::frame(3, 0, 2 * number + 1, &[0, 0, 0, 8])).collect();
    for bytes in [memory::requests("/", BURST), resets] {
        _ = client.write_all(&bytes).await;
        sleep(Duration::from_millis(20)).await;
    }
    (client, serving)
}

#[tokio::test(start_paused = true)]
async fn what_past_bursts_have_left_in_idle_connections_stays_within_the_budget() {
    let (budget, mut clients) = (Budget::new(MEMORY), vec![]);
    for _ in 0..150 {
        clients.push(burst(&budget).await);
    }
    let open = clients.iter().filter(|(_, serving)| !serving.is_finished()).count();
    assert!((1..MEMORY / 3).contains(&(open * BURST as usize * BYTES_LEFT_BY_A_STREAM)), "{open} connections are open");
}

#[tokio::test(start_paused = true)]
async fn a_connection_is_asked_to_reconnect_after_a_burst_only_if_the_budget_is_spent() {
    let go_away = memory::frame(7, 0, 0, &[0x7f, 0xff, 0xff, 0xff, 0, 0, 0, 0]);
    let (budget, mut clients, mut were_asked) = (Budget::new(MEMORY), vec![], vec![]);
    for _ in 0..42 {
        let ((mut client, _), mut heard) = (burst(&budget).await, vec![0; 1 << 20]);
        let length = client.read(&mut heard).await.unwrap();
        were_asked.push(heard[..length].windows(go_away.len()).any(|it| it == go_away));
        clients.push(client);
    }
    assert!(!were_asked[..30].contains(&true) && were_asked.contains(&true), "{were_asked:?}");
}
