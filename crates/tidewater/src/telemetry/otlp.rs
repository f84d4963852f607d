//! Timelines as OpenTelemetry spans, posted to a collector as OTLP/HTTP JSON.

use std::{env, time::Duration};

use serde_json::{Value, json};
use tidewater_protocol::{Beat, BeatKind, Layout, WallTime};

use super::tracer::Traced;
use crate::{cluster::random_hex, timelines::Action};

const INTERNAL: u8 = 1;
const SERVER: u8 = 2;
const CLIENT: u8 = 3;
const STATUS_ERROR: u8 = 2;

#[derive(Clone)]
pub struct Collector {
    agent: ureq::Agent,
    url: String,
    service: String,
}

impl Collector {
    pub fn from_environment() -> Option<Collector> {
        let set = |name| env::var(name).ok().filter(|value| !value.is_empty());
        let under_base = || Some(format!("{}/v1/traces", set("OTEL_EXPORTER_OTLP_ENDPOINT")?.trim_end_matches('/')));
        Some(Collector {
            url: set("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT").or_else(under_base)?,
            service: set("OTEL_SERVICE_NAME").unwrap_or("tidewater".into()),
            agent: ureq::Agent::config_builder()
                .proxy(None)
                .timeout_global(Some(Duration::from_secs(5)))
                .build()
                .into(),
        })
    }

    /// Blocks. What the collector does not take is dropped.
    pub fn send(&self, layout: &Layout, traces: &[(Traced, Vec<Action>)]) {
        let spans: Vec<Value> = traces.iter().flat_map(|(traced, actions)| spans(traced, actions, layout)).collect();
        let body = json!({"resourceSpans": [{
            "resource": {"attributes": [attribute("service.name", &self.service)]},
            "scopeSpans": [{"scope": {"name": "tidewater"}, "spans": spans}],
        }]});
        if let Err(error) = self.agent.post(&self.url).content_type("application/json").send(body.to_string()) {
            tracing::warn!("the trace collector did not take some spans, which are dropped: {error}");
        }
    }
}

/// One span for the workflow, and under it one for each action and each outside call.
fn spans(traced: &Traced, actions: &[Action], layout: &Layout) -> Vec<Value> {
    let trace = traced.parent.map_or_else(random_hex::<16>, |parent| hex::encode(parent.trace));
    let (root, caller) = (random_hex::<8>(), traced.parent.map_or(String::new(), |parent| hex::encode(parent.span)));
    let span = |name: &str, kind: u8, from: WallTime, until: WallTime| {
        json!({
            "traceId": trace, "spanId": random_hex::<8>(), "parentSpanId": root, "name": name, "kind": kind,
            "startTimeUnixNano": nanos(from), "endTimeUnixNano": nanos(until.max(from)),
        })
    };
    let ended = actions.iter().map(|action| last_moment(&action.beat)).max().unwrap_or_default();
    let mut workflow = span(&traced.name, SERVER, actions[0].beat.ran, ended);
    (workflow["spanId"], workflow["parentSpanId"]) = (json!(root), json!(caller));
    let mut attributes = vec![attribute("tidewater.workflow.id", &traced.id)];
    attributes.extend((!traced.missing.is_empty()).then(|| attribute("tidewater.missing", &traced.missing.join(", "))));
    workflow["attributes"] = json!(attributes);

    let mut spans = vec![workflow];
    for Action { what, shard, beat } in actions {
        let mut action = span(what, INTERNAL, beat.ran, last_moment(beat));
        action["attributes"] = json!([attribute("tidewater.shard", &layout.shard(*shard).name)]);
        action["events"] = events(beat);
        if beat.discarded.is_some() {
            action["status"] = json!({"code": STATUS_ERROR, "message": "discarded by a rollback"});
        }
        spans.push(action);
        let call = beat.passed.zip(outcome_of(beat, actions));
        spans
            .extend(call.map(|(called, it)| span(&format!("{} (outside call)", it.what), CLIENT, called, it.beat.ran)));
    }
    spans
}

fn outcome_of<'a>(intent: &Beat, actions: &'a [Action]) -> Option<&'a Action> {
    let BeatKind::Intent { position, handler } = intent.kind else { return None };
    actions.iter().find(|action| action.beat.kind == BeatKind::Step { position, handler })
}

fn last_moment(beat: &Beat) -> WallTime {
    beat.discarded.or(beat.passed).or(beat.durable).unwrap_or(beat.ran)
}

fn events(beat: &Beat) -> Value {
    let moments = [("durable", beat.durable), ("passed the barrier", beat.passed), ("discarded", beat.discarded)];
    moments.into_iter().filter_map(|(name, time)| Some(json!({"name": name, "timeUnixNano": nanos(time?)}))).collect()
}

fn attribute(key: &str, value: &str) -> Value {
    json!({"key": key, "value": {"stringValue": value}})
}

/// As a string, because a JSON number cannot hold so many digits.
fn nanos(time: WallTime) -> String {
    format!("{time}000")
}
