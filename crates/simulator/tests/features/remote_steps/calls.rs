//! A worker that dies, pauses or is missing on either side of an outside call.

use tidewater_protocol::{Action, Event, Trace};
use tidewater_simulator::Observation;

use super::{Verb::*, *};

fn await_sighting(shop: &mut Shop, is_awaited: fn(&Observation) -> bool) {
    assert!(shop.run_until(10 * SECOND, |cluster| cluster.history().iter().any(|it| is_awaited(&it.observation))));
}

fn is_intent(seen: &Observation) -> bool {
    let Observation::Reported(Event::Trace(Trace::Acted { action, .. })) = seen else { return false };
    matches!(**action, Action::Intent { .. })
}

/// Runs until the only worker has taken the order's call, and perhaps until it has made it too.
fn caught_in_a_call(order: Order, has_called: bool) -> (Shop, Run) {
    let mut shop = Shop::with_workers(1);
    shop.conditions.outside_time = 50 * MILLISECOND;
    let run = shop.start(order);
    if has_called {
        await_sighting(&mut shop, |seen| matches!(seen, Observation::ReachedOutside(_)));
    } else {
        await_sighting(&mut shop, |seen| matches!(seen, Observation::CalledOutside(_)));
        shop.run_for(MILLISECOND / 5);
    }
    (shop, run)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_charge_is_reported_truly_if_its_worker_dies_or_pauses_on_either_side_of_it_with_or_without_its_leader() {
    for case in 0..8 {
        let [has_called, is_paused, with_leader] = [1, 2, 4].map(|bit| case & bit > 0);
        let (mut shop, run) = caught_in_a_call(order(Charge, 7), has_called);
        let (worker, leader) = (shop.workers()[0], shop.leader_of("shop"));
        (if is_paused { Cluster::pause_worker } else { Cluster::kill_worker })(&mut shop, worker);
        if with_leader {
            shop.kill(leader);
        }
        shop.start_worker("");
        assert_eq!(shop.end(&run), Ok(if has_called { 7 } else { 0 }), "case {case}");
        shop.check_every_promise();
        let books = shop.gateway.0.lock().unwrap();
        let is_late = is_paused && !has_called;
        assert_eq!((books.charged.len(), books.refused.len()), (has_called.into(), is_late.into()), "case {case}");
    }
}

#[test]
fn an_idempotent_call_is_repeated_at_another_worker_under_the_same_key() {
    let (mut shop, run) = caught_in_a_call(order(Mail, 7), true);
    let worker = shop.workers()[0];
    shop.kill_worker(worker);
    shop.start_worker("");
    assert_eq!((shop.end(&run), shop.serve(order(Mail, 7))), (Ok(7), Ok(7)));
    let keys = shop.gateway.0.lock().unwrap().mail_keys.clone();
    assert!(matches!(&keys[..], [first, again, other] if first == again && first != other), "{keys:?}");
    shop.check_every_promise();
}

#[test]
fn a_call_that_is_under_way_at_a_handover_is_resolved_only_once_it_has_been_answered() {
    let (mut shop, run) = caught_in_a_call(order(Charge, 7), false);
    let (worker, leader, shard) = (shop.workers()[0], shop.leader_of("shop"), shop.shard_of("shop"));
    shop.pause_worker(worker);
    shop.leave(leader);
    shop.run_for(SECOND);
    assert_ne!(shop.leader(shard), Some(leader));
    assert!(shop.gateway.0.lock().unwrap().closed.is_empty());
    shop.resume_worker(worker);
    assert_eq!(shop.end(&run), Ok(7));
    shop.check_every_promise();
    let books = shop.gateway.0.lock().unwrap();
    assert_eq!([books.charged.len(), books.closed.len(), books.refused.len()], [1, 1, 0]);
}

#[test]
fn no_intent_is_logged_while_no_worker_is_connected_or_has_room() {
    for count in [0, 1] {
        let mut shop = Shop::with(WorkerPlan { count, window: 1, ..WorkerPlan::of(&["shop"]) });
        shop.send(order(Overwrite, 1).at("other").taking(5_000));
        let run = shop.start(order(Charge, 7));
        shop.run_for(3 * SECOND);
        assert!(!shop.history().iter().any(|it| is_intent(&it.observation)));
        assert!(count == 1 || shop.why_paused(&run).contains("`shop/charge` waits for a worker"));
        shop.lose_unsaved_work_of("shop");
        shop.start_worker("");
        assert_eq!(shop.end(&run), Ok(7));
        shop.check_every_promise();
    }
}

/// The only worker dies between a charge's intent and its barrier.
fn with_an_unsent_call() -> (Shop, Run) {
    let mut shop = Shop::with_workers(1);
    let (run, worker) = (shop.start(order(Charge, 7)), shop.workers()[0]);
    await_sighting(&mut shop, is_intent);
    shop.kill_worker(worker);
    shop.run_for(3 * SECOND);
    assert!(shop.why_paused(&run).contains("waits for a worker"));
    (shop, run)
}

#[test]
fn a_call_whose_last_worker_goes_before_the_barrier_is_made_later_even_by_the_next_leader() {
    for depose in [None, Some(Cluster::leave as fn(&mut Cluster, NodeId)), Some(Cluster::pause)] {
        let (mut shop, run) = with_an_unsent_call();
        let leader = shop.leader_of("shop");
        depose.into_iter().for_each(|depose| depose(&mut shop, leader));
        shop.run_for(SECOND);
        assert_eq!(shop.leader_of("shop") != leader, depose.is_some());
        shop.resume(leader);
        shop.start_worker("");
        assert_eq!(shop.end(&run), Ok(7));
        shop.check_every_promise();
    }
}

#[test]
fn a_run_whose_call_is_unsent_is_killed_without_a_worker_and_never_calls() {
    let (mut shop, run) = with_an_unsent_call();
    assert!(shop.kill_run(&run).is_killed());
    shop.check_every_promise();
    assert!(shop.gateway.0.lock().unwrap().charged.is_empty());
}

#[test]
fn an_answer_whose_record_conflicts_is_recorded_again_without_another_call() {
    let mut shop = Shop::with_workers(2);
    let runs: Vec<Run> = (1..=20).map(|amount| shop.start(order(Charge, amount).taking(5))).collect();
    runs.iter().for_each(|run| _ = shop.end(run).unwrap());
    assert!(shop.count([CONFLICTS, LINES]).iter().all(|&count| count > 0));
    assert_eq!(shop.serve(order(Balance, 0)), Ok(210));
    shop.check_every_promise();
    let books = shop.gateway.0.lock().unwrap();
    assert_eq!((books.charged.len(), books.closed.len()), (20, 0));
}

/// An outside of a build whose input is of another type.
struct Misfit;

impl<Input: Send> Outside<Input, i64> for Misfit {
    async fn call(&self, _: Input) -> Result<i64, Unclear> {
        unreachable!()
    }

    async fn resolve(&self, _: Input) -> Result<i64, Unclear> {
        unreachable!()
    }
}

#[test]
fn a_call_whose_input_the_worker_cannot_read_fails_with_no_doubt() {
    let no_workers = WorkerPlan { count: 0, ..WorkerPlan::of(&["shop"]) };
    let mut shop = Shop::set_up(crate::stage::failing_on_defects(), Conditions::default(), no_workers);
    shop.deploy(Application::new().effect(&Effect::new("shop", "charge", |_, _: bool, it: i64| Ok(it)), Misfit));
    shop.start_worker("other");
    let failure = shop.serve(order(Charge, 7)).unwrap_err();
    assert!(failure.is_defect() && !failure.is_in_doubt(), "{failure:?}");
}

#[test]
fn a_call_whose_input_the_worker_cannot_read_waits_for_a_build_that_can() {
    let mut shop = Shop::with_workers(0);
    shop.deploy(Application::new().effect(&Effect::new("shop", "charge", |_, _: bool, it: i64| Ok(it)), Misfit));
    shop.start_worker("other");
    let run = shop.start(order(Charge, 7));
    shop.run_for(5 * SECOND);
    assert!(shop.why_paused(&run).contains("has a defect"));
    let new = Application::new().effect(&CHARGE, shop.gateway.clone());
    shop.deploy(new);
    shop.start_worker("new");
    assert_eq!(shop.end(&run), Ok(7));
    assert_eq!(shop.gateway.0.lock().unwrap().charged.len(), 1);
}

#[test]
fn a_call_of_which_the_worker_would_drop_a_field_waits_for_a_build_that_fits() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct OldOrder {
        amount: i64,
    }

    let mut shop = Shop::with_workers(0);
    shop.deploy(Application::new().effect(&Effect::new("shop", "charge", |_, _: OldOrder, it: i64| Ok(it)), Misfit));
    shop.start_worker("old");
    let run = shop.start(order(Charge, 7));
    shop.run_for(5 * SECOND);
    assert!(shop.why_paused(&run).contains("fits no worker"));
    let new = Application::new().effect(&CHARGE, shop.gateway.clone());
    shop.deploy(new);
    shop.start_worker("new");
    assert_eq!(shop.end(&run), Ok(7));
    let books = shop.gateway.0.lock().unwrap();
    assert_eq!((books.charged.len(), books.closed.len()), (1, 0));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn calls_that_fit_no_worker_leave_room_for_those_that_do() {
    /// It would round a large amount.
    #[derive(PartialEq, Serialize, Deserialize)]
    struct OldOrder {
        key: String,
        verb: Verb,
        amount: f64,
        ms: u64,
        by_desk: bool,
    }

    struct Bank;

    impl Outside<OldOrder, i64> for Bank {
        async fn call(&self, _: OldOrder) -> Result<i64, Unclear> {
            Ok(7)
        }

        async fn resolve(&self, _: OldOrder) -> Result<i64, Unclear> {
            Ok(0)
        }
    }

    let mut shop = Shop::with_workers(0);
    shop.deploy(Application::new().effect(&Effect::new("shop", "charge", |_, _: OldOrder, it: i64| Ok(it)), Bank));
    shop.start_worker("old");
    for _ in 0..1_100 {
        shop.send(order(Charge, i64::MAX / 2));
    }
    shop.run_for(5 * SECOND);
    let fitting = shop.start(order(Charge, 7));
    shop.run_for(2 * SECOND);
    assert!(shop.has_ended(&fitting));
}

#[test]
fn a_charge_whose_resolve_waits_for_a_worker_is_not_made_again_by_the_next_leader() {
    let (mut shop, run) = caught_in_a_call(order(Charge, 7), true);
    let (worker, leader) = (shop.workers()[0], shop.leader_of("shop"));
    shop.kill_worker(worker);
    shop.run_for(SECOND);
    shop.leave(leader);
    shop.run_for(SECOND);
    shop.start_worker("");
    assert_eq!(shop.end(&run), Ok(7));
    shop.check_every_promise();
    assert_eq!(shop.gateway.0.lock().unwrap().charged, [7]);
}

#[test]
fn a_split_hands_an_unsent_call_to_the_new_shard_which_makes_it() {
    use tidewater_protocol::{Event, Growth, SplitStage, grown_shard_number};

    let key = ["a", "b", "c", "d", "e", "f"].into_iter().find(|key| grown_shard_number(key, 1, 2) == 1).unwrap();
    let mut shop = Shop::with_workers(1);
    let (run, worker) = (shop.start(order(Charge, 7).at(key)), shop.workers()[0]);
    await_sighting(&mut shop, is_intent);
    shop.kill_worker(worker);
    shop.grow(&Growth { shards: [("shop".into(), 2)].into(), ..Growth::default() }, NodeId(0)).unwrap();
    let serves = |(_, event): (_, &Event)| matches!(event, Event::Split { stage: SplitStage::Serving, .. });
    shop.run_for(5 * SECOND);
    assert!(shop.history().events(0).any(serves), "the split has waited");
    shop.start_worker("");
    assert_eq!(shop.end(&run), Ok(7));
    shop.check_every_promise();
}
