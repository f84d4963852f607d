//! Whether two steps are twins depends on what the code had received, also where its node cannot see that.

use std::time::Duration;

use tidewater_protocol::{Failure, Flow};

use crate::twins::{MAIL, begin, end, hold};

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
