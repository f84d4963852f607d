//! Only a worker can tell which shards a new run will need.

use tidewater_protocol::{Unavailable, Until};
use tidewater_simulator::{Blueprint, Conditions};

use super::*;

#[test]
fn starts_that_need_a_silent_shard_are_refused_and_leave_room_for_those_that_do_not() {
    let application = build(|flow, ()| async move {
        if flow.id() != ADA.1 {
            flow.call(&HOLD, flow.id(), &1).await?;
        }
        Ok("done".into())
    });
    let blueprint = stage::blueprint(application, Settings { live_runs: 600, ..Settings::default() });
    let blueprint = Blueprint { conditions: Conditions { cores: 0.5, ..Conditions::default() }, ..blueprint };
    let mut cluster = Cluster::start_with_workers(blueprint, WorkerPlan::of(&["home"]));
    cluster.run_for(5 * SECOND);
    let layout = cluster.layout().clone();
    let nodes_of = |service| layout.shard(layout.shard_of(service, "").unwrap()).founders.clone();
    nodes_of("desk").into_iter().for_each(|node| cluster.crash(node));

    let ask = |cluster: &mut Cluster, id: &str| {
        cluster.submit(nodes_of("home")[0], TRIP.start(&layout, id, &(), Until::Ended))
    };
    for number in 0..1_000 {
        ask(&mut cluster, &number.to_string());
        cluster.run_for(SECOND / 100);
    }
    let [needy, other] = ["last", ADA.1].map(|id| ask(&mut cluster, id));
    cluster.run_for(SECOND);
    assert_eq!(cluster.response(needy), Some(&Response::Unavailable(Unavailable::SilentShard)));
    assert!(matches!(cluster.response(other), Some(Response::Ended { outcome: Ok(_), .. })));
}
