//! What can happen to a step, its rows and its shard while a worker has it.

use tidewater_protocol::{Event, Growth, SplitStage, grown_shard_number};

use super::{Verb::*, *};

fn shop() -> Shop {
    let mut shop = Shop::with_workers(2).warmed_by(&[order(Deposit, 1)]);
    shop.count([]);
    shop
}

#[test]
fn a_step_whose_row_is_overwritten_while_it_is_away_runs_again() {
    let mut shop = shop();
    let slow = shop.send(order(Deposit, 1).taking(50));
    assert_eq!(shop.serve(order(Overwrite, 100)), Ok(100));
    assert_eq!((shop.end(&slow), shop.count([CONFLICTS])), (Ok(101), [1]));
    shop.check_every_promise();
}

#[test]
fn a_step_whose_hint_is_discarded_while_it_is_away_does_not_keep_what_it_saw() {
    let mut shop = shop();
    shop.for_replicas_of("home", Cluster::hold_flushes);
    shop.send(order(Overwrite, 100));
    let (query, ingress) = (SERVE.query(shop.layout(), "k", &order(Balance, 0).taking(2_000)), shop.leader_of("shop"));
    let reader = shop.submit(ingress, query);
    shop.run_for(2 * MILLISECOND);
    shop.lose_unsaved_work_of("home");
    shop.run_for(5 * SECOND);
    assert_eq!(shop.response(reader), Some(&Response::Answer(Ok("0".into()))));
    assert_eq!(shop.count([CONFLICTS]), [1]);
    shop.check_every_promise();
}

#[test]
fn a_step_that_becomes_an_orphan_while_it_is_away_is_never_logged() {
    let mut shop = shop();
    shop.for_replicas_of("home", Cluster::hold_flushes);
    shop.send(order(Deposit, 100).taking(3_000));
    shop.lose_unsaved_work_of("home");
    shop.run_for(5 * SECOND);
    assert_eq!((shop.count([SENT]), points_of(&shop, SERVE.id()).len()), ([1], 1), "only the warming step is logged");
    assert_eq!(shop.serve(order(Balance, 0)), Ok(0));
    shop.check_every_promise();
}

#[test]
fn a_step_whose_slot_is_split_off_while_it_is_away_is_logged_by_the_new_shard() {
    let key = ["a", "b", "c", "d", "e", "f"].into_iter().find(|key| grown_shard_number(key, 1, 2) == 1).unwrap();
    let mut shop = shop();
    let parent = shop.shard_of("shop");
    shop.serve(order(Deposit, 5).at(key)).unwrap();
    let slow = shop.send(order(Deposit, 1).at(key).taking(8_000));
    shop.grow(&Growth { shards: [("shop".into(), 2)].into(), ..Growth::default() }, NodeId(0)).unwrap();
    let serves = |(_, event): (_, &Event)| matches!(event, Event::Split { stage: SplitStage::Serving, .. });
    assert!(shop.run_until(7 * SECOND, |cluster| cluster.history().events(0).any(serves)), "the split has waited");
    assert_eq!(shop.end(&slow), Ok(6));
    assert_ne!(points_of(&shop, SERVE.id()).last().unwrap().shard, parent);
    shop.check_every_promise();
}

#[test]
fn a_step_is_logged_once_though_its_leader_is_deposed_and_leads_again_while_it_is_away() {
    let mut shop = shop();
    let (shard, first) = (shop.shard_of("shop"), shop.leader_of("shop"));
    let slow = shop.send(order(Deposit, 1).taking(9_000));
    shop.pause(first);
    assert!(shop.run_until(SECOND, |cluster| cluster.leader(shard) != Some(first)));
    shop.resume(first);
    for _ in 0..4 {
        shop.run_for(SECOND);
        if let Some(other) = shop.leader(shard).filter(|&leader| leader != first) {
            shop.leave(other);
        }
    }
    assert_eq!((shop.leader(shard), shop.has_ended(&slow)), (Some(first), false));
    assert_eq!((shop.end(&slow), shop.serve(order(Balance, 0))), (Ok(1), Ok(1)));
    shop.check_every_promise();
}

#[test]
fn copies_of_a_step_that_is_away_are_not_sent_to_a_worker() {
    let mut shop = shop();
    assert_eq!((shop.serve(order(Deposit, 1).taking(10_000)), shop.count([SENT])), (Ok(1), [1]));
    shop.check_every_promise();
}

#[test]
fn a_step_that_comes_again_with_another_input_does_not_get_the_outcome_of_the_first() {
    let mut shop = shop();
    shop.for_replicas_of("desk", Cluster::hold_flushes);
    let first = shop.send(order(Overwrite, 0).by_desk().at("other").taking(HANGS));
    let slow = shop.send(order(Overwrite, 100).by_desk().taking(8_000));
    // The desk gave the slow run number 2, and gives it number 1 once the first run is gone.
    let abandon = RUN.order(shop.layout(), &first.0, RunOrder::Abandon);
    shop.insist(&abandon).unwrap();
    shop.lose_unsaved_work_of("desk");
    assert_eq!(shop.end(&slow), Ok(101));
    shop.check_every_promise();
}

#[test]
fn a_step_that_two_workers_return_is_logged_once() {
    let mut shop = shop();
    let (mut hedged, mut balance) = (0, 0);
    for worker in shop.workers() {
        shop.hold_replies(worker);
        balance += 1;
        assert_eq!(shop.serve(order(Deposit, 1)), Ok(balance));
        shop.resume_worker(worker);
        shop.run_for(2 * SECOND);
        hedged += shop.count([SENT])[0] - 1;
    }
    assert!(hedged > 0, "no step went to both workers");
    assert_eq!(shop.serve(order(Balance, 0)), Ok(balance));
    shop.check_every_promise();
}

#[test]
fn a_return_waits_while_the_log_has_no_room_and_does_not_run_again() {
    let mut shop = shop();
    let slow = shop.send(order(Deposit, 1).taking(50));
    shop.for_replicas_of("shop", Cluster::hold_flushes);
    shop.send(order(Deposit, 1).at("other"));
    let logged = points_of(&shop, SERVE.id()).len();
    shop.run_for(100 * MILLISECOND);
    assert_eq!(points_of(&shop, SERVE.id()).len(), logged);
    shop.for_replicas_of("shop", Cluster::release_flushes);
    assert_eq!((shop.end(&slow), shop.count([SENT])), (Ok(1), [2]));
    shop.check_every_promise();
}

#[test]
fn a_return_waits_for_old_unsaved_work_that_it_used_and_does_not_run_again() {
    let mut shop = shop();
    shop.for_replicas_of("desk", Cluster::hold_flushes);
    shop.send(order(Overwrite, 99).by_desk());
    let slow = shop.send(order(Deposit, 1).taking(50));
    let logged = points_of(&shop, SERVE.id()).len();
    shop.run_for(100 * MILLISECOND);
    assert_eq!(points_of(&shop, SERVE.id()).len(), logged);
    shop.for_replicas_of("desk", Cluster::release_flushes);
    assert_eq!((shop.end(&slow), shop.count([SENT])), (Ok(101), [2]));
    shop.check_every_promise();
}

#[test]
fn a_read_is_not_answered_once_what_its_step_has_seen_is_out_of_date() {
    let mut shop = shop();
    let slow = shop.send(order(Audit, 0).taking(50));
    assert_eq!(shop.serve(order(Overwrite, 100)), Ok(100));
    assert_eq!((shop.end(&slow), shop.count([READS, "worker's step cancelled"])), (Ok(100), [2, 1]));
    shop.check_every_promise();
}
