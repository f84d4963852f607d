//! A try that has fetched its aim, and is then held up, does not act once a later try or command has been answered.

use tidewater_protocol::{
    Application, Failure, Flow, NodeId, Request, Response, RunOrder, SECOND, Settings, ShardId, ShardRequest, Signal,
    Workflow,
};
use tidewater_simulator::{Cluster, Link, value};

use crate::stage::{self, Role};

static REVIEW: Workflow<(), ()> = Workflow::new("desk", "review");
static APPROVAL: Signal<()> = Signal::new("approval");
static DRAFT: Signal<()> = Signal::new("draft");

const DESK: ShardId = ShardId(1);

async fn review(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.signal(&DRAFT).await?;
    flow.signal(&APPROVAL).await
}

fn desk() -> Cluster {
    let mut cluster = stage::start(Application::new().workflow(&REVIEW, review), Settings::default());
    cluster.run_for(3 * SECOND);
    cluster
}

/// The request's aimed copy stays in its ingress's links until they are mended, and its client hangs up.
fn hold_once_aimed(cluster: &mut Cluster, shard: ShardId, request: Request) {
    let (members, nodes) = (cluster.members(shard), cluster.nodes());
    let ingress = *nodes.iter().rfind(|node| !members.contains(node)).unwrap();
    let others: Vec<NodeId> = nodes.into_iter().filter(|&node| node != ingress).collect();
    cluster.set_links(&others, &[ingress], Link::Held);
    let ticket = cluster.submit(ingress, request);
    cluster.run_for(SECOND / 20);
    cluster.set_links(&[ingress], &others, Link::Held);
    cluster.set_links(&others, &[ingress], Link::Open);
    cluster.run_for(SECOND / 50);
    cluster.hang_up(ticket);
}

fn mend(cluster: &mut Cluster) {
    cluster.mend_everything();
    cluster.run_for(SECOND);
}

#[test]
fn an_aimed_signal_acts_late_unless_its_next_try_has_been_refused() {
    for is_refused in [false, true] {
        let (mut cluster, run) = (desk(), Role(REVIEW, "one"));
        run.start(&mut cluster, &());
        let approval = REVIEW.signal(cluster.layout(), "one", &APPROVAL, "yes", &());
        hold_once_aimed(&mut cluster, DESK, approval);
        if is_refused {
            let check =
                RunOrder::CheckSignal { name: "approval".into(), id: "yes".into(), value: value::encode(&()).unwrap() };
            assert!(matches!(run.order(&mut cluster, check), Response::Answer(Err(_))));
        }
        mend(&mut cluster);
        let draft = REVIEW.signal(cluster.layout(), "one", &DRAFT, "first", &());
        cluster.insist(&draft).unwrap();
        assert_eq!(run.poll(&mut cluster) == Response::Running, is_refused);
    }
}

#[test]
fn an_aimed_signal_with_start_acts_late_unless_a_cancellation_has_found_no_run() {
    for is_cancelled in [false, true] {
        let (mut cluster, run, unit) = (desk(), Role(REVIEW, "one"), value::encode(&()).unwrap());
        let order = RunOrder::SignalWithStart {
            input: unit.clone(),
            name: "draft".into(),
            id: "first".into(),
            value: unit,
            body: None,
        };
        let request = REVIEW.order(cluster.layout(), "one", order);
        hold_once_aimed(&mut cluster, DESK, request);
        if is_cancelled {
            assert_eq!(run.order(&mut cluster, RunOrder::Cancel), Response::NotFound);
        }
        mend(&mut cluster);
        assert_eq!(run.poll(&mut cluster), if is_cancelled { Response::NotFound } else { Response::Running });
    }
}

#[test]
fn an_aimed_drain_acts_late_unless_an_undrain_has_been_confirmed() {
    let to_coordinator = |request: ShardRequest| Request::Shard(ShardId::COORDINATOR, request.with_need_of_aim());
    let drain = |drained| to_coordinator(ShardRequest::Drain { nodes: vec![NodeId(0)], drained });
    for is_undrained in [false, true] {
        let mut cluster = desk();
        hold_once_aimed(&mut cluster, ShardId::COORDINATOR, drain(true));
        if is_undrained {
            assert_eq!(cluster.insist(&drain(false)), Ok(Response::Done));
        }
        mend(&mut cluster);
        let drained = if is_undrained { vec![] } else { vec![NodeId(0)] };
        assert_eq!(cluster.insist(&to_coordinator(ShardRequest::Drained)), Ok(Response::Drained(drained)));
    }
}

/// A signal gets 404, its run is started, and the same signal arrives. Says whether that one has acted.
fn acts_after_a_refusal() -> bool {
    let mut cluster = desk();
    let draft = REVIEW.signal(cluster.layout(), "one", &DRAFT, "first", &());
    assert_eq!(cluster.insist(&draft), Ok(Response::NotFound));
    Role(REVIEW, "one").start(&mut cluster, &());
    cluster.insist(&draft) == Ok(Response::Done)
}

#[test]
fn a_signal_that_found_no_run_can_be_sent_again_once_the_run_has_started() {
    assert!(acts_after_a_refusal());
}

/// The cluster sees just what it does in the test above.
#[test]
#[should_panic(expected = "a refused signal has acted")] // Known issue: journal/bugs/unheard-hang-up.md
fn a_try_that_a_proxy_delivers_after_the_next_was_refused_does_not_act() {
    assert!(!acts_after_a_refusal(), "a refused signal has acted");
}
