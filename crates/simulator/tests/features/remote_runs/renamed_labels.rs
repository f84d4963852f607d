//! A deploy renames the labels that a run has set.

use tidewater_protocol::history::Search;

use super::*;

async fn trip(flow: Flow, prefix: &str) -> Result<String, Failure> {
    (0..7).for_each(|number| flow.label(&format!("{prefix}{number}"), "set"));
    while flow.signal(&GO).await? > 0 {}
    flow.label("last", "set");
    Ok("done".into())
}

fn is_found_by(cluster: &mut Cluster, name: &str) -> bool {
    cluster.search(&Search { labels: vec![(name.into(), "set".into())], ..Search::default() }).unwrap().len() == 1
}

#[test]
fn a_run_is_found_by_its_new_labels_and_still_has_room_for_a_later_one() {
    let mut cluster = start(build(|flow, ()| trip(flow, "a")));
    ADA.start(&mut cluster, &());
    cluster.run_for(5 * SECOND);
    let builds =
        [build(|flow, ()| trip(flow, "b")), build(|flow, ()| trip(flow, "a")), build(|flow, ()| trip(flow, "c"))];
    for (number, (application, prefix)) in (1..).zip(builds.into_iter().zip(["b", "a", "c"])) {
        replace_workers(&mut cluster, application, prefix);
        go(&mut cluster, number);
        cluster.run_for(5 * SECOND);
        assert!((0..7).all(|number| is_found_by(&mut cluster, &format!("{prefix}{number}"))), "{prefix}");
    }
    go(&mut cluster, 0);
    assert_eq!(end(&mut cluster), Ok("done".into()));
    assert!(is_found_by(&mut cluster, "c0") && is_found_by(&mut cluster, "last"));
}
