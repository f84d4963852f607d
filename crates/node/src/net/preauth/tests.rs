//! A room's limits, in virtual time.

use std::{
    future::{pending, ready},
    sync::Arc,
    time::Duration,
};

use futures_util::FutureExt;
use tokio::{
    task::{JoinSet, yield_now},
    time::{Instant, sleep},
};

use super::{
    Holding, Room, Visit,
    budget::{BURST, PRICE, cpu_time},
    patience::{LONG, MEMORY, SHORT},
    room::ROOM_BYTES,
};

const PLACES: usize = 32;

fn is_present(visit: &Visit) -> bool {
    visit.run(pending::<()>()).now_or_never().is_none()
}

async fn compute(time: Duration) {
    let until = cpu_time() + time;
    while cpu_time() < until {}
    yield_now().await;
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_to_a_full_room_takes_a_place_that_comes_free_or_else_the_oldest_once_its_grace_is_over() {
    let (room, began) = (Room::new(2), Instant::now());
    let (first, honest) = (room.enter(), room.enter());
    tokio::join!(room.wait_for_place(), async { honest.prove() });
    let second = room.enter();
    assert!(is_present(&first) && began.elapsed().is_zero());

    room.wait_for_place().await;
    let third = room.enter();
    assert_eq!(began.elapsed(), LONG);
    assert_eq!([first, second, third].each_ref().map(is_present), [false, true, true]);
}

/// Lets in three rooms' worth, who each stay that long. Says how many were not turned out, and when the last got in.
async fn let_in(room: &Arc<Room>, stay: Duration, is_honest: bool) -> (usize, Duration) {
    let (began, mut visits) = (Instant::now(), JoinSet::new());
    for _ in 0..3 * PLACES {
        room.wait_for_place().await;
        let visit = room.enter();
        visits.spawn(async move { visit.run(sleep(stay).map(|()| is_honest.then(|| visit.prove()))).await });
    }
    let waited = began.elapsed();
    (visits.join_all().await.iter().flatten().count(), waited)
}

#[tokio::test(start_paused = true)]
async fn a_slow_crowd_waits_its_turn_and_a_flood_gets_that_patience_only_once() {
    let (room, slow) = (Room::new(PLACES), LONG - SHORT / 2);
    assert_eq!(let_in(&room, slow, true).await.0, 3 * PLACES);

    // One flood leaves just before it would be turned out, and the other never does.
    for stay in [slow, 2 * LONG] {
        let (_, waited) = let_in(&room, stay, false).await;
        assert!(waited < LONG + 2 * SHORT, "it held the door for {waited:?}");
        sleep(MEMORY).await;
        assert_eq!(let_in(&room, slow, true).await.0, 3 * PLACES);
    }
}

#[tokio::test]
async fn whoever_holds_most_is_turned_out_when_the_bytes_run_short() {
    let room = Room::new(3);
    let visits = [room.enter(), room.enter(), room.enter()];
    visits[0].hold(Holding::Frames, 100);
    visits[1].hold(Holding::Frames, ROOM_BYTES - 100);
    assert!(visits.iter().all(is_present));
    visits[2].hold(Holding::Frames, 1);
    assert_eq!(visits.each_ref().map(is_present), [true, false, true]);
}

#[tokio::test(start_paused = true)]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
async fn strangers_wait_for_the_time_that_they_use_and_those_who_prove_themselves_use_none() {
    for is_honest in [true, false] {
        let (room, began) = (Room::new(1), Instant::now());
        let mut ran_out = Box::pin(room.budget.ran_out());
        assert!((&mut ran_out).now_or_never().is_none());
        for _ in 0..12 {
            let visit = room.enter();
            let work = compute(BURST / 10).map(|()| is_honest.then(|| visit.prove()));
            visit.run(work).await;
        }
        room.enter().run(ready(())).await;
        assert!(if is_honest { began.elapsed().is_zero() } else { began.elapsed() >= BURST / 5 * PRICE });
        assert_eq!(ran_out.now_or_never().is_none(), is_honest);
    }
}
