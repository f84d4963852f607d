//! Services and workflows made up from the seed, to reach what no one application does.
//!
//! The code is fixed: it is an interpreter. Each workflow's input is a random [`Script`] for it.

mod accounts;
mod author;
mod flows;
mod interpreter;
mod maps;
mod outside;
mod repairs;
mod sagas;
mod script;
mod serial;
mod stories;
mod tills;

use tidewater_protocol::{
    Application, Layout, Request, RunOrder, ShardRequest, Until,
    history::{Search, Standing},
    value,
};

pub use self::{
    accounts::GeneratedAccounts,
    flows::GeneratedFlows,
    interpreter::{SERVICES, VALUES, WORKFLOW, application, query},
    maps::GeneratedMaps,
    outside::Witness,
    repairs::GeneratedRepairs,
    sagas::GeneratedSagas,
    script::{Baton, Ending, Operation, Script, Stage, Task},
    serial::GeneratedOrders,
    stories::GeneratedStories,
    tills::GeneratedTills,
};
use self::{
    author::{Author, ROUTES},
    interpreter::{OWN_VALUES, REMAINDER, remainder_of},
};
use crate::{Cluster, Dice, Endings, Promise, Violation, Workload};

pub struct Generated {
    author: Author,
    witness: Witness,
    started: usize,
    kill_chance: f64,
}

impl Workload for Generated {
    const FAILS_ON_DEFECTS: bool = true;
    const RUNS_IN_WORKERS: bool = true;

    fn new(dice: &mut Dice) -> Generated {
        let (author, kill_chance) = (Author::new(dice), dice.pick(&[0.0, 0.0, 0.1]));
        Generated { author, witness: Witness::default(), started: 0, kill_chance }
    }

    fn splittable(dice: &mut Dice) -> Generated {
        let mut generated = Generated::new(dice);
        generated.author.routes = ROUTES;
        generated
    }

    fn application(&self) -> Application {
        application(self.author.services, self.witness.clone())
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        if dice.chance(0.15) {
            let task = if dice.chance(0.1) { self.author.read_of_another_key(dice) } else { self.author.task(dice) };
            return query(layout, task);
        } else if dice.chance(0.03) {
            let service = &layout.services[self.author.services];
            let shard = dice.pick(&service.shards);
            let table = if dice.chance(0.8) { &VALUES } else { &OWN_VALUES };
            return Request::Shard(shard, ShardRequest::Scan(table.scan_after(None).in_service(&service.name, layout)));
        } else if dice.chance(self.kill_chance) {
            let order = if dice.chance(0.2) { RunOrder::Abandon } else { RunOrder::Kill };
            return WORKFLOW.order(layout, &format!("w{}", self.started.saturating_sub(dice.below(3))), order);
        }
        // Now and then an id is used again, with another script.
        self.started += usize::from(!dice.chance(0.02));
        let until = dice.pick(&[Until::Ended, Until::Ended, Until::Accepted]);
        let mut script = self.author.script(dice);
        if until == Until::Accepted && !self.started.is_multiple_of(5) {
            script.insert(self.started % (script.len() + 1), Stage::Sleep(150 * (self.started % 5) as u64));
        }
        WORKFLOW.start(layout, &format!("w{}", self.started), &script, until)
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let reads: Vec<Request> = self.author.escrow_reads().map(|task| query(cluster.layout(), task)).collect();
        cluster.ask_all(&reads);
        self.witness.audit(cluster.history())?;
        for run in cluster.search(&Search { standing: Some(Standing::Succeeded), ..Search::default() })? {
            let digest = endings.get(&run.id).and_then(|outcome| value::decode(outcome.as_ref().ok()?).ok());
            if digest.is_none_or(|digest| run.labels.get(REMAINDER) != Some(&remainder_of(digest))) {
                return Err(Promise::ApplicationRule.broken(format!("{run:?} has returned {digest:?}")));
            }
        }
        Ok(())
    }
}
