//! Limits on rate and concurrency, judged by when calls leave the cluster.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, Event, Failure, Flow, Handler, HandlerId, Idempotent, LIMIT_QUEUES, Layout, Limit, Limiter,
    MILLISECOND, Micros, Outside, OutsideKind, Request, Restoration, RunOrder, SECOND, Settings, Trace, Unclear, Until,
    Workflow,
};
use tidewater_simulator::{
    Blueprint, Cluster, Dice, Endings, Observation, Promise, Reshaped, ShortTurns, Violation, Workload, sweep, value,
};

use crate::stage::{self, Role};

static JOB: Workflow<Job, ()> = Workflow::new("jobs", "job");
/// Has a limit of its own, and stays for so many milliseconds.
static EXPORT: Workflow<u64, ()> = Workflow::new("jobs", "export");
static TENANTS: Limiter = Limiter::new("tenants", "jobs", Limit::concurrency(PLACES as u32));

/// Each takes a room's name and a run's id.
type Call = Effect<(String, String), (), ()>;
static ENTER: Call = Effect::new("doors", "enter", |_, _, ()| Ok(()));
static LEAVE: Call = Effect::new("doors", "leave", |_, _, ()| Ok(()));
static MAIL: Call = Effect::new("mail", "send", |_, _, ()| Ok(()));

const PLACES: usize = 3;
const MAILS: usize = 10;
const PERIOD: Micros = SECOND;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Job {
    Mail,
    /// It fails, and its undo is a mail.
    Apologise,
    /// Gives up if it has no permit after `patience`. Both spans are in milliseconds.
    Visit {
        tenant: String,
        stay: u64,
        patience: u64,
    },
}

struct Anything;

impl Outside<(String, String), ()> for Anything {
    async fn call(&self, _: (String, String)) -> Result<(), Unclear> {
        Ok(())
    }

    async fn resolve(&self, _: (String, String)) -> Result<(), Unclear> {
        Ok(())
    }
}

impl Idempotent<(String, String), ()> for Anything {
    async fn call(&self, _: String, _: (String, String)) -> Result<(), Unclear> {
        Ok(())
    }
}

async fn stay_in(flow: &Flow, room: &str, stay: u64) -> Result<(), Failure> {
    let visitor = (room.into(), flow.id().into());
    flow.call(&ENTER, flow.id(), &visitor).await?;
    flow.sleep(Duration::from_millis(stay)).await?;
    flow.call(&LEAVE, flow.id(), &visitor).await
}

async fn job(flow: Flow, job: Job) -> Result<(), Failure> {
    let letter = (String::new(), flow.id().into());
    match job {
        Job::Mail => flow.call(&MAIL, flow.id(), &letter).await,
        Job::Apologise => {
            flow.undo_with(&MAIL, flow.id(), &letter);
            Err(Failure::new("sorry"))
        }
        Job::Visit { tenant, stay, patience } => {
            match flow.timeout(Duration::from_millis(patience), flow.acquire(&TENANTS, &tenant)).await? {
                Some(_permit) => stay_in(&flow, &tenant, stay).await,
                None => Err(Failure::new("gave up")),
            }
        }
    }
}

fn unlimited() -> Application {
    let export = |flow: Flow, stay| async move { stay_in(&flow, "exports", stay).await };
    let application = Application::new().workflow(&JOB, job).workflow(&EXPORT, export).limiter(&TENANTS);
    [&ENTER, &LEAVE, &MAIL].into_iter().fold(application, |application, effect| application.effect(effect, Anything))
}

fn office() -> Application {
    let rate = Limit::rate(MAILS as u32, Duration::from_micros(PERIOD));
    unlimited().limit_workflow(&EXPORT, Limit::concurrency(PLACES as u32)).limit_step(&MAIL, rate)
}

fn calls(cluster: &Cluster, service: &str, name: &str) -> Vec<((String, String), Micros)> {
    let sought = (HandlerId::of(service, name), OutsideKind::Call);
    let calls = cluster.history().iter().filter_map(|sighting| match &sighting.observation {
        Observation::CalledOutside(call) if (call.effect, call.kind) == sought => {
            Some((value::decode(&call.input).unwrap(), sighting.time))
        }
        _ => None,
    });
    calls.collect()
}

fn most_mails_in(cluster: &Cluster, span: Micros) -> usize {
    let times = Vec::from_iter(calls(cluster, "mail", "send").into_iter().map(|(_, time)| time));
    times
        .iter()
        .map(|&first| times.iter().filter(|time| (first..first + span).contains(time)).count())
        .max()
        .unwrap_or(0)
}

/// By room. A run that never left, because it was stopped, counts only as it enters.
fn most_at_once(cluster: &Cluster) -> BTreeMap<String, usize> {
    let (entries, exits) = (calls(cluster, "doors", "enter"), BTreeMap::from_iter(calls(cluster, "doors", "leave")));
    let mut most = BTreeMap::new();
    for ((room, _), now) in &entries {
        let is_there = |(visitor, since): &&(_, Micros)| (since..=exits.get(visitor).unwrap_or(since)).contains(&now);
        let count = entries.iter().filter(is_there).filter(|((other, _), _)| other == room).count();
        most.entry(room.clone()).and_modify(|most| *most = count.max(*most)).or_insert(count);
    }
    most
}

fn start_jobs(cluster: &mut Cluster, jobs: impl IntoIterator<Item = Job>) {
    let start = |(number, job)| JOB.start(cluster.layout(), &format!("j{number}"), &job, Until::Accepted);
    let starts = Vec::from_iter(jobs.into_iter().enumerate().map(start));
    cluster.ask_all(&starts);
}

fn visit(tenant: &str, stay: u64) -> Job {
    Job::Visit { tenant: tenant.into(), stay, patience: 3_600_000 }
}

#[test]
fn a_rate_holds_after_an_outage_and_is_nearly_used_up() {
    let mut cluster = stage::start(office(), Settings::default());
    start_jobs(&mut cluster, [Job::Mail, Job::Apologise].into_iter().cycle().take(80));
    cluster.run_for(2 * SECOND);
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
    cluster.run_for(60 * SECOND);
    cluster.mend_everything();
    cluster.come_to_rest().unwrap();
    assert_eq!((calls(&cluster, "mail", "send").len(), most_mails_in(&cluster, PERIOD)), (80, MAILS));
    assert_eq!(most_mails_in(&cluster, 7 * PERIOD / 2), 4 * MAILS);
}

#[test]
fn a_rate_holds_while_the_clock_of_its_queues_leader_keeps_jumping() {
    let mut cluster = stage::start(office(), Settings::default());
    cluster.run_for(2 * SECOND);
    start_jobs(&mut cluster, vec![Job::Mail; 4 * MAILS]);
    let queue = cluster.layout().service("mail").unwrap().shards[0];
    for _ in 0..10 {
        cluster.run_for(270 * MILLISECOND);
        cluster.jump_clock(cluster.leader(queue).unwrap(), 150 * MILLISECOND);
    }
    cluster.come_to_rest().unwrap();
    assert_eq!(most_mails_in(&cluster, PERIOD), MAILS);
}

#[test]
fn a_new_leader_keeps_to_the_rate_when_it_repeats_idempotent_calls() {
    const LONG_PERIOD: Micros = 10 * SECOND;
    let mail = Application::new().workflow(&JOB, job).idempotent_effect(&MAIL, Anything);
    let limited = mail.limit_step(&MAIL, Limit::rate(1, Duration::from_micros(LONG_PERIOD)));
    let mut cluster = stage::start(limited, Settings::default());
    cluster.run_for(2 * SECOND);
    let attempts = |cluster: &Cluster| {
        let calls = cluster.history().iter().filter(|it| matches!(it.observation, Observation::CalledOutside(_)));
        Vec::from_iter(calls.map(|sighting| sighting.time))
    };
    cluster.submit(cluster.nodes()[0], JOB.start(cluster.layout(), "one", &Job::Mail, Until::Accepted));
    assert!(cluster.run_until(5 * SECOND, |cluster| !attempts(cluster).is_empty()));
    let caller = cluster.leader(cluster.layout().service("mail").unwrap().shards[0]).unwrap();
    cluster.kill(caller);
    cluster.restart(caller);
    cluster.run_for(2 * LONG_PERIOD);
    assert_eq!(Role(JOB, "one").result(&mut cluster), Ok(()));
    let times = attempts(&cluster);
    assert!(matches!(times[..], [first, second] if second - first >= LONG_PERIOD), "{times:?}");
}

#[test]
fn each_key_has_places_of_its_own_and_nothing_is_left_of_its_queue() {
    let mut cluster = stage::start(office(), Settings::default());
    start_jobs(&mut cluster, ["ann", "bob"].repeat(10).into_iter().map(|tenant| visit(tenant, 300)));
    assert!(cluster.come_to_rest().unwrap().values().all(Result::is_ok));
    assert_eq!(Vec::from_iter(most_at_once(&cluster).into_values()), [PLACES, PLACES]);
    assert!(cluster.table("tenants", &LIMIT_QUEUES).unwrap().is_empty());
}

#[test]
fn runs_that_wait_leave_memory_and_go_in_turn_as_holders_are_stopped() {
    let mut cluster = stage::start(office(), Settings { evict_after: SECOND, ..Settings::default() });
    let ids = ["a", "b", "c", "d", "e", "f", "g", "h"];
    ids.into_iter().for_each(|id| drop(Role(EXPORT, id).start(&mut cluster, &3_600_000)));
    cluster.run_for(8 * SECOND);
    let evictions = cluster.history().events(0).filter(|(_, event)| matches!(event, Event::Trace(Trace::Evicted(_))));
    assert!(evictions.count() >= ids.len());
    assert!(
        format!("{:?}", Role(EXPORT, "d").describe(&mut cluster)).contains("its turn under the limit `jobs/export`")
    );

    let (kill, cancel) = (RunOrder::Kill, RunOrder::Cancel);
    let stops = [("d", &kill, "abc"), ("e", &cancel, "abc"), ("a", &kill, "abcf"), ("b", &cancel, "abcfg")];
    for (id, order, entered) in stops {
        Role(EXPORT, id).order(&mut cluster, order.clone());
        cluster.run_for(4 * SECOND);
        let so_far = BTreeSet::from_iter(calls(&cluster, "doors", "enter").into_iter().map(|((_, id), _)| id));
        assert_eq!(String::from_iter(so_far), entered);
    }
}

#[test]
fn a_deploy_may_add_or_remove_a_limit_under_running_workflows() {
    let mut cluster = stage::start(unlimited(), Settings::default());
    Role(EXPORT, "old").start(&mut cluster, &15_000);
    cluster.deploy(office());
    stage::cut_power(&mut cluster);
    cluster.run_for(5 * SECOND);
    ["a", "b", "c", "d"].into_iter().for_each(|id| drop(Role(EXPORT, id).start(&mut cluster, &15_000)));
    cluster.run_for(SECOND);
    assert_eq!(calls(&cluster, "doors", "enter").len(), 1 + PLACES);
    cluster.deploy(unlimited());
    stage::cut_power(&mut cluster);
    assert!(cluster.come_to_rest().unwrap().values().all(Result::is_ok));
    assert_eq!(most_at_once(&cluster)["exports"], 5);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_long_queue_outlasts_its_dispatchers_journal() {
    let mut cluster = stage::start(office(), Settings::default());
    start_jobs(&mut cluster, vec![visit("ann", 20); 400]);
    let endings = cluster.come_to_rest().unwrap();
    assert!(endings.values().all(Result::is_ok) && endings.keys().filter(|id| id.contains('#')).count() > 1);
    assert_eq!(most_at_once(&cluster)["ann"], PLACES);
}

#[test]
fn hundreds_of_chains_that_each_need_one_permit_twice_all_end() {
    static STAMP: Handler<u32, u32> = Handler::new("doors", "stamp", |_, stamps| Ok(stamps + 1));
    const BATCH: Workflow<(), u32> = Workflow::new("jobs", "batch");
    let batch = |flow: Flow, ()| async move {
        flow.join_all((0..200).map(|_| flow.call(&STAMP, "", &0).then(&STAMP, ""))).await.into_iter().sum()
    };
    let office = Application::new().workflow(&BATCH, batch).handler(&STAMP).limit_step(&STAMP, Limit::concurrency(1));
    let mut cluster = stage::start(office, Settings::default());
    Role(BATCH, "may").start(&mut cluster, &());
    assert_eq!(Role(BATCH, "may").result(&mut cluster), Ok(400));
}

#[test]
fn a_restored_queue_goes_on() {
    let mut old = stage::start(office(), Settings::default());
    start_jobs(&mut old, vec![visit("ann", 5_000); 3 * PLACES]);
    old.run_for(SECOND);
    let backup = old.back_up(|_| ()).unwrap();

    let restoration = Restoration::new(old.layout(), backup.iter().map(|(capture, _)| capture.clone()), "new");
    let blueprint = Blueprint { layout: old.layout().clone(), ..stage::blueprint(office(), Settings::default()) };
    let mut new = Cluster::restore(blueprint, &backup, &restoration);
    new.run_for(25 * SECOND);
    assert_eq!((calls(&new, "doors", "leave").len(), most_at_once(&new)["ann"]), (3 * PLACES, PLACES));
}

#[test]
fn a_run_that_continues_gives_its_place_back_and_queues_again() {
    let rounds = |flow: Flow, left| async move {
        stay_in(&flow, "exports", 500).await?;
        if left > 1 { flow.continue_as(&EXPORT, &(left - 1)).await } else { Ok(()) }
    };
    let doors = Application::new().workflow(&EXPORT, rounds).effect(&ENTER, Anything).effect(&LEAVE, Anything);
    let mut cluster = stage::start(doors.limit_workflow(&EXPORT, Limit::concurrency(1)), Settings::default());
    ["a", "b"].into_iter().for_each(|id| drop(Role(EXPORT, id).start(&mut cluster, &3)));
    cluster.come_to_rest().unwrap();
    assert_eq!(String::from_iter(calls(&cluster, "doors", "enter").into_iter().map(|((_, id), _)| id)), "ababab");
}

struct Office {
    started: usize,
}

impl Workload for Office {
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> Office {
        Office { started: 0 }
    }

    fn application(&self) -> Application {
        office()
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        let is_export = |number: usize| number.is_multiple_of(4);
        if dice.chance(0.15) {
            let number = self.started.saturating_sub(dice.below(8));
            let (id, order) = (format!("j{number}"), if dice.chance(0.5) { RunOrder::Kill } else { RunOrder::Cancel });
            return if is_export(number) { EXPORT.order(layout, &id, order) } else { JOB.order(layout, &id, order) };
        }
        self.started += 1;
        let (id, stay) = (format!("j{}", self.started), dice.pick(&[0, 20, 300]));
        let job = match dice.below(5) {
            _ if is_export(self.started) => return EXPORT.start(layout, &id, &stay, Until::Accepted),
            0 | 1 => Job::Mail,
            2 => Job::Apologise,
            _ => Job::Visit { tenant: format!("t{}", dice.below(2)), stay, patience: dice.pick(&[1, 200, 600_000]) },
        };
        JOB.start(layout, &id, &job, Until::Accepted)
    }

    fn longest_sleep(&self) -> Duration {
        Duration::from_secs(5)
    }

    /// At the end, every place must be free again.
    fn audit(&self, cluster: &mut Cluster, _: &Endings) -> Result<(), Violation> {
        // The nodes' clocks drift.
        let (mails, rooms) = (most_mails_in(cluster, PERIOD - 50 * MILLISECOND), most_at_once(cluster));
        if mails > MAILS || rooms.values().any(|&most| most > PLACES) {
            return Err(Promise::ApplicationRule.broken(format!("a limit was passed: {mails} mails, and {rooms:?}")));
        }
        cluster.coverage.add("rate reached", usize::from(mails == MAILS));
        cluster.coverage.add("every place taken", rooms.values().filter(|&&most| most == PLACES).count());
        let (layout, stay) = (cluster.layout().clone(), 15_000);
        let start = |room: &str, id: String| match room {
            "exports" => EXPORT.start(&layout, &id, &stay, Until::Ended),
            _ => JOB.start(&layout, &id, &visit(room, stay), Until::Ended),
        };
        let last =
            rooms.keys().flat_map(|room| (0..PLACES).map(|place| start(room, format!("last {} {place}", &*room))));
        let since = cluster.now();
        cluster.ask_all(&Vec::from_iter(last));
        let times = |door| calls(cluster, "doors", door).into_iter().map(|(_, time)| time).filter(|&time| time > since);
        let are_all_free = times("enter").max() <= times("leave").min();
        are_all_free.then_some(()).ok_or(Promise::ApplicationRule.broken("a place was never given back".into()))
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn under_faults_no_limit_is_passed_and_no_place_is_lost() {
    let coverage = sweep::<Office>(0..30);
    assert!(coverage.is_none_or(|it| it.count("rate reached") > 0 && it.count("every place taken") > 0));
    sweep::<ShortTurns<Reshaped<Office>>>(0..20);
}
