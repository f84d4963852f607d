use super::*;

#[test]
fn resets_of_a_living_workers_connection_count_against_no_step() {
    let mut rig = Rig::with_workers(1);
    let ticket = rig.step(1);
    for number in 1..=6 {
        rig.expect_frame(json!(["step", 1]));
        rig.kill(number);
        rig.connect_process(1, "old", 256, false);
    }
    rig.say(7, 1, done());
    rig.expect_replies(&[(ticket, "done")]);
}

#[test]
fn a_step_that_blocks_its_worker_is_named_though_that_process_dials_again() {
    let mut rig = Rig::with_workers(1);
    let ticket = rig.step(1);
    for number in 1..=4 {
        if number > 2 {
            rig.say(number, 1, json!(["begun"]));
        }
        rig.delay_pongs(number, Micros::MAX);
        rig.wait(11 * SECOND);
        rig.kill(number);
        rig.connect_process(1, "old", 256, false);
    }
    rig.replies.retain(|(_, reply)| reply != "NoWorker");
    rig.expect_replies(&[(ticket, "Harmful: keeps killing or hanging its worker")]);
}

/// The worker turns the step away, as it does while another runs alone. Gives how long it is until the step comes with company.
fn time_until_it_rejoins(rig: &mut Rig) -> Micros {
    let began = rig.now;
    while rig.now - began < 60 * SECOND {
        for (number, id, frame) in rig.take_frames() {
            if frame[0] != "alone" {
                return rig.now - began;
            }
            rig.say(number, id, json!(["busy"]));
        }
        rig.wait(50 * MILLISECOND);
    }
    panic!("the step still waits for its turn alone");
}

#[test]
fn a_suspect_that_gets_no_turn_alone_rejoins_the_others_and_waits_twice_as_long_after_another_death() {
    let mut rig = Rig::with_workers(1);
    rig.step(1);
    rig.kill(1);
    rig.connect("old", 256, false);
    let waits = [2, 3].map(|number| {
        rig.kill(number);
        rig.connect("old", 256, false);
        time_until_it_rejoins(&mut rig) / SECOND
    });
    assert_eq!(waits, [5, 10]);
}
