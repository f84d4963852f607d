//! A row belongs to its step's key, so no answer depends on the number of shards.

mod changed_declarations;
mod cold;
mod deleted;
mod flat_to_nested;
mod nested;
mod other_keys;

use tidewater_protocol::{
    Application, Counter, Event, Failure, Growth, Handler, Layout, NodeId, Pool, Response, SECOND, ServicePlan,
    Settings, SplitStage, State, Table, Workflow,
};
use tidewater_simulator::{Blueprint, Cluster, Conditions, narration};

use crate::stage::Role;

/// The step's key, what to do, and the row's name.
type Errand = (String, String, String);

static VISIT: Workflow<Errand, Option<i64>> = Workflow::new("home", "visit");
static USE: Handler<Errand, Option<i64>> = Handler::new("lodge", "use", use_row::<false>);

const FLAT_RATES: Table<i64> = Table::new("rates");
const NESTED_RATES: Table<i64> = Table::nested("rates");

/// A put writes the number that follows it. There are ten beds and ten rooms.
fn use_row<const IS_NESTED: bool>(state: &mut State, (_, how, name): Errand) -> Result<Option<i64>, Failure> {
    let (rates, beds, rooms) = match IS_NESTED {
        true => (NESTED_RATES, Counter::nested("beds"), Pool::nested("rooms")),
        false => (FLAT_RATES, Counter::new("beds"), Pool::new("rooms")),
    };
    match how.as_str() {
        "get" => return Ok(state.get(&rates, &name)),
        "take" => return Ok(state.take(&beds, &name, 1, 10).then_some(1)),
        "used" => return Ok(Some(state.used(&beds, &name))),
        "take any" => return Ok(state.take_any(&rooms, &name, 1, 10).map(|rooms| rooms[0].into())),
        "take these" => return Ok(state.take_these(&rooms, &name, &[1]).then_some(1)),
        "taken" => return Ok(Some(state.taken(&rooms, &name) as i64)),
        "delete" => state.delete(&rates, &name),
        "give back" => state.give_back(&beds, &name, 1),
        "put back" => state.put_back(&rooms, &name, &[1]),
        put => state.put(&rates, &name, &put.strip_prefix("put ").unwrap().parse().unwrap()),
    }
    Ok(None)
}

fn lodge<const IS_NESTED: bool>() -> Application {
    Application::new()
        .workflow(&VISIT, |flow, errand| flow.call(&USE, &errand.0, &errand).into_future())
        .handler(&Handler::new("lodge", "use", use_row::<IS_NESTED>))
}

/// The first service has one shard, and the others so many.
fn blueprint(application: Application, shards: usize) -> Blueprint {
    let plan = |(number, name): (usize, &&str)| ServicePlan {
        name: name.to_string(),
        shards: if number == 0 { 1 } else { shards },
        nodes: 0,
        beside: None,
    };
    let services: Vec<_> = application.services().iter().enumerate().map(plan).collect();
    let layout = Layout::plan(&["a", "b", "c"].map(String::from), &services).unwrap().into();
    // Pages of a few rows.
    let settings = Settings { chunk_bytes: 512, ..Settings::default() };
    let (application, conditions) = (application.into(), Conditions::default());
    Blueprint { seed: 1, layout, application, settings, conditions, narration: narration() }
}

fn start(application: Application, shards: usize) -> Cluster {
    Cluster::start(blueprint(application, shards))
}

fn begin(cluster: &mut Cluster, key: &str, how: &str, name: &str) -> Role<Errand, Option<i64>> {
    let run = Role(VISIT, cluster.now().to_string().leak());
    assert_ne!(run.start(cluster, &(key.into(), how.into(), name.into())), Response::Conflict);
    run
}

fn visit(cluster: &mut Cluster, key: &str, how: &str, name: &str) -> Option<i64> {
    begin(cluster, key, how, name).result(cluster).unwrap()
}

fn ask(cluster: &mut Cluster, key: &str, how: &str, name: &str) -> Result<Option<i64>, Failure> {
    cluster.query(&USE, key, &(key.into(), how.into(), name.into())).unwrap()
}

/// Doubles a lodge's shards, and waits until the parents have dropped what they gave away.
fn split(cluster: &mut Cluster) {
    let (shards, seen) = (cluster.layout().service("lodge").unwrap().shards.len(), cluster.history().len());
    cluster.grow(&Growth { shards: [("lodge".into(), 2 * shards)].into(), ..Growth::default() }, NodeId(0)).unwrap();
    let serves = |(_, event): &(_, &Event)| matches!(event, Event::Split { stage: SplitStage::Serving, .. });
    assert!(cluster.run_until(60 * SECOND, |cluster| cluster.history().events(seen).filter(serves).count() == shards));
    cluster.run_for(20 * SECOND);
}

fn guests(count: usize) -> impl Iterator<Item = String> {
    (0..count).map(|guest| format!("guest-{guest}"))
}

/// Another key of the same slot.
fn twin_of(cluster: &Cluster, key: &str) -> String {
    let address = |key: &str| cluster.layout().address_of("lodge", key);
    guests(5_000).find(|guest| guest != key && address(guest) == address(key)).unwrap()
}
