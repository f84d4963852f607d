//! Ordinary code under default settings gets no wrong answer, whether it is linked or in a worker.

mod child_ids;
mod draws;
mod permits;
mod retry_keys;

use tidewater_protocol::{Application, SECOND, Settings};
use tidewater_simulator::{Cluster, WorkerPlan};

use crate::stage;

/// Stages the story with linked code, and then with the service `home` in a worker.
fn linked_and_in_a_worker(story: impl Fn(&dyn Fn(Application) -> Cluster)) {
    let settled = |mut cluster: Cluster| {
        cluster.run_for(5 * SECOND);
        cluster
    };
    story(&|application| settled(stage::start(application, Settings::default())));
    story(&|application| {
        let workers = WorkerPlan { count: 1, ..WorkerPlan::of(&["home"]) };
        settled(Cluster::start_with_workers(stage::blueprint(application, Settings::default()), workers))
    });
}

/// Has every run replayed by this code.
fn deploy(cluster: &mut Cluster, application: Application) {
    let workers = cluster.workers();
    workers.iter().for_each(|&worker| cluster.kill_worker(worker));
    cluster.deploy(application);
    stage::cut_power(cluster);
    workers.iter().for_each(|_| _ = cluster.start_worker("new"));
    cluster.run_for(10 * SECOND);
}
