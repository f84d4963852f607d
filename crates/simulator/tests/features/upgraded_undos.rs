//! An undo is given what its step was given, though the next build has added a field to that input, or removed one.

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Counter, Failure, Flow, Handler, Removed, RunOrder, RunState, SECOND, Settings, ShardId, Value,
    Workflow,
};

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

#[derive(PartialEq, Serialize, Deserialize)]
struct Newest {
    night: String,
    #[serde(default, skip_serializing)]
    beds: Removed,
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
static NEWEST_HOLD: Handler<Newest, bool> = Handler::new("lodge", "hold", |_, _| unreachable!());
static NEWEST_RELEASE: Handler<Newest, ()> = Handler::new("lodge", "release", |_, _| unreachable!());

async fn one_bed(flow: Flow, _guests: u64) -> Result<(), Failure> {
    flow.call(&OLD_HOLD, "friday", &Old { night: "friday".into() }).undo_with(&OLD_RELEASE).await?;
    flow.sleep(std::time::Duration::MAX).await
}

async fn a_bed_each(flow: Flow, guests: u64) -> Result<(), Failure> {
    flow.call(&HOLD, "friday", &New { night: "friday".into(), beds: Some(guests) }).undo_with(&RELEASE).await?;
    flow.sleep(std::time::Duration::MAX).await
}

async fn one_bed_again(flow: Flow, _guests: u64) -> Result<(), Failure> {
    let stay = Newest { night: "friday".into(), beds: Removed };
    flow.call(&NEWEST_HOLD, "friday", &stay).undo_with(&NEWEST_RELEASE).await?;
    flow.sleep(std::time::Duration::MAX).await
}

async fn hold_and_name<Stay: Value>(
    flow: Flow,
    hold: &Handler<Stay, bool>,
    release: &Handler<Stay, ()>,
    stay: Stay,
) -> Result<(), Failure> {
    flow.call(hold, "friday", &stay).await?;
    flow.undo_with(release, "friday", &stay);
    flow.sleep(std::time::Duration::MAX).await
}

#[derive(Clone, Copy)]
enum Build {
    Old,
    New,
    Newest,
    NewWithNamedUndo,
    NewestWithNamedUndo,
}

fn build(build: Build) -> Application {
    let desk = match build {
        Build::Old => Application::new().workflow(&BOOK, one_bed),
        Build::New => Application::new().workflow(&BOOK, a_bed_each),
        Build::Newest => Application::new().workflow(&BOOK, one_bed_again),
        Build::NewWithNamedUndo => Application::new().workflow(&BOOK, |flow, guests| {
            hold_and_name(flow, &HOLD, &RELEASE, New { night: "friday".into(), beds: Some(guests) })
        }),
        Build::NewestWithNamedUndo => Application::new().workflow(&BOOK, |flow, _| {
            hold_and_name(flow, &NEWEST_HOLD, &NEWEST_RELEASE, Newest { night: "friday".into(), beds: Removed })
        }),
    };
    desk.handler(&HOLD).handler(&RELEASE).handler(&TAKEN)
}

/// Three guests book under one build and cancel under another, or under the first again if that one pauses their run.
/// Gives whether it did, and the beds that are taken before and after the cancellation.
fn beds_taken(first: Build, second: Build, is_lodge_down: bool) -> (bool, [i64; 2]) {
    let (mut cluster, booking) = (stage::start(build(first), Settings::default()), Role(BOOK, "ada"));
    cluster.run_for(3 * SECOND);
    cluster.members(LODGE).into_iter().filter(|_| is_lodge_down).for_each(|node| cluster.crash(node));
    booking.start(&mut cluster, &3);
    cluster.run_for(SECOND);
    let mut is_paused_by = |next| {
        cluster.deploy(build(next));
        stage::cut_power(&mut cluster);
        cluster.run_for(5 * SECOND);
        matches!(booking.describe(&mut cluster).state, RunState::Paused { why } if why.contains("another input"))
    };
    let was_paused = is_paused_by(second);
    assert!(!was_paused || !is_paused_by(first));

    let before = cluster.query(&TAKEN, "friday", &"friday".into()).unwrap().unwrap();
    booking.order(&mut cluster, RunOrder::Cancel);
    assert!(booking.result(&mut cluster).unwrap_err().is_cancelled());
    (was_paused, [before, cluster.query(&TAKEN, "friday", &"friday".into()).unwrap().unwrap()])
}

#[test]
fn a_build_that_fills_a_new_field_with_no_patch_pauses_the_run_so_that_its_undo_gives_back_no_more() {
    for is_lodge_down in [false, true] {
        assert_eq!(beds_taken(Build::Old, Build::New, is_lodge_down), (true, [1, 0]));
    }
}

#[test]
fn a_build_that_lacks_a_filled_field_pauses_the_run_so_that_its_undo_gives_back_no_less() {
    for is_lodge_down in [false, true] {
        assert_eq!(beds_taken(Build::New, Build::Old, is_lodge_down), (true, [3, 0]));
    }
}

#[test]
fn an_undo_is_given_a_field_that_its_step_had_though_the_next_build_has_removed_it() {
    assert_eq!(beds_taken(Build::New, Build::Newest, false), (false, [3, 0]));
}

/// Its home cannot know whether the first copy arrived, so every copy must be the same.
#[test]
fn a_step_that_is_sent_again_by_another_build_has_its_first_input_too() {
    assert_eq!(beds_taken(Build::New, Build::Newest, true), (false, [3, 0]));
}

/// While the lodge is down, the first build never gets to name the undo.
#[test]
fn a_named_undo_is_given_a_field_that_the_next_build_has_removed() {
    for is_lodge_down in [false, true] {
        assert_eq!(beds_taken(Build::NewWithNamedUndo, Build::NewestWithNamedUndo, is_lodge_down), (false, [3, 0]));
    }
}
