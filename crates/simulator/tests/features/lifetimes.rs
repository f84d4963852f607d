//! A table whose rows are deleted once they have gone unwritten for its lifetime.

use std::time::Duration;

use tidewater_protocol::{Application, Growth, Handler, NodeId, Response, SECOND, Settings, Table, Until, Workflow};
use tidewater_simulator::{Cluster, value};

use crate::stage;

const LIFETIME: u64 = 80;

static VISITS: Table<u32> = Table::new("visits").with_lifetime(Duration::from_secs(LIFETIME));
/// The same rows, as a build without the lifetime declares them.
static LASTING_VISITS: Table<u32> = Table::new("visits");
static NOTES: Table<u32> = Table::nested("notes").with_lifetime(Duration::from_secs(LIFETIME));
static GUESTS: Table<u32> = Table::new("guests");

static VISIT: Workflow<(String, bool), u32> = Workflow::new("home", "visit");
static COUNT: Handler<bool, u32> = Handler::new("desk", "count", |state, lasts| {
    let (table, key) = (if lasts { &LASTING_VISITS } else { &VISITS }, state.key());
    let visits = state.get(table, key).unwrap_or(0) + 1;
    state.put(table, key, &visits);
    state.put(&GUESTS, key, &visits);
    state.put(&NOTES, "last", &visits);
    Ok(state.get(table, key).expect("it has just been written"))
});

fn start() -> Cluster {
    let application = Application::new()
        .handler(&COUNT)
        .workflow(&VISIT, |flow, (guest, lasts)| async move { flow.call(&COUNT, &guest, &lasts).await });
    stage::start(application, Settings::default())
}

/// Gives how many visits the desk remembers, with this one.
fn visit(cluster: &mut Cluster, guest: &str, lasts: bool) -> u32 {
    let id = format!("{guest}-{}", cluster.now());
    match cluster.insist(&VISIT.start(cluster.layout(), &id, &(guest.into(), lasts), Until::Ended)) {
        Ok(Response::Ended { outcome: Ok(visits), .. }) => value::decode(&visits).unwrap(),
        other => panic!("{other:?}"),
    }
}

fn names(cluster: &mut Cluster, table: &Table<u32>) -> Vec<String> {
    cluster.table("desk", table).unwrap().into_keys().collect()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_row_is_kept_for_the_lifetime_from_its_last_write_and_deleted_soon_after() {
    let mut cluster = start();
    // The shard is older than the lifetime before it has any such row.
    cluster.run_for(2 * LIFETIME * SECOND);
    ["ada", "bob", "cyd"].into_iter().for_each(|guest| assert_eq!(visit(&mut cluster, guest, false), 1));
    cluster.run_for((LIFETIME - 1) * SECOND);
    assert_eq!(names(&mut cluster, &VISITS), ["ada", "bob", "cyd"]);
    assert_eq!([visit(&mut cluster, "bob", false), visit(&mut cluster, "cyd", true)], [2, 2]);

    cluster.run_for((LIFETIME / 8 + 5) * SECOND);
    assert_eq!(names(&mut cluster, &VISITS), ["bob", "cyd"]);
    cluster.run_for(LIFETIME * SECOND);
    assert_eq!(names(&mut cluster, &VISITS), ["cyd"]);
    assert!(names(&mut cluster, &NOTES).is_empty());
    assert_eq!(names(&mut cluster, &GUESTS), ["ada", "bob", "cyd"]);
    assert_eq!(visit(&mut cluster, "ada", false), 1);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn rows_expire_on_both_sides_of_a_split_and_after_a_power_cut_though_nothing_writes_again() {
    let mut cluster = start();
    (0..20).for_each(|guest| _ = visit(&mut cluster, &format!("guest-{guest}"), false));
    cluster.run_for(LIFETIME / 2 * SECOND);
    cluster.grow(&Growth { shards: [("desk".into(), 2)].into(), ..Growth::default() }, NodeId(0)).unwrap();
    cluster.run_for(LIFETIME / 4 * SECOND);
    stage::cut_power(&mut cluster);
    cluster.run_for((LIFETIME / 4 - 2) * SECOND);
    assert_eq!(names(&mut cluster, &VISITS).len(), 20);

    cluster.run_for(LIFETIME / 2 * SECOND);
    assert!(names(&mut cluster, &VISITS).is_empty());
    assert_eq!(names(&mut cluster, &GUESTS).len(), 20);
}
