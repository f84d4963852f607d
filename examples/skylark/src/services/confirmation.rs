//! Step 9: issues a booking code. Sharded by checkout.

use tidewater::{Failure, Handler, RunId, State, Table};

use super::records::name_under_checkout;
use crate::{
    order::{Booking, Paid},
    wire::{ConfirmationRecord, Id},
};

pub const SERVICE: &str = "confirmation";
pub const RECORDS: Table<ConfirmationRecord> = Table::nested("records");

pub const CONFIRM: Handler<Paid, Booking> = Handler::new(SERVICE, "confirm", confirm);

fn confirm(state: &mut State, Paid { seats, amount, .. }: Paid) -> Result<Booking, Failure> {
    let record = ConfirmationRecord { booking: booking_code(state.step().expect("only a workflow confirms").run) };
    state.put(&RECORDS, &name_under_checkout(state), &record);
    Ok(Booking { code: record.booking, seats, amount })
}

fn booking_code(run: RunId) -> Id {
    with_booking_code(run, |code| code.into())
}

/// Spells out the run's id, so codes are unique with no shared counter and no luck. Each of the id's three numbers is
/// written in base 16, with its last digit from a second alphabet, so a code can be read back in only one way.
pub(super) fn with_booking_code<T>(RunId { home, incarnation, serial }: RunId, borrower: impl FnOnce(&str) -> T) -> T {
    const MORE: &[u8; 16] = b"23456789ABCDEFGH";
    const LAST: &[u8; 16] = b"JKLMNPQRSTUVWXYZ";
    // The longest has 37 letters, and whole words are the quickest to check.
    let (mut code, mut length) = ([0; 48], 0);
    // The offset makes every code at least six characters long.
    for mut number in [home.0.into(), incarnation.into(), u128::from(serial) + 0x1000] {
        while number >= 16 {
            (code[length], length) = (MORE[(number % 16) as usize], length + 1);
            number /= 16;
        }
        (code[length], length) = (LAST[number as usize], length + 1);
    }
    borrower(&str::from_utf8(&code).expect("both alphabets are ASCII")[..length])
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use tidewater::ShardId;

    use super::*;

    #[test]
    fn runs_whose_digits_could_run_together_get_different_codes() {
        let numbers = || (0..34).chain([255, 256, 257, 272, 273, 4095, 4096, 4369, u64::MAX]);
        let mut codes = HashSet::new();
        for home in numbers().map(|number| ShardId(number as u16)) {
            for (incarnation, serial) in numbers().flat_map(|first| numbers().map(move |second| (first, second))) {
                let code = booking_code(RunId { home, incarnation, serial });
                assert!(code.len() >= 6 && codes.insert(code.clone()), "{code}");
            }
        }
    }
}
