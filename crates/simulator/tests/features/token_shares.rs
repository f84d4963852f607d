//! What one client's token can take from the holders of others.

use tidewater_protocol::{Application, Failure, Flow, NodeId, Request, Response, SECOND, Settings, Until, Workflow};
use tidewater_simulator::Cluster;

use crate::stage;

static WAIT: Workflow<(), ()> = Workflow::new("desk", "wait");

/// Its timer is too near for it to be evicted.
async fn wait(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.sleep(std::time::Duration::from_secs(60)).await
}

fn is_started(cluster: &mut Cluster, token: u32, id: &str) -> bool {
    let Request::Shard(shard, request) = WAIT.start(cluster.layout(), id, &(), Until::Accepted) else { unreachable!() };
    let ticket = cluster.submit(NodeId(0), Request::WithToken { token, shard, request });
    cluster.run_for(SECOND / 10);
    cluster.response(ticket) == Some(&Response::Running)
}

#[test]
#[should_panic(expected = "one token has filled the home")] // Known issue: journal/bugs/one-token-takes-the-ingress.md
fn a_token_that_fills_a_home_with_runs_leaves_room_for_another_tokens_first() {
    let settings = Settings { live_runs: 20, evict_after: 120 * SECOND, ..Settings::default() };
    let mut cluster = stage::start(Application::new().workflow(&WAIT, wait), settings);
    cluster.run_for(3 * SECOND);
    let started = (0..200).take_while(|number| is_started(&mut cluster, 1_001, &number.to_string())).count();
    assert!((20..200).contains(&started), "{started} runs were started");
    assert!(is_started(&mut cluster, 1_002, "modest"), "one token has filled the home");
}
