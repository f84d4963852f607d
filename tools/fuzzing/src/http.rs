//! All that a client sends on one connection, through the real server and routes, to a node that is down.

use std::{pin::Pin, sync::LazyLock};

use tidewater::{
    Layout, ServicePlan,
    http::{Api, Ingress, Request, Response, Routes, Start, Token, WholeRequest},
};
use tidewater_node::{Place, Topology, fuzzing};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream},
    runtime::{Builder, Runtime},
};

use crate::specimens::ERRAND;

const ORDER: &str = r#"{"traveler":"t","card":"c","flight":"f","seats":[1,2],"hotel":"h","car":"d","points":100}"#;
const REQUESTS: [(&str, &str, &str); 11] = [
    ("PUT", "/v1/checkouts/k%31", ORDER),
    ("GET", "/v1/checkouts/k1", ""),
    ("PUT", "/v1/flights/f", r#"{"capacity": 180, "price": 21900}"#),
    ("GET", "/v1/records/cart", ""),
    ("PUT", "/v1/workflows/desk/errand/e?wait=false", r#""text\u00e9""#),
    ("GET", "/v1/runs?ended=true&from=010000", ""),
    ("POST", "/v1/runs/checkout/checkout/k1/cancel", ""),
    ("POST", "/v1/shards/cart/0/override", ""),
    ("POST", "/v1/machines/a/drain", ""),
    ("POST", "/v1/cluster/restart", "[[1, 2]]"),
    ("GET", "/v1/cluster", ""),
];

/// Skylark's routes, and the library's for an exposed workflow.
struct Both<Exposed>(skylark::api::Api, Exposed);

impl<Exposed: Routes> Routes for Both<Exposed> {
    async fn answer(&self, request: Request) -> Response {
        let is_exposed = request.uri().path().starts_with("/v1/workflows/");
        if is_exposed { self.1.answer(request).await } else { self.0.answer(request).await }
    }

    fn start(&self, request: &WholeRequest) -> Option<Start> {
        self.0.start(request)
    }
}

/// Serves one connection to its end.
type Server = Box<dyn Fn(DuplexStream) -> Pin<Box<dyn Future<Output = ()>>> + Send + Sync>;

static SERVER: LazyLock<Server> = LazyLock::new(|| {
    let mut services = skylark::layout::plan_for_this_host();
    services.push(ServicePlan { name: "desk".into(), shards: 1, nodes: 3, beside: None });
    let layout = Layout::plan(&["a", "b", "c"].map(String::from), &services).expect("the layout is sound");
    let place = |machine: &String| Place {
        machine: machine.clone(),
        listen: ([127, 0, 0, 1], 1).into(),
        ingress: None,
        host_name: None,
    };
    let places = layout.nodes.iter().map(|node| place(&layout.machines[node.machine])).collect();
    let node = fuzzing::node_that_is_down(Topology { layout, places });
    let routes = |it: Ingress| Both(skylark::api::Api(it.clone()), Api::default().workflow(&ERRAND).routes(it));
    let (service, direct) = tidewater::answerer(node, Token::new("o", "c"), &[], Default::default(), routes);
    Box::new(move |connection| Box::pin(fuzzing::serve(connection, service.clone(), direct.clone())))
});

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_time().build().expect("a runtime starts"));

pub fn seeds() -> Vec<Vec<u8>> {
    REQUESTS.iter().flat_map(|&request| [http1(request, false), http1(request, true), http2(request)]).collect()
}

fn http1((method, path, body): (&str, &str, &str), is_chunked: bool) -> Vec<u8> {
    let (headers, length) = ("authorization: Bearer o\r\ncontent-type: application/json", body.len());
    let rest = if is_chunked {
        format!("prefer: respond-async\r\ntransfer-encoding: chunked\r\n\r\n{length:x}\r\n{body}\r\n0\r\n\r\n")
    } else {
        format!("content-length: {length}\r\n\r\n{body}")
    };
    format!("{method} {path} HTTP/1.1\r\n{headers}\r\n{rest}").into()
}

/// The preface, and then frames of settings, literal headers and data.
fn http2((method, path, body): (&str, &str, &str)) -> Vec<u8> {
    let frame = |kind, flags, stream, payload: &[u8]| {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, stream], payload].concat()
    };
    let literal = |(name, value): (&str, &str)| {
        [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
    };
    let headers = [(":method", method), (":scheme", "http"), (":path", path), ("authorization", "Bearer o")];
    let frames = [frame(4, 0, 0, &[]), frame(1, 4, 1, &headers.map(literal).concat()), frame(0, 1, 1, body.as_bytes())];
    [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), frames.concat()].concat()
}

/// An input is understood if the server says anything at all.
pub fn decode(input: &[u8]) -> bool {
    !start_of_answer(input).is_empty()
}

/// Up to the end of an HTTP/1.1 status code.
fn start_of_answer(input: &[u8]) -> Vec<u8> {
    let (mut client, connection) = tokio::io::duplex(1 << 20);
    let talk = async move {
        client.write_all(input).await.ok();
        // Each HTTP/2 stream has a task of its own, which needs a turn before the connection ends.
        for _ in 0..4 {
            tokio::task::yield_now().await;
        }
        client.shutdown().await.ok();
        let mut start = [0; "HTTP/1.1 200".len()];
        let count = client.read(&mut start).await.unwrap_or(0);
        start[..count].to_vec()
    };
    RUNTIME.block_on(async { tokio::join!(SERVER(connection), talk).1 })
}

/// A seed with a stale route or body is answered too, but its mutations would never get past the refusal.
#[test]
fn every_seed_gets_as_far_as_the_node() {
    for request in REQUESTS {
        let answers = [false, true].map(|is_chunked| start_of_answer(&http1(request, is_chunked)));
        assert_eq!(answers.map(|it| String::from_utf8(it).unwrap()), ["HTTP/1.1 503"; 2], "{request:?}");
    }
}
