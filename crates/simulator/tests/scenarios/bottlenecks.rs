//! One shard cannot keep up, or has stopped, while the others are well.

use tidewater_protocol::{MILLISECOND, Micros, SECOND, ShardId, Unavailable};
use tidewater_simulator::{Link, Response, Throttle, Ticket};

use crate::stage::*;

fn is_refused(stage: &Stage, ticket: Ticket) -> bool {
    matches!(stage.response(ticket), Some(Response::Unavailable(Unavailable::SlowShard | Unavailable::SilentShard)))
}

fn start_many(stage: &mut Stage, count: usize, shard: ShardId) -> Vec<Ticket> {
    let now = stage.now();
    (0..count).map(|number| stage.start(&format!("{shard:?} {now} {number}"), [step(shard, [])])).collect()
}

/// For a quarter of a second, nothing reaches alpha, and then all that has queued. Gives the last workflows bound for
/// alpha and for beta.
fn one_slow_round(stage: &mut Stage) -> (Vec<Ticket>, Vec<Ticket>) {
    stage.set_link(HOME, ALPHA, Link::Held);
    start_many(stage, 150, ALPHA);
    let mut for_beta = vec![];
    for _ in 0..5 {
        for_beta = start_many(stage, 200, BETA);
        stage.run_for(50 * MILLISECOND);
    }
    let for_alpha = start_many(stage, 1, ALPHA);
    stage.run_for(A_MOMENT);
    stage.set_link(HOME, ALPHA, Link::Open);
    // Until the queue has been worked off, or the next round's would be refused and there would be none.
    stage.run_for(100 * MILLISECOND);
    (for_alpha, for_beta)
}

/// Leaves tens of thousands waiting for alpha, after their step on beta. Some that need only beta come between them.
fn pile_up_behind_beta(stage: &mut Stage, only_for_beta: usize) {
    stage.set_link(BETA, ALPHA, Link::Cut);
    for wave in 0..60 {
        (0..500).for_each(|number| _ = stage.start(&format!("w{wave}-{number}"), [step(BETA, []), step(ALPHA, [])]));
        start_many(stage, only_for_beta, BETA);
        stage.run_for(100 * MILLISECOND);
    }
    stage.run_for(6 * SECOND);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shard_that_keeps_being_late_and_keeps_catching_up_gets_nobody_refused() {
    let mut stage = Stage::new();
    let rounds: Vec<_> = (0..22).map(|_| one_slow_round(&mut stage)).collect();
    for workflow in rounds.into_iter().flat_map(|(for_alpha, for_beta)| [for_alpha, for_beta]).flatten() {
        assert!(stage.await_end(workflow).0.is_ok());
    }
    stage.heal_and_check_every_promise();
}

/// Alpha can do 200 steps a second, and is sent 1,000, as is beta. Gives the workflows bound for each.
fn overload_alpha(stage: &mut Stage, span: Micros) -> (Vec<Ticket>, Vec<Ticket>) {
    stage.set_throttle(Throttle { shards: vec![ALPHA], step_time: SECOND / 200, distance: 0 });
    let moment = |_| {
        stage.run_for(MILLISECOND);
        (start_many(stage, 1, ALPHA)[0], start_many(stage, 1, BETA)[0])
    };
    (0..span / MILLISECOND).map(moment).unzip()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_full_shard_lets_in_a_client_that_has_been_trying_ahead_of_a_newcomer() {
    let mut stage = Stage::new();
    overload_alpha(&mut stage, 4 * SECOND);
    let first_try = stage.start("patient", [step(ALPHA, [])]);
    start_many(&mut stage, 20, ALPHA);
    overload_alpha(&mut stage, 3 * SECOND + A_MOMENT);
    assert!(is_refused(&stage, first_try));

    let second_try = stage.start("patient", [step(ALPHA, [])]);
    let newcomer = stage.start("newcomer", [step(ALPHA, [])]);
    start_many(&mut stage, 20, ALPHA);
    stage.run_for(A_MOMENT);
    assert!(is_refused(&stage, newcomer));
    assert!(stage.await_end(second_try).0.is_ok());
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn only_the_workflows_bound_for_an_overloaded_shard_are_refused_and_only_until_it_has_caught_up() {
    let mut stage = Stage::new();
    let (for_alpha, _) = overload_alpha(&mut stage, 250 * MILLISECOND);
    for_alpha.into_iter().for_each(|workflow| assert!(stage.await_end(workflow).0.is_ok(), "a burst is no overload"));

    let (for_alpha, for_beta) = overload_alpha(&mut stage, 7 * SECOND);
    assert!(for_alpha.iter().filter(|&&workflow| is_refused(&stage, workflow)).count() > 5_000);
    for_beta.into_iter().for_each(|workflow| assert!(stage.await_end(workflow).0.is_ok()));

    let afterwards = start_many(&mut stage, 1, ALPHA);
    assert!(stage.await_end(afterwards[0]).0.is_ok());
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn the_few_workflows_that_avoid_a_late_shard_go_on_though_most_do_not_and_all_pass_the_same_shard_first() {
    a_few_that_need_only_beta_get_past_a_queue_at_alpha(0);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn the_shard_before_a_late_one_is_not_held_back_though_most_prompt_chains_pass_neither() {
    a_few_that_need_only_beta_get_past_a_queue_at_alpha(200);
}

fn a_few_that_need_only_beta_get_past_a_queue_at_alpha(elsewhere: usize) {
    let mut stage = Stage::new();
    let mut last_few = vec![];
    for round in 0..30 {
        stage.set_link(BETA, ALPHA, Link::Held);
        (0..300).for_each(|number| _ = stage.start(&format!("w{round}-{number}"), [step(BETA, []), step(ALPHA, [])]));
        stage.run_for(150 * MILLISECOND);
        last_few = start_many(&mut stage, 20, BETA);
        start_many(&mut stage, elsewhere, HOME);
        stage.run_for(100 * MILLISECOND);
        stage.set_link(BETA, ALPHA, Link::Open);
        stage.run_for(100 * MILLISECOND);
    }
    last_few.into_iter().for_each(|workflow| assert!(stage.await_end(workflow).0.is_ok()));
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn workflows_that_wait_for_a_stopped_shard_take_no_room_from_others_or_from_more_of_their_kind() {
    let mut stage = Stage::new();
    stage.set_link(HOME, ALPHA, Link::Cut);
    let mut waiting = vec![];
    // Between them, more than the widest window holds.
    for _ in 0..5 {
        waiting.extend(start_many(&mut stage, 1_000, ALPHA));
        stage.run_for(200 * MILLISECOND);
    }
    let for_beta = start_many(&mut stage, 1, BETA);
    assert!(stage.await_end(for_beta[0]).0.is_ok());

    stage.set_link(HOME, ALPHA, Link::Open);
    waiting.into_iter().for_each(|workflow| assert!(stage.await_end(workflow).0.is_ok()));
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_long_outage_of_one_shard_leaves_room_for_the_workflows_that_do_not_need_it() {
    let mut stage = Stage::new();
    stage.set_link(HOME, ALPHA, Link::Cut);
    // Between them, more than a shard keeps at once.
    for _ in 0..60 {
        start_many(&mut stage, 1_000, ALPHA);
        stage.run_for(100 * MILLISECOND);
    }
    stage.run_for(6 * SECOND);
    let (for_alpha, for_beta) = (start_many(&mut stage, 100, ALPHA), start_many(&mut stage, 1, BETA));
    assert!(stage.await_end(for_beta[0]).0.is_ok());
    assert_eq!(for_alpha.iter().filter(|&&workflow| is_refused(&stage, workflow)).count(), 99, "all but a scout");

    stage.set_link(HOME, ALPHA, Link::Open);
    stage.run_for(10 * SECOND);
    let afterwards = start_many(&mut stage, 1, ALPHA);
    assert!(stage.await_end(afterwards[0]).0.is_ok());
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_well_shard_is_not_blamed_for_the_workflows_that_have_passed_it_and_wait_for_a_stopped_one() {
    let mut stage = Stage::new();
    pile_up_behind_beta(&mut stage, 10);

    // Beta has been idle for seconds, and now it has a hiccup too.
    stage.set_link(HOME, BETA, Link::Held);
    let late = start_many(&mut stage, 10, BETA);
    stage.run_for(250 * MILLISECOND);
    stage.set_link(HOME, BETA, Link::Open);
    late.into_iter().for_each(|workflow| assert!(stage.await_end(workflow).0.is_ok()));
    stage.run_for(100 * MILLISECOND);

    let afterwards = start_many(&mut stage, 1, BETA);
    assert!(stage.await_end(afterwards[0]).0.is_ok());
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_well_shard_that_only_doomed_chains_have_passed_is_cleared_by_the_first_workflow_that_needs_it_alone() {
    let mut stage = Stage::new();
    let serves_beta = |stage: &mut Stage| {
        let now = stage.now();
        (0..100).for_each(|number| _ = stage.start(&format!("{now} {number}"), [step(BETA, []), step(ALPHA, [])]));
        for count in [1, 100] {
            let for_beta = start_many(stage, count, BETA);
            for_beta.into_iter().for_each(|workflow| assert!(stage.await_end(workflow).0.is_ok()));
        }
    };
    pile_up_behind_beta(&mut stage, 0);
    serves_beta(&mut stage);

    // A new leader has seen no chain come back from anywhere.
    let leader = stage.leader_of(HOME);
    stage.crash(leader);
    stage.await_new_leader(HOME);
    stage.run_for(1_500 * MILLISECOND);
    serves_beta(&mut stage);
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_flood_that_never_gets_as_far_as_a_well_shard_does_not_use_up_its_probes() {
    let mut stage = Stage::new();
    let flood = |stage: &mut Stage| {
        let now = stage.now();
        (0..100).for_each(|number| _ = stage.start(&format!("{now} {number}"), [step(ALPHA, []), step(BETA, [])]));
    };
    stage.set_link(HOME, ALPHA, Link::Cut);
    for _ in 0..400 {
        flood(&mut stage);
        stage.run_for(10 * MILLISECOND);
    }

    flood(&mut stage);
    stage.run_for(MILLISECOND);
    let for_beta = start_many(&mut stage, 1, BETA);
    assert!(stage.await_end(for_beta[0]).0.is_ok());
    stage.heal_and_check_every_promise();
}

/// Alpha and beta can do 400 steps a second between them, and each is sent 1,000. Neither stands out, so the home refuses.
fn overload_home(stage: &mut Stage, span: Micros) {
    stage.set_throttle(Throttle { shards: vec![ALPHA, BETA], step_time: SECOND / 400, distance: 0 });
    for _ in 0..span / MILLISECOND {
        stage.run_for(MILLISECOND);
        _ = (start_many(stage, 1, ALPHA), start_many(stage, 1, BETA));
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_full_home_lets_in_a_client_that_has_been_trying_ahead_of_newcomers_before_and_after_it() {
    const REFUSED: Option<&Response> = Some(&Response::Unavailable(Unavailable::Saturated));
    let mut stage = Stage::new();
    overload_home(&mut stage, 4 * SECOND);
    let first_try = stage.start("patient", [step(ALPHA, [])]);
    start_many(&mut stage, 200, ALPHA);
    overload_home(&mut stage, 3 * SECOND + A_MOMENT);
    assert_eq!(stage.response(first_try), REFUSED);

    let earlier = stage.start("earlier", [step(ALPHA, [])]);
    let second_try = stage.start("patient", [step(ALPHA, [])]);
    let later = stage.start("later", [step(ALPHA, [])]);
    start_many(&mut stage, 200, ALPHA);
    stage.run_for(A_MOMENT);
    assert_eq!((stage.response(earlier), stage.response(later)), (REFUSED, REFUSED));
    assert!(stage.await_end(second_try).0.is_ok());
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_client_keeps_its_seniority_when_it_changes_its_ingress() {
    let mut stage = Stage::new();
    overload_home(&mut stage, 4 * SECOND);
    let first_try = stage.start("patient", [step(ALPHA, [])]);
    overload_home(&mut stage, 3 * SECOND + SECOND / 2);
    assert_eq!(stage.response(first_try), Some(&Response::Unavailable(Unavailable::Saturated)));

    stage.ingress = stage.nodes().into_iter().find(|&node| node != stage.ingress).unwrap();
    let second_try = stage.start("patient", [step(ALPHA, [])]);
    start_many(&mut stage, 200, ALPHA);
    assert!(stage.await_end(second_try).0.is_ok());
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_full_home_refuses_no_repeated_start_of_a_run_that_it_has() {
    let mut stage = Stage::new();
    let first_try = stage.start("known", [step(ALPHA, [])]);
    assert!(stage.await_end(first_try).0.is_ok());
    overload_home(&mut stage, 4 * SECOND);

    let [newcomer, repeat] = ["newcomer", "known"].map(|id| stage.start(id, [step(ALPHA, [])]));
    start_many(&mut stage, 200, ALPHA);
    stage.run_for(A_MOMENT);
    assert_eq!(stage.response(newcomer), Some(&Response::Unavailable(Unavailable::Saturated)));
    assert!(stage.await_end(repeat).0.is_ok());
    stage.heal_and_check_every_promise();
}
