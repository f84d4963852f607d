//! Wherever an application's code panics, it harms only its own run, and says so.

mod mine;
mod minefield;
mod shop;

use tidewater_protocol::{Failure, Response, RunOrder, RunState, SECOND, Unavailable, Until};
use tidewater_simulator::{Cluster, sweep};

use self::{
    mine::{Fuse, Mine, PLACES},
    shop::{Bank, DECLINED, Shop},
};
use crate::stage::{self, Role};

type Live = Shop<true>;
type Mended = Shop<false>;

const ORDER: Role<Mine<false>, Mine<false>> = Role(Mended::ORDER, "one");

fn order_with(fuse: Fuse) -> (Cluster, Bank) {
    let bank = Bank::default();
    let mut cluster = stage::start(Live::build(&bank), stage::failing_on_defects());
    ORDER.start(&mut cluster, &Mine(Fuse { run: ORDER.1.into(), role: "input".into(), ..fuse }));
    (cluster, bank)
}

fn order_mined_at(place: &str) -> (Cluster, Bank) {
    assert!(PLACES.iter().any(|known| known == place));
    order_with(Fuse { place: place.into(), ..Fuse::default() })
}

fn failure(cluster: &mut Cluster) -> Option<Failure> {
    ORDER.result(cluster).err()
}

fn mend(cluster: &mut Cluster, bank: &Bank) {
    cluster.deploy(Mended::build(bank));
    stage::cut_power(cluster);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_panic_anywhere_harms_only_its_own_run() {
    let Some(coverage) = sweep::<minefield::Minefield>(0..300) else { return };
    let unreached: Vec<_> = PLACES.iter().filter(|place| coverage.count(place) == 0).collect();
    assert!(unreached.is_empty(), "no seed reached {unreached:?}");
}

#[test]
fn an_effect_whose_input_panics_fails_before_it_calls_and_the_run_is_undone() {
    // A workflow reads back what it writes, so only one of another build gets such an input as far as the effect.
    let bank = Bank::default();
    let mut cluster =
        stage::start(Mended::without_payment().effect(&Live::CHARGE, bank.clone()), stage::failing_on_defects());
    let place = "call's input: Deserialize".into();
    ORDER.start(&mut cluster, &Mine(Fuse { run: ORDER.1.into(), role: "input".into(), place, has_echo: false }));
    let failure = failure(&mut cluster).unwrap();
    assert_eq!(failure.reason(), "panicked: call's input: Deserialize");
    assert!(failure.is_defect() && !failure.is_in_doubt());
    assert_eq!(bank.account(ORDER.1).calls, 0);
    assert!(cluster.table("stock", &Mended::HELD).unwrap().is_empty());
}

#[test]
fn after_a_panic_in_a_call_the_outside_says_whether_it_arrived() {
    for place in ["call's input: begin", "call's input: before sending"] {
        let (mut cluster, bank) = order_mined_at(place);
        assert_eq!(failure(&mut cluster).unwrap().reason(), DECLINED);
        assert_eq!(bank.account(ORDER.1).calls, 0);
    }
    let (mut cluster, bank) = order_mined_at("call's input: after sending");
    assert_eq!(failure(&mut cluster), None);
    assert_eq!(bank.account(ORDER.1).calls, 1);
}

#[test]
fn a_run_whose_call_cannot_be_resolved_shows_why_and_goes_on_once_that_is_mended() {
    let (mut cluster, bank) = order_mined_at("call's input: resolve");
    cluster.run_for(10 * SECOND);
    let state = ORDER.describe(&mut cluster).state;
    let names_the_cause = |why: &str| why.ends_with("`payment/charge`: panicked: call's input: resolve");
    assert!(matches!(&state, RunState::Paused { why } if names_the_cause(why)), "{state:?}");

    mend(&mut cluster, &bank);
    assert_eq!(failure(&mut cluster), None);
    assert_eq!(bank.account(ORDER.1).calls, 1);
}

#[test]
fn an_answer_that_cannot_be_recorded_is_never_taken_for_a_refusal() {
    for place in ["answer: Serialize", "answer: Serialize and Drop", "answer: Deserialize", "answer: record"] {
        let (mut cluster, bank) = order_mined_at(place);
        let failure = failure(&mut cluster).unwrap();
        assert!(failure.is_defect() && failure.is_in_doubt(), "{failure:?}");
        assert!(failure.reason().contains("may have acted") && failure.reason().ends_with(place), "{failure}");
        assert_eq!(bank.account(ORDER.1).calls, 1);
    }
}

#[test]
fn by_default_a_panic_in_a_step_pauses_its_run_until_that_is_mended_and_no_call_is_repeated() {
    for place in ["step's input: handler", "answer: Deserialize", "answer: record"] {
        let bank = Bank::default();
        let mut cluster = stage::start(Live::build(&bank), Default::default());
        let fuse = Fuse { run: ORDER.1.into(), role: "input".into(), place: place.into(), has_echo: false };
        ORDER.start(&mut cluster, &Mine(fuse));
        cluster.run_for(10 * SECOND);
        let state = ORDER.describe(&mut cluster).state;
        assert!(matches!(&state, RunState::Paused { why } if why.contains(place)), "{state:?}");

        mend(&mut cluster, &bank);
        assert_eq!(failure(&mut cluster), None, "{place}");
        assert_eq!(bank.account(ORDER.1).calls, 1);
    }
}

#[test]
fn a_run_whose_guards_panic_as_they_are_dropped_outlives_its_leader_and_can_be_killed() {
    for place in
        ["guard: Drop", "guard: Drop, even while unwinding", "guard in each branch: Drop, even while unwinding"]
    {
        let (mut cluster, _) = order_mined_at(place);
        // In a new cluster, the first step may reach its shard before that has a leader, and is then sent again.
        while ORDER.describe(&mut cluster).journal.is_empty() {}
        cluster.run_for(SECOND / 10);
        assert!(matches!(ORDER.order(&mut cluster, RunOrder::Kill), Response::Ended { .. }));
        assert!(failure(&mut cluster).unwrap().is_killed());

        let (mut cluster, _) = order_mined_at(place);
        cluster.run_for(SECOND / 10);
        stage::cut_power(&mut cluster);
        assert_eq!(failure(&mut cluster), None);
    }
}

#[test]
fn a_waker_that_panics_pauses_its_run_until_that_is_mended() {
    let (mut cluster, bank) = order_mined_at("waker: wake");
    cluster.run_for(SECOND);
    let state = ORDER.describe(&mut cluster).state;
    assert!(matches!(&state, RunState::Paused { why } if why == "panicked: waker: wake"), "{state:?}");

    mend(&mut cluster, &bank);
    assert_eq!(failure(&mut cluster), None);
}

#[test]
fn a_run_whose_input_panics_is_paused_and_only_the_same_request_joins_it() {
    let (mut cluster, bank) = order_mined_at("input: Deserialize");
    assert!(matches!(ORDER.describe(&mut cluster).state, RunState::Paused { .. }));
    let same = Fuse { run: ORDER.1.into(), role: "input".into(), place: "input: Deserialize".into(), has_echo: false };
    assert_eq!(ORDER.start(&mut cluster, &Mine(same)), Response::Running);
    let other = ORDER.0.start(cluster.layout(), ORDER.1, &Mine(Fuse::default()), Until::Accepted);
    let ticket = cluster.submit(cluster.nodes()[0], other);
    cluster.run_for(SECOND);
    assert_eq!(cluster.response(ticket), Some(&Response::Unavailable(Unavailable::UnreadableInput)));

    mend(&mut cluster, &bank);
    assert_eq!(failure(&mut cluster), None);
    assert_eq!(ORDER.start(&mut cluster, &Mine(Fuse::default())), Response::Conflict);
}

#[test]
fn a_panic_whose_payload_panics_too_fails_only_its_step() {
    let (mut cluster, _) =
        order_with(Fuse { place: "step's input: handler".into(), has_echo: true, ..Fuse::default() });
    assert_eq!(failure(&mut cluster).unwrap().reason(), "panicked: no message");
}
