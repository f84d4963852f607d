//! The row in which an overload leaves a backlog of clients who never give up, while ordinary traffic goes on.

use std::time::Duration;

use anyhow::Result;

use super::{
    figures::{Limit, Measured},
    runner::Bench,
};
use crate::{
    load::{BUCKET, Bucket, Plan, Retries, Run, Surge},
    options,
};

const BEFORE: Duration = Duration::from_secs(2);
const SURGE: Duration = Duration::from_secs(10);
/// The rates during the surge and around it, against the highest.
const SURGE_RATE: f64 = 3.0;
const USUAL_RATE: f64 = 1.0 / 3.0;
/// How long the load goes on after the surge, against the least time that its backlog could take.
const AFTER: f64 = 1.5;

/// The closed loop that finds the highest rate.
const CLIENTS: usize = 2_000;
const TRIAL: Duration = Duration::from_secs(6);
const MOST_RATE: f64 = 400_000.0;

pub async fn measure(bench: &mut Bench<'_>) -> Result<()> {
    let (cluster, arguments) = bench.start(&[]).await?;
    let trial = Plan { in_flight: Some(CLIENTS), answers_only: true, ..bench.plan_for(MOST_RATE, TRIAL) };
    let threads = Some(options::cores().div_ceil(4));
    let highest = Run::prepare(&cluster.target, Plan { threads, ..trial }).await?.measure().await?.goodput();

    let (surge, least) = (BEFORE..BEFORE + SURGE, SURGE.mul_f64((SURGE_RATE - 1.0) / (1.0 - USUAL_RATE)));
    let length = surge.end + least.mul_f64(AFTER);
    let plan = Plan {
        surges: vec![Surge { rate: SURGE_RATE * highest, span: surge.clone() }],
        // No client gives up while the load lasts, and yet a backlog that never shrinks does not keep the run from ending.
        retries: Retries { attempts: length.as_secs() as u32 + 1, ..Retries::IMPATIENT },
        answers_only: true,
        ..bench.plan_for(USUAL_RATE * highest, length)
    };
    let run = Run::prepare(&cluster.target, plan).await?;
    let report = run.measure().await?;

    let gone = backlog_gone(&report.series, surge.end, USUAL_RATE * highest);
    let share = |span| Some(100.0 * run.goodput(span) / highest);
    let mut add = |what, value, unit, limit| bench.results.add(format!("retry storm: {what}"), value, unit, limit);
    add("highest rate", Some(highest.round()), "/s", Limit::None);
    add("answers during it, against the highest", share(surge.clone()), "%", Limit::AtLeast(85.0));
    add("the same while the backlog must last", share(surge.end..surge.end + least), "%", Limit::AtLeast(85.0));
    let times = gone.map(|gone| (gone - surge.end).div_duration_f64(least));
    add("the backlog is gone, against the least time", times, "times", Limit::AtMost(1.3));
    add("the generator's own lateness, p99", report.send_lag.percentiles().p99, "ms", Limit::None);
    add("never answered", Some((report.counts.sent - report.counts.answered()) as f64), "", Limit::AtMost(0.0));
    bench.keep(Measured { name: "retry storm".into(), arguments, report, crash: None });
    Ok(())
}

/// The first time from `earliest` on at which less than a tenth of a second's usual traffic is unanswered.
fn backlog_gone(series: &[Bucket], earliest: Duration, usual_rate: f64) -> Option<Duration> {
    let mut backlog = 0.0;
    series.iter().find_map(|bucket| {
        backlog += bucket.to_reply.all.count as f64 - bucket.answers as f64;
        let end = Duration::from_secs_f64(bucket.at) + BUCKET;
        (end >= earliest && backlog < usual_rate * BUCKET.as_secs_f64()).then_some(end)
    })
}
