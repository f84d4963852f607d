//! A limit on a step holds for that step, and not for the chain around it.

use std::time::Duration;

use tidewater_protocol::{
    Application, Effect, Failure, Flow, HandlerId, Idempotent, LIMIT_QUEUES, Limit, Micros, Response, SECOND, Settings,
    Unclear, Workflow,
};
use tidewater_simulator::{Cluster, Observation};

use crate::stage::{self, Role};

/// Its input spells the steps of one chain: `r` renders, and `m` mails.
static REPORT: Workflow<String, u32> = Workflow::new("home", "report");
static RENDER: Effect<u32, (), u32> = Effect::new("press", "render", |_, count, ()| Ok(count + 1));
static MAIL: Effect<u32, (), u32> = Effect::new("post", "mail", |_, count, ()| Ok(count + 1));
const FIRST: Role<String, u32> = Role(REPORT, "first");
const SECOND_RUN: Role<String, u32> = Role(REPORT, "second");
const PERIOD: Micros = 4 * SECOND;

struct Anything;

impl Idempotent<u32, ()> for Anything {
    async fn call(&self, _: String, _: u32) -> Result<(), Unclear> {
        Ok(())
    }
}

async fn report(flow: Flow, steps: String) -> Result<u32, Failure> {
    let effects = steps.chars().map(|step| if step == 'r' { &RENDER } else { &MAIL });
    effects.fold(flow.chain(&0), |chain, effect| chain.then(effect, flow.id())).await
}

fn start(limit: Limit) -> Cluster {
    let office = Application::new().workflow(&REPORT, report).idempotent_effect(&RENDER, Anything);
    let office = office.idempotent_effect(&MAIL, Anything).limit_step(&RENDER, limit);
    let mut cluster = stage::start(office, Settings::default());
    cluster.run_for(2 * SECOND);
    cluster
}

fn stop_the_post(cluster: &mut Cluster) {
    let shard = cluster.layout().service("post").unwrap().shards[0];
    cluster.layout().shard(shard).founders.clone().into_iter().for_each(|node| cluster.crash(node));
}

fn renders(cluster: &Cluster) -> Vec<Micros> {
    let is_render = |it: &Observation| matches!(it, Observation::CalledOutside(call) if call.effect == HandlerId::of("press", "render"));
    cluster.history().iter().filter(|sighting| is_render(&sighting.observation)).map(|it| it.time).collect()
}

#[test]
fn a_chain_that_is_stuck_after_its_limited_step_gives_the_permit_back() {
    for (steps, is_given_back) in [("rm", true), ("rmr", false)] {
        let mut cluster = start(Limit::concurrency(1));
        stop_the_post(&mut cluster);
        FIRST.start(&mut cluster, &steps.into());
        SECOND_RUN.start(&mut cluster, &"r".into());
        cluster.run_for(5 * SECOND);
        assert_eq!(matches!(SECOND_RUN.poll(&mut cluster), Response::Ended { .. }), is_given_back, "after {steps}");

        cluster.mend_everything();
        stage::cut_power(&mut cluster);
        assert_eq!(FIRST.result(&mut cluster), Ok(steps.len() as u32));
        cluster.come_to_rest().unwrap();
        assert!(cluster.table("press", &LIMIT_QUEUES).unwrap().is_empty());
    }
}

#[test]
#[should_panic(expected = "the press is idle, and a run waits for it")] // Known issue: journal/bugs/permit-follows-chain.md
fn a_chain_that_is_stuck_before_its_limited_step_keeps_no_other_run_from_it() {
    let mut cluster = start(Limit::concurrency(1));
    stop_the_post(&mut cluster);
    FIRST.start(&mut cluster, &"mr".into());
    SECOND_RUN.start(&mut cluster, &"r".into());
    cluster.run_for(30 * SECOND);
    let meanwhile = renders(&cluster).len();

    cluster.mend_everything();
    stage::cut_power(&mut cluster);
    assert_eq!([FIRST, SECOND_RUN].map(|run| run.result(&mut cluster)), [Ok(2), Ok(1)]);
    assert!(meanwhile > 0, "the press is idle, and a run waits for it");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_chain_that_has_a_step_more_often_than_its_rate_allows_keeps_to_the_rate() {
    for power_cut in [None, Some(2 * SECOND), Some(6 * SECOND)] {
        let mut cluster = start(Limit::rate(2, Duration::from_micros(PERIOD)));
        FIRST.start(&mut cluster, &"mrrrmrr".into());
        SECOND_RUN.start(&mut cluster, &"r".into());
        if let Some(after) = power_cut {
            cluster.run_for(after);
            stage::cut_power(&mut cluster);
        }
        cluster.run_for(10 * PERIOD);
        assert_eq!([FIRST, SECOND_RUN].map(|run| run.result(&mut cluster)), [Ok(7), Ok(1)]);
        let times = renders(&cluster);
        assert!(times.len() == 6 && times.windows(3).all(|it| it[2] - it[0] >= PERIOD), "calls at {times:?}");
    }
}

#[test]
fn a_chain_that_rests_gives_back_the_permits_of_the_steps_behind_it() {
    let office = Application::new().workflow(&REPORT, report).idempotent_effect(&RENDER, Anything);
    let office = office.idempotent_effect(&MAIL, Anything).limit_step(&RENDER, Limit::concurrency(1));
    let office = office.limit_step(&MAIL, Limit::rate(1, Duration::from_secs(20)));
    let mut cluster = stage::start(office, Settings::default());
    cluster.run_for(2 * SECOND);
    FIRST.start(&mut cluster, &"mrm".into());
    cluster.run_for(SECOND);
    SECOND_RUN.start(&mut cluster, &"r".into());
    cluster.run_for(5 * SECOND);
    assert_eq!(renders(&cluster).len(), 2);

    stage::cut_power(&mut cluster);
    cluster.run_for(20 * SECOND);
    assert_eq!([FIRST, SECOND_RUN].map(|run| run.result(&mut cluster)), [Ok(3), Ok(1)]);
}
