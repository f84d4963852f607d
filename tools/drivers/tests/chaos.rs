//! The short form of `skylark chaos`. `.ci/run` plays every schedule.

mod harness;

use std::process::Command;

use harness::{PROGRAM, take_turn};

async fn survives(schedule: &str) {
    let _turn = take_turn().await;
    let output = Command::new(PROGRAM).args(["chaos", schedule]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.contains("1 passed"), "{said}");
}

#[tokio::test]
async fn checkouts_go_on_while_a_leader_is_dead() {
    survives("kill-leader").await;
}

#[tokio::test]
async fn work_that_a_whole_shard_lost_is_rolled_back_and_done_again() {
    survives("kill-shard").await;
}

#[tokio::test]
async fn steps_that_were_logged_once_outlast_overlapping_kills_of_their_shard_and_its_carrier() {
    survives("kill-carrier").await;
}

#[tokio::test]
async fn a_machines_death_rolls_back_only_the_checkouts_that_used_it() {
    survives("kill-machine").await;
}

#[tokio::test]
async fn a_copysets_death_rolls_back_only_the_checkouts_that_used_it() {
    survives("kill-copyset").await;
}

#[tokio::test]
async fn nothing_acknowledged_is_lost_when_every_node_dies_at_once() {
    survives("kill-everything").await;
}

#[tokio::test]
async fn a_payment_leader_that_wakes_after_its_replacement_charges_nobody_twice() {
    survives("pause-payment").await;
}

#[tokio::test]
async fn a_machine_that_returns_with_empty_disks_catches_up() {
    survives("empty-disk").await;
}
