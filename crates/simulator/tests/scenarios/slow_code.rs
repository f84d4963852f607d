//! A leader is excused for the complaints that its shard's own code has earned, and for no others.

use tidewater_protocol::{MILLISECOND, SECOND};
use tidewater_simulator::{Handicap, generated::Operation::*};

use crate::stage::*;

/// One step in every two seconds takes 20 ms.
fn run_a_slow_step_now_and_then(handicap: Handicap) {
    run_slow_steps(20, handicap);
}

/// Ten steps come in a second, and one in so many takes 20 ms.
fn run_slow_steps(one_in: usize, handicap: Handicap) {
    let mut stage = Stage::new();
    let leader = stage.leader_of(ALPHA);
    stage.set_handicap(leader, Some(handicap));
    for number in 0..100 {
        if number % one_in == 0 {
            stage.excuse(leader, ALPHA);
        }
        stage.start(&format!("work-{number}"), [step(ALPHA, [Put(1)])]);
        stage.run_for(100 * MILLISECOND);
    }
    assert_ne!(stage.leader_of(ALPHA), leader, "both followers have complained for ten seconds");
    stage.heal_and_check_every_promise();
}

#[test]
fn a_leader_on_a_slow_disk_gives_way_although_some_of_its_steps_are_slow() {
    run_a_slow_step_now_and_then(Handicap::SlowDisk(200 * MILLISECOND));
}

#[test]
fn a_leader_on_a_slow_network_gives_way_although_some_of_its_steps_are_slow() {
    run_a_slow_step_now_and_then(Handicap::Delay(60 * MILLISECOND));
}

#[test]
fn a_leader_on_a_slow_disk_gives_way_although_a_fifth_of_its_steps_are_slow() {
    run_slow_steps(5, Handicap::SlowDisk(200 * MILLISECOND));
}

#[test]
#[should_panic(expected = "both followers have complained")] // Known issue: journal/bugs/excused-for-everything.md
fn a_leader_on_a_slow_network_gives_way_although_a_fifth_of_its_steps_are_slow() {
    run_slow_steps(5, Handicap::Delay(60 * MILLISECOND));
}

#[test]
fn a_leader_stays_while_its_own_steps_keep_it_from_answering_and_afterwards() {
    let mut stage = Stage::new();
    let leader = stage.leader_of(ALPHA);
    for number in 0..50 {
        stage.start(&format!("work-{number}"), [step(ALPHA, [Put(1)])]);
        stage.pause(leader);
        stage.run_for(80 * MILLISECOND);
        (0..3).for_each(|_| stage.excuse(leader, ALPHA));
        stage.resume(leader);
        stage.run_for(A_MOMENT);
    }
    stage.run_for(20 * SECOND);
    assert_eq!(stage.reigns_of(ALPHA), 1);
    stage.heal_and_check_every_promise();
}
