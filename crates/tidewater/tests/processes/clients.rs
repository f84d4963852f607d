//! HTTP as other people's clients speak it: gzip, CORS, a half-close, and bodies that must be refused.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{Shutdown, TcpStream},
};

use flate2::{
    Compression,
    bufread::{GzDecoder, GzEncoder},
};
use nix::sys::signal::Signal;
use tidewater::ClusterInfo;
use ureq::http::{Request, Response};

use crate::harness::{Site, ask, eventually, signal};

const ECHO: &str = "/v1/workflows/orders/echo";
const GZIP: (&str, &str) = ("content-encoding", "gzip");
const JSON: (&str, &str) = ("content-type", "application/json");

fn send(info: &ClusterInfo, method: &str, path: &str, headers: &[(&str, &str)], body: &[u8]) -> Response<Vec<u8>> {
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
    let token = format!("Bearer {}", info.token);
    let token = (method != "OPTIONS" && path.starts_with("/v1")).then_some(("authorization", &*token));
    eventually("there is an answer", || {
        let request = Request::builder().method(method).uri(format!("{}{path}", info.ingress[0]));
        let request = headers.iter().chain(&token).fold(request, |request, &(name, value)| request.header(name, value));
        let response = agent.run(request.body(body).unwrap()).ok().filter(|it| it.status() != 503)?;
        Some(response.map(|mut body| body.read_to_vec().unwrap()))
    })
}

fn gzip(text: &str) -> Vec<u8> {
    let mut compressed = vec![];
    GzEncoder::new(text.as_bytes(), Compression::best()).read_to_end(&mut compressed).unwrap();
    compressed
}

#[track_caller]
fn assert_says(response: Response<Vec<u8>>, status: u16, words: &str) {
    let text = String::from_utf8_lossy(response.body());
    assert!(response.status() == status && text.contains(words), "{}: {text}", response.status());
}

pub fn gzip_is_taken_within_each_routes_limit_and_a_refused_body_is_told_why() {
    let site = Site::new();
    let (_up, info) = site.up("");
    let put = |headers: &[_], body: &[u8]| send(&info, "PUT", &format!("{ECHO}/one"), headers, body);
    let padded = |length: usize| gzip(&format!("123{}", " ".repeat(length - 3)));
    assert_says(put(&[], b"123"), 200, r#""output":123"#);
    for same in [gzip("\u{feff}123\r\n"), [gzip("12"), gzip("3")].concat(), padded(1 << 20)] {
        assert_says(put(&[GZIP], &same), 200, r#""output":123"#);
    }
    assert_says(put(&[("content-encoding", "X-GZip")], &gzip("123")), 200, r#""output":123"#);

    assert_says(put(&[GZIP], &padded((1 << 20) + 1)), 413, "at most 1024 KiB");
    assert_says(send(&info, "PUT", "/open", &[GZIP], &padded(2 << 20)), 200, "");
    assert_says(send(&info, "POST", "/v1/cluster/restart", &[GZIP], &padded(3 << 20)), 413, "at most 2048 KiB");
    let whole = gzip("123");
    for damaged in [b"123", &whole[..whole.len() - 1], &[&whole, &b"4"[..]].concat()] {
        assert_says(put(&[GZIP], damaged), 400, "not the gzip that its `Content-Encoding` says");
    }
    assert_says(put(&[], &whole), 400, "send `Content-Encoding: gzip`");
    assert_says(put(&[], b"\xff\xfe1\0"), 400, "not UTF-8");
    assert_says(put(&[("content-encoding", "br")], b"123"), 415, "`Content-Encoding: br` is not supported");
    assert_says(put(&[GZIP, GZIP], &whole), 415, "gzip, gzip");
    assert_says(send(&info, "POST", "/v1/cluster/restart", &[], "\u{feff}[]\r\n".as_bytes()), 200, "");
}

pub fn only_a_large_answer_to_a_client_that_accepts_gzip_is_compressed() {
    let site = Site::new();
    let (_up, info) = site.up("");
    let (path, input) = (format!("{ECHO}/large"), format!("\"{}\"", "tide ".repeat(4_000)));
    let plain = send(&info, "PUT", &path, &[], input.as_bytes()).into_body();
    let get = |path: &str, accepted| send(&info, "GET", path, &[("accept-encoding", accepted)], b"");

    let (response, mut decompressed) = (get(&path, "br, gzip;q=0.5"), vec![]);
    GzDecoder::new(&response.body()[..]).read_to_end(&mut decompressed).unwrap();
    assert!(decompressed == plain && response.body().len() < plain.len() / 10);
    assert_eq!(response.headers()["content-encoding"], "gzip");
    assert_eq!(response.headers()["content-length"], response.body().len().to_string());

    for (path, accepted) in
        [(&*path, "gzip;q=0"), (&path, "br"), ("/v1/limits", "gzip"), ("/console/console.css", "gzip")]
    {
        let response = get(path, accepted);
        assert!(response.status() == 200 && !response.headers().contains_key("content-encoding"), "{path}, {accepted}");
    }
    let from_a_page = send(&info, "GET", &path, &[("origin", "https://shop.example")], b"");
    assert!(!from_a_page.headers().contains_key("access-control-allow-origin"), "CORS is off by default");
}

pub fn cors_lets_in_only_the_configured_origins() {
    let site = Site::new();
    site.run("up --cors-origins shop.example").ends_with(2, "is not an origin");
    let (_up, info) = site.up("--cors-origins https://other.example,https://Shop.example/");
    let (path, shop) = (format!("{ECHO}/one"), ("origin", "https://shop.example"));

    let asking = [shop, ("access-control-request-method", "PUT"), ("access-control-request-headers", "authorization")];
    let preflight = send(&info, "OPTIONS", &path, &asking, b"");
    let allowed = ["origin", "methods", "headers"].map(|it| &preflight.headers()[format!("access-control-allow-{it}")]);
    assert_eq!(preflight.status(), 200);
    assert_eq!(allowed, [shop.1, "PUT", "authorization"]);

    for (body, status) in [("1", 200), ("{", 400)] {
        let response = send(&info, "PUT", &path, &[shop], body.as_bytes());
        assert_eq!(response.status(), status);
        assert_eq!(response.headers()["access-control-allow-origin"], shop.1);
        assert!(!response.headers().contains_key("access-control-allow-credentials"));
    }
    for method in ["OPTIONS", "GET"] {
        let response = send(&info, method, &path, &[("origin", "https://shop.example.test")], b"");
        assert!(!response.headers().contains_key("access-control-allow-origin"));
    }
}

pub fn a_client_that_half_closes_gets_its_result_or_is_told_why_its_order_was_dropped() {
    let site = Site::new();
    let (_up, info) = site.up("");
    // The node is frozen meanwhile, so that the half-close is there before the route looks for it.
    let half_close_after = |request: &str| {
        let mut client = TcpStream::connect(info.ingress[0].trim_start_matches("http://")).unwrap();
        signal(info.nodes[0].pid, Signal::SIGSTOP);
        let request =
            format!("{request} HTTP/1.1\r\nauthorization: Bearer {}\r\ncontent-length: 2\r\n\r\n[]", info.token);
        client.write_all(request.as_bytes()).and_then(|()| client.shutdown(Shutdown::Write)).unwrap();
        signal(info.nodes[0].pid, Signal::SIGCONT);
        std::io::read_to_string(client).unwrap()
    };
    let start = || Some(half_close_after(&format!("PUT {ECHO}/one"))).filter(|it| !it.starts_with("HTTP/1.1 503"));
    let answer = eventually("the outcome is known", start);
    assert!(answer.starts_with("HTTP/1.1 200") && answer.contains(r#""output":[]"#), "{answer}");

    for order in ["POST /v1/machines/m1/drain", "POST /v1/cluster/restart"] {
        let answer = half_close_after(order);
        assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("closed its sending side"), "{answer}");
    }
    assert_eq!(ask(&info, "GET", "/v1/cluster/drained"), "[]");
}

/// Sends a start in one write, after another on the same connection, which is what lets it take the short cut. Gives the
/// answer's head and body.
fn start_directly(info: &ClusterInfo, token: &str, (path, headers): (&str, &str), input: &str) -> (String, Vec<u8>) {
    let exchange = |client: &mut BufReader<TcpStream>, token: &str, path: &str, headers: &str, input: &str| {
        let head = format!("PUT {path} HTTP/1.1\r\nauthorization: Bearer {token}\r\n{headers}");
        client.get_mut().write_all(format!("{head}content-length: {}\r\n\r\n{input}", input.len()).as_bytes()).unwrap();
        let head = Vec::from_iter(client.lines().map(Result::unwrap).take_while(|line| !line.is_empty()));
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap()];
        client.read_exact(&mut body).unwrap();
        (head.join("\n"), body)
    };
    eventually("the outcome is known", || {
        let mut client = BufReader::new(TcpStream::connect(info.ingress[0].trim_start_matches("http://")).unwrap());
        (0..2).for_each(|_| _ = exchange(&mut client, &info.token, &format!("{ECHO}/first"), "", "0"));
        Some(exchange(&mut client, token, path, headers, input)).filter(|(head, _)| !head.starts_with("HTTP/1.1 503"))
    })
}

pub fn a_start_that_takes_the_short_cut_is_answered_and_guarded_like_any_other() {
    let site = Site::new();
    let (_up, info) = site.up("--cors-origins https://shop.example");
    let path = format!("{ECHO}/one");
    let start = |token: &str, headers: &str, input: &str| start_directly(&info, token, (&path, headers), input);
    let assert_has = |(head, _): (String, _), words: &str| assert!(head.contains(words), "{head}");

    assert_eq!(start(&info.token, "", "1").1, send(&info, "PUT", &path, &[], b"1").into_body());
    assert_has(start(&info.token, "", "2"), "409 Conflict\ncontent-type: application/problem+json");
    assert_has(start(&info.token, "", "{"), "400 Bad Request");
    assert_has(start(&info.token, "tidewater-aim: none\r\n", "1"), "tidewater-answer: 1");
    assert_has(start(&info.token, "origin: https://shop.example\r\n", "1"), "access-control-allow-origin");
    let (large, input) = (format!("{ECHO}/large"), format!("\"{}\"", "z".repeat(4_090)));
    assert_has(start_directly(&info, &info.token, (&large, "accept-encoding: gzip\r\n"), &input), "encoding: gzip");

    let operate = |path: &str, order: &str| send(&info, "POST", path, &[JSON], order.as_bytes()).into_body();
    let token_for = |client: &str, workflow: &str| {
        let made = operate("/v1/cluster/tokens", &format!(r#"{{"client": "{client}", "workflows": ["{workflow}"]}}"#));
        serde_json::from_slice::<serde_json::Value>(&made).unwrap()["token"].as_str().unwrap().to_owned()
    };
    let (echoer, wisher) = (token_for("echoer", "orders/echo"), token_for("wisher", "orders/wish"));
    assert_has(start(&echoer, "", "1"), "200 OK");
    assert_has(start(&wisher, "", "1"), "403 Forbidden");
    assert_has(start("wrong", "", "1"), "401 Unauthorized");
    operate("/v1/cluster/tokens/revoke", r#"{"client": "echoer"}"#);
    assert_has(start(&echoer, "", "1"), "401 Unauthorized");
}
