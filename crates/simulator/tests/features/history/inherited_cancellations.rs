//! A cancellation holds through `continue_as`, and so does its event in the history.

use super::*;

static ROUNDS: Workflow<u32, ()> = Workflow::new("home", "rounds");

async fn rounds(flow: Flow, left: u32) -> Result<(), Failure> {
    flow.shielded().sleep(Duration::from_secs(2)).await?;
    if left == 0 { flow.check_cancelled() } else { flow.shielded().continue_as(&ROUNDS, &(left - 1)).await }
}

#[test]
fn a_history_has_the_cancellation_of_an_earlier_run_with_its_time() {
    let (mut cluster, ada) =
        (stage::start(Application::new().workflow(&ROUNDS, rounds), Settings::default()), Role(ROUNDS, "ada"));
    let cancellations = |cluster: &mut Cluster| {
        let (_, mut events) = ada.describe(cluster).history.unwrap().read().unwrap();
        events.retain(|(_, event)| matches!(event, RunEvent::Cancelled { .. }));
        events
    };
    cluster.run_for(3 * SECOND);
    ada.start(&mut cluster, &2);
    ada.order(&mut cluster, tidewater_protocol::RunOrder::Cancel);
    let at_first = cancellations(&mut cluster);
    assert!(ada.result(&mut cluster).unwrap_err().is_cancelled());
    assert_eq!((at_first.len(), cancellations(&mut cluster)), (1, at_first));
    cluster.come_to_rest().unwrap();
    assert_eq!(tidewater_simulator::check(&mut cluster), []);
}
