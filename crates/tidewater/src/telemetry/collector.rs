//! Setting up OpenTelemetry's SDK and its OTLP exporter. They read most `OTEL_` variables, and this file reads the rest.

use std::{collections::HashMap, env, path::Path, time::Duration};

use bytes::Bytes;
use opentelemetry::{Key, trace::TracerProvider};
use opentelemetry_http::{HttpClient, HttpError, Request, Response};
use opentelemetry_otlp::{OTEL_EXPORTER_OTLP_TIMEOUT_DEFAULT, SpanExporter, WithHttpConfig};
use opentelemetry_sdk::{
    Resource,
    resource::{EnvResourceDetector, ResourceDetector},
    trace::{Sampler, SdkTracerProvider},
};
use tidewater_protocol::Layout;

use super::{spans, tracer::Traced};
use crate::{outbound, timelines::Action};

const NAME: &str = "tidewater";

#[derive(Clone)]
pub struct Collector(SdkTracerProvider);

impl Collector {
    /// `None` unless an endpoint is configured. Left to itself, the exporter would try a port on this host.
    pub fn from_environment() -> Option<Collector> {
        exporter_variable("ENDPOINT")?;
        let lists = |list: String, word| list.split(',').any(|it| it.trim().eq_ignore_ascii_case(word));
        if variable("OTEL_SDK_DISABLED").is_some_and(|it| lists(it, "true"))
            || variable("OTEL_TRACES_EXPORTER").is_some_and(|it| !lists(it, "otlp"))
        {
            return None;
        }
        let exporter = SpanExporter::builder()
            .with_http()
            .with_headers(headers())
            .with_http_client(Transport::from_environment())
            .build();
        let exporter = exporter.inspect_err(|why| tracing::error!("nothing will be traced: {why}")).ok()?;
        // `Sampling` has applied the configured sampler already, when the request came.
        let provider = SdkTracerProvider::builder().with_sampler(Sampler::AlwaysOn).with_resource(resource());
        Some(Collector(provider.with_batch_exporter(exporter).build()))
    }

    /// Blocks. What the collector does not take after the exporter's retries is dropped, and the SDK logs that.
    pub fn send(&self, layout: &Layout, traces: &[(Traced, Vec<Action>)]) {
        let tracer = self.0.tracer(NAME);
        traces.iter().for_each(|(traced, actions)| spans::record(&tracer, traced, actions, layout));
        _ = self.0.force_flush();
    }
}

fn resource() -> Resource {
    let attribute = || EnvResourceDetector::new().detect().get(&Key::new("service.name"));
    let name = variable("OTEL_SERVICE_NAME").map(Into::into).or_else(attribute);
    Resource::builder().with_service_name(name.unwrap_or(NAME.into())).build()
}

/// The exporter reads these too, but it lets an empty variable for traces hide the general one.
fn headers() -> HashMap<String, String> {
    let listed = exporter_variable("HEADERS").unwrap_or_default();
    let pairs = listed.split(',').filter_map(|pair| pair.split_once('='));
    pairs.map(|(name, value)| (name.trim().into(), value.trim().into())).collect()
}

/// An empty variable counts as unset, as the specification asks.
pub fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|value| !value.is_empty())
}

fn exporter_variable(name: &str) -> Option<String> {
    variable(&format!("OTEL_EXPORTER_OTLP_TRACES_{name}")).or_else(|| variable(&format!("OTEL_EXPORTER_OTLP_{name}")))
}

/// The exporter's own clients would add another HTTP stack to the build. This one blocks only the SDK's export thread.
#[derive(Debug)]
struct Transport(ureq::Agent);

impl Transport {
    fn from_environment() -> Transport {
        let timeout = exporter_variable("TIMEOUT").and_then(|it| it.parse().ok()).filter(|&ms| ms > 0);
        let timeout = timeout.map_or(OTEL_EXPORTER_OTLP_TIMEOUT_DEFAULT, Duration::from_millis);
        Transport(outbound::agent(timeout, exporter_variable("CERTIFICATE").as_ref().map(Path::new)))
    }
}

#[async_trait::async_trait]
impl HttpClient for Transport {
    async fn send_bytes(&self, request: Request<Bytes>) -> Result<Response<Bytes>, HttpError> {
        // The exporter logs only that there was a network error.
        let sent = self.0.run(request.map(Vec::from));
        let (head, mut body) =
            sent.inspect_err(|why| tracing::warn!("the trace collector was not reached: {why}"))?.into_parts();
        Ok(Response::from_parts(head, body.read_to_vec()?.into()))
    }
}
