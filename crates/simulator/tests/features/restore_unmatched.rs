//! A call is listed under the random id of a child, which no run has again after the restore.

use std::sync::{Arc, Mutex};

use tidewater_protocol::{
    Application, Effect, Flow, Outside, Request, Response, RunState, Settings, ShardRequest, UNMATCHED_LABEL, Unclear,
    Workflow, history::Search,
};
use tidewater_simulator::{Blueprint, Cluster};

use crate::stage::{self, Role};

/// Its input says whether its child's id is random.
static BASKET: Workflow<bool, String> = Workflow::new("home", "basket");
static ORDER: Workflow<(), ()> = Workflow::new("home", "order");
static CHARGE: Effect<u32, (), ()> = Effect::new("bank", "charge", |_, _, ()| Ok(()));

#[derive(Clone, Default)]
struct Bank(Arc<Mutex<u32>>);

impl Outside<u32, ()> for Bank {
    async fn call(&self, _: u32) -> Result<(), Unclear> {
        *self.0.lock().unwrap() += 1;
        Ok(())
    }

    async fn resolve(&self, _: u32) -> Result<(), Unclear> {
        Ok(())
    }
}

fn shop(bank: &Bank) -> Application {
    let basket = |flow: Flow, is_random| async move {
        let id = if is_random { flow.random().await.to_string() } else { flow.id().to_owned() };
        flow.child(&ORDER, &id, &()).await?;
        Ok(id)
    };
    let order = |flow: Flow, ()| async move { flow.call(&CHARGE, flow.id(), &100).await };
    Application::new().workflow(&BASKET, basket).workflow(&ORDER, order).effect(&CHARGE, bank.clone())
}

/// The basket with the id `lost` is charged and lost. Gives the restored cluster, and the listed id.
fn restore_after_losing(lost: &'static str, is_random: bool, bank: &Bank) -> (Cluster, String) {
    let mut old = stage::start(shop(bank), Settings::default());
    let backup = old.back_up(|_| ()).unwrap();
    Role(BASKET, lost).start(&mut old, &is_random);
    let id = Role(BASKET, lost).result(&mut old).unwrap();
    let mut restoration = old.restoration(&backup, std::iter::empty());
    restoration.doubt_call(("home/order", &id), "bank/charge", "100").unwrap();
    let blueprint =
        Blueprint { seed: 2, layout: old.layout().clone(), ..stage::blueprint(shop(bank), Settings::default()) };
    (Cluster::restore(blueprint, &backup, &restoration), id)
}

fn ids_found(cluster: &mut Cluster, search: Search) -> Vec<String> {
    let home = cluster.layout().service("home").unwrap().shards[0];
    let page = cluster.insist(&Request::Shard(home, ShardRequest::List(search.into())));
    let Ok(Response::Runs { runs, .. }) = page else { panic!("{page:?}") };
    let names_the_call = |state: &RunState| match state {
        RunState::Ended { failure: Some(failure) } => failure.reason().contains("`bank/charge` with 100"),
        _ => false,
    };
    runs.into_iter().filter(|run| names_the_call(&run.state)).map(|run| run.id).collect()
}

#[test]
fn a_listed_call_is_named_until_a_run_takes_its_id() {
    let unmatched =
        || Search { labels: vec![(UNMATCHED_LABEL.0.into(), UNMATCHED_LABEL.1.into())], ..Search::default() };
    for is_random in [true, false] {
        let (mut cluster, id) = restore_after_losing("ada", is_random, &Bank::default());
        assert_eq!(ids_found(&mut cluster, unmatched()), [id.as_str()]);
        assert!(ids_found(&mut cluster, Search::default()).is_empty());
        Role(BASKET, "ada").start(&mut cluster, &is_random);
        Role(BASKET, "ada").result(&mut cluster).unwrap();
        assert_eq!(ids_found(&mut cluster, unmatched()).contains(&id), is_random);
    }
}

/// The two restores have the same backup and the same list. Ada must be charged after the first, and not after the second.
#[test]
#[should_panic(expected = "charges after ada's basket was lost")] // Known issue: journal/bugs/random-child-id.md
fn a_child_with_a_random_id_is_told_from_another_parents_child() {
    let mut ids = vec![];
    for (lost, charges) in [("bob", 2), ("ada", 1)] {
        let bank = Bank::default();
        let (mut cluster, id) = restore_after_losing(lost, true, &bank);
        ids.push(id);
        assert_eq!(ids.first(), ids.last());
        Role(BASKET, "ada").start(&mut cluster, &true);
        Role(BASKET, "ada").result(&mut cluster).unwrap();
        assert_eq!(*bank.0.lock().unwrap(), charges, "charges after {lost}'s basket was lost");
    }
}
