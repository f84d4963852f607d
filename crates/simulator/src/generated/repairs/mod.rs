//! Workflows made up from the seed, whose steps have defects, stick and fail, and an operator who retries, settles and forks them.
//!
//! No defect may end a run, and no charge may be made twice in a line of forks. A success must have all the steps that it relies on.

mod interpreter;
mod operator;
mod plan;

use tidewater_protocol::{
    Application, Event, Layout, Request, Response, Until,
    history::{Search, Standing},
    value,
};

use self::{
    interpreter::{JOB, SERVICE, TASKS, World, application},
    operator::Operator,
};
use crate::{Cluster, Dice, Endings, Promise, Violation, Workload};

pub struct GeneratedRepairs {
    world: World,
    operator: Operator,
    started: usize,
}

impl Workload for GeneratedRepairs {
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> GeneratedRepairs {
        GeneratedRepairs { world: World::default(), operator: Operator::default(), started: 0 }
    }

    fn application(&self) -> Application {
        application::<false>(&self.world)
    }

    fn next_build(&self) -> Option<Application> {
        Some(application::<true>(&self.world))
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        self.started += 1;
        JOB.start(layout, &format!("r{}", self.started), &plan::draw(dice, 0), Until::Accepted)
    }

    fn follow_up(&mut self, exchange: (&Request, &Response), cluster: &mut Cluster, dice: &mut Dice) -> Vec<Request> {
        let application = self.application();
        self.operator.follow_up(exchange, &application, cluster, dice)
    }

    fn audit(&self, cluster: &mut Cluster, _: &Endings) -> Result<(), Violation> {
        let broken = |what: String| Err(Promise::ApplicationRule.broken(what));
        let may_repeat = |task: &str| self.operator.repeated.contains(task.split(' ').next().unwrap_or_default());
        for (task, calls) in self.world.calls().iter() {
            if calls.charges > 1 {
                return Err(Promise::FinishesOnce.broken(format!("`{task}` was charged {} times", calls.charges)));
            } else if calls.keys.len() > 1 && !may_repeat(task) && !self.operator.has_settled(task) {
                return broken(format!("`{task}` was mailed under the keys {:?}", calls.keys));
            }
        }
        let tasks = cluster.table(SERVICE, &TASKS)?;
        if let Some((task, facts)) = tasks.iter().find(|(task, facts)| facts.standing > 1 && !may_repeat(task)) {
            return broken(format!("`{task}` stands {} times", facts.standing));
        }
        for run in cluster.search(&Search::default())? {
            let Response::Ended { outcome, .. } = cluster.insist(&JOB.look(cluster.layout(), &run.id, Until::Ended))?
            else {
                return broken(format!("`{}` has not ended", run.id));
            };
            let relied_on: Vec<String> = match &outcome {
                Ok(output) => value::decode(output).expect("a job's output is a list"),
                Err(failure) if failure.is_defect() && !failure.is_killed() => {
                    return broken(format!("a defect has ended `{}`: {failure}", run.id));
                }
                Err(_) => vec![],
            };
            if let Some(task) = relied_on.iter().find(|task| tasks.get(*task).is_none_or(|facts| facts.standing == 0)) {
                return broken(format!("`{}` has succeeded, and `{task}` does not stand", run.id));
            } else if run.standing() == Standing::Succeeded && run.id.contains(".fork") {
                cluster.coverage.mark("fork succeeded");
            }
        }
        let pauses = cluster.history().events(0).filter_map(|(_, event)| match event {
            Event::Paused { why, .. } => ["has a defect", "no result of it stands", "another key or input"]
                .into_iter()
                .find(|it| why.contains(it)),
            _ => None,
        });
        pauses.collect::<Vec<_>>().into_iter().for_each(|pause| cluster.coverage.mark(pause));
        Ok(())
    }
}
