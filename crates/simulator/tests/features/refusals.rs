//! A request goes to its shard more than once. If one copy is refused, no other may act.

use tidewater_protocol::{
    Application, Failure, Flow, MILLISECOND, NodeId, Response, RunOrder, RunState, SECOND, Settings, ShardId, Signal,
    Until, Workflow, value,
};
use tidewater_simulator::{Cluster, Link, check};

use crate::stage::{self, Role};

static TRANSFER: Workflow<u32, ()> = Workflow::new("bank", "transfer");
static APPROVAL: Signal<()> = Signal::new("approval");
const BANK: ShardId = ShardId(1);

async fn transfer(flow: Flow, _: u32) -> Result<(), Failure> {
    flow.signal(&APPROVAL).await
}

fn bank(settings: Settings) -> Cluster {
    let mut cluster = stage::start(Application::new().workflow(&TRANSFER, transfer), settings);
    cluster.run_for(3 * SECOND);
    cluster
}

fn outsider(cluster: &Cluster) -> NodeId {
    cluster.nodes().into_iter().find(|node| !cluster.members(BANK).contains(node)).unwrap()
}

fn approval() -> RunOrder {
    RunOrder::Signal { name: APPROVAL.name().into(), id: "once".into(), value: value::encode(&()).unwrap(), body: None }
}

fn is_unknown(response: Option<&Response>) -> bool {
    matches!(response, Some(Response::Unavailable(_)))
}

#[test]
fn an_order_that_comes_just_before_its_run_while_the_disks_stall_is_not_both_refused_and_carried_out() {
    for order in [approval(), RunOrder::Cancel, RunOrder::Kill] {
        let mut cluster = bank(Settings::default());
        let (members, leader) = (cluster.members(BANK), cluster.leader(BANK).unwrap());
        members.iter().for_each(|&node| cluster.hold_flushes(node));
        let ticket = cluster.submit(leader, TRANSFER.order(cluster.layout(), "one", order.clone()));
        cluster.run_for(MILLISECOND);
        cluster.submit(leader, TRANSFER.start(cluster.layout(), "one", &1, Until::Accepted));
        cluster.run_for(SECOND / 2);
        cluster.mend_everything();
        cluster.run_for(SECOND);

        let is_refused = cluster.response(ticket) == Some(&Response::NotFound);
        assert!(!is_refused || Role(TRANSFER, "one").poll(&mut cluster) == Response::Running, "{order:?}");
        assert_eq!(check(&mut cluster), []);
    }
}

#[test]
fn a_try_that_timed_out_does_not_act_after_the_next_was_refused() {
    let mut cluster = bank(Settings::default());
    let (members, ingress) = (cluster.members(BANK), outsider(&cluster));
    let approve = TRANSFER.order(cluster.layout(), "one", approval());
    cluster.set_links(&[ingress], &members, Link::Held);
    let first = cluster.submit(ingress, approve.clone());
    cluster.run_for(6 * SECOND);
    assert!(is_unknown(cluster.response(first)));

    let second = cluster.submit(members[0], approve);
    cluster.run_for(SECOND);
    assert_eq!(cluster.response(second), Some(&Response::NotFound));
    cluster.submit(members[0], TRANSFER.start(cluster.layout(), "one", &1, Until::Accepted));
    cluster.run_for(SECOND);
    cluster.mend_everything();
    cluster.run_for(SECOND);
    assert_eq!(Role(TRANSFER, "one").poll(&mut cluster), Response::Running);
}

#[test]
fn nor_does_one_whose_client_has_hung_up() {
    for order in [approval(), RunOrder::Cancel, RunOrder::Kill] {
        let mut cluster = bank(Settings::default());
        let (leader, ingress) = (cluster.leader(BANK).unwrap(), outsider(&cluster));
        let order = TRANSFER.order(cluster.layout(), "one", order);
        cluster.pause(ingress);
        let first = cluster.submit(ingress, order.clone());
        cluster.run_for(SECOND / 2);
        cluster.hang_up(first);

        let second = cluster.submit(leader, order);
        cluster.run_for(SECOND / 2);
        assert_eq!(cluster.response(second), Some(&Response::NotFound));
        cluster.submit(leader, TRANSFER.start(cluster.layout(), "one", &1, Until::Accepted));
        cluster.run_for(SECOND / 2);
        cluster.resume(ingress);
        cluster.run_for(2 * SECOND);
        assert_eq!(Role(TRANSFER, "one").poll(&mut cluster), Response::Running);
    }
}

#[test]
fn a_signal_that_a_run_has_taken_is_not_refused_when_it_is_sent_again_during_a_pause() {
    async fn broken(flow: Flow, _: u32) -> Result<(), Failure> {
        flow.signal(&APPROVAL).await?;
        panic!("not written yet")
    }
    let mut cluster = stage::start(Application::new().workflow(&TRANSFER, broken), Settings::default());
    let run = Role(TRANSFER, "one");
    run.start(&mut cluster, &1);
    assert_eq!(run.order(&mut cluster, approval()), Response::Done);
    assert!(matches!(run.describe(&mut cluster).state, RunState::Paused { .. }));
    assert_eq!(run.order(&mut cluster, approval()), Response::Done);

    let another = TRANSFER.signal(cluster.layout(), "one", &APPROVAL, "twice", &());
    let ticket = cluster.submit(cluster.nodes()[0], another);
    cluster.run_for(SECOND);
    assert_eq!(cluster.response(ticket), Some(&Response::Unavailable(tidewater_protocol::Unavailable::Paused)));
}

#[test]
fn a_start_is_not_told_of_a_conflict_if_a_copy_of_it_found_the_id_free() {
    let mut cluster = bank(Settings { retention: 8 * SECOND, ..Settings::default() });
    let (run, ingress) = (Role(TRANSFER, "one"), outsider(&cluster));
    let members = cluster.members(BANK);
    run.start(&mut cluster, &1);
    run.order(&mut cluster, approval());
    cluster.run_for(7 * SECOND + SECOND / 2);

    cluster.set_links(&members, &[ingress], Link::Held);
    let ticket = cluster.submit(ingress, TRANSFER.start(cluster.layout(), "one", &2, Until::Ended));
    cluster.run_for(4 * SECOND + SECOND / 2);
    cluster.mend_everything();
    cluster.run_for(SECOND);
    assert_eq!(run.poll(&mut cluster), Response::Running, "a copy has started it");
    assert!(is_unknown(cluster.response(ticket)), "{:?}", cluster.response(ticket));
}

#[test]
fn a_start_that_had_to_be_sent_again_is_told_of_a_conflict_with_a_run_that_has_only_just_ended() {
    let mut cluster = bank(Settings::default());
    let (run, ingress) = (Role(TRANSFER, "one"), outsider(&cluster));
    let members = cluster.members(BANK);
    run.start(&mut cluster, &1);
    run.order(&mut cluster, approval());
    cluster.run_for(SECOND);

    cluster.set_links(&[ingress], &members, Link::Cut);
    let ticket = cluster.submit(ingress, TRANSFER.start(cluster.layout(), "one", &2, Until::Ended));
    cluster.run_for(10 * MILLISECOND);
    cluster.mend_everything();
    cluster.run_for(SECOND);
    assert_eq!(cluster.response(ticket), Some(&Response::Conflict));
}
