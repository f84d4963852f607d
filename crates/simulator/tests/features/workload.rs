//! Random errands, with signals, cancellations and an operator's questions aimed at the newest workflows.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::{Application, Layout, RunOrder, ShardRequest, Until, history::Search};
use tidewater_simulator::{Cluster, Dice, Endings, Promise, Request, Violation, Workload, value};

use crate::errands::{self, Entry, Errand, HOLDS, NEAR, NOISE, NOTES, Post, STUCK, WORD};

#[derive(Default)]
pub struct Errands {
    post: Post,
    started: usize,
}

fn draw_errands(dice: &mut Dice, depth: u32) -> Vec<Errand> {
    (0..dice.within(1..=3)).map(|_| draw_errand(dice, depth)).collect()
}

fn draw_errand(dice: &mut Dice, depth: u32) -> Errand {
    let millis = dice.magnitude(0..=1_500);
    match dice.below(if depth < 2 { 15 } else { 10 }) {
        1 if dice.chance(0.7) => {
            Errand::HoldInHaste { millis: millis / 10, refusals: dice.pick(&[Some(0), Some(0), Some(2), None]) }
        }
        0 | 1 => Errand::Hold,
        2 => Errand::NoteRandom,
        3 => Errand::Sleep { millis },
        4 => Errand::Knock { refusals: dice.within(0..=3) as u32 },
        5 => Errand::Listen { millis: 500 + millis },
        6 => Errand::Mail,
        7 if dice.chance(0.6) => Errand::Patch,
        7 => {
            let [there, back] = [(); 2].map(|()| dice.pick(&[0, 0, 30_000, 300_000, 1_000_000, 1_100_000]));
            Errand::Haul { there, back }
        }
        8 if dice.chance(0.5) => Errand::Fail,
        8 | 9 => Errand::RaceHold { millis },
        10 | 11 => Errand::Join(Box::new([(); 2].map(|()| draw_errand(dice, depth + 1)))),
        13 if dice.chance(0.6) => {
            Errand::Share { number: dice.within(0..=2), patience_millis: dice.pick(&[millis, 60_000]) }
        }
        12 => Errand::Spawn(draw_errands(dice, depth + 1)),
        _ => Errand::Child {
            errands: draw_errands(dice, depth + 1),
            patience_millis: dice.pick(&[millis, 60_000]),
            is_near: dice.chance(0.3),
        },
    }
}

impl Workload for Errands {
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> Errands {
        Errands::default()
    }

    fn application(&self) -> Application {
        errands::application(self.post.clone())
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        let mut recent = format!("w{}", self.started.saturating_sub(dice.below(3)));
        if dice.chance(0.2) {
            recent += ":0";
        } else if dice.chance(0.25) {
            // It races the start.
            recent = format!("w{}", self.started + 1);
        }
        match dice.below(12) {
            0..=2 => {
                let word = dice.within(0..=2);
                NEAR.signal(layout, &recent, dice.pick(&[&WORD, &WORD, &WORD, &NOISE]), &word.to_string(), &word)
            }
            3 if dice.chance(0.2) => {
                NEAR.order(layout, &recent, dice.pick(&[&RunOrder::Kill, &RunOrder::Kill, &RunOrder::Abandon]).clone())
            }
            3 => NEAR.order(layout, &recent, RunOrder::Cancel),
            4 if dice.chance(0.5) => NEAR.order(layout, &recent, RunOrder::Describe),
            4 => Request::Shard(dice.pick(&layout.services[1].shards), ShardRequest::List(Search::unfinished().into())),
            _ => {
                self.started += 1;
                let until = dice.pick(&[Until::Ended, Until::Accepted]);
                NEAR.start(layout, &format!("w{}", self.started), &(0, draw_errands(dice, 0)), until)
            }
        }
    }

    /// What is held is just what workflows that succeeded say they held, and every diary agrees with the world.
    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let (mut holds, notes) = (cluster.table("desk", &HOLDS)?, cluster.table("desk", &NOTES)?);
        let letters: BTreeMap<_, _> = self.post.0.lock().unwrap().clone();
        let broken = |what: String| Err(Promise::NoOrphanSurvives.broken(what));
        for (id, diary) in endings.iter().filter_map(|(id, outcome)| Some((id, outcome.as_ref().ok()?))) {
            let mut heard = BTreeSet::new();
            for entry in value::decode::<Vec<Entry>>(diary).unwrap() {
                let is_true = match &entry {
                    Entry::Held(key) => holds.remove(key).is_some(),
                    Entry::MayHold(key) => {
                        holds.remove(key);
                        true
                    }
                    Entry::Noted(key, number) => notes.get(key) == Some(number),
                    Entry::Heard(word) => heard.insert(*word),
                    Entry::Mailed(letter) => letters.contains_key(letter),
                };
                if !is_true {
                    return broken(format!("the diary of {id} is wrong about {entry:?}"));
                }
            }
        }
        if let Some(twice) = letters.iter().find(|(_, keys)| keys.len() > 1) {
            return broken(format!("a letter came under two keys: {twice:?}"));
        }
        // The parent of a killed run fails with its reason, but undoes its own steps.
        let was_killed =
            |id: &str| endings[id].as_ref().is_err_and(|it| it.reason().starts_with(&format!("`{id}` was killed")));
        holds.retain(|key, ()| !was_killed(key.rsplit_once(':').unwrap().0));
        // Each hold that is stuck must be named by itself.
        let mut excused = BTreeMap::<String, usize>::new();
        let mut says_so = |id: &str| {
            let failure = endings[id].as_ref().err().filter(|it| it.is_in_doubt() || it.is_killed());
            let count = excused.entry(id.into()).or_default();
            *count += 1;
            failure.is_some_and(|it| it.reason().matches("it is stuck").count() >= *count)
        };
        holds.retain(|key, ()| !(key.ends_with(STUCK) && says_so(key.rsplit_once(':').unwrap().0)));
        if holds.is_empty() { Ok(()) } else { broken(format!("never released: {holds:?}")) }
    }
}
