//! A deposed home's cancellation of a child arrives after the rewound run has used the child's position for another step.

use tidewater_protocol::{
    Application, Counter, Failure, Flow, Handler, MILLISECOND, NodeId, SECOND, Signal, Until, Workflow,
};
use tidewater_simulator::Link;

use crate::stage::{self, Role};

const ROOMS: Counter = Counter::new("rooms");

static PARENT: Workflow<(), i64> = Workflow::new("home", "parent");
static CHILD: Workflow<(), bool> = Workflow::new("shop", "child");
static WANTS_CHILD: Signal<bool> = Signal::new("wants-child");
static BOOK: Handler<(), bool> = Handler::new("shop", "book", |state, ()| Ok(state.take(&ROOMS, "k", 1, 100)));
static COUNT: Handler<(), i64> = Handler::new("shop", "count", |state, ()| Ok(state.used(&ROOMS, "k")));

async fn parent(flow: Flow, (): ()) -> Result<i64, Failure> {
    if flow.signal(&WANTS_CHILD).await? {
        flow.child(&CHILD, "child", &()).await?;
    }
    flow.call(&BOOK, "k", &()).await?;
    flow.call(&COUNT, "k", &()).await
}

async fn child(flow: Flow, (): ()) -> Result<bool, Failure> {
    flow.signal(&WANTS_CHILD).await
}

#[test]
fn a_late_cancellation_from_a_deposed_home_does_not_make_a_step_run_twice() {
    let application =
        Application::new().workflow(&PARENT, parent).workflow(&CHILD, child).handler(&BOOK).handler(&COUNT);
    let mut cluster = stage::start(application, stage::without_eviction());
    cluster.run_for(3 * SECOND);
    Role(CHILD, "child").start(&mut cluster, &());
    Role(PARENT, "parent").start(&mut cluster, &());
    let [home, shop] = ["home", "shop"].map(|service| cluster.layout().shard_of(service, "k").unwrap());
    let [deposed, server] = [home, shop].map(|shard| cluster.leader(shard).unwrap());
    let all_but = |node| -> Vec<NodeId> { cluster.nodes().into_iter().filter(|&other| other != node).collect() };
    let (rest, shop_nodes) = (all_but(deposed), cluster.members(shop));
    let strangers: Vec<_> = rest.iter().copied().filter(|node| !shop_nodes.contains(node)).collect();

    cluster.set_links(&[deposed], &rest, Link::Held);
    cluster.set_links(&rest, &[deposed], Link::Cut);
    cluster.set_links(&strangers, &shop_nodes, Link::Cut);
    cluster.submit(deposed, PARENT.signal(cluster.layout(), "parent", &WANTS_CHILD, "lost", &true));
    cluster.run_for(MILLISECOND);
    let cancellation = cluster.submit(deposed, PARENT.cancel(cluster.layout(), "parent"));
    cluster.run_for(5 * MILLISECOND);
    cluster.hang_up(cancellation);
    cluster.pause(deposed);

    let ingress = cluster.members(home).into_iter().find(|&node| node != deposed).unwrap();
    cluster.submit(ingress, PARENT.look(cluster.layout(), "parent", Until::Accepted));
    cluster.run_for(SECOND);
    let successor = cluster.leader(home).unwrap();
    cluster.set_links(&[successor], &[server], Link::Open);
    cluster.set_links(&[server], &strangers, Link::Cut);
    cluster.submit(successor, PARENT.signal(cluster.layout(), "parent", &WANTS_CHILD, "kept", &false));
    assert!(cluster.run_until(5 * SECOND, |cluster| !stage::points_of(cluster, BOOK.id()).is_empty()));
    cluster.set_links(&[deposed], &[server], Link::Open);
    cluster.run_for(2 * SECOND);

    cluster.crash(deposed);
    cluster.mend_everything();
    assert_eq!(Role(PARENT, "parent").result(&mut cluster), Ok(1));
}
