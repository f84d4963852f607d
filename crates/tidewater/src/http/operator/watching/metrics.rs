//! `/metrics`: every node and shard of the cluster, for Prometheus. The ingress that is asked gathers them.

use std::{collections::BTreeSet, fmt};

use axum::{http::header, response::IntoResponse};
use futures_util::future::try_join;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, NoLabelSet, text},
    metrics::MetricType,
    registry::Registry,
};
use tidewater_protocol::{HealthFault, NodeId, ShardStatus};

use super::{Operator, work_metrics::Work};
use crate::{Answers, Counters, cluster::Topology, http::Problem};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A name, its help, and how to read it.
type Metric<Of> = (&'static str, &'static str, fn(&Of) -> f64);

const NODE_COUNTERS: [Metric<Counters>; 15] = [
    ("cpu_seconds", "CPU time of the process", |it| seconds(it.cpu_micros)),
    ("turns", "Rounds of reading, running the protocol and writing", |it| it.turns as f64),
    ("sent_messages", "Messages to other nodes", |it| it.messages_sent as f64),
    ("received_messages", "Messages from other nodes", |it| it.messages_received as f64),
    ("dropped_messages", "Messages not sent to a peer that is too far behind", |it| it.messages_dropped as f64),
    ("sent_bytes", "Bytes to other nodes", |it| it.bytes_sent as f64),
    ("received_bytes", "Bytes from other nodes", |it| it.bytes_received as f64),
    ("flushes", "Flushes of the log", |it| it.flushes as f64),
    ("flushed_bytes", "Bytes written to the log", |it| it.bytes_flushed as f64),
    ("outside_calls", "Calls and resolutions of effects", |it| it.outside_calls as f64),
    ("worker_requests", "Steps, calls and activations sent to workers", |it| it.worker_requests.sent as f64),
    ("lost_worker_requests", "Those whose worker died or overran", |it| it.worker_requests.lost as f64),
    ("elections", "Times that the node began to lead a shard", |it| it.elections as f64),
    ("discarded_actions", "Actions that rollbacks discarded", |it| it.actions_discarded as f64),
    ("reboots", "Fresh starts after a disk error or a panic", |it| it.reboots as f64),
];

const NODE_GAUGES: [Metric<Counters>; 10] = [
    ("start_time_seconds", "When the process started", |it| seconds(it.started_micros)),
    ("peak_memory_bytes", "The most memory that the process has held", |it| it.peak_memory_bytes as f64),
    ("disk_size_bytes", "The size of the file system that has its data", |it| it.disk.size_bytes as f64),
    ("disk_free_bytes", "The free space there", |it| it.disk.free_bytes as f64),
    ("disk_reserve_bytes", "The free space below which the node wants no new workflows", |it| {
        it.disk.reserve_bytes as f64
    }),
    ("open_links", "Connections with other nodes", |it| it.open_links as f64),
    ("open_worker_requests", "Requests that workers have", |it| it.worker_requests.open as f64),
    ("queued_worker_requests", "Requests that wait for a worker", |it| it.worker_requests.queued as f64),
    ("detours", "Nodes reached through a relay, since the direct link is bad", |it| it.detours as f64),
    ("set_aside_bytes", "Data kept for an operator to remove", |it| {
        it.set_aside.as_ref().map_or(0, |it| it.bytes) as f64
    }),
];

const SHARD_GAUGES: [Metric<ShardStatus>; 6] = [
    ("shard_has_leader", "Whether a leader serves the shard", |it| it.leader.is_some().into()),
    ("shard_caught_up", "Whether every replica is up, may vote and holds the log", |it| it.caught_up.into()),
    ("shard_stalled_seconds", "For how long work has waited with no commit", |it| seconds(it.stalled_for.unwrap_or(0))),
    ("shard_incarnation", "Rises with each new leader", |it| it.incarnation as f64),
    ("shard_unsaved_entries", "Log entries acted on and not yet durable", |it| it.unsaved_entries as f64),
    ("shard_undecided_actions", "Actions neither settled nor discarded", |it| it.undecided_actions as f64),
];

type Labels = [(&'static str, String); 3];

#[derive(Debug)]
struct Scrape {
    nodes: Vec<(Labels, Option<Counters>)>,
    /// Decommissioned and switched off, which is no fault.
    retired: BTreeSet<NodeId>,
    unwell: Vec<(NodeId, HealthFault)>,
    shards: Vec<([(&'static str, String); 2], ShardStatus)>,
}

pub(super) async fn metrics(Operator(client): Operator) -> Result<impl IntoResponse, Problem> {
    let (nodes, shards) = try_join(client.counters(), client.inspect()).await?;
    let work = Work::gather(&client, &shards).await;
    let scrape = Scrape::new(&client.node().shape(), client.node().decommissioned(), nodes, shards);
    // At hundreds of nodes this takes milliseconds, which the requests on this thread must not wait for.
    let body = tokio::task::spawn_blocking(|| scrape.text(work)).await.expect("writing metrics does not panic");
    Ok(([(header::CONTENT_TYPE, OPEN_METRICS)], body))
}

impl Scrape {
    fn new(
        Topology { layout, places }: &Topology,
        decommissioned: BTreeSet<NodeId>,
        nodes: Vec<Option<Counters>>,
        shards: Vec<ShardStatus>,
    ) -> Scrape {
        let is_silent = |node: &NodeId| nodes.get(usize::from(node.0)).is_none_or(Option::is_none);
        let retired = decommissioned.into_iter().filter(is_silent).collect();
        let labels = layout.node_ids().zip(&layout.nodes).map(|(node, it)| {
            [
                ("node", it.name.clone()),
                ("service", layout.role(node).into()),
                ("machine", places[usize::from(node.0)].machine.clone()),
            ]
        });
        let labelled = |status: ShardStatus| {
            let shard = &layout.shard(status.shard).name;
            let service = shard.rsplit_once('/').map_or("", |(service, _)| service);
            ([("shard", shard.clone()), ("service", service.into())], status)
        };
        let unwell = ShardStatus::unwell_nodes(&shards);
        Scrape {
            nodes: labels.zip(nodes).collect(),
            retired,
            unwell,
            shards: shards.into_iter().map(labelled).collect(),
        }
    }

    fn text(self, work: Work) -> String {
        let (mut registry, mut body) = (Registry::with_prefix("tidewater"), String::new());
        registry.register_collector(Box::new(self));
        registry.register_collector(Box::new(work));
        text::encode(&mut body, &registry).expect("a string takes whatever is written to it");
        body
    }

    fn answering(&self) -> impl Iterator<Item = (&Labels, &Counters)> {
        self.nodes.iter().filter_map(|(labels, counters)| Some((labels, counters.as_ref()?)))
    }

    fn encode_refusals(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let help = "Requests that were given a retryable error";
        let mut metric = encoder.encode_descriptor("refused_requests", help, None, MetricType::Counter)?;
        for (labels, counters) in self.answering() {
            for (why, refused) in &counters.refused {
                let reason = serde_json::to_value(why).ok().and_then(|name| name.as_str().map(String::from));
                let labels = [&labels[..], &[("reason", reason.expect("a reason is only a name"))]].concat();
                metric.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&refused.total, None)?;
            }
        }
        Ok(())
    }

    fn encode_workers(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let help = "Workers of a service at an endpoint that holds a replica of it";
        let mut metric = encoder.encode_descriptor("workers", help, None, MetricType::Gauge)?;
        for (name, endpoint) in self.answering().flat_map(|(_, counters)| &counters.endpoints) {
            for service in &endpoint.services {
                let labels = [("endpoint", name.as_str()), ("service", service)];
                metric.encode_family(&labels)?.encode_gauge(&(endpoint.workers_for(service) as i64))?;
            }
        }
        Ok(())
    }

    fn encode_answers(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let ingresses = || self.answering().filter_map(|(labels, it)| Some((labels, it.answers.as_ref()?)));
        let help = "Answers to the application's requests";
        let mut metric = encoder.encode_descriptor("http_responses", help, None, MetricType::Counter)?;
        for (labels, answers) in ingresses() {
            for (class, count) in (1..).zip(answers.by_status_class).skip(1) {
                let labels = [&labels[..], &[("status", format!("{class}xx"))]].concat();
                metric.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&count, None)?;
            }
        }
        let help = "From the head of an application's request to the head of its answer";
        let mut metric = encoder.encode_descriptor("http_latency_seconds", help, None, MetricType::Histogram)?;
        ingresses().try_for_each(|(labels, Answers { by_latency, total_micros, .. })| {
            let bounds = Answers::BOUNDS_MICROS.map(seconds).into_iter().chain([f64::MAX]);
            let buckets: Vec<_> = bounds.zip(*by_latency).collect();
            let (sum, count) = (seconds(*total_micros), by_latency.iter().sum());
            metric.encode_family(labels)?.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
        })
    }
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let mut metric = encoder.encode_descriptor("node_up", "Whether the node answered", None, MetricType::Gauge)?;
        for (_, (labels, counters)) in (0..).map(NodeId).zip(&self.nodes).filter(|(it, _)| !self.retired.contains(it)) {
            metric.encode_family(labels)?.encode_gauge(&i64::from(counters.is_some()))?;
        }
        let help = "Present while the node's peers find it unwell";
        let mut metric = encoder.encode_descriptor("node_unwell", help, None, MetricType::Gauge)?;
        for (node, ailment) in self.unwell.iter().filter(|(it, _)| !self.retired.contains(it)) {
            let Some((labels, _)) = self.nodes.get(usize::from(node.0)) else { continue };
            metric.encode_family(&[&labels[..], &[("ailment", ailment.name().into())]].concat())?.encode_gauge(&1)?;
        }
        for (name, help, read) in NODE_COUNTERS {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            for (labels, counters) in self.answering() {
                metric.encode_family(labels)?.encode_counter::<NoLabelSet, _, u64>(&read(counters), None)?;
            }
        }
        for (name, help, read) in NODE_GAUGES {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            self.answering().try_for_each(|(labels, it)| metric.encode_family(labels)?.encode_gauge(&read(it)))?;
        }
        for (name, help, read) in SHARD_GAUGES {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            self.shards.iter().try_for_each(|(labels, it)| metric.encode_family(labels)?.encode_gauge(&read(it)))?;
        }
        self.encode_refusals(&mut encoder)?;
        self.encode_workers(&mut encoder)?;
        self.encode_answers(&mut encoder)
    }
}

fn seconds(micros: u64) -> f64 {
    micros as f64 / 1e6
}
