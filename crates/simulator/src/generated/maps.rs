//! Maps made up from the seed, which are cancelled, killed and timed out, under builds that differ in their concurrency.
//!
//! No item may run twice. A map that succeeds has run every item, names just those that failed, and has kept to its bound.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, FailedItem, Failure, Flow, Handler, Idempotent, Layout, MapOptions, PlainStep, Request, Retry,
    RunOrder, State, Table, Unclear, Until, Workflow, value,
};

use crate::{Cluster, Dice, Endings, Promise, Violation, Workload};

const SERVICE: &str = "floor";
/// A little more than a map has parts, so that some have several items.
const LARGE: usize = 1_030;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Job {
    maps: Vec<Map>,
    /// Whether the maps run side by side.
    is_joined: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Map {
    kind: Kind,
    troubles: Vec<Trouble>,
    concurrency: u32,
    patience_millis: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Kind {
    Handler,
    Effect,
    PlainStep,
    Child,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Trouble {
    None,
    /// For a reason that passes.
    RefusedOnce,
    Refused,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Item {
    map: String,
    index: usize,
    trouble: Trouble,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Facts {
    refusals: u32,
    successes: u32,
}

/// The indexes and reasons of a map's failures, unless it has timed out.
type Failed = Option<Vec<(usize, String)>>;

static JOB: Workflow<Job, Vec<Failed>> = Workflow::new("batches", "job");
static CHILD: Workflow<Item, ()> = Workflow::new("batches", "item");
static WORK: Handler<Item, ()> = Handler::new(SERVICE, "work", work);
static SEND: Effect<Item, (), ()> = Effect::new(SERVICE, "send", |state, item, ()| work(state, item));
static CHECK: PlainStep<(Item,), ()> = PlainStep::new(SERVICE, "check");
/// Adds to the number of a map's children that are at work.
static COUNT: Handler<i32, ()> = Handler::new(SERVICE, "count", |state, change| {
    let (now, most) = state.get(&AT_WORK, state.key()).unwrap_or_default();
    state.put(&AT_WORK, state.key(), &(now + change, most.max(now + change)));
    Ok(())
});

static ITEMS: Table<Facts> = Table::new("items");
static AT_WORK: Table<(i32, i32)> = Table::new("at work");

impl Item {
    fn key(&self) -> String {
        format!("{} {}", self.map, self.index)
    }

    fn refusal(&self) -> Result<(), Failure> {
        if self.trouble == Trouble::Refused { Err(Failure::new(reason_for(self.index))) } else { Ok(()) }
    }
}

/// Some items share one.
fn reason_for(index: usize) -> String {
    format!("refusal {}", index / 4)
}

fn work(state: &mut State, item: Item) -> Result<(), Failure> {
    item.refusal()?;
    let Facts { refusals, successes } = state.get(&ITEMS, state.key()).unwrap_or_default();
    if item.trouble == Trouble::RefusedOnce && refusals == 0 {
        state.put(&ITEMS, state.key(), &Facts { refusals: 1, successes });
        return Err(Failure::retryable("busy").keeping_writes());
    }
    state.put(&ITEMS, state.key(), &Facts { refusals, successes: successes + 1 });
    Ok(())
}

struct Sink;

impl Idempotent<Item, ()> for Sink {
    async fn call(&self, _: String, _: Item) -> Result<(), Unclear> {
        Ok(())
    }
}

const RETRY: Retry =
    Retry { attempts: 3, first_pause: Duration::from_millis(5), longest_pause: Duration::from_secs(1) };

async fn child(flow: Flow, item: Item) -> Result<(), Failure> {
    flow.call(&COUNT, &item.map, &1).await?;
    let worked = flow.retry(RETRY, || flow.call(&WORK, &item.key(), &item)).await;
    flow.shielded().call(&COUNT, &item.map, &-1).await?;
    worked
}

async fn job<const MORE: u32>(flow: Flow, job: Job) -> Result<Vec<Failed>, Failure> {
    let runs = job.maps.iter().enumerate().map(|(place, map)| run_map(&flow, place, map, map.concurrency + MORE));
    if job.is_joined {
        return flow.join_all(runs).await.into_iter().collect();
    }
    let mut results = vec![];
    for run in runs {
        results.push(run.await?);
    }
    Ok(results)
}

fn items_of(run: &str, place: usize, map: &Map) -> Vec<Item> {
    let item = |(index, &trouble)| Item { map: format!("{run}-{place}"), index, trouble };
    map.troubles.iter().enumerate().map(item).collect()
}

async fn run_map(flow: &Flow, place: usize, map: &Map, most: u32) -> Result<Failed, Failure> {
    let (items, options) = (items_of(flow.id(), place, map), MapOptions::concurrency(most));
    let arguments = Vec::from_iter(items.iter().map(|item| (item.clone(),)));
    let work = async {
        match map.kind {
            Kind::Handler => flow.map_by_key(&WORK, &items, Item::key, options.with_retry(RETRY)).await,
            Kind::Effect => flow.map_by_key(&SEND, &items, Item::key, options.with_retry(RETRY)).await,
            Kind::PlainStep => flow.map(&CHECK, &arguments, options).await,
            Kind::Child => flow.map(&CHILD, &items, options).await,
        }
    };
    let failed = match map.patience_millis {
        Some(millis) => flow.timeout(Duration::from_millis(millis), work).await?,
        None => Some(work.await?),
    };
    let describe = |FailedItem { index, failure }| (index, failure.reason().into());
    Ok(failed.map(|failed| failed.into_iter().map(describe).collect()))
}

fn application<const MORE: u32>() -> Application {
    Application::new()
        .workflow(&JOB, job::<MORE>)
        .workflow(&CHILD, child)
        .handler(&WORK)
        .handler(&COUNT)
        .idempotent_effect(&SEND, Sink)
        .step(&CHECK, |item: Item| async move { item.refusal() })
}

pub struct GeneratedMaps {
    jobs: Vec<Job>,
    wants_large_map: bool,
}

impl GeneratedMaps {
    fn draw_map(&mut self, dice: &mut Dice) -> Map {
        let is_large = dice.chance(0.3) && std::mem::take(&mut self.wants_large_map);
        let kinds = [Kind::Handler, Kind::Effect, Kind::PlainStep, Kind::Child];
        let trouble = |dice: &mut Dice| match dice.chance(if is_large { 0.02 } else { 0.3 }) {
            true => dice.pick(&[Trouble::RefusedOnce, Trouble::Refused]),
            false => Trouble::None,
        };
        Map {
            kind: if is_large { Kind::Handler } else { dice.pick(&kinds) },
            troubles: (0..if is_large { LARGE } else { dice.below(6) }).map(|_| trouble(dice)).collect(),
            concurrency: if is_large { 100 } else { dice.pick(&[1, 2, 3, 50]) },
            patience_millis: dice.chance(0.15).then(|| dice.magnitude(1..=500)),
        }
    }
}

impl Workload for GeneratedMaps {
    const RUNS_IN_WORKERS: bool = true;

    fn new(dice: &mut Dice) -> GeneratedMaps {
        GeneratedMaps { jobs: vec![], wants_large_map: dice.chance(0.15) }
    }

    fn application(&self) -> Application {
        application::<0>()
    }

    fn next_build(&self) -> Option<Application> {
        Some(application::<1>())
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        if dice.chance(0.15) {
            let order = dice.pick(&[&RunOrder::Cancel, &RunOrder::Cancel, &RunOrder::Kill]).clone();
            return JOB.order(layout, &format!("m{}", self.jobs.len().saturating_sub(1)), order);
        }
        let job = Job {
            maps: (0..dice.pick(&[1, 1, 2])).map(|_| self.draw_map(dice)).collect(),
            is_joined: dice.chance(0.5),
        };
        let request = JOB.start(layout, &format!("m{}", self.jobs.len()), &job, Until::Accepted);
        self.jobs.push(job);
        request
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let broken = |what: String| Err(Promise::ApplicationRule.broken(what));
        let (facts, at_work) = (cluster.table(SERVICE, &ITEMS)?, cluster.table(SERVICE, &AT_WORK)?);
        if let Some((item, facts)) = facts.iter().find(|(_, facts)| facts.successes > 1) {
            return Err(Promise::FinishesOnce.broken(format!("item `{item}` has {facts:?}")));
        }
        for (id, job) in self.jobs.iter().enumerate().map(|(number, job)| (format!("m{number}"), job)) {
            let results: Vec<Failed> = match endings.get(&id) {
                Some(Ok(output)) => value::decode(output).expect("it is the workflow's output"),
                Some(Err(failure)) if !failure.is_killed() && !failure.reason().starts_with("cancelled") => {
                    return broken(format!("`{id}` has failed: {failure}"));
                }
                _ => {
                    cluster.coverage.mark("map stopped");
                    vec![]
                }
            };
            for (place, map) in job.maps.iter().enumerate() {
                let most = at_work.get(&format!("{id}-{place}")).map_or(0, |&(_, most)| most);
                if most > map.concurrency as i32 + 1 {
                    return broken(format!("map {place} of `{id}` has had {most} items at once: {map:?}"));
                }
                let Some(Some(failed)) = results.get(place) else { continue };
                let (refused, others): (Vec<_>, Vec<_>) =
                    items_of(&id, place, map).into_iter().partition(|item| item.trouble == Trouble::Refused);
                let has_run = |item: &Item| facts.get(&item.key()).is_some_and(|facts| facts.successes == 1);
                if *failed != Vec::from_iter(refused.iter().map(|item| (item.index, reason_for(item.index)))) {
                    return broken(format!("map {place} of `{id}` names the failures {failed:?}: {map:?}"));
                } else if let Some(item) = others.iter().find(|item| map.kind != Kind::PlainStep && !has_run(item)) {
                    return broken(format!("`{id}` has succeeded without {item:?}"));
                }
                cluster.coverage.add("map with failures", usize::from(!failed.is_empty()));
                cluster.coverage.add("large map", usize::from(map.troubles.len() == LARGE));
            }
        }
        Ok(())
    }
}
