//! Admission, when a workflow's worker is far from its home.

use std::{sync::Arc, time::Duration};

use tidewater_protocol::{
    Application, Failure, Flow, Layout, MILLISECOND, Micros, NodeId, Response, SECOND, ServicePlan, Settings, Until,
    Workflow,
};
use tidewater_simulator::{Blueprint, Cluster, Conditions, WorkerPlan, narration};

static REMIND: Workflow<(), ()> = Workflow::new("home", "remind");

async fn remind(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.sleep(Duration::from_secs(3_600)).await
}

/// Some 300 runs are with the workers at any time, and the home's limit begins at 134.
fn missed_at(flush: Micros) -> usize {
    let machines = ["a", "b", "c"].map(String::from);
    let services = [ServicePlan { name: "home".into(), shards: 1, nodes: 1, beside: None }];
    let blueprint = Blueprint {
        seed: 1,
        layout: Arc::new(Layout::plan(&machines, &services).unwrap()),
        application: Arc::new(Application::new().workflow(&REMIND, remind)),
        settings: Settings { flush, ..Settings::default() },
        conditions: Conditions { cores: 0.7, ..Conditions::default() },
        narration: narration(),
    };
    let workers = WorkerPlan { latency: 100 * MILLISECOND, window: 4_096, ..WorkerPlan::of(&["home"]) };
    let mut cluster = Cluster::start_with_workers(blueprint, workers);
    cluster.run_for(10 * SECOND);

    let mut tickets = vec![];
    for client in 0..20_000 {
        let request = REMIND.start(cluster.layout(), &client.to_string(), &(), Until::Accepted);
        tickets.push(cluster.submit(NodeId(0), request));
        cluster.run_for(MILLISECOND / 2);
    }
    cluster.run_for(5 * SECOND);

    let is_missed = |ticket: &_| matches!(cluster.response(*ticket), None | Some(Response::Unavailable(_)));
    tickets.into_iter().filter(is_missed).count()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_slow_flush_makes_room_for_runs_whose_workers_first_answer_is_to_wait() {
    assert_eq!(missed_at(200 * MILLISECOND), 0);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_quick_flush_leaves_room_for_far_workers_too() {
    assert_eq!(missed_at(8 * MILLISECOND), 0, "it was refused with room");
}
