//! A deploy changes the time of a timer that a sleeping run has set.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tidewater_protocol::{
    Micros, Until,
    history::{Search, Standing},
};

use super::*;

/// Takes signals until its time is over, and says how many.
async fn trip<const SECONDS: u64>(flow: Flow, (): ()) -> Result<String, Failure> {
    let mut taken = 0;
    let listen = async {
        while flow.signal(&GO).await? > 0 {
            taken += 1;
        }
        Ok::<_, Failure>(())
    };
    drop(flow.race(listen, flow.sleep(Duration::from_secs(SECONDS))).await);
    Ok(format!("{taken} signals"))
}

/// The run has set its timer for 100 s from the time that is given, and then the workers are replaced.
fn change_to(application: Application) -> (Cluster, Micros) {
    let mut cluster = start(build(trip::<100>));
    let began = cluster.now();
    ADA.start(&mut cluster, &());
    cluster.run_for(10 * SECOND);
    replace_workers(&mut cluster, application, "new");
    (cluster, began)
}

fn search_for_paused_runs(cluster: &mut Cluster) {
    let search = Search { standing: Some(Standing::Paused), checks_sleepers: true, ..Search::default() };
    assert_eq!(cluster.search(&search).unwrap(), []);
}

#[track_caller]
fn ends_at(cluster: &mut Cluster, time: Micros, signals: usize) {
    cluster.run_for(time - 2 * SECOND - cluster.now());
    let state = ADA.describe(cluster).state;
    assert!(matches!(state, RunState::Running { .. }), "{state:?}");
    cluster.run_for(4 * SECOND);
    assert_ne!(ADA.poll(cluster), Response::Running);
    assert_eq!(end(cluster), Ok(format!("{signals} signals")));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_timer_that_is_lengthened_does_not_fire_at_its_old_time() {
    let (mut cluster, began) = change_to(build(trip::<200>));
    cluster.run_for(110 * SECOND);
    go(&mut cluster, 1);
    cluster.run_for(SECOND);
    stage::cut_power(&mut cluster);
    ends_at(&mut cluster, began + 200 * SECOND, 1);
}

#[test]
fn a_timer_that_is_shortened_is_set_again_when_its_run_wakes() {
    let (mut cluster, began) = change_to(build(trip::<50>));
    go(&mut cluster, 1);
    ends_at(&mut cluster, began + 50 * SECOND, 1);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shortened_timer_stays_set_through_a_power_cut_and_is_set_again_if_the_build_is_taken_back() {
    for is_taken_back in [false, true] {
        let (mut cluster, began) = change_to(build(trip::<50>));
        go(&mut cluster, 1);
        cluster.run_for(SECOND);
        stage::cut_power(&mut cluster);
        cluster.run_for(10 * SECOND);
        if is_taken_back {
            replace_workers(&mut cluster, build(trip::<100>), "old");
            go(&mut cluster, 2);
        }
        let (seconds, signals) = if is_taken_back { (100, 2) } else { (50, 1) };
        ends_at(&mut cluster, began + seconds * SECOND, signals);
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_search_for_paused_runs_sets_no_timer() {
    let mut cluster = start(build(trip::<1_000>));
    let starts: Vec<_> =
        (0..200).map(|id| TRIP.start(cluster.layout(), &id.to_string(), &(), Until::Accepted)).collect();
    cluster.ask_all(&starts);
    cluster.run_for(10 * SECOND);
    replace_workers(&mut cluster, build(trip::<5>), "new");
    search_for_paused_runs(&mut cluster);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.search(&Search::ended()).unwrap(), []);
    cluster.run_for(1_000 * SECOND);
    assert_eq!(cluster.search(&Search::ended()).unwrap().len(), starts.len());
    cluster.come_to_rest().unwrap();
    assert_eq!(check(&mut cluster), []);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_timer_that_is_still_due_is_heard_beside_one_that_has_fired_too_early() {
    async fn trip<const SECONDS: u64>(flow: Flow, (): ()) -> Result<String, Failure> {
        let sleep = |seconds| flow.sleep(Duration::from_secs(seconds));
        let second = async { sleep(40).await.and(flow.call(&HOLD, "ada", &1).await) };
        drop(flow.join(sleep(20), flow.join(sleep(SECONDS), second)).await);
        Ok("0 signals".into())
    }
    let mut cluster = start(build(trip::<30>));
    let began = cluster.now();
    ADA.start(&mut cluster, &());
    cluster.run_for(10 * SECOND);
    kill_workers(&mut cluster);
    cluster.run_for(40 * SECOND);
    replace_workers(&mut cluster, build(trip::<200>), "new");
    cluster.run_for(5 * SECOND);
    assert_ne!(holds(&mut cluster), "[]");
    ends_at(&mut cluster, began + 200 * SECOND, 0);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_is_one_whose_worker_changes_just_as_it_fires_with_another() {
    async fn trip<const SECONDS: u64>(flow: Flow, (): ()) -> Result<String, Failure> {
        let times = [20, 21, SECONDS, 40].map(|seconds| flow.sleep(Duration::from_secs(seconds)));
        drop(flow.join_all(times).await);
        Ok("0 signals".into())
    }
    for killed_after in (0..12).map(|it| it * SECOND / 1_000) {
        let mut cluster = start(build(trip::<30>));
        let began = cluster.now();
        ADA.start(&mut cluster, &());
        cluster.run_for(10 * SECOND);
        kill_workers(&mut cluster);
        cluster.run_for(40 * SECOND);
        cluster.start_worker("old");
        cluster.run_for(killed_after);
        replace_workers(&mut cluster, build(trip::<200>), "new");
        cluster.run_for(began + 205 * SECOND - cluster.now());
        assert_eq!(end(&mut cluster), Ok("0 signals".into()));
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_run_whose_timer_is_later_in_each_replay_pauses_and_goes_on_under_mended_code() {
    /// It stands for the system's clock.
    static SECONDS: AtomicU64 = AtomicU64::new(20);
    async fn by_the_clock(flow: Flow, (): ()) -> Result<String, Failure> {
        let span = Duration::from_secs(SECONDS.fetch_add(20, Relaxed));
        drop(flow.race(flow.signal(&GO), flow.sleep(span)).await);
        Ok("0 signals".into())
    }
    let mut cluster = start(build(by_the_clock));
    ADA.start(&mut cluster, &());
    cluster.run_for(30 * SECOND);
    stage::cut_power(&mut cluster);
    cluster.run_for(100 * SECOND);
    let state = ADA.describe(&mut cluster).state;
    assert!(matches!(&state, RunState::Paused { why } if why.contains("flow.now()")), "{state:?}");
    replace_workers(&mut cluster, build(trip::<20>), "new");
    assert_eq!(ADA.result(&mut cluster), Ok("0 signals".into()));
    cluster.come_to_rest().unwrap();
    let violations = check(&mut cluster);
    assert!(violations.iter().all(|it| it.what.starts_with("a workflow cannot go on")), "{violations:?}");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn each_of_several_builds_may_lengthen_a_timer_that_has_fired() {
    let (mut cluster, began) = change_to(build(trip::<200>));
    cluster.run_for(110 * SECOND);
    replace_workers(&mut cluster, build(trip::<300>), "newer");
    ends_at(&mut cluster, began + 300 * SECOND, 0);
}

#[test]
fn a_run_whose_timer_is_earlier_in_a_replay_by_the_same_build_pauses() {
    /// It stands for a deadline less the system's clock.
    static SECONDS_LEFT: AtomicU64 = AtomicU64::new(100);
    async fn by_the_clock(flow: Flow, (): ()) -> Result<String, Failure> {
        let listen = async { while flow.signal(&GO).await.is_ok() {} };
        drop(flow.race(listen, flow.sleep(Duration::from_secs(SECONDS_LEFT.load(Relaxed)))).await);
        Ok("expired".into())
    }
    let mut cluster = start(build(by_the_clock));
    ADA.start(&mut cluster, &());
    cluster.run_for(51 * SECOND);
    SECONDS_LEFT.store(49, Relaxed);
    replace_workers(&mut cluster, build(by_the_clock), "");
    go(&mut cluster, 1);
    assert!(why_paused(&mut cluster).contains("flow.now()"));
}
