//! One loss is one rollback, however many orphans tell of it.

use tidewater_protocol::{
    Application, Failure, Flow, MILLISECOND, NodeId, Response, SECOND, Settings, ShardId, Signal, Until, Workflow,
};
use tidewater_simulator::{Cluster, Link};

use crate::stage::{self, Role};

static PARENT: Workflow<(), ()> = Workflow::new("parents", "parent");
static CHILD: Workflow<(), ()> = Workflow::new("children", "child");
static GO: Signal<()> = Signal::new("go");
const PARENTS: ShardId = ShardId(1);
const CHILDREN: ShardId = ShardId(2);

async fn parent(flow: Flow, (): ()) -> Result<(), Failure> {
    let (one, other) = flow.join(flow.child(&CHILD, "one", &()), flow.child(&CHILD, "other", &())).await;
    one.and(other)?;
    flow.signal(&GO).await
}

async fn child(_: Flow, (): ()) -> Result<(), Failure> {
    Ok(())
}

/// Gives the parent's node and a replaced leader of the children, whose answers to two attempts are held between them.
/// The parent has heard of the cut, and its third attempt is held on the way to the new leader.
fn answer_two_attempts_with_orphans() -> (Cluster, [NodeId; 1], [NodeId; 1]) {
    let application = Application::new().workflow(&PARENT, parent).workflow(&CHILD, child);
    let mut cluster = stage::start(application, Settings::default());
    cluster.run_for(3 * SECOND);
    let (home, members) = ([cluster.leader(PARENTS).unwrap()], cluster.members(CHILDREN));
    let (replaced, followers) = ([cluster.leader(CHILDREN).unwrap()], cluster.followers(CHILDREN));

    // Copies sent after the parent is saved depend on nothing, so none of them will wait for another's fate.
    cluster.set_links(&home, &members, Link::Cut);
    assert_eq!(Role(PARENT, "parent").start(&mut cluster, &()), Response::Running);
    cluster.set_links(&home, &members, Link::Held);
    cluster.run_for(SECOND);

    // A new incarnation on the same node makes the parent try again.
    members.iter().for_each(|&node| cluster.crash(node));
    members.iter().for_each(|&node| cluster.restart(node));
    cluster.run_for(SECOND);
    assert_eq!(cluster.leader(CHILDREN), Some(replaced[0]));

    cluster.set_links_between(&replaced, &followers, Link::Cut);
    cluster.set_links(&replaced, &home, Link::Held);
    cluster.set_links(&home, &replaced, Link::Open);
    cluster.run_for(2 * SECOND);
    assert_ne!(cluster.leader(CHILDREN), Some(replaced[0]));
    (cluster, home, replaced)
}

fn rollbacks_at_the_end(cluster: &mut Cluster) -> u32 {
    cluster.run_for(10 * MILLISECOND);
    cluster.mend_everything();
    cluster.insist(&PARENT.signal(cluster.layout(), "parent", &GO, "1", &())).unwrap();
    match cluster.insist(&PARENT.look(cluster.layout(), "parent", Until::Ended)).unwrap() {
        Response::Ended { rollbacks, .. } => rollbacks,
        other => panic!("the parent has not ended: {other:?}"),
    }
}

#[test]
fn a_replaced_leaders_answers_count_once_if_they_come_before_its_successors() {
    let (mut cluster, home, replaced) = answer_two_attempts_with_orphans();
    cluster.set_links(&replaced, &home, Link::Open);
    assert_eq!(rollbacks_at_the_end(&mut cluster), 1);
}

#[test]
fn a_replaced_leaders_answers_count_once_if_they_come_after_its_successors() {
    let (mut cluster, home, replaced) = answer_two_attempts_with_orphans();
    cluster.set_links(&home, &cluster.members(CHILDREN), Link::Open);
    cluster.run_for(SECOND);
    assert_eq!(Role(CHILD, "other").result(&mut cluster), Ok(()));

    cluster.set_links(&replaced, &home, Link::Open);
    assert_eq!(rollbacks_at_the_end(&mut cluster), 1);
}
