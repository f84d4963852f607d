//! What the hotel and car services have in common: a priced stock of things that are all alike.

use tidewater::{Counter, Failure, State, Table};

use super::{
    keep_capacity,
    turns::{self, Turn},
};
use crate::wire::{Cents, Id, Stock, StockReply};

const STOCK: Table<Stock> = Table::new("stock");
const HELD: Counter = Counter::new("held");

pub enum Refusal {
    Unknown,
    AllHeld,
}

/// Holds one, and gives its price.
pub fn hold(state: &mut State, id: &str) -> Result<Cents, Refusal> {
    let Stock { capacity, price } = state.get(&STOCK, id).ok_or(Refusal::Unknown)?;
    if state.take(&HELD, id, 1, capacity.into()) { Ok(price) } else { Err(Refusal::AllHeld) }
}

pub fn release(state: &mut State, id: &str) {
    state.give_back(&HELD, id, 1);
}

pub fn stock(state: &mut State, (id, stock, turn): (Id, Stock, Turn)) -> Result<(), Failure> {
    if let Some(current) = state.get(&STOCK, &id) {
        keep_capacity(current.capacity, stock.capacity)?;
    }
    if turns::spend(state, &id, turn) {
        state.put(&STOCK, &id, &stock);
    }
    Ok(())
}

pub fn show(state: &mut State, id: Id) -> Result<Option<StockReply>, Failure> {
    let Some(Stock { capacity, price }) = state.get(&STOCK, &id) else { return Ok(None) };
    let held = u64::try_from(state.used(&HELD, &id)).expect("only what was held is released");
    Ok(Some(StockReply { capacity, price, held }))
}
