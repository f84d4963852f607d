//! Who gets in at a saturated home. Its ingresses knock for most of those who come, and send only the invited.

use tidewater_protocol::{
    Growth, HandlerId, IdDigest, MILLISECOND, Micros, Request, SECOND, ShardRequest, Unavailable, Until,
};
use tidewater_simulator::{Response, Throttle, Ticket, generated::WORKFLOW};

use crate::stage::*;

const REFUSED: Option<&Response> = Some(&Response::Unavailable(Unavailable::Saturated));

fn start_many(stage: &mut Stage, count: usize) {
    let now = stage.now();
    (0..count).for_each(|number| _ = stage.start(&format!("{now} {number}"), [step(ALPHA, [])]));
}

/// Every run needs alpha, which can do 200 steps a second. 1,000 come.
fn overload(stage: &mut Stage, span: Micros) {
    stage.set_throttle(Throttle { shards: vec![ALPHA], step_time: SECOND / 200, distance: 0 });
    for _ in 0..span / MILLISECOND {
        stage.run_for(MILLISECOND);
        start_many(stage, 1);
    }
}

fn knock(stage: &mut Stage, ids: &[impl AsRef<str>]) -> Ticket {
    let start = WORKFLOW.start(stage.layout(), "any", &vec![], Until::Ended);
    let Request::Shard(_, ShardRequest::Start { workflow, .. }) = start else { unreachable!() };
    let ids = ids.iter().map(|id| IdDigest::of(workflow, id.as_ref())).collect();
    stage.ask(Request::Shard(HOME, ShardRequest::Knock { slot: 0, ids }))
}

fn invited(stage: &Stage, knock: Ticket) -> &[u32] {
    let Some(Response::Invited(positions)) = stage.response(knock) else { panic!("the knock was not answered") };
    positions
}

#[test]
fn a_full_home_lets_in_a_client_that_has_been_trying_ahead_of_a_newcomer() {
    let mut stage = Stage::new();
    overload(&mut stage, 4 * SECOND);
    let first_try = stage.start("patient", [step(ALPHA, [])]);
    start_many(&mut stage, 500);
    overload(&mut stage, 3 * SECOND + A_MOMENT);
    assert_eq!(stage.response(first_try), REFUSED);

    let second_try = stage.start("patient", [step(ALPHA, [])]);
    let newcomer = stage.start("newcomer", [step(ALPHA, [])]);
    start_many(&mut stage, 20);
    stage.run_for(A_MOMENT);
    assert_eq!(stage.response(newcomer), REFUSED);
    assert!(stage.await_end(second_try).0.is_ok());
    stage.heal_and_check_every_promise();
}

#[test]
fn a_try_that_an_ingress_refused_counts_at_any_other_ingress() {
    let mut stage = Stage::new();
    overload(&mut stage, 4 * SECOND);
    start_many(&mut stage, 500);
    let first_try = knock(&mut stage, &["patient"]);
    overload(&mut stage, 3 * SECOND + A_MOMENT);
    assert!(invited(&stage, first_try).is_empty());

    stage.ingress = stage.leader_of(BETA);
    start_many(&mut stage, 20);
    let second_try = knock(&mut stage, &["newcomer", "patient", "another"]);
    overload(&mut stage, A_MOMENT);
    assert_eq!(invited(&stage, second_try), [1]);
    let patient = stage.start("patient", [step(ALPHA, [])]);
    start_many(&mut stage, 20);
    overload(&mut stage, SECOND / 2);
    assert!(stage.await_end(patient).0.is_ok());
    stage.heal_and_check_every_promise();
}

#[test]
fn when_all_are_senior_only_a_line_of_them_is_invited_and_the_eldest_still_goes_first() {
    let mut stage = Stage::new();
    let crowd: Vec<_> = (0..1_000).map(|number| format!("one of many {number}")).collect();
    overload(&mut stage, SECOND);
    knock(&mut stage, &["eldest"]);
    overload(&mut stage, 3 * SECOND);
    knock(&mut stage, &crowd);
    overload(&mut stage, 3 * SECOND + A_MOMENT);

    let (first, second) = (knock(&mut stage, &crowd[..500]), knock(&mut stage, &crowd[500..]));
    let eldest = knock(&mut stage, &["eldest"]);
    overload(&mut stage, A_MOMENT);
    assert!((1..20).contains(&invited(&stage, first).len()));
    assert!(invited(&stage, second).is_empty());
    assert_eq!(invited(&stage, eldest), [0]);

    // Those who were invited never come.
    overload(&mut stage, SECOND / 2);
    let later = knock(&mut stage, &crowd[500..]);
    overload(&mut stage, A_MOMENT);
    assert!(!invited(&stage, later).is_empty());
}

#[test]
fn a_home_with_room_invites_everyone() {
    let mut stage = Stage::new();
    let newcomers = knock(&mut stage, &["one", "two", "three"]);
    stage.run_for(A_MOMENT);
    assert_eq!(invited(&stage, newcomers), [0, 1, 2]);
}

#[test]
fn a_knock_is_answered_through_a_split_of_its_home_and_the_death_of_its_leader() {
    for millis in [0, 20, 60, 150, 400] {
        let mut stage = Stage::on_shared_nodes(3, 1, Default::default());
        let (leader, mut knocks) = (stage.leader_of(HOME), vec![]);
        stage.ingress = stage.followers(HOME)[0];
        let growth = Growth { shards: [("home".into(), 2)].into(), ..Growth::default() };
        stage.grow(&growth, leader).unwrap();
        for now in (0..1_000).step_by(10) {
            if now == millis {
                stage.kill(leader);
            } else if now == 600 {
                stage.restart(leader);
            }
            let ids = vec![IdDigest::of(HandlerId(1), "any")];
            knocks.push(stage.ask(Request::Shard(HOME, ShardRequest::Knock { slot: (now * 13) as u8, ids })));
            stage.run_for(10 * MILLISECOND);
        }
        stage.run_for(5 * SECOND);
        knocks.into_iter().for_each(|knock| assert_eq!(invited(&stage, knock), [0]));
        stage.heal_and_check_every_promise();
    }
}
