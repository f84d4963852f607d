//! Failures and reports that a row causes before it is saved, and that validation cannot tie to that row.

use tidewater_protocol::Event;

use super::{Verb::*, *};

fn decide(shop: &mut Shop, is_lost: bool) {
    if is_lost { shop.lose_unsaved_work_of("desk") } else { shop.for_replicas_of("desk", Cluster::release_flushes) }
}

/// The balance is written by a run of the desk's, whose start is unsaved.
fn with_an_unsaved_balance(balance: i64) -> Shop {
    let mut shop = Shop::with_workers(2).warmed_by(&[order(Book, 1), order(Deposit, 1)]);
    shop.for_replicas_of("desk", Cluster::hold_flushes);
    let start = DESK_RUN.start(shop.layout(), "ghost", &order(Overwrite, balance), Until::Accepted);
    let ingress = shop.leader_of("desk");
    shop.submit(ingress, start);
    shop.run_for(2 * MILLISECOND);
    shop
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_step_that_passes_a_limit_for_an_unsaved_row_fails_only_if_that_row_is_saved() {
    for is_lost in [true, false] {
        let mut shop = with_an_unsaved_balance(10_000);
        let run = shop.start(order(BookBalance, 0));
        shop.run_for(SECOND);
        decide(&mut shop, is_lost);
        assert_eq!(shop.end(&run).map_err(|it| it.is_over_limit()), if is_lost { Ok(0) } else { Err(true) });
        shop.check_every_promise();
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_query_that_passes_a_limit_for_an_unsaved_row_fails_only_if_that_row_is_saved() {
    for is_lost in [true, false] {
        let mut shop = with_an_unsaved_balance(10_000);
        let (query, ingress) = (SERVE.query(shop.layout(), "k", &order(BookBalance, 0)), shop.leader_of("shop"));
        let reader = shop.submit(ingress, query);
        shop.run_for(SECOND / 2);
        assert_eq!(shop.response(reader), None);
        decide(&mut shop, is_lost);
        shop.run_for(4 * SECOND);
        let Some(Response::Answer(answer)) = shop.response(reader).cloned() else { panic!("there is no answer") };
        assert_eq!(answer.map_err(|it| it.is_over_limit()), if is_lost { Ok("0".into()) } else { Err(true) });
        shop.check_every_promise();
    }
}

#[test]
fn a_run_is_not_shown_as_paused_by_an_exception_that_quotes_a_row_until_that_row_is_saved() {
    for is_lost in [true, false] {
        let mut shop = with_an_unsaved_balance(77);
        let run = shop.start(order(ExpectEmpty, 0));
        shop.run_for(4 * SECOND);
        assert!(!shop.history().events(0).any(|(_, event)| matches!(event, Event::Paused { .. })));
        decide(&mut shop, is_lost);
        shop.run_for(5 * SECOND);
        if is_lost {
            assert_eq!(shop.end(&run), Ok(0));
        } else {
            assert!(shop.why_paused(&run).contains("the balance is 77"));
        }
    }
}
