//! The steps of generated workflows, which write down what really happened.

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Chain, Effect, Failure, Flow, Handler, Idempotent, Limit, State, Table, Unclear,
};

use super::plan::{Booking, Step};

pub const SERVICE: &str = "desk";
/// By the booking's name, which is its run's id, a space, and its place in the plan.
pub static BOOKINGS: Table<Facts> = Table::new("bookings");

static HOLD: Handler<Booking, Booking> = Handler::new(SERVICE, "hold", book);
static CHARGE: Effect<Booking, (), Booking> = Effect::new(SERVICE, "charge", |state, input, ()| book(state, input));
static RENT: Effect<Booking, (), Booking> = Effect::new(SERVICE, "rent", |state, input, ()| book(state, input));
static CHECK: Effect<Booking, (), Booking> = Effect::new(SERVICE, "check", check);
/// The check of what is rented. It has a limit too.
static INSPECT: Effect<Booking, (), Booking> = Effect::new(SERVICE, "inspect", check);
/// Like most undos, it reverses every try.
pub static UNDO: Handler<Booking, ()> = Handler::new(SERVICE, "undo", |state, _| {
    note(state, |facts| facts.standing = None);
    Ok(())
});

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Facts {
    pub successes: u32,
    /// Set if it has succeeded, and has not been undone since.
    pub standing: Option<Booking>,
    refusals: u32,
}

fn note<T>(state: &mut State, change: impl FnOnce(&mut Facts) -> T) -> T {
    let mut facts = state.get(&BOOKINGS, state.key()).unwrap_or_default();
    let answer = change(&mut facts);
    state.put(&BOOKINGS, state.key(), &facts);
    answer
}

fn refuse_at_first(state: &mut State, booking: Booking) -> Result<(), Failure> {
    note(state, |facts| {
        let is_refused = booking.checks == 0 && facts.refusals < booking.refusals;
        facts.refusals += u32::from(is_refused);
        if is_refused { Err(Failure::retryable("not now").keeping_writes()) } else { Ok(()) }
    })
}

fn book(state: &mut State, booking: Booking) -> Result<Booking, Failure> {
    refuse_at_first(state, booking)?;
    note(state, |facts| (facts.successes, facts.standing) = (facts.successes + 1, Some(booking)));
    Ok(booking)
}

fn check(state: &mut State, booking: Booking, (): ()) -> Result<Booking, Failure> {
    let booking = Booking { checks: booking.checks - 1, ..booking };
    refuse_at_first(state, booking).map(|()| booking)
}

struct World;

impl Idempotent<Booking, ()> for World {
    async fn call(&self, _: String, _: Booking) -> Result<(), Unclear> {
        Ok(())
    }
}

pub fn application() -> Application {
    let handlers = Application::new().handler(&HOLD).handler(&UNDO);
    let all =
        [&CHARGE, &RENT, &CHECK, &INSPECT].into_iter().fold(handlers, |it, effect| it.idempotent_effect(effect, World));
    all.limit_step(&RENT, Limit::concurrency(2)).limit_step(&INSPECT, Limit::concurrency(4))
}

pub fn chain(flow: &Flow, name: &str, booking: &Booking) -> Chain<Booking, Booking> {
    let first = match booking.step {
        Step::Hold => flow.call(&HOLD, name, booking),
        Step::Charge => flow.call(&CHARGE, name, booking),
        Step::Rent => flow.call(&RENT, name, booking),
    };
    let first = if booking.has_undo { first.undo_with(&UNDO) } else { first };
    let check = if booking.step == Step::Rent { &INSPECT } else { &CHECK };
    (0..booking.checks).fold(first, |chain, _| chain.then(check, name))
}

/// As an ending has it.
pub fn name_of(step: Step) -> String {
    format!("`{SERVICE}/{step:?}`").to_lowercase()
}
