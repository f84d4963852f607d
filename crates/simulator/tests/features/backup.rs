//! Backups at chosen moments. Skylark's own simulation makes them at random ones.

use std::collections::{HashMap, HashSet};

use tidewater_protocol::{
    Application, BackupStep, Effect, Failure, Flow, Handler, Idempotent, MILLISECOND, Outside, OutsideKind, Request,
    Response, Restoration, SECOND, Settings, ShardId, ShardRequest, Signal, Unclear, Until, Workflow, codec,
};
use tidewater_simulator::{Backup, Blueprint, Cluster, Conditions, DiskCopy, Observation, Sighting, narration};

use crate::stage::{self, Role};

static PARENT: Workflow<(), String> = Workflow::new("orders", "parent");
static ORDER: Workflow<(), String> = Workflow::new("orders", "order");
static GO: Signal<()> = Signal::new("go");
static PACK: Handler<(), ()> = Handler::new("stock", "pack", |_, ()| Ok(()));
static SEND: Effect<(), String, String> = Effect::new("post", "send", |_, (), receipt| Ok(receipt));
const ORDERS: ShardId = ShardId(1);
const POST: ShardId = ShardId(3);

async fn parent(flow: Flow, (): ()) -> Result<String, Failure> {
    flow.signal(&GO).await?;
    flow.child(&ORDER, "child", &()).await
}

async fn order(flow: Flow, (): ()) -> Result<String, Failure> {
    flow.chain(&()).then(&PACK, "key").then(&SEND, "key").await
}

struct Courier;

impl Outside<(), String> for Courier {
    async fn call(&self, (): ()) -> Result<String, Unclear> {
        Ok("called".into())
    }

    async fn resolve(&self, (): ()) -> Result<String, Unclear> {
        Ok("resolved".into())
    }
}

/// Amounts, labels, and the stops on the way.
type Parcel = (HashMap<u8, u8>, HashSet<u8>, Vec<u8>);

/// Each gives the idempotency key under which it reached the outside.
static DELIVER: Workflow<(), String> = Workflow::new("orders", "deliver");
static DISPATCH: Effect<Parcel, String, String> = Effect::new("post", "dispatch", |_, _, key| Ok(key));
static RECALL: Effect<Parcel, String, String> = Effect::new("post", "recall", |_, _, key| Ok(key));
/// Whether to recall the parcel, and its stops.
static PLAN: Signal<(bool, Vec<u8>)> = Signal::new("plan");

async fn deliver(flow: Flow, (): ()) -> Result<String, Failure> {
    let (is_recalled, stops) = flow.signal(&PLAN).await?;
    let parcel = ((0..8).zip(1..).collect(), (0..8).collect(), stops);
    flow.call(if is_recalled { &RECALL } else { &DISPATCH }, "key", &parcel).await
}

impl Idempotent<Parcel, String> for Courier {
    async fn call(&self, key: String, _: Parcel) -> Result<String, Unclear> {
        Ok(key)
    }
}

/// A parcel can be recalled any number of times.
struct Depot;

impl Idempotent<Parcel, String> for Depot {
    async fn call(&self, key: String, _: Parcel) -> Result<String, Unclear> {
        Ok(key)
    }

    fn may_repeat_after_restore(&self) -> bool {
        true
    }
}

fn application() -> Application {
    let application = Application::new().workflow(&PARENT, parent).workflow(&ORDER, order).workflow(&DELIVER, deliver);
    let application = application.handler(&PACK).effect(&SEND, Courier);
    application.idempotent_effect(&DISPATCH, Courier).idempotent_effect(&RECALL, Depot)
}

fn start() -> Cluster {
    let mut cluster = stage::start(application(), Settings::default());
    cluster.run_for(3 * SECOND);
    cluster
}

fn restore(old: &Cluster, backup: &Backup) -> Cluster {
    restore_with(old, backup, &[])
}

fn restore_with(old: &Cluster, backup: &Backup, deliveries_in_doubt: &[&str]) -> Cluster {
    restore_listing(old, backup, "orders/deliver", deliveries_in_doubt)
}

fn restore_listing(old: &Cluster, backup: &Backup, workflow: &str, ids: &[&str]) -> Cluster {
    let mut restoration = Restoration::new(old.layout(), backup.iter().map(|(capture, _)| capture.clone()), "new");
    restoration.doubt(workflow, ids.iter().copied()).unwrap();
    let (layout, application) = (old.layout().clone(), application().into());
    let (settings, conditions) = (Settings::default(), Conditions::default());
    Cluster::restore(
        Blueprint { seed: 2, layout, application, settings, conditions, narration: narration() },
        backup,
        &restoration,
    )
}

#[test]
fn a_child_started_after_the_restore_shares_its_parents_doubt() {
    let (mut old, parent, newcomer) = (start(), Role(PARENT, "parent"), Role(ORDER, "newcomer"));
    parent.start(&mut old, &());
    let backup = old.back_up(|_| ()).unwrap();

    let mut new = restore_listing(&old, &backup, "orders/parent", &["parent"]);
    stage::cut_power(&mut new);
    new.insist(&PARENT.signal(new.layout(), "parent", &GO, "1", &())).unwrap();
    newcomer.start(&mut new, &());
    assert_eq!([parent.result(&mut new).unwrap(), newcomer.result(&mut new).unwrap()], ["resolved", "called"]);
}

#[test]
fn a_shard_that_the_restore_missed_waits_until_its_nodes_are_restored() {
    let (mut old, order) = (start(), Role(ORDER, "saved"));
    order.start(&mut old, &());
    order.result(&mut old).unwrap();
    let backup = old.back_up(|_| ()).unwrap();

    let (mut new, missed) = (restore(&old, &backup), old.layout().shard(ORDERS).founders.clone());
    for &node in &missed {
        new.crash(node);
        new.replace_disk(node, DiskCopy::default());
        new.restart(node);
    }
    new.run_for(30 * SECOND);
    assert_eq!(new.leader(ORDERS), None, "it has started empty");

    let restoration = Restoration::new(old.layout(), backup.iter().map(|(capture, _)| capture.clone()), "new");
    missed.iter().for_each(|&node| new.restore_node(node, &backup, &restoration));
    assert_eq!(order.result(&mut new).unwrap(), "called");
}

/// As by an operator who was told to restore the machines that were missed, and takes the wrong ones.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shard_waits_if_two_of_its_nodes_are_restored_again_after_it_has_served() {
    for restored_again in [1, 2] {
        let (mut old, order) = (start(), Role(ORDER, "saved"));
        let backup = old.back_up(|_| ()).unwrap();
        let (mut new, nodes) = (restore(&old, &backup), old.layout().shard(ORDERS).founders.clone());
        new.run_for(3 * SECOND);
        new.kill(nodes[2]);
        order.start(&mut new, &());
        order.result(&mut new).unwrap();

        let restoration = Restoration::new(old.layout(), backup.iter().map(|(capture, _)| capture.clone()), "new");
        nodes[..restored_again].iter().for_each(|&node| new.restore_node(node, &backup, &restoration));
        new.restart(nodes[2]);
        new.run_for(5 * SECOND);
        let answer = new.insist(&ORDER.look(new.layout(), "saved", Until::Accepted));
        assert!(!matches!(answer, Ok(Response::NotFound)), "it answers without a confirmed order");
        assert_eq!(answer.is_ok(), restored_again == 1);
    }
}

#[test]
fn a_call_keeps_its_idempotency_key_across_a_restore_and_no_other_call_gets_it() {
    let (mut old, run) = (start(), Role(DELIVER, "parcel"));
    run.start(&mut old, &());
    let backup = old.back_up(|_| ()).unwrap();
    let key_in = |cluster: &mut Cluster, plan| {
        cluster.insist(&DELIVER.signal(cluster.layout(), "parcel", &PLAN, "1", &plan)).unwrap();
        run.result(cluster).unwrap()
    };
    let key = key_in(&mut old, (false, vec![1, 2]));

    assert_eq!(key_in(&mut restore(&old, &backup), (false, vec![1, 2])), key);
    for other in [(false, vec![1, 3]), (false, vec![2, 1]), (true, vec![1, 2])] {
        assert_ne!(key_in(&mut restore(&old, &backup), other), key);
    }
}

#[test]
fn a_forgotten_hold_lapses_and_cannot_be_renewed() {
    let mut cluster = start();
    let step = |step| Request::Shard(ORDERS, ShardRequest::Backup(step));
    let hold = step(BackupStep::Hold { backup: 1 });
    let Ok(Response::Answer(Ok(ticket))) = cluster.insist(&hold) else { panic!("the shard does not hold") };
    let order = cluster.submit(cluster.nodes()[0], ORDER.start(cluster.layout(), "order", &(), Until::Ended));
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(cluster.response(order), None);
    cluster.run_for(SECOND);
    assert!(matches!(cluster.response(order), Some(Response::Ended { .. })));

    cluster.insist(&hold).unwrap();
    let capture = step(BackupStep::Capture { ticket: codec::decode(&ticket).unwrap() });
    assert!(matches!(cluster.insist(&capture), Ok(Response::Answer(Err(_)))));
}

/// If `stock` forgot the run's step, it would ignore the restored run for ever. It asks for a low watermark only now
/// and then, so the story is told at many moments.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shard_that_is_captured_last_does_not_forget_a_run_that_has_ended_meanwhile() {
    let mut receipts = vec![];
    for wait in (0..40).map(|step| 4 * SECOND + step * 100 * MILLISECOND) {
        let (mut old, order) = (start(), Role(ORDER, "order"));
        let post = old.leader(POST).unwrap();
        old.hold_outside_calls(post);
        order.start(&mut old, &());
        old.run_for(wait);
        let mut steps = 0;
        let backup = old.back_up(|old| {
            steps += 1;
            // Three holds and two captures.
            if steps == 5 {
                old.release_outside_calls(post);
                old.run_for(400 * MILLISECOND);
            }
        });
        let mut new = restore(&old, &backup.unwrap());
        receipts.push(order.result(&mut new).unwrap());
        let is_call = |it: &Sighting| matches!(&it.observation, Observation::CalledOutside(call) if call.kind == OutsideKind::Call);
        assert!(!new.history().iter().any(is_call));
    }
    // If `post` was captured last, it has the old call's answer. Otherwise it must ask. Both orders must come up.
    receipts.sort_unstable();
    receipts.dedup();
    assert_eq!(receipts, ["called", "resolved"]);
}

/// The shards are captured in a random order, so the story is told many times.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn work_that_still_waits_for_its_flush_is_captured_whole() {
    for wait in 0..12 {
        let mut old =
            stage::start(application(), Settings { flush: 40 * MILLISECOND, flush_depth: 1, ..Settings::default() });
        old.run_for(5 * SECOND + wait * 100 * MILLISECOND);
        // The first keeps the disk busy, so that the second stays in an open entry.
        for id in ["first", "second"] {
            old.submit(old.leader(ORDERS).unwrap(), ORDER.start(old.layout(), id, &(), Until::Ended));
            old.run_for(2 * MILLISECOND);
        }
        let backup = old.back_up(|_| ()).unwrap();
        assert!(Role(ORDER, "second").result(&mut restore(&old, &backup)).is_ok());
    }
}

/// The old cluster's run had a key that nobody now knows, so the outside could not tell a repeat from a new call.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn an_idempotent_call_of_a_listed_id_is_not_made_again_under_a_new_key() {
    let (mut old, run) = (start(), Role(DELIVER, "parcel"));
    let backup = old.back_up(|_| ()).unwrap();
    let deliver = |cluster: &mut Cluster, is_recalled| {
        run.start(cluster, &());
        cluster.insist(&DELIVER.signal(cluster.layout(), "parcel", &PLAN, "1", &(is_recalled, vec![]))).unwrap();
        run.result(cluster)
    };
    deliver(&mut old, false).unwrap();

    let again = deliver(&mut restore_with(&old, &backup, &["parcel"]), false);
    assert!(again.as_ref().is_err_and(Failure::is_in_doubt), "the parcel was sent again: {again:?}");

    // A second backup and restore do not bring the first key back.
    let mut new = restore_with(&old, &backup, &["parcel"]);
    run.start(&mut new, &());
    let second = new.back_up(|_| ()).unwrap();
    assert!(deliver(&mut restore(&new, &second), false).is_err_and(|failure| failure.is_in_doubt()));

    // An outside that says a repeat is harmless is called, and so is any for an id that was not listed.
    deliver(&mut restore_with(&old, &backup, &["parcel"]), true).unwrap();
    deliver(&mut restore_with(&old, &backup, &["another"]), false).unwrap();
}
