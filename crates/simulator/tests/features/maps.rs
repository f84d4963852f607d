//! One step for each of many items.

use tidewater_protocol::{
    Application, Failure, Flow, Handler, MILLISECOND, MapOptions, RunOrder, SECOND, Settings, Table, Workflow,
};
use tidewater_simulator::{Cluster, Reshaped, generated::GeneratedMaps, sweep};

use crate::stage::{self, Role};

/// The number of items, their concurrency, and the bytes of each step's result or of its failure's reason.
type Plan = (usize, u32, usize);

/// Gives the index and the reason of each failure, cut short.
static BATCH: Role<Plan, Vec<(usize, String)>> = Role(Workflow::new("home", "batch"), "night");
static DONE: Table<u32> = Table::new("done");
/// Refuses one item in seven.
static WORK: Handler<(usize, usize), String> = Handler::new("floor", "work", |state, (index, bytes)| {
    if index % 7 == 3 {
        return Err(Failure::new(format!("no {index}{}", " ".repeat(bytes))));
    }
    let before = state.get(&DONE, state.key()).unwrap_or(0);
    state.put(&DONE, state.key(), &(before + 1));
    Ok("x".repeat(bytes))
});

async fn batch(flow: Flow, (count, concurrency, bytes): Plan) -> Result<Vec<(usize, String)>, Failure> {
    let items = Vec::from_iter((0..count).map(|index| (index, bytes)));
    let failed =
        flow.map_by_key(&WORK, &items, |item| item.0.to_string(), MapOptions::concurrency(concurrency)).await?;
    Ok(failed.iter().map(|it| (it.index, it.failure.reason().trim_end().chars().take(22).collect())).collect())
}

fn start(plan: Plan) -> Cluster {
    let mut cluster = stage::start(Application::new().workflow(&BATCH.0, batch).handler(&WORK), Settings::default());
    // Its shards have yet to elect their leaders.
    cluster.run_for(SECOND);
    BATCH.start(&mut cluster, &plan);
    cluster
}

/// How many items have been done. None may have been done twice.
fn done(cluster: &mut Cluster) -> usize {
    let rows = cluster.table("floor", &DONE).unwrap();
    assert!(rows.values().all(|&times| times == 1));
    rows.len()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_map_of_more_items_than_a_run_may_have_steps_does_each_once_through_a_power_cut() {
    let mut cluster = start((14_000, 50, 0));
    cluster.run_for(SECOND);
    assert!((1..6_000).contains(&done(&mut cluster)), "a shard takes 4,000 items a second");
    stage::cut_power(&mut cluster);
    let expected = Vec::from_iter((3..14_000).step_by(7).map(|index| (index, format!("no {index}"))));
    assert_eq!((BATCH.result(&mut cluster), done(&mut cluster)), (Ok(expected), 12_000));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn failures_that_would_fill_the_journal_lose_their_reasons_and_are_all_named() {
    let failed = BATCH.result(&mut start((2_100, 50, 3_000))).unwrap();
    assert_eq!(Vec::from_iter(failed.iter().map(|it| it.0)), Vec::from_iter((3..2_100).step_by(7)));
    assert!(failed.iter().all(|(_, reason)| reason == "its reason is left out"), "{failed:?}");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_cancelled_map_begins_no_more_items_and_its_run_says_that_work_stands() {
    let mut cluster = start((10_000, 10, 0));
    cluster.run_for(200 * MILLISECOND);
    BATCH.order(&mut cluster, RunOrder::Cancel);
    let (failure, at_the_end) = (BATCH.result(&mut cluster).unwrap_err(), done(&mut cluster));
    assert!(failure.is_cancelled() && failure.is_in_doubt(), "{failure:?}");
    cluster.run_for(5 * SECOND);
    assert!((1..2_000).contains(&at_the_end) && done(&mut cluster) == at_the_end);
}

#[test]
fn a_map_of_no_items_succeeds_and_one_past_a_limit_fails_before_any_item() {
    assert_eq!(BATCH.result(&mut start((0, 1, 0))), Ok(vec![]));
    for concurrency in [0, 1_001] {
        let mut cluster = start((5, concurrency, 0));
        let failure = BATCH.result(&mut cluster).unwrap_err();
        assert!(failure.is_over_limit() && failure.reason().contains("needs one from 1 to 1000"), "{failure:?}");
        assert_eq!(done(&mut cluster), 0);
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn in_random_maps_no_item_runs_twice_and_a_success_has_run_them_all() {
    let Some(coverage) = sweep::<GeneratedMaps>(0..40) else { return };
    for rare in ["map with failures", "map stopped"] {
        assert!(coverage.count(rare) > 0, "no seed reached `{rare}`");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn random_maps_keep_every_promise_while_shards_split() {
    sweep::<Reshaped<GeneratedMaps>>(0..10);
}
