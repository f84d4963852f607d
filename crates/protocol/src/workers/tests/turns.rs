//! A replay that must run alone takes turns with other work.

use super::{replays::start, *};

/// A long replay has been open at two deaths. The third worker, of this build, has begun it alone under the id 1.
fn lone_replay(build: &str) -> (Rig, Ticket) {
    let mut rig = Rig::with_workers(1);
    let ticket = start(&mut rig, 100);
    rig.kill(1);
    rig.connect("old", 256, false);
    replace_worker(&mut rig, build);
    (rig, ticket)
}

fn replace_worker(rig: &mut Rig, build: &str) {
    rig.kill(rig.last_number);
    let number = rig.connect(build, 256, false);
    rig.wait(SECOND / 10);
    if let [(_, id, frame)] = &rig.take_frames()[..] {
        assert_eq!(frame[0], "alone");
        rig.say(number, *id, json!(["begun"]));
    }
}

fn seconds_until(rig: &mut Rig, order: &str) -> Micros {
    let began = rig.now;
    while rig.peers[&rig.last_number].frames.is_empty() && rig.now - began < 600 * SECOND {
        rig.wait(SECOND / 10);
    }
    rig.expect_frame(json!([order]));
    (rig.now - began) / SECOND
}

#[test]
fn each_side_gets_five_seconds_however_slow_the_other_is() {
    let (mut rig, ticket) = lone_replay("pausing");
    assert_eq!(seconds_until(&mut rig, "pause"), 5);
    rig.say(3, 1, json!(["paused"]));
    assert_eq!(seconds_until(&mut rig, "resume"), 5);
    // A slow call lasts for the whole turn, and the late `begun` crosses the `pause`.
    assert_eq!(seconds_until(&mut rig, "pause"), 5);
    rig.wait(3 * SECOND);
    rig.say(3, 1, json!(["begun"]));
    rig.say(3, 1, json!(["paused"]));
    assert_eq!(seconds_until(&mut rig, "resume"), 5);
    // It has other replays under way.
    rig.say(3, 1, json!(["paused"]));
    assert_eq!(seconds_until(&mut rig, "resume"), 5);
    rig.say(3, 1, json!(["begun"]));
    rig.say(3, 1, json!(["decision", vec![json!([]); 100]]));
    rig.expect_replies(&[(ticket, "decision")]);
    rig.wait(60 * SECOND);
    assert_eq!(rig.take_frames(), []);
}

#[test]
fn a_death_between_its_turns_is_not_blamed_on_a_replay_and_doubles_them() {
    let (mut rig, _) = lone_replay("pausing");
    for length in [5, 10, 20, 40] {
        assert_eq!(seconds_until(&mut rig, "pause"), length);
        rig.say(rig.last_number, 1, json!(["paused"]));
        replace_worker(&mut rig, "pausing");
    }
    rig.expect_replies(&[]);
}

#[test]
fn two_deaths_in_later_turns_pause_its_run() {
    let (mut rig, ticket) = lone_replay("pausing");
    for number in [3, 4] {
        seconds_until(&mut rig, "pause");
        rig.say(number, 1, json!(["paused"]));
        seconds_until(&mut rig, "resume");
        rig.say(number, 1, json!(["begun"]));
        replace_worker(&mut rig, "pausing");
    }
    rig.expect_replies(&[(ticket, "Harmful: keeps killing or hanging its worker")]);
}

#[test]
fn a_worker_that_drains_resumes_at_once_and_pauses_no_more() {
    let (mut rig, _) = lone_replay("pausing");
    seconds_until(&mut rig, "pause");
    rig.say(3, 1, json!(["paused"]));
    rig.say(3, 0, json!(["drain"]));
    assert_eq!(seconds_until(&mut rig, "resume"), 0);
    rig.say(3, 1, json!(["begun"]));
    rig.wait(60 * SECOND);
    assert_eq!(rig.take_frames(), []);
}

#[test]
fn a_worker_of_the_first_version_is_never_asked_to_pause() {
    let (mut rig, _) = lone_replay("old");
    rig.wait(60 * SECOND);
    assert_eq!(rig.take_frames(), []);
    rig.say(3, 1, json!(["paused"]));
    assert!(rig.peers[&3].closed.is_some());
}
