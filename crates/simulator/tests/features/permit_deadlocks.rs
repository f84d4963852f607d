//! Runs that wait for one another through permits.

use tidewater_protocol::{Application, Failure, Flow, Limit, RunOrder, RunState, SECOND, Settings, Workflow};
use tidewater_simulator::Cluster;

use crate::stage::{self, Role};

static EXPORT: Workflow<bool, ()> = Workflow::new("home", "export");

async fn export(flow: Flow, has_part: bool) -> Result<(), Failure> {
    if has_part { flow.child(&EXPORT, "part", &false).await } else { Ok(()) }
}

fn deadlock() -> Cluster {
    let application = Application::new().workflow(&EXPORT, export).limit_workflow(&EXPORT, Limit::concurrency(1));
    let mut cluster = stage::start(application, Settings::default());
    cluster.run_for(3 * SECOND);
    Role(EXPORT, "whole").start(&mut cluster, &true);
    cluster.run_for(60 * SECOND);
    cluster
}

#[test]
fn a_run_that_holds_the_only_permit_for_its_child_shows_as_paused() {
    let state = Role(EXPORT, "whole").describe(&mut deadlock()).state;
    assert!(matches!(state, RunState::Paused { .. }), "the deadlock is not shown: {state:?}");
}

#[test]
fn a_run_that_holds_the_only_permit_for_its_child_can_be_cancelled() {
    let (mut cluster, whole) = (deadlock(), Role(EXPORT, "whole"));
    whole.order(&mut cluster, RunOrder::Cancel);
    assert!(whole.result(&mut cluster).unwrap_err().is_cancelled());
}
