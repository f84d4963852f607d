//! The metrics of the application's own work: runs by workflow and state, and calls by effect.
//!
//! Each is labelled with its shard, because a counter starts again with that shard's leader.

use std::{fmt, sync::Arc};

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, NoLabelSet},
    metrics::MetricType,
};
use tidewater_protocol::{
    Catalog, ShardStatus,
    history::{Activity, EffectActivity, RunDurations},
};

use crate::{Client, http::operator::trouble::activities};

type Labels = Vec<(&'static str, String)>;
/// A name, its help, and its type.
type Descriptor = (&'static str, &'static str, MetricType);
type CallMetric = (Descriptor, fn(&EffectActivity) -> u64);

const UNFINISHED: Descriptor = ("runs", "Runs that have not ended, each in one state", MetricType::Gauge);
const ENDED: Descriptor = ("ended_runs", "Runs that have ended", MetricType::Counter);

const CALLS: [CallMetric; 4] = [
    (("open_calls", "Outside calls that have no result yet", MetricType::Gauge), |it| it.open),
    (("failing_calls", "Open calls whose last attempt was unclear", MetricType::Gauge), |it| it.failing),
    (("answered_attempts", "Calls and resolves that were answered", MetricType::Counter), |it| it.answered),
    (("unclear_attempts", "Calls and resolves that got no clear answer", MetricType::Counter), |it| it.unclear),
];

#[derive(Debug)]
pub struct Work {
    /// Those that answered, by name.
    shards: Vec<(String, Activity)>,
    catalog: Arc<Catalog>,
}

impl Work {
    pub async fn gather(client: &Client, shards: &[ShardStatus]) -> Work {
        let answers = activities(client, shards).await.into_iter().zip(shards);
        let shards = answers.filter_map(|(it, status)| Some((client.layout().shard(status.shard).name.clone(), it?)));
        Work { shards: shards.collect(), catalog: client.node().catalog() }
    }

    fn runs(&self, has_ended: bool) -> impl Iterator<Item = (Labels, u64)> {
        let counts = self.shards.iter().flat_map(|(shard, it)| it.runs.iter().map(move |count| (shard, count)));
        counts.filter(move |(_, ((_, state), _))| state.has_ended() == has_ended).map(
            |(shard, (&(id, state), &runs))| {
                (
                    vec![
                        ("shard", shard.clone()),
                        ("workflow", self.catalog.name_of(id)),
                        ("state", state.to_string()),
                    ],
                    runs,
                )
            },
        )
    }

    fn encode_durations(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let help = "From a run's start until its end is durable";
        let mut metric = encoder.encode_descriptor("run_duration_seconds", help, None, MetricType::Histogram)?;
        for (shard, activity) in &self.shards {
            for (&id, RunDurations { counts, total_micros }) in &activity.durations {
                let labels = [("shard", shard.clone()), ("workflow", self.catalog.name_of(id))];
                let bounds = RunDurations::BOUNDS_MS.map(|ms| ms as f64 / 1e3).into_iter().chain([f64::MAX]);
                let (buckets, sum) = (Vec::from_iter(bounds.zip(*counts)), *total_micros as f64 / 1e6);
                metric.encode_family(&labels)?.encode_histogram::<NoLabelSet>(
                    sum,
                    counts.iter().sum(),
                    &buckets,
                    None,
                )?;
            }
        }
        Ok(())
    }

    fn calls(&self, read: fn(&EffectActivity) -> u64) -> impl Iterator<Item = (Labels, u64)> {
        let effects = self.shards.iter().flat_map(|(shard, it)| it.effects.iter().map(move |effect| (shard, effect)));
        effects.map(move |(shard, (&id, it))| {
            (vec![("shard", shard.clone()), ("effect", self.catalog.name_of(id))], read(it))
        })
    }
}

fn encode(
    encoder: &mut DescriptorEncoder,
    (name, help, kind): Descriptor,
    mut samples: impl Iterator<Item = (Labels, u64)>,
) -> fmt::Result {
    let mut metric = encoder.encode_descriptor(name, help, None, kind)?;
    samples.try_for_each(|(labels, value)| match kind {
        MetricType::Counter => metric.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&value, None),
        _ => metric.encode_family(&labels)?.encode_gauge(&(value as i64)),
    })
}

impl Collector for Work {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        encode(&mut encoder, UNFINISHED, self.runs(false))?;
        encode(&mut encoder, ENDED, self.runs(true))?;
        self.encode_durations(&mut encoder)?;
        CALLS.into_iter().try_for_each(|(descriptor, read)| encode(&mut encoder, descriptor, self.calls(read)))
    }
}
