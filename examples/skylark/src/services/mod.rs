//! The nine services, each with its own state.
//!
//! Whatever strangers share (seats, rooms, cars) is in escrow, and whatever a checkout writes has a name of its own. So
//! no checkout depends on another's unsaved work, and a crash rewinds only those whose own work was lost.

pub mod car;
pub mod cart;
pub mod confirmation;
pub mod fraud;
pub mod hotel;
pub mod loyalty;
pub mod payment;
pub mod pricing;
mod records;
mod rentals;
pub mod seat_hold;
mod turns;

pub use records::checkout_of;
use tidewater::Failure;
pub use turns::Turn;

/// The reason with which a flight, hotel or car refuses a new capacity.
pub const CAPACITY_IS_FIXED: &str = "capacity_is_fixed";

fn keep_capacity(current: u32, asked: u32) -> Result<(), Failure> {
    if current == asked { Ok(()) } else { Err(Failure::new(CAPACITY_IS_FIXED)) }
}
