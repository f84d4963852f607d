//! Disks that lose, tear or go back in time.

use tidewater_protocol::message::LONGEST_WAIT;
use tidewater_protocol::{Event, MILLISECOND, SECOND};
use tidewater_simulator::{DiskCopy, Link, generated::Operation::*};

use crate::stage::*;

#[test]
fn a_replica_that_acknowledged_an_entry_and_came_back_empty_helps_elect_nobody() {
    let mut stage = Stage::new();
    let (a, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    let (b, c) = (followers[0], followers[1]);

    // Only B acknowledges the entry, and then it loses its disk.
    stage.set_links(&[a], &[c], Link::Cut);
    stage.hold_flushes(a);
    let paid = stage.start("paid", [step(ALPHA, [Put(1)]), effect(BETA)]);
    stage.run_for(15 * MILLISECOND);
    stage.crash(b);
    stage.replace_disk(b, DiskCopy::default());
    stage.set_links(&[a], &[b], Link::Cut);
    stage.restart(b);

    // A counts the old acknowledgement, the call goes out, and A dies with the only copy.
    stage.release_flushes(a);
    assert!(stage.await_end(paid).0.is_ok());
    assert_eq!(stage.outside.calls(), 1);
    stage.kill(a);

    stage.run_for(10 * SECOND);
    assert_eq!(stage.reigns_of(ALPHA), 1, "B and C wait for A");
    stage.heal_and_check_every_promise();
    assert_eq!(stage.steps_on(ALPHA).len(), 1);
}

#[test]
fn members_of_long_ago_cannot_restart_a_shard_that_has_moved_on() {
    let mut stage = Stage::quick_to_replace();
    let (a, first_followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    let old_disk = stage.copy_disk(a);

    // {A, B, C} becomes {A, D, E}, and saves something.
    for &gone in &first_followers {
        stage.crash(gone);
        stage.until(|cluster| !cluster.members(ALPHA).contains(&gone));
    }
    let saved = stage.start("saved", [step(ALPHA, [Put(1)])]);
    assert!(stage.await_end(saved).0.is_ok());

    // D and E go down. A comes back believing in {A, B, C}, and B and C are there to agree.
    stage.members(ALPHA).into_iter().for_each(|node| stage.crash(node));
    stage.replace_disk(a, old_disk);
    first_followers.into_iter().chain([a]).for_each(|node| stage.restart(node));

    stage.run_for(10 * SECOND);
    assert_eq!(stage.reigns_of(ALPHA), 1, "they wait for D and E");
    stage.heal_and_check_every_promise();
}

#[test]
fn a_flush_that_landed_beyond_a_hole_stays_lost_after_the_log_has_grown_past_it() {
    let mut stage = Stage::new();
    stage.stall_disks(ALPHA);
    for id in ["one", "two"] {
        stage.start(id, [step(ALPHA, [GiveBack { key: 1, amount: 1 }])]);
        // Long enough for the follower that is in no hurry to give each step a flush of its own too.
        stage.run_for(A_MOMENT + 2 * LONGEST_WAIT);
    }
    stage.run_for(10 * MILLISECOND);
    for node in stage.members(ALPHA) {
        assert_eq!(stage.land_held_flushes_but_the_first(node), 1);
    }
    let unsaved = stage.steps_on(ALPHA);

    // The same two steps are written again, and then the log is read back once more.
    for _ in 0..2 {
        stage.cut_power(ALPHA);
        stage.await_new_leader(ALPHA);
        stage.run_for(100 * MILLISECOND);
    }

    stage.heal_and_check_every_promise();
    assert!(unsaved.into_iter().all(|point| stage.commits_of(point) == 0));
    assert_eq!(stage.steps_on(ALPHA).len(), 4);
}

#[test]
fn a_replaced_leader_cannot_vouch_for_a_replica_that_came_back_empty() {
    let mut stage = Stage::new();
    let a = stage.leader_of(ALPHA);
    let everyone = stage.nodes();

    // A sleeps through the election of C, which saves something with B.
    stage.set_links_between(&[a], &everyone, Link::Cut);
    stage.pause(a);
    stage.await_new_leader(ALPHA);
    let saved = stage.start("saved", [step(ALPHA, [Put(1)])]);
    assert!(stage.await_end(saved).0.is_ok());

    // B forgets all that, and can reach only A, which wakes believing that it leads.
    let b = stage.followers(ALPHA).into_iter().find(|&node| node != a).unwrap();
    stage.crash(b);
    stage.replace_disk(b, DiskCopy::default());
    stage.set_links_between(&[b], &everyone, Link::Cut);
    stage.set_links_between(&[a], &[b], Link::Open);
    let restarted = stage.history().len();
    stage.restart(b);
    stage.resume(a);

    stage.run_for(5 * SECOND);
    assert!(!stage.history().events(restarted).any(|(_, event)| matches!(event, Event::Trusted { .. })));
    stage.heal_and_check_every_promise();
}

#[test]
fn a_dedicated_node_that_comes_back_leads_again_if_its_stand_ins_machine_has_other_leaders() {
    let mut stage = Stage::on_three_machines();
    let first = stage.leader_of(ALPHA);
    stage.pause(first);
    stage.await_new_leader(ALPHA);
    stage.resume(first);

    stage.run_for(10 * SECOND);
    assert_eq!(stage.leader_of(ALPHA), first);
    stage.heal_and_check_every_promise();
}
