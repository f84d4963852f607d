//! The nine steps, as in `checkout/checkout.go`. The gateway checks both against the same rules.

use restate_sdk::prelude::*;
use serde::{Deserialize, Serialize};
use std::sync::LazyLock;

const SEAT_PRICE: u64 = 21_900;
const ROOM_PRICE: u64 = 12_000;
const CAR_PRICE: u64 = 4_500;
const CHARGES: &str = "http://127.0.0.1:6000/charges";

static GATEWAY: LazyLock<reqwest::Client> = LazyLock::new(reqwest::Client::new);

#[derive(Deserialize)]
pub struct Order {
    traveler: String,
    card: String,
    flight: String,
    seats: u64,
    hotel: String,
    car: String,
    points: u64,
}

#[derive(Serialize)]
pub struct Outcome {
    id: String,
    status: &'static str,
    seats: Vec<u64>,
    amount: u64,
    booking: String,
}

#[derive(Deserialize)]
struct Answer {
    status: String,
}

/// `add` durably raises a service's counter for a key, and gives the new total.
pub async fn run<Total: Future<Output = Result<u64, TerminalError>>>(
    context: &WorkflowContext<'_>,
    order: Order,
    add: impl Fn(&'static str, String, u64) -> Total,
) -> HandlerResult<Json<Outcome>> {
    let id = context.key().to_owned();
    let fare = order.seats * SEAT_PRICE;
    add("cart", order.traveler.clone(), 1).await?;
    let held = add("seat-hold", order.flight.clone(), order.seats).await?;
    add("pricing", order.flight.clone(), fare).await?;
    add("fraud", order.card.clone(), 1).await?;
    add("loyalty", order.traveler, order.points).await?;
    add("hotel", order.hotel, 1).await?;
    add("car", order.car, 1).await?;

    let seats: Vec<u64> = (held - order.seats + 1..=held).collect();
    let amount = fare + ROOM_PRICE + CAR_PRICE - order.points;
    let charge = serde_json::json!({
        "checkout": id, "card": order.card, "amount": amount, "flight": order.flight, "seats": seats,
    });
    if context.run(|| send(charge)).await? != "approved" {
        return Err(TerminalError::new("the charge was declined").into());
    }

    add("confirmation", id.clone(), 1).await?;
    let booking = format!("B{id}");
    Ok(Json(Outcome { id, status: "confirmed", seats, amount, booking }))
}

async fn send(charge: serde_json::Value) -> HandlerResult<String> {
    let response = GATEWAY.post(CHARGES).json(&charge).send().await?;
    Ok(response.json::<Answer>().await?.status)
}
