//! The next leader spares the workers that a step is known to kill, and no others.

use super::{Verb::*, *};

fn poisoned() -> (Shop, Run) {
    let mut shop = Shop::with_workers(2);
    let run = shop.send(order(Overwrite, 1).taking(KILLS));
    shop.run_for(60 * SECOND);
    assert!(shop.why_paused(&run).contains("killing"));
    (shop, run)
}

fn crash_leader(shop: &mut Shop) {
    let leader = shop.leader_of("shop");
    shop.crash(leader);
}

fn is_tried_within(shop: &mut Shop, seconds: u64) -> bool {
    let workers = shop.workers();
    shop.run_for(seconds * SECOND);
    shop.workers() != workers
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn the_next_leader_names_a_harmful_step_and_tries_it_on_another_build() {
    let (mut shop, run) = poisoned();
    crash_leader(&mut shop);
    assert!(!is_tried_within(&mut shop, 60));
    assert!(shop.why_paused(&run).contains("killing"));
    shop.start_worker("mended");
    assert!(is_tried_within(&mut shop, 60));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn the_next_leader_tries_a_harmful_step_ten_minutes_after_its_last_try() {
    let (mut shop, _) = poisoned();
    shop.run_for(240 * SECOND);
    crash_leader(&mut shop);
    assert_eq!([240, 180].map(|seconds| is_tried_within(&mut shop, seconds)), [false, true]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_deploy_under_the_same_label_between_two_leaders_gets_a_harmful_step_another_try() {
    let (mut shop, _) = poisoned();
    let old = shop.workers();
    crash_leader(&mut shop);
    old.into_iter().for_each(|worker| shop.drain_worker(worker));
    let new = shop.start_worker("");
    shop.run_for(60 * SECOND);
    assert!(!shop.workers().contains(&new));
}
