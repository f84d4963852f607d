//! A loser's undo never silently reverses work that the code relies on, even where one of the two is in a child.

use std::time::Duration;

use tidewater_protocol::{
    Application, Chain, Effect, Failure, Flow, Handler, Idempotent, Response, Retry, RunOrder, SECOND, Settings, Table,
    Unclear, Workflow,
};
use tidewater_simulator::Cluster;

use crate::stage::{self, Role};

const TRIP: Workflow<(), ()> = Workflow::new("home", "trip");
pub const ADA: Role<(), ()> = Role(TRIP, "ada");
/// Holds the room, and then waits if its id is `slow`.
pub static BOOK: Workflow<String, ()> = Workflow::new("home", "book");
/// Like `BOOK`, but for the room in lower case. If the name begins with a space, it leaves the rest to a child.
pub static BOOK_ALOUD: Workflow<String, ()> = Workflow::new("home", "book-aloud");
/// Like `BOOK`, for the first of these.
static BOOK_FIRST: Workflow<Vec<String>, ()> = Workflow::new("home", "book-first");
static PAY: Workflow<(), ()> = Workflow::new("home", "pay");
const A_SECOND: Duration = Duration::from_secs(1);

pub static ROOMS: Table<()> = Table::new("rooms");
static TRIES: Table<()> = Table::new("tries");
static HOLD: Handler<(), ()> = Handler::new("hotel", "hold", |state, ()| {
    state.put(&ROOMS, state.key(), &());
    Ok(())
});
static FREE: Handler<(), ()> = Handler::new("hotel", "free", |state, ()| {
    state.delete(&ROOMS, state.key());
    Ok(())
});
static REFUSE_ONCE: Handler<(), ()> = Handler::new("hotel", "refuse-once", |state, ()| {
    let earlier = state.get(&TRIES, state.key());
    state.put(&TRIES, state.key(), &());
    earlier.ok_or_else(|| Failure::retryable("busy").keeping_writes())
});
/// Takes four seconds.
pub static MAIL: Effect<(), (), ()> = Effect::new("post", "mail", |_, (), ()| Ok(()));

struct Post;

impl Idempotent<(), ()> for Post {
    async fn call(&self, _: String, (): ()) -> Result<(), Unclear> {
        Ok(())
    }
}

pub fn hold(flow: &Flow, room: &str) -> Chain<(), ()> {
    flow.call(&HOLD, room, &()).undo_with(&FREE)
}

async fn book(flow: Flow, room: String) -> Result<(), Failure> {
    hold(&flow, &room).await?;
    if flow.id() == "slow" {
        flow.shielded().sleep(4 * A_SECOND).await?;
    }
    flow.check_cancelled()
}

async fn book_aloud(flow: Flow, room: String) -> Result<(), Failure> {
    match room.strip_prefix(' ') {
        Some(rest) => flow.child(&BOOK_ALOUD, "slow", &rest.into()).await,
        None => book(flow, room.to_lowercase()).await,
    }
}

async fn pay(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.call(&MAIL, "", &()).await?;
    flow.sleep(60 * A_SECOND).await
}

pub fn build<F: Future<Output = Result<(), Failure>> + 'static>(code: fn(Flow, ()) -> F) -> Application {
    let workflows = Application::new().workflow(&TRIP, code).workflow(&BOOK, book).workflow(&PAY, pay);
    let workflows = workflows.workflow(&BOOK_ALOUD, book_aloud);
    let workflows = workflows.workflow(&BOOK_FIRST, |flow, mut rooms: Vec<String>| book(flow, rooms.remove(0)));
    workflows.handler(&HOLD).handler(&FREE).handler(&REFUSE_ONCE).idempotent_effect(&MAIL, Post)
}

pub fn begin<F: Future<Output = Result<(), Failure>> + 'static>(code: fn(Flow, ()) -> F) -> Cluster {
    let mut cluster = stage::start(build(code), Settings::default());
    cluster.run_for(3 * SECOND);
    cluster.delay_outside(4 * SECOND);
    ADA.start(&mut cluster, &());
    cluster
}

/// Whether the room is held once the run has succeeded, and what the run names.
pub fn end(mut cluster: Cluster) -> (bool, String) {
    assert_eq!(ADA.result(&mut cluster), Ok(()));
    let Response::Ended { leftovers, .. } = ADA.poll(&mut cluster) else { panic!("it has ended") };
    (cluster.table("hotel", &ROOMS).unwrap().contains_key("ritz"), leftovers.unwrap_or_default().notes)
}

#[test]
fn a_second_try_waits_for_the_undos_of_a_child_that_timed_out() {
    let by_a_step = begin(|flow, ()| async move {
        flow.timeout(A_SECOND, flow.child(&BOOK, "slow", &"ritz".into())).await?;
        hold(&flow, "ritz").await
    });
    let by_a_child = begin(|flow, ()| async move {
        flow.timeout(A_SECOND, flow.child(&BOOK, "slow", &"ritz".into())).await?;
        flow.child(&BOOK, "quick", &"ritz".into()).await
    });
    assert_eq!([end(by_a_step), end(by_a_child)], [(true, String::new()), (true, String::new())]);
}

#[test]
fn other_work_does_not_wait_for_a_child_that_timed_out() {
    let mut cluster = begin(|flow, ()| async move {
        flow.timeout(A_SECOND, flow.child(&BOOK, "slow", &"ritz-annex".into())).await?;
        hold(&flow, "ritz").await?;
        flow.child(&BOOK, "quick", &"savoy".into()).await
    });
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.table("hotel", &ROOMS).unwrap().len(), 3);
    assert_eq!(end(cluster), (true, String::new()));
}

#[test]
fn a_step_that_wins_a_race_against_a_child_for_its_key_is_named() {
    let cluster = begin(|flow, ()| async move {
        flow.race(flow.child(&BOOK, "slow", &"ritz".into()), hold(&flow, "ritz")).await.into_inner()
    });
    assert_eq!(end(cluster).1, "May have been reversed by a loser's undo (1): step 1 `hotel/hold`.");
}

#[test]
fn a_child_that_wins_a_race_against_a_step_for_its_key_is_named() {
    let cluster = begin(|flow, ()| async move {
        let slow = flow.join(hold(&flow, "ritz"), flow.sleep(4 * A_SECOND));
        flow.race(slow, flow.child(&BOOK, "quick", &"ritz".into())).await;
        Ok(())
    });
    assert_eq!(end(cluster).1, "May have been reversed by a loser's undo (1): step 1 `home/book`.");
}

#[test]
fn a_second_try_waits_for_a_child_whose_input_is_large() {
    let cluster = begin(|flow, ()| async move {
        let rooms = ["ritz".into()].into_iter().chain((0..1_000).map(|room| room.to_string())).collect();
        flow.timeout(A_SECOND, flow.child(&BOOK_FIRST, "slow", &rooms)).await?;
        hold(&flow, "ritz").await
    });
    assert_eq!(end(cluster), (true, String::new()));
}

#[test]
fn only_the_step_for_a_key_that_a_losing_child_or_its_child_has_computed_is_named() {
    let by_a_child = begin(|flow, ()| async move {
        flow.timeout(A_SECOND, flow.child(&BOOK_ALOUD, "slow", &"RITZ".into())).await?;
        hold(&flow, "ritz").await?;
        hold(&flow, "savoy").await
    });
    let by_a_grandchild = begin(|flow, ()| async move {
        flow.timeout(A_SECOND, flow.child(&BOOK_ALOUD, "agent", &" RITZ".into())).await?;
        flow.call(&HOLD, "ritz", &()).await?;
        flow.call(&HOLD, "savoy", &()).await
    });
    for cluster in [by_a_child, by_a_grandchild] {
        assert_eq!(end(cluster).1, "May have been reversed by a loser's undo (1): step 2 `hotel/hold`.");
    }
}

#[test]
fn a_child_with_another_input_is_named_if_it_may_have_a_losing_childs_key() {
    let computed = begin(|flow, ()| async move {
        flow.timeout(A_SECOND, flow.child(&BOOK_ALOUD, "slow", &"RITZ".into())).await?;
        flow.child(&BOOK_ALOUD, "quick", &"Ritz".into()).await
    });
    assert_eq!(end(computed).1, "May have been reversed by a loser's undo (1): step 2 `home/book-aloud`.");
    let told = begin(|flow, ()| async move {
        flow.timeout(A_SECOND, flow.child(&BOOK_FIRST, "slow", &vec!["ritz".into()])).await?;
        flow.child(&BOOK, "quick", &"ritz".into()).await
    });
    assert_eq!(end(told).1, "May have been reversed by a loser's undo (1): step 2 `home/book`.");
}

#[test]
fn a_losing_plan_spares_a_hold_that_the_winning_join_already_had() {
    let cluster = begin(|flow, ()| async move {
        let fallback = async {
            _ = flow.sleep(A_SECOND).await;
            flow.join(hold(&flow, "ritz"), flow.sleep(9 * A_SECOND)).await
        };
        flow.race(flow.join(hold(&flow, "ritz"), flow.call(&MAIL, "", &())), fallback).await.into_inner().0
    });
    assert!(end(cluster).0);
}

#[test]
fn twins_are_both_undone_once_both_have_lost() {
    let cluster = begin(|flow, ()| async move {
        let lose_after = |span| flow.race(flow.join(hold(&flow, "ritz"), flow.sleep(9 * A_SECOND)), flow.sleep(span));
        flow.join(lose_after(A_SECOND), lose_after(2 * A_SECOND)).await;
        Ok(())
    });
    assert_eq!(end(cluster), (false, String::new()));
}

#[test]
fn a_compensation_spares_the_first_steps_of_a_chain_whose_slow_second_try_then_succeeds() {
    let cluster = begin(|flow, ()| async move {
        let booking = flow.retry(Retry::default(), || hold(&flow, "ritz").then(&REFUSE_ONCE, "").then(&MAIL, ""));
        let compensation = async {
            flow.sleep(A_SECOND).await?;
            flow.compensate().await
        };
        flow.join(booking, compensation).await.0
    });
    assert_eq!(end(cluster), (true, String::new()));
}

#[test]
fn a_run_whose_child_is_cancelled_after_an_effect_is_cancelled_and_in_doubt() {
    let mut cluster = begin(|flow, ()| async move { flow.child(&PAY, "payment", &()).await });
    cluster.run_for(10 * SECOND);
    ADA.order(&mut cluster, RunOrder::Cancel);
    let failure = ADA.result(&mut cluster).unwrap_err();
    assert_eq!(failure.reason(), "cancelled. Done, with no undo (1): step 0 `post/mail`.");
    assert!(failure.is_cancelled() && failure.is_in_doubt());
}
