//! The order of an item's changes, in the service that keeps its price.
//!
//! A request that was given up may still be on its way, and arrive after any number of later ones. So each takes a turn
//! before it changes anything, and a change whose turn has been overtaken is dropped.

use serde::{Deserialize, Serialize};
use tidewater::{Failure, State, Table};

use crate::wire::Id;

/// Counts from 1.
pub type Turn = u64;

const TURNS: Table<Turns> = Table::new("turns");

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Turns {
    given: Turn,
    used: Turn,
}

pub fn take(state: &mut State, id: Id) -> Result<Turn, Failure> {
    let mut turns = state.get(&TURNS, &id).unwrap_or_default();
    turns.given += 1;
    state.put(&TURNS, &id, &turns);
    Ok(turns.given)
}

/// Says whether the change is to be made: no later one has been.
pub fn spend(state: &mut State, id: &str, turn: Turn) -> bool {
    let turns = state.get(&TURNS, id).unwrap_or_default();
    if turn > turns.used {
        state.put(&TURNS, id, &Turns { used: turn, ..turns });
    }
    turn > turns.used
}
