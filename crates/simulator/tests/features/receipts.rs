//! Whether two steps are twins depends on what the code had received, also where its node cannot see that, and in old runs.

use std::time::Duration;

use tidewater_protocol::{Failure, Flow, Layout, RuntimeVersion, SECOND, Settings};
use tidewater_simulator::Cluster;

use crate::{
    stage,
    twins::{ADA, MAIL, begin, build, end, hold},
};

const A_SECOND: Duration = Duration::from_secs(1);

async fn time_out(flow: &Flow, room: &str) -> Result<(), Failure> {
    flow.timeout(A_SECOND, hold(flow, room).then(&MAIL, "")).await.map(drop)
}

#[test]
fn a_loser_is_undone_if_the_earlier_step_came_through_a_join_under_a_deadline() {
    let cluster = begin(|flow, ()| async move {
        let both = flow.join(hold(&flow, "ritz"), flow.call(&MAIL, "", &()));
        flow.race(both, flow.sleep(600 * A_SECOND)).await;
        time_out(&flow, "ritz").await
    });
    assert!(!end(cluster).0);
}

#[test]
fn a_loser_spares_a_step_that_a_join_has_held_while_the_code_awaited_only_another_step() {
    let cluster = begin(|flow, ()| async move {
        let meanwhile = async {
            flow.call(&MAIL, "", &()).await?;
            time_out(&flow, "ritz").await
        };
        flow.join(hold(&flow, "ritz"), meanwhile).await.0
    });
    assert!(end(cluster).0);
}

#[test]
fn a_run_that_has_undone_a_twin_under_the_old_rules_spares_the_next_after_the_upgrade() {
    async fn hedge(flow: Flow, (): ()) -> Result<(), Failure> {
        for room in ["savoy", "ritz"] {
            flow.race(hold(&flow, room).then(&MAIL, ""), hold(&flow, room)).await.into_inner()?;
            flow.sleep(20 * A_SECOND).await?;
        }
        Ok(())
    }
    let mut cluster = begin_in_version_22(hedge);
    cluster.run_for(10 * SECOND);
    cluster.finish_runtime_upgrade();
    cluster.run_for(20 * SECOND);
    stage::cut_power(&mut cluster);
    assert!(end(cluster).0);
}

pub fn begin_in_version_22<F: Future<Output = Result<(), Failure>> + 'static>(code: fn(Flow, ()) -> F) -> Cluster {
    let mut blueprint = stage::blueprint(build(code), Settings::default());
    blueprint.layout = Layout { runtime_version: RuntimeVersion::default(), ..(*blueprint.layout).clone() }.into();
    let mut cluster = Cluster::start(blueprint);
    cluster.run_for(3 * SECOND);
    cluster.delay_outside(4 * SECOND);
    ADA.start(&mut cluster, &());
    cluster
}
