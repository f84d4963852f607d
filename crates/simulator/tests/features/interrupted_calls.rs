//! A provider never answers. A run that has given its call up ends all the same, and names the call.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tidewater_protocol::{
    Application, Effect, Failure, Flow, Idempotent, MILLISECOND, Response, RunOrder, SECOND, Settings, Signal, Unclear,
    Workflow,
};
use tidewater_simulator::{Cluster, WorkerPlan, check};

use crate::stage::{self, Role};

const ASK: Role<(), String> = Role(Workflow::new("home", "ask"), "ada");
static DEAD: Effect<(), (), ()> = Effect::new("provider", "dead", |_, (), ()| Ok(()));
static TAKE_BACK: Effect<(), (), ()> = Effect::new("provider", "take-back", |_, (), ()| Ok(()));
static ENOUGH: Signal<()> = Signal::new("enough");

/// Counts its calls.
#[derive(Clone, Default)]
struct Provider(Arc<AtomicUsize>);

impl Idempotent<(), ()> for Provider {
    async fn call(&self, _: String, (): ()) -> Result<(), Unclear> {
        self.0.fetch_add(1, Relaxed);
        Err(Unclear)
    }

    fn is_interruptible(&self) -> bool {
        true
    }
}

/// Stages the story with linked code, and then with all of it in workers, a second after the run's start.
fn stage<F>(code: fn(Flow, ()) -> F, story: impl Fn(&mut Cluster, &Provider))
where
    F: Future<Output = Result<String, Failure>> + 'static,
{
    for remote in [&[][..], &["home", "provider"]] {
        let provider = Provider::default();
        let application = Application::new().workflow(&ASK.0, code).idempotent_effect(&DEAD, provider.clone());
        let blueprint =
            stage::blueprint(application.idempotent_effect(&TAKE_BACK, provider.clone()), Settings::default());
        let mut cluster = Cluster::start_with_workers(blueprint, WorkerPlan::of(remote));
        cluster.run_for(5 * SECOND);
        ASK.start(&mut cluster, &());
        cluster.run_for(SECOND);
        story(&mut cluster, &provider);
        assert_eq!(check(&mut cluster), []);
    }
}

fn is_still_called(cluster: &mut Cluster, provider: &Provider) -> bool {
    let before = provider.0.load(Relaxed);
    cluster.run_for(10 * SECOND);
    provider.0.load(Relaxed) > before
}

async fn with_a_fallback(flow: Flow, (): ()) -> Result<String, Failure> {
    flow.timeout(Duration::from_secs(2), flow.call(&DEAD, "key", &())).await?;
    Ok("the fallback".into())
}

#[test]
fn a_run_whose_fallback_has_answered_ends_at_once_and_names_the_losers_call() {
    stage(with_a_fallback, |cluster, provider| {
        cluster.run_for(1_200 * MILLISECOND);
        assert!(matches!(ASK.poll(cluster), Response::Ended { outcome: Ok(_), .. }));
        let notes = ASK.describe(cluster).leftovers.notes;
        assert_eq!(notes, "Still open when the code gave up waiting (1): step 0 `provider/dead`.");
        assert!(!is_still_called(cluster, provider));
    });
}

#[test]
fn a_loser_that_a_new_leader_has_inherited_is_interrupted_too() {
    stage(with_a_fallback, |cluster, provider| {
        stage::cut_power(cluster);
        assert_eq!(ASK.result(cluster).as_deref(), Ok("the fallback"));
        assert!(!is_still_called(cluster, provider));
    });
}

#[test]
fn a_cancellation_interrupts_a_call_and_the_run_ends_as_cancelled_in_doubt() {
    async fn code(flow: Flow, (): ()) -> Result<String, Failure> {
        flow.call(&DEAD, "key", &()).await.map(|()| "answered".into())
    }
    stage(code, |cluster, provider| {
        ASK.order(cluster, RunOrder::Cancel);
        let failure = ASK.result(cluster).unwrap_err();
        assert!(failure.is_cancelled() && failure.is_in_doubt(), "{failure:?}");
        assert!(failure.reason().contains("`provider/dead` was still open") && !is_still_called(cluster, provider));
    });
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shielded_call_outlasts_a_cancellation() {
    async fn code(flow: Flow, (): ()) -> Result<String, Failure> {
        flow.shielded().call(&DEAD, "key", &()).await.map(|()| "answered".into())
    }
    stage(code, |cluster, provider| {
        ASK.order(cluster, RunOrder::Cancel);
        assert!(is_still_called(cluster, provider) && is_still_called(cluster, provider));
    });
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_loser_is_not_interrupted_if_an_undo_would_then_overtake_it() {
    async fn own_undo(flow: Flow, (): ()) -> Result<String, Failure> {
        flow.timeout(Duration::from_millis(10), flow.call(&DEAD, "key", &()).undo_with(&TAKE_BACK)).await?;
        Ok(String::new())
    }
    async fn named_undo(flow: Flow, (): ()) -> Result<String, Failure> {
        flow.undo_with(&TAKE_BACK, "key", &());
        with_a_fallback(flow, ()).await
    }
    let story = |cluster: &mut Cluster, provider: &Provider| {
        assert!(is_still_called(cluster, provider) && is_still_called(cluster, provider));
        assert_eq!(ASK.poll(cluster), Response::Running);
    };
    stage(own_undo, story);
    stage(named_undo, story);
}

#[test]
fn a_call_is_not_interrupted_for_a_race_that_is_rolled_back() {
    async fn code(flow: Flow, (): ()) -> Result<String, Failure> {
        flow.race(flow.call(&DEAD, "key", &()), flow.signal(&ENOUGH)).await;
        Ok("one of them has ended".into())
    }
    stage(code, |cluster, provider| {
        let home = cluster.members(cluster.layout().service("home").unwrap().shards[0]);
        home.iter().for_each(|&node| cluster.hold_flushes(node));
        let signal = cluster.submit(home[0], ASK.0.signal(cluster.layout(), ASK.1, &ENOUGH, "1", &()));
        cluster.run_for(100 * MILLISECOND);
        cluster.hang_up(signal);
        home.iter().for_each(|&node| cluster.crash(node));
        cluster.mend_everything();
        assert!(is_still_called(cluster, provider) && is_still_called(cluster, provider));
        assert_eq!(ASK.poll(cluster), Response::Running);
    });
}
