//! A query, a view or a poll needs no write. It is still never out of date, and shows nothing that could be rolled back.

use tidewater_protocol::{
    Application, Failure, Flow, Handler, MILLISECOND, Message, NodeId, Request, Response, RunOrder, SECOND, ShardId,
    Signal, Table, Until, View, Workflow, message::ReplicaMessage,
};
use tidewater_simulator::{Cluster, Link, Ticket, check, value};

use crate::stage::{self, Role};

const HOME: ShardId = ShardId(1);
const DESK: ShardId = ShardId(2);

const TALLY: Workflow<(), ()> = Workflow::new("home", "tally");
const ADA: Role<(), ()> = Role(TALLY, "ada");
const SET: Signal<u32> = Signal::new("set");
const LAST: View<u32> = View::new("last");
static NUMBERS: Table<u32> = Table::new("numbers");
static PUT: Handler<u32, ()> = Handler::new("desk", "put", |state, number| {
    state.put(&NUMBERS, state.key(), &number);
    Ok(())
});
static GET: Handler<(), u32> =
    Handler::new("desk", "get", |state, ()| Ok(state.get(&NUMBERS, state.key()).unwrap_or(0)));

async fn tally(flow: Flow, (): ()) -> Result<(), Failure> {
    while let number @ 1.. = flow.signal(&SET).await? {
        flow.publish(&LAST, &number);
        flow.call(&PUT, "ada", &number).await?;
    }
    Ok(())
}

fn set(cluster: &Cluster, number: u32) -> Request {
    TALLY.signal(cluster.layout(), ADA.1, &SET, &number.to_string(), &number)
}

/// The run has published 1, and the desk has that number too.
fn start() -> Cluster {
    let application = Application::new().workflow(&TALLY, tally).handler(&PUT).handler(&GET);
    let mut cluster = stage::start(application, stage::without_eviction());
    ADA.start(&mut cluster, &());
    cluster.insist(&set(&cluster, 1)).unwrap();
    cluster.run_for(5 * SECOND);
    cluster
}

/// Each with its shard, and its answer at the start.
fn reads(cluster: &Cluster) -> [(ShardId, Request, Response); 4] {
    let (layout, view) = (cluster.layout(), RunOrder::View { name: "last".into(), waits_since: None });
    [
        (DESK, GET.query(layout, "ada", &()), number(1)),
        (HOME, TALLY.order(layout, ADA.1, view), number(1)),
        (HOME, TALLY.look(layout, ADA.1, Until::Accepted), Response::Running),
        (HOME, TALLY.look(layout, "bob", Until::Accepted), Response::NotFound),
    ]
}

fn number(number: u32) -> Response {
    Response::Answer(Ok(value::encode(&number).unwrap()))
}

fn ask_leader(cluster: &mut Cluster, shard: ShardId, request: Request) -> Ticket {
    cluster.submit(cluster.leader(shard).unwrap(), request)
}

fn finish(mut cluster: Cluster) {
    cluster.mend_everything();
    cluster.insist(&set(&cluster, 0)).unwrap();
    cluster.come_to_rest().unwrap();
    assert_eq!(check(&mut cluster), []);
}

#[test]
fn reads_of_durable_work_are_answered_while_no_disk_writes() {
    let mut cluster = start();
    cluster.nodes().into_iter().for_each(|node| cluster.hold_flushes(node));
    for (shard, request, answer) in reads(&cluster) {
        let ticket = ask_leader(&mut cluster, shard, request);
        cluster.run_for(10 * MILLISECOND);
        assert_eq!(cluster.response(ticket), Some(&answer));
    }
    finish(cluster);
}

#[test]
fn a_query_waits_for_the_unsaved_write_that_it_saw_and_for_no_other() {
    let mut cluster = start();
    let desk = cluster.members(DESK);
    desk.iter().for_each(|&node| cluster.hold_flushes(node));
    cluster.insist(&set(&cluster, 2)).unwrap();
    let [ada, bob] = ["ada", "bob"].map(|key| GET.query(cluster.layout(), key, &()));
    let [ada, bob] = [ada, bob].map(|query| ask_leader(&mut cluster, DESK, query));
    cluster.run_for(30 * MILLISECOND);
    assert_eq!((cluster.response(ada), cluster.response(bob)), (None, Some(&number(0))));

    desk.iter().for_each(|&node| cluster.release_flushes(node));
    cluster.run_for(30 * MILLISECOND);
    assert_eq!(cluster.response(ada), Some(&number(2)));
    finish(cluster);
}

#[test]
fn a_poll_does_not_show_a_run_whose_start_is_unsaved() {
    let mut cluster = start();
    cluster.members(HOME).into_iter().for_each(|node| cluster.hold_flushes(node));
    let layout = cluster.layout().clone();
    ask_leader(&mut cluster, HOME, TALLY.start(&layout, "bob", &(), Until::Accepted));
    cluster.run_for(10 * MILLISECOND);
    let poll = ask_leader(&mut cluster, HOME, TALLY.look(&layout, "bob", Until::Accepted));
    cluster.run_for(30 * MILLISECOND);
    assert_eq!(cluster.response(poll), None);
}

/// The leader has asked its followers once, and their answers are late or lost. It is replaced in its sleep, and wakes to a
/// second read. From then on only rounds get through.
#[test]
fn a_replaced_leader_answers_no_read_from_what_it_knows() {
    for (which, answers) in (0..4).flat_map(|which| [(which, Link::Held), (which, Link::Cut)]) {
        let mut cluster = start();
        let (shard, request, stale_answer) = reads(&cluster)[which].clone();
        let old = cluster.leader(shard).unwrap();
        let others: Vec<NodeId> = cluster.nodes().into_iter().filter(|&node| node != old).collect();
        cluster.set_links(&others, &[old], answers);
        cluster.submit(old, request.clone());
        cluster.run_for(5 * MILLISECOND);
        cluster.pause(old);
        cluster.run_for(5 * SECOND);
        assert_ne!(cluster.leader(shard), Some(old));

        cluster.lose_messages(|message| {
            use ReplicaMessage::{ReadRound, ReadRoundAnswer};
            let is_of_round =
                matches!(message, Message::ForReplica { message: ReadRound { .. } | ReadRoundAnswer { .. }, .. });
            !is_of_round
        });
        let late = cluster.submit(old, request);
        cluster.resume(old);
        if answers == Link::Held {
            cluster.run_for(MILLISECOND);
        }
        cluster.set_links(&others, &[old], Link::Open);
        cluster.run_for(20 * MILLISECOND);
        assert_ne!(cluster.response(late), Some(&stale_answer), "read {which}");
        finish(cluster);
    }
}

#[test]
fn a_read_whose_round_is_lost_is_confirmed_by_a_commit() {
    let mut cluster = start();
    cluster.lose_messages(|it| matches!(it, Message::ForReplica { message: ReplicaMessage::ReadRound { .. }, .. }));
    for (shard, request, answer) in reads(&cluster) {
        let ticket = ask_leader(&mut cluster, shard, request);
        cluster.run_for(200 * MILLISECOND);
        assert_eq!(cluster.response(ticket), Some(&answer));
    }
    finish(cluster);
}
