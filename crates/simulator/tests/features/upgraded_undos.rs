//! An undo is given what its step was given, though the next build would have filled a new field in.

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Application, Counter, Failure, Flow, Handler, RunOrder, SECOND, Settings, ShardId, Workflow};

use crate::stage::{self, Role};

#[derive(PartialEq, Serialize, Deserialize)]
struct Old {
    night: String,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct New {
    night: String,
    beds: Option<u64>,
}

const LODGE: ShardId = ShardId(2);
static BOOK: Workflow<u64, ()> = Workflow::new("desk", "book");
static BEDS: Counter = Counter::new("beds");

static HOLD: Handler<New, bool> =
    Handler::new("lodge", "hold", |state, stay| Ok(state.take(&BEDS, &stay.night, stay.beds.unwrap_or(1), 10)));
static RELEASE: Handler<New, ()> = Handler::new("lodge", "release", |state, stay| {
    state.give_back(&BEDS, &stay.night, stay.beds.unwrap_or(1));
    Ok(())
});
static TAKEN: Handler<String, i64> = Handler::new("lodge", "taken", |state, night| Ok(state.used(&BEDS, &night)));

// Only the workflow differs between the builds, as when the lodge's leader is upgraded first.
static OLD_HOLD: Handler<Old, bool> = Handler::new("lodge", "hold", |_, _| unreachable!());
static OLD_RELEASE: Handler<Old, ()> = Handler::new("lodge", "release", |_, _| unreachable!());

async fn one_bed(flow: Flow, _guests: u64) -> Result<(), Failure> {
    flow.call(&OLD_HOLD, "friday", &Old { night: "friday".into() }).undo_with(&OLD_RELEASE).await?;
    flow.sleep(std::time::Duration::MAX).await
}

async fn a_bed_each(flow: Flow, guests: u64) -> Result<(), Failure> {
    flow.call(&HOLD, "friday", &New { night: "friday".into(), beds: Some(guests) }).undo_with(&RELEASE).await?;
    flow.sleep(std::time::Duration::MAX).await
}

fn build(is_new: bool) -> Application {
    let desk = Application::new();
    let desk = if is_new { desk.workflow(&BOOK, a_bed_each) } else { desk.workflow(&BOOK, one_bed) };
    desk.handler(&HOLD).handler(&RELEASE).handler(&TAKEN)
}

/// Three guests book under one build and cancel under the other. Gives the beds that are taken before and after that.
fn beds_taken(begins_in_new: bool, is_lodge_down: bool) -> [i64; 2] {
    let (mut cluster, booking) = (stage::start(build(begins_in_new), Settings::default()), Role(BOOK, "ada"));
    cluster.run_for(3 * SECOND);
    cluster.members(LODGE).into_iter().filter(|_| is_lodge_down).for_each(|node| cluster.crash(node));
    booking.start(&mut cluster, &3);
    cluster.run_for(SECOND);
    cluster.deploy(build(!begins_in_new));
    stage::cut_power(&mut cluster);
    cluster.run_for(5 * SECOND);

    let before = cluster.query(&TAKEN, "friday", &"friday".into()).unwrap().unwrap();
    booking.order(&mut cluster, RunOrder::Cancel);
    assert!(booking.result(&mut cluster).unwrap_err().is_cancelled());
    [before, cluster.query(&TAKEN, "friday", &"friday".into()).unwrap().unwrap()]
}

#[test]
fn an_undo_gives_back_no_more_than_its_step_took_under_the_build_before() {
    assert_eq!(beds_taken(false, false), [1, 0]);
}

#[test]
fn and_no_less_if_the_upgrade_is_taken_back() {
    assert_eq!(beds_taken(true, false), [3, 0]);
}

/// Its home cannot know whether the first copy arrived, so every copy must be the same.
#[test]
fn a_step_that_is_sent_again_by_another_build_has_its_first_input_too() {
    assert_eq!([beds_taken(false, true), beds_taken(true, true)], [[1, 0], [3, 0]]);
}
