use super::*;

#[test]
fn a_thread_keeps_to_one_worker_while_that_answers_quickly_and_spreads_while_it_does_not() {
    let mut rig = Rig::with_workers(4);
    let mut serial = 0;
    let mut shares_over_a_second = |rig: &mut Rig| {
        let mut shares = BTreeMap::<u64, u32>::new();
        for _ in 0..1_000 {
            serial += 1;
            rig.step(serial);
            let (number, id) = rig.expect_frame(json!(["step", serial]));
            rig.say(number, id, done());
            *shares.entry(number).or_default() += 1;
            rig.wait(MILLISECOND);
        }
        shares
    };
    let [(first, 1_000)] = Vec::from_iter(shares_over_a_second(&mut rig))[..] else { panic!("it used several") };

    rig.delay_pongs(first, 5 * MILLISECOND);
    let shares = shares_over_a_second(&mut rig);
    assert!(shares.len() == 2 && shares[&first] < 100, "{shares:?}");

    rig.delay_pongs(first, 0);
    assert!(shares_over_a_second(&mut rig)[&first] > 900);
}

#[test]
fn a_worker_on_the_nodes_own_machine_is_preferred_and_so_is_a_runs_last_build() {
    let mut rig = Rig::with_workers(8);
    let local = rig.connect("old", 256, true);
    let new = rig.connect("new", 256, false);
    rig.step(1);
    assert_eq!(rig.expect_frame(json!(["step", 1])).0, local);

    for (build, expected) in [("new", new), ("gone", local)] {
        rig.workers.send(origin(Kind::Run, 2), body("start", 2), Some(build.into()));
        rig.turn();
        assert_eq!(rig.expect_frame(json!(["start", 2])).0, expected);
    }
}

#[test]
fn steps_past_the_window_wait_in_order_in_a_bounded_queue_and_calls_do_not_wait() {
    let mut rig = Rig::new();
    let worker = rig.connect("old", 1, false);
    assert_eq!((1..).take_while(|&serial| rig.send(Kind::Step, serial).is_some()).count(), 1 + 4096);
    assert!(rig.send(AT_MOST_ONCE, 0).is_none() && !rig.workers.has_room(SHARD, HANDLER));

    rig.rooms = 0;
    for serial in 1..=3 {
        let (_, id) = rig.expect_frame(json!(["step", serial]));
        rig.say(worker, id, done());
    }
    assert_eq!(rig.rooms, 1);
}

#[test]
fn a_step_with_no_worker_is_reported_once_and_leaves_when_one_connects() {
    let mut rig = Rig::new();
    let ticket = rig.step(1);
    rig.wait(900 * MILLISECOND);
    rig.expect_replies(&[]);
    rig.wait(5 * SECOND);
    rig.expect_replies(&[(ticket, "NoWorker")]);
    rig.connect("old", 1, false);
    rig.expect_frame(json!(["step", 1]));
}

#[test]
fn a_step_is_unfit_only_once_every_worker_has_refused_it_and_may_then_try_them_again() {
    let mut rig = Rig::with_workers(3);
    for _ in 0..2 {
        let (ticket, mut asked) = (rig.step(1), vec![]);
        for _ in 0..3 {
            rig.expect_replies(&[]);
            let (number, id) = rig.expect_frame(json!(["step", 1]));
            rig.say(number, id, json!(["unfit", "a new field"]));
            asked.push(number);
        }
        asked.sort();
        assert_eq!(asked, [1, 2, 3]);
        rig.expect_replies(&[(ticket, "Unfit: a new field")]);
        assert!(!rig.workers.has_setbacks(&origin(Kind::Step, 1)));
    }
}

#[test]
fn a_run_whose_replay_fits_no_worker_ends_as_unfit() {
    let mut rig = Rig::with_workers(2);
    for _ in 0..2 {
        let ticket = rig.send(Kind::Run, 1).unwrap();
        let (number, id) = rig.expect_frame(json!(["start", 1]));
        rig.say(number, id, waiting_decision());
        rig.expect_replies(&[(ticket, "decision")]);
        let worker = rig.workers.connections[&connection(number)].worker.clone();
        rig.workers.misfit(&origin(Kind::Run, 1), &worker, "another step");
        rig.workers.release(ticket);
        rig.turn();
        assert_eq!(rig.expect_frame(json!(["forget"])), (number, id));
    }
    let ticket = rig.send(Kind::Run, 1).unwrap();
    rig.expect_replies(&[(ticket, "Unfit: another step")]);
}

#[test]
fn a_draining_worker_gets_no_new_work_and_bye_once_its_requests_have_ended() {
    let mut rig = Rig::with_workers(1);
    let run = rig.send(Kind::Run, 1).unwrap();
    let (old, kept) = rig.expect_frame(json!(["start", 1]));
    rig.say(old, kept, waiting_decision());
    assert!(rig.workers.activate(run, body("activate", 1)));
    rig.say(old, 0, json!(["drain"]));
    assert_eq!(rig.expect_frame(json!(["activate", 1])), (old, kept));

    let new = rig.connect("new", 256, false);
    rig.step(2);
    assert_eq!(rig.expect_frame(json!(["step", 2])).0, new);
    rig.say(old, kept, waiting_decision());
    assert_eq!(rig.expect_frame(json!(["bye"])), (old, 0));
    assert!(!rig.workers.activate(run, body("activate", 1)));
}

#[test]
fn a_line_is_cut_to_the_window_and_its_steps_come_back_in_order_if_the_worker_dies() {
    let mut rig = Rig::new();
    let worker = rig.connect("old", 2, false);
    let [first, second] = rig.line(1..=5)[..] else { panic!() };
    rig.expect_frame(json!(["line", "key", {}, [[1, "shop/code", null, 1], [2, "shop/code", null, 2]]]));
    rig.kill(worker);
    rig.expect_replies(&[(first, "Returned"), (second, "Returned")]);
}

#[test]
fn a_deposed_leaders_steps_are_cancelled_and_its_calls_still_answered() {
    let mut rig = Rig::with_workers(1);
    let (_, call) = (rig.step(1), rig.send(AT_MOST_ONCE, 2).unwrap());
    rig.take_frames();
    rig.workers.release_all_of(SHARD);
    rig.say(1, 1, read());
    assert_eq!(rig.expect_frame(json!(["cancel"])), (1, 1));
    rig.say(1, 1, done());
    rig.say(1, 2, json!(["answer", 7]));
    rig.expect_replies(&[(call, "answer")]);
}

#[test]
fn only_a_call_of_the_same_turn_can_be_withdrawn() {
    let mut rig = Rig::with_workers(1);
    let written = rig.send(AT_MOST_ONCE, 1).unwrap();
    rig.workers.call(origin(AT_MOST_ONCE, 2), body("call", 2)).unwrap();
    rig.workers.withdraw_calls_of(SHARD);
    rig.say(1, 1, json!(["answer", 7]));
    rig.expect_frame(json!(["call", 1]));
    rig.kill(1);
    rig.expect_replies(&[(written, "answer")]);
}

#[test]
fn a_frame_that_does_not_fit_the_conversation_closes_the_connection_and_leaves_a_call_unknown() {
    let frame = |id, message: Json| {
        let mut bytes = vec![];
        write_frame(&mut bytes, id, &message).unwrap();
        bytes
    };
    for (bytes, reason) in [
        (frame(1, done()), "wrong kind"),
        (frame(1, json!(["begun"])), "wrong kind"),
        (frame(2, json!(["answer", 1])), "request 2 is not open"),
        (frame(0, json!(["answer", 1])), "id 0"),
        (frame(0, json!(["pong", 1])), "id 0"),
        (frame(1, json!(["answer"])), "malformed"),
        (vec![0xff; 8], "the limit is"),
    ] {
        let mut rig = Rig::with_workers(1);
        let call = rig.send(AT_MOST_ONCE, 1).unwrap();
        rig.receive(1, &[bytes, frame(1, json!(["answer", 1]))].concat());
        assert!(rig.peers[&1].closed.as_ref().is_some_and(|why| why.contains(reason)), "{:?}", rig.peers[&1].closed);
        rig.expect_replies(&[(call, "Unknown")]);
    }
}

#[test]
fn no_new_call_is_wanted_while_the_worker_keeps_answering_busy() {
    let mut rig = Rig::with_workers(1);
    for has_caller_after_pause in [true, false, false, false] {
        let call = rig.send(AT_MOST_ONCE, 1).unwrap();
        let (worker, id) = rig.expect_frame(json!(["call", 1]));
        rig.say(worker, id, json!(["busy"]));
        rig.expect_replies(&[(call, "Returned")]);
        rig.wait(40 * MILLISECOND);
        assert_eq!(rig.workers.has_caller(SHARD, HANDLER), has_caller_after_pause);
    }
    rig.rooms = 0;
    rig.wait(200 * MILLISECOND);
    assert!(rig.rooms > 0 && rig.workers.has_caller(SHARD, HANDLER));
}

#[test]
fn a_request_joins_the_shortest_queue_of_the_workers_that_poll_and_a_sleeping_one_is_a_spare() {
    let mut rig = Rig::with_workers(1);
    let pollers = [(); 2].map(|()| rig.connect("polling", 256, false));
    (0..10).for_each(|serial| _ = rig.step(serial));
    let frames = rig.take_frames();
    assert_eq!(pollers.map(|poller| frames.iter().filter(|(to, ..)| *to == poller).count()), [5, 5]);

    pollers.into_iter().for_each(|poller| rig.kill(poller));
    assert_eq!(rig.take_frames().len(), 10);
}

#[test]
fn consecutive_threads_prefer_different_workers() {
    let first_choice = |thread_number| {
        let mut rig = Rig { workers: Workers::new(thread_number), ..Rig::new() };
        rig.turn();
        (0..3).for_each(|_| _ = rig.connect("old", 256, false));
        rig.step(1);
        rig.expect_frame(json!(["step", 1])).0
    };
    assert_eq!([3, 4, 5].map(first_choice), [1, 2, 3]);
}

#[test]
fn the_watchdog_sees_a_large_answer_being_read() {
    let (mut rig, doorway) = (Rig::with_workers(1), crate::visit::Doorway::open_on_this_thread());
    for (id, bytes, visits) in [(1, 1_000, 0), (2, 2 << 20, 1)] {
        let (call, before) = (rig.send(AT_MOST_ONCE, id.into()).unwrap(), doorway.last_route().number);
        rig.say(1, id, json!(["answer", "x".repeat(bytes)]));
        rig.expect_replies(&[(call, "answer")]);
        assert_eq!(doorway.last_route().number - before, visits);
    }
}
