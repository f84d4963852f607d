//! Steps that keep conflicting over one key.

use super::{Verb::*, *};

fn shop() -> Shop {
    Shop::with_workers(2).warmed_by(&[order(Deposit, 1), order(Book, 1), order(Balance, 0), order(CountRooms, 0)])
}

/// Starts so many deposits of 1 at once, and runs until they are in a line.
fn crowd(shop: &mut Shop, count: usize) -> Vec<Run> {
    let runs = (0..count).map(|_| shop.start(order(Deposit, 1).taking(1))).collect();
    shop.run_for(6 * MILLISECOND);
    assert!(shop.coverage.count(LINES) > 0, "no line has formed");
    runs
}

#[test]
fn a_hot_row_is_served_in_lines_with_few_conflicts_and_the_line_drains() {
    let mut shop = shop();
    let mut runs = vec![];
    for _ in 0..100 {
        runs.extend((0..6).map(|_| shop.start(order(Deposit, 1))));
        shop.run_for(MILLISECOND / 5);
    }
    shop.run_for(50 * MILLISECOND);
    assert!(runs.iter().all(|run| shop.has_ended(run)));
    let mut balances: Vec<i64> = runs.iter().map(|run| shop.end(run).unwrap()).collect();
    balances.sort_unstable();
    assert_eq!(balances, Vec::from_iter(1..=600));
    let [conflicts, lines] = shop.count([CONFLICTS, LINES]);
    assert!(conflicts < 600 && lines > 0, "{conflicts} conflicts, {lines} lines");

    assert_eq!((shop.serve(order(Deposit, 1)), shop.count([SENT, LINES])), (Ok(601), [1, 0]));
    shop.check_every_promise();
}

#[test]
fn a_slow_reader_is_not_starved_by_a_stream_of_writes_or_of_takes() {
    for (reading, writing) in [(Balance, Overwrite), (CountRooms, Book)] {
        let mut shop = shop();
        let (reader, mut writers) = (shop.start(order(reading, 0).taking(300)), vec![]);
        while !shop.has_ended(&reader) {
            assert!(writers.len() < 100, "{reading:?} has not ended in its third attempt");
            writers.push(shop.start(order(writing, 1_000 + writers.len() as i64)));
            shop.run_for(10 * MILLISECOND);
        }
        assert!(writers.iter().all(|run| shop.end(run).is_ok()));
        shop.check_every_promise();
    }
}

#[test]
fn a_hung_step_does_not_keep_its_line() {
    let mut shop = shop();
    let mut runs = crowd(&mut shop, 20);
    let hung = shop.send(order(Deposit, 1_000).taking(HANGS));
    runs.extend(crowd(&mut shop, 20));
    shop.run_for(300 * MILLISECOND);
    assert!(runs.iter().all(|run| shop.has_ended(run)));
    assert!(shop.count(["worker's step cancelled"])[0] > 0, "no step was behind the hung one");
    assert!(shop.kill_run(&hung).is_killed());
    assert_eq!(shop.serve(order(Balance, 0)), Ok(40));
    shop.check_every_promise();
}

#[test]
fn the_steps_after_one_that_is_not_logged_do_not_keep_its_writes() {
    for is_orphan in [true, false] {
        let mut shop = shop();
        shop.for_replicas_of("desk", if is_orphan { Cluster::hold_flushes } else { Cluster::release_flushes });
        let doomed = shop.send(order(Deposit, 999).by_desk().taking(3_000));
        let others = [(); 2].map(|()| shop.start(order(Deposit, 1).taking(3_000)));
        // Two conflicts each, and the reader keeps the line until all three are in it.
        shop.start(order(Balance, 0).taking(2_900));
        for balance in [10, 20] {
            shop.run_for(2 * SECOND);
            shop.start(order(Overwrite, balance));
        }
        shop.run_for(5 * SECOND);
        assert_eq!(shop.count([LINES]), [2]);
        let abandon = RUN.order(shop.layout(), &doomed.0, if is_orphan { RunOrder::Abandon } else { RunOrder::Kill });
        shop.insist(&abandon).unwrap();
        shop.lose_unsaved_work_of("desk");
        others.iter().for_each(|run| _ = shop.end(run).unwrap());
        assert_eq!(shop.serve(order(Balance, 0)), Ok(22));
        shop.check_every_promise();
    }
}

#[test]
fn a_line_goes_on_at_another_worker_when_its_own_dies_or_pauses() {
    for fault in [Cluster::kill_worker, Cluster::pause_worker] {
        for victim in 0..2 {
            let mut shop = shop();
            let (runs, victim) = (crowd(&mut shop, 40), shop.workers()[victim]);
            fault(&mut shop, victim);
            shop.run_for(500 * MILLISECOND);
            assert!(runs.iter().all(|run| shop.has_ended(run)));
            shop.mend_everything();
            assert_eq!(shop.serve(order(Balance, 0)), Ok(40));
            shop.check_every_promise();
        }
    }
}
