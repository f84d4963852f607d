//! Each signal is read once or listed, however the joins around its wait are built.

use std::{pin::Pin, time::Duration};

use tidewater_protocol::{Application, Failure, Flow, Response, Settings, Signal, Workflow};

use crate::stage::{self, Role};

const BALLOT: Workflow<(), ()> = Workflow::new("home", "ballot");
const MAY: Role<(), ()> = Role(BALLOT, "may");
static VOTE: Signal<u32> = Signal::new("vote");
static NEVER: Signal<u32> = Signal::new("never");

/// The ids of the signals that a run lists as unread, after it was sent one vote.
fn unread<F: Future<Output = Result<(), Failure>> + 'static>(code: fn(Flow, ()) -> F) -> Vec<String> {
    let mut cluster = stage::start(Application::new().workflow(&BALLOT, code), Settings::default());
    MAY.start(&mut cluster, &());
    assert_eq!(cluster.insist(&BALLOT.signal(cluster.layout(), MAY.1, &VOTE, "ada", &1)), Ok(Response::Done));
    assert_eq!(MAY.result(&mut cluster), Ok(()));
    let Response::Ended { leftovers, .. } = MAY.poll(&mut cluster) else { panic!("it has ended") };
    leftovers.unwrap_or_default().unread_signals.into_iter().map(|signal| signal.id).collect()
}

async fn drop_a_join_of(flow: &Flow, side: impl Future) -> Result<(), Failure> {
    flow.race(flow.join(side, flow.signal(&NEVER)), flow.sleep(Duration::from_secs(5))).await;
    Ok(())
}

#[test]
fn a_signal_in_the_output_of_an_opaque_side_of_a_dropped_join_is_listed() {
    let behind_dyn = unread(|flow, ()| async move {
        let side: Pin<Box<dyn Future<Output = _>>> = Box::pin(flow.signal(&VOTE));
        drop_a_join_of(&flow, side).await
    });
    let in_a_block = unread(|flow, ()| async move {
        drop_a_join_of(&flow, async { flow.join(flow.signal(&VOTE), flow.now()).await.0.ok() }).await
    });
    assert_eq!([behind_dyn, in_a_block], [["ada"], ["ada"]]);
}

#[test]
fn a_signal_that_a_side_of_a_dropped_join_has_used_up_is_not_listed() {
    let unread = unread(|flow, ()| async move {
        let mut votes = 0;
        drop_a_join_of(&flow, async { votes += flow.signal(&VOTE).await.unwrap_or(0) }).await?;
        assert_eq!(votes, 1);
        Ok(())
    });
    assert_eq!(unread, [""; 0]);
}
