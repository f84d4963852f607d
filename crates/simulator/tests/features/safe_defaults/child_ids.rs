//! A child's id is derived from its parent's run, and nobody joins another's child by accident.

use std::time::Duration;

use tidewater_protocol::{Application, Failure, Flow, ListedCall, SECOND, Settings, Workflow, history::Search};
use tidewater_simulator::{Blueprint, Cluster};

use super::linked_and_in_a_worker;
use crate::{
    bank::{Bank, CHARGE},
    stage::{self, Role},
};

const BATCH: Workflow<u32, ()> = Workflow::new("home", "batch");
/// Charges its input, and then sleeps for so many seconds.
static ITEM: Workflow<u32, ()> = Workflow::new("till", "item");

fn shop<F: Future<Output = Result<(), Failure>> + 'static>(batch: fn(Flow, u32) -> F, bank: &Bank) -> Application {
    async fn item(flow: Flow, number: u32) -> Result<(), Failure> {
        flow.call(&CHARGE, "ada", &number).await?;
        flow.sleep(Duration::from_secs(number.into())).await
    }
    Application::new().workflow(&BATCH, batch).workflow(&ITEM, item).effect(&CHARGE, bank.clone())
}

fn run(cluster: &mut Cluster, id: &'static str, input: u32) -> Result<(), Failure> {
    Role(BATCH, id).start(cluster, &input);
    Role(BATCH, id).result(cluster)
}

/// Continues so many times.
async fn derived(flow: Flow, runs_left: u32) -> Result<(), Failure> {
    flow.child(&ITEM, None, &3).await?;
    flow.spawn(&ITEM, None, &3).await?;
    if runs_left > 0 { flow.continue_as(&BATCH, &(runs_left - 1)).await } else { Ok(()) }
}

#[test]
fn each_run_and_each_successor_has_children_of_its_own_which_a_replay_finds_again() {
    linked_and_in_a_worker(|start| {
        let bank = Bank::default();
        let mut cluster = start(shop(derived, &bank));
        Role(BATCH, "monday").start(&mut cluster, &2);
        cluster.run_for(5 * SECOND);
        stage::cut_power(&mut cluster);
        assert_eq!((run(&mut cluster, "monday", 2), run(&mut cluster, "tuesday", 0)), (Ok(()), Ok(())));
        cluster.run_for(SECOND);
        assert_eq!(bank.charges().len(), 8);
    });
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_child_that_another_run_began_is_refused_whether_it_runs_sleeps_or_has_ended() {
    async fn named(flow: Flow, _: u32) -> Result<(), Failure> {
        flow.spawn(&ITEM, "item-20", &20).await?;
        flow.child(&ITEM, "item-20", &20).await
    }
    linked_and_in_a_worker(|start| {
        let bank = Bank::default();
        let mut cluster = start(shop(named, &bank));
        Role(BATCH, "monday").start(&mut cluster, &0);
        cluster.run_for(SECOND / 10);
        for id in ["tuesday", "wednesday", "thursday"] {
            let failure = run(&mut cluster, id, 0).unwrap_err();
            assert!(failure.reason().contains("this run did not start") && !failure.is_in_doubt(), "{failure:?}");
            cluster.run_for(15 * SECOND);
        }
        assert_eq!((run(&mut cluster, "monday", 0), bank.charges()), (Ok(()), vec![20]));
    });
}

#[test]
fn a_run_that_asks_to_join_shares_the_child() {
    async fn joining(flow: Flow, _: u32) -> Result<(), Failure> {
        flow.joining().child(&ITEM, "item-1", &1).await
    }
    linked_and_in_a_worker(|start| {
        let bank = Bank::default();
        let mut cluster = start(shop(joining, &bank));
        assert_eq!((run(&mut cluster, "monday", 0), run(&mut cluster, "tuesday", 0)), (Ok(()), Ok(())));
        assert_eq!(bank.charges(), [1]);
    });
}

#[test]
fn a_run_that_has_joined_goes_on_waiting_under_code_that_does_not_ask_to() {
    async fn batch<const ASKS: bool>(flow: Flow, _: u32) -> Result<(), Failure> {
        let flow = if ASKS { flow.joining() } else { flow };
        flow.child(&ITEM, "item-30", &30).await
    }
    for wait in [SECOND / 10, 10 * SECOND] {
        let bank = Bank::default();
        let mut cluster = stage::start(shop(batch::<true>, &bank), Settings::default());
        cluster.run_for(5 * SECOND);
        ["monday", "tuesday"].into_iter().for_each(|id| _ = Role(BATCH, id).start(&mut cluster, &0));
        cluster.run_for(wait);
        super::deploy(&mut cluster, shop(batch::<false>, &bank));
        assert_eq!((run(&mut cluster, "monday", 0), run(&mut cluster, "tuesday", 0)), (Ok(()), Ok(())));
    }
}

#[test]
fn a_parent_that_runs_anew_after_a_restore_finds_the_charges_that_are_listed_for_its_children() {
    let bank = Bank::default();
    let mut cluster = stage::start(shop(derived, &bank), Settings::default());
    let backup = cluster.back_up(|_| ()).unwrap();
    run(&mut cluster, "monday", 1).unwrap();
    cluster.run_for(10 * SECOND);

    let mut restoration = cluster.restoration(&backup, []);
    for child in cluster.search(&Search::ended()).unwrap().iter().filter(|run| run.workflow == "till/item") {
        let call = ListedCall { effect: "bank/charge", input: "3", ..ListedCall::default() };
        restoration.list_call(("till/item", &child.id), call).unwrap();
    }
    let blueprint = stage::blueprint(shop(derived, &bank), Settings::default());
    let mut cluster =
        Cluster::restore(Blueprint { layout: cluster.layout().clone(), ..blueprint }, &backup, &restoration);
    run(&mut cluster, "monday", 1).unwrap();
    cluster.run_for(10 * SECOND);
    assert_eq!(bank.charges().len(), 4);
}
