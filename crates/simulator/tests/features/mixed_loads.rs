//! Admission, for workflows that are not one short chain.

use std::time::Duration;

use tidewater_protocol::{
    Application, Effect, Failure, Flow, Idempotent, MILLISECOND, NodeId, Response, SECOND, Unclear, Until, Workflow,
};
use tidewater_simulator::Throttle;

use crate::crowd::{Crowd, HOLD, PAY};

const CAPACITY: u64 = 8_000;

static POLL: Workflow<String, ()> = Workflow::new("home", "poll");
static RESERVE: Workflow<String, ()> = Workflow::new("home", "reserve");
static DAWDLE: Workflow<String, ()> = Workflow::new("home", "dawdle");
static REMIND: Workflow<(String, u64), ()> = Workflow::new("home", "remind");
static PAY_ALL: Workflow<String, ()> = Workflow::new("home", "pay-all");
static NOTIFY: Workflow<String, ()> = Workflow::new("home", "notify");
static MAIL: Effect<(), (), ()> = Effect::new("till", "mail", |_, (), ()| Ok(()));

struct DeadMailer;

impl Idempotent<(), ()> for DeadMailer {
    async fn call(&self, _: String, (): ()) -> Result<(), Unclear> {
        Err(Unclear)
    }
}

async fn poll(flow: Flow, key: String) -> Result<(), Failure> {
    loop {
        flow.call(&PAY, &key, &()).await?;
    }
}

async fn reserve(flow: Flow, key: String) -> Result<(), Failure> {
    flow.call(&HOLD, &key, &()).await
}

async fn dawdle(flow: Flow, key: String) -> Result<(), Failure> {
    flow.sleep(Duration::from_millis(10)).await?;
    reserve(flow, key).await
}

async fn remind(flow: Flow, (key, micros): (String, u64)) -> Result<(), Failure> {
    flow.sleep(Duration::from_micros(micros)).await?;
    reserve(flow, key).await
}

async fn pay_all(flow: Flow, key: String) -> Result<(), Failure> {
    flow.join_all((0..5).map(|part| flow.call(&PAY, &format!("{key} {part}"), &()))).await.into_iter().collect()
}

/// All its stock shards share one processor.
fn crowd_that_asks_for(workflow: &'static Workflow<String, ()>) -> Crowd {
    let more = Application::new().workflow(&POLL, poll).workflow(&RESERVE, reserve).workflow(&DAWDLE, dawdle);
    let mut crowd = Crowd::with(3, more);
    crowd.workflow = workflow;
    crowd.cluster.set_throttle(Throttle { shards: crowd.stock(), step_time: SECOND / CAPACITY, distance: 0 });
    crowd
}

#[test]
fn workflows_that_never_stop_polling_do_not_shut_their_home_in_an_overload() {
    let mut crowd = crowd_that_asks_for(&RESERVE);
    crowd.cluster.conditions.outside_time = 50 * MILLISECOND;
    for id in (0..900).map(|number| format!("poller {number}")) {
        let request = POLL.start(crowd.cluster.layout(), &id, &id, Until::Accepted);
        crowd.cluster.submit(NodeId(0), request);
    }
    crowd.come(CAPACITY / 2, 2);
    let overload = crowd.come(2 * CAPACITY, 3);
    crowd.come(CAPACITY / 8, 3);
    let after = crowd.come(CAPACITY / 8, 1);

    let [overload, after] = [overload, after].map(|span| crowd.figures(&span, &crowd.stock()));
    assert!(overload.goodput > CAPACITY * 85 / 100, "{overload:?}");
    assert!(after.goodput > CAPACITY / 8 * 9 / 10 && after.refused == 0, "{after:?}");
}

#[test]
fn workflows_that_begin_by_sleeping_cannot_pile_up_without_bound() {
    let mut crowd = crowd_that_asks_for(&DAWDLE);
    crowd.come(CAPACITY / 2, 2);
    crowd.come(2 * CAPACITY, 8);
    crowd.come(CAPACITY / 2, 6);
    let after = crowd.come(CAPACITY / 2, 1);

    let after = crowd.figures(&after, &crowd.stock());
    assert!(after.goodput > CAPACITY / 2 * 9 / 10 && after.refused == 0, "{after:?}");
}

/// Three seconds of the capacity fall due at one moment, while clients take a quarter of it. The first limits are for
/// nodes that can do far more, so the first second has a queue.
#[test]
fn timers_that_fall_due_together_wait_for_room_and_clients_do_not() {
    let mut crowd = Crowd::with(3, Application::new().workflow(&REMIND, remind));
    let due = crowd.cluster.now() + 6 * SECOND;
    let starts: Vec<_> = (0..3 * CAPACITY).map(|number| format!("reminder {number}")).collect();
    let start = |crowd: &mut Crowd, id: &String, since: u64, until| {
        let request = REMIND.start(crowd.cluster.layout(), id, &(id.clone(), due - since), until);
        crowd.cluster.submit(NodeId(0), request)
    };
    let mut last = vec![];
    for ids in starts.chunks(200) {
        let now = crowd.cluster.now();
        last = ids.iter().map(|id| (id, now)).collect();
        ids.iter().for_each(|id| _ = start(&mut crowd, id, now, Until::Accepted));
        crowd.come_for(0, 25 * MILLISECOND);
    }
    crowd.cluster.set_throttle(Throttle { shards: crowd.stock(), step_time: SECOND / CAPACITY, distance: 0 });
    let (onset, settled) = (crowd.come(CAPACITY / 4, 4), crowd.come(CAPACITY / 4, 4));

    let [onset, settled] = [onset, settled].map(|span| crowd.figures(&span, &crowd.stock()));
    assert!(onset.refused == 0 && onset.p99_millis < 650, "{onset:?}");
    assert!(settled.refused == 0 && settled.p99_millis < 150, "{settled:?}");
    let asked: Vec<_> = last.into_iter().map(|(id, since)| start(&mut crowd, id, since, Until::Ended)).collect();
    crowd.cluster.run_for(30 * MILLISECOND);
    assert!(
        asked
            .into_iter()
            .all(|ticket| crowd.cluster.response(ticket).is_some_and(|it| matches!(it, Response::Ended { .. })))
    );
}

#[test]
fn a_burst_may_wait_for_its_home_while_those_bound_for_an_overloaded_shard_are_being_refused() {
    let mut crowd = Crowd::at(1);
    let stock = crowd.stock();
    let (slow, others) = stock.split_at(1);
    crowd.cluster.conditions.outside_time = 50 * MILLISECOND;
    crowd.cluster.set_throttle(Throttle { shards: slow.into(), step_time: SECOND / 200, distance: 0 });
    crowd.come(500, 2);
    crowd.come(2_000, 7);
    let burst = crowd.come(40_000, 1);
    crowd.come(2_000, 1);

    assert!(crowd.figures(&burst, slow).refused > 0);
    assert_eq!(crowd.figures(&burst, others).refused, 0);
}

#[test]
fn a_rise_in_load_is_refused_nothing_though_the_outside_takes_seconds() {
    let mut crowd = Crowd::at(3);
    crowd.cluster.conditions.outside_time = 1_500 * MILLISECOND;
    crowd.come(500, 5);
    let risen = crowd.come(9_000, 5);

    assert_eq!(crowd.figures(&risen, &crowd.stock()).refused, 0);
}

#[test]
fn calls_that_go_side_by_side_are_allowed_the_time_of_the_slowest() {
    let mut crowd = Crowd::with(1, Application::new().workflow(&PAY_ALL, pay_all)).asking_for(&PAY_ALL);
    crowd.cluster.conditions.outside_time = 1_200 * MILLISECOND;
    crowd.come(500, 4);
    let risen = crowd.come(4_000, 7);

    assert_eq!(crowd.figures(&risen, &crowd.stock()).refused, 0);
}

#[test]
fn rare_payments_are_not_refused_while_a_stream_of_mail_waits_for_a_dead_outside() {
    let more = Application::new().workflow(&PAY_ALL, pay_all).idempotent_effect(&MAIL, DeadMailer);
    let more = more.workflow(&NOTIFY, |flow, key| async move { flow.call(&MAIL, &key, &()).await });
    let mut crowd = Crowd::with(1, more).asking_for(&NOTIFY);
    crowd.come(1_000, 4);

    for id in (0..10).map(|number| format!("payment {number}")) {
        let request = PAY_ALL.start(crowd.cluster.layout(), &id, &id, Until::Ended);
        let ticket = crowd.cluster.submit(NodeId(0), request);
        crowd.come_for(1_000, 500 * MILLISECOND);
        let response = crowd.cluster.response(ticket);
        assert!(matches!(response, Some(Response::Ended { .. })), "{id}: {response:?}");
    }
}
