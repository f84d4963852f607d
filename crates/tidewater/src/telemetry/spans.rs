//! A workflow's timeline as OpenTelemetry spans.

use std::time::{Duration, SystemTime};

use opentelemetry::{
    KeyValue,
    trace::{Event, Span, SpanBuilder, SpanKind, Status, TraceContextExt},
};
use opentelemetry_sdk::trace::SdkTracer;
use tidewater_protocol::{Beat, BeatKind, Layout, WallTime};

use super::tracer::Traced;
use crate::timelines::Action;

/// One span for the workflow, and under it one for each action and each outside call.
pub fn record(tracer: &SdkTracer, traced: &Traced, actions: &[Action], layout: &Layout) {
    let span =
        |name: &str, kind, from| SpanBuilder::from_name(name.to_owned()).with_kind(kind).with_start_time(time(from));
    let mut attributes = vec![KeyValue::new("tidewater.workflow.id", traced.id.clone())];
    attributes
        .extend((!traced.missing.is_empty()).then(|| KeyValue::new("tidewater.missing", traced.missing.join(", "))));
    let began = actions[0].beat.ran;
    let workflow = span(&traced.name, SpanKind::Server, began).with_attributes(attributes);
    let mut workflow = workflow.start_with_context(tracer, &traced.parent);
    workflow.end_with_timestamp(time(actions.iter().map(|action| last_moment(&action.beat)).fold(began, Ord::max)));
    let parent = traced.parent.with_span(workflow);

    for Action { what, shard, beat } in actions {
        let attributes = [KeyValue::new("tidewater.shard", layout.shard(*shard).name.clone())];
        let action = span(what, SpanKind::Internal, beat.ran).with_attributes(attributes).with_events(events(beat));
        let mut action = action.start_with_context(tracer, &parent);
        if beat.discarded.is_some() {
            action.set_status(Status::error("discarded by a rollback"));
        }
        action.end_with_timestamp(time(last_moment(beat).max(beat.ran)));
        if let Some((called, outcome)) = beat.passed.zip(outcome_of(beat, actions)) {
            let call = span(&format!("{} (outside call)", outcome.what), SpanKind::Client, called);
            call.start_with_context(tracer, &parent).end_with_timestamp(time(outcome.beat.ran.max(called)));
        }
    }
}

fn outcome_of<'a>(intent: &Beat, actions: &'a [Action]) -> Option<&'a Action> {
    let BeatKind::Intent { position, handler } = intent.kind else { return None };
    actions.iter().find(|action| action.beat.kind == BeatKind::Step { position, handler })
}

fn last_moment(beat: &Beat) -> WallTime {
    beat.discarded.or(beat.passed).or(beat.durable).unwrap_or(beat.ran)
}

fn events(beat: &Beat) -> Vec<Event> {
    let moments = [("durable", beat.durable), ("passed the barrier", beat.passed), ("discarded", beat.discarded)];
    moments.into_iter().filter_map(|(name, moment)| Some(Event::new(name, time(moment?), vec![], 0))).collect()
}

fn time(moment: WallTime) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_micros(moment)
}
