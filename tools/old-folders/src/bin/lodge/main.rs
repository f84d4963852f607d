//! The application that wrote most of the folders. Its runs stop in each state that a folder can hold.
//!
//! The stored runs are replayed against this code. So keep its names, its types' JSON and the order of its steps.

mod outside;
mod rooms;
mod stay;

use std::{path::Path, process::ExitCode};

use tidewater::{Application, Program};

fn main() -> ExitCode {
    // A test makes this file to deploy the later build.
    let take_suite = if Path::new("own-suites").exists() { &rooms::TAKE_OWN_SUITE } else { &rooms::TAKE_SUITE };
    let application = Application::new()
        .workflow(&stay::STAY, stay::stay)
        .handler(&rooms::HOLD)
        .handler(&rooms::RELEASE)
        .handler(&rooms::TAKE_BED)
        .handler(&rooms::FREE_BED)
        .handler(&rooms::RING)
        .handler(&rooms::STORE)
        .handler(take_suite)
        .handler(&rooms::SUITE)
        .handler(&rooms::LEDGER)
        .handler(&rooms::BEDS_TAKEN)
        .effect(&outside::CHARGE, outside::Bank)
        .idempotent_effect(&outside::RECEIPT, outside::Mail("receipt"))
        .idempotent_effect(&outside::APOLOGY, outside::Mail("apology"));
    Program::new(application)
        .expose(&stay::STAY)
        .expose_signal(&stay::STAY, &stay::GO)
        .expose_signal(&stay::STAY, &stay::NOTE)
        .expose_query(&rooms::LEDGER)
        .expose_query(&rooms::BEDS_TAKEN)
        .expose_query(&rooms::SUITE)
        .main()
}
