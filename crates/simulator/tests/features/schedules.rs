//! Schedules, on a cluster. The rules for calendars, overlaps and missed times have unit tests of their own.

use std::{collections::BTreeMap, time::Duration};

use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, Layout, Outside, Request, Response, Restoration, RunOrder, SECOND,
    ServicePlan, Settings, Table, Unclear, Until, Workflow,
    schedules::{CHANGE_SCHEDULE, Missed, Overlap, READ_SCHEDULE, Schedule, ScheduleChange, StoredSchedule},
};
use tidewater_simulator::{
    Blueprint, Cluster, Dice, Endings, Promise, Reshaped, ShortTurns, Violation, Workload, sweep, value,
};

use crate::stage::{self, Role};

/// Takes so many milliseconds.
static REPORT: Workflow<u64, ()> = Workflow::new("reports", "report");
static PAYDAY: Workflow<u64, String> = Workflow::new("reports", "payday");
static PAY: Effect<u64, String, String> = Effect::new("logs", "pay", |_, _, receipt| Ok(receipt));

/// By schedule: `+` or `-` as each run begins or ends, and what follows the `@` in its id.
static LOGS: Table<Vec<String>> = Table::new("logs");
static NOTE: Handler<String, ()> = Handler::new("logs", "note", |state, line| {
    let mut log = state.get(&LOGS, state.key()).unwrap_or_default();
    log.push(line);
    state.put(&LOGS, state.key(), &log);
    Ok(())
});

struct Bank;

impl Outside<u64, String> for Bank {
    async fn call(&self, _: u64) -> Result<String, Unclear> {
        Ok("called".into())
    }

    async fn resolve(&self, _: u64) -> Result<String, Unclear> {
        Ok("resolved".into())
    }
}

async fn report(flow: Flow, span: u64) -> Result<(), Failure> {
    let ((schedule, occasion), shielded) = (flow.id().split_once('@').unwrap(), flow.shielded());
    shielded.call(&NOTE, schedule, &format!("+{occasion}")).await?;
    let slept = flow.sleep(Duration::from_millis(span)).await;
    shielded.call(&NOTE, schedule, &format!("-{occasion}")).await?;
    slept
}

fn office() -> Application {
    let payday = |flow: Flow, amount| async move { flow.call(&PAY, "all", &amount).await };
    Application::new().workflow(&REPORT, report).workflow(&PAYDAY, payday).handler(&NOTE).effect(&PAY, Bank)
}

fn every(seconds: u64, span: u64, overlap: Overlap, missed: Missed) -> ScheduleChange {
    ScheduleChange::Put(Schedule {
        overlap,
        missed,
        ..Schedule::new(&format!("*/{seconds} * * * * *"), span.to_string())
    })
}

fn request(layout: &Layout, schedule: &str, name: impl std::fmt::Display, change: ScheduleChange) -> Request {
    CHANGE_SCHEDULE.start(layout, &format!("reports/{schedule}#{name}"), &(change, None), Until::Ended)
}

fn change(cluster: &mut Cluster, schedule: &str, change: ScheduleChange) -> Option<StoredSchedule> {
    let response = cluster.insist(&request(cluster.layout(), schedule, format!("at {}", cluster.now()), change));
    let Ok(Response::Ended { outcome: Ok(stored), .. }) = response else { panic!("{response:?}") };
    value::decode(&stored).unwrap()
}

/// The second of the simulation's first hour, if the line tells of the beginning of a time's run.
fn second_in(line: &str) -> Option<u64> {
    let (minute, second) = line.strip_prefix("+2030-01-01T00:")?.strip_suffix('Z')?.split_once(':')?;
    Some(60 * minute.parse::<u64>().ok()? + second.parse::<u64>().ok()?)
}

fn seconds_run(cluster: &mut Cluster) -> BTreeMap<String, Vec<u64>> {
    let seconds = |(id, log): (_, Vec<String>)| (id, log.iter().filter_map(|line| second_in(line)).collect());
    cluster.table("logs", &LOGS).unwrap().into_iter().map(seconds).collect()
}

fn run_to(cluster: &mut Cluster, second: u64) {
    cluster.run_for(second * SECOND - cluster.now());
}

fn start() -> Cluster {
    let mut cluster = stage::start(office(), Settings::default());
    run_to(&mut cluster, 3);
    cluster
}

#[test]
fn a_time_whose_id_a_client_has_taken_counts_as_skipped() {
    let mut cluster = start();
    cluster.insist(&REPORT.start(cluster.layout(), "a@2030-01-01T00:00:05Z", &1, Until::Ended)).unwrap();
    change(&mut cluster, "report/a", every(5, 0, Overlap::Skip, Missed::Latest));
    run_to(&mut cluster, 12);
    let stored = change(&mut cluster, "report/a", ScheduleChange::Pause).unwrap();
    assert_eq!((stored.started, stored.skipped), (1, 1));
    assert_eq!(stored.recent, ["a@2030-01-01T00:00:10Z"]);
}

#[test]
fn a_schedule_is_paused_triggered_resumed_and_deleted() {
    let mut cluster = start();
    let changes = [
        (3, every(5, 0, Overlap::Skip, Missed::Latest)),
        (12, ScheduleChange::Pause),
        (17, ScheduleChange::Trigger("now".into())),
        (22, ScheduleChange::Resume),
        (27, ScheduleChange::Delete),
    ];
    for (second, next) in changes {
        run_to(&mut cluster, second);
        change(&mut cluster, "report/a", next);
    }
    run_to(&mut cluster, 37);
    assert!(cluster.come_to_rest().unwrap()["a@now"].is_ok());
    assert_eq!(seconds_run(&mut cluster)["a"], [5, 10, 25]);
}

#[test]
fn a_schedule_can_be_paused_while_disks_are_short() {
    let mut cluster = start();
    change(&mut cluster, "report/a", every(5, 0, Overlap::Skip, Missed::Latest));
    cluster.set_disks_short(true);
    run_to(&mut cluster, 7);
    change(&mut cluster, "report/a", ScheduleChange::Pause);
    run_to(&mut cluster, 17);
    assert_eq!(seconds_run(&mut cluster)["a"], [5]);
}

#[test]
fn each_rule_for_overlaps_holds() {
    let mut cluster = start();
    let rules =
        [("skip", Overlap::Skip), ("queue", Overlap::Queue), ("cancel", Overlap::Cancel), ("allow", Overlap::Allow)];
    for (id, overlap) in rules {
        change(&mut cluster, &format!("report/{id}"), every(5, 7_500, overlap, Missed::Latest));
    }
    run_to(&mut cluster, 23);
    let seconds = seconds_run(&mut cluster);
    assert_eq!(rules.map(|(id, _)| &seconds[id][..]), [&[5, 15][..], &[5, 10, 15], &[5, 10, 15, 20], &[5, 10, 15, 20]]);
    assert!(Role(REPORT, "cancel@2030-01-01T00:00:15Z").result(&mut cluster).unwrap_err().is_cancelled());
}

#[test]
fn each_rule_for_missed_times_holds_after_an_outage() {
    let mut cluster = start();
    let rules = [("latest", Missed::Latest), ("all", Missed::All), ("skip", Missed::Skip)];
    for (id, missed) in rules {
        change(&mut cluster, &format!("report/{id}"), every(30, 0, Overlap::Skip, missed));
    }
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node));
    run_to(&mut cluster, 125);
    cluster.mend_everything();
    run_to(&mut cluster, 145);
    let seconds = seconds_run(&mut cluster);
    assert_eq!(rules.map(|(id, _)| &seconds[id][..]), [&[60, 90, 120][..], &[30, 60, 90, 120], &[90, 120]]);
}

#[test]
fn a_schedule_goes_on_once_clocks_that_were_a_year_ahead_are_set_right() {
    let mut cluster = start();
    change(&mut cluster, "report/a", every(10, 0, Overlap::Skip, Missed::Latest));
    for (second, days) in [(15, 365), (35, -365)] {
        run_to(&mut cluster, second);
        cluster.nodes().into_iter().for_each(|node| cluster.shift_wall_clock(node, days * 86_400 * SECOND as i64));
    }
    run_to(&mut cluster, 65);
    assert_eq!(seconds_run(&mut cluster)["a"], [10, 40, 50, 60]);
}

/// The clocks leap five minutes ahead, and are set right once the schedule's timer has been evicted.
fn seconds_run_around_a_short_leap(restarts: bool) -> Vec<u64> {
    let mut cluster = start();
    change(&mut cluster, "report/a", every(10, 0, Overlap::Skip, Missed::Skip));
    for (second, leap) in [(15, 300), (23, -300)] {
        run_to(&mut cluster, second);
        cluster.nodes().into_iter().filter(|_| restarts && leap < 0).for_each(|node| cluster.crash(node));
        cluster.nodes().into_iter().for_each(|node| cluster.shift_wall_clock(node, leap * SECOND as i64));
    }
    cluster.nodes().into_iter().filter(|_| restarts).for_each(|node| cluster.restart(node));
    run_to(&mut cluster, 55);
    seconds_run(&mut cluster)["a"].iter().copied().filter(|&second| second < 60).collect()
}

#[test]
fn a_schedule_goes_on_once_clocks_that_were_five_minutes_ahead_are_set_right() {
    assert_eq!(seconds_run_around_a_short_leap(false), [10, 30, 40, 50]);
}

#[test]
fn a_schedule_goes_on_under_a_new_leader_after_one_that_was_five_minutes_ahead() {
    assert_eq!(seconds_run_around_a_short_leap(true), [10, 30, 40, 50]);
}

#[test]
fn a_schedule_that_was_put_by_a_clock_a_year_ahead_runs_once_that_is_set_right() {
    let (mut cluster, year) = (start(), 365 * 86_400 * SECOND as i64);
    cluster.nodes().into_iter().for_each(|node| cluster.shift_wall_clock(node, year));
    change(&mut cluster, "report/a", every(10, 0, Overlap::Skip, Missed::Latest));
    cluster.nodes().into_iter().for_each(|node| cluster.shift_wall_clock(node, -year));
    run_to(&mut cluster, 25);
    assert!(seconds_run(&mut cluster).contains_key("a"), "it waits for next year");
}

/// A timer's home may leap before its row's leader does, and hear that the next time is still far off.
#[test]
fn no_time_is_missed_after_clocks_have_leapt_one_after_another() {
    let services = ["reports", "logs"].map(|name| ServicePlan { name: name.into(), shards: 3, nodes: 3, beside: None });
    let layout = Layout::plan(&["a", "b", "c"].map(String::from), &services).unwrap().into();
    let mut cluster = Cluster::start(Blueprint { layout, ..stage::blueprint(office(), Settings::default()) });
    run_to(&mut cluster, 3);
    let ids = Vec::from_iter((0..10).map(|number| format!("s{number}")));
    for id in &ids {
        let schedule = Schedule { missed: Missed::Skip, ..Schedule::new("20 * * * *", "0".into()) };
        change(&mut cluster, &format!("report/{id}"), ScheduleChange::Put(schedule));
    }
    for node in cluster.nodes() {
        cluster.shift_wall_clock(node, 19 * 60 * SECOND as i64);
        cluster.run_for(SECOND);
    }
    run_to(&mut cluster, 70);
    assert_eq!(seconds_run(&mut cluster), BTreeMap::from_iter(ids.into_iter().map(|id| (id, vec![20 * 60]))));
}

#[test]
fn a_restored_schedule_goes_on_and_does_not_call_again_for_a_listed_time() {
    let (mut old, paid) = (start(), "a@2030-01-01T00:00:10Z");
    change(&mut old, "payday/a", every(10, 100, Overlap::Skip, Missed::All));
    let backup = old.back_up(|_| ()).unwrap();
    run_to(&mut old, 13);
    assert_eq!(Role(PAYDAY, paid).result(&mut old).unwrap(), "called");

    let mut restoration = Restoration::new(old.layout(), backup.iter().map(|(capture, _)| capture.clone()), "new");
    restoration.doubt_call(("reports/payday", paid), "logs/pay", "100").unwrap();
    let blueprint = Blueprint { layout: old.layout().clone(), ..stage::blueprint(office(), Settings::default()) };
    let mut new = Cluster::restore(blueprint, &backup, &restoration);
    new.run_for(25 * SECOND);
    assert_eq!(Role(PAYDAY, paid).result(&mut new).unwrap(), "resolved");
    assert_eq!(Role(PAYDAY, "a@2030-01-01T00:00:20Z").result(&mut new).unwrap(), "called");
}

#[test]
fn a_schedules_own_run_cannot_be_cancelled_or_killed() {
    let mut cluster = start();
    for order in [RunOrder::Cancel, RunOrder::Kill] {
        let refusal = Role(CHANGE_SCHEDULE, "reports/report/a#1").order(&mut cluster, order);
        assert!(matches!(refusal, Response::Answer(Err(why)) if why.reason().contains("the runtime's own")));
    }
}

/// Those with a rule in their name keep it, and tick each second throughout. The last is changed in every way.
const SCHEDULES: [(&str, Overlap); 5] = [
    ("allow", Overlap::Allow),
    ("queue", Overlap::Queue),
    ("skip", Overlap::Skip),
    ("cancel", Overlap::Cancel),
    ("fickle", Overlap::Allow),
];

struct Timetable {
    sent: usize,
}

impl Workload for Timetable {
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> Timetable {
        Timetable { sent: 0 }
    }

    fn application(&self) -> Application {
        office()
    }

    fn preparations(&mut self, dice: &mut Dice, layout: &Layout) -> Vec<Request> {
        let mut put = |overlap| {
            every(1, if overlap == Overlap::Queue { 0 } else { dice.pick(&[0, 1_500]) }, overlap, Missed::All)
        };
        SCHEDULES.map(|(id, overlap)| request(layout, &format!("report/{id}"), "first", put(overlap))).into()
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        self.sent += 1;
        let (id, change) = match dice.below(12) {
            0 => ("fickle", ScheduleChange::Pause),
            1 => ("fickle", ScheduleChange::Resume),
            2 => ("fickle", ScheduleChange::Delete),
            3 | 4 => ("fickle", every(dice.within(1..=2), 100, dice.pick(&SCHEDULES).1, Missed::Latest)),
            5 | 6 => (dice.pick(&SCHEDULES).0, ScheduleChange::Trigger(format!("t{}", self.sent))),
            _ => return READ_SCHEDULE.query(layout, &format!("reports/report/{}", dice.pick(&SCHEDULES).0), &()),
        };
        request(layout, &format!("report/{id}"), format!("t{}", self.sent), change)
    }

    fn wind_down(&self, cluster: &mut Cluster) -> Result<(), Violation> {
        cluster.run_for(5 * SECOND);
        let look =
            |number| CHANGE_SCHEDULE.look(cluster.layout(), &format!("reports/report/fickle#t{number}"), Until::Ended);
        let changes = Vec::from_iter((1..=self.sent).map(look));
        cluster.ask_all(&changes);
        let deletions =
            SCHEDULES.map(|(id, _)| request(cluster.layout(), &format!("report/{id}"), "last", ScheduleChange::Delete));
        deletions.iter().try_for_each(|deletion| cluster.insist(deletion).map(drop))
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let logs = cluster.table("logs", &LOGS)?;
        for (id, overlap) in &SCHEDULES[..4] {
            let (log, ending) = (&logs[*id], &endings[&format!("reports/report/{id}#last")]);
            let stored: StoredSchedule = value::decode(ending.as_ref().unwrap()).unwrap();
            let mut seconds = Vec::from_iter(log.iter().filter_map(|line| second_in(line)));
            let is_in_turn = seconds.is_sorted() && log.chunks(2).all(|pair| pair[0][1..] == pair[1][1..]);
            seconds.sort_unstable();
            let prefix = format!("reports/report/{id}#t");
            let mut triggers = endings.keys().filter_map(|change| change.strip_prefix(&prefix));
            let is_kept = |it| log.contains(&format!("+t{it}")) || stored.queued.contains(&format!("{id}@t{it}"));
            let gaps = seconds.windows(2).map(|pair| pair[1] - pair[0]);
            let rules = [
                (log.len() as u64 == 2 * stored.started, "has miscounted its runs"),
                (is_in_turn || *overlap == Overlap::Allow, "has runs that overlap"),
                (gaps.clone().all(|gap| gap > 0), "has run a time twice"),
                (gaps.map(|gap| gap.saturating_sub(1)).sum::<u64>() <= stored.skipped, "has left a time out"),
                (stored.skipped == 0 || *overlap == Overlap::Skip, "has skipped a time"),
                (triggers.all(is_kept), "has lost a trigger"),
            ];
            if let Some((_, what)) = rules.iter().find(|(holds, _)| !holds) {
                return Err(Promise::ApplicationRule.broken(format!("`{id}` {what}: {seconds:?}, {stored:?}, {log:?}")));
            }
        }
        Ok(())
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn under_faults_each_time_and_each_trigger_has_one_run() {
    let coverage = sweep::<Timetable>(0..30);
    assert!(coverage.is_none_or(|it| it.count("timer undone") > 0));
    sweep::<ShortTurns<Reshaped<Timetable>>>(0..20);
}
