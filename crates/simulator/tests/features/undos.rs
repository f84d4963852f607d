//! An undo waits for its step and stays owed until it is done. What is left undone, the run's failure names.

use std::time::Duration;

use tidewater_protocol::{
    Application, Effect, Either, Failure, Flow, Handler, Idempotent, MILLISECOND, RunOrder, SECOND, Settings, Signal,
    Table, Unclear, Workflow,
};
use tidewater_simulator::Cluster;

use crate::stage::{self, Role};

static BOOK: Workflow<(), ()> = Workflow::new("home", "book");
static SLOW_HOLD: Workflow<(), ()> = Workflow::new("home", "slow-hold");
static WATCHDOG: Workflow<(), ()> = Workflow::new("home", "watchdog");
static STUCK: Workflow<(), ()> = Workflow::new("home", "stuck");
static REPORT: Workflow<(), String> = Workflow::new("home", "report");
static NEVER: Signal<()> = Signal::new("never");

static ROOMS: Table<u32> = Table::nested("rooms");
static HOLD: Handler<(), ()> = Handler::new("desk", "hold", |state, ()| {
    state.put(&ROOMS, "held", &1);
    Ok(())
});
/// Says "not now" so many times, and then works.
static RELEASE: Handler<u32, ()> = Handler::new("desk", "release", |state, refusals| {
    let tries = state.get(&ROOMS, "tries").unwrap_or(0) + 1;
    state.put(&ROOMS, "tries", &tries);
    if tries <= refusals {
        return Err(Failure::retryable("locked").keeping_writes());
    }
    state.delete(&ROOMS, "held");
    Ok(())
});
static REFUSE: Handler<(), ()> = Handler::new("desk", "refuse", |_, ()| Err(Failure::new("no")));
static NOTHING: Handler<(), ()> = Handler::new("desk", "nothing", |_, ()| Ok(()));
static FAX: Effect<(), (), ()> = Effect::new("desk", "fax", |_, (), ()| Ok(()));

struct Dead;

impl Idempotent<(), ()> for Dead {
    async fn call(&self, _: String, (): ()) -> Result<(), Unclear> {
        Err(Unclear)
    }

    fn deadline(&self) -> Option<Duration> {
        Some(Duration::from_secs(2))
    }
}

async fn slow_hold(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.shielded().sleep(Duration::from_secs(3)).await?;
    flow.shielded().call(&HOLD, "", &()).await
}

async fn stuck(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.undo_with(&REFUSE, "", &());
    flow.signal(&NEVER).await
}

fn build<F: Future<Output = Result<(), Failure>> + 'static>(code: fn(Flow, ()) -> F) -> Application {
    let workflows = Application::new().workflow(&BOOK, code).workflow(&SLOW_HOLD, slow_hold).workflow(&STUCK, stuck);
    let workflows = workflows.workflow(&WATCHDOG, |flow, ()| async move { flow.signal(&NEVER).await });
    let workflows = workflows.workflow(&REPORT, |_, ()| async { Ok("x".repeat(1_000_000)) });
    let application = workflows.handler(&HOLD).handler(&RELEASE).handler(&REFUSE).handler(&NOTHING);
    application.idempotent_effect(&FAX, Dead)
}

fn begin<F: Future<Output = Result<(), Failure>> + 'static>(code: fn(Flow, ()) -> F) -> Cluster {
    let mut cluster = stage::start(build(code), Settings::default());
    Role(BOOK, "one").start(&mut cluster, &());
    cluster
}

/// The run's result, and whether it leaves the room held.
fn end(mut cluster: Cluster) -> (Result<(), Failure>, bool) {
    let result = Role(BOOK, "one").result(&mut cluster);
    (result, cluster.table("desk", &ROOMS).unwrap().contains_key("held"))
}

#[track_caller]
fn assert_is_left_in_doubt(cluster: Cluster, reason: &str) {
    let failure = end(cluster).0.unwrap_err();
    assert_eq!(failure.reason(), reason);
    assert!(failure.is_in_doubt() && !failure.is_retryable() && !failure.is_cancelled(), "{failure:?}");
}

#[test]
fn an_undo_does_not_overtake_a_child_that_timed_out() {
    let cluster = begin(|flow, ()| async move {
        flow.undo_with(&RELEASE, "", &0);
        flow.timeout(Duration::from_secs(1), flow.accounted_for().child(&SLOW_HOLD, "child", &())).await?;
        Err(Failure::new("too slow"))
    });
    assert_eq!(end(cluster), (Err(Failure::new("too slow")), false));
}

#[test]
fn nor_what_another_branch_still_waits_for() {
    let cluster = begin(|flow, ()| async move {
        flow.undo_with(&RELEASE, "", &0);
        flow.join(flow.child(&SLOW_HOLD, "child", &()), flow.compensate()).await.1
    });
    assert_eq!(end(cluster), (Ok(()), false));
}

#[test]
fn nor_a_step_that_waits_for_its_turn() {
    let cluster = begin(|flow, ()| async move {
        flow.undo_with(&RELEASE, "", &0);
        let steps = (0..400).map(|_| &NOTHING).chain([&HOLD]);
        flow.join(flow.join_all(steps.map(|step| flow.call(step, "", &()))), flow.compensate()).await.1
    });
    assert_eq!(end(cluster), (Ok(()), false));
}

#[test]
fn nor_one_whose_turn_comes_just_as_the_undo_is_asked_for() {
    let cluster = begin(|flow, ()| async move {
        flow.undo_with(&RELEASE, "", &0);
        let chain = |length| (0..length).fold(flow.chain(&()), |chain, _| chain.then(&NOTHING, ""));
        let compensate = async {
            chain(100).await?;
            flow.compensate().await
        };
        let others = flow.join_all([chain(30), chain(50).then(&HOLD, "")]);
        flow.join(compensate, others).await.0
    });
    assert_eq!(end(cluster), (Ok(()), false));
}

#[test]
fn but_it_does_not_wait_for_steps_that_the_code_has_set_aside() {
    let cluster = begin(|flow, ()| async move {
        let mut crowd = Box::pin(flow.join_all((0..400).map(|_| flow.call(&NOTHING, "", &()))));
        flow.race(&mut crowd, flow.now()).await;
        flow.undo_with(&RELEASE, "", &0);
        flow.compensate().await
    });
    assert_eq!(end(cluster), (Ok(()), false));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn nor_for_ever_behind_a_crowd_that_never_rests() {
    let cluster = begin(|flow, ()| async move {
        flow.undo_with(&RELEASE, "", &0);
        let work = |_| async { while flow.call(&NOTHING, "", &()).await.is_ok() {} };
        flow.race(flow.join_all((0..200).map(work)), flow.compensate()).await;
        Ok(())
    });
    assert_eq!(end(cluster), (Ok(()), false));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn and_the_step_that_such_a_crowd_kept_out_goes_before_its_undo_whenever_the_power_is_cut() {
    for millis in [0, 2, 5, 12, 30] {
        let mut cluster = begin(|flow, ()| async move {
            flow.undo_with(&RELEASE, "", &0);
            let work = |_| async { while flow.call(&NOTHING, "", &()).await.is_ok() {} };
            let kept_out = flow.join(flow.join_all((0..400).map(work)), flow.call(&HOLD, "", &()));
            flow.race(kept_out, flow.compensate()).await;
            Ok(())
        });
        cluster.run_for(millis * MILLISECOND);
        stage::cut_power(&mut cluster);
        assert_eq!(Role(BOOK, "one").result(&mut cluster), Ok(()));
        assert!(!stage::points_of(&cluster, HOLD.id()).is_empty());
        assert_eq!(end(cluster), (Ok(()), false));
    }
}

#[test]
fn a_wait_for_undos_that_is_set_aside_holds_up_no_step_and_overtakes_none_when_it_is_taken_up_again() {
    let cluster = begin(|flow, ()| async move {
        flow.undo_with(&RELEASE, "", &0);
        let chain = |length| (0..length).fold(flow.chain(&()), |chain, _| chain.then(&NOTHING, ""));
        let (mut first, mut compensate) = (chain(100).into_future(), Box::pin(flow.compensate()));
        let mut others = Box::pin(flow.join_all([chain(30), chain(50).then(&HOLD, "")]));
        flow.race(flow.join(&mut first, &mut others), flow.race(&mut compensate, async {})).await;
        let compensate = async {
            first.await?;
            compensate.await
        };
        flow.join(compensate, others).await.0
    });
    assert_eq!(end(cluster), (Ok(()), false));
}

#[test]
fn a_run_that_waited_behind_a_crowd_under_an_earlier_build_keeps_the_order_that_it_had() {
    async fn crowded(flow: Flow, (): ()) -> Result<(), Failure> {
        flow.undo_with(&RELEASE, "", &0);
        let work = async |number: u32| {
            flow.call(&NOTHING, &number.to_string(), &()).await?;
            flow.call(&HOLD, "", &()).await
        };
        flow.join(flow.join_all((0..200).map(work)), flow.compensate()).await.1?;
        flow.sleep(Duration::from_secs(10)).await
    }
    // Asking this first keeps the run off the runtime's patch, as a build that lacked it did.
    let mut cluster = begin(|flow, ()| (flow.was_patched("tidewater: turns in order"), crowded(flow, ())).1);
    cluster.run_for(SECOND);
    cluster.deploy(build(crowded));
    stage::cut_power(&mut cluster);
    assert_eq!(end(cluster), (Ok(()), false));
}

#[test]
fn a_run_that_has_leaked_its_queued_steps_can_still_fail() {
    let cluster = begin(|flow, ()| async move {
        flow.undo_with(&RELEASE, "", &0);
        let mut crowd = Box::pin(flow.join_all((0..400).map(|_| flow.accounted_for().call(&HOLD, "", &()))));
        flow.race(flow.join(&mut crowd, flow.compensate()), flow.now()).await;
        std::mem::forget(crowd);
        Err(Failure::new("sold out"))
    });
    assert_eq!(end(cluster), (Err(Failure::new("sold out")), false));
}

/// As does a loop over a stream of steps, if it awaits something for each.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_run_that_gives_turns_in_order_can_often_set_its_queued_steps_aside() {
    let cluster = begin(|flow, ()| async move {
        flow.undo_with(&RELEASE, "", &0);
        let chain = |length| (0..length).fold(flow.chain(&()), |chain, _| chain.then(&NOTHING, ""));
        flow.join(flow.join_all((0..130).map(|_| chain(1))), flow.compensate()).await.1?;
        let mut work = Box::pin(flow.join_all((0..2_500).map(|_| chain(10))));
        while let Either::Right(()) = flow.race(&mut work, async {}).await {
            flow.call(&NOTHING, "", &()).await?;
        }
        Ok(())
    });
    assert_eq!(end(cluster), (Ok(()), false));
}

#[test]
fn an_undo_does_not_overtake_a_queued_step_that_is_set_aside_for_a_while() {
    let cluster = begin(|flow, ()| async move {
        flow.undo_with(&RELEASE, "", &0);
        let steps = (0..400).map(|_| &NOTHING).chain([&HOLD]);
        let mut steps = Box::pin(flow.join_all(steps.map(|step| flow.call(step, "", &()))));
        let work = async {
            flow.race(&mut steps, flow.now()).await;
            _ = flow.sleep(Duration::from_secs(1)).await;
            steps.await
        };
        flow.join(work, flow.compensate()).await.1
    });
    assert_eq!(end(cluster), (Ok(()), false), "the undo overtook its step");
}

#[test]
fn such_a_step_says_that_it_was_not_sent_and_later_ones_go_as_usual() {
    let cluster = begin(|flow, ()| async move {
        flow.undo_with(&RELEASE, "", &0);
        let mut steps = Box::pin(flow.join_all((0..130).map(|_| flow.call(&NOTHING, "", &()))));
        flow.race(&mut steps, async {}).await;
        flow.compensate().await?;
        let failures: Vec<_> = steps.await.into_iter().filter_map(Result::err).collect();
        assert!(failures.len() == 2 && failures.iter().all(|it| it.reason().starts_with("not sent")), "{failures:?}");
        flow.call(&HOLD, "", &()).await
    });
    assert_eq!(end(cluster), (Ok(()), true));
}

#[test]
fn but_it_does_not_wait_for_a_child_that_is_older_than_itself() {
    let cluster = begin(|flow, ()| async move {
        let work = async {
            flow.call(&HOLD, "", &()).await?;
            flow.undo_with(&RELEASE, "", &0);
            flow.compensate().await
        };
        flow.race(flow.child(&WATCHDOG, "child", &()), work).await;
        Ok(())
    });
    assert_eq!(end(cluster), (Ok(()), false));
}

#[test]
fn two_branches_that_compensate_at_once_both_hear_of_the_failure() {
    let cluster = begin(|flow, ()| async move {
        flow.undo_with(&REFUSE, "", &());
        let (first, second) = flow.join(flow.compensate(), flow.compensate()).await;
        assert!(first.is_err() && second.is_err() && flow.compensate().await.is_err());
        Ok(())
    });
    assert_eq!(end(cluster).0, Ok(()));
}

#[test]
fn an_undo_stays_owed_when_the_wait_for_it_is_dropped() {
    let cluster = begin(|flow, ()| async move {
        flow.call(&HOLD, "", &()).await?;
        flow.undo_with(&RELEASE, "", &1);
        flow.race(flow.compensate(), async {}).await;
        Err(Failure::new("sold out"))
    });
    assert_eq!(end(cluster), (Err(Failure::new("sold out")), false));
}

#[test]
fn an_undo_is_tried_again_past_a_limit_and_through_a_power_cut() {
    let mut cluster = begin(|flow, ()| async move {
        flow.call(&HOLD, "", &()).await?;
        flow.undo_with(&RELEASE, "", &6);
        (0..101).fold(flow.chain(&()), |chain, _| chain.then(&NOTHING, "")).await
    });
    cluster.run_for(2 * SECOND);
    stage::cut_power(&mut cluster);
    let (result, is_held) = end(cluster);
    assert!(!is_held && result.is_err_and(|failure| failure.is_over_limit() && !failure.is_in_doubt()));
}

#[test]
fn an_undo_that_never_passes_is_given_up_and_named() {
    let cluster = begin(|flow, ()| async move {
        flow.undo_with(&RELEASE, "", &u32::MAX);
        Err(Failure::retryable("sold out"))
    });
    assert_is_left_in_doubt(cluster, "sold out. Undos that failed (1): step 9 `desk/release` (locked).");
}

#[test]
fn a_run_that_cannot_undo_its_steps_does_not_pass_for_cancelled() {
    let mut cluster = begin(stuck);
    Role(BOOK, "one").order(&mut cluster, RunOrder::Cancel);
    assert_is_left_in_doubt(cluster, "cancelled. Undos that failed (1): step 0 `desk/refuse` (no).");
}

#[test]
fn a_doubt_that_the_code_did_not_wait_for_is_named() {
    let cluster = begin(|flow, ()| async move {
        let both = flow.join(flow.call(&FAX, "", &()), flow.child(&STUCK, "child", &()));
        flow.race(both, flow.sleep(Duration::from_secs(1))).await;
        Err(Failure::new("too slow"))
    });
    assert_is_left_in_doubt(cluster, "too slow. In doubt (2): step 1 `home/stuck`, step 0 `desk/fax`.");
}

#[test]
fn and_so_is_one_that_was_dropped_with_the_loser_of_a_race() {
    let cluster = begin(|flow, ()| async move {
        let both = flow.join(flow.call(&FAX, "", &()), flow.signal(&NEVER));
        flow.race(both, flow.sleep(Duration::from_secs(5))).await;
        Err(Failure::new("too slow"))
    });
    assert_is_left_in_doubt(cluster, "too slow. In doubt (1): step 0 `desk/fax`.");
}

#[test]
fn and_one_that_came_out_of_a_join_behind_a_plain_failure() {
    let cluster = begin(|flow, ()| async move {
        let (room, fax) = flow.join(flow.call(&RELEASE, "", &1), flow.call(&FAX, "", &())).await;
        room?;
        fax
    });
    assert_is_left_in_doubt(cluster, "locked. In doubt (1): step 1 `desk/fax`.");
}

#[test]
fn or_behind_a_cancelled_child_whose_sibling_could_not_undo_its_steps() {
    let mut cluster = begin(|flow, ()| async move {
        let children = [&WATCHDOG, &STUCK].map(|workflow| flow.child(workflow, "child", &()));
        flow.join_all(children).await.into_iter().collect()
    });
    cluster.run_for(SECOND);
    Role(BOOK, "one").order(&mut cluster, RunOrder::Cancel);
    assert_is_left_in_doubt(cluster, "cancelled. In doubt (1): step 1 `home/stuck`.");
}

#[test]
fn a_doubt_that_the_code_accounts_for_is_its_own_to_report() {
    let cluster = begin(|flow, ()| async move {
        assert!(flow.timeout(Duration::from_secs(5), flow.accounted_for().call(&FAX, "", &())).await.is_err());
        Err(Failure::new("sold out"))
    });
    assert_eq!(end(cluster).0, Err(Failure::new("sold out")));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn children_whose_results_come_too_late_for_the_code_are_named() {
    let cluster = begin(|flow, ()| async move {
        let ids: Vec<_> = (0..36).map(|number| number.to_string()).collect();
        flow.join_all(ids.iter().map(|id| flow.child(&REPORT, id, &()))).await;
        Ok(())
    });
    let failure = end(cluster).0.unwrap_err();
    assert!(failure.is_over_limit() && failure.is_in_doubt());
    assert!(failure.reason().contains("Done too late for the code to name their undos (36): step"), "{failure}");
}
