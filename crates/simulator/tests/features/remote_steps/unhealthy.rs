//! Workers that are missing or slow, and code that hangs, fails or kills them.

use super::{Verb::*, *};

#[test]
fn a_step_whose_worker_is_missing_waits_and_says_so() {
    let mut shop = Shop::with_workers(0);
    let (run, killed) = (shop.start(order(Deposit, 1)), shop.start(order(Deposit, 100)));
    shop.run_for(2 * SECOND);
    for _ in 0..10 {
        assert!(shop.why_paused(&run).contains("`shop/serve` waits for a worker"));
        shop.run_for(3 * SECOND);
    }
    assert!(shop.kill_run(&killed).is_killed());
    shop.start_worker("");
    shop.run_for(SECOND / 4);
    assert_eq!(points_of(&shop, SERVE.id()).len(), 1, "the step does not wait to be sent again");
    assert_eq!((shop.end(&run), shop.serve(order(Balance, 0))), (Ok(1), Ok(1)));
    shop.check_every_promise();
}

#[test]
fn a_handler_that_fails_to_read_outside_is_tried_again_ever_more_slowly_and_says_why() {
    let mut shop = Shop::with_workers(2);
    let run = shop.start(order(LookUp, 0));
    shop.run_for(5 * SECOND);
    assert!(shop.why_paused(&run).contains("the registry is down"));
    assert!((5..10).contains(&shop.count([SENT])[0]));
    shop.serve(order(Overwrite, 3)).unwrap();
    assert_eq!(shop.end(&run), Ok(3));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_step_that_kills_its_worker_or_hangs_pauses_its_own_run_and_none_of_its_neighbours() {
    for (ms, symptom) in [(KILLS, "killing"), (HANGS, "time limit")] {
        let mut shop = Shop::with_workers(2);
        let mut neighbours: Vec<Run> = (0..10).map(|key| shop.start(order(Overwrite, 1).at(key).taking(400))).collect();
        let poisonous = shop.send(order(Overwrite, 1).taking(ms));
        for key in 10..100 {
            neighbours.push(shop.start(order(Overwrite, 1).at(key).taking(400)));
            shop.run_for(SECOND);
        }
        assert!(neighbours.iter().all(|run| shop.end(run).is_ok()));
        let why = shop.why_paused(&poisonous);
        assert!(why.contains("`shop/serve`") && why.contains(symptom), "{why}");

        shop.count([]);
        let workers = shop.workers();
        shop.run_for(30 * SECOND);
        assert_eq!((shop.count([SENT, "request run alone"]), shop.workers()), ([0, 0], workers), "it is tried no more");
        shop.start_worker("mended");
        shop.run_for(5 * SECOND);
        assert!(shop.count([SENT, "request run alone"]) != [0, 0], "another build gets no try");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_step_whose_uses_would_keep_the_node_too_long_fails_over_its_limit_and_leaves_nothing() {
    let mut shop = Shop::with_workers(2).warmed_by(&[order(Book, 1)]);
    assert_eq!(shop.serve(order(BookEach, 2_000)), Ok(2_000));
    assert!(shop.serve(order(BookEach, 10_000)).unwrap_err().is_over_limit());
    assert_eq!(shop.serve(order(CountRooms, 0)), Ok(2_000));
}

/// Gives how many of the runs were refused.
fn offer(shop: &mut Shop, (rate, seconds): (u64, u64), ms: u64) -> usize {
    let start = |key| {
        shop.run_for(SECOND / rate);
        shop.start(order(Overwrite, 1).at(key).taking(ms))
    };
    let runs: Vec<Run> = (0..rate * seconds).map(start).collect();
    shop.run_for(4 * SECOND);
    shop.take_history();
    runs.iter().filter(|run| !shop.has_ended(run)).count()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn the_time_that_a_handler_awaits_gets_no_run_refused_even_if_it_is_new() {
    let mut shop = Shop::with(WorkerPlan { window: 4_096, ..WorkerPlan::of(&["shop"]) });
    assert_eq!([0, 50, 500].map(|ms| offer(&mut shop, (6_000, 3), ms)), [0, 0, 0]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn runs_that_queue_for_workers_keep_their_permits_so_that_further_runs_are_refused() {
    for count in [0, 1] {
        let mut shop = Shop::with(WorkerPlan { count, window: 10, ..WorkerPlan::of(&["shop"]) });
        offer(&mut shop, (6_000, 5), 10);
        shop.start_worker("");
        shop.run_for(40 * SECOND);
        let admitted = shop.table("shop", &BALANCES).unwrap().len();
        assert!((1..15_000).contains(&admitted), "{admitted} of 30,000 runs were admitted, with {count} workers");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_step_that_is_known_to_kill_workers_kills_none_under_the_next_leader() {
    let mut shop = Shop::with_workers(2);
    let poisonous = shop.send(order(Overwrite, 1).taking(KILLS));
    shop.run_for(60 * SECOND);
    assert!(shop.why_paused(&poisonous).contains("killing"));
    let (workers, leader) = (shop.workers(), shop.leader_of("shop"));
    shop.crash(leader);
    shop.run_for(60 * SECOND);
    assert_eq!(shop.workers(), workers, "the step kills workers again");
}
