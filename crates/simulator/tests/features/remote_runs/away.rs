//! What happens to a run while its worker is missing, or its decision is on the way.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use tidewater_protocol::{MILLISECOND, NodeId, RunOrder, Until};
use tidewater_simulator::Link;

use super::*;

const A_SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_run_says_that_it_waits_for_a_worker_and_its_timeout_begins_only_once_one_comes() {
    let mut cluster =
        start(build(
            |flow, ()| async move { Ok(format!("{:?}", flow.timeout(5 * A_SECOND, flow.signal(&GO)).await?)) },
        ));
    kill_workers(&mut cluster);
    assert_eq!(ADA.start(&mut cluster, &()), Response::Running);
    cluster.run_for(20 * SECOND);
    let RunState::Running { waiting_for, .. } = ADA.describe(&mut cluster).state else { panic!("it is not running") };
    assert_eq!(waiting_for[0], "a worker that has `home/trip`: none is connected");

    cluster.start_worker("");
    cluster.run_for(2 * SECOND);
    go(&mut cluster, 7);
    assert_eq!(end(&mut cluster), Ok("Some(7)".into()));
}

#[test]
fn a_failed_run_is_replayed_undone_and_ended_with_no_worker() {
    let mut cluster = start(build(|flow, ()| async move {
        flow.call(&HOLD, "ritz", &1).undo_with(&RELEASE).await?;
        flow.timeout(A_SECOND, flow.call(&CHARGE, "card", &1)).await?;
        Err(Failure::new("too slow"))
    }));
    cluster.nodes().into_iter().for_each(|node| cluster.hold_outside_calls(node));
    ADA.start(&mut cluster, &());
    cluster.run_for(2 * SECOND);
    assert_eq!(ADA.poll(&mut cluster), Response::Running);
    kill_workers(&mut cluster);
    stage::cut_power(&mut cluster);
    cluster.nodes().into_iter().for_each(|node| cluster.release_outside_calls(node));

    let failure = ADA.result(&mut cluster).unwrap_err();
    assert_eq!(failure.reason(), "too slow. Done, though the code gave up waiting (1): step 1 `desk/charge`.");
    assert_eq!((holds(&mut cluster), cluster.workers()), ("{}".into(), vec![]));
}

#[test]
fn a_kill_with_no_worker_names_the_undos_and_the_signal_that_no_worker_has_decided_on() {
    let mut cluster = start(build(|flow, ()| async move {
        flow.call(&HOLD, "ritz", &1).undo_with(&RELEASE).await?;
        Ok(flow.signal(&GO).await?.to_string())
    }));
    ADA.start(&mut cluster, &());
    cluster.run_for(SECOND / 2);
    kill_workers(&mut cluster);
    go(&mut cluster, 7);
    ADA.order(&mut cluster, RunOrder::Kill);
    assert!(ADA.result(&mut cluster).unwrap_err().reason().contains("Undos not run (1): `desk/release`"));
    let Response::Ended { leftovers: Some(leftovers), .. } = ADA.poll(&mut cluster) else { panic!("nothing is left") };
    assert_eq!(leftovers.unread_signals.iter().map(|signal| &signal.id).collect::<Vec<_>>(), ["7"]);
}

#[test]
fn a_worker_whose_decision_came_second_is_not_sent_the_next_activation() {
    static RUNS: AtomicU32 = AtomicU32::new(1);
    let mut cluster = start(build(|flow, ()| async move {
        let own = RUNS.fetch_add(1, Relaxed);
        flow.call(&HOLD, "ritz", &own).await?;
        flow.signal(&GO).await.map(|_| own.to_string())
    }));
    let slow = cluster.workers()[0];
    cluster.hold_replies(slow);
    ADA.start(&mut cluster, &());
    cluster.start_worker("");
    cluster.run_for(400 * MILLISECOND);
    cluster.resume_worker(slow);
    cluster.run_for(100 * MILLISECOND);
    go(&mut cluster, 0);
    assert_eq!((end(&mut cluster), holds(&mut cluster)), (Ok("2".into()), r#"{"ritz": 2}"#.into()));
}

#[test]
fn a_decision_on_a_result_that_has_been_rolled_back_is_ignored() {
    static STAMPS: AtomicU32 = AtomicU32::new(1);
    static STAMP: Handler<(), u32> = Handler::new("office", "stamp", |_, ()| Ok(STAMPS.fetch_add(1, Relaxed)));
    let application = build(|flow, ()| async move {
        let stamp = flow.call(&STAMP, "", &()).await?;
        flow.sleep(Duration::from_millis(20)).await.map(|()| stamp.to_string())
    });
    let mut cluster = start(application.handler(&STAMP));
    let (worker, office) = (cluster.workers()[0], cluster.layout().shard_of("office", "").unwrap());
    let leader = cluster.leader(office).unwrap();
    let followers: Vec<_> =
        cluster.layout().shard(office).founders.iter().copied().filter(|&it| it != leader).collect();
    cluster.set_links_between(&[leader], &followers, Link::Cut);
    cluster.submit(NodeId(0), TRIP.start(cluster.layout(), ADA.1, &(), Until::Accepted));
    cluster.run_for(10 * MILLISECOND);
    cluster.hold_replies(worker);
    cluster.run_for(60 * MILLISECOND);
    assert_eq!(STAMPS.load(Relaxed), 2);

    cluster.crash(leader);
    cluster.run_for(4 * SECOND);
    assert_eq!(STAMPS.load(Relaxed), 3);
    cluster.mend_everything();
    assert_eq!(end(&mut cluster), Ok("2".into()));
}

/// Holds the worker's replies from just before the run's first second is over, until a little after `meanwhile`.
fn while_the_timeouts_decision_is_away(application: Application, meanwhile: fn(&mut Cluster)) -> Cluster {
    let mut cluster = start(application);
    cluster.nodes().into_iter().for_each(|node| cluster.hold_outside_calls(node));
    ADA.start(&mut cluster, &());
    cluster.run_for(950 * MILLISECOND);
    let worker = cluster.workers()[0];
    cluster.hold_replies(worker);
    cluster.run_for(200 * MILLISECOND);
    meanwhile(&mut cluster);
    cluster.run_for(SECOND);
    cluster.resume_worker(worker);
    cluster
}

#[test]
fn signals_that_come_while_their_wait_is_being_dropped_go_to_later_waits_in_order() {
    let application = build(|flow, ()| async move {
        let (first, second) = flow.join(flow.timeout(A_SECOND, flow.signal(&GO)), flow.signal(&GO)).await;
        Ok(format!("{:?} {} {}", first?, second?, flow.signal(&GO).await?))
    });
    let mut cluster =
        while_the_timeouts_decision_is_away(application, |cluster| (1..=2).for_each(|it| go(cluster, it)));
    assert_eq!(end(&mut cluster), Ok("None 1 2".into()));
}

#[test]
fn a_cancellation_that_comes_while_a_decision_is_away_stops_its_new_step() {
    let application = build(|flow, ()| async move {
        flow.sleep(A_SECOND).await?;
        flow.call(&HOLD, "ritz", &1).await.map(|()| String::new())
    });
    let mut cluster = while_the_timeouts_decision_is_away(application, |it| drop(ADA.order(it, RunOrder::Cancel)));
    assert!(end(&mut cluster).unwrap_err().is_cancelled());
    assert_eq!(holds(&mut cluster), "{}");
}

#[test]
fn a_cancellation_that_crosses_continue_as_reaches_the_successors_code() {
    let application = build(|flow, ()| async move {
        match flow.sleep(A_SECOND).await {
            Ok(()) => flow.continue_as(&TRIP, &()).await,
            Err(_) => Ok("closed".into()),
        }
    });
    let mut cluster = while_the_timeouts_decision_is_away(application, |it| drop(ADA.order(it, RunOrder::Cancel)));
    assert_eq!(end(&mut cluster), Ok("closed".into()));
}

#[test]
fn a_result_that_is_dropped_in_its_own_activation_is_undone_and_named() {
    let application = build(|flow, ()| async move {
        let chain = flow.call(&CHARGE, "card", &1).then(&HOLD, "ritz").undo_with(&RELEASE);
        let (_, held) = flow.join(flow.sleep(A_SECOND), flow.timeout(Duration::from_millis(1_050), chain)).await;
        held?.map(|()| String::new()).ok_or_else(|| Failure::new("too slow"))
    });
    let release = |cluster: &mut Cluster| cluster.nodes().into_iter().for_each(|it| cluster.release_outside_calls(it));
    let mut cluster = while_the_timeouts_decision_is_away(application, release);
    let failure = end(&mut cluster).unwrap_err();
    assert_eq!(failure.reason(), "too slow. Done, though the code gave up waiting (1): step 0 `desk/charge`.");
    assert_eq!((stage::points_of(&cluster, HOLD.id()).len(), holds(&mut cluster)), (1, "{}".into()));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_decision_that_no_journal_could_hold_fails_its_run_and_names_what_stands() {
    let mut cluster = start(build(|flow, ()| async move {
        flow.call(&CHARGE, "card", &1).await?;
        let page = "x".repeat(1_000_000);
        flow.join_all((0..17).map(|_| flow.call(&FILE, "", &page))).await;
        Ok(String::new())
    }));
    ADA.start(&mut cluster, &());
    let failure = end(&mut cluster).unwrap_err();
    assert!(failure.is_over_limit() && failure.reason().ends_with("(1): step 0 `desk/charge`."), "{failure}");
    assert_eq!(stage::points_of(&cluster, FILE.id()), []);
}

/// As after a `Promise.race` with a timer, the first try is given up only when the code ends.
#[test]
fn a_first_try_that_is_given_up_at_the_end_is_named_and_does_not_undo_the_second() {
    async fn twice(flow: Flow, second_hotel: &str, is_first_back: bool) -> Result<String, Failure> {
        let mut first = flow.call(&CHARGE, "card", &1).then(&HOLD, "ritz").undo_with(&RELEASE).into_future();
        flow.race(&mut first, flow.call(&FILE, "", &String::new())).await;
        flow.call(&HOLD, second_hotel, &10).await?;
        if is_first_back {
            flow.sleep(A_SECOND).await?;
        }
        Ok(String::new())
    }
    let both = "Done, though the code gave up waiting (2): step 0 `desk/charge`, step 1 `desk/hold`.";
    for (application, held, notes) in [
        (build(|flow, ()| twice(flow, "ritz", true)), r#"{"ritz": 11}"#, both),
        (build(|flow, ()| twice(flow, "ritz", false)), r#"{"ritz": 11}"#, both),
        (build(|flow, ()| twice(flow, "savoy", true)), r#"{"ritz": 1, "savoy": 10}"#, both),
    ] {
        let mut cluster = start(application);
        ADA.start(&mut cluster, &());
        assert_eq!((end(&mut cluster), holds(&mut cluster)), (Ok(String::new()), held.into()));
        let Response::Ended { leftovers: Some(left), .. } = ADA.poll(&mut cluster) else { panic!("nothing is named") };
        assert_eq!(left.notes, notes);
    }
}
