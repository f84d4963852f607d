//! Admission, when a run takes so long with no queue at all that thousands have started before the first is back.

use tidewater_protocol::{Application, Failure, Flow, MILLISECOND, Micros, SECOND, Settings, Workflow};
use tidewater_simulator::{Handicap, Throttle};

use crate::crowd::{Crowd, HOLD, PAY};

const CAPACITY: u64 = 4_000;

static NOTE: Workflow<String, ()> = Workflow::new("home", "note");
static PAY_FIVE: Workflow<String, ()> = Workflow::new("home", "pay-five");
static GATHER: Workflow<String, ()> = Workflow::new("home", "gather");

async fn pay_five(flow: Flow, key: String) -> Result<(), Failure> {
    (1..5).fold(flow.call(&PAY, &key, &()), |chain, part| chain.then(&PAY, &format!("{key} {part}"))).await
}

async fn gather(flow: Flow, key: String) -> Result<(), Failure> {
    for part in 0..5 {
        flow.call(&HOLD, &format!("{key} {part}"), &()).await?;
    }
    Ok(())
}

/// One home, which has served nobody yet.
fn cold(flush: Micros, latency: Micros) -> Crowd {
    let more = Application::new().workflow(&NOTE, |_, _| async { Ok(()) });
    let more = more.workflow(&PAY_FIVE, pay_five).workflow(&GATHER, gather);
    let mut crowd = Crowd::configured(1, more, Settings { flush, ..Settings::default() });
    crowd.cluster.conditions.latency = latency;
    crowd.come(0, 20);
    crowd
}

fn with_a_slow_flush() -> Crowd {
    cold(200 * MILLISECOND, 100)
}

fn far_apart() -> Crowd {
    cold(8 * MILLISECOND, 50 * MILLISECOND)
}

#[track_caller]
fn assert_serves(mut crowd: Crowd, rate: u64) {
    let (onset, settled) = (crowd.come(rate, 5), crowd.come(rate, 2));
    assert_eq!(crowd.figures(&(onset.start..settled.end), &crowd.stock()).refused, 0);
    assert!(crowd.figures(&settled, &crowd.stock()).goodput > rate * 9 / 10);
}

#[test]
fn a_slow_flush_gets_no_workflow_refused_that_has_no_step() {
    assert_serves(with_a_slow_flush().asking_for(&NOTE), 12_000);
}

#[test]
fn a_slow_flush_gets_no_purchase_refused() {
    assert_serves(with_a_slow_flush(), 8_000);
}

#[test]
fn a_slow_flush_gets_no_chain_of_five_calls_refused() {
    assert_serves(with_a_slow_flush().asking_for(&PAY_FIVE), 8_000);
}

#[test]
fn a_long_distance_gets_no_workflow_refused_that_has_no_step() {
    assert_serves(far_apart().asking_for(&NOTE), 16_000);
}

#[test]
fn a_long_distance_gets_no_purchase_refused() {
    assert_serves(far_apart(), 8_000);
}

#[test]
fn a_long_distance_gets_no_chain_of_five_calls_refused() {
    assert_serves(far_apart().asking_for(&PAY_FIVE), 4_000);
}

#[test]
fn a_long_distance_gets_no_workflow_refused_that_awaits_five_steps() {
    assert_serves(far_apart().asking_for(&GATHER), 8_000);
}

#[test]
fn a_cold_start_is_refused_nothing_though_the_outside_takes_seconds() {
    let mut crowd = Crowd::at(3);
    crowd.cluster.conditions.outside_time = 1_500 * MILLISECOND;
    let span = crowd.come(9_000, 8);

    assert_eq!(crowd.figures(&span, &crowd.stock()).refused, 0);
}

#[test]
fn nor_is_it_if_the_bound_has_long_been_full_when_the_first_answers_come() {
    let mut crowd = Crowd::at(1);
    crowd.cluster.conditions.outside_time = 3 * SECOND;
    let span = crowd.come(3_000, 4);

    assert_eq!(crowd.figures(&span, &crowd.stock()).refused, 0);
}

#[test]
fn a_small_home_refuses_nobody_once_an_outside_that_has_turned_slow_has_answered() {
    let mut crowd = Crowd::at_a_small_home();
    crowd.retries = (u8::MAX, SECOND);
    crowd.come(500, 1);
    crowd.cluster.delay_outside(4 * SECOND);
    crowd.come(500, 5);
    let (answering, settled) = (crowd.come(500, 9), crowd.come(500, 2));

    assert_eq!(crowd.figures(&settled, &crowd.stock()).refused, 0);
    assert_eq!(crowd.figures(&answering, &crowd.stock()).refused, 0, "it was refused with room");
}

#[test]
fn long_trips_let_no_overload_run_away() {
    for mut crowd in [with_a_slow_flush(), far_apart()] {
        crowd.cluster.set_throttle(Throttle { shards: crowd.stock(), step_time: SECOND / CAPACITY, distance: 0 });
        crowd.come(3 * CAPACITY, 6);
        let settled = crowd.come(3 * CAPACITY, 3);

        let settled = crowd.figures(&settled, &crowd.stock());
        assert!(settled.goodput > CAPACITY * 85 / 100, "{settled:?}");
    }
}

#[test]
fn long_trips_let_no_overload_of_workers_run_away() {
    let mut test = std::process::Command::new(std::env::current_exe().unwrap());
    test.args(["--exact", "long_trips::long_trips_let_no_overload_run_away"]).env("TIDEWATER_WORKERS", "always");
    let output = test.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

fn refused_once_every_flush_takes_700_ms(rate: u64, seconds: u64) -> usize {
    let mut crowd = Crowd::at(3);
    crowd.come(rate, 1);
    for node in crowd.cluster.layout().clone().node_ids() {
        crowd.cluster.set_handicap(node, Some(Handicap::SlowDisk(700 * MILLISECOND)));
    }
    let span = crowd.come(rate, seconds);
    crowd.figures(&span, &crowd.stock()).refused
}

#[test]
fn disks_that_all_turn_very_slow_are_not_taken_for_heavy_steps() {
    assert_eq!(refused_once_every_flush_takes_700_ms(1_000, 10), 0);
}

#[test]
fn nor_are_they_after_a_minute() {
    assert_eq!(refused_once_every_flush_takes_700_ms(500, 60), 0);
}

#[test]
fn a_small_home_refuses_nobody_from_cold_though_each_call_takes_half_a_minute() {
    let mut crowd = Crowd::at_a_small_home();
    crowd.retries = (1, SECOND);
    crowd.cluster.delay_outside(30 * SECOND);
    let span = crowd.come(500, 33);

    assert_eq!(crowd.figures(&span, &crowd.stock()).refused, 0);
}

/// It needs ten times the limit that it begins with.
#[test]
fn a_small_home_refuses_nobody_however_quick_its_cluster_is() {
    let mut crowd = Crowd::at_a_small_home();
    crowd.cluster.set_throttle(Throttle { shards: crowd.stock(), step_time: 0, distance: 50 * MILLISECOND });
    let span = crowd.come(20_000, 3);

    assert_eq!(crowd.figures(&span, &crowd.stock()).refused, 0);
}
