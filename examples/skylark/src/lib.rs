//! Skylark, a travel checkout across nine services, written against Tidewater's public API alone.
//!
//! To follow a checkout, read `api/checkouts.rs`, `workflows/checkout.rs`, the [`services`] in the order of its steps,
//! and `gateway/client.rs`.

pub mod api;
pub mod commands;
pub mod gateway;
pub mod layout;
pub mod order;
pub mod private_file;
pub mod services;
pub mod wire;
pub mod workflows;

use gateway::{Charge, ChargeStatus};
use services::{car, cart, confirmation, fraud, hotel, loyalty, payment, pricing, seat_hold};
use tidewater::{Application, Outside};
use workflows::{
    checkout::{self, Steps},
    inventory,
};

/// All of Skylark's code, charging cards through `gateway`.
pub fn application(gateway: impl Outside<Charge, ChargeStatus>) -> Application {
    application_with(Steps::Chained, gateway)
}

/// The same, with a choice of how a checkout takes its steps.
pub fn application_with(steps: Steps, gateway: impl Outside<Charge, ChargeStatus>) -> Application {
    let application = match steps {
        Steps::Chained => Application::new().workflow(&checkout::CHECKOUT, checkout::run_chained),
        Steps::Awaited => Application::new().workflow(&checkout::CHECKOUT, checkout::run_awaited),
    };
    application
        .workflow(&inventory::TAKE_TURN, inventory::take_turn)
        .workflow(&inventory::PUT_IN_TURN, inventory::put_in_turn)
        .workflow(&inventory::PUT_STOCK, inventory::put_stock)
        .handler(&cart::RECORD)
        .handler(&seat_hold::HOLD)
        .handler(&seat_hold::RELEASE)
        .handler(&seat_hold::OPEN)
        .handler(&seat_hold::SHOW)
        .handler(&pricing::QUOTE)
        .handler(&pricing::TAKE_TURN)
        .handler(&pricing::REPRICE)
        .handler(&pricing::SHOW)
        .handler(&fraud::SCREEN)
        .handler(&loyalty::SPEND)
        .handler(&loyalty::REFUND)
        .handler(&loyalty::BALANCE)
        .handler(&hotel::HOLD)
        .handler(&hotel::RELEASE)
        .handler(&hotel::TAKE_TURN)
        .handler(&hotel::STOCK)
        .handler(&hotel::SHOW)
        .handler(&car::HOLD)
        .handler(&car::RELEASE)
        .handler(&car::TAKE_TURN)
        .handler(&car::STOCK)
        .handler(&car::SHOW)
        .effect(&payment::CHARGE, payment::Asking(gateway))
        .handler(&confirmation::CONFIRM)
}
