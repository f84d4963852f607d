//! More is asked than the cluster, or one shard, can do. A reply takes two flushes, so about 20 ms at best.

use tidewater_protocol::{MILLISECOND, Micros, SECOND, Unavailable};
use tidewater_simulator::Throttle;

use crate::crowd::Crowd;

const CAPACITY: u64 = 8_000;

/// All its stock shards share one processor. It has been working at half of what that can do.
fn half_busy(homes: usize) -> Crowd {
    let mut crowd = Crowd::at(homes);
    crowd.cluster.set_throttle(Throttle { shards: crowd.stock(), step_time: SECOND / CAPACITY, distance: 0 });
    crowd.come(CAPACITY / 2, 2);
    crowd
}

#[test]
fn twice_the_capacity_costs_only_refusals_with_three_homes_and_with_forty() {
    for homes in [3, 40] {
        let mut crowd = half_busy(homes);
        let (onset, overload) = (crowd.come(2 * CAPACITY, 1), crowd.come(2 * CAPACITY, 5));
        // The clients' own backlog of retries takes this long to work off.
        crowd.come(CAPACITY / 2, 4);
        let after = crowd.come(CAPACITY / 2, 1);

        let [onset, overload, after] = [onset, overload, after].map(|span| crowd.figures(&span, &crowd.stock()));
        assert!(onset.p99_millis < 800 && onset.goodput > CAPACITY * 85 / 100, "{onset:?}");
        assert!(overload.p99_millis < 750 && overload.goodput > CAPACITY * 95 / 100, "{overload:?}");
        assert!(after.p99_millis < 25 && after.refused == 0, "{after:?}");
    }
}

#[test]
fn a_lasting_loss_of_capacity_is_an_overload_too() {
    for homes in [3, 40] {
        let mut crowd = half_busy(homes);
        crowd.cluster.set_throttle(Throttle { shards: crowd.stock(), step_time: 3 * SECOND / CAPACITY, distance: 0 });
        crowd.come(CAPACITY / 2, 5);
        let settled = crowd.come(CAPACITY / 2, 3);

        let settled = crowd.figures(&settled, &crowd.stock());
        assert!(settled.p99_millis < 500 && settled.goodput > CAPACITY / 3 * 95 / 100, "{settled:?}");
    }
}

#[test]
fn a_stall_of_half_a_second_is_waited_out() {
    for homes in [3, 40] {
        let mut crowd = half_busy(homes);
        crowd.cluster.stall_throttle(500 * MILLISECOND);
        let (backlog, after) = (crowd.come(CAPACITY / 2, 2), crowd.come(CAPACITY / 2, 1));

        let [backlog, after] = [backlog, after].map(|span| crowd.figures(&span, &crowd.stock()));
        assert_eq!((backlog.refused, after.refused), (0, 0));
        assert!(after.p99_millis < 25, "{after:?}");
    }
}

/// Hosts that lose a fifth of their time, in stalls of 100 ms. The load is seven eighths of what they can still do.
#[test]
fn stalls_that_were_waited_out_before_an_overload_get_nobody_refused_after_it() {
    let (mut crowd, can_do) = (Crowd::at(3), CAPACITY / 2);
    crowd.cluster.set_throttle(Throttle { shards: crowd.stock(), step_time: SECOND / can_do, distance: 0 });
    let with_stalls = |crowd: &mut Crowd, seconds: u64| {
        let began = crowd.cluster.now();
        for _ in 0..2 * seconds {
            crowd.cluster.stall_throttle(100 * MILLISECOND);
            crowd.come_for(can_do * 7 / 10, 500 * MILLISECOND);
        }
        began..crowd.cluster.now()
    };
    let before = with_stalls(&mut crowd, 2);
    let overload = crowd.come(2 * can_do, 3);
    // The clients' own backlog of retries takes this long to work off.
    with_stalls(&mut crowd, 8);
    let after = with_stalls(&mut crowd, 2);

    let [before, overload, after] = [before, overload, after].map(|span| crowd.figures(&span, &crowd.stock()));
    assert!(before.refused == 0 && overload.refused > 0, "{before:?} {overload:?}");
    assert_eq!(after.refused, 0);
}

/// At nine tenths of the capacity, after twice the capacity has come for 10 s. `Retry-After` is 10 s at most.
fn work_off_a_backlog_near_the_limit(refusal_time: Micros) {
    let (mut crowd, can_do) = (Crowd::at(1), 500);
    crowd.cluster.set_throttle(Throttle { shards: crowd.stock(), step_time: SECOND / can_do, distance: 0 });
    (crowd.retries, crowd.spreads_retries, crowd.refusal_time) = ((u8::MAX, 10 * SECOND), true, refusal_time);
    // A crowd rounds its rate to 500, so it comes for only a part of the time.
    let come = |crowd: &mut Crowd, rate: u64, percent: u64, seconds: u64| {
        let began = crowd.cluster.now();
        for _ in 0..10 * seconds {
            crowd.come_for(rate, percent * MILLISECOND);
            crowd.come_for(0, (100 - percent) * MILLISECOND);
        }
        began..crowd.cluster.now()
    };
    let before = come(&mut crowd, can_do, 90, 3);
    assert_eq!(crowd.figures(&before, &crowd.stock()).refused, 0);
    come(&mut crowd, 2 * can_do, 100, 10);
    // With a tenth of the capacity, those 5,000 take 100 s.
    come(&mut crowd, can_do, 90, 130);
    let after = come(&mut crowd, can_do, 90, 10);

    let after = crowd.figures(&after, &crowd.stock());
    assert!(after.refused == 0, "it still refuses: {after:?}");
}

/// As on a real node, a refusal takes a tenth of what a workflow does.
#[test]
#[should_panic(expected = "it still refuses")] // Known issue: journal/bugs/refusals-outlast-cause.md
fn a_backlog_of_clients_who_never_give_up_is_worked_off_near_the_limit() {
    work_off_a_backlog_near_the_limit(SECOND / 500 / 10);
}

#[test]
fn a_backlog_is_worked_off_near_the_limit_if_refusals_cost_nothing() {
    work_off_a_backlog_near_the_limit(0);
}

#[test]
fn a_home_that_is_frozen_for_three_seconds_gets_nobody_refused_though_all_its_own_clients_then_come_at_once() {
    let mut crowd = half_busy(3);
    let home = crowd.cluster.layout().service("home").unwrap().shards[0];
    let frozen = crowd.cluster.leader(home).unwrap();
    crowd.cluster.pause(frozen);
    crowd.come(CAPACITY / 2, 3);
    crowd.cluster.resume(frozen);
    crowd.come(CAPACITY * 5 / 4, 1);
    crowd.come(CAPACITY / 2, 2);

    assert_eq!(crowd.refused_elsewhere_than(frozen), 0);
}

#[test]
fn one_overloaded_shard_does_what_it_can_and_the_others_notice_nothing() {
    for homes in [3, 40] {
        let (mut crowd, can_do) = (Crowd::at(homes), 2_000);
        let stock = crowd.stock();
        let (slow, others) = stock.split_at(1);
        crowd.come(15_000, 2);
        crowd.cluster.set_throttle(Throttle { shards: slow.into(), step_time: SECOND / can_do, distance: 0 });
        let (onset, settled) = (crowd.come(15_000, 5), crowd.come(15_000, 3));

        let others = crowd.figures(&(onset.start..settled.end), others);
        assert!(others.refused == 0 && others.p99_millis < 25, "{others:?}");
        let slow = crowd.figures(&settled, slow);
        assert!(slow.goodput > can_do * 95 / 100 && slow.p99_millis < 550, "{slow:?}");
    }
}

#[test]
fn a_rush_on_one_shard_soon_stops_costing_the_others_their_places() {
    let mut crowd = Crowd::at(3);
    let stock = crowd.stock();
    let (slow, others) = stock.split_at(1);
    crowd.cluster.set_throttle(Throttle { shards: slow.into(), step_time: SECOND / 1_000, distance: 0 });
    crowd.come(2_000, 2);
    crowd.come(12_000, 2);
    let settled = crowd.come(12_000, 2);

    assert_eq!(crowd.figures(&settled, others).refused, 0);
    assert!(crowd.figures(&settled, slow).goodput > 950);
}

#[test]
fn a_sudden_flood_of_one_slow_shard_does_not_take_every_place() {
    let mut crowd = Crowd::at(1);
    let stock = crowd.stock();
    let (slow, others) = stock.split_at(1);
    crowd.cluster.set_throttle(Throttle { shards: slow.into(), step_time: SECOND / 2_000, distance: 0 });
    crowd.come(2_000, 2);
    crowd.rush = Some((slow[0], 20));
    let flood = crowd.come(2_000, 3);

    assert!(crowd.figures(&flood, slow).refused > 0);
    let others = crowd.figures(&flood, others);
    assert!(others.refused == 0 && others.p99_millis < 25, "{others:?}");
}

/// Waits are uneven, as on real machines.
#[test]
fn an_overloaded_home_says_that_it_is_saturated_and_does_not_blame_the_shard_that_most_of_its_runs_pass() {
    let mut crowd = half_busy(1);
    crowd.cluster.conditions.jitter = 40 * MILLISECOND;
    crowd.rush = Some((crowd.stock()[0], 9));
    crowd.come(CAPACITY / 4, 4);

    let [saturated, slow_shard] = [Unavailable::Saturated, Unavailable::SlowShard].map(|why| crowd.refused_as(why));
    assert!(saturated > 20 * slow_shard, "{saturated} and {slow_shard}");
}

#[test]
fn a_stall_in_which_every_shard_seems_silent_leaves_no_backlog_for_later_clients_to_time_out_behind() {
    let mut crowd = half_busy(3);
    crowd.cluster.stall_throttle(8 * SECOND);
    crowd.come(CAPACITY, 8);
    crowd.come(CAPACITY, 3);
    let after = crowd.come(CAPACITY, 3);

    let after = crowd.figures(&after, &crowd.stock());
    assert!(after.goodput > CAPACITY * 85 / 100, "{after:?}");
}

#[test]
fn a_shard_that_is_200_ms_further_away_is_refused_nothing_and_nor_are_all_of_them() {
    for (homes, distant) in [(3, 1), (40, 1), (3, 5)] {
        let mut crowd = Crowd::at(homes);
        let stock = crowd.stock();
        crowd.come(10_000, 2);
        let shards = stock[..distant].into();
        crowd.cluster.set_throttle(Throttle { shards, step_time: 0, distance: 200 * MILLISECOND });
        let span = crowd.come(10_000, 5);

        assert_eq!(crowd.figures(&span, &stock).refused, 0);
        assert!(crowd.figures(&span, &stock[distant..]).p99_millis < 25);
    }
}

#[test]
fn an_overload_far_away_is_held_to_its_capacity_and_not_to_the_delay_that_a_near_one_would_have() {
    let mut crowd = Crowd::at(3);
    let throttle = Throttle { shards: crowd.stock(), step_time: SECOND / 4_000, distance: 60 * MILLISECOND };
    crowd.cluster.set_throttle(throttle);
    crowd.come(2_000, 2);
    crowd.come(8_000, 6);
    let settled = crowd.come(8_000, 2);

    let settled = crowd.figures(&settled, &crowd.stock());
    assert!(settled.goodput > 3_800 && settled.p99_millis < 450, "{settled:?}");
}

#[test]
fn a_host_that_turns_jittery_in_an_overload_is_not_left_idle() {
    let mut crowd = half_busy(3);
    crowd.come(2 * CAPACITY, 1);
    crowd.cluster.conditions.busy = 20 * MILLISECOND;
    crowd.come(2 * CAPACITY, 5);
    let settled = crowd.come(2 * CAPACITY, 1);

    assert!(crowd.figures(&settled, &crowd.stock()).goodput > CAPACITY / 2);
}

#[test]
fn an_outside_that_takes_half_a_second_is_given_thousands_of_calls_at_once_and_no_chain_is_sent_twice() {
    let mut crowd = Crowd::at(3);
    crowd.come(15_000, 1);
    crowd.cluster.take_work();
    crowd.come(15_000, 1);
    let messages = |crowd: &mut Crowd| crowd.cluster.take_work().iter().map(|work| work.messages).sum::<u64>();
    let usual = messages(&mut crowd);

    // Each way takes any time up to this.
    crowd.cluster.conditions.outside_time = 500 * MILLISECOND;
    let onset = crowd.come(15_000, 4);
    messages(&mut crowd);
    let settled = crowd.come(15_000, 1);

    assert!(messages(&mut crowd) < usual * 3 / 2);
    assert_eq!(crowd.figures(&(onset.start..settled.end), &crowd.stock()).refused, 0);
    assert!(crowd.figures(&settled, &crowd.stock()).goodput > 14_500);
}

#[test]
fn a_host_that_turns_a_little_jittery_in_an_overload_stays_nearly_full() {
    let mut crowd = half_busy(3);
    crowd.come(2 * CAPACITY, 1);
    crowd.cluster.conditions.busy = 12 * MILLISECOND;
    crowd.come(2 * CAPACITY, 4);
    let settled = crowd.come(2 * CAPACITY, 1);

    assert!(crowd.figures(&settled, &crowd.stock()).goodput > CAPACITY * 85 / 100);
}

/// The outside takes 50 calls a second, in turn. Its queue looks like a distance, but for its rise.
fn behind_a_narrow_outside() -> Crowd {
    let mut crowd = Crowd::at(1);
    crowd.cluster.throttle_outside(SECOND / 50);
    trickle(&mut crowd, 20, 2);
    crowd
}

fn trickle(crowd: &mut Crowd, rate: u64, seconds: u64) {
    for _ in 0..rate * seconds {
        crowd.come_for(500, 2 * MILLISECOND);
        crowd.come_for(0, SECOND / rate - 2 * MILLISECOND);
    }
}

#[test]
fn a_narrow_outside_is_not_flooded_when_its_window_grows_old() {
    let mut crowd = behind_a_narrow_outside();
    trickle(&mut crowd, 70, 10);
    let overload = crowd.come(500, 40);

    let overload = crowd.figures(&overload, &crowd.stock());
    assert!(overload.goodput >= 48 && overload.p99_millis < 1_000, "{overload:?}");
}

#[test]
fn nor_is_it_by_a_sudden_rush() {
    let mut crowd = behind_a_narrow_outside();
    let overload = crowd.come(500, 40);

    let overload = crowd.figures(&overload, &crowd.stock());
    assert!(overload.goodput >= 45, "it was flooded: {overload:?}");
}

#[test]
#[should_panic(expected = "it was flooded")] // Known issue: journal/bugs/narrow-outside.md
fn nor_is_it_by_a_rush_at_three_homes() {
    let mut crowd = Crowd::at(3);
    crowd.cluster.throttle_outside(SECOND / 50);
    trickle(&mut crowd, 20, 2);
    let overload = crowd.come(500, 15);

    let overload = crowd.figures(&overload, &crowd.stock());
    assert!(overload.goodput >= 45, "it was flooded: {overload:?}");
}

/// A home's bound is then over a second of the bottleneck's work.
#[test]
fn an_overload_of_heavy_steps_costs_only_refusals_and_ends_with_its_cause() {
    let (mut crowd, can_do) = (Crowd::at(3), 1_000);
    crowd.cluster.set_throttle(Throttle { shards: crowd.stock(), step_time: SECOND / can_do, distance: 0 });
    crowd.come(3 * can_do, 12);
    let overload = crowd.come(3 * can_do, 4);
    crowd.come(can_do / 2, 15);
    let after = crowd.come(can_do / 2, 5);

    let [overload, after] = [overload, after].map(|span| crowd.figures(&span, &crowd.stock()));
    assert!(overload.goodput > can_do * 70 / 100, "{overload:?}");
    assert!(after.p99_millis < 25 && after.refused == 0, "{after:?}");
}

/// Its stock can do 1,000 steps a second, and twice as many clients come. The outside has just held every call for so long.
fn overloaded_after_an_outage(millis: u64) -> Crowd {
    overload_and_hold_calls(Crowd::at(1), millis)
}

fn overload_and_hold_calls(mut crowd: Crowd, millis: u64) -> Crowd {
    crowd.cluster.set_throttle(Throttle { shards: crowd.stock(), step_time: MILLISECOND, distance: 0 });
    crowd.come(500, 1);
    crowd.come(2_000, 3);
    let nodes = crowd.cluster.nodes();
    nodes.iter().for_each(|&node| crowd.cluster.hold_outside_calls(node));
    crowd.come_for(2_000, millis * MILLISECOND);
    nodes.iter().for_each(|&node| crowd.cluster.release_outside_calls(node));
    crowd
}

#[test]
fn refusals_end_with_an_overload_in_which_the_outside_had_an_outage() {
    let mut crowd = overloaded_after_an_outage(5_000);
    crowd.come(2_000, 6);
    crowd.come(500, 4);
    let calm = crowd.come(500, 2);

    assert_eq!(crowd.figures(&calm, &crowd.stock()).refused, 0);
}

#[test]
fn such_an_outage_lets_no_flood_in_afterwards() {
    for millis in [3_000, 2_700, 3_300] {
        let mut crowd = overloaded_after_an_outage(millis);
        crowd.come(2_000, 4);
        let later = crowd.come(2_000, 3);

        let later = crowd.figures(&later, &crowd.stock());
        assert!(later.goodput >= 700, "it let a flood in: {later:?}");
    }
}

#[test]
fn nor_does_it_leave_three_homes_a_backlog() {
    let mut crowd = overload_and_hold_calls(Crowd::at(3), 3_000);
    crowd.come(2_000, 2);
    let later = crowd.come(2_000, 1);

    let later = crowd.figures(&later, &crowd.stock());
    assert!(later.goodput >= 700, "it was left a backlog: {later:?}");
}
