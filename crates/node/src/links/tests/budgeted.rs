//! Ann may write a hundred times a second, and time stands still unless a test moves it.

use super::*;

const OTHER_HOST: [u8; 4] = [127, 0, 0, 2];
const BURST: usize = 8;

/// Ann has said twenty things, each in a turn of its own.
fn after_chatter_with(bobs_host: [u8; 4]) -> [End; 2] {
    let [ann, bob] = pair_on([[127, 0, 0, 1], bobs_host], key("ours", 1), key("ours", 1));
    let mut ends = [End { links: ann.links.within(Budget::of(Some(100))), ..ann }, bob];
    ends[1].say(ANN, "hello");
    run_until(&mut ends, |[ann, _]| ann.heard.len() == 1);
    for number in 0..20 {
        ends[0].say(BOB, vec![number]);
        ends[0].turn();
    }
    ends
}

fn has_heard_all(bob: &End) -> bool {
    bob.heard == (0..20).map(|number| Heard::From(ANN, vec![number].into())).collect::<Vec<_>>()
}

#[test]
fn what_is_over_the_budget_waits_and_then_leaves_in_one_write() {
    let mut ends = after_chatter_with(OTHER_HOST);
    run_until(&mut ends, |[_, bob]| bob.heard.len() == BURST);

    let End { links, counters, now, .. } = &mut ends[0];
    *now = links.write(*now, counters);
    assert!((1..=20 * MILLISECOND).contains(now), "it asks to be woken soon, and not at once");
    run_until(&mut ends, |[_, bob]| has_heard_all(bob));
    assert_eq!(ends[0].counters.remote_writes, BURST as u64 + 1);
}

#[test]
fn a_hurried_peer_does_not_wait() {
    let mut ends = after_chatter_with(OTHER_HOST);
    ends[0].links.hurry(BOB);
    run_until(&mut ends, |[_, bob]| has_heard_all(bob));
}

#[test]
fn a_peer_on_the_same_host_costs_nothing() {
    let mut ends = after_chatter_with([127, 0, 0, 1]);
    run_until(&mut ends, |[_, bob]| has_heard_all(bob));
    assert_eq!((ends[0].counters.writes, ends[0].counters.remote_writes), (20, 0));
}
