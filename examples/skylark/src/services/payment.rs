//! Step 8: charges the card. Sharded by checkout.
//!
//! This is the one step that cannot be rolled back, so it is an effect: the runtime calls the gateway at most once,
//! and only when all the steps before it are durable.

use tidewater::{Effect, Failure, Outside, PlainValue, State, Table, Unclear};

use super::records::name_under_checkout;
use crate::{
    gateway::{Charge, ChargeStatus},
    order::Paid,
    wire::{PaymentRecord, Reason},
};

pub const SERVICE: &str = "payment";
/// A scan of this table lists every charge, those in `FIRST_RECORDS` too.
pub const RECORDS: Table<PaymentRecord> = Table::nested("records");
/// The first charge with each id is named by the id alone, so that a later one finds it with one read.
const FIRST_RECORDS: Table<PaymentRecord> = Table::new(RECORDS.name());

pub const CHARGE: Effect<Charge, Answer, Paid> = Effect::new(SERVICE, "charge", record).with_small_results();

#[derive(Clone, Copy, Debug, PartialEq, PlainValue)]
pub enum Answer {
    ToCharge(ChargeStatus),
    /// The gateway was given only the id, so this may be about an earlier checkout that had it.
    ToResolve(ChargeStatus),
}

/// Notes which question a gateway's answer is to.
pub struct Asking<Gateway>(pub Gateway);

impl<Gateway: Outside<Charge, ChargeStatus>> Outside<Charge, Answer> for Asking<Gateway> {
    async fn call(&self, charge: Charge) -> Result<Answer, Unclear> {
        self.0.call(charge).await.map(Answer::ToCharge)
    }

    async fn resolve(&self, charge: Charge) -> Result<Answer, Unclear> {
        self.0.resolve(charge).await.map(Answer::ToResolve)
    }

    async fn resolve_after_restore(&self, charge: Charge) -> Result<Answer, Unclear> {
        self.0.resolve_after_restore(charge).await.map(Answer::ToResolve)
    }

    /// This charge has not arrived, and never will.
    fn answer_to_other_terms(&self) -> Option<Answer> {
        Some(Answer::ToResolve(ChargeStatus::Closed))
    }

    fn time_limit(&self) -> Option<std::time::Duration> {
        self.0.time_limit()
    }
}

fn record(state: &mut State, charge: Charge, answer: Answer) -> Result<Paid, Failure> {
    let Charge { checkout, amount, seats, .. } = charge;
    let is_reused = state.get(&FIRST_RECORDS, &checkout).is_some();
    let status = match answer {
        Answer::ToResolve(status) if is_reused && status != ChargeStatus::Closed => {
            return Err(Failure::new(
                "the charge got no answer, and the gateway cannot tell it from an earlier one with the same id",
            ));
        }
        Answer::ToCharge(status) | Answer::ToResolve(status) => status,
    };
    let record = PaymentRecord { amount, status };
    if is_reused {
        state.put(&RECORDS, &name_under_checkout(state), &record);
    } else {
        state.put(&FIRST_RECORDS, &checkout, &record);
    }
    match status {
        ChargeStatus::Approved => Ok(Paid { checkout, seats, amount }),
        ChargeStatus::Declined => Err(Failure::from(Reason::Declined).keeping_writes()),
        ChargeStatus::Closed => Err(Failure::from(Reason::PaymentUnresolved).keeping_writes()),
    }
}
