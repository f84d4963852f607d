//! Work that piles up during an outage, or comes all at once after it.

use tidewater_protocol::{MILLISECOND, SECOND, Unavailable};
use tidewater_simulator::{
    Response,
    generated::{Operation::*, query},
};

use crate::stage::*;

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_burst_is_run_an_entry_at_a_time_and_none_of_it_is_dropped() {
    let mut stage = Stage::new();
    let leader = stage.leader_of(ALPHA);
    stage.pause(leader);
    let heavy = || step(ALPHA, (0..100).map(Put).collect::<Vec<_>>());
    let burst: Vec<_> = (0..600).map(|number| stage.start(&format!("w{number}"), [heavy()])).collect();
    stage.run_for(100 * MILLISECOND);

    stage.resume(leader);
    burst.into_iter().for_each(|workflow| assert_eq!(stage.await_end(workflow).1, 0));

    let points = stage.steps_on(ALPHA);
    assert_eq!((points.len(), stage.reigns_of(ALPHA)), (600, 1));
    assert!(points.first() < points.last(), "one entry took the whole burst");
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn reads_that_wait_for_a_stalled_shard_are_not_kept_once_their_clients_have_been_turned_away() {
    let mut stage = Stage::new();
    stage.stall_disks(ALPHA);
    stage.start("stalled", [step(ALPHA, []), step(BETA, [Put(1)])]);
    stage.run_for(A_MOMENT);
    let read = query(stage.layout(), step(BETA, [Get(1)]));
    let reads: Vec<_> = (0..200).map(|_| stage.ask(read.clone())).collect();
    stage.run_for(12 * SECOND);
    assert!(reads.iter().all(|&read| stage.response(read) == Some(&Response::Unavailable(Unavailable::TimedOut))));

    // Any that were kept would be answered now, to nobody.
    let last = stage.ask(read);
    stage.take_work();
    stage.unstall_disks(ALPHA);
    stage.run_for(200 * MILLISECOND);
    let leader = stage.leader_of(BETA);
    let messages = stage.take_work()[usize::from(leader.0)].messages;
    assert!(messages < 100, "{messages} messages");
    assert!(matches!(stage.response(last), Some(Response::Answer(Ok(_)))));
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn more_than_a_home_may_have_under_way_come_while_a_leader_is_paused_and_none_is_refused() {
    let mut stage = Stage::new();
    let leader = stage.leader_of(ALPHA);
    stage.pause(leader);
    let mut burst = vec![];
    // In waves, since a simulated node drops what overflows its inbox.
    for wave in 0..4 {
        burst.extend((0..1_024).map(|number| stage.start(&format!("w{wave}-{number}"), [step(ALPHA, [])])));
        stage.run_for(10 * MILLISECOND);
    }
    burst.push(stage.start("last", [step(ALPHA, [])]));

    burst.into_iter().for_each(|workflow| assert!(stage.await_end(workflow).0.is_ok()));
    stage.resume(leader);
    stage.heal_and_check_every_promise();
}
