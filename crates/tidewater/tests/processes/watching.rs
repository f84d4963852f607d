//! What an operator's tools see: metrics, traces, logs, health, and the account of a recovery.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpListener,
    thread,
};

use nix::sys::signal::Signal;
use serde_json::Value;
use tidewater::{
    ClusterInfo,
    http::reports::{ClusterReport, Dependency, GraphReport, StagesReport},
};

use crate::harness::{Process, Site, ask, eventually, http, replicas, signal};

fn up_with(site: &Site, variables: &str) -> (Process, ClusterInfo) {
    let (program, dir) = (std::env::current_exe().unwrap().display().to_string(), site.dir().display().to_string());
    let words = ["env"].into_iter().chain(variables.split(' ')).chain([&*program, "up", "--dir", &dir]);
    let mut up = Process::start(&Vec::from_iter(words.map(String::from)));
    let info = site.ready(&mut up);
    (up, info)
}

pub fn one_ingress_gives_the_metrics_of_every_node_but_only_to_the_operator() {
    let site = Site::new();
    let (_up, info) = site.up("--no-restart --nodes stock=3");
    for path in ["/metrics", "/v1/stages", "/v1/timelines", "/v1/recoveries/graph"] {
        assert_eq!(http("GET", &format!("{}{path}", info.ingress[0]), "a guess").0, 401, "{path}");
    }
    ask(&info, "PUT", "/orders/a");
    let [survivor, _, victim] = replicas(&info, "stock/0")[..] else { panic!("a shard has three replicas") };
    signal(victim.pid, Signal::SIGKILL);

    let value = |metrics: &str, series: &str, label: &str| -> Option<f64> {
        let line = metrics.lines().find(|line| line.starts_with(series) && line.contains(label))?;
        line.rsplit(' ').next()?.parse().ok()
    };
    let metrics = eventually("the dead node shows, and the others answer", || {
        let metrics = ask(&info, "GET", "/metrics");
        let is_up = |name: &str| value(&metrics, "tidewater_node_up", name) == Some(1.0);
        info.nodes.iter().all(|node| is_up(&node.name) == (node != victim)).then_some(metrics)
    });
    assert!(value(&metrics, "tidewater_flushes_total", &survivor.name) > Some(0.0), "a node without HTTP is there too");
    assert_eq!(value(&metrics, "tidewater_http_responses_total", "2xx"), Some(1.0), "operators' requests do not count");
    assert_eq!(value(&metrics, "tidewater_http_latency_seconds_bucket", "le=\"0.006\""), Some(0.0));
    assert!(value(&metrics, "tidewater_http_latency_seconds_bucket", "le=\"+Inf\"") >= Some(1.0));
    assert_eq!(value(&metrics, "tidewater_shard_caught_up", "stock/0"), Some(0.0));
}

pub fn an_ingress_without_a_quorum_is_alive_but_not_ready() {
    let site = Site::new();
    let (_up, info) = site.up("");
    let status = |path: &str| http("GET", &format!("{}{path}", info.ingress[0]), "").0;
    let signal_the_others = |with| info.nodes[1..].iter().for_each(|node| signal(node.pid, with));
    eventually("it is ready", || (status("/readyz") == 200).then_some(()));

    signal_the_others(Signal::SIGSTOP);
    eventually("it is not ready", || (status("/readyz") == 503).then_some(()));
    assert_eq!((status("/healthz"), status("/console/")), (200, 200));

    signal_the_others(Signal::SIGCONT);
    eventually("it is ready again", || (status("/readyz") == 200).then_some(()));
}

pub fn the_metrics_and_status_say_how_many_requests_were_refused_and_why() {
    let site = Site::new();
    let (_up, info) = site.up("");
    let signal_the_others = |with| info.nodes[1..].iter().for_each(|node| signal(node.pid, with));
    signal_the_others(Signal::SIGSTOP);
    eventually("the ingress finds that it is cut off", || {
        let (_, problem) = http("PUT", &format!("{}/orders/a", info.ingress[0]), "");
        problem.contains("hears from no other machine").then_some(())
    });
    signal_the_others(Signal::SIGCONT);
    ask(&info, "PUT", "/orders/a");

    let metrics = ask(&info, "GET", "/metrics");
    let mut refusals = metrics.lines().filter(|line| line.starts_with("tidewater_refused_requests_total"));
    assert!(
        refusals.any(|line| line.contains(&info.nodes[0].name) && line.contains(r#"reason="cut_off""#)),
        "{metrics}"
    );
    eventually("it is whole again", || site.run("status").wait().success().then_some(()));
    site.run("status").ends_with(0, "in all: this node hears from no other machine");
}

pub fn logs_can_be_json() {
    let site = Site::new();
    let (_up, info) = up_with(&site, "TIDEWATER_LOG_FORMAT=json");
    eventually("a log names the leader", || {
        let logs: String = info.nodes.iter().map(|node| site.log(&node.name)).collect();
        let lines: Vec<Value> = logs.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        lines.iter().any(|line| line["message"] == "leading" && line["shard"] == "stock/0").then_some(())
    });
}

pub fn a_sampled_caller_gets_a_span_for_each_step_and_an_unsampled_one_gets_none() {
    let (site, collector) = (Site::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    collector.set_nonblocking(true).unwrap();
    let (_up, info) =
        up_with(&site, &format!("OTEL_EXPORTER_OTLP_ENDPOINT=http://{}", collector.local_addr().unwrap()));
    let (trace, caller) = ("ab".repeat(16), "cd".repeat(8));
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    for (order, flags) in [("unsampled", "00"), ("sampled", "01")] {
        let request = agent.put(format!("{}/orders/{order}", info.ingress[0]));
        request.header("traceparent", format!("00-{trace}-{caller}-{flags}")).send_empty().unwrap();
    }

    let posted: Value = serde_json::from_slice(&next_post(&collector).1).unwrap();
    let resource = posted["resourceSpans"][0]["resource"]["attributes"].as_array().unwrap();
    assert!(resource.iter().any(|it| it["key"] == "service.name" && it["value"]["stringValue"] == "tidewater"));
    let spans = posted["resourceSpans"][0]["scopeSpans"][0]["spans"].as_array().unwrap();
    let names: Vec<_> = spans.iter().map(|span| span["name"].as_str().unwrap()).collect();
    let steps = ["start", "stock/take", "stock/send (intent)", "stock/send (outside call)", "stock/send", "end"];
    assert_eq!((names[0], &names[1..]), ("orders/order", &steps[..]));
    assert_eq!(spans[0]["attributes"][0]["value"]["stringValue"], "sampled");
    assert_eq!(spans[0]["parentSpanId"], caller);
    assert!(spans.iter().all(|span| span["traceId"] == trace));
    assert!(spans[1..].iter().all(|span| span["parentSpanId"] == spans[0]["spanId"]));
}

pub fn the_exporter_obeys_the_otel_variables() {
    let (site, collector) = (Site::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    collector.set_nonblocking(true).unwrap();
    let variables = format!(
        "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT=http://{}/v1/traces OTEL_EXPORTER_OTLP_PROTOCOL=http/protobuf \
         OTEL_EXPORTER_OTLP_HEADERS=x-key=open%20sesame OTEL_EXPORTER_OTLP_COMPRESSION=gzip \
         OTEL_RESOURCE_ATTRIBUTES=service.name=kite-shop,region=seaside OTEL_TRACES_SAMPLER=always_on",
        collector.local_addr().unwrap()
    );
    let (_up, info) = up_with(&site, &variables);
    let request = ureq::put(format!("{}/orders/unsampled", info.ingress[0])).config().proxy(None).build();
    let request = request.header("traceparent", format!("00-{}-{}-00", "ab".repeat(16), "cd".repeat(8)));
    request.header("tracestate", "vendor=state").send_empty().unwrap();

    let ((head, compressed), mut message) = (next_post(&collector), vec![]);
    for header in ["x-key: open sesame", "content-type: application/x-protobuf", "content-encoding: gzip"] {
        assert!(head.iter().any(|line| line.eq_ignore_ascii_case(header)), "{header}: {head:?}");
    }
    flate2::bufread::GzDecoder::new(&compressed[..]).read_to_end(&mut message).unwrap();
    for text in ["kite-shop", "seaside", "unsampled", "vendor=state", "stock/take"] {
        assert!(String::from_utf8_lossy(&message).contains(text), "{text}");
    }
}

fn next_post(collector: &TcpListener) -> (Vec<String>, Vec<u8>) {
    let (mut stream, _) = eventually("spans are posted", || collector.accept().ok());
    stream.set_nonblocking(false).unwrap();
    let mut reader = BufReader::new(&stream);
    let head: Vec<_> = (&mut reader).lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    assert!(head[0].starts_with("POST /v1/traces "), "{head:?}");
    let length = head.iter().find_map(|line| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap()];
    reader.read_exact(&mut body).unwrap();
    stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").unwrap();
    (head, body)
}

pub fn the_stages_show_a_slow_disk_in_both_legs() {
    let site = Site::new();
    let (_up, info) = site.up("--flush-ms 100");
    ask(&info, "PUT", "/orders/a");

    let report: StagesReport = serde_json::from_str(&ask(&info, "GET", "/v1/stages")).unwrap();
    let course = &report.courses[0];
    assert_eq!((course.workflow.as_str(), course.samples), ("orders/order", 1));
    for leg in ["stock/send", "the end"] {
        let flush = course.stages.iter().find(|it| it.until == leg && it.stage == "flush").unwrap();
        assert!(flush.mean_ms >= 99.0, "{report:?}");
    }
    site.run("stages").ends_with(0, "replication");
}

pub fn the_graph_of_a_recovery_leads_from_the_lost_work_to_the_shard_that_used_it() {
    let site = Site::new();
    let (_up, info) = site.up("--flush-ms 1000 --shards 1 --nodes 3 --machines 3");
    site.run("recovery-graph stock/7").ends_with(1, "there is no such recovery");
    let is_undecided = |name: &str| {
        let report: ClusterReport = serde_json::from_str(&ask(&info, "GET", "/v1/cluster")).unwrap();
        report.shards.iter().any(|shard| shard.name == name && shard.undecided_actions > 0)
    };

    // The order's start is still on its way to the disk when the stock has acted on it.
    thread::scope(|scope| {
        scope.spawn(|| http("PUT", &format!("{}/orders/a", info.ingress[0]), ""));
        eventually("the stock acts", || is_undecided("stock/0").then_some(()));
        info.nodes.iter().filter(|node| node.role == "orders").for_each(|node| signal(node.pid, Signal::SIGKILL));
    });

    let graph = eventually("the discards are counted", || {
        let (_, body) = http("GET", &format!("{}/v1/recoveries/graph", info.ingress[0]), &info.token);
        serde_json::from_str::<GraphReport>(&body).ok().filter(|graph| graph.dependencies.len() == 2)
    });
    let edge = |from: &str| Dependency { from: from.into(), to: "stock/0".into(), actions: 1 };
    assert_eq!(graph.dependencies, [edge("orders/0"), edge("stock/0")], "the take, and the intent after it");
    let touched: Vec<_> = graph.touched.iter().map(|it| (&*it.shard, it.actions_lost, it.actions_discarded)).collect();
    assert_eq!(touched, [("orders/0", 1, 0), ("stock/0", 0, 2)]);
    site.run("recovery-graph orders/0").ends_with(0, r#""orders/0" -> "stock/0" [label=1]"#);
}

pub fn a_clients_control_characters_do_not_reach_the_operators_terminal() {
    let site = Site::new();
    let (_up, info) = site.up("");
    // Both ways to clear a screen: with an escape, and with the one character that stands for it.
    let url = format!("{}/orders/bad%1B%5B2J%C2%9B2J", info.ingress[0]);
    eventually("the order fails", || (http("PUT", &url, &info.token).0 == 400).then_some(()));

    for command in ["workflows list --ended", "workflows list --ended --json"] {
        let mut listing = site.run(command);
        assert!(listing.wait().success(), "{}", listing.output());
        assert!(listing.output().contains(r"no such thing as bad\u001b[2J\u009b2J"), "{:?}", listing.output());
    }
}

pub fn nor_do_characters_that_turn_text_round_or_cannot_be_seen() {
    let site = Site::new();
    let (_up, info) = site.up("");
    // An override of the direction, a space of no width, and a tag, which JSON writes in two halves.
    let url = format!("{}/orders/bad-%C3%A9%E2%80%AE%E2%80%8B%F3%A0%81%81", info.ingress[0]);
    eventually("the order fails", || (http("PUT", &url, &info.token).0 == 400).then_some(()));

    for command in ["workflows list --ended", "workflows list --ended --json"] {
        let mut listing = site.run(command);
        assert!(listing.wait().success(), "{}", listing.output());
        assert!(listing.output().contains(r"such thing as bad-é\u202e\u200b\udb40\udc41"), "{:?}", listing.output());
    }
}

pub fn a_run_can_be_asked_for_by_the_empty_id_that_a_child_may_have() {
    let site = Site::new();
    let (_up, info) = site.up("");
    let url = format!("{}/v1/runs/orders/order/", info.ingress[0]);
    let answer = eventually("the shard answers", || Some(http("GET", &url, &info.token)).filter(|it| it.0 != 503));
    assert!(answer.1.contains("no such workflow has been started"), "{answer:?}");
}
