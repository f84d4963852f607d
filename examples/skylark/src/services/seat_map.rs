//! A flight's taken seats as one ordinary row, which every hold reads and writes. It lists ranges, so it stays small.

use std::ops::Range;

use rangemap::RangeSet;
use tidewater::{State, Table};

const TAKEN: Table<Vec<Range<u32>>> = Table::new("taken");

fn read(state: &mut State, flight: &str) -> RangeSet<u32> {
    state.get(&TAKEN, flight).into_iter().flatten().collect()
}

fn take(state: &mut State, flight: &str, mut taken: RangeSet<u32>, seats: &[u32]) {
    taken.extend(seats.iter().map(|&seat| seat..seat + 1));
    state.put(&TAKEN, flight, &taken.into_iter().collect());
}

pub fn take_any(state: &mut State, flight: &str, count: usize, capacity: u32) -> Option<Vec<u32>> {
    let taken = read(state, flight);
    let seats: Vec<u32> = taken.gaps(&(1..capacity + 1)).flatten().take(count).collect();
    (seats.len() == count).then_some(seats).inspect(|seats| take(state, flight, taken, seats))
}

pub fn take_these(state: &mut State, flight: &str, seats: &[u32]) -> bool {
    let taken = read(state, flight);
    let are_free = !seats.iter().any(|seat| taken.contains(seat));
    if are_free {
        take(state, flight, taken, seats);
    }
    are_free
}

pub fn put_back(state: &mut State, flight: &str, seats: &[u32]) {
    let mut taken = read(state, flight);
    seats.iter().for_each(|&seat| taken.remove(seat..seat + 1));
    take(state, flight, taken, &[]);
}

pub fn taken(state: &mut State, flight: &str) -> u64 {
    read(state, flight).iter().map(|range| range.len() as u64).sum()
}
