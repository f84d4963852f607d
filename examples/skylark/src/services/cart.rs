//! Step 1: records the order. Sharded by traveler.

use tidewater::{Failure, Handler, State, Table};

use super::records::record_name;
use crate::{order::Checkout, wire::CartRecord};

pub const SERVICE: &str = "cart";
pub const RECORDS: Table<CartRecord> = Table::nested("records");

pub const RECORD: Handler<Checkout, Checkout> = Handler::new(SERVICE, "record", record);

fn record(state: &mut State, checkout: Checkout) -> Result<Checkout, Failure> {
    state.put(&RECORDS, &record_name(state, &checkout.id), &CartRecord { traveler: checkout.order.traveler.clone() });
    Ok(checkout)
}
