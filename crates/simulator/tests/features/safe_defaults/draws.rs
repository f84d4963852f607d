//! A deploy adds a draw before one whose value a sleeping run has used.

use tidewater_protocol::{Application, Failure, Flow, RunState, SECOND, Signal, Workflow};

use super::{deploy, linked_and_in_a_worker};
use crate::stage::Role;

const APPROVAL: Role<(), bool> = Role(Workflow::new("home", "approval"), "ada");
static CODE: Signal<String> = Signal::new("code");

/// Shows a code as a label, and says whether it is sent that code.
async fn approval(flow: Flow, has_new_draw: bool) -> Result<bool, Failure> {
    if has_new_draw {
        flow.random().await;
    }
    let code = flow.random().await.to_string();
    flow.label("code", &code);
    Ok(flow.signal(&CODE).await? == code)
}

fn build<F: Future<Output = Result<bool, Failure>> + 'static>(code: fn(Flow, ()) -> F) -> Application {
    Application::new().workflow(&APPROVAL.0, code)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_new_draw_pauses_the_run_and_behind_a_patch_leaves_its_value_as_it_was() {
    linked_and_in_a_worker(|start| {
        let mut cluster = start(build(|flow, ()| approval(flow, false)));
        APPROVAL.start(&mut cluster, &());
        cluster.run_for(5 * SECOND);
        let labels = APPROVAL.describe(&mut cluster).labels;
        let (_, code) = labels.iter().next().unwrap();
        let approve = APPROVAL.0.signal(cluster.layout(), APPROVAL.1, &CODE, "1", &code.into());

        deploy(&mut cluster, build(|flow, ()| approval(flow, true)));
        _ = cluster.ask_all(std::slice::from_ref(&approve));
        cluster.run_for(SECOND);
        let state = APPROVAL.describe(&mut cluster).state;
        assert!(matches!(&state, RunState::Paused { why } if why.contains("had drawn 1 random")), "{state:?}");

        deploy(&mut cluster, build(|flow, ()| async move { approval(flow.clone(), flow.patched("trace")).await }));
        cluster.insist(&approve).unwrap();
        assert_eq!(APPROVAL.result(&mut cluster), Ok(true));
    });
}
