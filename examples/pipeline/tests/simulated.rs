//! The pipeline on a simulated cluster, through random faults.

use std::collections::BTreeMap;

use pipeline::{
    Event, PUBLISH, queue,
    totals::{self, Total},
};
use tidewater::{Application, Layout, Until};
use tidewater_simulator::{Cluster, Dice, Endings, Promise, Request, Violation, Workload, sweep, value};

/// Each event, under its place here as its id.
struct Sensors(Vec<Event>);

impl Workload for Sensors {
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> Sensors {
        Sensors(vec![])
    }

    fn application(&self) -> Application {
        pipeline::application()
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        if dice.chance(0.1) {
            return PUBLISH.cancel(layout, &self.0.len().saturating_sub(1).to_string());
        }
        let event = Event { stream: dice.pick(&["rain", "rain", "wind"]).into(), value: dice.below(1_000) as u32 };
        let request = PUBLISH.start(layout, &self.0.len().to_string(), &event, Until::Ended);
        self.0.push(event);
        request
    }

    /// The totals are those of the published events, taken in the order of the offsets that their publishers were told.
    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let broken = |what| Err(Promise::ApplicationRule.broken(what));
        let offset = |id: usize| value::decode::<u64>(endings.get(&id.to_string())?.as_ref().ok()?).ok();
        let mut published: Vec<_> = self.0.iter().enumerate().filter_map(|(id, it)| Some((offset(id)?, it))).collect();
        published.sort_by_key(|(offset, _)| *offset);
        let mut expected = BTreeMap::<String, Total>::new();
        for (offset, event) in published {
            let total = expected.entry(event.stream.clone()).or_default();
            if offset != total.count {
                return broken(format!("{event:?} has offset {offset}, after {total:?}"));
            }
            *total = Total { count: offset + 1, sum: total.sum + u64::from(event.value), latest: Some(event.value) };
        }
        let left = cluster.table(queue::SERVICE, &queue::EVENTS)?;
        match cluster.table(totals::SERVICE, &totals::TOTALS)? {
            totals if totals == expected && left.is_empty() => Ok(()),
            totals => broken(format!("the totals are {totals:?}, not {expected:?}, and the queue holds {left:?}")),
        }
    }
}

#[test]
fn every_event_is_counted_once_and_in_order_whatever_crashes() {
    let Some(coverage) = sweep::<Sensors>(0..50) else { return };
    assert!(coverage.count("action discarded for another run's loss") > 0, "no consumer ran ahead of a lost event");
}
