use std::collections::BTreeSet;

use tidewater::{Layout, Until};
use tidewater_simulator::{Cluster, Dice, Endings, Promise, Request, Violation, Workload, sweep};

use super::*;

struct Visitors(usize);

impl Workload for Visitors {
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> Visitors {
        Visitors(0)
    }

    fn application(&self) -> Application {
        application()
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        self.0 += 1;
        GREET.start(layout, &self.0.to_string(), &dice.pick(&["Ada", "Grace"]).into(), Until::Ended)
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let visits: u64 = cluster.table("guestbook", &VISITS)?.values().sum();
        let greetings: BTreeSet<_> = endings.values().flatten().collect();
        if (visits as usize, greetings.len()) == (endings.len(), endings.len()) {
            return Ok(());
        }
        Err(Promise::ApplicationRule.broken(format!("{visits} visits were counted for {endings:?}")))
    }
}

#[test]
fn every_visit_is_counted_once_and_gets_its_own_number_whatever_crashes() {
    sweep::<Visitors>(0..30);
}
