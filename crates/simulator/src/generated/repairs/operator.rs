//! An operator who watches every run until it has ended, and repairs it at random: each answer leads to the next request.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidewater_protocol::{
    Application, Failure, Request, Response, RunOrder, RunReport, ShardRequest,
    history::{Standing, StepRecord},
    repair::{Build, ForkRequest, RunJournal},
    value,
};

use super::interpreter::{Baton, GO, JOB};
use crate::{Cluster, Dice};

#[derive(Default)]
pub struct Operator {
    watched: BTreeSet<String>,
    /// What to do with each run's journal once it comes.
    purposes: BTreeMap<String, Purpose>,
    settled: BTreeSet<String>,
    /// The first ids of the lines of forks in which steps were asked to run again.
    pub repeated: BTreeSet<String>,
    signals: u32,
}

enum Purpose {
    Settle(u32),
    SettleNextTry,
    Fork { steps: u32 },
}

pub fn first_id(id: &str) -> &str {
    id.split(".fork").next().unwrap_or(id)
}

impl Operator {
    pub fn follow_up(
        &mut self,
        (request, response): (&Request, &Response),
        application: &Application,
        cluster: &mut Cluster,
        dice: &mut Dice,
    ) -> Vec<Request> {
        let Request::Shard(_, asked @ (ShardRequest::Start { id, .. } | ShardRequest::Order { id, .. })) = request
        else {
            return vec![];
        };
        let layout = cluster.layout().clone();
        let look = |id: &str| JOB.order(&layout, id, RunOrder::Describe);
        match (asked.run_order(), response) {
            (_, Response::Unavailable(_)) => vec![request.clone()],
            (None | Some(RunOrder::Fork { .. }), _) => {
                Vec::from_iter(self.watched.insert(id.clone()).then(|| look(id)))
            }
            (Some(RunOrder::Describe), Response::Runs { runs, .. }) => {
                let (steps, _) = runs[0].history.as_ref().and_then(|it| it.read().ok()).unwrap_or_default();
                steps.iter().filter(|step| step.is_reused).for_each(|_| cluster.coverage.mark("step reused"));
                steps.iter().filter(|step| step.is_settled).for_each(|_| cluster.coverage.mark("step settled"));
                let is_next_try =
                    |pair: &&[StepRecord]| pair[0].error.as_deref() == Some("not now") && pair[1].is_settled;
                steps.windows(2).filter(is_next_try).for_each(|_| cluster.coverage.mark("next try settled"));
                let own = self.decide(&runs[0], &steps, cluster, dice);
                let children = steps.into_iter().filter_map(|step| step.child).map(|(id, _)| id);
                children.filter(|id| self.watched.insert(id.clone())).map(|id| look(&id)).chain(own).collect()
            }
            // It is a child that has yet to start, and its parent will name it again.
            (Some(RunOrder::Describe), _) => {
                self.watched.remove(id);
                vec![]
            }
            (Some(RunOrder::Journal), Response::Answer(Ok(journal))) => {
                Vec::from_iter(self.use_journal(id, journal, application, cluster, dice))
            }
            _ => vec![look(id)],
        }
    }

    /// Whether the task's run, or a fork of that, has had a step settled.
    pub fn has_settled(&self, task: &str) -> bool {
        self.settled.iter().any(|id| Some(first_id(id)) == task.split(' ').next())
    }

    fn decide(
        &mut self,
        run: &RunReport,
        steps: &[StepRecord],
        cluster: &mut Cluster,
        dice: &mut Dice,
    ) -> Option<Request> {
        let (id, layout) = (&run.id, cluster.layout().clone());
        let is_fork = first_id(id) != id;
        let order = match (run.standing(), run.stuck_steps.first()) {
            (Standing::Succeeded, _) => return None,
            (Standing::Failed | Standing::Cancelled, _) if id.ends_with(".fork2") => return None,
            (Standing::Failed | Standing::Cancelled, _) => {
                self.purposes.insert(id.clone(), Purpose::Fork { steps: steps.len() as u32 });
                RunOrder::Journal
            }
            // A charge that never gets a clear answer cannot be closed.
            (Standing::Killing, _) if dice.chance(0.4) => RunOrder::Abandon,
            (Standing::Killing, _) => RunOrder::Describe,
            _ if dice.chance(0.03) => RunOrder::Cancel,
            // The checker of kills knows only of steps that their own run has carried out.
            _ if dice.chance(0.03) && !is_fork && !self.settled.contains(id) => RunOrder::Kill,
            (_, Some(_)) if dice.chance(0.25) => RunOrder::Retry,
            (_, Some(&(position, _))) => {
                self.settled.insert(id.clone());
                if dice.chance(0.3) {
                    RunOrder::Settle { position, outcome: Err(Failure::new("the operator says no")), next_try: None }
                } else {
                    self.purposes.insert(id.clone(), Purpose::Settle(position));
                    RunOrder::Journal
                }
            }
            _ if steps.iter().any(|step| step.error.as_deref() == Some("not now")) && dice.chance(0.3) => {
                self.settled.insert(id.clone());
                self.purposes.insert(id.clone(), Purpose::SettleNextTry);
                RunOrder::Journal
            }
            _ if !run.awaited_signals.is_empty() => {
                self.signals += 1;
                return Some(JOB.signal(&layout, id, &GO, &self.signals.to_string(), &()));
            }
            _ => RunOrder::Describe,
        };
        Some(JOB.order(&layout, id, order))
    }

    fn use_journal(
        &mut self,
        id: &str,
        journal: &Bytes,
        application: &Application,
        cluster: &mut Cluster,
        dice: &mut Dice,
    ) -> Option<Request> {
        let (journal, layout) = (RunJournal::decode(journal).expect("it is a journal"), cluster.layout().clone());
        // The workflow's code may be linked or in workers.
        let applications = [application.clone(), application.clone().all_remote()];
        let builds =
            applications.each_ref().map(|it| Build { code: it.code(), catalog: it.catalog(), layout: &layout });
        match self.purposes.remove(id)? {
            purpose @ (Purpose::Settle(_) | Purpose::SettleNextTry) => {
                let refused = builds.into_iter().flat_map(|build| journal.refused_tries(build)).next();
                let (position, next_try) = match (purpose, refused) {
                    (Purpose::Settle(position), _) => (position, None),
                    (_, Some(refused)) => (refused.position, Some(refused.key)),
                    _ => return Some(JOB.order(&layout, id, RunOrder::Describe)),
                };
                let result = |build| {
                    let values = journal.values(build);
                    values.get(&position)?.key.as_ref()?;
                    let (first, input) =
                        values.range(..=position).rev().find_map(|(at, it)| Some((at, it.input.as_ref()?)))?;
                    let result = value::decode::<Baton>(input).map(|mut baton| {
                        (baton.at, baton.is_settled) = ((position - first) as usize + 1, true);
                        value::encode(&baton)
                    });
                    // The step is a child that a fork holds back.
                    result.unwrap_or_else(|_| value::encode(&Vec::<String>::new())).ok()
                };
                let settle = |result| RunOrder::Settle { position, outcome: Ok(result), next_try };
                Some(JOB.order(&layout, id, builds.into_iter().find_map(result).map_or(RunOrder::Describe, settle)))
            }
            Purpose::Fork { steps } => {
                let from_step = dice.chance(0.3).then(|| dice.below(steps as usize + 1) as u32);
                let request = ForkRequest { from_step, undone: None };
                let Some(plan) = builds.into_iter().find_map(|build| journal.plan_fork(&request, build).ok()) else {
                    cluster.coverage.mark("fork refused");
                    return None;
                };
                self.repeated.extend(from_step.map(|_| first_id(id).into()));
                cluster.coverage.mark(if first_id(id) == id { "run forked" } else { "fork forked" });
                Some(JOB.order(&layout, &plan.id(), plan.order()))
            }
        }
    }
}
