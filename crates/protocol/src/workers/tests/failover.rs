use super::*;

const NEVER: Micros = Micros::MAX;

#[test]
fn a_dead_workers_step_goes_elsewhere_at_once_and_its_call_does_not() {
    let mut rig = Rig::with_workers(2);
    rig.wait(3 * MILLISECOND);
    let (_, call) = (rig.step(1), rig.send(AT_MOST_ONCE, 2).unwrap());
    let first = rig.take_frames()[0].0;
    rig.kill(first);
    rig.expect_frame(json!(["step", 1]));
    rig.expect_replies(&[(call, "Unknown")]);
}

#[test]
fn a_stalled_workers_step_is_hedged_once_and_the_first_to_speak_goes_on() {
    for winner in 0..2 {
        let mut rig = Rig::with_workers(3);
        let ticket = rig.step(1);
        let first = rig.expect_frame(json!(["step", 1]));
        rig.send(AT_MOST_ONCE, 2).unwrap();
        rig.expect_frame(json!(["call", 2]));
        rig.say(first.0, first.1, read());
        rig.expect_replies(&[(ticket, "read")]);

        rig.delay_pongs(first.0, NEVER);
        rig.wait(180 * MILLISECOND);
        let attempts = [first, rig.expect_frame(json!(["step", 1]))];
        rig.delay_pongs(attempts[1].0, NEVER);
        rig.wait(SECOND);

        rig.say(attempts[winner].0, attempts[winner].1, done());
        assert_eq!(rig.expect_frame(json!(["cancel"])), attempts[1 - winner]);
        rig.say(attempts[1 - winner].0, attempts[1 - winner].1, done());
        rig.expect_replies(&[(ticket, "Restarted"), (ticket, "done")][1 - winner..]);
    }
}

#[test]
fn no_step_is_hedged_while_every_worker_is_overloaded() {
    let mut rig = Rig::with_workers(2);
    rig.delay_pongs(1, 170 * MILLISECOND);
    rig.delay_pongs(2, 230 * MILLISECOND);
    for serial in 0..300 {
        if serial == 100 {
            rig.take_frames();
        }
        rig.step(serial);
        rig.wait(10 * MILLISECOND);
    }
    let mut sent = Vec::from_iter(rig.take_frames().iter().map(|(.., step)| step[1].as_u64().unwrap()));
    sent.sort();
    assert!(sent.len() > 150 && sent.is_sorted_by(|first, next| first < next), "{sent:?}");
}

#[test]
fn a_connection_is_closed_after_ten_silent_seconds() {
    let mut rig = Rig::with_workers(2);
    rig.delay_pongs(1, NEVER);
    rig.wait(9 * SECOND);
    assert!(rig.peers[&1].closed.is_none());
    rig.wait(2 * SECOND);
    assert_eq!([1, 2].map(|number| rig.peers[&number].closed.is_some()), [true, false]);
}

#[test]
fn a_step_that_kills_its_worker_is_named_after_four_deaths_and_its_neighbour_is_not() {
    let mut rig = Rig::with_workers(1);
    let (neighbour, killer) = (rig.step(1), rig.step(2));
    for number in 1..=2 {
        assert_eq!(rig.take_frames(), [(number, 1, json!(["step", 1])), (number, 2, json!(["step", 2]))]);
        rig.kill(number);
        rig.connect("old", 256, false);
    }
    for number in 3..=4 {
        let alone = |serial| json!(["alone", ["step", serial]]);
        assert_eq!(rig.take_frames(), [(number, 1, alone(1)), (number, 2, alone(2))]);
        rig.expect_replies(&[]);
        rig.say(number, 2, json!(["begun"]));
        rig.kill(number);
        rig.connect("old", 256, false);
    }
    let (number, id) = rig.expect_frame(json!(["alone", ["step", 1]]));
    rig.say(number, id, json!(["begun"]));
    rig.say(number, id, done());
    rig.expect_replies(&[(killer, "Harmful: keeps killing or hanging its worker"), (neighbour, "done")]);
}

#[test]
fn a_harmful_step_is_kept_only_from_the_build_that_it_has_killed() {
    let mut rig = Rig::with_workers(0);
    let first = rig.step(1);
    for number in 1..=4 {
        rig.connect("old", 256, false);
        if number > 2 {
            rig.say(number, 1, json!(["begun"]));
        }
        rig.kill(number);
    }
    rig.expect_replies(&[(first, "Harmful: keeps killing or hanging its worker")]);
    rig.take_frames();

    rig.connect("old", 256, false);
    let second = rig.step(1);
    rig.expect_replies(&[(second, "Harmful: keeps killing or hanging its worker")]);
    rig.connect("mended", 256, false);
    rig.step(1);
    assert_eq!(rig.take_frames(), [(6, 1, json!(["alone", ["step", 1]]))]);
}

#[test]
fn workers_that_die_together_count_as_one_death() {
    let mut rig = Rig::with_workers(2);
    rig.step(1);
    let (first, _) = rig.expect_frame(json!(["step", 1]));
    rig.wait(MILLISECOND);
    rig.delay_pongs(3 - first, NEVER);
    rig.kill(first);
    rig.kill(3 - first);
    rig.connect("old", 256, false);
    rig.expect_frame(json!(["step", 1]));
}

#[test]
fn a_step_that_awaits_for_ever_is_named_without_taking_a_worker_for_itself() {
    let mut rig = Rig::with_workers(1);
    let ticket = rig.step(1);
    rig.wait(121 * SECOND);
    let frames = Vec::from_iter(rig.take_frames().into_iter().map(|(_, _, body)| body[0].clone()));
    assert_eq!(frames, ["step", "cancel"].repeat(4));
    rig.expect_replies(&[(ticket, "Harmful: keeps passing its time limit")]);
}

#[test]
fn a_worker_that_answers_busy_is_asked_again_after_a_pause() {
    let mut rig = Rig::with_workers(1);
    let (_, call) = (rig.step(1), rig.send(AT_MOST_ONCE, 2).unwrap());
    rig.take_frames().into_iter().for_each(|(number, id, _)| rig.say(number, id, json!(["busy"])));
    rig.expect_replies(&[(call, "Returned")]);
    assert_eq!(rig.take_frames(), []);
    rig.wait(40 * MILLISECOND);
    rig.expect_frame(json!(["step", 1]));
}

#[test]
fn an_overdue_call_keeps_its_place_and_is_awaited_only_if_its_worker_says_so() {
    for is_awaited in [true, false] {
        let mut rig = Rig::new();
        rig.connect("old", 2, false);
        let call = rig.send(AT_MOST_ONCE, 1).unwrap();
        rig.send(AT_MOST_ONCE, 2).unwrap();
        let frames = rig.take_frames();
        rig.wait(60 * SECOND);
        frames.iter().for_each(|&(worker, id, _)| rig.say(worker, id, json!(["overdue", "late", is_awaited])));
        rig.wait(600 * SECOND);
        let is_unknown = |(_, reply): &(Ticket, String)| reply.to_lowercase().contains("unknown");
        assert_eq!(rig.replies.drain(..).filter(is_unknown).count(), if is_awaited { 0 } else { 2 });
        assert_eq!(rig.send(AT_MOST_ONCE, 3), None);

        rig.say(frames[0].0, frames[0].1, json!(["answer", 7]));
        assert_eq!(rig.replies.iter().any(|(ticket, _)| *ticket == call), is_awaited);
        assert!(rig.send(AT_MOST_ONCE, 3).is_some());
    }
}

#[test]
fn requests_that_are_open_as_drained_workers_stop_are_neither_suspected_nor_blamed() {
    let mut rig = Rig::with_workers(1);
    let call = Kind::Call { may_repeat: true, time_limit: 600 * SECOND };
    let (_, _) = (rig.step(1), rig.send(Kind::Run, 2));
    for number in 1..=10 {
        let ticket = rig.send(call, 3).unwrap();
        let sent = Vec::from_iter(rig.take_frames().into_iter().map(|(.., body)| body));
        assert_eq!(sent, [json!(["step", 1]), json!(["start", 2]), json!(["call", 3])]);
        rig.say(number, 0, json!(["drain"]));
        rig.wait(2 * SECOND);
        rig.connect("old", 256, false);
        rig.kill(number);
        rig.expect_replies(&[(ticket, "Unknown")]);
    }
}
