//! A room's limits, in virtual time.

use std::{
    future::{pending, ready},
    time::Duration,
};

use futures_util::FutureExt;
use tokio::{task::yield_now, time::Instant};

use super::{
    Room, Visit,
    budget::{BURST, PRICE, cpu_time},
    room::ROOM_BYTES,
};

const GRACE: Duration = Duration::from_secs(2);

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
    tokio::join!(room.wait_for_place(GRACE), async { honest.prove() });
    let second = room.enter();
    assert!(is_present(&first) && began.elapsed().is_zero());

    room.wait_for_place(GRACE).await;
    let third = room.enter();
    assert_eq!(began.elapsed(), GRACE);
    assert_eq!([first, second, third].each_ref().map(is_present), [false, true, true]);
}

#[tokio::test]
async fn whoever_holds_most_is_turned_out_when_the_bytes_run_short() {
    let room = Room::new(3);
    let visits = [room.enter(), room.enter(), room.enter()];
    visits[0].hold(100);
    visits[1].hold(ROOM_BYTES - 100);
    assert!(visits.iter().all(is_present));
    visits[2].hold(1);
    assert_eq!(visits.each_ref().map(is_present), [true, false, true]);
}

#[tokio::test(start_paused = true)]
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
