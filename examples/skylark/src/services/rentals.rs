//! What the hotel and car services have in common: a priced stock of things that are all alike.

use tidewater::{Counter, Failure, State, Table};

use super::keep_capacity;
use crate::{
    alternative::PLAIN_ROWS,
    wire::{Cents, Id, Stock, StockReply},
};

const STOCK: Table<Stock> = Table::new("stock");
const HELD: Counter = Counter::new("held");
const HELD_ROWS: Table<u32> = Table::new("held");

pub enum Refusal {
    Unknown,
    AllHeld,
}

/// Holds one, and gives its price.
pub fn hold(state: &mut State, id: &str) -> Result<Cents, Refusal> {
    let Stock { capacity, price } = state.get(&STOCK, id).ok_or(Refusal::Unknown)?;
    if *PLAIN_ROWS {
        let held = state.get(&HELD_ROWS, id).unwrap_or(0);
        return (held < capacity)
            .then(|| state.put(&HELD_ROWS, id, &(held + 1)))
            .map(|()| price)
            .ok_or(Refusal::AllHeld);
    }
    if state.take(&HELD, id, 1, capacity.into()) { Ok(price) } else { Err(Refusal::AllHeld) }
}

pub fn release(state: &mut State, id: &str) {
    if *PLAIN_ROWS {
        let held = state.get(&HELD_ROWS, id).expect("only what was held is released");
        return state.put(&HELD_ROWS, id, &(held - 1));
    }
    state.give_back(&HELD, id, 1);
}

pub fn stock(state: &mut State, (id, stock): (Id, Stock)) -> Result<(), Failure> {
    if let Some(current) = state.get(&STOCK, &id) {
        keep_capacity(current.capacity, stock.capacity)?;
    }
    state.put(&STOCK, &id, &stock);
    Ok(())
}

pub fn show(state: &mut State, id: Id) -> Result<Option<StockReply>, Failure> {
    let Some(Stock { capacity, price }) = state.get(&STOCK, &id) else { return Ok(None) };
    let held = if *PLAIN_ROWS { state.get(&HELD_ROWS, &id).unwrap_or(0).into() } else { state.used(&HELD, &id) };
    let held = u64::try_from(held).expect("only what was held is released");
    Ok(Some(StockReply { capacity, price, held }))
}
