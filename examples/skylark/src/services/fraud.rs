//! Step 4: records the attempt against the card, and stops a fraudulent one. Sharded by card.

use tidewater::{Failure, Handler, State, Table};

use super::records::record_name;
use crate::{
    order::Trip,
    wire::{FraudRecord, Reason},
};

pub const SERVICE: &str = "fraud";
pub const RECORDS: Table<FraudRecord> = Table::nested("records");

pub const SCREEN: Handler<Trip, Trip> = Handler::new(SERVICE, "screen", screen);

fn screen(state: &mut State, trip: Trip) -> Result<Trip, Failure> {
    state.put(&RECORDS, &record_name(state, &trip.checkout), &FraudRecord { card: trip.card.clone() });
    if trip.card.starts_with("fraud-") {
        return Err(Failure::from(Reason::Fraud).keeping_writes());
    }
    Ok(trip)
}
