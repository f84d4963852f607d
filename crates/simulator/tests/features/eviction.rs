//! Sleeping runs leave memory, and nobody can tell but by the room that they make.

use std::{collections::BTreeSet, time::Duration};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Action, Application, Cause, Effect, Event, Failure, Flow, Growth, Handler, HandlerId, Idempotent, Layout,
    MILLISECOND, Message, NodeId, Request, Response, Restoration, RunOrder, RunReport, RunState, SECOND, Settings,
    ShardId, ShardRequest, Signal, TimelineOf, Trace, Unclear, Until, Workflow, history::Search,
    message::LeaderMessage, value,
};
use tidewater_simulator::{Blueprint, Cluster, Conditions, check, narration};

use self::Task::*;
use crate::stage::{self, Role, cut_power};

const HOME: ShardId = ShardId(1);
const AWAY: ShardId = ShardId(2);
const DESK: ShardId = ShardId(3);

/// Each gives what its tasks have found.
type Plan = Workflow<Vec<Task>, Vec<String>>;
static NEAR: Plan = Workflow::new("home", "plan");
static OTHER: Plan = Workflow::new("home", "other");
static FAR: Plan = Workflow::new("away", "plan");
static WORD: Signal<String> = Signal::new("word");
static NAME_RUN: Handler<(), String> =
    Handler::new("desk", "name-run", |state, ()| Ok(format!("{:?}", state.step().unwrap().run)));
static FETCH: Handler<usize, String> = Handler::new("desk", "fetch", |_, bytes| Ok("z".repeat(bytes)));
/// Gives its idempotency key.
static MAIL: Effect<(), String, String> = Effect::new("desk", "mail", |_, (), key| Ok(key));
/// No build has it, so a run that calls it stays in memory.
static MISSING: Handler<(), String> = Handler::new("desk", "missing", |_, ()| Ok(String::new()));

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Task {
    Sleep(u64),
    Listen,
    NameRun,
    Fetch(usize),
    Mail,
    Stall,
    Await(String, Vec<Task>),
    Spawn(String, Vec<Task>),
    /// Goes on with the remaining tasks in a successor.
    Continue,
}

struct Post;

impl Idempotent<(), String> for Post {
    async fn call(&self, key: String, (): ()) -> Result<String, Unclear> {
        Ok(key)
    }
}

async fn follow(flow: Flow, tasks: Vec<Task>) -> Result<Vec<String>, Failure> {
    let mut found = vec![];
    for (number, task) in tasks.iter().enumerate() {
        match task {
            Sleep(seconds) => flow.sleep(Duration::from_secs(*seconds)).await?,
            Listen => found.push(flow.signal(&WORD).await?),
            NameRun => found.push(flow.call(&NAME_RUN, "key", &()).await?),
            Fetch(bytes) => found.push(flow.call(&FETCH, "key", bytes).await?.len().to_string()),
            Mail => found.push(flow.call(&MAIL, "key", &()).await?),
            Stall => found.push(flow.call(&MISSING, "key", &()).await?),
            Await(id, tasks) => found.extend(flow.joining().child(&FAR, id, tasks).await?),
            Spawn(id, tasks) => flow.joining().spawn(&FAR, id, tasks).await?,
            Continue => return flow.continue_as(&NEAR, &tasks[number + 1..].to_vec()).await,
        }
    }
    Ok(found)
}

fn application() -> Application {
    with_services(Application::new().workflow(&NEAR, follow))
}

fn with_services(application: Application) -> Application {
    application
        .workflow(&OTHER, follow)
        .workflow(&FAR, follow)
        .handler(&NAME_RUN)
        .handler(&FETCH)
        .idempotent_effect(&MAIL, Post)
}

fn start(settings: Settings) -> Cluster {
    let mut cluster = stage::start(application(), settings);
    cluster.run_for(3 * SECOND);
    cluster
}

/// The runs that are in the store now, as far as the leaders have said.
fn evicted(cluster: &Cluster) -> usize {
    let mut evicted = BTreeSet::new();
    for (_, event) in cluster.history().events(0) {
        match event {
            Event::Trace(Trace::Evicted(run)) => _ = evicted.insert(run),
            Event::Trace(Trace::Reloaded { original, .. }) => _ = evicted.remove(original),
            _ => {}
        }
    }
    evicted.len()
}

#[track_caller]
fn await_evictions(cluster: &mut Cluster, runs: usize) {
    for _ in 0..100 {
        cluster.run_for(SECOND / 2);
        if evicted(cluster) == runs {
            return cluster.run_for(100 * MILLISECOND);
        }
    }
    panic!("{} runs are evicted, and not {runs}", evicted(cluster));
}

fn children_started(cluster: &Cluster) -> usize {
    let is_adoption = |(_, event): &(_, &Event)| {
        let Event::Trace(Trace::Acted { action, .. }) = event else { return false };
        matches!(**action, Action::Advance { cause: Cause::Adoption { .. }, .. })
    };
    cluster.history().events(0).filter(is_adoption).count()
}

fn tell(cluster: &mut Cluster, workflow: Plan, id: &str, word: &str) {
    assert_eq!(cluster.insist(&workflow.signal(cluster.layout(), id, &WORD, word, &word.into())), Ok(Response::Done));
}

/// Asks once, so a refusal shows.
fn ask(cluster: &mut Cluster, request: impl Fn(&Layout) -> Request) -> Response {
    let ticket = cluster.submit(NodeId(0), request(cluster.layout()));
    assert!(cluster.run_until(10 * SECOND, |cluster| cluster.response(ticket).is_some()));
    cluster.response(ticket).unwrap().clone()
}

fn start_many(cluster: &mut Cluster, runs: usize, tasks: impl Fn(usize) -> Vec<Task>) {
    for id in 0..runs {
        let response = ask(cluster, |layout| NEAR.start(layout, &id.to_string(), &tasks(id), Until::Accepted));
        assert_eq!(response, Response::Running, "run {id}");
    }
}

/// `None` while it runs. The question does not wake it.
fn found_by(cluster: &mut Cluster, id: impl ToString) -> Option<Vec<String>> {
    match cluster.insist(&NEAR.look(cluster.layout(), &id.to_string(), Until::Accepted)).unwrap() {
        Response::Running => None,
        Response::Ended { outcome, .. } => Some(value::decode(&outcome.unwrap()).unwrap()),
        other => panic!("{other:?}"),
    }
}

fn list(cluster: &mut Cluster, first: Search, mut between_pages: impl FnMut(&mut Cluster)) -> Vec<RunReport> {
    let (mut all, mut cursor) = (vec![], Some(first.clone()));
    while let Some(from) = cursor {
        let page = cluster.insist(&Request::Shard(HOME, ShardRequest::List(from.into())));
        let Ok(Response::Runs { runs, next, .. }) = page else { panic!("{page:?}") };
        all.extend(runs);
        cursor = next.map(|next| Search { after: Some(*next), ..first.clone() });
        between_pages(cluster);
    }
    all
}

fn restore(old: &mut Cluster, in_doubt: &[&str]) -> Cluster {
    let backup = old.back_up(|_| ()).unwrap();
    let mut restoration = Restoration::new(old.layout(), backup.iter().map(|(capture, _)| capture.clone()), "new");
    restoration.doubt("home/plan", in_doubt.iter().copied()).unwrap();
    let (layout, application) = (old.layout().clone(), application().into());
    let (settings, conditions) = (Settings::default(), Conditions::default());
    let blueprint = Blueprint { seed: 2, layout, application, settings, conditions, narration: narration() };
    Cluster::restore(blueprint, &backup, &restoration)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shard_holds_more_sleepers_than_fit_in_memory_and_a_new_leader_wakes_each_on_time() {
    const RUNS: usize = 400;
    // The small chunks make the leader read its timers a few at a time.
    let mut cluster = start(Settings { live_runs: RUNS / 2, chunk_bytes: 4 << 10, ..Settings::default() });
    start_many(&mut cluster, RUNS, |id| vec![Sleep(15 + (id as u64 * 7) % 10)]);
    await_evictions(&mut cluster, RUNS);
    cluster.kill(cluster.leader(HOME).unwrap());
    cluster.run_for(2 * SECOND);
    assert_eq!(evicted(&cluster), RUNS, "a failover reloads nothing");

    cluster.run_for(25 * SECOND);
    let lateness = |(_, event): (_, &Event)| {
        use tidewater_protocol::{Awaitable::Alarm, Occurrence::Granted};
        let Event::Trace(Trace::Acted { action, .. }) = event else { return None };
        let Action::Advance { cause: Cause::Occurrence(granted), .. } = &**action else { return None };
        if let Granted { awaitable: Alarm(due), value, .. } = granted { Some(value - due) } else { None }
    };
    let late: Vec<_> = cluster.history().events(0).filter_map(lateness).collect();
    assert_eq!(late.len(), RUNS);
    assert!(late.iter().all(|&late| late <= 52 * MILLISECOND), "{:?}", late.iter().max());
}

#[test]
fn a_service_forgets_the_steps_of_an_evicted_run_and_still_knows_it_by_one_id() {
    let (mut cluster, run) = (start(Settings::default()), Role(NEAR, "ada"));
    run.start(&mut cluster, &vec![NameRun, Listen, NameRun]);
    cluster.run_for(8 * SECOND);
    // A service asks for a low watermark for as long as it has any dedup record.
    cluster.lose_messages(|message| {
        assert!(!matches!(message, Message::ForLeader { message: LeaderMessage::AskWatermark { .. }, .. }));
        false
    });
    cluster.run_for(8 * SECOND);

    tell(&mut cluster, NEAR, "ada", "go");
    let found = run.result(&mut cluster).unwrap();
    assert_eq!(found[0], found[2]);
    assert_eq!(check(&mut cluster), []);
}

#[test]
fn a_run_whose_eviction_is_lost_goes_on_under_its_old_id() {
    let (mut cluster, run) = (start(Settings::default()), Role(NEAR, "ada"));
    run.start(&mut cluster, &vec![NameRun, Listen, NameRun]);
    cluster.run_for(SECOND / 2);
    let home = cluster.members(HOME);
    // The flushes are held from just before the tick that evicts it.
    for _ in 0..1_000 {
        cluster.run_for(50 * MILLISECOND - cluster.now() % (50 * MILLISECOND) - 1);
        home.iter().for_each(|&node| cluster.hold_flushes(node));
        cluster.run_for(2 * MILLISECOND);
        if evicted(&cluster) == 1 {
            break;
        }
        home.iter().for_each(|&node| cluster.release_flushes(node));
    }
    // Its chain takes the low watermark to the service.
    cluster.submit(home[0], NEAR.start(cluster.layout(), "bob", &vec![NameRun], Until::Accepted));
    cluster.run_for(300 * MILLISECOND);
    home.iter().for_each(|&node| cluster.crash(node));
    cluster.mend_everything();
    tell(&mut cluster, NEAR, "ada", "go");
    run.result(&mut cluster).unwrap();
    assert_eq!(evicted(&cluster), 1, "it was never reloaded");
}

#[test]
fn a_timeline_has_the_steps_from_before_and_after_an_eviction() {
    let (mut cluster, run) = (start(Settings::default()), Role(NEAR, "ada"));
    run.start(&mut cluster, &vec![NameRun, Sleep(5), NameRun]);
    await_evictions(&mut cluster, 1);
    run.result(&mut cluster).unwrap();
    let mut beats = |shard, of| match cluster.insist(&Request::Shard(shard, ShardRequest::Timeline(of))) {
        Ok(Response::Timeline(beats)) => beats,
        other => panic!("{other:?}"),
    };
    let at_home = beats(HOME, TimelineOf::Workflow { workflow: HandlerId::of("home", "plan"), id: "ada".into() });
    assert_eq!([&at_home[0].0, &at_home.last().unwrap().0], ["start", "end"]);
    assert_eq!(beats(DESK, TimelineOf::Runs(vec![at_home[0].1.run])).len(), 2);
}

#[test]
fn an_evicted_run_keeps_its_id_and_its_waiting_client_without_being_reloaded() {
    let (mut cluster, run, tasks) = (start(Settings::default()), Role(NEAR, "ada"), vec![Sleep(4)]);
    run.start(&mut cluster, &tasks);
    await_evictions(&mut cluster, 1);
    let waiting = cluster.submit(NodeId(0), NEAR.look(cluster.layout(), "ada", Until::Ended));
    assert_eq!(run.start(&mut cluster, &tasks), Response::Running);
    assert_eq!(run.start(&mut cluster, &vec![]), Response::Conflict);
    assert_eq!((list(&mut cluster, Search::ended(), |_| ()).len(), evicted(&cluster)), (0, 1));
    cluster.run_for(3 * SECOND);
    assert!(matches!(cluster.response(waiting), Some(Response::Ended { .. })));
}

#[test]
fn a_journal_of_megabytes_comes_back_whole_after_a_power_cut() {
    let mut cluster = start(Settings { evict_after: 0, ..Settings::default() });
    let run = Role(NEAR, "ada");
    run.start(&mut cluster, &vec![Fetch(700_000), Listen, Fetch(600_000), Listen]);
    for word in ["one", "two"] {
        await_evictions(&mut cluster, 1);
        cluster.run_for(6 * SECOND);
        cut_power(&mut cluster);
        tell(&mut cluster, NEAR, "ada", word);
    }
    assert_eq!(run.result(&mut cluster).unwrap(), ["700000", "one", "600000", "two"]);
}

#[test]
fn timers_that_fall_due_together_and_get_stuck_hold_up_neither_new_runs_nor_another_workflows_timers() {
    let mut cluster = start(Settings { live_runs: 100, evict_after: 0, ..Settings::default() });
    start_many(&mut cluster, 150, |_| vec![Sleep(5), Stall]);
    cluster.run_for(10 * SECOND);
    assert_eq!(evicted(&cluster), 100);
    let response = ask(&mut cluster, |layout| OTHER.start(layout, "new", &vec![Sleep(2)], Until::Ended));
    assert!(matches!(response, Response::Ended { .. }), "{response:?}");
}

#[test]
fn an_evicted_parent_hears_at_once_that_its_evicted_child_has_ended() {
    let mut cluster = start(Settings::default());
    Role(NEAR, "ada").start(&mut cluster, &vec![Await("child".into(), vec![Listen])]);
    await_evictions(&mut cluster, 2);
    cut_power(&mut cluster);
    cluster.run_for(5 * SECOND);
    tell(&mut cluster, FAR, "child", "go");
    cluster.run_for(50 * MILLISECOND);
    assert_eq!(found_by(&mut cluster, "ada").unwrap(), ["go"]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_childs_ending_outlasts_the_retention_while_its_evicted_parent_cannot_take_it() {
    let mut cluster = start(Settings { retention: 4 * SECOND, is_retention_given: true, ..Settings::default() });
    Role(NEAR, "ada").start(&mut cluster, &vec![Await("child".into(), vec![Listen])]);
    await_evictions(&mut cluster, 2);
    cluster.lose_messages(|it| matches!(it, Message::ForLeader { message: LeaderMessage::Subscription(_), .. }));
    tell(&mut cluster, FAR, "child", "go");
    cluster.run_for(20 * SECOND);
    cluster.kill(cluster.leader(AWAY).unwrap());
    cluster.run_for(10 * SECOND);

    cluster.lose_messages(|_| false);
    cluster.run_for(6 * SECOND);
    assert_eq!((found_by(&mut cluster, "ada"), children_started(&cluster)), (Some(vec!["go".into()]), 1));
    cluster.run_for(20 * SECOND);
    assert_eq!(Role(FAR, "child").poll(&mut cluster), Response::NotFound, "the ending is kept no longer than that");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_childs_ending_outlasts_the_retention_while_the_run_that_spawned_it_sleeps() {
    let mut cluster = start(Settings { retention: 4 * SECOND, is_retention_given: true, ..Settings::default() });
    let (run, child) = (Role(NEAR, "ada"), String::from("child"));
    run.start(&mut cluster, &vec![Spawn(child.clone(), vec![Mail]), Listen, Await(child, vec![Mail])]);
    await_evictions(&mut cluster, 1);
    cluster.run_for(90 * SECOND);
    tell(&mut cluster, NEAR, "ada", "go");
    run.result(&mut cluster).unwrap();
    assert_eq!(children_started(&cluster), 1);
    cluster.run_for(20 * SECOND);
    assert_eq!(Role(FAR, "child").poll(&mut cluster), Response::NotFound, "the ending is kept no longer than that");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn endings_outlast_the_retention_and_a_split_while_runs_that_joined_them_sleep() {
    const CHILDREN: usize = 6;
    let mut cluster = start(Settings { retention: 4 * SECOND, is_retention_given: true, ..Settings::default() });
    let child = |id: usize| format!("child {}", id % CHILDREN);
    for id in 0..CHILDREN {
        ask(&mut cluster, |layout| FAR.start(layout, &child(id), &vec![Mail], Until::Ended));
    }
    start_many(&mut cluster, 2 * CHILDREN, |id| {
        vec![Await(child(id), vec![Mail]), Listen, Await(child(id), vec![Mail])]
    });
    await_evictions(&mut cluster, 2 * CHILDREN);
    let growth = Growth { shards: [("home".into(), 2), ("away".into(), 2)].into(), ..Growth::default() };
    cluster.grow(&growth, NodeId(0)).unwrap();
    for joiners in [CHILDREN..2 * CHILDREN, 0..CHILDREN] {
        cluster.run_for(90 * SECOND);
        cut_power(&mut cluster);
        for id in joiners {
            tell(&mut cluster, NEAR, &id.to_string(), "go");
            cluster.run_for(SECOND);
            let found = found_by(&mut cluster, id).unwrap();
            assert_eq!(found[0], found[2], "run {id} was given the keys of two mails");
        }
    }
    cluster.run_for(20 * SECOND);
    for id in 0..CHILDREN {
        assert_eq!(cluster.insist(&FAR.look(cluster.layout(), &child(id), Until::Accepted)), Ok(Response::NotFound));
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_parents_id_that_is_used_again_does_not_replace_a_child_that_an_evicted_run_has_joined() {
    let mut cluster = start(Settings { retention: 4 * SECOND, is_retention_given: true, ..Settings::default() });
    let (parent, joiner, wait) = (Role(NEAR, "parent"), Role(NEAR, "joiner"), Await("child".into(), vec![Mail]));
    parent.start(&mut cluster, &vec![wait.clone()]);
    parent.result(&mut cluster).unwrap();
    joiner.start(&mut cluster, &vec![wait.clone(), Listen]);
    cluster.run_for(90 * SECOND);
    assert_eq!((parent.poll(&mut cluster), evicted(&cluster)), (Response::NotFound, 1));
    parent.start(&mut cluster, &vec![wait]);
    assert!(parent.result(&mut cluster).unwrap_err().reason().contains("is not free yet"));
}

#[test]
fn cancelling_an_evicted_parent_cancels_the_evicted_child_that_it_started_and_not_one_that_it_joined() {
    let (mut cluster, tasks) = (start(Settings::default()), vec![Sleep(3), Await("child".into(), vec![Listen])]);
    let (starter, joiner, child) = (Role(NEAR, "starter"), Role(NEAR, "joiner"), Role(FAR, "child"));
    for (parent, runs) in [(&starter, 2), (&joiner, 3)] {
        parent.start(&mut cluster, &tasks);
        cluster.run_for(4 * SECOND);
        await_evictions(&mut cluster, runs);
    }
    joiner.order(&mut cluster, RunOrder::Cancel);
    assert!(joiner.result(&mut cluster).unwrap_err().is_cancelled());
    assert_eq!((child.poll(&mut cluster), evicted(&cluster)), (Response::Running, 2));

    starter.order(&mut cluster, RunOrder::Cancel);
    assert!(starter.result(&mut cluster).unwrap_err().is_cancelled());
    assert!(matches!(child.poll(&mut cluster), Response::Ended { outcome: Err(it), .. } if it.is_cancelled()));
    assert_eq!(check(&mut cluster), []);
}

#[test]
fn killing_an_evicted_parent_reports_the_same_as_killing_one_in_memory() {
    let report = |evict_after, evictions| {
        let (mut cluster, run) = (start(Settings { evict_after, ..Settings::default() }), Role(NEAR, "ada"));
        run.start(&mut cluster, &vec![NameRun, Await("child".into(), vec![Listen])]);
        await_evictions(&mut cluster, evictions);
        run.order(&mut cluster, RunOrder::Kill);
        run.result(&mut cluster).unwrap_err()
    };
    assert_eq!(report(SECOND, 2), report(3_600 * SECOND, 0));
}

#[test]
fn a_ring_of_runs_that_closes_while_the_others_are_evicted_is_reported() {
    let mut cluster = start(Settings::default());
    // Inputs cannot hold each other, so each run is told whom to join.
    let ring = |flow: Flow, _| async move { flow.joining().child(&NEAR, &flow.signal(&WORD).await?, &vec![]).await };
    cluster.deploy(with_services(Application::new().workflow(&NEAR, ring)));
    cut_power(&mut cluster);
    ["a", "b", "c"].into_iter().for_each(|id| drop(Role(NEAR, id).start(&mut cluster, &vec![])));
    for (id, next) in [("b", "c"), ("a", "b"), ("c", "a")] {
        cluster.run_for(5 * SECOND);
        await_evictions(&mut cluster, 3);
        tell(&mut cluster, NEAR, id, next);
    }
    cluster.run_for(3 * SECOND);
    let state = Role(NEAR, "c").describe(&mut cluster).state;
    assert!(matches!(&state, RunState::Paused { why } if why.contains("waits for this run in turn")), "{state:?}");
}

#[test]
fn a_listing_has_each_run_once_and_newest_first_though_runs_come_and_go_between_its_pages() {
    const RUNS: usize = 40;
    let mut cluster = start(Settings { slice_units: 300, ..Settings::default() });
    start_many(&mut cluster, RUNS, |_| vec![Listen; 20]);
    await_evictions(&mut cluster, RUNS);
    let mut pages = 0;
    let listed = list(&mut cluster, Search::unfinished(), |cluster| {
        pages += 1;
        cluster.run_for(700 * MILLISECOND);
        (pages % 7..RUNS).step_by(7).for_each(|id| tell(cluster, NEAR, &id.to_string(), &pages.to_string()));
    });
    assert!(pages > 3);
    assert!(listed.iter().map(|run| run.id.parse::<usize>().unwrap()).eq((0..RUNS).rev()));
    let waiting = RunState::Running { waiting_for: vec!["signal `word`".into()], is_cancelled: false };
    assert!(listed.iter().all(|run| run.state == waiting));
}

#[test]
fn a_listing_reloads_a_run_whose_replay_is_too_long_for_one_turn() {
    let mut cluster = start(Settings { slice_units: 10, ..Settings::default() });
    start_many(&mut cluster, 2, |_| [vec![NameRun; 30], vec![Listen]].concat());
    await_evictions(&mut cluster, 2);
    assert_eq!((list(&mut cluster, Search::unfinished(), |_| ()).len(), evicted(&cluster)), (2, 0));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn after_a_deploy_a_listing_finds_the_evicted_runs_that_no_longer_fit_and_changes_no_timer() {
    let mut cluster = start(Settings::default());
    start_many(&mut cluster, 2, |id| vec![if id == 0 { NameRun } else { Sleep(0) }, Sleep(1_000)]);
    await_evictions(&mut cluster, 2);
    let changed = |flow, _| follow(flow, vec![Sleep(0), Sleep(20)]);
    cluster.deploy(with_services(Application::new().workflow(&NEAR, changed)));
    cut_power(&mut cluster);

    let listed = list(&mut cluster, Search::unfinished(), |_| ());
    assert!(matches!([&listed[1].state, &listed[0].state], [RunState::Paused { .. }, RunState::Running { .. }]));
    cluster.run_for(20 * SECOND);
    assert_eq!([0, 1].map(|id| found_by(&mut cluster, id)), [None, None]);
    cluster.run_for(1_000 * SECOND);
    assert_eq!([0, 1].map(|id| found_by(&mut cluster, id)), [None, Some(vec![])]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn evicted_runs_move_in_a_split_with_their_timers_children_and_past_signals() {
    const RUNS: usize = 12;
    let mut cluster = start(Settings::default());
    start_many(&mut cluster, RUNS, |id| {
        let wait = if id % 2 == 0 { Sleep(50) } else { Await(format!("child {id}"), vec![Sleep(50)]) };
        vec![Listen, Continue, wait, Listen]
    });
    (0..RUNS).for_each(|id| tell(&mut cluster, NEAR, &id.to_string(), "first"));
    await_evictions(&mut cluster, RUNS * 3 / 2);
    let growth = Growth { shards: [("home".into(), 4), ("away".into(), 2)].into(), ..Growth::default() };
    cluster.grow(&growth, NodeId(0)).unwrap();
    cluster.run_for(55 * SECOND);

    let has_moved = |(_, event): &(_, &Event)| matches!(event, Event::Trace(Trace::Reloaded { run, original }) if run.home != original.home);
    assert!(cluster.history().events(0).filter(has_moved).count() > RUNS / 2);
    let reloads = cluster.history().events(0).filter(|(_, it)| matches!(it, Event::Trace(Trace::Reloaded { .. })));
    assert_eq!(reloads.count(), RUNS * 3 / 2, "each has woken by itself, on one shard");
    for id in 0..RUNS {
        ["first", "second"].into_iter().for_each(|word| tell(&mut cluster, NEAR, &id.to_string(), word));
        assert_eq!(found_by(&mut cluster, id).unwrap(), ["second"]);
    }
    assert_eq!(check(&mut cluster), []);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn runs_that_wake_and_sleep_all_through_a_split_each_go_on_once() {
    const RUNS: usize = 100;
    let mut cluster = start(Settings { evict_after: 0, ..Settings::default() });
    start_many(&mut cluster, RUNS, |_| vec![Sleep(1); 4]);
    cluster.grow(&Growth { shards: [("home".into(), 4)].into(), ..Growth::default() }, NodeId(0)).unwrap();
    // A slow network keeps the slots frozen for several ticks.
    cluster.conditions.latency = 20 * MILLISECOND;
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.come_to_rest().unwrap().len(), RUNS);
    assert_eq!(check(&mut cluster), []);
    assert!(cluster.coverage.count("evicted run moved") > 0);
}

#[test]
fn an_evicted_run_calls_under_the_same_idempotency_key_after_a_restore() {
    let (mut old, run) = (start(Settings::default()), Role(NEAR, "ada"));
    run.start(&mut old, &vec![Await("child".into(), vec![Sleep(10)]), Mail]);
    await_evictions(&mut old, 2);
    let mut new = restore(&mut old, &[]);
    assert_eq!(run.result(&mut new).unwrap(), run.result(&mut old).unwrap());
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_restore_puts_a_listed_run_and_its_child_in_doubt_though_both_are_evicted() {
    // First the rows are unsaved changes, and then they are in the store.
    for rest in [0, 6 * SECOND] {
        let mut old = start(Settings::default());
        let runs = [Role(NEAR, "caller"), Role(NEAR, "parent"), Role(NEAR, "unlisted")];
        let tasks = vec![Sleep(20), Mail];
        for (run, tasks) in runs.iter().zip([tasks.clone(), vec![Await("child".into(), tasks.clone())], tasks]) {
            run.start(&mut old, &tasks);
        }
        await_evictions(&mut old, 4);
        old.run_for(rest);
        let mut new = restore(&mut old, &["caller", "parent"]);
        new.run_for(30 * SECOND);
        assert_eq!(runs.map(|run| run.result(&mut new).is_err_and(|it| it.is_in_doubt())), [true, true, false]);
    }
}
