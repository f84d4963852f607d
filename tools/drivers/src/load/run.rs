//! One run from start to end: stock up, send, resend what went unanswered, audit.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use skylark::gateway::fake::read_log;

use super::{
    Part, Report, Retries,
    counters::Counted,
    follow_ups::FollowUps,
    intervals::MINUTE,
    report::Tally,
    routes::Routes,
    sender::{ClosedLoop, Senders, Traffic, checkout_call, enter_answer},
    timetable::{HIGHEST_BURST, Reception, Surge, Timetable, burst_factor},
    usage::Usage,
};
use crate::{
    books::{self, Books},
    check::{Audit, Buyers, Evidence, Ledger, check_reads},
    client::Client,
    contract::{ClusterView, Role},
    options,
    target::Target,
    workload::{Mix, Recipe, Workload},
};

/// It keeps a thread about half busy, so that requests seldom queue in the generator.
const RATE_FOR_A_THREAD: f64 = 10_000.0;
/// From here on, the generator's page faults would show in the tail.
const BUSY_RATE: f64 = 20_000.0;
const ITEMS: usize = 2_000;
pub const FOLLOW_UP_SHARE: f64 = 0.1;

/// A reply that takes this long suggests that a leader has changed.
const OVERDUE: Duration = Duration::from_millis(300);

/// Time for the sending threads to start.
const HEAD_START: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub struct Plan {
    pub run: String,
    /// For this part alone.
    pub rate: f64,
    /// Makes it a closed loop of so many clients. The rate is then only the most that the run has room for.
    pub in_flight: Option<usize>,
    pub warm_up: Duration,
    pub length: Duration,
    /// Their spans count from the end of the warm-up.
    pub surges: Vec<Surge>,
    /// Whether the rate outside the surges comes with bursts.
    pub bursts: bool,
    /// The length of the intervals that have figures of their own.
    pub interval: Duration,
    pub retries: Retries,
    pub threads: Option<usize>,
    pub owner_ingress: bool,
    pub follow_up_share: f64,
    pub http1: bool,
    /// Whether every checkout asks to be traced.
    pub traced: bool,
    /// Whether to stop at the answers, without finishing what was refused or reading the books.
    pub answers_only: bool,
    pub mix: Mix,
    pub part: Part,
}

impl Plan {
    pub fn new(rate: f64, length: Duration) -> Plan {
        let (run, warm_up) = (Recipe::fresh_run_name(), Duration::from_secs(2));
        Plan {
            run,
            rate,
            in_flight: None,
            warm_up,
            length,
            surges: vec![],
            bursts: false,
            interval: MINUTE,
            retries: Retries::NONE,
            threads: None,
            owner_ingress: false,
            follow_up_share: FOLLOW_UP_SHARE,
            http1: false,
            traced: false,
            answers_only: false,
            mix: Mix::default(),
            part: Part::WHOLE,
        }
    }

    /// With the traffic of the fault tests, as `--gentle` gives. Their limits were set for it.
    pub fn gentle(self) -> Plan {
        Plan { mix: Mix::gentle(), owner_ingress: true, follow_up_share: 0.0, ..self }
    }

    fn rate_at(&self, time: Duration) -> f64 {
        let Some(time) = time.checked_sub(self.warm_up) else { return self.rate };
        let usual = if self.bursts { self.rate * burst_factor(time) } else { self.rate };
        self.surges.iter().find(|surge| surge.span.contains(&time)).map_or(usual, |surge| surge.rate)
    }

    /// The most requests a second that it may come to send.
    fn highest_rate(&self) -> f64 {
        let usual = if self.bursts { self.rate * HIGHEST_BURST } else { self.rate };
        self.surges.iter().map(|surge| surge.rate * f64::from(self.retries.attempts)).fold(usual, f64::max)
    }

    fn measured(&self) -> Range<Duration> {
        self.warm_up..self.warm_up + self.length
    }
}

pub struct Run<'a> {
    target: &'a Target,
    plan: Plan,
    client: Client,
    traffic: Arc<Traffic>,
    progress: ProgressBar,
    view_at_start: ClusterView,
    start: Instant,
    /// The same moment by the clock that the gateway's log uses.
    start_since_epoch: Duration,
}

impl<'a> Run<'a> {
    /// The timetable starts as this returns, so call [`Run::measure`] at once.
    pub async fn prepare(target: &'a Target, plan: Plan) -> Result<Run<'a>> {
        let progress = progress_bar("stocking up");
        if plan.highest_rate() >= BUSY_RATE {
            tidewater::keep_memory_warm();
        }
        let client = Client::new(&target.cluster)?;
        let (run, mix, shards) = (plan.run.clone(), plan.mix.clone(), client.shard_counts().await?);
        let routes = plan.owner_ingress.then(|| Routes::new(&target.cluster, shards[&Role::Checkout]));
        let parts = plan.part.of;
        let checkouts = (plan.rate * f64::from(parts) * plan.measured().end.as_secs_f64()) as usize;
        let workload = Arc::new(Workload::new(Recipe { run, mix, shards, parts, items: ITEMS, checkouts }));
        if plan.part.index == 0 {
            books::stock_up(&client, &workload).await?;
        }
        let timetable = match plan.in_flight {
            Some(_) => Timetable::with_capacity(checkouts / parts as usize),
            None => Timetable::draw(|time| plan.rate_at(time), plan.measured().end),
        };
        let view_at_start = client.first_view().await?;
        let ledger = Ledger::new(workload, plan.part.index, timetable.capacity()).allowing_growth(&view_at_start);
        routes.iter().for_each(|routes| _ = routes.update(&view_at_start));
        let (send_lag, refusals, sent_elsewhere) = Default::default();
        let (follow_ups, traced) = (FollowUps::new(plan.follow_up_share, timetable.capacity()), plan.traced);
        let retries = plan.retries;
        let traffic = Arc::new(Traffic {
            timetable,
            ledger,
            follow_ups,
            routes,
            traced,
            retries,
            send_lag,
            refusals,
            sent_elsewhere,
        });

        plan.part.meet(&client, &format!("{}-ready", plan.run)).await?;
        let start = Instant::now() + HEAD_START;
        let start_since_epoch = SystemTime::now().duration_since(UNIX_EPOCH)? + HEAD_START;
        Ok(Run { target, plan, client, traffic, progress, view_at_start, start, start_since_epoch })
    }

    pub fn warm_up_ends(&self) -> Instant {
        self.start + self.plan.warm_up
    }

    /// Sleeps until this long after the warm-up.
    pub async fn wait_until(&self, moment: Duration) {
        tokio::time::sleep_until((self.warm_up_ends() + moment).into()).await;
    }

    /// The answers a second that came in a span of time after the warm-up.
    pub fn goodput(&self, span: Range<Duration>) -> f64 {
        let then = self.plan.warm_up + span.start..self.plan.warm_up + span.end;
        let answers = self.traffic.timetable.answer_times().filter(|time| then.contains(time)).count();
        answers as f64 / (span.end - span.start).as_secs_f64()
    }

    /// The figures of the checkouts that were due in a span of time after the warm-up, once the run is measured.
    pub fn tally(&self, span: Range<Duration>) -> Tally {
        self.traffic.tally(self.plan.warm_up + span.start..self.plan.warm_up + span.end)
    }

    /// The same, for those whose ingress and due time pass the test.
    pub fn tally_of_some(&self, span: Range<Duration>, is_counted: impl Fn(usize, Duration) -> bool) -> Tally {
        let (timetable, warm_up) = (&self.traffic.timetable, self.plan.warm_up);
        let is_counted = |&number: &usize| is_counted(timetable.ingress(number), timetable.due(number) - warm_up);
        self.traffic.tally_of_some(warm_up + span.start..warm_up + span.end, is_counted)
    }

    /// How many checkouts were rolled back, though they had no step on any of these instances.
    pub fn rewound_outside(&self, instances: &[String]) -> usize {
        self.traffic.ledger.rewound_outside(instances)
    }

    /// How long after `moment` the first charge came of a hot-shard checkout that was due after it.
    pub fn hot_shard_stall(&self, moment: Duration) -> Option<Duration> {
        let Traffic { timetable, ledger, .. } = &*self.traffic;
        let moment = self.plan.warm_up + moment;
        let later = timetable.first_due_from(moment)..timetable.checkouts();
        let hot = later.filter(|&number| ledger.workload.touches_hot_shard(&ledger.order(number)));
        hot.filter_map(|number| Some(timetable.due(number) + timetable.time_to_gateway(number)? - moment)).min()
    }

    /// How long after the span began the last charge came of the checkouts that were due in it. Those that a dying
    /// ingress left unanswered do not count, since they are sent again only when the run is over.
    pub fn last_charge_of(&self, span: Range<Duration>) -> Option<Duration> {
        let (timetable, [start, end]) =
            (&self.traffic.timetable, [span.start, span.end].map(|it| self.plan.warm_up + it));
        let due = timetable.first_due_from(start)..timetable.first_due_from(end);
        let answered = due.filter(|&number| matches!(timetable.reception(number), Reception::Answered(_)));
        answered.filter_map(|number| Some(timetable.due(number) + timetable.time_to_gateway(number)? - start)).max()
    }

    pub async fn measure(&self) -> Result<Report> {
        let usage = self.send().await?;
        self.traffic.ledger.truncate(self.traffic.timetable.checkouts());
        let stages = super::stages::of_checkouts(&self.client).await;
        let failed_over = self.client.view().await?.failed_over_since(&self.view_at_start).map(String::from).collect();
        if !self.plan.answers_only {
            self.resend_unanswered().await?;
        }
        self.plan.part.meet(&self.client, &format!("{}-done", self.plan.run)).await?;
        self.check_reads();
        self.audit().await?;
        self.progress.finish_and_clear();

        let Traffic { ledger, follow_ups, send_lag, refusals, sent_elsewhere, .. } = &*self.traffic;
        let Tally { counts, to_gateway, to_reply, admitted } = self.traffic.tally(self.plan.measured());
        let seconds = self.plan.length.as_secs_f64();
        Ok(Report {
            recipe: ledger.workload.recipe.clone(),
            parts: vec![self.plan.part.index],
            rate: self.plan.in_flight.map_or(self.plan.rate, |_| (counts.sent as f64 / seconds).round()),
            seconds,
            counts,
            follow_ups: follow_ups.counts(),
            to_gateway,
            to_reply,
            admitted: admitted.all,
            to_refusal: refusals.lock().clone(),
            sent_elsewhere: *sent_elsewhere.lock(),
            send_lag: send_lag.lock().clone(),
            series: self.traffic.series(self.plan.measured()),
            intervals: self.traffic.intervals(self.plan.measured(), self.plan.interval),
            usage,
            stages,
            failed_over,
            answers_only: self.plan.answers_only,
            verdict: ledger.findings.verdict(),
        })
    }

    async fn send(&self) -> Result<Usage> {
        let cluster = &self.target.cluster;
        // One core is left for the gateway.
        let usual = ((self.plan.highest_rate() / RATE_FOR_A_THREAD).ceil() as usize).min(options::cores() - 1).max(1);
        let threads = self.plan.threads.unwrap_or(usual);
        let client = |_| Ok(Client::new(cluster)?.speaking_http1(self.plan.http1));
        let clients = (0..threads).map(client).collect::<Result<_>>()?;
        let closed_loop = self.plan.in_flight.map(|clients| ClosedLoop { clients, length: self.plan.measured().end });
        let senders = Senders::start(&self.traffic, clients, self.start, closed_loop);
        let keep_routes_fresh = async {
            match &self.traffic.routes {
                Some(routes) => _ = tokio::join!(routes.keep_fresh(&self.client), self.doubt_when_overdue(routes)),
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            (sent, usage) = async { tokio::join!(senders.finish(), self.watch_usage()) } => sent.map(|()| usage),
            _ = async { tokio::join!(keep_routes_fresh, self.show_progress()) } => unreachable!("neither returns"),
        }
    }

    /// A machine that has lost its power refuses nothing, so its silence is the only sign. Never returns.
    async fn doubt_when_overdue(&self, routes: &Routes) {
        let (timetable, mut checked) = (&self.traffic.timetable, 0);
        loop {
            tokio::time::sleep(OVERDUE / 4).await;
            let due = timetable.first_due_from(self.start.elapsed().saturating_sub(OVERDUE));
            if (checked..due).any(|number| timetable.reception(number) == Reception::Unanswered) {
                routes.doubt();
            }
            checked = due;
        }
    }

    async fn watch_usage(&self) -> Usage {
        let Target { dir, cluster, gateway_log } = self.target;
        let (from, until) = (self.warm_up_ends(), self.start + self.plan.measured().end);
        let (mut usage, counted) =
            tokio::join!(Usage::watch(dir, gateway_log, from, until), Counted::between(&self.client, from, until));
        let all_are_local = !usage.node_seconds.is_empty() && cluster.nodes.len() >= counted.nodes();
        usage.add_counters(&counted, all_are_local);
        usage
    }

    async fn show_progress(&self) {
        self.progress.set_length(self.traffic.timetable.capacity() as u64);
        loop {
            self.progress.set_message(if Instant::now() < self.warm_up_ends() { "warming up" } else { "measuring" });
            self.progress.set_position(self.traffic.timetable.finished());
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }

    /// These stay misses, but their outcomes are needed for the books.
    async fn resend_unanswered(&self) -> Result<()> {
        self.progress.set_message("resending");
        let ledger = &self.traffic.ledger;
        let unanswered = stream::iter((0..ledger.checkouts()).filter(|&number| ledger.ending(number).is_none()));
        let resend = async |number| {
            let (name, order) = (ledger.name(number), ledger.order(number));
            let answer = self.client.insist(checkout_call(ledger, &name, &order)).await?;
            enter_answer(ledger, number, (&name, &order), &answer);
            Ok(())
        };
        // A checkout takes about a fiftieth of a second, so this keeps the cluster about as busy as it was.
        let at_once = books::AT_ONCE.max(self.plan.rate as usize / 50);
        unanswered.map(Ok).try_for_each_concurrent(at_once, resend).await
    }

    fn check_reads(&self) {
        let Traffic { timetable, ledger, follow_ups, .. } = &*self.traffic;
        let buyers = if self.plan.part == Part::WHOLE { Buyers::LedgerAlone } else { Buyers::OthersToo };
        check_reads(ledger, follow_ups.take_reads(), |number| timetable.lifetime_micros(number), buyers);
    }

    async fn audit(&self) -> Result<()> {
        self.progress.set_message("checking the books");
        let Traffic { timetable, ledger, .. } = &*self.traffic;
        let audit = Audit::new(ledger);
        let take = |evidence: Evidence| {
            if let Evidence::Gateway(call) = &evidence
                && call.body.is_some()
                && let Some(id) = ledger.workload.parse_checkout(&call.checkout).filter(|id| id.part == ledger.part)
            {
                let arrived = Duration::from_micros(call.arrived_micros).saturating_sub(self.start_since_epoch);
                timetable.set_charged(id.number, arrived);
            }
            audit.take(&evidence);
        };
        let Target { cluster, gateway_log, .. } = self.target;
        if self.plan.answers_only {
            read_log(gateway_log, |call| take(Evidence::Gateway(call)))?;
            return Ok(());
        }
        let orders = (0..ledger.checkouts()).map(|number| ledger.order(number));
        Books { cluster, gateway_log, workload: &ledger.workload }.read(orders, take).await?;
        audit.finish();
        ledger.check_unresolved_share();
        ledger.check_later_shards(&self.client.view().await?);
        Ok(())
    }
}

fn progress_bar(message: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg:>20} {bar:40} {human_pos} checkouts, {elapsed}");
    let bar =
        ProgressBar::new(1).with_style(style.expect("the template is valid")).with_finish(ProgressFinish::AndClear);
    bar.set_message(message);
    bar
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bursts_recur_after_the_warm_up_and_give_way_to_a_surge() {
        let surges = vec!["7@22..23".parse().unwrap()];
        let warm_up = Duration::from_secs(3);
        let plan = Plan { bursts: true, surges, warm_up, ..Plan::new(100.0, MINUTE) };
        let rates = [2.5, 4.0, 5.5, 10.1, 10.3, 15.5, 25.5].map(|time| plan.rate_at(Duration::from_secs_f64(time)));
        assert_eq!(rates, [100.0, 100.0, 200.0, 400.0, 100.0, 200.0, 7.0]);
    }
}
