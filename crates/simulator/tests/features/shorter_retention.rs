//! A shorter retention frees space at once, as an operator with a full disk needs.

use tidewater_protocol::{Application, Flow, Response, SECOND, Settings, Until, Workflow};

use crate::stage::{self, Role};

static VISIT: Workflow<(), ()> = Workflow::new("home", "visit");

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shorter_retention_does_not_wait_for_the_pass_that_the_longer_one_set() {
    let settings = Settings { retention: 400 * SECOND, is_retention_given: true, ..Settings::default() };
    let mut cluster = stage::start(Application::new().workflow(&VISIT, |_: Flow, ()| async { Ok(()) }), settings);
    let [first, second] = ["first", "second"].map(|id| Role(VISIT, id));
    first.start(&mut cluster, &());
    cluster.run_for(200 * SECOND);
    second.start(&mut cluster, &());
    // The pass that finds the first ending sets the next one for 50 s later.
    while first.poll(&mut cluster) != Response::NotFound {
        cluster.run_for(SECOND);
    }
    assert_ne!(second.poll(&mut cluster), Response::NotFound);

    cluster.set_retention(100 * SECOND, true);
    stage::cut_power(&mut cluster);
    cluster.run_for(15 * SECOND);
    assert_eq!(second.poll(&mut cluster), Response::NotFound);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shorter_retention_frees_over_ten_thousand_runs_a_second() {
    let settings = Settings { retention: 400 * SECOND, is_retention_given: true, trace: false, ..Settings::default() };
    let mut cluster = stage::start(Application::new().workflow(&VISIT, |_: Flow, ()| async { Ok(()) }), settings);
    let (ids, layout) = (Vec::from_iter((0..20_000).map(|id| format!("{id:05}"))), cluster.layout().clone());
    let starts = Vec::from_iter(ids.iter().map(|id| VISIT.start(&layout, id, &(), Until::Ended)));
    starts.chunks(200).for_each(|starts| _ = cluster.ask_all(starts));
    cluster.run_for(100 * SECOND);

    cluster.set_retention(20 * SECOND, true);
    stage::cut_power(&mut cluster);
    let [first, last] = ["00000", "19999"].map(|id| Role(VISIT, id));
    assert_ne!(last.poll(&mut cluster), Response::NotFound);
    while first.poll(&mut cluster) != Response::NotFound {
        cluster.run_for(SECOND / 10);
    }
    cluster.run_for(2 * SECOND);
    assert_eq!(last.poll(&mut cluster), Response::NotFound);
}
