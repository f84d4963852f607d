//! The one workflow: hold a room, follow a plan, then charge and send a receipt.

use std::{collections::HashSet, time::Duration};

use futures_util::{StreamExt, stream};
use old_folders::outside::Outside;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater::{Failure, Flow, Retry, Signal, Workflow};

use crate::{
    outside::{APOLOGY, Bill, CHARGE, RECEIPT},
    rooms::{FREE_BED, HOLD, LODGE, RELEASE, RING, STORE, TAKE_BED, TAKE_SUITE, Trunk},
};

pub static STAY: Workflow<Stay, String> = Workflow::new("desk", "stay");
pub static GO: Signal<String> = Signal::new("go");
pub static NOTE: Signal<String> = Signal::new("note");

const CENTURY: Duration = Duration::from_secs(100 * 365 * 86_400);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Stay {
    plan: Plan,
    amount: u64,
    extras: HashSet<String>,
}

/// What the run does between its hold and its charge.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
enum Plan {
    Straight,
    Signal,
    /// Reads a signal that has been in its inbox all the time.
    Inbox,
    /// Sleeps for a minute, so its timer is overdue whenever its folder is opened.
    Nap,
    Hibernate,
    /// Has the time, a random number, a patch and an open timeout in its journal.
    Timeout,
    Children,
    /// Owes undos of both kinds while it waits, and then fails.
    Owing,
    /// Fails at once, with an undo that calls outside.
    Undoing,
    Race,
    /// Has compensated while a stream had chains that were built and not yet sent.
    Stream,
    /// Has retried a chain whose first step had succeeded.
    Retry,
    /// Panics during an outage, which stands for code that a later build has mended.
    Panic,
    /// Has inputs that its journal keeps as digests.
    Trunks,
    /// The same, with a set in each.
    LabelledTrunks,
    /// Uses a row that other keys use too, before and after it waits.
    Suite,
}

pub async fn stay(flow: Flow, stay: Stay) -> Result<String, Failure> {
    let guest = flow.id().to_owned();
    let hold = flow.chain(&guest).then(&HOLD, &guest).undo_with(&RELEASE);
    hold.then(&TAKE_BED, LODGE).undo_with(&FREE_BED).await?;
    let bill = Bill { guest: guest.clone(), amount: stay.amount, extras: stay.extras.clone() };
    let heard = follow(&flow, &stay, &bill).await?;
    flow.chain(&bill).then(&CHARGE, &guest).then(&RECEIPT, &guest).await?;
    Ok(format!("paid {}{heard}", stay.amount))
}

/// Gives the values of the signals that it has taken.
async fn follow(flow: &Flow, stay: &Stay, bill: &Bill) -> Result<String, Failure> {
    let guest = &bill.guest;
    let hold = |name: &str| {
        let key = format!("{guest}.{name}");
        flow.call(&HOLD, &key, &key).undo_with(&RELEASE)
    };
    match stay.plan {
        Plan::Straight => return Ok(String::new()),
        Plan::Signal => {}
        Plan::Inbox => return Ok(flow.signal(&GO).await? + &flow.signal(&NOTE).await?),
        Plan::Nap => return flow.sleep(Duration::from_secs(60)).await.map(|()| String::new()),
        Plan::Hibernate => flow.sleep(CENTURY).await?,
        Plan::Timeout => {
            flow.now().await;
            flow.random().await;
            assert!(flow.patched("timeout"));
            return flow.timeout(CENTURY, flow.signal(&GO)).await?.ok_or_else(|| Failure::new("it has timed out"));
        }
        Plan::Children => {
            let child = Stay { plan: Plan::Signal, ..stay.clone() };
            let [spawned, left, right] = ["spawned", "left", "right"].map(|name| format!("{guest}.{name}"));
            flow.spawn(&STAY, &spawned, &child).await?;
            let (left, right) = flow.join(flow.child(&STAY, &left, &child), flow.child(&STAY, &right, &child)).await;
            return Ok(format!(" ({}) ({})", left?, right?));
        }
        Plan::Owing | Plan::Undoing => {
            flow.undo_with(&APOLOGY, guest, bill);
            if stay.plan == Plan::Owing {
                flow.signal(&GO).await?;
            }
            return Err(Failure::new("the lodge is closed"));
        }
        Plan::Race => drop(flow.race(hold("east"), hold("west")).await),
        Plan::Stream => {
            let mut holds =
                stream::iter(0..6).map(|number| hold(&number.to_string()).into_future()).buffer_unordered(4);
            holds.next().await.transpose()?;
            holds.next().await.transpose()?;
            flow.compensate().await?;
            drop(holds);
            flow.signal(&GO).await?;
            return Err(Failure::new("the party has left"));
        }
        Plan::Retry => {
            let key = format!("{guest}.door");
            flow.retry(Retry::default(), || flow.chain(&key).then(&HOLD, &key).then(&RING, &key)).await?;
        }
        Plan::Panic => assert!(!Outside::of_this_process().has_outage(), "this build has a bug"),
        Plan::Trunks | Plan::LabelledTrunks => {
            let labels = if stay.plan == Plan::Trunks { HashSet::new() } else { stay.extras.clone() };
            for number in 0..6 {
                let trunk = Trunk {
                    guest: guest.clone(),
                    contents: number.to_string().repeat(900_000),
                    labels: labels.clone(),
                };
                flow.call(&STORE, guest, &trunk).await?;
            }
        }
        Plan::Suite => {
            flow.call(&TAKE_SUITE, guest, guest).await?;
            let heard = flow.signal(&GO).await?;
            flow.call(&TAKE_SUITE, guest, guest).await?;
            return Ok(heard);
        }
    }
    flow.signal(&GO).await
}
