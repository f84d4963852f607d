//! A spawned child that is never joined tells no keys, so a success names it if a loser's undo came after its start.

use std::time::Duration;

use tidewater_protocol::{Failure, Flow, SECOND, Settings, Workflow};

use crate::{
    stage,
    twins::{ADA, BOOK, BOOK_ALOUD, MAIL, build, end, hold},
};

const A_SECOND: Duration = Duration::from_secs(1);
/// Spawns a child that holds the room, and ends.
static DELEGATE: Workflow<(), ()> = Workflow::new("home", "delegate");
/// Spawns a child that holds another room, and joins it.
static SUPERVISE: Workflow<(), ()> = Workflow::new("home", "supervise");
static DECLINE: Workflow<(), ()> = Workflow::new("home", "decline");

/// Whether the room is held once the run has succeeded, and what the run names.
fn run<F: Future<Output = Result<(), Failure>> + 'static>(code: fn(Flow, ()) -> F) -> (bool, String) {
    let application = build(code).workflow(&DELEGATE, |flow, ()| async move { spawn_booking(&flow).await });
    let application = application.workflow(&DECLINE, |_, ()| async { Err(Failure::new("no")) });
    let application = application.workflow(&SUPERVISE, |flow, ()| async move {
        flow.spawn(&BOOK_ALOUD, "savoy", &"Savoy".into()).await?;
        flow.child(&BOOK_ALOUD, "savoy", &"Savoy".into()).await
    });
    let mut cluster = stage::start(application, Settings::default());
    cluster.run_for(3 * SECOND);
    cluster.delay_outside(4 * SECOND);
    ADA.start(&mut cluster, &());
    end(cluster)
}

async fn spawn_booking(flow: &Flow) -> Result<(), Failure> {
    flow.joining().spawn(&BOOK_ALOUD, "quick", &"Ritz".into()).await
}

async fn lose_hold(flow: &Flow) -> Result<(), Failure> {
    flow.timeout(A_SECOND, hold(&flow.accounted_for(), "ritz").then(&MAIL, "")).await.map(drop)
}

#[test]
fn a_spawn_is_named_if_a_losing_child_undoes_the_key_that_it_was_given() {
    let ended = run(|flow, ()| async move {
        spawn_booking(&flow).await?;
        flow.timeout(A_SECOND, flow.child(&BOOK, "slow", &"ritz".into())).await.map(drop)
    });
    assert_eq!(ended, (false, "May have been reversed by a loser's undo (1): step 0 `home/book-aloud`.".into()));
}

#[test]
fn a_child_that_has_spawned_is_named_though_it_ended_before_the_loser_began() {
    let ended = run(|flow, ()| async move {
        flow.child(&DELEGATE, "agent", &()).await?;
        lose_hold(&flow).await
    });
    assert_eq!(ended, (false, "May have been reversed by a loser's undo (1): step 0 `home/delegate`.".into()));
}

#[test]
fn a_spawn_that_follows_a_losers_undo_is_not_named() {
    let ended = run(|flow, ()| async move {
        lose_hold(&flow).await?;
        flow.sleep(10 * A_SECOND).await?;
        spawn_booking(&flow).await?;
        flow.child(&DELEGATE, "agent", &()).await?;
        flow.sleep(A_SECOND).await
    });
    assert_eq!(ended, (true, String::new()));
}

#[test]
fn a_spawn_is_not_named_if_its_join_shows_other_keys_or_the_code_accounts_for_it() {
    let ended = run(|flow, ()| async move {
        flow.spawn(&BOOK_ALOUD, "savoy", &"Savoy".into()).await?;
        spawn_booking(&flow.accounted_for()).await?;
        lose_hold(&flow).await?;
        flow.child(&BOOK_ALOUD, "savoy", &"Savoy".into()).await
    });
    assert_eq!(ended.1, "");
}

#[test]
fn a_spawn_is_not_named_if_it_has_failed_or_a_child_has_joined_it() {
    let ended = run(|flow, ()| async move {
        flow.spawn(&DECLINE, "porter", &()).await?;
        flow.child(&DECLINE, "porter", &()).await.unwrap_err();
        flow.child(&SUPERVISE, "agent", &()).await?;
        lose_hold(&flow).await
    });
    assert_eq!(ended.1, "");
}
