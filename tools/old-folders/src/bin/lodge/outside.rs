//! A bank and a mail service, whose whole state is the folder that `old_folders::outside` describes.

use std::{collections::HashSet, future::pending};

use old_folders::outside::{Call, Outside as Folder};
use serde::{Deserialize, Serialize};
use tidewater::{Effect, Failure, Idempotent, Outside, Unclear};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bill {
    pub guest: String,
    pub amount: u64,
    /// Each process writes these in another order, which must not change an idempotency key.
    pub extras: HashSet<String>,
}

pub static CHARGE: Effect<Bill, String, Bill> =
    Effect::new(
        "bank",
        "charge",
        |_, bill, answer| {
            if answer == "approved" { Ok(bill) } else { Err(Failure::new(answer)) }
        },
    );
pub static RECEIPT: Effect<Bill, (), ()> = Effect::new("mail", "receipt", |_, _, ()| Ok(()));
pub static APOLOGY: Effect<Bill, (), ()> = Effect::new("mail", "apology", |_, _, ()| Ok(()));

pub struct Bank;

impl Outside<Bill, String> for Bank {
    async fn call(&self, bill: Bill) -> Result<String, Unclear> {
        send("charge", "charge", None, bill).await
    }

    async fn resolve(&self, bill: Bill) -> Result<String, Unclear> {
        send("charge", "resolve", None, bill).await
    }
}

pub struct Mail(pub &'static str);

impl Idempotent<Bill, ()> for Mail {
    async fn call(&self, key: String, bill: Bill) -> Result<(), Unclear> {
        send(self.0, self.0, Some(key), bill).await.map(drop)
    }
}

/// During an outage, a guest's id says what becomes of its calls: `unsent-charge`, `unanswered-receipt` and so on.
async fn send(effect: &str, kind: &str, key: Option<String>, bill: Bill) -> Result<String, Unclear> {
    let outside = Folder::of_this_process();
    let suffers = |fault: &str| outside.has_outage() && bill.guest.starts_with(&format!("{fault}-{effect}"));
    if suffers("unsent") {
        return Err(Unclear);
    }
    let answer = outside.take(Call { kind: kind.into(), guest: bill.guest.clone(), amount: bill.amount, key });
    if suffers("hung") {
        pending().await
    } else if suffers("unanswered") {
        Err(Unclear)
    } else {
        Ok(answer.into())
    }
}
