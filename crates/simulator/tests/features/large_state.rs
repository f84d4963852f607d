//! More waiting workflows than one message could hold, and more items than one step could.

use tidewater_protocol::{
    Application, Event, Failure, Flow, Handler, Pool, Response, SECOND, Settings, ShardId, Signal, Until, Workflow,
    message::MAX_MESSAGE_BYTES,
};

use crate::stage::{self, Role};

static HOARD: Workflow<String, usize> = Workflow::new("home", "hoard");
static GO: Signal<()> = Signal::new("go");
const HOME: ShardId = ShardId(1);
const INPUT_BYTES: usize = 60_000;

async fn hoard(flow: Flow, input: String) -> Result<usize, Failure> {
    flow.signal(&GO).await?;
    Ok(input.len())
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_follower_that_missed_more_waiting_workflows_than_fit_a_message_gets_them_all_and_keeps_them() {
    let settings = Settings { retained_log_bytes: 1 << 20, ..Settings::default() };
    let mut cluster = stage::start(Application::new().workflow(&HOARD, hoard), settings);
    let (first, input) = (Role(HOARD, "first"), "d".repeat(INPUT_BYTES));
    first.start(&mut cluster, &input);
    let (leader, absent) = (cluster.leader(HOME).unwrap(), cluster.followers(HOME)[0]);
    cluster.crash(absent);

    for batch in 0..=MAX_MESSAGE_BYTES / INPUT_BYTES / 100 {
        let start = |number| HOARD.start(cluster.layout(), &format!("{batch}-{number}"), &input, Until::Accepted);
        let starts: Vec<_> = (0..100).map(start).collect();
        assert!(cluster.ask_all(&starts).into_iter().all(|answer| answer == Some(Response::Running)));
    }
    // Two checkpoints later, the leader's log no longer reaches back.
    for id in ["second", "third", "last"] {
        Role(HOARD, id).start(&mut cluster, &input);
        cluster.run_for(6 * SECOND);
    }
    cluster.restart(absent);
    cluster.run_for(5 * SECOND);
    let is_install = |(node, event): (_, &Event)| node == absent && matches!(event, Event::SnapshotInstalled { .. });
    assert!(cluster.history().events(0).any(is_install));

    // The newcomer is needed for every commit now, and then has to read its copy back from its disk.
    cluster.kill(leader);
    assert_eq!(Role(HOARD, "last").poll(&mut cluster), Response::Running);
    stage::cut_power(&mut cluster);
    cluster.insist(&HOARD.signal(cluster.layout(), first.1, &GO, "go", &())).unwrap();
    assert_eq!(first.result(&mut cluster), Ok(INPUT_BYTES));
}

/// Each of these would take hours if its cost grew with the square of its items, or with their count before any limit.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_step_with_very_many_items_ends_at_once() {
    static SEATS: Pool = Pool::nested("seats");
    static SEAT_ALL: Workflow<u32, bool> = Workflow::new("home", "seat-all");
    static TAKE: Handler<u32, bool> = Handler::new("stadium", "take", |state, count| {
        if count == u32::MAX {
            return Ok(state.take_any(&SEATS, "final", count as usize, u32::MAX).is_some());
        }
        let seats = Vec::from_iter(1..=count);
        let has_taken = state.take_these(&SEATS, "final", &seats);
        state.put_back(&SEATS, "final", &seats);
        Ok(has_taken && state.take_any(&SEATS, "final", count as usize, count) == Some(seats))
    });
    let application = Application::new().workflow(&SEAT_ALL, |flow, count| flow.call(&TAKE, "", &count).into_future());
    let mut cluster = stage::start(application.handler(&TAKE), Settings::default());
    let mut seat = |id, count| {
        Role(SEAT_ALL, id).start(&mut cluster, &count);
        Role(SEAT_ALL, id).result(&mut cluster)
    };
    assert!(seat("everyone", u32::MAX).unwrap_err().is_over_limit());
    assert!(seat("too many", 1_000_000).unwrap_err().is_over_limit());
    assert_eq!(seat("many", 80_000), Ok(true));
}
