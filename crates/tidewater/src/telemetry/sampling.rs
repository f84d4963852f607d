//! Which requests are traced: those that the sampler of `OTEL_TRACES_SAMPLER` picks, within a rate limit.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use opentelemetry::{
    Context,
    propagation::{Extractor, TextMapPropagator},
    trace::{SpanKind, TraceContextExt},
};
use opentelemetry_sdk::{
    propagation::TraceContextPropagator,
    trace::{Config, SamplingDecision},
};

use super::collector::variable;

/// Traces that an ingress begins in a second, at most.
const RATE: u32 = 20;

static PARENT: HeaderName = HeaderName::from_static("traceparent");
static STATE: HeaderName = HeaderName::from_static("tracestate");

/// A request's W3C trace context. Parsing it allocates, so that waits until the rate limit has room.
pub struct TraceHeaders {
    parent: HeaderValue,
    state: Option<HeaderValue>,
}

impl TraceHeaders {
    pub fn of(headers: &HeaderMap) -> Option<TraceHeaders> {
        Some(TraceHeaders { parent: headers.get(&PARENT)?.clone(), state: headers.get(&STATE).cloned() })
    }
}

impl Extractor for TraceHeaders {
    fn get(&self, name: &str) -> Option<&str> {
        let value = if PARENT == name { &self.parent } else { self.state.as_ref().filter(|_| STATE == name)? };
        value.to_str().ok()
    }

    fn keys(&self) -> Vec<&str> {
        vec![PARENT.as_str(), STATE.as_str()]
    }
}

pub struct Sampling {
    config: Config,
    /// For requests with no trace context. The default sampler takes them all, which would crowd out those that ask.
    root_rate: u32,
    begun_this_second: AtomicU32,
}

impl Sampling {
    pub fn from_environment() -> Sampling {
        let root_rate = if variable("OTEL_TRACES_SAMPLER").is_some() { RATE } else { 1 };
        Sampling { config: Config::default(), root_rate, begun_this_second: AtomicU32::new(0) }
    }

    /// If the request is to be traced, gives the context that its spans go under.
    pub fn sample(&self, caller: Option<&TraceHeaders>) -> Option<Context> {
        let rate = |has_parent| if has_parent { RATE } else { self.root_rate };
        if self.begun_this_second.load(Relaxed) >= rate(caller.is_some()) {
            return None;
        }
        let extract =
            |headers: &TraceHeaders| TraceContextPropagator::new().extract_with_context(&Context::new(), headers);
        // The library would pad a short id, and so join a trace that nobody began.
        let has_whole_ids = |headers: &&TraceHeaders| {
            headers.parent.as_bytes().split(|&byte| byte == b'-').skip(1).take(2).map(<[u8]>::len).eq([32, 16])
        };
        let parent = caller.filter(has_whole_ids).map_or_else(Context::new, extract);
        let has_parent = parent.has_active_span();
        let id =
            if has_parent { parent.span().span_context().trace_id() } else { self.config.id_generator.new_trace_id() };
        let decision = self.config.sampler.should_sample(Some(&parent), id, "", &SpanKind::Server, &[], &[]).decision;
        let one_more =
            |begun| (decision == SamplingDecision::RecordAndSample && begun < rate(has_parent)).then_some(begun + 1);
        self.begun_this_second.fetch_update(Relaxed, Relaxed, one_more).ok().map(|_| parent)
    }

    pub fn begin_second(&self) {
        self.begun_this_second.store(0, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use opentelemetry_sdk::trace::Sampler;

    use super::*;

    fn traced_of_a_hundred(sampler: Sampler, header: Option<&str>) -> u32 {
        let mut sampling = Sampling { root_rate: 1, ..Sampling::from_environment() };
        sampling.config.sampler = Box::new(sampler);
        let caller = header.map(|it| TraceHeaders { parent: it.parse().unwrap(), state: None });
        (0..100).filter_map(|_| sampling.sample(caller.as_ref())).count() as u32
    }

    #[test]
    fn sampling_follows_a_well_formed_traceparent_within_the_rate() {
        let by_default =
            |header: &str| traced_of_a_hundred(Sampler::ParentBased(Box::new(Sampler::AlwaysOn)), Some(header));
        let (trace, span) = ("ab".repeat(16), "cd".repeat(8));
        assert_eq!(by_default(&format!("00-{trace}-{span}-03")), RATE);
        assert_eq!(by_default(&format!("01-{trace}-{span}-02-more")), 0);
        for malformed in [
            format!("00-{trace}-{span}-01-more"),
            format!("00-{}-{span}-01", &trace[2..]),
            format!("ff-{trace}-{span}-01"),
            format!("00-{trace}-{span}"),
            format!("00-{}-{span}-01", "0".repeat(32)),
            format!("00-{trace}-{}-01", "0".repeat(16)),
        ] {
            assert_eq!(by_default(&malformed), 1, "{malformed}");
        }
        assert_eq!(traced_of_a_hundred(Sampler::AlwaysOn, None), 1);
        assert_eq!(traced_of_a_hundred(Sampler::AlwaysOff, Some(&format!("00-{trace}-{span}-01"))), 0);
    }
}
