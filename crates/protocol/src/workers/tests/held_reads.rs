//! Reads wait while their worker has not taken the earlier answers.

use super::*;

/// A worker whose pongs take a second, and which has just been sent a window's worth of answers.
fn congested() -> Rig {
    let mut rig = Rig::with_workers(1);
    rig.delay_pongs(1, SECOND);
    let first = rig.step(0);
    let (_, id) = rig.expect_frame(json!(["step", 0]));
    rig.say(1, id, read());
    rig.expect_replies(&[(first, "read")]);
    rig.workers.answer_read(first, body(&"x".repeat(2 << 20), 0));
    rig.say(1, id, done());
    rig.expect_replies(&[(first, "done")]);
    rig.take_frames();
    rig
}

#[test]
fn a_held_read_lets_other_steps_and_calls_end() {
    let mut rig = congested();
    let tickets = [rig.step(1), rig.step(2), rig.send(AT_MOST_ONCE, 3).unwrap()];
    let ids = Vec::from_iter(rig.take_frames().into_iter().map(|(_, id, _)| id));
    rig.say(1, ids[0], read());
    rig.say(1, ids[1], done());
    rig.say(1, ids[2], json!(["answer", null]));
    rig.expect_replies(&[(tickets[1], "done"), (tickets[2], "answer")]);
    rig.wait(3 * SECOND);
    rig.expect_replies(&[(tickets[0], "read")]);
}

#[test]
fn the_steps_of_a_line_end_in_order_behind_a_held_read() {
    let mut rig = congested();
    let tickets = rig.line(1..3);
    let ids = Vec::from_iter(tickets.iter().map(|&ticket| rig.workers.place_of(ticket).unwrap().1));
    rig.say(1, ids[0], read());
    rig.say(1, ids[0], done());
    rig.say(1, ids[1], done());
    rig.expect_replies(&[]);
    rig.wait(3 * SECOND);
    rig.expect_replies(&[(tickets[0], "read"), (tickets[0], "done"), (tickets[1], "done")]);
}

#[test]
fn a_step_does_not_pass_its_time_limit_while_its_read_is_held() {
    let mut rig = congested();
    let ticket = rig.step(1);
    let (_, id) = rig.expect_frame(json!(["step", 1]));
    rig.workers.connections.get_mut(&connection(1)).unwrap().open.get_mut(&id).unwrap().time_limit = 500 * MILLISECOND;
    rig.say(1, id, read());
    while rig.replies.is_empty() && rig.now < 10 * SECOND {
        rig.wait(MILLISECOND);
    }
    rig.expect_replies(&[(ticket, "read")]);
    rig.wait(400 * MILLISECOND);
    assert!(rig.take_frames().is_empty(), "the step was cancelled");

    // The limit holds again once the read has been passed on.
    rig.wait(200 * MILLISECOND);
    assert_eq!(rig.take_frames()[0], (1, id, json!(["cancel"])));
}

fn read_after_a_large_write() -> Json {
    json!(["read", [["set", "table", null, "x".repeat(900_000)]], ["get", "other", null]])
}

#[test]
fn reads_wait_however_much_their_steps_have_written() {
    let mut rig = congested();
    (1..=30).for_each(|serial| _ = rig.step(serial));
    rig.take_frames().into_iter().for_each(|(_, id, _)| rig.say(1, id, read_after_a_large_write()));
    rig.expect_replies(&[]);
    rig.wait(3 * SECOND);
    assert_eq!(rig.replies.len(), 30);
}

#[test]
fn one_step_cannot_have_reads_held_without_end() {
    let mut rig = congested();
    rig.step(1);
    let (_, id) = rig.expect_frame(json!(["step", 1]));
    (0..30).for_each(|_| rig.say(1, id, read_after_a_large_write()));
    assert!(rig.replies.len() >= 10);
}

#[test]
fn reads_with_more_writes_than_a_step_may_have_are_not_held_without_end() {
    let mut rig = congested();
    let read = json!(["read", [["set", "table", null, "x".repeat(10_000_000)]], ["get", "other", null]]);
    (1..=5).for_each(|serial| _ = rig.step(serial));
    rig.take_frames().into_iter().for_each(|(_, id, _)| rig.say(1, id, read.clone()));
    assert_eq!(rig.replies.len(), 3);
}
