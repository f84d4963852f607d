//! A failing external system, and runs that are stuck or paused, are hard to miss.

use tidewater_protocol::{
    Event,
    history::{Standing, StepOutcome::*},
};

use super::*;

fn states(cluster: &mut Cluster) -> Vec<(Standing, u64)> {
    activity(cluster, HOME)
        .runs
        .into_iter()
        .filter(|(_, runs)| *runs > 0)
        .map(|((_, state), runs)| (state, runs))
        .collect()
}

#[test]
fn a_failing_call_shows_at_once_with_its_cause_and_its_run_is_stuck_until_it_is_mended() {
    let (mut cluster, bank) = start(Settings::default());
    bank.0.store(u32::MAX, Relaxed);
    begin(&mut cluster, "one", vec![Buy(true)]);
    cluster.run_for(SECOND);
    let has_said =
        |cluster: &Cluster, is_it: fn(&Event) -> bool| cluster.history().events(0).any(|(_, event)| is_it(event));
    assert!(has_said(
        &cluster,
        |it| matches!(it, Event::CallsUnclear { effect, why, .. } if effect == "bank/pay" && why.contains("401"))
    ));
    let calls = activity(&mut cluster, BANK).effects[&PAY.id()].clone();
    assert_eq!(
        (calls.open, calls.failing, calls.answered, &*calls.last_error.unwrap().1),
        (1, 1, 0, "401 Unauthorized")
    );
    let (report, steps, _) = read(&mut cluster, "one");
    assert_eq!((report.why_stuck, [0, 1, 2].map(|step| steps[step].outcome)), (None, [Succeeded, UnderWay, UnderWay]));
    assert!(steps[1].attempts > 1 && steps[1].last_call_error.is_some());

    cluster.run_for(20 * SECOND);
    assert!(has_said(&cluster, |it| matches!(it, Event::Stuck { runs: 1, why, .. } if why.contains("401"))));
    assert_eq!(found(&mut cluster, Search { standing: Some(Standing::Stuck), ..Search::default() }), ["one"]);
    assert_eq!(states(&mut cluster), [(Standing::Stuck, 1)]);

    bank.0.store(0, Relaxed);
    Role(PLAN, "one").result(&mut cluster).unwrap();
    let calls = activity(&mut cluster, BANK).effects[&PAY.id()].clone();
    assert_eq!((calls.open, calls.answered, calls.last_error), (0, 1, None));
    assert_eq!(u64::from(read(&mut cluster, "one").1[1].attempts), calls.unclear + 1);
    assert_eq!(states(&mut cluster), [(Standing::Succeeded, 1)]);
}

#[test]
fn a_run_behind_a_dead_shard_is_stuck_and_one_that_sleeps_or_is_paused_is_counted_as_that() {
    let (mut cluster, _) = start(Settings::default());
    cluster.members(BANK).into_iter().for_each(|node| cluster.crash(node));
    for (id, task) in [("buyer", Buy(true)), ("sleeper", Listen), ("broken", label("", 1))] {
        begin(&mut cluster, id, vec![task]);
    }
    cluster.run_for(11 * SECOND);
    assert_eq!(states(&mut cluster), [(Standing::Sleeping, 1), (Standing::Stuck, 1), (Standing::Paused, 1)]);
    let troubled = activity(&mut cluster, HOME).troubled;
    assert_eq!([&troubled[0].id, &troubled[1].id], ["buyer", "broken"]);
    assert!(troubled[0].reason.contains("s for desk/note > bank/pay > desk/note"), "{troubled:?}");
}
