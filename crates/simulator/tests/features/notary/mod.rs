//! Workflows that are nested at random, judged by a ledger, by the outside's books and by their own diaries.

mod books;
mod wills;

use std::time::Duration;

use tidewater_protocol::{Application, Event, Layout, RunOrder, Until};
use tidewater_simulator::{Cluster, Dice, Endings, Promise, Request, Reshaped, ShortTurns, Violation, Workload, sweep};

use self::{
    books::{Books, World},
    wills::{Clause, Deed, Means, STAMP, Undo, WILL, WORDS},
};

struct Notary<const UPGRADES: bool> {
    world: World,
    started: usize,
    names: u64,
    kinds: Vec<usize>,
    orders: f64,
}

impl<const UPGRADES: bool> Notary<UPGRADES> {
    fn name(&mut self, owner: &str, separator: char) -> String {
        self.names += 1;
        format!("{owner}{separator}{}", self.names)
    }

    fn deed(&mut self, dice: &mut Dice, owner: &str) -> Deed {
        let undo = dice.pick(&[Undo::None, Undo::InChain, Undo::InChain, Undo::NamedBefore, Undo::NamedBefore]);
        Deed { name: self.name(owner, '/'), undo, is_refused: dice.chance(0.1), delays: dice.pick(&[0, 0, 0, 1, 2]) }
    }

    fn clause(&mut self, dice: &mut Dice, owner: &str, depth: u32) -> Clause {
        let millis = dice.magnitude(0..=600);
        let kind =
            if depth >= 4 || dice.chance(0.1 * f64::from(depth + 1)) { dice.below(10) } else { dice.pick(&self.kinds) };
        let mut inner = |dice: &mut Dice| self.clause(dice, owner, depth + 1);
        match kind {
            4 => Clause::Sleep(millis),
            5 => Clause::Listen(dice.chance(0.5), millis),
            6 => Clause::Now,
            7 => Clause::Compensate,
            8 if dice.chance(0.5) => Clause::Fail,
            8 if UPGRADES => Clause::Trip,
            9 if dice.chance(0.03) => Clause::Many(dice.within(60..=90) as u32, self.deed(dice, owner)),
            10 => Clause::Toss(Box::new([inner(dice), inner(dice)])),
            11 => Clause::Each((0..3).map(|_| inner(dice)).collect()),
            12 => Clause::Join((0..dice.within(2..=3)).map(|_| inner(dice)).collect()),
            13 => Clause::Race(Box::new([inner(dice), inner(dice)])),
            14 => Clause::Timeout(millis / 4, Box::new(inner(dice))),
            15 => Clause::Ignore(Box::new(inner(dice))),
            16 => Clause::Shield(Box::new(inner(dice))),
            17 => Clause::Patch(dice.pick(&["a", "b"]).into(), Box::new([inner(dice), inner(dice)])),
            18 => {
                let id = self.name(owner, '.');
                let deed = Deed { undo: Undo::None, is_refused: false, ..self.deed(dice, &format!("{owner}/for")) };
                Clause::Child(id.clone(), Box::new(self.clause(dice, &id, depth + 1)), dice.chance(0.6).then_some(deed))
            }
            19 => {
                let id = self.name(owner, '.');
                Clause::Spawn(id.clone(), Box::new(self.clause(dice, &id, depth + 1)))
            }
            _ => {
                let means = dice.pick(&[Means::Handler, Means::Handler, Means::AtMostOnce, Means::Idempotent]);
                Clause::Do(means, self.deed(dice, owner))
            }
        }
    }
}

impl<const UPGRADES: bool> Workload for Notary<UPGRADES> {
    const RUNS_IN_WORKERS: bool = true;

    fn new(dice: &mut Dice) -> Self {
        STAMP.set(0);
        let kinds = (10..20).filter(|_| dice.chance(0.7)).chain([11, 12]).collect();
        Notary { world: World::default(), started: 0, names: 0, kinds, orders: dice.pick(&[0.0, 0.1, 0.3]) }
    }

    fn application(&self) -> Application {
        wills::application::<false>(self.world.clone())
    }

    fn next_build(&self) -> Option<Application> {
        UPGRADES.then(|| wills::application::<true>(self.world.clone()))
    }

    fn longest_sleep(&self) -> Duration {
        Duration::from_secs(10)
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        let recent = format!("w{}", (self.started + 1).saturating_sub(dice.below(4)));
        if dice.chance(self.orders) {
            WILL.order(
                layout,
                &recent,
                [RunOrder::Cancel, RunOrder::Cancel, RunOrder::Kill, RunOrder::Resume][dice.below(4)].clone(),
            )
        } else if dice.chance(0.4) {
            self.names += 1;
            WILL.signal(layout, &recent, &WORDS[dice.below(2)], &self.names.to_string(), &self.names)
        } else {
            self.started += 1;
            let id = format!("w{}", self.started);
            let clause = Clause::Each(vec![self.clause(dice, &id, 0), self.clause(dice, &id, 1)]);
            WILL.start(layout, &id, &clause, dice.pick(&[Until::Ended, Until::Accepted]))
        }
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let books = Books::read(cluster, endings, &self.world)?;
        let pause = cluster.history().events(0).find_map(|(_, event)| match event {
            Event::Paused { id, why, .. } if !UPGRADES => Some(format!("{id} paused: {why}")),
            _ => None,
        });
        pause.or_else(|| books.fault()).map_or(Ok(()), |fault| Err(Promise::ApplicationRule.broken(fault)))
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn workflows_that_are_nested_at_random_tell_the_truth() {
    sweep::<Notary<false>>(0..10);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn and_so_they_do_through_splits_and_between_two_builds() {
    sweep::<ShortTurns<Reshaped<Notary<true>>>>(0..5);
}
