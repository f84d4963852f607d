//! Makes the runs that the rows ask for.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use tidewater::Counts;

use super::{
    BenchArgs,
    cores::Partition,
    figures::{Measured, Results},
    watchers::{self, Collector},
};
use crate::{
    chaos::Sandbox,
    contract::Role,
    crash::{self, Crash, Victims},
    load::{Percentiles, Plan, Report, Run},
    local_cluster::LocalCluster,
    options, process,
};

pub struct Bench<'a> {
    pub args: &'a BenchArgs,
    pub results: Results,
    /// The highest rate that held the target, once a sweep has found it.
    pub peak_rate: Option<f64>,
    pub sandbox: Option<Sandbox>,
    partition: Option<Partition>,
}

impl Bench<'_> {
    pub fn new(args: &BenchArgs, sandbox: Option<Sandbox>) -> Result<Bench<'_>> {
        let cores = options::cores();
        let rate = args.rate.unwrap_or((30_000 * cores.min(32) / 32) as f64);
        let (seconds, scratch) = (args.seconds.as_secs_f64(), args.scratch.path());
        println!("{:<26}{}   reply p99   CPU ms", "milliseconds to the gateway", Percentiles::HEADING);
        let results = Results { cores, rate, seconds, scratch, figures: vec![], runs: vec![], faults: vec![] };
        let partition = args.cluster_cores.map(|count| Partition::new(count.get())).transpose()?;
        Ok(Bench { args, results, peak_rate: args.peak_rate, sandbox, partition })
    }

    /// The main run, for a row to vary.
    pub fn plan(&self) -> Plan {
        self.plan_for(self.results.rate, self.args.seconds)
    }

    pub fn plan_for(&self, rate: f64, length: Duration) -> Plan {
        Plan { warm_up: self.args.warm_up, retries: self.args.retries, ..Plan::new(rate, length) }
    }

    pub async fn steady(&mut self, name: &str, arguments: &[&str], plan: Plan) -> Result<Report> {
        let (cluster, arguments) = self.start(arguments).await?;
        let report = Run::prepare(&cluster.target, plan).await?.measure().await?;
        self.keep(Measured { name: name.into(), arguments, report: report.clone(), crash: None });
        Ok(report)
    }

    /// The main run with every checkout asking for a trace, a console open, and Prometheus scraping.
    pub async fn watched(&mut self, name: &str) -> Result<Report> {
        let (collector, arguments) = (Collector::start().await?, self.all_arguments(&[]));
        let variables = [("OTEL_EXPORTER_OTLP_ENDPOINT", collector.url.as_str())];
        let cluster = LocalCluster::start_with(&self.results.scratch, &arguments, &variables).await?;
        let run = Run::prepare(&cluster.target, Plan { traced: true, ..self.plan() }).await?;
        let report = tokio::select! {
            report = run.measure() => report?,
            error = watchers::poll(&cluster.client) => return Err(error),
        };
        ensure!(collector.has_spans(), "no trace came, so the run does not show what tracing costs");
        self.keep(Measured { name: name.into(), arguments, report: report.clone(), crash: None });
        Ok(report)
    }

    pub async fn crashing(&mut self, name: &str, victims: Victims) -> Result<(Report, Crash)> {
        let (mut cluster, arguments) = self.start(&[&crash::separate_replicas(self.seat_hold_shards()?)]).await?;
        let (report, crash) = crash::run_through_crash(&mut cluster, self.plan().gentle(), victims).await?;
        self.keep(Measured { name: name.into(), arguments, report: report.clone(), crash: Some(crash.clone()) });
        Ok((report, crash))
    }

    /// Also gives all the arguments that `up` got.
    pub async fn start(&self, arguments: &[&str]) -> Result<(LocalCluster, Vec<String>)> {
        self.start_with(arguments, &[]).await
    }

    /// The same, with more variables in the environment.
    pub async fn start_with(
        &self,
        arguments: &[&str],
        variables: &[(&str, &str)],
    ) -> Result<(LocalCluster, Vec<String>)> {
        let all = self.all_arguments(arguments);
        self.partition.iter().try_for_each(Partition::join_cluster)?;
        let cluster = LocalCluster::start_with(&self.results.scratch, &all, variables).await?;
        if let Some(partition) = &self.partition {
            let gateway = process::find_by_argument(&cluster.target.gateway_log);
            gateway.into_iter().chain([std::process::id()]).try_for_each(|pid| partition.make_driver(pid))?;
        }
        Ok((cluster, all))
    }

    pub fn all_arguments(&self, arguments: &[&str]) -> Vec<String> {
        let has_own_shards = arguments.iter().any(|word| word.starts_with("--shards="));
        let shards = self.args.shards.iter().filter(|_| !has_own_shards).map(|shards| format!("--shards={shards}"));
        shards.chain(self.args.up.clone()).chain(arguments.iter().map(|&word| word.into())).collect()
    }

    pub fn keep(&mut self, run: Measured) {
        let Measured { name, report, .. } = &run;
        let to_reply = report.to_reply.all.percentiles().p99.map_or("miss".into(), |p99| format!("{p99:.2}"));
        println!("{name:<27}{} {to_reply:>11} {:>8.3}", report.to_gateway.all.percentiles(), report.node_cpu_millis());
        if !report.verdict.is_clean() {
            print!("{}", report.verdict);
        }
        self.results.runs.push(run);
    }

    fn seat_hold_shards(&self) -> Result<usize> {
        let role = Role::SeatHold.name();
        let asked = self.args.shards.as_deref().map(str::parse::<Counts>).transpose().map_err(|why| anyhow!(why))?;
        let usual = skylark::layout::plan_for_this_host().into_iter().find(|service| service.name == role);
        Ok(asked.and_then(|counts| counts.of(role)).or(usual.map(|service| service.shards)).unwrap_or(1))
    }
}
