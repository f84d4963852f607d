//! A shard that is written to, in each flush, several times as much as the usual batch of a split holds.

use tidewater_protocol::{
    Application, Event, Growth, Handler, MILLISECOND, NodeId, SECOND, Settings, SplitStage, Table, Until, Workflow,
    grown_shard_number,
};
use tidewater_simulator::Cluster;

use crate::stage;

static PAGES: Table<String> = Table::nested("pages");
static SUBMIT: Workflow<String, ()> = Workflow::new("home", "submit");
static FILE: Handler<String, ()> = Handler::new("archive", "file", |state, id| {
    state.put(&PAGES, &id, &"x".repeat(1_000));
    Ok(())
});

fn has_split(cluster: &Cluster) -> bool {
    cluster.history().events(0).any(|(_, event)| matches!(event, Event::Split { stage: SplitStage::Serving, .. }))
}

/// A page comes each millisecond, under the key that `key_of` gives for its id.
fn is_split_while_the_load_lasts(key_of: fn(&str) -> &str) {
    let application = Application::new()
        .handler(&FILE)
        .workflow(&SUBMIT, |flow, key| async move { flow.call(&FILE, &key, &flow.id().into()).await });
    let mut cluster = stage::start(application, Settings { chunk_bytes: 16 << 10, ..Settings::default() });
    cluster.run_for(3 * SECOND);
    let mut pages = 0;
    while pages % 100 > 0 || !has_split(&cluster) {
        assert!(pages < 8_000, "the split has not ended, after 7 s of load");
        if pages == 1_000 {
            cluster.grow(&Growth { shards: [("archive".into(), 2)].into(), ..Growth::default() }, NodeId(0)).unwrap();
        }
        let id = format!("{pages:05}");
        cluster.submit(NodeId(0), SUBMIT.start(cluster.layout(), &id, &key_of(&id).into(), Until::Accepted));
        cluster.run_for(MILLISECOND);
        pages += 1;
    }
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.table("archive", &PAGES).unwrap().len(), pages);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_split_gains_on_the_writers_of_all_keys() {
    is_split_while_the_load_lasts(|id| id);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_split_gains_on_the_writers_of_one_key_whether_that_moves_or_stays() {
    fn key_of<const SHARD: usize>(_: &str) -> &str {
        ["a", "b", "c", "d", "e", "f"].into_iter().find(|key| grown_shard_number(key, 1, 2) == SHARD).unwrap()
    }
    is_split_while_the_load_lasts(key_of::<0>);
    is_split_while_the_load_lasts(key_of::<1>);
}
