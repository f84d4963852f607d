//! Putting flights, hotels and cars on sale, and changing their prices.

use serde::{Deserialize, Serialize};
use tidewater::{Failure, Flow, Workflow};

use super::SERVICE;
use crate::{
    services::{Turn, car, hotel, pricing, seat_hold},
    wire::{Id, Stock},
};

/// Gives a change its place among the item's others, and changes nothing that a client can see.
pub const TAKE_TURN: Workflow<StockChange, Turn> = Workflow::new(SERVICE, "take-turn");
/// Fails with [`CAPACITY_IS_FIXED`](crate::services::CAPACITY_IS_FIXED), having changed nothing, if the capacity is new.
/// The price is left alone if a change with a later turn has been made.
pub const PUT_IN_TURN: Workflow<(StockChange, Turn), ()> = Workflow::new(SERVICE, "put-in-turn");
/// Both at once, for a caller that keeps one id for a change and never gives it up.
pub const PUT_STOCK: Workflow<StockChange, ()> = Workflow::new(SERVICE, "put-stock");

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    Flight,
    Hotel,
    Car,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StockChange {
    pub kind: Kind,
    pub id: Id,
    pub stock: Stock,
}

pub(crate) async fn put_stock(flow: Flow, change: StockChange) -> Result<(), Failure> {
    let turn = take_turn(flow.clone(), change.clone()).await?;
    put_in_turn(flow, (change, turn)).await
}

pub(crate) async fn take_turn(flow: Flow, StockChange { kind, id, .. }: StockChange) -> Result<Turn, Failure> {
    let take_turn = match kind {
        Kind::Flight => &pricing::TAKE_TURN,
        Kind::Hotel => &hotel::TAKE_TURN,
        Kind::Car => &car::TAKE_TURN,
    };
    flow.call(take_turn, &id, &id).await
}

pub(crate) async fn put_in_turn(flow: Flow, (change, turn): (StockChange, Turn)) -> Result<(), Failure> {
    let StockChange { kind, id, stock } = change;
    let change = (id.clone(), stock, turn);
    match kind {
        Kind::Hotel => flow.call(&hotel::STOCK, &id, &change).await,
        Kind::Car => flow.call(&car::STOCK, &id, &change).await,
        // Either way one action makes the whole change, so neither a checkout nor another change can see half of it.
        Kind::Flight => {
            let is_later = turn > flow.call(&seat_hold::OPEN, &id, &change).await?;
            if is_later { flow.call(&pricing::REPRICE, &id, &(id.clone(), stock.price, turn)).await } else { Ok(()) }
        }
    }
}
