//! The client against scripted servers on loopback. Skylark's tests of its gateway client cover more.

use std::sync::Arc;

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpListener,
};
use tokio_rustls::{TlsAcceptor, rustls::ServerConfig};

use super::*;

async fn listen(scheme: &str) -> (TcpListener, OutsideClient) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("{scheme}://{}/v1", listener.local_addr().unwrap());
    (listener, OutsideClient::new("the bank", url.parse().unwrap()))
}

/// Gives the request.
async fn answer(stream: &mut (impl AsyncRead + AsyncWrite + Unpin), response: &str) -> String {
    let mut request = Vec::with_capacity(4_096);
    stream.read_buf(&mut request).await.unwrap();
    stream.write_all(response.as_bytes()).await.unwrap();
    stream.flush().await.unwrap();
    String::from_utf8(request).unwrap()
}

fn ok(body: &str) -> String {
    format!("HTTP/1.1 200 OK\r\nReceipt: r1\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

#[tokio::test]
async fn a_request_has_its_headers_and_body_and_its_answer_can_be_read() {
    let (listener, client) = listen("http").await;
    let serving = async { answer(&mut listener.accept().await.unwrap().0, &ok("7")).await };
    let (request, response) = tokio::join!(serving, client.post("/pay?now").header("Key", "k").send_json(&[1, 2]));

    let (host, response) = (listener.local_addr().unwrap(), response.unwrap());
    let rest = "Key: k\r\ncontent-type: application/json\r\ncontent-length: 5\r\n\r\n[1,2]";
    assert_eq!(request, format!("POST /v1/pay?now HTTP/1.1\r\nhost: {host}\r\n{rest}"));
    assert_eq!((response.header("receipt"), response.json()), (Some("r1"), Ok(7)));
}

#[tokio::test]
async fn a_path_or_header_that_would_break_the_head_is_not_sent() {
    let (_listener, client) = listen("http").await;
    let with = |name, value| client.post("/").header(name, value);
    let paths = ["/a b", "/a\r\n", "a"].map(|path| client.post(path));
    for request in paths.into_iter().chain([with("a", "b\r\nc: d"), with("a b", "c"), with("Content-Length", "1")]) {
        assert!(request.send(b"").await.unwrap_err().to_string().contains("was not sent"));
    }
}

#[tokio::test]
async fn a_late_answer_is_never_taken_for_the_next_requests() {
    let (listener, client) = listen("http").await;
    let silent = client.get("/").within(Duration::from_millis(20)).send(b"");
    let (accepted, unanswered) = tokio::join!(listener.accept(), silent);
    assert!(unanswered.unwrap_err().to_string().contains("the bank gave no answer"));

    let serving = async {
        _ = accepted.unwrap().0.write_all(ok("1").as_bytes()).await;
        answer(&mut listener.accept().await.unwrap().0, &ok("2")).await
    };
    assert_eq!(tokio::join!(serving, client.get("/").send(b"")).1.unwrap().json(), Ok(2));
}

#[tokio::test]
async fn an_idle_connection_that_was_closed_or_spoken_on_is_not_used() {
    for last_words in ["", "HTTP/1.1 408 Request Timeout\r\n\r\n"] {
        let (listener, client) = listen("http").await;
        let serve = async |body| {
            let (mut stream, _) = listener.accept().await.unwrap();
            answer(&mut stream, &ok(body)).await;
            stream
        };
        let (mut first, _) = tokio::join!(serve("1"), client.get("/").send(b""));
        match last_words {
            "" => first.shutdown().await.unwrap(),
            words => first.write_all(words.as_bytes()).await.unwrap(),
        }
        sleep(Duration::from_millis(20)).await;
        assert_eq!(tokio::join!(serve("2"), client.get("/").send(b"")).1.unwrap().json(), Ok(2));
    }
}

#[tokio::test]
async fn https_reaches_only_a_server_whose_authority_is_trusted_and_keeps_its_connection() {
    let (listener, distrustful) = listen("https").await;
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let authority = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&authority, identity.cert.pem()).unwrap();
    let config = ServerConfig::builder_with_provider(tidewater_node::cryptography());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let key = identity.signing_key.serialize_der().try_into().unwrap();
    let tls = TlsAcceptor::from(Arc::new(config.with_single_cert(vec![identity.cert.der().clone()], key).unwrap()));
    let accept = async || tls.accept(listener.accept().await.unwrap().0).await;

    tokio::select! {
        handshake = accept() => assert!(handshake.is_err()),
        response = distrustful.get("/").send(b"") => panic!("{response:?}"),
    }
    let client = distrustful.trusting(authority.path());
    let serving = async {
        let mut stream = accept().await.unwrap();
        answer(&mut stream, &ok("1")).await;
        answer(&mut stream, &ok("2")).await;
    };
    let ask = async || client.get("/").send(b"").await.unwrap().json::<u8>().unwrap();
    assert_eq!(tokio::join!(serving, async { [ask().await, ask().await] }).1, [1, 2]);
}
