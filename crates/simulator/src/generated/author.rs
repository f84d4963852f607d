//! Writes random scripts, in a style that differs from seed to seed.

use super::{
    Ending, Operation, SERVICES, Script, Stage, Task,
    script::{Key, NEIGHBOURS_ROW, OWN_ROW},
};
use crate::Dice;

/// Enough routes to reach every shard of a service.
pub(super) const ROUTES: u8 = 12;
const OPERATION_KINDS: usize = 10;

pub(super) struct Author {
    pub services: usize,
    /// Only steps with one route share rows, so most seeds have few.
    pub routes: u8,
    /// Few keys make long trains of dependencies, and many make strangers that must be left alone.
    values: usize,
    /// How many counters there are, and how many pools.
    escrows: usize,
    capacity: u32,
    /// The kinds of operation in use.
    kinds: Vec<usize>,
    effect_chance: f64,
    failure_chance: f64,
}

impl Author {
    pub fn new(dice: &mut Dice) -> Author {
        let mut kinds: Vec<usize> = (0..OPERATION_KINDS).filter(|_| dice.chance(0.6)).collect();
        kinds.push(dice.below(OPERATION_KINDS));
        Author {
            routes: dice.pick(&[1, 2, 2, 3, 4, ROUTES]),
            services: 2 + dice.below(SERVICES.len() - 1),
            values: dice.magnitude(1..=40) as usize,
            escrows: 1 + dice.below(3),
            capacity: dice.magnitude(3..=200) as u32,
            effect_chance: dice.pick(&[0.0, 0.1, 0.3]),
            failure_chance: dice.pick(&[0.0, 0.1, 0.3]),
            kinds,
        }
    }

    pub fn script(&self, dice: &mut Dice) -> Script {
        (0..dice.pick(&[0, 1, 1, 1, 1, 2, 2, 3])).map(|_| self.stage(dice)).collect()
    }

    fn stage(&self, dice: &mut Dice) -> Stage {
        match dice.below(10) {
            0..4 => Stage::Chain(self.chain(dice)),
            4..6 => Stage::Attempt(self.chain(dice)),
            6..8 => Stage::Join((0..dice.within(2..=3)).map(|_| self.chain(dice)).collect()),
            8 => Stage::Branch(self.script(dice), self.script(dice)),
            _ => Stage::Compensate,
        }
    }

    fn chain(&self, dice: &mut Dice) -> Vec<Task> {
        let mut tasks: Vec<Task> = vec![];
        for _ in 0..dice.pick(&[1, 1, 2, 3, 5]) {
            let mut task = Task { calls_outside: dice.chance(self.effect_chance), ..self.task(dice) };
            let has_undo = tasks.iter().any(|earlier| earlier.service == task.service && earlier.undo.is_some());
            task.undo = (!has_undo && dice.chance(0.3)).then(|| self.operations(dice));
            tasks.push(task);
        }
        tasks
    }

    pub fn task(&self, dice: &mut Dice) -> Task {
        let failures = [Ending::FailIfRefused, Ending::Fail, Ending::FailKeepingWrites, Ending::Panic];
        Task {
            service: dice.below(self.services),
            route: dice.below(self.routes.into()) as u8,
            operations: self.operations(dice),
            ending: if dice.chance(self.failure_chance) { dice.pick(&failures) } else { Ending::Succeed },
            ..Task::default()
        }
    }

    fn operations(&self, dice: &mut Dice) -> Vec<Operation> {
        (0..dice.pick(&[0, 1, 1, 1, 2, 2, 4])).map(|_| self.operation(dice)).collect()
    }

    fn operation(&self, dice: &mut Dice) -> Operation {
        let (value, key) = (row_key(dice.below(self.values)), row_key(dice.below(self.escrows)));
        let (amount, capacity) = (dice.within(1..=3), self.capacity);
        let first_item = dice.magnitude(1..=capacity.into()) as u32;
        let items = (first_item..=capacity).take(amount as usize).collect();
        match dice.pick(&self.kinds) {
            0 => Operation::Get(value),
            1 => Operation::Put(value),
            2 => Operation::Delete(value),
            3 => Operation::Take { key, amount, limit: capacity.into() },
            4 => Operation::GiveBack { key, amount },
            5 => Operation::Used(key),
            6 => Operation::TakeAny { key, count: amount as usize, capacity },
            7 => Operation::TakeThese { key, items },
            8 => Operation::PutBack { key, items },
            _ => Operation::Taken(key),
        }
    }

    /// For a query, since a step that tried it would pause its run.
    pub fn read_of_another_key(&self, dice: &mut Dice) -> Task {
        let read = dice.pick(&[Operation::Get, Operation::Used, Operation::Taken]);
        Task { operations: vec![read(NEIGHBOURS_ROW)], ..self.task(dice) }
    }

    /// Tasks that between them read every counter and pool on every shard.
    pub fn escrow_reads(&self) -> impl Iterator<Item = Task> {
        let reads =
            || (0..self.escrows).map(row_key).flat_map(|key| [Operation::Used(key), Operation::Taken(key)]).collect();
        (0..self.services).flat_map(move |service| {
            (0..self.routes).map(move |route| Task { service, route, operations: reads(), ..Task::default() })
        })
    }
}

/// The second of a route's rows is the one that is not nested.
fn row_key(number: usize) -> Key {
    if number == 1 { OWN_ROW } else { number as Key }
}
