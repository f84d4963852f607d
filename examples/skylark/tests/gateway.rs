//! The gateway client and the fake gateway, over real sockets but with no cluster.

use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::{IpAddr, SocketAddr, TcpListener},
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use skylark::gateway::{
    Charge,
    ChargeStatus::{Approved, Closed, Declined},
    GatewayClient,
    fake::{self, Call, CallKind, FakeGateway, Fault, FaultRule},
};
use tidewater::Outside;

fn charge(checkout: &str, card: &str) -> Charge {
    Charge { checkout: checkout.into(), card: card.into(), amount: 5, flight: "f".into(), seats: [1][..].into() }
}

fn client(address: SocketAddr, source: Option<IpAddr>) -> GatewayClient {
    GatewayClient::new(format!("http://{address}").parse().unwrap(), source)
}

fn serve(log: &Path) -> (Arc<FakeGateway>, GatewayClient) {
    let gateway = Arc::new(FakeGateway::with_log(log).unwrap());
    let listener = fake::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let client = client(listener.local_addr().unwrap(), None);
    tokio::spawn(gateway.clone().serve(listener));
    (gateway, client)
}

fn calls(log: &Path) -> Vec<Call> {
    let mut calls = vec![];
    fake::read_log(log, |call| calls.push(call)).unwrap();
    calls
}

#[test]
fn the_log_is_private_whether_it_is_new_or_was_open_to_all() {
    let folder = tempfile::tempdir().unwrap();
    let [new, old] = ["new", "old"].map(|name| folder.path().join(name));
    fs::File::create(&old).unwrap().set_permissions(fs::Permissions::from_mode(0o666)).unwrap();
    for log in [new, old] {
        FakeGateway::with_log(&log).unwrap();
        assert_eq!(fs::metadata(log).unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[tokio::test]
async fn the_fake_gateway_logs_every_call_before_answering_and_removes_no_duplicates() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let (_gateway, client) = serve(log.path());

    assert_eq!(client.call(charge("twice", "c")).await, Ok(Approved));
    assert_eq!(client.call(charge("twice", "c")).await, Ok(Approved));
    assert_eq!(client.call(charge("poor", "decline-1")).await, Ok(Declined));
    assert_eq!(client.resolve(charge("late", "c")).await, Ok(Closed));
    assert_eq!(client.call(charge("late", "c")).await, Ok(Closed));

    let logged: Vec<_> = calls(log.path()).into_iter().map(|call| (call.body, call.answer.unwrap())).collect();
    let twice = (Some(charge("twice", "c")), Approved);
    let (poor, late) = (Some(charge("poor", "decline-1")), Some(charge("late", "c")));
    assert_eq!(logged, [twice.clone(), twice, (poor, Declined), (None, Closed), (late, Closed)]);
}

#[tokio::test]
async fn a_gateway_killed_in_the_middle_of_a_line_stands_by_its_answers() {
    let folder = tempfile::tempdir().unwrap();
    let (log, survivor) = (folder.path().join("first"), folder.path().join("second"));
    let (_gateway, client) = serve(&log);
    client.call(charge("paid", "c")).await.unwrap();
    client.resolve(charge("closed", "c")).await.unwrap();
    assert!(FakeGateway::with_log(&log).is_err(), "two gateways share a log");

    std::fs::write(&survivor, std::fs::read_to_string(&log).unwrap() + r#"{"arrived_mic"#).unwrap();
    let (_gateway, client) = serve(&survivor);
    assert_eq!(client.resolve(charge("paid", "c")).await, Ok(Approved));
    assert_eq!(client.call(charge("closed", "c")).await, Ok(Closed));
    assert_eq!(calls(&survivor).len(), 4);
}

#[tokio::test]
async fn a_charge_that_meets_a_fault_on_a_reused_connection_is_unclear_and_is_not_sent_again() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let (gateway, client) = serve(log.path());
    for (fault, truth) in [
        (Fault::FailBefore, Closed),
        (Fault::FailAfter, Approved),
        (Fault::DropBefore, Closed),
        (Fault::DropAfter, Approved),
    ] {
        let id = format!("{fault:?}");
        join_all((0..3).map(|_| client.resolve(charge("warm-up", "c")))).await;
        gateway.set_faults(vec![FaultRule { fault, probability: 1.0 }]);
        let cause = client.call(charge(&id, "c")).await.unwrap_err().to_string();
        assert!(cause.contains(if id.starts_with("Fail") { "answered 5" } else { "connection" }), "{cause}");
        gateway.set_faults(vec![]);
        assert_eq!(client.resolve(charge(&id, "c")).await, Ok(truth));
        let kinds: Vec<_> = calls(log.path()).iter().filter(|call| call.checkout == id).map(|call| call.kind).collect();
        assert_eq!(kinds, [CallKind::Charge, CallKind::Resolve]);
    }
}

#[tokio::test]
async fn a_charge_waits_for_a_gateway_that_is_not_listening_yet() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let client = client(socket.local_addr().unwrap(), None);
    tokio::spawn(async move {
        tokio::time::sleep(Duration::from_millis(300)).await;
        Arc::new(FakeGateway::in_memory()).serve(socket.listen(16).unwrap()).await;
    });
    assert_eq!(client.call(charge("k", "c")).await, Ok(Approved));
}

/// A gateway that approves everything, closes each connection after three answers, and gives its callers' addresses.
fn serve_three_at_a_time(listener: TcpListener, connections: usize) -> Vec<IpAddr> {
    let serve = |_| {
        let (stream, caller) = listener.accept().unwrap();
        let mut reader = BufReader::new(&stream);
        for keep in ["keep-alive", "keep-alive", "close"] {
            let head: Vec<_> =
                reader.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
            let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
            reader.read_exact(&mut vec![0; length.parse().unwrap()]).unwrap();
            let answer = format!("HTTP/1.1 200 OK\r\nconnection: {keep}\r\ncontent-length: 21\r\n\r\n");
            (&stream).write_all((answer + r#"{"status":"approved"}"#).as_bytes()).unwrap();
        }
        caller.ip()
    };
    (0..connections).map(serve).collect()
}

#[tokio::test]
async fn connections_come_from_the_machines_address_and_are_reused_until_the_gateway_closes_them() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let machine = IpAddr::from([127, 0, 0, 3]);
    let client = client(listener.local_addr().unwrap(), Some(machine));
    let gateway = std::thread::spawn(|| serve_three_at_a_time(listener, 2));
    for _ in 0..3 {
        assert_eq!(client.call(charge("k", "c")).await, Ok(Approved));
        assert_eq!(client.resolve(charge("k", "c")).await, Ok(Approved));
    }
    assert_eq!(gateway.join().unwrap(), [machine; 2]);
}

/// Answers one request, and gives its first line once the client has hung up.
fn answer_and_wait(listener: TcpListener) -> String {
    let (stream, _) = listener.accept().unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let head: Vec<_> =
        BufReader::new(&stream).lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    (&stream).write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 19\r\n\r\n{\"status\":\"closed\"}").unwrap();
    assert_eq!((&stream).read(&mut [0]).expect("the client kept the connection"), 0);
    head[0].clone()
}

async fn request_line_of_resolving(checkout: &str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = client(listener.local_addr().unwrap(), None);
    let gateway = tokio::task::spawn_blocking(|| answer_and_wait(listener));
    assert_eq!(client.resolve(charge(checkout, "c")).await, Ok(Closed));
    gateway.await.unwrap()
}

#[tokio::test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
async fn an_idle_connection_is_closed_though_no_other_call_is_made() {
    assert_eq!(request_line_of_resolving("k.1").await, "POST /charges/k.1/resolve HTTP/1.1");
}

#[tokio::test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
async fn an_id_of_dots_is_escaped_in_the_path_and_resolves_its_own_charge() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let (_gateway, client) = serve(log.path());
    for (id, segment) in [(".", "%2E"), ("..", "%2E%2E")] {
        assert_eq!(request_line_of_resolving(id).await, format!("POST /charges/{segment}/resolve HTTP/1.1"));
        assert_eq!(client.call(charge(id, "c")).await, Ok(Approved));
        assert_eq!(client.resolve(charge(id, "c")).await, Ok(Approved));
    }
}

#[tokio::test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
#[should_panic(expected = "reaches another route")] // Known issue: journal/bugs/dot-checkout-ids.md
async fn an_id_of_dots_is_resolved_by_a_gateway_that_tidies_paths_after_decoding() {
    let decoded = request_line_of_resolving("..").await.replace("%2E", ".");
    assert!(!decoded.contains("/../"), "once tidied, `{decoded}` reaches another route");
}
