//! A child that succeeds is matched with its parent's losers by the steps that it took, whatever its input was.

use std::time::Duration;

use tidewater_protocol::SECOND;

use crate::{
    stage,
    twins::{BOOK, BOOK_ALOUD, MAIL, ROOMS, begin, end, hold},
};

const A_SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_winner_that_computes_the_key_of_a_losing_child_is_named_and_so_is_one_whose_child_does() {
    let by_itself = begin(|flow, ()| async move {
        flow.timeout(A_SECOND, flow.child(&BOOK, "slow", &"ritz".into())).await?;
        flow.child(&BOOK_ALOUD, "quick", &"Ritz".into()).await
    });
    let by_its_child = begin(|flow, ()| async move {
        flow.timeout(A_SECOND, flow.child(&BOOK, "slow", &"ritz".into())).await?;
        flow.child(&BOOK_ALOUD, "agent", &" Ritz".into()).await
    });
    for cluster in [by_itself, by_its_child] {
        assert_eq!(end(cluster).1, "May have been reversed by a loser's undo (1): step 2 `home/book-aloud`.");
    }
}

#[test]
fn a_winner_that_computes_the_key_of_a_losing_step_is_named_after_a_power_cut() {
    let mut cluster = begin(|flow, ()| async move {
        let slow = flow.join(hold(&flow, "ritz"), flow.sleep(4 * A_SECOND));
        flow.race(slow, flow.child(&BOOK_ALOUD, "quick", &"Ritz".into())).await;
        flow.sleep(20 * A_SECOND).await
    });
    cluster.run_for(10 * SECOND);
    stage::cut_power(&mut cluster);
    assert_eq!(end(cluster).1, "May have been reversed by a loser's undo (1): step 1 `home/book-aloud`.");
}

#[test]
fn a_spawned_child_that_computes_a_losers_key_is_named_if_it_is_joined_long_after_its_end() {
    let cluster = begin(|flow, ()| async move {
        flow.spawn(&BOOK_ALOUD, "quick", &"Ritz".into()).await?;
        flow.timeout(A_SECOND, hold(&flow, "ritz").then(&MAIL, "")).await?;
        flow.sleep(20 * A_SECOND).await?;
        flow.child(&BOOK_ALOUD, "quick", &"Ritz".into()).await
    });
    assert_eq!(
        end(cluster).1,
        "Done, though the code gave up waiting (1): step 2 `post/mail`. \
         May have been reversed by a loser's undo (1): step 0 `home/book-aloud`."
    );
}

#[test]
fn a_spawned_child_that_computes_a_losers_key_is_named_though_it_is_never_joined() {
    let cluster = begin(|flow, ()| async move {
        flow.spawn(&BOOK_ALOUD, "quick", &"Ritz".into()).await?;
        flow.timeout(A_SECOND, hold(&flow, "ritz").then(&MAIL, "")).await.map(drop)
    });
    let (is_held, named) = end(cluster);
    assert!(is_held || named.contains("book-aloud"), "the child is not named");
}

#[test]
fn a_winner_with_other_keys_is_not_named_though_the_loser_has_computed_its_key() {
    let cluster = begin(|flow, ()| async move {
        flow.timeout(A_SECOND, flow.child(&BOOK_ALOUD, "slow", &"RITZ".into())).await?;
        flow.child(&BOOK_ALOUD, "quick", &"Savoy".into()).await
    });
    assert_eq!(end(cluster), (false, String::new()));
}

/// To the parent this looks like the next story, until the child has ended.
#[test]
fn a_child_that_computes_the_key_of_a_stuck_loser_waits_for_its_undo() {
    let cluster = begin(|flow, ()| async move {
        flow.timeout(A_SECOND, hold(&flow, "ritz").then(&MAIL, "")).await?;
        flow.child(&BOOK_ALOUD, "quick", &"Ritz".into()).await
    });
    assert_eq!(end(cluster), (true, "Done, though the code gave up waiting (1): step 1 `post/mail`.".into()));
}

#[test]
#[should_panic(expected = "the child has not begun")] // Known issue: journal/bugs/child-waits-for-stuck-loser.md
fn a_child_that_computes_another_key_does_not_wait_for_a_stuck_loser() {
    let mut cluster = begin(|flow, ()| async move {
        flow.timeout(A_SECOND, hold(&flow, "ritz").then(&MAIL, "")).await?;
        flow.child(&BOOK_ALOUD, "quick", &"Savoy".into()).await
    });
    cluster.run_for(2 * SECOND);
    assert!(cluster.table("hotel", &ROOMS).unwrap().contains_key("savoy"), "the child has not begun");
}
