//! Traces, made after the fact from workflows' timelines.
//!
//! No trace id travels with the steps. The ingress asks the workflow's home to time it, and later gathers the timeline
//! from the shards. So a workflow that is not traced pays nothing.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::{join, join_all};
use opentelemetry::Context;
use tidewater_protocol::{BeatKind, HandlerId, Request, Response, RunId, ShardId, ShardRequest, TimelineOf};
use tokio::sync::mpsc;

use super::{CALLER, collector::Collector, sampling::Sampling};
use crate::{
    Client, ClientError,
    timelines::{beats, gather},
};

const EXPORT_INTERVAL: Duration = Duration::from_secs(2);
/// A workflow that runs for longer is exported as far as it has come.
const TIMEOUT: Duration = Duration::from_secs(10);
const MOST_WAITING: usize = 256;

#[derive(Clone)]
pub struct Tracer(Arc<Shared>);

struct Shared {
    sampling: Sampling,
    to_export: mpsc::Sender<Traced>,
}

/// The decision to trace one request.
pub struct Trace<'a> {
    tracer: &'a Tracer,
    parent: Context,
}

pub(super) struct Traced {
    pub parent: Context,
    /// Such as `orders/place`.
    pub name: String,
    pub id: String,
    /// The steps that have run and have no span. It is filled in when the timeline is gathered.
    pub missing: Vec<String>,
    workflow: HandlerId,
    home: ShardId,
    since: Instant,
}

impl Tracer {
    /// `None` unless a collector is configured. Call it inside a runtime.
    pub fn from_environment(client: Client) -> Option<Tracer> {
        let collector = Collector::from_environment()?;
        let (to_export, arriving) = mpsc::channel(MOST_WAITING);
        let tracer = Tracer(Arc::new(Shared { sampling: Sampling::from_environment(), to_export }));
        tokio::spawn(tracer.clone().renew_allowance());
        tokio::spawn(export(client, collector, arriving));
        Some(tracer)
    }

    pub fn sample(&self) -> Option<Trace<'_>> {
        let sampling = &self.0.sampling;
        let parent =
            CALLER.try_with(|caller| sampling.sample(caller.as_ref())).unwrap_or_else(|_| sampling.sample(None))?;
        Some(Trace { tracer: self, parent })
    }

    async fn renew_allowance(self) {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            self.0.sampling.begin_second();
        }
    }
}

impl Trace<'_> {
    pub async fn start(self, client: &Client, name: String, request: Request) -> Result<Response, ClientError> {
        let &Request::Shard(
            home,
            ShardRequest::Start { workflow, ref id, .. } | ShardRequest::Order { workflow, ref id, .. },
        ) = &request
        else {
            return client.ask(request).await;
        };
        let coming = beats(client, home, TimelineOf::Coming { workflow, id: id.clone() });
        // A full queue drops the trace, never the request.
        let traced = Traced {
            parent: self.parent,
            name,
            workflow,
            id: id.clone(),
            missing: vec![],
            home,
            since: Instant::now(),
        };
        self.tracer.0.to_export.try_send(traced).ok();
        // Both take the same link, in this order, so the start waits for no round trip.
        join(coming, client.ask(request)).await.1
    }
}

async fn export(client: Client, collector: Collector, mut arriving: mpsc::Receiver<Traced>) {
    let mut waiting = vec![];
    loop {
        tokio::time::sleep(EXPORT_INTERVAL).await;
        waiting.extend(std::iter::from_fn(|| arriving.try_recv().ok()).take(MOST_WAITING - waiting.len()));
        let ripe = take_ripe(&client, &mut waiting).await;
        if !ripe.is_empty() {
            let mut gathered = gather(&client, ripe.iter().map(|(run, _)| *run).collect()).await;
            let trace = |(run, traced)| {
                let missing = gathered.missing(run).map(|gap| gap.what.clone()).collect();
                Some((Traced { missing, ..traced }, gathered.runs.remove(&run)?))
            };
            let traces: Vec<_> = ripe.into_iter().filter_map(trace).collect();
            // Writing the spans takes milliseconds, which the requests on this thread must not wait for.
            let (client, collector) = (client.clone(), collector.clone());
            tokio::task::spawn_blocking(move || collector.send(client.layout(), &traces)).await.ok();
        }
    }
}

/// Takes out those that have ended or been waited for long enough, and gives those of them that were timed.
async fn take_ripe(client: &Client, waiting: &mut Vec<Traced>) -> Vec<(RunId, Traced)> {
    let ask = |it: &Traced| beats(client, it.home, TimelineOf::Workflow { workflow: it.workflow, id: it.id.clone() });
    let answers = join_all(waiting.iter().map(ask)).await;
    let mut ripe = vec![];
    for (traced, answer) in std::mem::take(waiting).into_iter().zip(answers) {
        let at_home = answer.unwrap_or_default();
        let has_ended = at_home.iter().any(|(_, beat)| beat.kind == BeatKind::End && beat.passed.is_some());
        if has_ended || traced.since.elapsed() > TIMEOUT {
            ripe.extend(at_home.first().map(|(_, start)| (start.run, traced)));
        } else {
            waiting.push(traced);
        }
    }
    ripe
}
