//! A search for `restore:unmatched` names each listed id once, whichever shard a split has left it with.

use std::time::Duration;

use tidewater_protocol::{
    Application, Flow, Growth, NodeId, Request, Response, SECOND, Settings, ShardRequest, UNMATCHED_LABEL, Workflow,
    history::Search,
};
use tidewater_simulator::{Blueprint, Cluster};

use crate::stage::{self, Role};

static ORDER: Workflow<(), ()> = Workflow::new("home", "order");
const IDS: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];

/// An order stays in memory for as long as a split takes.
fn shop() -> Application {
    Application::new().workflow(&ORDER, |flow: Flow, ()| async move { flow.sleep(Duration::from_secs(4)).await })
}

fn grow(cluster: &mut Cluster, shards: usize) {
    cluster.grow(&Growth { shards: vec![("home".into(), shards)], ..Growth::default() }, NodeId(0)).unwrap();
    cluster.run_for(10 * SECOND);
}

/// The ids that are `running` stay behind in a split, and then expire. All ids are listed.
fn restore_after_a_split(running: &[&'static str]) -> Cluster {
    let mut old = stage::start(shop(), Settings { retention: 30 * SECOND, ..Settings::default() });
    old.run_for(3 * SECOND);
    running.iter().for_each(|id| drop(Role(ORDER, id).start(&mut old, &())));
    grow(&mut old, 4);
    old.run_for(60 * SECOND);
    let backup = old.back_up(|_| ()).unwrap();
    let mut restoration = old.restoration(&backup, std::iter::empty());
    restoration.doubt("home/order", IDS.into_iter()).unwrap();
    let blueprint =
        Blueprint { seed: 2, layout: old.layout().clone(), ..stage::blueprint(shop(), Settings::default()) };
    Cluster::restore(blueprint, &backup, &restoration)
}

fn unmatched(cluster: &mut Cluster, id: Option<&str>) -> Vec<String> {
    let labels = vec![(UNMATCHED_LABEL.0.into(), UNMATCHED_LABEL.1.into())];
    let (search, mut ids) = (Search { labels, id: id.map(String::from), limit: 100, ..Search::default() }, vec![]);
    for home in cluster.layout().service("home").unwrap().shards.clone() {
        let page = cluster.insist(&Request::Shard(home, ShardRequest::List(search.clone().into())));
        let Ok(Response::Runs { runs, next: None, .. }) = page else { panic!("{page:?}") };
        ids.extend(runs.into_iter().map(|run| run.id));
    }
    ids.sort();
    ids
}

fn assert_unmatched(cluster: &mut Cluster, expected: &[&str]) {
    assert_eq!(unmatched(cluster, None), expected);
    assert_eq!(IDS.map(|id| unmatched(cluster, Some(id))).concat(), expected, "by id");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn an_unmatched_id_is_named_although_it_stayed_behind_in_a_split() {
    let mut cluster = restore_after_a_split(&IDS[3..9]);
    assert_unmatched(&mut cluster, &IDS);
    IDS[..6].iter().for_each(|id| drop(Role(ORDER, id).start(&mut cluster, &())));
    assert_unmatched(&mut cluster, &IDS[6..]);
    grow(&mut cluster, 8);
    assert_unmatched(&mut cluster, &IDS[6..]);
}

#[test]
fn an_unmatched_id_is_found_by_its_id() {
    assert_unmatched(&mut restore_after_a_split(&[]), &IDS);
}
