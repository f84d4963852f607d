//! Work waits in a queue while its shard takes none, as far as the node has memory for it.

use std::time::Duration;

use tidewater_protocol::{
    Application, BackupStep, Failure, Flow, Handler, Layout, MILLISECOND, Message, Request, Response, SECOND,
    ServicePlan, ShardRequest, Unavailable, Until, Workflow, message::LeaderMessage,
};
use tidewater_simulator::{Blueprint, Cluster, Conditions, narration};

use crate::stage::{self, Role};

const MEMORY: usize = 256 << 20;
const LARGE: usize = 500_000;

static MEASURE: Handler<String, usize> = Handler::new("desk", "measure", |_, text| Ok(text.len()));
static ORDER: Workflow<(), ()> = Workflow::new("desk", "order");
static BREW: Workflow<(), String> = Workflow::new("cellar", "brew");
static REPORT: Workflow<(), String> = Workflow::new("desk", "report");

async fn brew(flow: Flow, (): ()) -> Result<String, Failure> {
    flow.sleep(Duration::from_secs(45)).await?;
    Ok("z".repeat(2_000))
}

fn start() -> Cluster {
    let application = Application::new().handler(&MEASURE).workflow(&BREW, brew);
    let application = application.workflow(&REPORT, |_, ()| async { Ok("z".repeat(LARGE)) });
    let application =
        application.workflow(&ORDER, |flow, ()| async move { flow.child(&BREW, "beer", &()).await.map(drop) });
    let plan = |(name, shards): (&str, _)| ServicePlan { name: name.into(), shards, nodes: 0, beside: None };
    let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[("desk", 1), ("cellar", 6)].map(plan)).unwrap();
    // An evicted parent is sent no result that could be dropped.
    let (settings, conditions) = (stage::without_eviction(), Conditions { memory: MEMORY, ..Conditions::default() });
    let (layout, application) = (layout.into(), application.into());
    let mut cluster =
        Cluster::start(Blueprint { seed: 1, layout, application, settings, conditions, narration: narration() });
    cluster.run_for(3 * SECOND);
    cluster
}

/// Has the desk take no work for half a second, and asks it much meanwhile. Gives the bytes that it keeps.
fn flood(cluster: &mut Cluster) -> usize {
    let question = MEASURE.query(cluster.layout(), "key", &"z".repeat(LARGE));
    let Request::Shard(desk, _) = question else { panic!() };
    cluster.insist(&Request::Shard(desk, ShardRequest::Backup(BackupStep::Hold { backup: 1 }))).unwrap();
    let leader = cluster.leader(desk).unwrap();
    let tickets: Vec<_> = (0..40).map(|_| cluster.submit(leader, question.clone())).collect();
    cluster.run_for(100 * MILLISECOND);
    let refused = Response::Unavailable(Unavailable::Overloaded);
    LARGE * tickets.into_iter().filter(|&ticket| cluster.response(ticket) != Some(&refused)).count()
}

#[test]
fn a_node_with_eight_replicas_could_fill_a_queue_for_each() {
    let kept = flood(&mut start());
    assert!((MEMORY / 16..MEMORY / 6).contains(&(8 * kept)), "{kept}");
}

#[test]
fn a_backlog_of_small_requests_does_not_keep_a_larger_one_out() {
    let mut cluster = start();
    let [small, larger] = [1_000, 2_000].map(|bytes| MEASURE.query(cluster.layout(), "key", &"z".repeat(bytes)));
    let Request::Shard(desk, _) = small else { panic!() };
    cluster.insist(&Request::Shard(desk, ShardRequest::Backup(BackupStep::Hold { backup: 1 }))).unwrap();
    let leader = cluster.leader(desk).unwrap();
    (0..5_000).for_each(|_| _ = cluster.submit(leader, small.clone()));
    cluster.run_for(50 * MILLISECOND);
    let ticket = cluster.submit(leader, larger);
    cluster.run_for(SECOND);
    assert!(matches!(cluster.response(ticket), Some(Response::Answer(Ok(_)))), "{:?}", cluster.response(ticket));
}

#[test]
fn a_parent_soon_asks_again_for_a_result_that_its_home_had_to_drop() {
    let (mut cluster, order) = (start(), Role(ORDER, "order"));
    let due = cluster.now() + 45 * SECOND;
    order.start(&mut cluster, &());
    cluster.run_for(due - 200 * MILLISECOND - cluster.now());
    // The child's notification would make up for the result before it is seen to be missing.
    cluster.lose_messages(|it| matches!(it, Message::ForLeader { message: LeaderMessage::Subscription(_), .. }));
    flood(&mut cluster);
    cluster.run_for(SECOND / 2);
    assert_eq!(Role(BREW, "beer").result(&mut cluster).map(drop), Ok(()));
    assert_eq!(order.poll(&mut cluster), Response::Running, "the result was not dropped");
    cluster.lose_messages(|_| false);
    cluster.run_for(SECOND);
    assert!(matches!(order.poll(&mut cluster), Response::Ended { .. }), "it still waits for a child that has ended");
}

#[test]
fn a_crowd_that_asks_for_a_large_result_in_one_moment_does_not_get_a_copy_each() {
    let (mut cluster, report) = (start(), Role(REPORT, "report"));
    report.start(&mut cluster, &());
    report.result(&mut cluster).unwrap();
    let poll = REPORT.look(cluster.layout(), "report", Until::Accepted);
    let Request::Shard(desk, _) = poll else { panic!() };
    cluster.insist(&Request::Shard(desk, ShardRequest::Backup(BackupStep::Hold { backup: 1 }))).unwrap();
    let leader = cluster.leader(desk).unwrap();
    let tickets: Vec<_> = (0..400).map(|_| cluster.submit(leader, poll.clone())).collect();
    let newcomer = cluster.submit(leader, REPORT.start(cluster.layout(), "another", &(), Until::Accepted));
    cluster.run_for(SECOND);
    assert!(matches!(cluster.response(newcomer), Some(Response::Running | Response::Ended { .. })));
    let copies = tickets.into_iter().filter(|&it| matches!(cluster.response(it), Some(Response::Ended { .. }))).count();
    assert!((1..MEMORY / 3).contains(&(LARGE * copies)), "{copies}");
    assert!(matches!(report.poll(&mut cluster), Response::Ended { .. }));
}

#[test]
fn refused_polls_of_a_large_result_do_not_read_it_from_the_store() {
    let (mut cluster, report) = (start(), Role(REPORT, "report"));
    report.start(&mut cluster, &());
    report.result(&mut cluster).unwrap();
    cluster.run_for(11 * SECOND);
    let poll = REPORT.look(cluster.layout(), "report", Until::Accepted);
    let Request::Shard(desk, _) = poll else { panic!() };
    let (leader, before) = (cluster.leader(desk).unwrap(), cluster.store_lookups(desk));
    let tickets: Vec<_> = (0..400).map(|_| cluster.submit(leader, poll.clone())).collect();
    cluster.run_for(SECOND);
    let copies = tickets.into_iter().filter(|&it| matches!(cluster.response(it), Some(Response::Ended { .. }))).count();
    assert!((1..400).contains(&copies), "{copies}");
    assert_eq!(cluster.store_lookups(desk) - before, copies);
}

#[test]
fn a_parent_soon_hears_of_a_result_that_was_lost_on_its_way() {
    let (mut cluster, order) = (start(), Role(ORDER, "order"));
    order.start(&mut cluster, &());
    cluster.run_for(44 * SECOND);
    cluster.lose_messages(|it| {
        matches!(it, Message::ForLeader { message: LeaderMessage::Subscription(_) | LeaderMessage::Return(_), .. })
    });
    // Long enough for its next question to go unanswered too.
    cluster.run_for(10 * SECOND);
    assert_eq!(Role(BREW, "beer").result(&mut cluster).map(drop), Ok(()));
    cluster.lose_messages(|_| false);
    cluster.run_for(5 * SECOND);
    assert!(matches!(order.poll(&mut cluster), Response::Ended { .. }), "it still waits for a child that has ended");
}
