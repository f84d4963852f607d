//! The checkout: nine steps, each handing its result straight to the next.

use serde::{Deserialize, Serialize};
use tidewater::{Failure, Flow, Workflow};

use super::SERVICE;
use crate::{
    order::{Booking, Checkout, Order},
    services::{car, cart, confirmation, fraud, hotel, loyalty, payment, pricing, seat_hold},
    wire::Reason,
};

/// A checkout that is refused still has an [`Ending`]. The workflow itself fails only on a defect.
pub const CHECKOUT: Workflow<Order, Ending> = Workflow::new(SERVICE, "checkout");

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    /// Kept because a later `GET` has only the id, and must still name the shards.
    pub order: Order,
    pub result: Result<Booking, Reason>,
}

pub(crate) async fn run(flow: Flow, order: Order) -> Result<Ending, Failure> {
    let checkout = Checkout { id: flow.id().into(), order };
    let (id, order) = (flow.id(), &checkout.order);
    let booked = flow
        .chain(&checkout)
        .then(&cart::RECORD, &order.traveler)
        .then(&seat_hold::HOLD, &order.flight)
        .undo_with(&seat_hold::RELEASE)
        .then(&pricing::QUOTE, &order.flight)
        .then(&fraud::SCREEN, &order.card)
        .then(&loyalty::SPEND, &order.traveler)
        .undo_with(&loyalty::REFUND)
        .then(&hotel::HOLD, order.hotel.as_deref().unwrap_or(id))
        .undo_with(&hotel::RELEASE)
        .then(&car::HOLD, order.car.as_deref().unwrap_or(id))
        .undo_with(&car::RELEASE)
        .then(&payment::CHARGE, id)
        .then(&confirmation::CONFIRM, id)
        .await;

    let result = match booked {
        Ok(booking) => Ok(booking),
        Err(failure) => {
            flow.compensate().await?;
            Err(failure.reason().parse().map_err(|_| failure)?)
        }
    };
    Ok(Ending { order: checkout.order, result })
}

impl Ending {
    /// Each role that the checkout reached, with the key that chose its shard in `run`.
    pub fn route<'a>(&'a self, id: &'a str) -> impl Iterator<Item = (&'static str, &'a str)> {
        let order = &self.order;
        let route: [(&str, &str); 10] = [
            (SERVICE, id),
            (cart::SERVICE, &order.traveler),
            (seat_hold::SERVICE, &order.flight),
            (pricing::SERVICE, &order.flight),
            (fraud::SERVICE, &order.card),
            (loyalty::SERVICE, &order.traveler),
            (hotel::SERVICE, order.hotel.as_deref().unwrap_or(id)),
            (car::SERVICE, order.car.as_deref().unwrap_or(id)),
            (payment::SERVICE, id),
            (confirmation::SERVICE, id),
        ];
        let reached = self.result.as_ref().map_or_else(|reason| 1 + reason.step(), |_| route.len());
        route.into_iter().take(reached)
    }
}
