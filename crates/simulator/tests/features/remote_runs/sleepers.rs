//! A search for paused runs has workers replay the sleeping ones.

use tidewater_protocol::{
    Request, ShardRequest, Until,
    history::{Search, Standing},
};

use super::*;

const RUNS: usize = 40;

async fn trip(flow: Flow, rooms: u32) -> Result<String, Failure> {
    flow.call(&HOLD, flow.id(), &rooms).await?;
    flow.signal(&GO).await.map(|_| "done".into())
}

fn count_paused(cluster: &mut Cluster) -> usize {
    let mut search = Search { standing: Some(Standing::Paused), checks_sleepers: true, limit: 25, ..Search::default() };
    let (shard, mut found) = (cluster.layout().service("home").unwrap().shards[0], 0);
    loop {
        let page = cluster.insist(&Request::Shard(shard, ShardRequest::List(search.clone().into())));
        let Ok(Response::Runs { runs, next, .. }) = page else { panic!("{page:?}") };
        found += runs.len();
        let Some(next) = next else { return found };
        search.after = Some(*next);
    }
}

#[test]
fn a_search_finds_just_the_sleeping_runs_that_no_worker_fits() {
    for settings in [Settings::default(), stage::without_eviction()] {
        let workers = WorkerPlan { count: 1, ..WorkerPlan::of(&["home"]) };
        let blueprint = stage::blueprint(build(|flow, ()| trip(flow, 1)), settings);
        let mut cluster = Cluster::start_with_workers(blueprint, workers);
        cluster.run_for(5 * SECOND);
        for id in ["ada".into()].into_iter().chain((1..RUNS).map(|number| number.to_string())) {
            cluster.insist(&TRIP.start(cluster.layout(), &id, &(), Until::Accepted)).unwrap();
        }
        cluster.run_for(10 * SECOND);
        for (application, misfits) in [
            (build(|flow, ()| trip(flow, 2)), RUNS),
            (build(|flow, ()| trip(flow.clone(), 1 + u32::from(flow.id() == "ada"))), 1),
            (build(|flow, ()| trip(flow.clone(), 1 + u32::from(flow.patched("more")))), 0),
        ] {
            kill_workers(&mut cluster);
            cluster.deploy(application);
            cluster.start_worker(&misfits.to_string());
            cluster.run_for(SECOND);
            assert_eq!(count_paused(&mut cluster), misfits);
        }
        go(&mut cluster, 0);
        assert_eq!(ADA.result(&mut cluster), Ok("done".into()));
    }
}
