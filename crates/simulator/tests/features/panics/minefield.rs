//! Orders with mines at places that the seed picks, beside orders with none, until a mended build takes over.

use std::collections::BTreeMap;

use tidewater_protocol::{Application, Event, Failure, Layout, RunOrder, ShardRequest, StartInput, Until};
use tidewater_simulator::{Cluster, Dice, Endings, Promise, Request, Violation, Workload};

use super::{
    Live, Mended,
    mine::{Fuse, GONE_OFF, Mine, PLACES},
    shop::{Bank, DECLINED},
};

pub struct Minefield {
    places: Vec<&'static str>,
    bank: Bank,
    orders: Vec<Fuse>,
}

impl Minefield {
    fn audit_order(&self, Fuse { run, place, .. }: &Fuse, failure: Option<&Failure>) -> Result<(), String> {
        let account = self.bank.account(run);
        let is_right = match failure {
            None => account.was_charged,
            Some(failure) if failure.is_killed() || failure.is_cancelled() => true,
            Some(failure) if failure.is_defect() => {
                let is_honest = failure.is_in_doubt() || !account.was_charged;
                !place.is_empty() && failure.reason().contains("panicked") && is_honest
            }
            Some(failure) => {
                (failure.reason() == DECLINED || failure.reason().contains("killed")) && !account.was_charged
            }
        };
        if is_right && account.calls <= 1 {
            return Ok(());
        }
        Err(format!("{run}, mined at `{place}`, made {} calls and ended with {failure:?}", account.calls))
    }

    fn audit_pauses(&self, cluster: &Cluster) -> Result<(), String> {
        let places: BTreeMap<_, _> = self.orders.iter().map(|fuse| (&*fuse.run, &fuse.place)).collect();
        for (_, event) in cluster.history().events(0) {
            if let Event::Paused { id, why, .. } = event
                && (places[id.trim_end_matches("/parcel")].is_empty() || !why.contains("panicked"))
            {
                return Err(format!("{id} was paused, and not by a mine of its own: {why}"));
            }
        }
        Ok(())
    }
}

impl Workload for Minefield {
    const FAILS_ON_DEFECTS: bool = true;
    const RUNS_IN_WORKERS: bool = true;

    fn new(dice: &mut Dice) -> Minefield {
        GONE_OFF.take();
        let places = (0..8).map(|_| &*PLACES[dice.below(PLACES.len())]).collect();
        Minefield { places, bank: Bank::default(), orders: vec![] }
    }

    fn application(&self) -> Application {
        Live::build(&self.bank)
    }

    fn next_build(&self) -> Option<Application> {
        Some(Mended::build(&self.bank))
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        let Some(recent) = self.orders.iter().rev().nth(dice.below(3)).filter(|_| dice.chance(0.5)) else {
            let place = if dice.chance(0.7) { dice.pick(&self.places) } else { "" };
            let run = format!("o{}", self.orders.len());
            let fuse = Fuse { run, role: "input".into(), place: place.into(), has_echo: dice.chance(0.3) };
            self.orders.push(fuse.clone());
            return Mended::ORDER.start(layout, &fuse.run, &Mine(fuse.clone()), Until::Accepted);
        };
        let (run, mine) = (&recent.run, Mine(recent.clone()));
        match dice.below(8) {
            0 => Mended::ORDER.order(layout, run, RunOrder::Kill),
            1 => Mended::ORDER.order(layout, run, RunOrder::Resume),
            2 | 3 => Mended::ORDER.cancel(layout, run),
            // An input that cannot be read cannot be compared, so only a retry has one right answer in both builds.
            4 if recent.place == "input: Deserialize" => {
                respaced(Mended::ORDER.start(layout, run, &mine, Until::Accepted))
            }
            4 => Mended::ORDER.start(layout, run, &mine.as_a("another input"), Until::Accepted),
            5 => Mended::HOLD.query(layout, run, &mine.as_a("query's input")),
            _ => Mended::ORDER.signal(layout, run, &Mended::HURRY, "1", &mine.as_a("signal")),
        }
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let gone_off = GONE_OFF.take();
        PLACES.iter().filter(|&place| gone_off.contains(place)).for_each(|place| cluster.coverage.mark(place));
        let mut ended = self.orders.iter().filter_map(|fuse| Some((fuse, endings.get(&fuse.run)?)));
        let audited = ended.try_for_each(|(fuse, outcome)| self.audit_order(fuse, outcome.as_ref().err()));
        audited.and_then(|()| self.audit_pauses(cluster)).map_err(|what| Promise::ApplicationRule.broken(what))
    }
}

/// The same request in other bytes, so that the two inputs have to be read to be compared.
fn respaced(mut request: Request) -> Request {
    if let Request::Shard(_, ShardRequest::Start { input: StartInput { value: Some(input), .. }, .. }) = &mut request {
        *input = [input, &b" "[..]].concat().into();
    }
    request
}
