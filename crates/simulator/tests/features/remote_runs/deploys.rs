//! A run goes on under a build that fits it, and pauses only if there is none.

use super::*;

async fn trip(flow: Flow, (hotel, rooms): (&str, u32), build: &str) -> Result<String, Failure> {
    flow.call(&HOLD, hotel, &rooms).await?;
    flow.signal(&GO).await.map(|_| build.into())
}

fn old() -> Application {
    build(|flow, ()| trip(flow, ("ritz", 1), "old"))
}

/// The run waits for its signal, and its worker has forgotten it.
fn begun_under(application: Application) -> Cluster {
    let mut cluster = start(application);
    ADA.start(&mut cluster, &());
    cluster.run_for(SECOND / 2);
    cluster.disconnect_worker(cluster.workers()[0]);
    cluster
}

fn add_workers(cluster: &mut Cluster, application: Application, label: &str, count: usize) {
    cluster.deploy(application);
    (0..count).for_each(|_| _ = cluster.start_worker(label));
    cluster.run_for(SECOND);
}

#[test]
fn a_run_prefers_the_build_of_its_last_decision_even_under_a_new_leader() {
    let mut cluster = begun_under(old());
    add_workers(&mut cluster, build(|flow, ()| trip(flow, ("ritz", 1), "new")), "new", 8);
    stage::cut_power(&mut cluster);
    cluster.run_for(SECOND);
    go(&mut cluster, 0);
    assert_eq!(end(&mut cluster), Ok("old".into()));
}

#[test]
fn a_run_finds_the_one_worker_that_fits_among_others_of_its_own_label() {
    let mut cluster = begun_under(old());
    kill_workers(&mut cluster);
    add_workers(&mut cluster, build(|flow, ()| trip(flow, ("savoy", 1), "misfit")), "", 4);
    add_workers(&mut cluster, build(|flow, ()| trip(flow, ("ritz", 1), "fit")), "next", 1);
    go(&mut cluster, 0);
    assert_eq!((end(&mut cluster), holds(&mut cluster)), (Ok("fit".into()), r#"{"ritz": 1}"#.into()));
}

#[test]
fn a_run_that_no_worker_fits_pauses_with_the_reason_until_one_that_does_connects() {
    let changed = "its journal has a chain of `desk/hold`, but its code now gives that with another key, input or undo";
    let misfits = [
        (build(|flow, ()| trip(flow, ("savoy", 1), "new")), changed),
        (build(|flow, ()| trip(flow, ("ritz", 2), "new")), changed),
        (build(|_, ()| async { Ok("new".into()) }), "but its code now gives its end"),
        (build(|_, ()| async { std::panic::resume_unwind(Box::new("boom")) }), "panicked: boom"),
    ];
    for (misfit, expected) in misfits {
        let mut cluster = begun_under(old());
        kill_workers(&mut cluster);
        add_workers(&mut cluster, misfit, "new", 2);
        go(&mut cluster, 0);
        let why = why_paused(&mut cluster);
        assert!(why.contains(expected), "{why}");

        add_workers(&mut cluster, old(), "mended", 1);
        assert_eq!((ADA.result(&mut cluster), holds(&mut cluster)), (Ok("old".into()), r#"{"ritz": 1}"#.into()));
    }
}

fn patched() -> Application {
    build(|flow, ()| trip(flow.clone(), ("ritz", 1), if flow.patched("late") { "new side" } else { "old side" }))
}

#[test]
fn a_run_that_had_passed_the_place_of_a_patch_keeps_the_old_side() {
    let mut cluster = begun_under(old());
    kill_workers(&mut cluster);
    add_workers(&mut cluster, patched(), "new", 1);
    go(&mut cluster, 0);
    assert_eq!(end(&mut cluster), Ok("old side".into()));
}

#[test]
fn a_worker_from_before_a_patch_does_not_fit_a_run_that_took_it() {
    let mut cluster = begun_under(patched());
    kill_workers(&mut cluster);
    add_workers(&mut cluster, old(), "old", 1);
    go(&mut cluster, 0);
    assert_eq!(why_paused(&mut cluster), "its journal has patch `late`, but its code does not");
}
