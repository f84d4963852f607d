//! A run's history outlives it, and whatever happens to the cluster.

use tidewater_protocol::{
    Growth, MILLISECOND, Message, NodeId, Purpose, Restoration, RunOrder, RunState, history::StepOutcome::*,
    message::LeaderMessage, value,
};
use tidewater_simulator::{Blueprint, check};

use super::*;

#[test]
fn an_ended_run_has_its_input_output_times_steps_and_events() {
    let (mut cluster, _) = start(Settings::default());
    let tasks =
        vec![label("status", "new"), Buy(false), Sleep(3), Listen, Await("kid".into()), label("status", "declined")];
    begin(&mut cluster, "one", tasks.clone());
    cluster.run_for(5 * SECOND);
    cluster.insist(&PLAN.signal(cluster.layout(), "one", &WORD, "first", &"go".into())).unwrap();
    assert_eq!(Role(PLAN, "one").result(&mut cluster), Ok(6));

    let (report, steps, events) = read(&mut cluster, "one");
    let history = report.history.unwrap();
    assert_eq!((value::decode(&history.input).ok(), history.output), (Some(tasks), Some("6".into())));
    assert_eq!((report.ended.unwrap() - report.started.unwrap()) / SECOND, 5);
    assert!(report.labels.iter().eq([("status", "declined")]));
    let outcomes: Vec<_> = steps.iter().map(|step| (step.outcome, step.attempts, step.error.as_deref())).collect();
    assert_eq!(
        outcomes,
        [(Succeeded, 1, None), (Failed, 1, Some("declined")), (NotRun, 0, None), (Succeeded, 1, None)]
    );
    assert_eq!((steps[0].sent, steps[3].returned), (report.started, report.ended));
    assert_eq!(steps[3].child, Some(("kid".into(), Purpose::AwaitEnd)));
    assert_eq!(events, [RunEvent::Timer, RunEvent::Signal { name: "word".into(), id: "first".into() }]);
    assert_eq!(check(&mut cluster), []);
}

#[test]
fn histories_are_the_same_after_a_power_cut_a_split_and_a_restore() {
    const IDS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
    let (mut cluster, bank) = start(Settings::default());
    IDS.into_iter().for_each(|id| begin(&mut cluster, id, vec![label("who", "ada"), Buy(id < "d")]));
    cluster.run_for(SECOND);
    let read_all = |cluster: &mut Cluster| (IDS.map(|id| read(cluster, id)), found(cluster, labelled("who", "ada")));
    let before = read_all(&mut cluster);
    assert_eq!(before.1, ["f", "e", "d", "c", "b", "a"]);

    stage::cut_power(&mut cluster);
    assert_eq!(read_all(&mut cluster), before);
    cluster.grow(&Growth { shards: [("home".into(), 3)].into(), ..Growth::default() }, NodeId(0)).unwrap();
    cluster.run_for(8 * SECOND);
    assert_eq!(read_all(&mut cluster), before);

    let backup = cluster.back_up(|_| ()).unwrap();
    let mut restoration = Restoration::new(cluster.layout(), backup.iter().map(|(capture, _)| capture.clone()), "new");
    restoration.doubt("home/plan", ["b"].into_iter()).unwrap();
    let blueprint =
        Blueprint { layout: cluster.layout().clone(), ..stage::blueprint(application(&bank), Settings::default()) };
    assert_eq!(read_all(&mut Cluster::restore(blueprint, &backup, &restoration)), before);
}

#[test]
fn a_rollback_is_in_the_history_with_the_shard_that_lost_work_though_the_home_then_fails_over() {
    let (mut cluster, _) = start(Settings::default());
    cluster.members(DESK).into_iter().for_each(|node| cluster.hold_flushes(node));
    let home = cluster.leader(HOME).unwrap();
    cluster.submit(home, PLAN.start(cluster.layout(), "one", &vec![Buy(true), Sleep(10)], Until::Accepted));
    cluster.run_for(20 * MILLISECOND);
    cluster.members(DESK).into_iter().for_each(|node| cluster.crash(node));
    cluster.mend_everything();
    cluster.run_for(5 * SECOND);
    cluster.kill(home);
    assert_eq!(Role(PLAN, "one").result(&mut cluster), Ok(2));

    let (report, steps, events) = read(&mut cluster, "one");
    assert!(
        matches!(events[..], [RunEvent::RolledBack { lost: Some(lost) }, RunEvent::Timer] if lost.shard == DESK),
        "{events:?}"
    );
    assert_eq!((report.rollbacks, steps.len()), (1, 3));
}

#[test]
fn a_calls_attempts_and_last_error_reach_the_history_though_its_first_result_is_lost() {
    let (mut cluster, bank) = start(Settings::default());
    bank.0.store(2, Relaxed);
    cluster.lose_messages(|message| matches!(message, Message::ForLeader { message: LeaderMessage::Return(_), .. }));
    begin(&mut cluster, "one", vec![Buy(true)]);
    cluster.run_for(SECOND);
    cluster.lose_messages(|_| false);
    stage::cut_power(&mut cluster);
    Role(PLAN, "one").result(&mut cluster).unwrap();

    let (_, steps, _) = read(&mut cluster, "one");
    let attempts: Vec<_> = steps.iter().map(|step| (step.attempts, step.last_call_error.as_deref())).collect();
    assert_eq!(attempts, [(1, None), (3, Some("401 Unauthorized")), (1, None)]);
}

#[test]
fn an_abandoned_runs_history_says_which_steps_happened_and_which_are_in_doubt() {
    let (mut cluster, bank) = start(Settings::default());
    bank.0.store(u32::MAX, Relaxed);
    begin(&mut cluster, "one", vec![Buy(true)]);
    for order in [RunOrder::Kill, RunOrder::Abandon] {
        cluster.run_for(SECOND);
        Role(PLAN, "one").order(&mut cluster, order);
    }
    let (_, steps, events) = read(&mut cluster, "one");
    assert_eq!(
        (Vec::from_iter(steps.iter().map(|step| step.outcome)), events),
        (vec![Succeeded, InDoubt, NotRun], vec![RunEvent::Killed])
    );
}

#[test]
fn a_successor_keeps_the_labels_and_the_start_and_says_that_earlier_steps_are_left_out() {
    let (mut cluster, _) = start(Settings::default());
    begin(&mut cluster, "one", vec![label("who", "ada"), Buy(true), Sleep(1), Continue, label("round", 2)]);
    let started = read(&mut cluster, "one").0.started;
    Role(PLAN, "one").result(&mut cluster).unwrap();

    let (report, steps, events) = read(&mut cluster, "one");
    assert!(report.labels.iter().eq([("who", "ada"), ("round", "2")]));
    assert_eq!((report.started, steps, events), (started, vec![], vec![RunEvent::Continued]));
}

#[test]
fn a_build_that_sets_other_labels_takes_a_run_over() {
    let (mut cluster, bank) = start(Settings::default());
    begin(&mut cluster, "one", vec![Sleep(4)]);
    let labelling = |flow, _| follow(flow, vec![label("who", "ada"), Sleep(4)]);
    cluster.deploy(with_services(Application::new().workflow(&PLAN, labelling), &bank));
    stage::cut_power(&mut cluster);
    assert_eq!(Role(PLAN, "one").result(&mut cluster), Ok(2));
    assert_eq!(found(&mut cluster, labelled("who", "ada")), ["one"]);
}

#[test]
fn a_bad_name_or_a_ninth_label_pauses_the_run_and_a_long_value_does_not() {
    let (mut cluster, _) = start(Settings::default());
    begin(&mut cluster, "name", vec![label("a b", 1)]);
    begin(&mut cluster, "many", (0..9).map(|number| label(&number.to_string(), 1)).collect());
    begin(&mut cluster, "long", vec![label("who", "é".repeat(5_000))]);
    for (id, words) in [("name", "`a b`"), ("many", "at most 8 labels")] {
        assert!(matches!(read(&mut cluster, id).0.state, RunState::Paused { why } if why.contains(words)), "{id}");
    }
    assert_eq!(found(&mut cluster, labelled("who", &"é".repeat(5_000))), ["long"]);
}
