//! Transfers between accounts. However one ends, and whatever crashes, no money is made or lost.

pub mod accounts;

use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater::{Application, Failure, Flow, Signal, Workflow};

/// A transfer of this much waits for someone's approval, for this long.
pub const LARGE: u32 = 1_000;
pub const APPROVAL_TIME: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Transfer {
    pub from: String,
    pub to: String,
    pub amount: u32,
}

/// Opens the account that the workflow's id names, with a first deposit.
pub static OPEN: Workflow<u32, ()> = Workflow::new("bank", "open");
pub static TRANSFER: Workflow<Transfer, ()> = Workflow::new("bank", "transfer");
pub static APPROVAL: Signal<bool> = Signal::new("approval");

async fn open(flow: Flow, deposit: u32) -> Result<(), Failure> {
    flow.call(&accounts::CREATE, flow.id(), &(flow.id().into(), deposit)).await
}

/// Any error after the debit, a cancellation too, runs the refund.
async fn transfer(flow: Flow, transfer: Transfer) -> Result<(), Failure> {
    flow.call(&accounts::DEBIT, &transfer.from, &transfer).undo_with(&accounts::REFUND).await?;
    if transfer.amount >= LARGE && flow.timeout(APPROVAL_TIME, flow.signal(&APPROVAL)).await? != Some(true) {
        return Err(Failure::new("it was not approved"));
    }
    flow.call(&accounts::CREDIT, &transfer.to, &transfer).await
}

pub fn application() -> Application {
    Application::new()
        .workflow(&OPEN, open)
        .workflow(&TRANSFER, transfer)
        .handler(&accounts::CREATE)
        .handler(&accounts::BALANCE)
        .handler(&accounts::DEBIT)
        .handler(&accounts::REFUND)
        .handler(&accounts::CREDIT)
}
