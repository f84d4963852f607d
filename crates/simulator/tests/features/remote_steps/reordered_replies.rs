//! A worker that breaks the protocol by answering a line's steps out of order.

use super::{Verb::*, *};

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn no_order_of_a_lines_replies_loses_a_write() {
    let orders: [fn(&mut [&[u8]]); 4] = [
        |frames| frames.reverse(),
        |frames| frames.rotate_left(1),
        |frames| frames.rotate_right(1),
        |frames| frames.chunks_mut(3).skip(1).for_each(<[_]>::reverse),
    ];
    for reorder in orders {
        let mut shop = Shop::with_workers(1).warmed_by(&[order(Deposit, 1)]);
        shop.reorder_replies(reorder);
        let runs: Vec<_> = (0..100).map(|_| shop.start(order(Deposit, 1))).collect();
        // A line's replies must leave together to be reordered.
        let worker = shop.workers()[0];
        for _ in 0..20 {
            shop.hold_replies(worker);
            shop.run_for(10 * MILLISECOND);
            shop.resume_worker(worker);
        }
        let mut balances: Vec<i64> = runs.iter().map(|run| shop.end(run).unwrap()).collect();
        balances.sort_unstable();
        assert_eq!(balances, Vec::from_iter(1..=100));
        assert_eq!(shop.serve(order(Balance, 0)), Ok(100));
        assert!(shop.count([LINES])[0] > 0, "no line has formed");
        shop.check_every_promise();
    }
}
