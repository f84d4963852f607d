//! The checkout: nine steps, written both as one chain and as nine calls.

use tidewater::{Failure, Flow, PlainValue, Workflow};

use super::SERVICE;
use crate::{
    order::{Booking, Checkout, Order},
    services::{car, cart, confirmation, fraud, hotel, loyalty, payment, pricing, seat_hold},
    wire::Reason,
};

/// A checkout that is refused still has an [`Ending`]. The workflow itself fails only if it is left in doubt.
pub const CHECKOUT: Workflow<Order, Ending> = Workflow::new(SERVICE, "checkout");

#[derive(Clone, Debug, PartialEq, Eq, PlainValue)]
pub struct Ending {
    /// Kept because a later `GET` has only the id, and must still name the shards.
    pub order: Order,
    pub result: Result<Booking, Reason>,
}

/// How new checkouts take their steps. The answers are the same either way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Steps {
    /// Each hands its result straight to the next, which takes half the hops.
    #[default]
    Chained,
    /// Each result comes back to the workflow, which then calls the next.
    Awaited,
}

/// A checkout ends in the way that it began, even on a node that was started with the other [`Steps`].
const AWAIT_STEPS: &str = "await-steps";

pub(crate) async fn run_chained(flow: Flow, order: Order) -> Result<Ending, Failure> {
    let steps = if flow.was_patched(AWAIT_STEPS) { Steps::Awaited } else { Steps::Chained };
    run(flow, order, steps).await
}

pub(crate) async fn run_awaited(flow: Flow, order: Order) -> Result<Ending, Failure> {
    let steps = if flow.patched(AWAIT_STEPS) { Steps::Awaited } else { Steps::Chained };
    run(flow, order, steps).await
}

async fn run(flow: Flow, order: Order, steps: Steps) -> Result<Ending, Failure> {
    flow.label("traveler", &order.traveler);
    let checkout = Checkout { id: flow.id().into(), order };
    let booked = match steps {
        Steps::Chained => book_by_chain(&flow, &checkout).await,
        // Boxed, so that a chained checkout does not carry the room for it.
        Steps::Awaited => Box::pin(book_by_calls(&flow, &checkout)).await,
    };
    let result: Result<Booking, Reason> = match booked {
        Ok(booking) => Ok(booking),
        Err(failure) => {
            flow.compensate().await?;
            Err(failure.reason().parse().map_err(|_| failure)?)
        }
    };
    flow.label("status", result.as_ref().map_or_else(|reason| reason.in_words(), |_| "confirmed"));
    Ok(Ending { order: checkout.order, result })
}

async fn book_by_chain(flow: &Flow, checkout: &Checkout) -> Result<Booking, Failure> {
    let (id, order) = (flow.id(), &checkout.order);
    flow.chain(checkout)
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
        .await
}

async fn book_by_calls(flow: &Flow, checkout: &Checkout) -> Result<Booking, Failure> {
    // Like a chain, it is not cut off once begun: a cancellation could fall between the charge and the booking.
    flow.check_cancelled()?;
    let flow = flow.shielded();
    let (id, order) = (flow.id(), &checkout.order);
    let (hotel, car) = (order.hotel.as_deref().unwrap_or(id), order.car.as_deref().unwrap_or(id));
    flow.call(&cart::RECORD, &order.traveler, checkout).await?;
    let held = flow.call(&seat_hold::HOLD, &order.flight, checkout).await?;
    flow.undo_with(&seat_hold::RELEASE, &order.flight, checkout);
    let trip = flow.call(&pricing::QUOTE, &order.flight, &held).await?;
    let trip = flow.call(&fraud::SCREEN, &order.card, &trip).await?;
    let trip = flow.call(&loyalty::SPEND, &order.traveler, &trip).await?;
    flow.undo_with(&loyalty::REFUND, &order.traveler, checkout);
    let trip = flow.call(&hotel::HOLD, hotel, &trip).await?;
    flow.undo_with(&hotel::RELEASE, hotel, checkout);
    let charge = flow.call(&car::HOLD, car, &trip).await?;
    flow.undo_with(&car::RELEASE, car, checkout);
    let paid = flow.call(&payment::CHARGE, id, &charge).await?;
    flow.call(&confirmation::CONFIRM, id, &paid).await
}

impl Ending {
    /// Each role that the checkout reached, with the key that chose its shard.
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
