//! A home's leader whose entry is lost may have sent a step from it. Nobody may pause the run over that step.

use tidewater_protocol::{
    Application, Event, Failure, Flow, Handler, MILLISECOND, Message, SECOND, Settings, ShardId, Signal, Until,
    Workflow,
};
use tidewater_simulator::{Cluster, Link};

use crate::stage::{self, Role};

const HOME: ShardId = ShardId(1);
const ROADS: ShardId = ShardId(2);

const JOURNEY: Workflow<(), char> = Workflow::new("home", "journey");
const TURNS_LEFT: Signal<bool> = Signal::new("turns-left");
const LEFT: Handler<(), char> = Handler::new("roads", "left", |_, ()| Ok('l'));
const RIGHT: Handler<(), char> = Handler::new("roads", "right", |_, ()| Ok('r'));
const ADA: Role<(), char> = Role(JOURNEY, "ada");

async fn journey(flow: Flow, (): ()) -> Result<char, Failure> {
    let road = if flow.signal(&TURNS_LEFT).await? { &LEFT } else { &RIGHT };
    let taken = flow.call(road, "ada", &()).await?;
    // The run stays live, so that the step's record is kept.
    flow.signal(&TURNS_LEFT).await.map(|_| taken)
}

fn without_left() -> Application {
    Application::new().workflow(&JOURNEY, journey).handler(&RIGHT)
}

fn pauses(cluster: &Cluster) -> Vec<String> {
    let why = |(_, event): (_, &Event)| if let Event::Paused { why, .. } = event { Some(why.clone()) } else { None };
    cluster.history().events(0).filter_map(why).collect()
}

fn signal(cluster: &Cluster, id: &str, turns_left: bool) -> tidewater_protocol::Request {
    JOURNEY.signal(cluster.layout(), ADA.1, &TURNS_LEFT, id, &turns_left)
}

#[test]
fn deposed_leader_reports_no_pause_when_its_successor_has_given_the_position_to_another_step() {
    let mut cluster = stage::start(without_left().handler(&LEFT), stage::without_eviction());
    ADA.start(&mut cluster, &());
    cluster.run_for(SECOND);
    let (old, heirs, roads) = (cluster.leader(HOME).unwrap(), cluster.followers(HOME), cluster.members(ROADS));

    // The old leader has the first signal in its inbox, and will never save it.
    cluster.pause(old);
    cluster.set_links_between(&[old], &cluster.nodes(), Link::Cut);
    cluster.submit(old, signal(&cluster, "lost", true));
    cluster.run_for(5 * SECOND);
    cluster.submit(heirs[0], signal(&cluster, "kept", false));
    cluster.run_for(SECOND);
    assert_eq!(stage::points_of(&cluster, RIGHT.id()).len(), 1);

    // The step's shard forgets the cut, and who leads the home.
    cluster.lose_messages(|message| matches!(message, Message::Gossip(_) | Message::StatusReply(_)));
    cluster.set_links_between(&roads, &heirs, Link::Cut);
    roads.iter().for_each(|&node| cluster.crash(node));
    roads.iter().for_each(|&node| cluster.restart(node));
    cluster.run_for(5 * SECOND);
    cluster.set_links_between(&[old], &roads, Link::Open);
    cluster.resume(old);
    cluster.run_for(2 * SECOND);

    cluster.mend_everything();
    cluster.insist(&signal(&cluster, "last", false)).unwrap();
    assert_eq!((ADA.result(&mut cluster), pauses(&cluster)), (Ok('r'), vec![]));
}

#[test]
fn missing_step_pauses_its_run_only_once_the_action_that_sent_it_is_durable() {
    let mut cluster = stage::start(without_left(), Settings::default());
    cluster.insist(&JOURNEY.start(cluster.layout(), ADA.1, &(), Until::Accepted)).unwrap();
    let (leader, members) = (cluster.leader(HOME).unwrap(), cluster.members(HOME));

    members.iter().for_each(|&node| cluster.hold_flushes(node));
    cluster.submit(leader, signal(&cluster, "first", true));
    cluster.run_for(50 * MILLISECOND);
    assert_eq!(pauses(&cluster), [""; 0]);

    members.iter().for_each(|&node| cluster.release_flushes(node));
    cluster.run_for(50 * MILLISECOND);
    assert!(matches!(&pauses(&cluster)[..], [why] if why.contains("leads roads/0 lacks")), "{:?}", pauses(&cluster));
}
