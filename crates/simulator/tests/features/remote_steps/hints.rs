//! Hints and offers, which spare steps their reads and keep strangers from conflicting.

use super::{Verb::*, *};

#[test]
fn a_handler_reads_once_and_is_then_told_unasked_until_it_has_long_had_no_need() {
    let mut shop = Shop::with_workers(2);
    for verb in [Deposit, Book, Seat] {
        (0..5).for_each(|key| _ = shop.serve(order(verb, 9).at(key)).unwrap());
        assert_eq!(shop.count([READS]), [1], "{verb:?}");
    }
    let blind_writes: Vec<Run> = (0..300).map(|key| shop.start(order(Overwrite, 1).at(key))).collect();
    blind_writes.iter().for_each(|run| _ = shop.end(run).unwrap());
    assert_eq!((shop.serve(order(Deposit, 1).at(0)), shop.count([READS])), (Ok(2), [1]));
}

#[test]
fn strangers_who_take_from_one_pool_or_counter_at_once_do_not_conflict() {
    let mut shop = Shop::with_workers(2).warmed_by(&[order(Seat, 1), order(Book, 1)]);
    shop.count([]);
    let seats: Vec<Run> = (0..100).map(|ms| shop.start(order(Seat, 100).taking(ms % 7))).collect();
    let rooms: Vec<Run> = (0..100).map(|ms| shop.start(order(Book, 100).taking(ms % 7))).collect();
    let mut seats: Vec<i64> = seats.iter().map(|run| shop.end(run).unwrap()).collect();
    seats.sort_unstable();
    assert_eq!(seats, Vec::from_iter(1..=100));
    assert!(rooms.iter().all(|run| shop.end(run).is_ok()));
    assert_eq!(shop.count([CONFLICTS, READS, LINES]), [0, 0, 0]);
    shop.check_every_promise();
}

#[test]
fn strangers_who_ask_a_pool_without_hints_get_different_items() {
    let mut shop = Shop::with_workers(2);
    let runs: Vec<Run> = (0..20).map(|_| shop.start(order(Seat, 100).taking(5))).collect();
    assert_eq!(runs.iter().map(|run| shop.end(run).unwrap()).sum::<i64>(), 210);
    assert_eq!(shop.count([CONFLICTS, READS]), [0, 20]);
}

#[test]
fn the_last_seat_and_the_last_room_go_to_one_of_the_steps_that_saw_them_free() {
    for verb in [Seat, Book] {
        let mut shop = Shop::with_workers(2).warmed_by(&[order(verb, 1)]);
        let runs = [20, 10, 30].map(|ms| shop.send(order(verb, 1).taking(ms)));
        let granted = runs.iter().filter(|run| shop.end(run).is_ok()).count();
        assert_eq!(granted, 1, "{verb:?}");
        assert!(shop.count([CONFLICTS])[0] > 0, "no two steps saw it free");
        shop.check_every_promise();
    }
}

#[test]
fn a_refusal_that_is_overtaken_by_a_return_becomes_a_grant() {
    let mut shop = Shop::with_workers(2);
    shop.serve(order(Book, 1)).unwrap();
    let slow = shop.send(order(Book, 1).taking(50));
    shop.serve(order(Release, 1)).unwrap();
    assert_eq!((shop.end(&slow), shop.count([CONFLICTS])), (Ok(1), [1]));
    shop.check_every_promise();
}

#[test]
fn a_cold_row_is_fetched_before_it_is_sent_as_a_hint() {
    let conditions = Conditions { has_cold_rows: true, ..Conditions::default() };
    let mut shop = Shop::under(conditions, WorkerPlan::of(&["shop"]));
    let shard = shop.cluster.layout().shard_of("shop", "").unwrap();
    // A start waits for a cold row too, and a look must not overtake it.
    let serve = |shop: &mut Shop, order| {
        let run = shop.start(order);
        shop.run_for(200 * MILLISECOND);
        shop.end(&run)
    };
    for verb in [Deposit, Book, Seat] {
        serve(&mut shop, order(verb, 1).at("elsewhere")).unwrap();
        let fetches = shop.cluster.store_fetches(shard);
        (0..10).for_each(|key| assert_eq!(serve(&mut shop, order(verb, 1).at(key)), Ok(1)));
        assert!(shop.cluster.store_fetches(shard) > fetches, "{verb:?}");
        assert_eq!(shop.count([READS]), [1], "{verb:?}");
    }
    shop.check_every_promise();
}
